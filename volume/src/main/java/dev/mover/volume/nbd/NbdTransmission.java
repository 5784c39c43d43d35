package dev.mover.volume.nbd;

import static dev.mover.volume.nbd.NbdProtocol.CMD_BLOCK_STATUS;
import static dev.mover.volume.nbd.NbdProtocol.CMD_DISC;
import static dev.mover.volume.nbd.NbdProtocol.CMD_FLUSH;
import static dev.mover.volume.nbd.NbdProtocol.CMD_READ;
import static dev.mover.volume.nbd.NbdProtocol.CMD_WRITE;
import static dev.mover.volume.nbd.NbdProtocol.EIO;
import static dev.mover.volume.nbd.NbdProtocol.MAX_PAYLOAD_BYTES;

import com.google.protobuf.ByteString;
import dev.mover.volume.BlockWrite;
import dev.mover.volume.ByteStrings;
import dev.mover.volume.Extent;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The transmission phase of one connection. One thread reads requests, which then run concurrently
 * and are answered in any order. Acknowledged writes are durable, so flush and FUA need no work.
 */
final class NbdTransmission {
  private static final Logger logger = LoggerFactory.getLogger(NbdTransmission.class);
  private static final int EXTENT_LIST_BYTES = Extent.MAX_COUNT * 48;

  private final NbdTransport transport;
  private final Negotiation negotiation;
  private final ReplyQueue replies;
  private final WriteBarrier barrier;
  private final VolumeReader reader;
  private final ReadBatcher readBatcher;

  /** Null for a read-only export. */
  private final SessionRegistry.@Nullable Writer writer;

  private final AtomicBoolean failureLogged = new AtomicBoolean();

  NbdTransmission(
      NbdTransport transport,
      Negotiation negotiation,
      ReplyQueue replies,
      WriteBarrier barrier,
      VolumeReader reader,
      SessionRegistry.@Nullable Writer writer) {
    this.transport = transport;
    this.negotiation = negotiation;
    this.replies = replies;
    this.barrier = barrier;
    this.reader = reader;
    readBatcher = new ReadBatcher(reader);
    this.writer = writer;
  }

  /** Serves requests until the input ends, and then waits for those in progress. */
  void serveRequests() throws IOException {
    try {
      while (!transport.isClosed()) {
        long position = transport.getConsumedPosition();
        barrier.setDispatchedPosition(position);
        NbdRequest request = NbdRequest.readFrom(transport.getInput());
        if (request.command() == CMD_DISC) {
          return;
        }
        replies.reserveMemory(getMemoryBytes(request));
        dispatchRequest(request, readPayload(request), position);
      }
    } finally {
      barrier.setDispatchedPosition(Long.MAX_VALUE);
      replies.awaitIdle();
    }
  }

  private ByteString readPayload(NbdRequest request) throws IOException {
    try {
      return request.command() == CMD_WRITE
          ? ByteStrings.readExactly(transport.getInput(), (int) request.length())
          : ByteString.EMPTY;
    } catch (IOException e) {
      replies.releaseMemory(getMemoryBytes(request));
      throw e;
    }
  }

  private void dispatchRequest(NbdRequest request, ByteString payload, long position)
      throws ProtocolException {
    int error = request.findError(negotiation);
    if (error != 0) {
      sendReply(request, NbdReply.ofError(request, error, negotiation.structuredReplies()));
    } else if (request.isModification()) {
      startWrite(request, payload, position);
    } else if (request.command() == CMD_FLUSH) {
      sendReply(request, NbdReply.ofSuccess(request));
    } else if (request.command() == CMD_READ) {
      startRead(request);
    } else {
      Thread.ofVirtual().name("nbd-extents").start(() -> serveExtents(request));
    }
  }

  private void startWrite(NbdRequest request, ByteString payload, long position)
      throws ProtocolException {
    BlockWrite write = new BlockWrite(request.offset(), request.length(), payload);
    Runnable completion;
    try {
      completion = Objects.requireNonNull(writer).member().admitWrite(write);
    } catch (ProtocolException e) {
      logger.warn("closing a connection to {}: {}", negotiation.export(), e.getMessage());
      replies.releaseMemory(getMemoryBytes(request));
      throw e;
    }
    barrier.addWrite(position);
    var _ =
        writer
            .batcher()
            .submitWrite(write, transport::isClosed)
            .whenComplete(
                (_, failure) -> {
                  if (failure == null) {
                    sendReply(request, NbdReply.ofSuccess(request));
                  } else {
                    sendFailure(request, failure);
                  }
                  barrier.removeWrite(position);
                  completion.run();
                });
  }

  private void startRead(NbdRequest request) {
    var _ =
        readBatcher
            .submitRead(request.offset(), request.length())
            .whenComplete(
                (data, failure) -> {
                  if (failure == null) {
                    sendReply(
                        request, NbdReply.ofData(request, data, negotiation.structuredReplies()));
                  } else {
                    sendFailure(request, failure);
                  }
                });
  }

  private void serveExtents(NbdRequest request) {
    try {
      sendReply(
          request,
          NbdReply.ofExtents(request, reader.readExtents(request.offset(), request.length())));
    } catch (IOException | RuntimeException e) {
      sendFailure(request, e);
    }
  }

  private void sendFailure(NbdRequest request, Throwable failure) {
    if (!transport.isClosed() && !failureLogged.getAndSet(true)) {
      logger.warn(
          "first I/O error on a connection to {}: {}: {}",
          negotiation.export(),
          request,
          failure.toString());
    }
    sendReply(request, NbdReply.ofError(request, EIO, negotiation.structuredReplies()));
  }

  private void sendReply(NbdRequest request, NbdReply reply) {
    replies.sendReply(reply, getMemoryBytes(request));
  }

  private static int getMemoryBytes(NbdRequest request) {
    return switch (request.command()) {
      case CMD_READ, CMD_WRITE -> (int) Math.min(request.length(), MAX_PAYLOAD_BYTES);
      case CMD_BLOCK_STATUS -> EXTENT_LIST_BYTES;
      default -> 0;
    };
  }
}
