package dev.mover.coordinator;

import com.google.common.collect.Iterables;
import dev.mover.directory.ClusterWorkReader;
import dev.mover.protocol.PlanDrainRequest;
import dev.mover.protocol.PlanDrainResponse;
import dev.mover.protocol.plan.ClusterWork;
import dev.mover.protocol.plan.DrainEstimator;
import dev.mover.protocol.plan.DrainScheduler;
import dev.mover.rpc.RpcException;
import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.runtime.time.Deadline;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Answers whether a plan of drains fits its destinations, and estimates its size and duration. */
final class DrainPlanService {
  /** The start of a drain waits for its plan. */
  private static final Duration SAMPLING_TIME = Duration.ofMillis(300);

  /** Replaces that time if the sizes decide whether the drain fits. Each move checks again. */
  private static final Duration SIZE_TIMEOUT = Duration.ofSeconds(2);

  private static final int SOURCE_CONCURRENCY = 16;

  private final ClusterAccess cluster;

  DrainPlanService(ClusterAccess cluster) {
    this.cluster = cluster;
  }

  PlanDrainResponse planDrain(PlanDrainRequest request) throws IOException {
    ClusterWork work =
        ClusterWorkReader.readWork(
            cluster.directory(), cluster.directory().getCompleteClusterView().getNamespacesList());
    List<String> sources = DrainEstimator.listSources(request);
    for (String name : Iterables.concat(sources, request.getDestinationsList())) {
      if (work.findNamespace(name).isEmpty()) {
        throw new RpcException(
            RpcException.Status.INVALID, "namespace '" + name + "' does not exist");
      }
    }
    DrainEstimator estimator = new DrainEstimator(request, work);
    Set<String> resourceIds = new HashSet<>(request.getResourceIdsList());
    boolean allowsEstimate =
        request.getAllowsEstimate()
            && resourceIds.isEmpty()
            && cluster.isDirectoryUpgraded()
            && !estimator.hasUnplaceableNames();
    boolean isSampleSufficient = allowsEstimate && estimator.fitsWholeDisks();
    ParallelTasks.runAllCalls(
        sources,
        SOURCE_CONCURRENCY,
        source -> {
          Deadline deadline =
              allowsEstimate
                  ? Deadline.after(isSampleSufficient ? SAMPLING_TIME : SIZE_TIMEOUT)
                  : Deadline.NONE;
          List<DrainScheduler.Candidate> resources = new ArrayList<>();
          boolean isComplete =
              cluster
                  .storage()
                  .listCandidates(
                      source,
                      deadline,
                      page -> {
                        page.stream()
                            .filter(
                                copy ->
                                    resourceIds.isEmpty()
                                        || resourceIds.contains(copy.resourceId()))
                            .forEach(resources::add);
                        return !isSampleSufficient || !deadline.isExpired();
                      });
          synchronized (estimator) {
            estimator.addSource(source, resources, isComplete);
          }
        });
    return estimator.createPlan();
  }
}
