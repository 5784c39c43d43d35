package dev.mover.gateway.trace;

import com.google.common.util.concurrent.RateLimiter;
import java.time.Duration;
import java.util.HexFormat;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the requests that take at least {@code gateway.slowRequestThreshold}. Thread-safe. */
public final class SlowRequestLog {
  public static final SlowRequestLog PROCESS = new SlowRequestLog();

  private static final Logger LOGGER = LoggerFactory.getLogger(SlowRequestLog.class);

  /** An outage makes every request slow. */
  private final RateLimiter lineRate = RateLimiter.create(100);

  private final AtomicLong omittedCount = new AtomicLong();
  private volatile long thresholdNanos = Long.MAX_VALUE;

  private SlowRequestLog() {}

  public static String generateRequestId() {
    return HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong());
  }

  /** Zero disables the log. */
  public void setThreshold(Duration threshold) {
    thresholdNanos = threshold.isZero() ? Long.MAX_VALUE : TimeUnit.NANOSECONDS.convert(threshold);
  }

  public boolean isSlow(long elapsedNanos) {
    return elapsedNanos >= thresholdNanos;
  }

  /** Never blocks. {@code fields} identify the request. */
  public void logRequest(String fields, RequestTrace trace, long totalNanos) {
    if (!lineRate.tryAcquire()) {
      omittedCount.incrementAndGet();
      return;
    }
    long omitted = omittedCount.getAndSet(0);
    Thread.startVirtualThread(
        () ->
            LOGGER.info(
                "Slow request: {} {}{}",
                fields,
                trace.formatFields(totalNanos),
                omitted == 0 ? "" : " omitted_lines=" + omitted));
  }
}
