package dev.mover.rpc.client;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.connection.Connection;
import dev.mover.rpc.connection.ConnectionPool;
import dev.mover.rpc.connection.FrameFormat;
import dev.mover.rpc.connection.FrameQueue;
import dev.mover.rpc.connection.FrameReader;
import dev.mover.rpc.connection.FrameType;
import dev.mover.rpc.connection.Handshake;
import dev.mover.rpc.connection.MultiplexedFrames;
import dev.mover.runtime.concurrent.WorkerThreads;
import java.io.IOException;
import java.net.ProtocolException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The client side of one multiplexed connection. Its reader thread connects and completes calls,
 * and the {@link CallTimer} enforces their deadlines. Once closed, a channel is replaced.
 * Thread-safe.
 *
 * <p>A call that was sent to a failed peer has an unknown outcome. So after {@link
 * ConnectionPool#VALIDATION_AGE} without input, calls are held until the peer answers a ping, and
 * fail as UNREACHABLE if it does not. Calls without an effect are sent at once.
 */
final class MultiplexedChannel {
  static final int MAX_CALL_COUNT = 16_384;

  private static final Duration MAX_IDLE_AGE = Duration.ofSeconds(30);

  private final ConnectionPool pool;
  private final CallTimer timer;
  private final String address;
  private final IOException deadlineError = new SocketTimeoutException("deadline exceeded");

  // The monitor guards these fields. No future is completed while it is held.
  private final Map<Long, MultiplexedCall<?>> sentCalls = new HashMap<>();
  private final Queue<MultiplexedCall<?>> heldCalls = new ArrayDeque<>();
  private @Nullable FrameQueue frames;
  private @Nullable Connection connection;
  private int silentTickCount;
  private long nextCallId;
  private long receivedBytes;
  private long lastInputNanos;
  private boolean pingOutstanding;
  private boolean started;
  private boolean closed;

  MultiplexedChannel(ConnectionPool pool, CallTimer timer, String address) {
    this.timer = timer;
    this.pool = pool;
    this.address = address;
  }

  /** Returns false, and leaves {@code call} untouched, if the channel is closed. */
  boolean tryStartCall(MultiplexedCall<?> call) {
    boolean isFirst;
    boolean isFull;
    FrameQueue queue;
    synchronized (this) {
      if (closed) {
        return false;
      }
      isFirst = !started;
      started = true;
      isFull = sentCalls.size() + heldCalls.size() >= MAX_CALL_COUNT;
      if (!isFull) {
        heldCalls.add(call);
      }
      queue = frames;
      if (queue != null) {
        enqueueHeldCalls(queue);
      }
    }
    if (isFull) {
      call.result()
          .completeExceptionally(
              RpcException.createClientError(
                  RpcException.Status.OVERLOADED,
                  MAX_CALL_COUNT + " calls to " + address + " are in progress",
                  null,
                  null));
    }
    if (isFirst) {
      timer.addTask(this::enforceTimeouts);
      WorkerThreads.startTask(this::runConnection);
    } else if (queue != null) {
      queue.flush();
    }
    return true;
  }

  /** Ends {@code call} as if it had timed out. */
  @SuppressWarnings("ReferenceEquality")
  void cancelCall(MultiplexedCall<?> call) {
    failCalls(other -> other == call, new SocketTimeoutException("the call was cancelled"));
  }

  private synchronized void enqueueHeldCalls(FrameQueue queue) {
    boolean isValidated =
        System.nanoTime() - lastInputNanos <= ConnectionPool.VALIDATION_AGE.toNanos();
    for (MultiplexedCall<?> call = heldCalls.peek(); call != null; call = heldCalls.peek()) {
      if (!isValidated && !call.method().isReadOnly()) {
        pingOutstanding =
            pingOutstanding
                || queue.offerFrame(
                    MultiplexedFrames.encodeCall(
                        createPrefix(),
                        MultiplexedFrames.PING_METHOD,
                        ByteString.EMPTY,
                        ByteString.EMPTY));
        return;
      }
      MultiplexedFrames.Prefix prefix = createPrefix();
      if (!queue.offerFrame(
          MultiplexedFrames.encodeCall(
              prefix, call.method().name(), call.request().toByteString(), call.body()))) {
        return;
      }
      sentCalls.put(prefix.callId(), heldCalls.remove());
    }
  }

  private MultiplexedFrames.Prefix createPrefix() {
    return new MultiplexedFrames.Prefix(nextCallId++, receivedBytes);
  }

  private void runConnection() {
    IOException failure = new IOException("the connection's reader ended");
    try (Connection opened =
        pool.connect(address, System.nanoTime() + Handshake.TIMEOUT.toNanos())) {
      long foreverNanos = Connection.toBoundedNanos(ChronoUnit.FOREVER.getDuration());
      opened.setDeadlineNanos(System.nanoTime() + foreverNanos);
      opened.setReadTimeout(Duration.ofNanos(foreverNanos));
      synchronized (this) {
        connection = opened;
      }
      FrameQueue queue = new FrameQueue(opened);
      recordInput(queue, 0);
      try {
        while (true) {
          receiveFrame(opened.reader, queue);
        }
      } catch (IOException e) {
        throw isSilent()
            ? new SocketTimeoutException("the peer is silent")
            : opened.explainFailure(e);
      }
    } catch (IOException e) {
      failure = e;
    } finally {
      synchronized (this) {
        closed = true;
        frames = null;
      }
      failCalls(_ -> true, failure);
    }
  }

  /** Silence is counted in ticks, so that a pause of this process is not attributed to the peer. */
  private boolean enforceTimeouts(long nowNanos) {
    synchronized (this) {
      boolean isAwaitingInput = pingOutstanding || !sentCalls.isEmpty() || !heldCalls.isEmpty();
      if (connection != null) {
        silentTickCount = isAwaitingInput ? silentTickCount + 1 : 0;
        if (isSilent()
            || (!isAwaitingInput && nowNanos - lastInputNanos > MAX_IDLE_AGE.toNanos())) {
          closed = true;
          connection.close();
        }
      }
      if (closed || !isAwaitingInput) {
        return !closed;
      }
    }
    failCalls(call -> nowNanos - call.deadlineNanos() >= 0, deadlineError);
    return true;
  }

  private synchronized boolean isSilent() {
    return silentTickCount > ConnectionPool.SILENCE_TIMEOUT.dividedBy(CallTimer.TICK);
  }

  private void receiveFrame(FrameReader reader, FrameQueue queue) throws IOException {
    FrameType type = reader.readFrame();
    if (type == FrameType.KEEPALIVE) {
      recordInput(queue, 0);
      return;
    }
    if (type != FrameType.REPLY) {
      throw new ProtocolException("expected a REPLY frame, received " + type);
    }
    recordInput(queue, FrameFormat.HEADER_BYTES + reader.getRemainingBytes());
    CodedInputStream payload = reader.decodePayload();
    MultiplexedFrames.Prefix prefix = MultiplexedFrames.decodePrefix(payload);
    queue.confirmBytes(prefix.receivedBytes());
    MultiplexedCall<?> call;
    synchronized (this) {
      call = sentCalls.remove(prefix.callId());
    }
    if (call != null) {
      call.receiveReply(payload);
    }
  }

  private void recordInput(FrameQueue queue, int frameBytes) {
    synchronized (this) {
      frames = queue;
      receivedBytes += frameBytes;
      lastInputNanos = System.nanoTime();
      pingOutstanding = false;
      silentTickCount = 0;
      if (heldCalls.isEmpty()) {
        return;
      }
      enqueueHeldCalls(queue);
    }
    queue.flush();
  }

  private void failCalls(Predicate<MultiplexedCall<?>> condition, IOException cause) {
    List<MultiplexedCall<?>> unsent = new ArrayList<>();
    List<MultiplexedCall<?>> sent = new ArrayList<>();
    synchronized (this) {
      heldCalls.removeIf(call -> condition.test(call) && unsent.add(call));
      sentCalls.values().removeIf(call -> condition.test(call) && sent.add(call));
    }
    for (MultiplexedCall<?> call : unsent) {
      call.result().completeExceptionally(RpcException.createUnreachable(address, cause));
    }
    for (MultiplexedCall<?> call : sent) {
      call.result()
          .completeExceptionally(
              RpcException.createTransportError(call.method().name(), address, cause));
    }
  }
}
