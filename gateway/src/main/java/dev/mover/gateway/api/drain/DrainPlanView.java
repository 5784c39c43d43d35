package dev.mover.gateway.api.drain;

import dev.mover.protocol.PlanDrainResponse;
import java.util.List;

/** The JSON form of a dry run. {@code namespace} is the first of the sources. */
record DrainPlanView(
    String namespace,
    long resourceCount,
    long totalBytes,
    long estimatedMillis,
    boolean fits,
    String detail,
    List<SourceView> sources,
    List<DestinationView> destinations) {

  record SourceView(String namespace, long resourceCount, long bytes) {}

  record DestinationView(
      String namespace, long resourceCount, long bytes, long freeBytes, long reservedBytes) {
    static DestinationView from(PlanDrainResponse.Destination destination) {
      return new DestinationView(
          destination.getNamespace(),
          destination.getResourceCount(),
          destination.getBytes(),
          destination.getFreeBytes(),
          destination.getReservedBytes());
    }
  }

  static DrainPlanView from(String namespace, PlanDrainResponse plan) {
    return new DrainPlanView(
        namespace,
        plan.getResourceCount(),
        plan.getTotalBytes(),
        plan.getEstimatedMillis(),
        plan.getFits(),
        plan.getDetail(),
        plan.getSourcesList().stream()
            .map(
                source ->
                    new SourceView(
                        source.getNamespace(), source.getResourceCount(), source.getBytes()))
            .toList(),
        plan.getDestinationsList().stream().map(DestinationView::from).toList());
  }
}
