package dev.mover.git.fetch;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import dev.mover.git.lfs.LfsCatalog;
import dev.mover.git.lfs.LfsResponder;
import dev.mover.git.pack.ObjectReader;
import dev.mover.git.pack.WorkingMemory;
import dev.mover.git.proto.LfsQuery;
import dev.mover.git.proto.MetadataQuery;
import dev.mover.git.proto.ReadHeader;
import dev.mover.git.refs.RefState;
import dev.mover.git.refs.TagPeeler;
import dev.mover.git.wire.GitRequests;
import dev.mover.runtime.memory.MemoryPool;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.storage.spi.InvalidRequestException;
import dev.mover.storage.spi.ReadFallback;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Optional;
import java.util.function.LongConsumer;
import org.eclipse.jgit.errors.CorruptObjectException;

/** Serves one read, as stateless smart HTTP defines it, from one state of a repository. */
public final class UploadPackService {
  private static final int MAX_NONBLOCKING_REF_COUNT = 1024;

  private static final TagPeeler FAILING_PEELER =
      id -> {
        throw new IOException("the target of " + id.name() + " is not memoized");
      };

  /** Loses the hidden refs once the request's header is read. */
  private RefState state;

  private boolean acceptsCheckpoints;

  private final ObjectReader reader;
  private final ReachabilitySource reachability;
  private final LfsCatalog lfsCatalog;
  private final LongConsumer pushAgeListener;
  private final ReadFallback fallback;
  private final PeerContinuation peers;

  /** A request cannot be read twice, so the gateway replays one for which this cannot grow. */
  private final WorkingMemory requestMemory;

  public UploadPackService(
      RefState state,
      ObjectReader reader,
      ReachabilitySource reachability,
      LfsCatalog lfsCatalog,
      LongConsumer pushAgeListener,
      ReadFallback fallback) {
    this.lfsCatalog = lfsCatalog;
    this.pushAgeListener = pushAgeListener;
    this.reachability = reachability;
    this.state = state;
    this.reader = reader;
    this.fallback = fallback;
    this.peers = new PeerContinuation(fallback);
    requestMemory =
        new WorkingMemory(reader.getMemory().getAccount().withPool(MemoryPool.FETCH_REQUESTS));
    reader.enableEntryVerification();
  }

  /** Answers a request that {@link dev.mover.git.wire.GitRequests} encoded. */
  public void serveRead(InputStream request, OutputStream response) throws IOException {
    try (requestMemory) {
      dispatchRead(request, response);
    }
  }

  private void dispatchRead(InputStream request, OutputStream response) throws IOException {
    InputStream input = new BufferedInputStream(request, 1024);
    ReadHeader header = GitRequests.parseHeader(input, ReadHeader.parser());
    state = state.selectVisible(header.getShowsHiddenRefs());
    acceptsCheckpoints = header.getAcceptsCheckpoints();
    boolean version2 = header.getProtocolVersion() == 2;
    PacketOutput output = new PacketOutput(response, requestMemory);
    RefAdvertiser advertiser = new RefAdvertiser(state, reader::peelTags, output);
    switch (header.getOperation()) {
      case ADVERTISE_RECEIVE_PACK, ADVERTISE_UPLOAD_PACK -> writeAdvertisement(header, advertiser);
      case UPLOAD_PACK -> serveUploadPack(version2, input, advertiser, output);
      case GET_HEAD -> response.write(state.headTarget().getBytes(ISO_8859_1));
      case SEND_PACK ->
          createRound(FetchRequest.parseArguments(new RequestLines(input, requestMemory)), output)
              .sendResponse(FetchResponder::computeShallowUpdate);
      case SEND_PACK_ENTRIES ->
          peers.serveEntries(
              header.getOffsetDeltas(), new RequestLines(input, requestMemory), reader, response);
      case READ_METADATA ->
          new MetadataResponder(state, reader, header.getShowsHiddenRefs())
              .sendResponse(MetadataQuery.parseFrom(input), response);
      case READ_LFS ->
          new LfsResponder(
                  lfsCatalog, state.lfsIndex().parseHead(), state.policy().isReadOnly(), reader)
              .sendResponse(LfsQuery.parseFrom(input), response, fallback);
      case ANNOUNCE_PUSH -> pushAgeListener.accept(header.getPushAgeMillis());
      case OPERATION_UNSPECIFIED, UNRECOGNIZED ->
          throw new InvalidRequestException("unknown read operation " + header.getOperationValue());
    }
    output.drainBuffer();
  }

  /** Answers {@code request} if it asks for a small advertisement that needs no object. */
  public static Optional<ByteString> tryAdvertiseFromMemory(RefState state, ByteString request) {
    if (state.refs().getRefCount() > MAX_NONBLOCKING_REF_COUNT || state.refs().hasPages()) {
      return Optional.empty();
    }
    try {
      ReadHeader header = ReadHeader.parseFrom(request.newCodedInput().readByteArray());
      if (header.getOperation() != ReadHeader.Operation.ADVERTISE_RECEIVE_PACK
          && header.getOperation() != ReadHeader.Operation.ADVERTISE_UPLOAD_PACK) {
        return Optional.empty();
      }
      ByteString.Output response = ByteString.newOutput(0);
      PacketOutput output = new PacketOutput(response, null);
      writeAdvertisement(
          header,
          new RefAdvertiser(
              state.selectVisible(header.getShowsHiddenRefs()), FAILING_PEELER, output));
      output.drainBuffer();
      return Optional.of(response.toByteString());
    } catch (IOException e) {
      // serveRead peels the tag, or reports the malformed request.
      return Optional.empty();
    }
  }

  private static void writeAdvertisement(ReadHeader header, RefAdvertiser advertiser)
      throws IOException {
    if (header.getOperation() == ReadHeader.Operation.ADVERTISE_RECEIVE_PACK) {
      advertiser.advertiseReceivePack();
    } else if (header.getProtocolVersion() == 2) {
      advertiser.advertiseCommands();
    } else {
      advertiser.advertiseUploadPack();
    }
  }

  private void serveUploadPack(
      boolean version2, InputStream input, RefAdvertiser advertiser, PacketOutput output)
      throws IOException {
    RequestLines lines = new RequestLines(input, requestMemory);
    try {
      if (!version2) {
        createRound(FetchRequest.parseVersion0(lines), output)
            .sendResponse(FetchResponder::negotiateVersion0);
        return;
      }
      String command = lines.readCommand();
      switch (command) {
        case "" -> {}
        case "ls-refs" -> advertiser.listRefs(lines);
        case "fetch" ->
            createRound(FetchRequest.parseVersion2(lines), output)
                .sendResponse(FetchResponder::negotiateVersion2);
        default -> throw RequestLines.createUnexpectedLineError("command=" + command);
      }
    } catch (FetchRefusedException e) {
      output.writeLine("ERR upload-pack: " + e.getMessage());
    } catch (CorruptObjectException e) {
      throw new CorruptCopyException("a stored object is malformed: " + e.getMessage(), e);
    }
  }

  private FetchRound createRound(FetchRequest request, PacketOutput output) {
    return new FetchRound(
        request, state, reader, reachability, output, peers, requestMemory, acceptsCheckpoints);
  }
}
