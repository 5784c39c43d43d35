package dev.mover.gateway.smarthttp;

import static dev.mover.gateway.smarthttp.ResponseProgress.LENGTH_BYTES;

import com.google.common.io.ByteStreams;
import dev.mover.git.proto.PackCheckpoint;
import dev.mover.git.wire.PackCheckpoints;
import dev.mover.git.wire.PacketLines;
import dev.mover.rpc.RpcException;
import dev.mover.runtime.BulkOutputStream;
import dev.mover.runtime.memory.MemoryReservation;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills a {@link GrowingPack} as fast as storage sends, whatever the pace of its clients. If the
 * node fails, it requests the entries after the last checkpoint from the leader. For one thread.
 */
final class GrowingPackWriter {
  private static final Logger LOGGER = LoggerFactory.getLogger(GrowingPackWriter.class);

  private final GrowingPack pack;
  private final GrowingPack.Storage storage;
  private final String description;

  /** Whole blocks of the spool, so that no append changes a block that clients read. */
  private byte[] batch = new byte[0];

  private int batchBytes;
  private long storedBytes;

  /** The last checkpoint in {@link #batch}. */
  private @Nullable PackCheckpoint pendingCheckpoint;

  private long pendingOffset;

  GrowingPackWriter(GrowingPack pack, GrowingPack.Storage storage, String description) {
    this.pack = pack;
    this.storage = storage;
    this.description = description;
  }

  /** Completes or abandons the pack. Closes {@code response}, which continues with the ids. */
  void receivePack(InputStream response) {
    try {
      for (int resumeCount = 0; ; resumeCount++) {
        try {
          if (resumeCount == 0) {
            storeResponse(response);
          } else {
            storeRemainder();
          }
          return;
        } catch (RpcException e) {
          if (!ResumableRead.mayResume(e, resumeCount) || !pack.hasCheckpoint()) {
            throw e;
          }
          LOGGER.info("{} resumes at a checkpoint: {}", description, e.getMessage());
        }
      }
    } catch (IOException e) {
      LOGGER.info("{} stops spooling its pack: {}", description, e.getMessage());
    } finally {
      pack.abandon();
    }
  }

  private void storeResponse(InputStream response) throws IOException {
    try (response;
        MemoryReservation memory =
            pack.getSpace().tryReserveReadBuffer(ResponseBuffer.BATCH_BYTES)) {
      batch = new byte[memory == null ? ResponseBuffer.BLOCK_BYTES : ResponseBuffer.BATCH_BYTES];
      byte[] header = new byte[LENGTH_BYTES + 1];
      while (true) {
        ByteStreams.readFully(response, header, 0, LENGTH_BYTES);
        long packetBytes = ResponseProgress.parsePacketLength(header);
        if (packetBytes == 0) {
          break;
        }
        if (packetBytes < header.length || packetBytes > PacketLines.MAX_PACKET_BYTES) {
          throw new IOException("the response has the invalid packet length " + packetBytes);
        }
        ByteStreams.readFully(response, header, LENGTH_BYTES, 1);
        storePacket(header, response, (int) packetBytes - header.length);
      }
      copyToBatch(new ByteArrayInputStream(header), LENGTH_BYTES);
      // The call may still report a failure, and ends cleanly only once it is read to its end.
      if (response.read() >= 0) {
        throw new IOException("the response continues after its flush packet");
      }
      storeBatch();
    } finally {
      batch = new byte[0];
    }
    pack.completeFromSpool();
  }

  private void storePacket(byte[] header, InputStream response, int payloadBytes)
      throws IOException {
    int band = header[LENGTH_BYTES];
    long offset = storedBytes + batchBytes;
    if ((band == PackCheckpoints.IDS_BAND) != (offset < pack.getIdsBytes())) {
      throw new IOException("the response has side band " + band + " at offset " + offset);
    }
    switch (band) {
      case PackCheckpoints.IDS_BAND -> copyToBatch(response, payloadBytes);
      case PackCheckpoints.CHECKPOINT_BAND -> {
        byte[] payload = new byte[payloadBytes];
        ByteStreams.readFully(response, payload);
        pendingCheckpoint = PackCheckpoint.parseFrom(payload);
        pendingOffset = offset;
      }
      // Each client then gets the error of a request of its own, and none is cached.
      case ResponseSpool.ERROR_BAND -> throw new IOException("storage reports an error");
      default -> {
        copyToBatch(new ByteArrayInputStream(header), header.length);
        copyToBatch(response, payloadBytes);
      }
    }
  }

  private void copyToBatch(InputStream source, int byteCount) throws IOException {
    for (int remainingBytes = byteCount; remainingBytes > 0; ) {
      if (batchBytes == batch.length) {
        storeBatch();
      }
      int length = Math.min(remainingBytes, batch.length - batchBytes);
      ByteStreams.readFully(source, batch, batchBytes, length);
      batchBytes += length;
      remainingBytes -= length;
    }
  }

  private void storeBatch() throws IOException {
    checkHasClient();
    if (!pack.tryAppend(batch, batchBytes)) {
      throw createSpaceError();
    }
    storedBytes += batchBytes;
    batchBytes = 0;
    if (pendingCheckpoint != null) {
      pack.publishCheckpoint(pendingOffset, pendingCheckpoint);
      pendingCheckpoint = null;
    }
  }

  /** The remainder has no checkpoints, so it is withheld until it is complete. */
  private void storeRemainder() throws IOException {
    ResponseBuffer content = pack.createRemainderBuffer();
    try (InputStream remainder = pack.openRemainder(storage)) {
      remainder.transferTo(
          new BulkOutputStream() {
            @Override
            public void write(byte[] source, int offset, int length) throws IOException {
              checkHasClient();
              content.append(source, offset, length, OutputStream.nullOutputStream());
              if (content.isFull()) {
                throw createSpaceError();
              }
            }
          });
    } catch (IOException | RuntimeException e) {
      content.close();
      throw e;
    }
    pack.completeWith(content);
  }

  private void checkHasClient() throws IOException {
    if (pack.haveAllClientsLeft()) {
      throw new IOException("all clients have disconnected");
    }
  }

  private static IOException createSpaceError() {
    return new IOException("the spool has no space");
  }
}
