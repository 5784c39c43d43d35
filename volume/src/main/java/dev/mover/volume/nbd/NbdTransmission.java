package dev.mover.volume.nbd;

import static dev.mover.volume.nbd.NbdProtocol.CMD_BLOCK_STATUS;
import static dev.mover.volume.nbd.NbdProtocol.CMD_DISC;
import static dev.mover.volume.nbd.NbdProtocol.CMD_FLUSH;
import static dev.mover.volume.nbd.NbdProtocol.CMD_READ;
import static dev.mover.volume.nbd.NbdProtocol.CMD_WRITE;
import static dev.mover.volume.nbd.NbdProtocol.EIO;
import static dev.mover.volume.nbd.NbdProtocol.MAX_PAYLOAD_BYTES;

import com.google.protobuf.ByteString;
import dev.mover.runtime.memory.MemoryReservation;
import dev.mover.volume.BlockWrite;
import dev.mover.volume.ByteStrings;
import dev.mover.volume.Extent;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The transmission phase of one connection. One thread reads requests, which then run concurrently
 * and are answered in any order. Acknowledged writes are durable, so flush and FUA need no work.
 *
 * <p>A request holds its part of the connection's window until its reply is written. It reserves
 * the memory for its payload at once, and holds that only while the payload exists.
 */
final class NbdTransmission {
  private static final Logger logger = LoggerFactory.getLogger(NbdTransmission.class);

  /** Bounds the requests in progress, and so the time that one spends in the gateway's queues. */
  private static final int WINDOW_BYTES = MAX_PAYLOAD_BYTES + (8 << 20);

  /** Limits a connection to 256 requests in progress. */
  private static final int MIN_WINDOW_SHARE_BYTES = WINDOW_BYTES / 256;

  private final NbdTransport transport;
  private final Negotiation negotiation;
  private final ReplyQueue replies;
  private final WriteBarrier barrier;
  private final PayloadMemory memory;
  private final Semaphore window = new Semaphore(WINDOW_BYTES);
  private final VolumeReader reader;
  private final ReadMerger readMerger;

  /** Null for a read-only export. */
  private final SessionRegistry.@Nullable Writer writer;

  private final AtomicBoolean failureLogged = new AtomicBoolean();
  private volatile long receivingBytes;

  NbdTransmission(
      NbdTransport transport,
      Negotiation negotiation,
      ReplyQueue replies,
      WriteBarrier barrier,
      PayloadMemory memory,
      VolumeReader reader,
      SessionRegistry.@Nullable Writer writer) {
    this.transport = transport;
    this.negotiation = negotiation;
    this.replies = replies;
    this.barrier = barrier;
    this.memory = memory;
    this.reader = reader;
    readMerger = new ReadMerger(reader);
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
        window.acquireUninterruptibly(getWindowShareBytes(request));
        try {
          dispatchRequest(request, position);
        } catch (IOException e) {
          window.release(getWindowShareBytes(request));
          throw e;
        }
      }
    } finally {
      barrier.setDispatchedPosition(Long.MAX_VALUE);
      window.acquireUninterruptibly(WINDOW_BYTES);
    }
  }

  /** Returns the size of the payload that the client is sending. */
  long getReceivingBytes() {
    return receivingBytes;
  }

  /** Unless this throws, a reply to {@code request} will be queued. */
  private void dispatchRequest(NbdRequest request, long position) throws IOException {
    int error = request.findError(negotiation);
    if (error != 0) {
      transport.getInput().skipNBytes(request.command() == CMD_WRITE ? request.length() : 0);
      sendReply(request, NbdReply.ofError(request, error, negotiation.structuredReplies()));
    } else if (request.command() == CMD_FLUSH) {
      sendReply(request, NbdReply.ofSuccess(request));
    } else if (request.isModification()) {
      MemoryReservation reservation = memory.reserve(getPayloadBytes(request));
      try {
        startWrite(request, readPayload(request), reservation, position);
      } catch (IOException e) {
        reservation.close();
        throw e;
      }
    } else {
      startRead(request);
    }
  }

  private ByteString readPayload(NbdRequest request) throws IOException {
    if (request.command() != CMD_WRITE) {
      return ByteString.EMPTY;
    }
    receivingBytes = request.length();
    ByteString payload = ByteStrings.readExactly(transport.getInput(), (int) request.length());
    receivingBytes = 0;
    return payload;
  }

  private void startWrite(
      NbdRequest request, ByteString payload, MemoryReservation reservation, long position)
      throws ProtocolException {
    BlockWrite write = new BlockWrite(request.offset(), request.length(), payload);
    Runnable completion;
    try {
      completion = Objects.requireNonNull(writer).member().admitWrite(write);
    } catch (ProtocolException e) {
      logger.warn("closing a connection to {}: {}", negotiation.export(), e.getMessage());
      throw e;
    }
    barrier.addWrite(position);
    var _ =
        writer
            .batcher()
            .submitWrite(write, replies, transport::isClosed)
            .whenComplete(
                (_, failure) -> {
                  reservation.close();
                  if (failure == null) {
                    sendReply(request, NbdReply.ofSuccess(request));
                  } else {
                    sendFailure(request, failure);
                  }
                  barrier.removeWrite(position);
                  completion.run();
                });
  }

  /** Starts a READ or a BLOCK_STATUS. */
  private void startRead(NbdRequest request) throws IOException {
    MemoryReservation reservation = memory.reserve(getPayloadBytes(request));
    CompletableFuture<NbdReply> result =
        request.command() == CMD_READ
            ? readMerger
                .submitRead(request.offset(), request.length())
                .thenApply(data -> NbdReply.ofData(request, data, negotiation.structuredReplies()))
            : readExtents(request);
    var _ =
        result.whenComplete(
            (reply, failure) -> {
              if (failure == null) {
                replies.sendReply(
                    reply,
                    new ReplyQueue.Repeatable(reservation, () -> repeatRead(request)),
                    () -> window.release(getWindowShareBytes(request)));
              } else {
                reservation.close();
                sendFailure(request, failure);
              }
            });
  }

  private void repeatRead(NbdRequest request) {
    Thread.ofVirtual()
        .name("nbd-repeat")
        .start(
            () -> {
              try {
                startRead(request);
              } catch (IOException e) {
                sendFailure(request, e);
              }
            });
  }

  private CompletableFuture<NbdReply> readExtents(NbdRequest request) {
    CompletableFuture<NbdReply> result = new CompletableFuture<>();
    Thread.ofVirtual()
        .name("nbd-extents")
        .start(
            () -> {
              try {
                result.complete(
                    NbdReply.ofExtents(
                        request, reader.readExtents(request.offset(), request.length())));
              } catch (IOException | RuntimeException e) {
                result.completeExceptionally(e);
              }
            });
    return result;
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
    replies.sendReply(reply, null, () -> window.release(getWindowShareBytes(request)));
  }

  private static int getWindowShareBytes(NbdRequest request) {
    return Math.max(getPayloadBytes(request), MIN_WINDOW_SHARE_BYTES);
  }

  private static int getPayloadBytes(NbdRequest request) {
    return switch (request.command()) {
      case CMD_READ, CMD_WRITE -> (int) Math.min(request.length(), MAX_PAYLOAD_BYTES);
      case CMD_BLOCK_STATUS -> Extent.MAX_LIST_MEMORY_BYTES;
      default -> 0;
    };
  }
}
