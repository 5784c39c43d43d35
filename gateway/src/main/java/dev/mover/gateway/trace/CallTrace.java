package dev.mover.gateway.trace;

import dev.mover.gateway.trace.RequestTrace.Phase;
import java.util.Optional;

/**
 * Times one read or write of storage across its attempts. Outside the scope of a {@link
 * RequestTrace}, as for NBD, the call counts as the whole request. One thread at a time uses it.
 */
public final class CallTrace {
  private final RequestTrace request;
  private final boolean isWholeRequest;
  private final String resourceId;
  private final boolean isWrite;
  private final long startNanos = System.nanoTime();
  private long phaseStartNanos = startNanos;
  private Phase phase = Phase.HOLD;

  public CallTrace(String resourceId, boolean isWrite) {
    Optional<RequestTrace> current = RequestTrace.findCurrent();
    request = current.orElseGet(RequestTrace::new);
    isWholeRequest = current.isEmpty();
    this.resourceId = resourceId;
    this.isWrite = isWrite;
  }

  public void enterPhase(Phase next) {
    long nowNanos = System.nanoTime();
    request.addTime(phase, nowNanos - phaseStartNanos);
    phaseStartNanos = nowNanos;
    phase = next;
  }

  public void beginAttempt(String namespace, String address) {
    enterPhase(Phase.STORAGE);
    request.recordAttempt(resourceId, namespace, address);
  }

  public void finishCall() {
    enterPhase(Phase.HOLD);
    long totalNanos = phaseStartNanos - startNanos;
    if (isWholeRequest && SlowRequestLog.PROCESS.isSlow(totalNanos)) {
      SlowRequestLog.PROCESS.logRequest(
          "request_id=%s operation=%s"
              .formatted(SlowRequestLog.generateRequestId(), isWrite ? "write" : "read"),
          request,
          totalNanos);
    }
  }
}
