package dev.mover.rpc.bulk;

import com.google.protobuf.MessageLite;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.RpcMethod;
import dev.mover.rpc.connection.Connection;
import dev.mover.rpc.connection.ConnectionPool;
import dev.mover.rpc.connection.FrameType;
import dev.mover.rpc.connection.Handshake;
import dev.mover.runtime.concurrent.WorkerThreads;
import java.io.IOException;
import java.net.ProtocolException;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The client side of one bulk connection. The first call starts a thread that connects and reads.
 * Callers write their own requests. Thread-safe.
 */
final class BulkStream {
  private static final Logger LOG = LoggerFactory.getLogger(BulkStream.class);
  static final Duration MAX_IDLE_AGE = Duration.ofSeconds(30);

  /** BoringSSL never updates a key. RFC 8446, section 5.5, allows one about 360 GiB. */
  private static final long MAX_RECEIVED_BYTES = 128L << 30;

  /** That limit is one of records, and a frame's header has its own. This also bounds call ids. */
  private static final int MIN_FRAME_COST_BYTES = 16 << 10;

  // At either rate, a stream counts as near its capacity.
  private static final long BYTES_PER_ROUND_TRIP = 256 << 10;

  private static final long BYTES_PER_MILLISECOND = 256 << 10;
  private static final long RATE_INTERVAL_NANOS = Duration.ofMillis(50).toNanos();

  private final ConnectionPool pool;
  private final String address;

  // The monitor guards these fields.
  /** A cancelled call remains until the server has ended it. */
  private final Map<Integer, BulkCall<?>> calls = new LinkedHashMap<>();

  private @Nullable BulkConnection connection;
  private int nextCallId;
  private long receivedBytes;
  private boolean isClosed;

  private long roundTripNanos;

  private long intervalStartNanos = System.nanoTime();
  private long intervalBytes;
  private double bytesPerNanosecond;

  /** The intervals of the current silence during which a call was waiting. */
  private int unansweredIntervalCount;

  BulkStream(ConnectionPool pool, String address) {
    this.pool = pool;
    this.address = address;
  }

  synchronized boolean acceptsCalls() {
    return !isClosed && receivedBytes < MAX_RECEIVED_BYTES;
  }

  synchronized int getCallCount() {
    return calls.size();
  }

  /** Returns whether a further stream could raise the rate of the last interval. */
  synchronized boolean isNearCapacity() {
    updateRate();
    return bytesPerNanosecond * roundTripNanos >= BYTES_PER_ROUND_TRIP
        || bytesPerNanosecond * 1e6 >= BYTES_PER_MILLISECOND;
  }

  /** Returns empty if the stream has closed. Does not wait for the connection. */
  <R extends MessageLite> Optional<BulkCall<R>> tryStartCall(
      RpcMethod<?, R> method, MessageLite request) {
    BulkCall<R> call;
    BulkConnection current;
    synchronized (this) {
      if (isClosed) {
        return Optional.empty();
      }
      if (nextCallId == 0) {
        WorkerThreads.startTask(this::runReader);
      }
      call = new BulkCall<>(this, nextCallId++, method, request);
      calls.put(call.getId(), call);
      current = connection;
    }
    if (current != null) {
      try {
        current.sendFrame(FrameType.REQUEST, call.getId(), call.encodeRequest());
      } catch (IOException e) {
        LOG.debug("The reader fails the calls to {}", address, e);
      }
    }
    return Optional.of(call);
  }

  void cancelCall(int callId) {
    BulkConnection current;
    synchronized (this) {
      current = connection;
      if (current == null) {
        calls.remove(callId);
        return;
      }
    }
    try {
      current.sendFrame(FrameType.CANCEL, callId);
    } catch (IOException e) {
      LOG.debug("The reader fails the calls to {}", address, e);
    }
  }

