package dev.mover.volume.nbd;

import static dev.mover.volume.nbd.NbdProtocol.CMD_BLOCK_STATUS;
import static dev.mover.volume.nbd.NbdProtocol.CMD_DISC;
import static dev.mover.volume.nbd.NbdProtocol.CMD_FLUSH;
import static dev.mover.volume.nbd.NbdProtocol.CMD_READ;
import static dev.mover.volume.nbd.NbdProtocol.CMD_WRITE;
import static dev.mover.volume.nbd.NbdProtocol.EIO;
import static dev.mover.volume.nbd.NbdProtocol.ENOSPC;
import static dev.mover.volume.nbd.NbdProtocol.MAX_PAYLOAD_BYTES;

import com.google.common.base.Throwables;
import com.google.protobuf.ByteString;
import dev.mover.protocol.routing.FailureReason;
import dev.mover.runtime.memory.MemoryReservation;
import dev.mover.runtime.time.Deadline;
import dev.mover.storage.spi.AccessException;
import dev.mover.volume.BlockRead;
import dev.mover.volume.BlockWrite;
import dev.mover.volume.Extent;
import java.io.IOException;
import java.net.ProtocolException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The transmission phase of one connection. One thread reads requests, which then run concurrently
 * and are answered in any order. Acknowledged writes are durable, so FUA needs no work, and a flush
 * only checks that the export is current.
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
  private final HoldClock holdClock;
  private final ArrivalTimes arrivals = new ArrivalTimes();

  /** Null for a read-only export. */
  private final SessionRegistry.@Nullable Writer writer;

  private final AtomicBoolean failureLogged = new AtomicBoolean();
  private volatile @Nullable PayloadUpload currentUpload;

  NbdTransmission(
      NbdTransport transport,
      Negotiation negotiation,
      ReplyQueue replies,
      WriteBarrier barrier,
      PayloadMemory memory,
      VolumeReader reader,
      SessionRegistry.@Nullable Writer writer,
      Duration holdTimeout) {
    holdClock = new HoldClock(holdTimeout, System::nanoTime);
    this.transport = transport;
    this.negotiation = negotiation;
    this.replies = replies;
    this.barrier = barrier;
    this.memory = memory;
    this.reader = reader;
    readMerger = new ReadMerger(reader, replies::sendRepliesOf);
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
        if (transport.hasOutputFailed() && !request.isModification()) {
          continue;
        }
        long arrivalNanos = arrivals.takeArrivalNanos(position, System.nanoTime());
        window.acquireUninterruptibly(getWindowShareBytes(request));
        try {
          dispatchRequest(request, position, arrivalNanos);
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

  /** Records when the requests that wait in the socket's buffer arrived. Call it periodically. */
  void sampleArrivals() {
    arrivals.addSample(transport.getDeliveredPosition(), System.nanoTime());
  }

  /** Returns the memory of the payload that the client is sending. */
  long getReceivingBytes() {
    PayloadUpload upload = currentUpload;
    return upload == null ? 0 : upload.getReservedBytes();
  }

  /** Unless this throws, a reply to {@code request} will be queued. */
  private void dispatchRequest(NbdRequest request, long position, long arrivalNanos)
      throws IOException {
    int error = request.findError(negotiation);
    if (error != 0) {
      transport.getInput().skipNBytes(request.command() == CMD_WRITE ? request.length() : 0);
      sendReply(request, NbdReply.ofError(request, error, negotiation.structuredReplies()));
    } else if (request.isModification()) {
      boolean needsSpace =
          request.command() == CMD_WRITE
              || BlockWrite.ofZeros(request.offset(), request.length()).needsSpace();
      HoldClock.Hold hold =
          holdClock.startHold(
              needsSpace ? HoldClock.Kind.WRITE : HoldClock.Kind.TRIM, arrivalNanos);
      PayloadUpload upload = new PayloadUpload(memory, getPayloadBytes(request));
      try {
        startWrite(request, readPayload(upload, hold), hold, upload, position);
      } catch (IOException e) {
        upload.close();
        throw e;
      }
    } else {
      startRead(request, arrivalNanos);
    }
  }

  private ByteString readPayload(PayloadUpload upload, HoldClock.Hold hold) throws IOException {
    currentUpload = upload;
    try {
      return upload.readPayload(transport.getInput(), hold);
    } finally {
      currentUpload = null;
    }
  }

  private void startWrite(
      NbdRequest request,
      ByteString payload,
      HoldClock.Hold hold,
      PayloadUpload upload,
      long position)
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
            .submitWrite(write, hold, replies, transport::isClosed)
            .whenComplete(
                (_, failure) -> {
                  hold.close();
                  upload.close();
                  if (failure == null) {
                    sendReply(request, NbdReply.ofSuccess(request));
                  } else {
                    sendFailure(request, failure);
                  }
                  barrier.removeWrite(position);
                  completion.run();
                });
  }

  /** Starts a READ, a BLOCK_STATUS or a FLUSH. */
  private void startRead(NbdRequest request, long arrivalNanos) throws IOException {
    HoldClock.Hold hold = holdClock.startHold(HoldClock.Kind.READ, arrivalNanos);
    MemoryReservation reservation =
        memory.reserve(PayloadMemory.Direction.READ, getPayloadBytes(request));
    CompletableFuture<NbdReply> result =
        request.command() == CMD_READ
            ? readMerger
                .submitRead(request.offset(), request.length(), hold)
                .thenApply(data -> NbdReply.ofData(request, data, negotiation.structuredReplies()))
            : startQuery(request, hold);
    var _ =
        result.whenComplete(
            (reply, failure) -> {
              hold.close();
              if (failure == null) {
                replies.sendReply(
                    reply,
                    new ReplyQueue.Repeatable(
                        reservation,
                        () -> repeatRead(request),
                        (startIndex, length, consumer) ->
                            readPart(request.offset() + startIndex, length, consumer)),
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
                startRead(request, System.nanoTime());
              } catch (IOException e) {
                sendFailure(request, e);
              }
            });
  }

  private void readPart(long offset, int length, ReleasedPayload.PartConsumer consumer)
      throws IOException {
    try (HoldClock.Hold hold = holdClock.startHold(HoldClock.Kind.READ, System.nanoTime());
        MemoryReservation _ = memory.reserve(PayloadMemory.Direction.READ, length)) {
      BlockRead read = new BlockRead(BlockRead.Type.DATA, offset, length);
      ByteString part = reader.readData(List.of(read), hold.computeDeadline()).getFirst();
      hold.recordProgress();
      consumer.acceptPart(part);
    }
  }

  private CompletableFuture<NbdReply> startQuery(NbdRequest request, HoldClock.Hold hold) {
    CompletableFuture<NbdReply> result = new CompletableFuture<>();
    CallThreads.startCall(
        "nbd-query",
        () -> {
          try {
            NbdReply reply = runQuery(request, hold.computeDeadline());
            hold.recordProgress();
            result.complete(reply);
          } catch (IOException | RuntimeException e) {
            result.completeExceptionally(e);
          }
        });
    return result;
  }

  private NbdReply runQuery(NbdRequest request, Deadline deadline) throws IOException {
    if (request.command() == CMD_FLUSH) {
      reader.checkCurrent(deadline);
      return NbdReply.ofSuccess(request);
    }
    return NbdReply.ofExtents(
        request, reader.readExtents(request.offset(), request.length(), deadline));
  }

  private void sendFailure(NbdRequest request, Throwable failure) {
    if (!transport.isClosed() && !failureLogged.getAndSet(true)) {
      logger.warn(
          "first I/O error on a connection to {}: {}: {}",
          negotiation.export(),
          request,
          failure.toString());
    }
    sendReply(
        request, NbdReply.ofError(request, toError(failure), negotiation.structuredReplies()));
  }

  private static int toError(Throwable failure) {
    return Throwables.getRootCause(failure) instanceof AccessException refusal
            && refusal.getReason() == FailureReason.NO_SPACE
        ? ENOSPC
        : EIO;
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
