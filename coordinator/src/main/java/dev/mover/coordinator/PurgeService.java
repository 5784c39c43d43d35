package dev.mover.coordinator;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.protocol.PurgeRequest;
import dev.mover.protocol.PurgeResponse;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.plan.ClusterHealth;
import dev.mover.protocol.plan.SweepPolicy;
import dev.mover.protocol.plan.SweepProcedure;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Sweeps one resource without its retentions. Every guard of a sweep still applies, so a purge and
 * a concurrent restore are ordered in the namespace's log, and a diverged copy is kept.
 */
record PurgeService(ClusterAccess cluster, SweepPolicy policy) {
  /** Members unlink in the background, and a move retires its source just after its switch. */
  private static final int MAX_ATTEMPT_COUNT = 5;

  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  PurgeResponse purgeResource(PurgeRequest request) throws IOException {
    // An old copy keeps its retention unless the resource is purged.
    SweepProcedure procedure = sweepResource(readResource(request), policy.oldCopyRetention());
    ResourceRecord resource = readResource(request);
    for (int attempt = 0;
        attempt < MAX_ATTEMPT_COUNT && resource.getState() == ResourceRecord.State.PURGED;
        attempt++) {
      Uninterruptibles.sleepUninterruptibly(RETRY_DELAY.multipliedBy(attempt));
      procedure = sweepResource(resource, Duration.ZERO);
      resource = readResource(request);
    }
    // The directory has no record of a resource whose name it has released.
    boolean isReleased = resource.getCopiesCount() == 0;
    return PurgeResponse.newBuilder()
        .setIsPurged(isReleased || resource.getState() == ResourceRecord.State.PURGED)
        .setIsNameReleased(isReleased)
        .addAllKept(isReleased ? List.of() : procedure.getKeptCopies())
        .build();
  }

  private ResourceRecord readResource(PurgeRequest request) throws IOException {
    return cluster.readResources(List.of(request.getResourceId())).getFirst();
  }

  private SweepProcedure sweepResource(ResourceRecord resource, Duration oldCopyRetention)
      throws IOException {
    Set<String> namespaces =
        resource.getCopiesList().stream()
            .map(copy -> copy.getRoute().getNamespace())
            .collect(Collectors.toSet());
    SweepProcedure procedure =
        new SweepProcedure(
            resource,
            Map.of(),
            new SweepPolicy(oldCopyRetention, Duration.ZERO, policy.reservationTimeout()),
            new ClusterHealth(
                cluster
                    .topology()
                    .probeNamespaces(cluster.topology().refresh(), namespaces::contains)),
            /* dryRun= */ false);
    StepExecutor.runProcedure(procedure, cluster.executor()::executeStep);
    return procedure;
  }
}
