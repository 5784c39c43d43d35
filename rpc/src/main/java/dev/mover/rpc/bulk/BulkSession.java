package dev.mover.rpc.bulk;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.connection.Connection;
import dev.mover.rpc.connection.FrameType;
import dev.mover.runtime.background.BackgroundScheduler;
import dev.mover.runtime.concurrent.WorkerThreads;
import java.io.IOException;
import java.net.ProtocolException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The server side of one bulk connection. Each call runs on a worker thread. */
public final class BulkSession {
  private static final Logger LOG = LoggerFactory.getLogger(BulkSession.class);

  /** A client that reads nothing for this long is dropped, which frees its responses' memory. */
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(10);

  /** Runs the handler of a request, which begins with the method's name. */
  @FunctionalInterface
  public interface Dispatcher {
    void serveCall(CodedInputStream request, Call call) throws RpcException;
  }

  private final Dispatcher dispatcher;
  private final Map<Integer, Call> calls = new ConcurrentHashMap<>();

  /** Responses are sent one after another, so that each ends as early as possible. */
  private final Lock responseLock = new ReentrantLock(/* fair= */ true);

  private final AtomicLong sentFrameCount = new AtomicLong();
  private volatile @Nullable BulkConnection connection;

  /** Confined to the reading thread. */
  private int idleIntervalCount;

  // Confined to the timer thread.
  private long observedFrameCount;
  private int stalledIntervalCount;

  public BulkSession(Dispatcher dispatcher) {
    this.dispatcher = dispatcher;
  }

  /** Takes over {@code first}, whose current frame is UPGRADE, and reads until it fails. */
  public void serveCalls(Connection first) throws IOException {
    try (BulkConnection upgraded = BulkConnection.upgradeAsServer(first, this::handleSilence)) {
      connection = upgraded;
      while (true) {
        readFrame(upgraded);
      }
    } finally {
      calls.values().forEach(Call::cancel);
    }
  }

  /** Called four times a second. Returns whether {@link #sendKeepalive} is due. */
  public boolean handleTimer() {
    BulkConnection current = connection;
    if (current == null) {
      return false;
    }
    long frameCount = sentFrameCount.get();
    boolean hasProgressed = frameCount != observedFrameCount;
    observedFrameCount = frameCount;
    stalledIntervalCount = current.isWriting() && !hasProgressed ? stalledIntervalCount + 1 : 0;
    if (stalledIntervalCount > WRITE_TIMEOUT.dividedBy(SocketBuffers.SILENCE_INTERVAL)) {
      current.close();
    }
    return !calls.isEmpty() && !hasProgressed && !current.isWriting();
  }

  /** May block. */
  public void sendKeepalive() {
    BulkConnection current = connection;
    try {
      if (current != null) {
        current.sendFrame(FrameType.KEEPALIVE, 0);
      }
    } catch (IOException e) {
      LOG.debug("A keepalive failed, which ends the session", e);
    }
  }

  /** A live client closes an idle stream sooner. */
  private void handleSilence(int intervalCount) throws IOException {
    idleIntervalCount = calls.isEmpty() && intervalCount > 1 ? idleIntervalCount + 1 : 0;
    if (idleIntervalCount > 2 * BulkStream.MAX_IDLE_AGE.dividedBy(SocketBuffers.SILENCE_INTERVAL)) {
      throw new SocketTimeoutException("the stream is idle");
    }
  }

  private void readFrame(BulkConnection upgraded) throws IOException {
    BulkConnection.Header header = upgraded.readHeader();
    CodedInputStream payload = upgraded.decodePayload(header);
    if (header.type() == FrameType.REQUEST) {
      Call call = new Call(upgraded, header.callId());
      calls.put(header.callId(), call);
      try {
        WorkerThreads.startOptionalTask(() -> call.serveCall(payload));
      } catch (RejectedExecutionException e) {
        throw new IOException("cannot start a thread for a bulk call", e);
      }
    } else if (header.type() == FrameType.CANCEL) {
      Call call = calls.get(header.callId());
      if (call != null) {
        call.cancel();
      }
    } else {
      throw new ProtocolException("unexpected frame " + header.type());
    }
  }

  /** A remainder would take a further system call, and wake the receiver again. */
  private static int alignToWrites(int frameBytes) {
    int writeBytes = TlsRecords.MAX_WRITE_PLAINTEXT_BYTES;
    return frameBytes < writeBytes ? frameBytes : frameBytes - frameBytes % writeBytes;
  }

  /** One call in progress. */
  public final class Call {
    private final BulkConnection upgraded;
    private final int callId;
    private volatile boolean isCancelled;
    private boolean hasResponded;

    private Call(BulkConnection upgraded, int callId) {
      this.upgraded = upgraded;
      this.callId = callId;
    }

    public <R extends MessageLite> BulkExchange<R> createExchange() {
      return new BulkExchange<>() {
        @Override
        public void sendResponse(R header, BulkBody body, long priority) throws RpcException {
          Call.this.sendResponse(header, body, priority);
        }

        @Override
        public void checkNotCancelled() throws RpcException {
          Call.this.checkNotCancelled();
        }
      };
    }

    private void sendResponse(MessageLite header, BulkBody body, long priority)
        throws RpcException {
      ByteBuffer payload =
          ByteBuffer.allocate(Integer.BYTES + header.getSerializedSize())
              .order(ByteOrder.LITTLE_ENDIAN)
              .putInt(body.getSizeBytes())
              .put(header.toByteArray());
      responseLock.lock();
      try {
        checkNotCancelled();
        upgraded.writeFrame(
            FrameType.RESPONSE, callId, payload.flip(), /* flushes= */ body.getSizeBytes() == 0);
        sendBody(body.asByteBuffer(), priority);
        hasResponded = true;
      } catch (IOException e) {
        throw new RpcException(RpcException.Status.UNAVAILABLE, String.valueOf(e.getMessage()), e);
      } finally {
        responseLock.unlock();
      }
    }

    private void checkNotCancelled() throws RpcException {
      if (isCancelled) {
        throw new RpcException(RpcException.Status.UNAVAILABLE, "the call was cancelled");
      }
    }

    private void cancel() {
      isCancelled = true;
    }

    private void serveCall(CodedInputStream request) {
      try {
        dispatcher.serveCall(request, this);
        if (!hasResponded) {
          sendError(new RpcException(RpcException.Status.INTERNAL, "the handler sent no response"));
        }
      } catch (RpcException e) {
        sendError(e);
      } finally {
        calls.remove(callId);
      }
    }

    private void sendBody(ByteBuffer body, long priority) throws IOException {
      BackgroundScheduler scheduler = BackgroundScheduler.PROCESS;
      for (int offset = 0; offset < body.limit(); ) {
        int length =
            Math.min(alignToWrites(scheduler.getUplinkQuantumBytes()), body.limit() - offset);
        scheduler.awaitUplink(length, priority);
        checkNotCancelled();
        upgraded.sendFrame(FrameType.DATA, callId, body.slice(offset, length));
        sentFrameCount.incrementAndGet();
        offset += length;
      }
    }

    private void sendError(RpcException failure) {
      try {
        if (!hasResponded) {
          upgraded.sendFrame(
              FrameType.ERROR,
              callId,
              BulkConnection.encodePayload(Empty.getDefaultInstance(), failure.toWireFields()));
        }
      } catch (IOException e) {
        LOG.debug("The error of call {} was not sent", callId, e);
      }
    }
  }
}
