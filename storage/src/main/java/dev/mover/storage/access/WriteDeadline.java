package dev.mover.storage.access;

import dev.mover.protocol.AccessResponse;
import dev.mover.protocol.WriteRequest;
import dev.mover.rpc.server.RpcExchange;
import dev.mover.storage.spi.ProgressListener;
import dev.mover.storage.spi.RetryableException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Tracks how long the gateway still waits for one attempt of a write, so that no commit starts
 * after the client was told of a timeout. Each report of progress restarts the gateway's timeout,
 * so a write that is being validated, or waits its turn for memory, does not expire. Thread-safe.
 */
final class WriteDeadline implements ProgressListener {
  static final String EXPIRY_MESSAGE = "the storage node could not commit the write in time";

  private static final long MAX_REPORT_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long MAX_COMMIT_MARGIN_NANOS = Duration.ofMillis(500).toNanos();

  private final RpcExchange<AccessResponse> exchange;
  private final LongSupplier nanoClock;
  private final boolean hasTimeout;
  private final boolean acceptsProgress;
  private final long reportIntervalNanos;

  /** The gateway's timeout, less the time that a commit may take. */
  private final long usableNanos;

  private long expiryNanos;
  private long workStartNanos;
  private long lastReportNanos;
  private boolean needsStream;
  private volatile long knownVersion;

  WriteDeadline(
      WriteRequest request,
      RpcExchange<AccessResponse> exchange,
      long arrivalNanos,
      LongSupplier nanoClock) {
    this.exchange = exchange;
    this.nanoClock = nanoClock;
    hasTimeout = request.getTimeoutMillis() > 0;
    acceptsProgress = request.getAcceptsProgress();
    long timeoutNanos = Duration.ofMillis(request.getTimeoutMillis()).toNanos();
    reportIntervalNanos = Math.min(timeoutNanos / 4, MAX_REPORT_INTERVAL_NANOS);
    usableNanos = timeoutNanos - Math.min(timeoutNanos / 4, MAX_COMMIT_MARGIN_NANOS);
    expiryNanos = arrivalNanos + usableNanos;
  }

  /** Starts the validation, and returns the body. Time spent receiving it does not count. */
  synchronized InputStream openBody() {
    workStartNanos = nanoClock.getAsLong();
    lastReportNanos = workStartNanos;
    if (!acceptsProgress) {
      return exchange.getRequestBody();
    }
    return new FilterInputStream(exchange.getRequestBody()) {
      @Override
      public int read(byte[] target, int offset, int length) throws IOException {
        long startNanos = nanoClock.getAsLong();
        int count = in.read(target, offset, length);
        extendTimeout(nanoClock.getAsLong() - startNanos);
        return count;
      }
    };
  }

  /** Sets the known version that later reports of progress offer to the gateway. */
  void setKnownVersion(long version) {
    knownVersion = version;
  }

  synchronized boolean isExpired() {
    return hasTimeout && nanoClock.getAsLong() - expiryNanos > 0;
  }

  @Override
  public synchronized void reportProgress() throws IOException {
    long nowNanos = nanoClock.getAsLong();
    if (isExpired()) {
      throw new RetryableException(EXPIRY_MESSAGE);
    }
    if (!hasTimeout || nowNanos - lastReportNanos < reportIntervalNanos) {
      return;
    }
    if (!acceptsProgress) {
      needsStream = true;
      throw new RetryableException("the write takes too long for a multiplexed call");
    }
    lastReportNanos = nowNanos;
    // If the report fails, the gateway has left.
    expiryNanos = nowNanos - 1;
    long workMillis = Math.max(1, Duration.ofNanos(nowNanos - workStartNanos).toMillis());
    sendMessage(
        AccessResponse.newBuilder()
            .setWorkMillis(workMillis)
            .setKnownVersion(knownVersion)
            .build());
    exchange.getResponseBody().flush();
    expiryNanos = nowNanos + usableNanos;
  }

  /** Reports progress after the validation, when a multiplexed call has no need of a stream. */
  void reportStreamProgress() throws IOException {
    if (acceptsProgress) {
      reportProgress();
    }
  }

  synchronized void respond(AccessResponse response) throws IOException {
    sendMessage(needsStream ? response.toBuilder().setNeedsStream(true).build() : response);
  }

  private synchronized void extendTimeout(long extensionNanos) {
    expiryNanos += extensionNanos;
  }

  private void sendMessage(AccessResponse message) throws IOException {
    if (exchange.hasResponded()) {
      message.writeDelimitedTo(exchange.getResponseBody());
    } else {
      exchange.respond(message);
    }
  }
}
