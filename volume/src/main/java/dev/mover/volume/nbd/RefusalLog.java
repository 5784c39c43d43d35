package dev.mover.volume.nbd;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.RateLimiter;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts every refusal of one server, and logs them at a bounded rate. Thread-safe. */
final class RefusalLog {
  private static final Logger logger = LoggerFactory.getLogger(RefusalLog.class);
  private static final double MAX_WARNINGS_PER_SECOND = 10;

  private final Multiset<RefusalReason> counts = ConcurrentHashMultiset.create();
  private final RateLimiter warningRate = RateLimiter.create(MAX_WARNINGS_PER_SECOND);

  void recordRefusal(NbdTransport transport, RefusalReason reason, String message) {
    counts.add(reason);
    if (warningRate.tryAcquire()) {
      logger.warn("refused NBD client {} ({}): {}", transport.getRemoteAddress(), reason, message);
    }
  }

  int getCount(RefusalReason reason) {
    return counts.count(reason);
  }
}
