package dev.mover.gateway.api.drain;

import dev.mover.protocol.PlanDrainResponse;
import java.util.List;

/** The JSON form of a drain's dry run. */
record DrainPlanView(
    String namespace,
    long resourceCount,
    long totalBytes,
    long estimatedMillis,
    boolean fits,
    String detail,
    List<DestinationView> destinations) {

  record DestinationView(String namespace, long resourceCount, long bytes, long freeBytes) {
    static DestinationView from(PlanDrainResponse.Destination destination) {
      return new DestinationView(
          destination.getNamespace(),
          destination.getResourceCount(),
          destination.getBytes(),
          destination.getFreeBytes());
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
        plan.getDestinationsList().stream().map(DestinationView::from).toList());
  }
}
