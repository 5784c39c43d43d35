package dev.mover.gateway.trace;

import com.google.common.base.Ascii;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The time that one client request has spent in each phase. Calls to storage that run in its scope
 * add theirs. Thread-safe.
 */
public final class RequestTrace {
  public enum Phase {
    /** Until the last byte of the client's body. */
    RECEIVE,
    /** In the gateway's queue for a namespace. */
    QUEUE,
    /** From sending an attempt until the start of its answer. */
    STORAGE,
    /** Between attempts: a cutover, an election, or the lookup of a route. */
    HOLD
  }

  private static final ScopedValue<RequestTrace> CURRENT = ScopedValue.newInstance();
  private static final List<Phase> PHASES = List.of(Phase.values());

  private final Map<Phase, Long> nanosByPhase = new EnumMap<>(Phase.class);
  private int attemptCount;
  private String resourceId = "";
  private String namespace = "";
  private String address = "";

  static Optional<RequestTrace> findCurrent() {
    return CURRENT.isBound() ? Optional.of(CURRENT.get()) : Optional.empty();
  }

  public void runInScope(Runnable action) {
    ScopedValue.where(CURRENT, this).run(action);
  }

  public synchronized void addTime(Phase phase, long elapsedNanos) {
    nanosByPhase.merge(phase, elapsedNanos, Long::sum);
  }

  synchronized void recordAttempt(
      String attemptResourceId, String attemptNamespace, String attemptAddress) {
    attemptCount++;
    resourceId = attemptResourceId;
    namespace = attemptNamespace;
    address = attemptAddress;
  }

  /** Returns key=value fields. {@code other_ms} is the gateway's own work and the response. */
  synchronized String formatFields(long totalNanos) {
    StringBuilder text = new StringBuilder("total_ms=").append(totalNanos / 1_000_000);
    long otherNanos = totalNanos;
    for (Phase phase : PHASES) {
      long phaseNanos = nanosByPhase.getOrDefault(phase, 0L);
      otherNanos -= phaseNanos;
      text.append(' ')
          .append(Ascii.toLowerCase(phase.name()))
          .append("_ms=")
          .append(phaseNanos / 1_000_000);
    }
    text.append(" other_ms=").append(Math.max(0, otherNanos) / 1_000_000);
    if (attemptCount > 0) {
      text.append(
          " attempts=%d resource_id=%s namespace=%s member=%s"
              .formatted(attemptCount, resourceId, namespace, address));
    }
    return text.toString();
  }
}
