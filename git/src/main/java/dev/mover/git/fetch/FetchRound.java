package dev.mover.git.fetch;

import com.google.protobuf.ByteString;
import dev.mover.git.pack.ObjectReader;
import dev.mover.git.pack.WorkingMemory;
import dev.mover.git.pack.io.DeviceReadException;
import dev.mover.git.refs.RefState;
import dev.mover.runtime.background.BackgroundScheduler;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.storage.spi.InvalidRequestException;
import dev.mover.storage.spi.RetryableException;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Optional;
import org.eclipse.jgit.transport.SideBandOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends the response to one round of a fetch. A {@link FetchResponder} computes it, and is replaced
 * by a new one after each wait for memory.
 */
final class FetchRound {
  private static final int PACKET_BYTES_PER_OBJECT = 2048;
  private static final int MIN_SCHEDULED_BYTES = 4 << 20;
  private static final int SCHEDULED_BUFFER_BYTES = 128 << 10;

  /** Writing longer sections can wait for the client, so no working memory is held meanwhile. */
  private static final int MAX_IMMEDIATE_SECTION_BYTES = 16 << 10;

  /** Writes the sections that precede the pack, which are the same in every attempt. */
  @FunctionalInterface
  interface Preamble {
    /** Returns null if no pack follows. */
    @Nullable ShallowUpdate writeSections(FetchResponder responder) throws IOException;
  }

  private final FetchRequest request;
  private final RefState state;
  private final ObjectReader reader;
  private final ReachabilitySource reachability;
  private final PacketOutput output;
  private final PeerContinuation peers;
  private final boolean sideband;
  private final Keepalive keepalive;
  private final WorkingMemory requestMemory;
  private final boolean acceptsCheckpoints;
  private boolean isInPackSection;
  private ByteString pendingSections = ByteString.EMPTY;

  FetchRound(
      FetchRequest request,
      RefState state,
      ObjectReader reader,
      ReachabilitySource reachability,
      PacketOutput output,
      PeerContinuation peers,
      WorkingMemory requestMemory,
      boolean acceptsCheckpoints) {
    this.request = request;
    this.state = state;
    this.reader = reader;
    this.reachability = reachability;
    this.output = output;
    this.peers = peers;
    this.requestMemory = requestMemory;
    this.acceptsCheckpoints = acceptsCheckpoints;
    sideband = request.hasOption("side-band-64k") || request.hasOption("side-band");
    keepalive = new Keepalive(output, sideband);
  }

  void sendResponse(Preamble preamble) throws IOException {
    try (PackResponse response = new PackResponse(reader);
        SharedSelection shared = SharedSelection.open(request, state, reader)) {
      PackResponse.Content content;
      try {
        content = response.selectContent(() -> selectContent(preamble, shared), keepalive);
      } catch (CorruptCopyException | DeviceReadException e) {
        if (!isInPackSection || !output.hasStarted()) {
          throw e;
        }
        reader.releaseMemory();
        peers.copyPack(e, request, output.drainBuffer());
        return;
      }
      if (content == null) {
        return;
      }
      sendPack(response, content);
    } catch (InvalidRequestException e) {
      if (!isInPackSection) {
        throw e;
      }
      // The request can never fit in memory, and part of the response may have been sent.
      if (!sideband) {
        throw new IOException(e.getMessage(), e);
      }
      output.writeBandMessage(PacketOutput.ERROR_BAND, e.getMessage() + "\n");
    }
    if (sideband) {
      output.writeFlushPacket();
    }
  }

  private Optional<PackResponse.Content> selectContent(Preamble preamble, SharedSelection shared)
      throws IOException {
    while (true) {
      Optional<PackResponse.Content> content = attemptRound(preamble, shared);
      if (content.isPresent()) {
        return content;
      }
      reader.releaseMemory();
      output.writePackets(pendingSections);
      pendingSections = ByteString.EMPTY;
      if (!isInPackSection) {
        return content;
      }
      shared.awaitSelection(keepalive);
    }
  }

  /**
   * Returns nothing if no pack follows, sections are pending, or an equal fetch is selecting the
   * objects.
   */
  private Optional<PackResponse.Content> attemptRound(Preamble preamble, SharedSelection shared)
      throws IOException {
    ByteString.Output sections = ByteString.newOutput(0);
    PacketOutput sectionOutput = new PacketOutput(sections, null);
    FetchResponder responder = new FetchResponder(request, state, reader, sectionOutput);
    ShallowUpdate shallowUpdate = preamble.writeSections(responder);
    if (!isInPackSection) {
      sectionOutput.drainBuffer();
      if (sections.size() > MAX_IMMEDIATE_SECTION_BYTES) {
        reserveSections(sections.size());
        pendingSections = sections.toByteString();
        isInPackSection = shallowUpdate != null;
        return Optional.empty();
      }
      output.writePackets(sections.toByteString());
    }
    if (shallowUpdate == null) {
      return Optional.empty();
    }
    isInPackSection = true;
    reader.setProgressListener(keepalive::sendIfDue);
    try {
      return Optional.ofNullable(
          shared.trySelectContent(
              reader, () -> responder.selectObjects(shallowUpdate, reachability, keepalive)));
    } catch (WorkingMemory.ShortageException e) {
      keepalive.announceWait();
      throw e;
    }
  }

  private void reserveSections(int sizeBytes) throws IOException {
    try {
      requestMemory.reserveBytes(sizeBytes);
    } catch (WorkingMemory.ShortageException e) {
      // The reader would wait for the work pool instead. No byte is sent, so the gateway replays.
      throw new RetryableException(String.valueOf(e.getMessage()));
    }
  }

  private void sendPack(PackResponse response, PackResponse.Content content) throws IOException {
    boolean offsetDeltas = request.hasOption("ofs-delta");
    var writer = response.createWriter(content, offsetDeltas);
    reader.setResponseWaitListener(keepalive::sendIfDue);
    int objectCount = content.plan().getObjectCount();
    if (acceptsCheckpoints
        && request.hasOption("side-band-64k")
        && CheckpointWriter.isApplicable(content, requestMemory.getAccount())) {
      new CheckpointWriter(output.drainBuffer()).announcePack(content.plan(), writer, offsetDeltas);
    }
    if (sideband && !request.hasOption("no-progress")) {
      String message = "Enumerating objects: " + objectCount + ", done.\n";
      output.writeBandMessage(PacketOutput.PROGRESS_BAND, message);
    }
    // The stream allocates one whole packet, and most packs are a few KiB.
    int packetBytes =
        (int)
            Math.min(
                (objectCount + 1L) * PACKET_BYTES_PER_OBJECT,
                request.hasOption("side-band-64k")
                    ? SideBandOutputStream.MAX_BUF
                    : SideBandOutputStream.SMALL_BUF);
    OutputStream client = output.drainBuffer();
    boolean isLong = content.plan().getStoredBytes() >= MIN_SCHEDULED_BYTES;
    OutputStream target =
        isLong
            ? new BufferedOutputStream(
                BackgroundScheduler.PROCESS.createProcessorMeter().meterOutput(client),
                SCHEDULED_BUFFER_BYTES)
            : client;
    OutputStream pack =
        sideband
            ? new SideBandOutputStream(PacketOutput.DATA_BAND, packetBytes, target)
            : new BufferedOutputStream(target);
    writer.writePack(pack, peers.createEntryFallback(offsetDeltas));
    pack.flush();
  }
}
