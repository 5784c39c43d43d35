package dev.mover.bench.load;

import java.util.Map;
import java.util.Objects;

/**
 * The measurements of one phase.
 *
 * @param unsentCount the failed operations that the generator never sent
 * @param serverCoresByRole CPU time divided by elapsed time
 * @param serverCpuMillisPerPush CPU time of all server processes, divided by the acknowledged
 *     pushes and probe writes
 */
public record WindowResult(
    double elapsedSeconds,
    Map<OperationKind, LatencyRecorder.Summary> operations,
    long unsentCount,
    Map<String, Double> serverCoresByRole,
    double serverCpuMillisPerPush,
    double loadGeneratorCores) {
  public long countFailedOperations() {
    return operations.entrySet().stream()
        .filter(entry -> !entry.getKey().isSubset())
        .mapToLong(entry -> entry.getValue().failedCount())
        .sum();
  }

  public String describeFailures() {
    String description = "%,d operations failed".formatted(countFailedOperations());
    return unsentCount == 0
        ? description
        : "%s, of which %,d were never sent because %,d were outstanding"
            .formatted(description, unsentCount, OpenLoop.MAX_OUTSTANDING_OPERATIONS);
  }

  public LatencyRecorder.Summary getSummary(OperationKind kind) {
    return Objects.requireNonNull(operations.get(kind));
  }
}
