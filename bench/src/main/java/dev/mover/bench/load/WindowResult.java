package dev.mover.bench.load;

import java.util.Map;
import java.util.Objects;

/**
 * The measurements of one phase.
 *
 * @param serverCoresByRole CPU time divided by elapsed time
 * @param serverCpuMillisPerPush CPU time of all server processes, divided by the acknowledged
 *     pushes and probe writes
 */
public record WindowResult(
    double elapsedSeconds,
    Map<OperationKind, LatencyRecorder.Summary> operations,
    Map<String, Double> serverCoresByRole,
    double serverCpuMillisPerPush,
    double loadGeneratorCores) {
  public long countFailedOperations() {
    return operations.values().stream().mapToLong(LatencyRecorder.Summary::failedCount).sum()
        - getSummary(OperationKind.OTHER_NAMESPACE_PUSH).failedCount();
  }

  public LatencyRecorder.Summary getSummary(OperationKind kind) {
    return Objects.requireNonNull(operations.get(kind));
  }
}