  private void runReader() {
    IOException failure = new IOException("the stream ended unexpectedly");
    try (Connection first = pool.connect(address, createHandshakeDeadline())) {
      first.setDeadlineNanos(createHandshakeDeadline());
      try (BulkConnection upgraded = BulkConnection.upgradeAsClient(first, this::handleSilence)) {
        for (BulkCall<?> call : attachConnection(upgraded)) {
          upgraded.sendFrame(FrameType.REQUEST, call.getId(), call.encodeRequest());
        }
        while (true) {
          readFrame(upgraded);
        }
      }
    } catch (IOException e) {
      failure = e;
    } finally {
      failCalls(failure);
    }
  }

  private static long createHandshakeDeadline() {
    return System.nanoTime() + Handshake.TIMEOUT.toNanos();
  }

  /** Returns the calls that were waiting for it. */
  private synchronized List<BulkCall<?>> attachConnection(BulkConnection upgraded) {
    connection = upgraded;
    roundTripNanos = upgraded.getRoundTripNanos();
    return List.copyOf(calls.values());
  }

  private void readFrame(BulkConnection upgraded) throws IOException {
    BulkConnection.Header header = upgraded.readHeader();
    if (header.type() == FrameType.KEEPALIVE) {
      var _ = upgraded.decodePayload(header);
      return;
    }
    BulkCall<?> call = getCall(header);
    if (header.type() == FrameType.ERROR) {
      RpcException error = RpcException.decodeFields(upgraded.decodePayload(header));
      removeCall(call);
      call.fail(error);
      return;
    }
    if (header.type() == FrameType.RESPONSE) {
      call.beginResponse(upgraded.decodePayload(header));
    } else if (header.type() == FrameType.DATA) {
      upgraded.readPayload(header, call.getUnfilledBody());
    } else {
      throw new ProtocolException("unexpected frame " + header.type());
    }
    if (!call.getUnfilledBody().hasRemaining()) {
      removeCall(call);
      call.complete();
    }
  }

  private synchronized BulkCall<?> getCall(BulkConnection.Header header) throws ProtocolException {
    receivedBytes += header.payloadBytes() + MIN_FRAME_COST_BYTES;
    intervalBytes += header.payloadBytes();
    updateRate();
    BulkCall<?> call = calls.get(header.callId());
    if (call == null) {
      throw new ProtocolException("frame of unknown call " + header.callId());
    }
    return call;
  }

  private void updateRate() {
    long elapsedNanos = System.nanoTime() - intervalStartNanos;
    if (elapsedNanos >= Math.max(RATE_INTERVAL_NANOS, roundTripNanos)) {
      bytesPerNanosecond = (double) intervalBytes / elapsedNanos;
      intervalStartNanos += elapsedNanos;
      intervalBytes = 0;
    }
  }

  private synchronized void removeCall(BulkCall<?> call) {
    calls.remove(call.getId());
  }

  private synchronized void handleSilence(int intervalCount) throws IOException {
    int previousCount = intervalCount == 1 ? 0 : unansweredIntervalCount;
    unansweredIntervalCount = calls.isEmpty() ? 0 : previousCount + 1;
    if (unansweredIntervalCount
        > ConnectionPool.SILENCE_TIMEOUT.dividedBy(SocketBuffers.SILENCE_INTERVAL)) {
      throw new SocketTimeoutException("the peer is silent");
    }
    if (calls.isEmpty()
        && intervalCount >= MAX_IDLE_AGE.dividedBy(SocketBuffers.SILENCE_INTERVAL)) {
      isClosed = true;
      throw new SocketException("the stream is idle");
    }
  }

  private void failCalls(IOException cause) {
    List<BulkCall<?>> failedCalls;
    boolean wasConnected;
    synchronized (this) {
      isClosed = true;
      wasConnected = connection != null;
      failedCalls = List.copyOf(calls.values());
      calls.clear();
    }
    for (BulkCall<?> call : failedCalls) {
      call.fail(
          wasConnected
              ? RpcException.createTransportError(call.getMethodName(), address, cause)
              : RpcException.createUnreachable(address, cause));
    }
  }
}
