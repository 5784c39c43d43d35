package dev.mover.coordinator;

import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.NamespaceStatus;
import dev.mover.protocol.PlanDrainRequest;
import dev.mover.protocol.PlanDrainResponse;
import dev.mover.protocol.plan.DrainEstimator;
import dev.mover.rpc.RpcException;
import dev.mover.runtime.time.Deadline;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Answers whether a drain fits its destinations, and estimates its size and duration. */
final class DrainPlanService {
  /** The start of a drain waits for its plan. */
  private static final Duration SAMPLING_TIME = Duration.ofMillis(300);

  /** Replaces that time if the sizes decide whether the drain fits. Each move checks again. */
  private static final Duration SIZE_TIMEOUT = Duration.ofSeconds(2);

  private final ClusterAccess cluster;

  DrainPlanService(ClusterAccess cluster) {
    this.cluster = cluster;
  }

  PlanDrainResponse planDrain(PlanDrainRequest request) throws IOException {
    List<NamespaceStatus> namespaces =
        cluster.directory().getCompleteClusterView().getNamespacesList();
    List<String> requestedNames = new ArrayList<>(request.getDestinationsList());
    requestedNames.addFirst(request.getNamespace());
    for (String name : requestedNames) {
      if (namespaces.stream().noneMatch(status -> status.getRecord().getName().equals(name))) {
        throw new RpcException(
            RpcException.Status.INVALID, "namespace '" + name + "' does not exist");
      }
    }
    Set<String> resourceIds = new HashSet<>(request.getResourceIdsList());
    boolean allowsEstimate =
        request.getAllowsEstimate() && resourceIds.isEmpty() && cluster.isDirectoryUpgraded();
    boolean isSampleSufficient =
        allowsEstimate && DrainEstimator.fitsWholeDisk(request, namespaces);
    Deadline deadline =
        allowsEstimate
            ? Deadline.after(isSampleSufficient ? SAMPLING_TIME : SIZE_TIMEOUT)
            : Deadline.NONE;
    List<Long> sizesBytes = new ArrayList<>();
    boolean isComplete =
        cluster
            .storage()
            .listCandidates(
                request.getNamespace(),
                deadline,
                page -> {
                  page.stream()
                      .filter(
                          copy -> resourceIds.isEmpty() || resourceIds.contains(copy.resourceId()))
                      .forEach(copy -> sizesBytes.add(copy.sizeBytes()));
                  return !isSampleSufficient || !deadline.isExpired();
                });
    PlanDrainResponse plan = DrainEstimator.planDrain(request, sizesBytes, namespaces);
    return isComplete
        ? plan
        : DrainEstimator.extrapolatePlan(plan, countResources(request.getNamespace(), namespaces));
  }

  private static long countResources(String name, List<NamespaceStatus> namespaces) {
    return namespaces.stream()
        .map(NamespaceStatus::getRecord)
        .filter(namespace -> namespace.getName().equals(name))
        .mapToLong(NamespaceRecord::getResourceCount)
        .sum();
  }
}
