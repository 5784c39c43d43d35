package dev.mover.coordinator;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.DirectoryQuery;
import dev.mover.protocol.MoveRecord;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.ReconcileRequest;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.Route;
import dev.mover.protocol.RunSweepResponse;
import dev.mover.protocol.directory.Namespaces;
import dev.mover.protocol.plan.ClusterHealth;
import dev.mover.protocol.plan.Reply;
import dev.mover.protocol.plan.Step;
import dev.mover.protocol.plan.SweepPolicy;
import dev.mover.protocol.plan.SweepProcedure;
import dev.mover.rpc.service.StorageMethods;
import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.runtime.failure.Failpoints;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One sweep: finds the candidates, runs a {@link SweepProcedure} for each, and waits until the
 * namespaces have unlinked what was deleted. Meanwhile it begins a procedure for each further copy
 * that becomes eligible, and does not wait for those. A namespace that stops answering is reported
 * and skipped for the rest of the sweep. It leaves the old copies of a drain to {@link
 * DrainReclaimer}, which may run on another coordinator, for as long as that makes progress.
 */
final class Sweep {
  private static final Logger LOG = LoggerFactory.getLogger(Sweep.class);
  private static final int NAMESPACE_CONCURRENCY = 16;
  private static final Duration MIN_LISTING_INTERVAL = Duration.ofMillis(25);
  private static final Duration HEALTH_INTERVAL = Duration.ofSeconds(5);

  private static final Duration DRAIN_PROGRESS_TIMEOUT = Duration.ofSeconds(1);

  /** So many old copies may be waiting for the moves, and then go one batch at a time. */
  private static final int MIN_BACKLOG_COUNT = 256;

  private static final Duration BACKLOG_PROGRESS_TIMEOUT = Duration.ofSeconds(10);

  /** Repeated listings of the leftover copies take at most a tenth of the time. */
  private static final int LISTING_INTERVAL_FACTOR = 9;

  private final ClusterAccess cluster;
  private final SweepPolicy policy;
  private final boolean dryRun;
  private final SweepQueue queue;
  private final SweepReport report;
  private final SweepCandidates candidates;
  private final Set<String> unreachableNamespaces = ConcurrentHashMap.newKeySet();

  private volatile ClusterHealth health = ClusterHealth.UNKNOWN;

  /** No procedure begins once this is set. */
  private volatile boolean isFinished;

  /** Only one sweep uses {@code queue} at a time. */
  Sweep(ClusterAccess cluster, SweepPolicy policy, SweepQueue queue, boolean dryRun) {
    this.cluster = cluster;
    this.policy = policy;
    this.dryRun = dryRun;
    this.queue = queue;
    this.report = queue.beginReport(dryRun);
    this.candidates = new SweepCandidates(cluster, report);
  }

  /** Throws only if the directory does not answer. */
  RunSweepResponse sweepCluster() throws IOException {
    List<String> namespaces = new ArrayList<>();
    cluster.forEachPage(
        DirectoryQuery.newBuilder().setTable(DirectoryQuery.Table.NAMESPACES),
        page -> page.getNamespacesList().forEach(record -> namespaces.add(addNamespace(record))));
    findCandidates(namespaces, candidates);
    refreshHealth();
    try {
      sweepCandidates(
          () -> {
            if (!dryRun) {
              Thread.startVirtualThread(() -> followEligibleCopies(namespaces));
            }
          });
      // The members unlink in the background meanwhile.
      NameReconciler names = new NameReconciler(cluster, report, dryRun);
      forEachNamespace(
          namespaces, namespace -> candidates.reportUnlistedCopies(namespace, names, dryRun));
      forEachNamespace(namespaces, this::reconcileNamespace);
    } finally {
      isFinished = true;
    }
    return queue.finishReport();
  }

  /** Commits or aborts the creates that gateways left unfinished. */
  void sweepReservations() throws IOException {
    try {
      candidates.addSubset(DirectoryQuery.Subset.RESERVED);
      sweepCandidates(() -> {});
    } finally {
      isFinished = true;
    }
  }

  /** Returns the name of {@code namespace}. One that is lost is reported and never called. */
  private String addNamespace(NamespaceRecord namespace) {
    if (namespace.getCondition() != NamespaceRecord.Condition.NORMAL) {
      unreachableNamespaces.add(namespace.getName());
      report.addError(namespace.getName(), Namespaces.describeCondition(namespace));
    }
    return namespace.getName();
  }

  private void refreshHealth() throws IOException {
    health =
        new ClusterHealth(
            cluster.topology().probeNamespaces(cluster.topology().refresh(), _ -> true));
  }

  private void findCandidates(List<String> namespaces, SweepCandidates result) throws IOException {
    forEachNamespace(namespaces, result::scanNamespace);
    for (DirectoryQuery.Subset subset : SweepProcedure.CANDIDATE_SUBSETS) {
      result.addSubset(subset);
    }
  }

  /** {@code onSubmitted} runs once the candidates that no drain reclaims are queued. */
  private void sweepCandidates(Runnable onSubmitted) throws IOException {
    Map<String, MoveRecord> moves = cluster.readLatestMoves(candidates.getResources());
    List<CompletableFuture<Void>> tasks = new ArrayList<>();
    List<String> drainedIds = new ArrayList<>();
    for (ResourceRecord resource : candidates.getResources()) {
      if (!dryRun && isReclaimedByDrain(resource, moves)) {
        drainedIds.add(resource.getId());
      } else {
        tasks.add(submitResource(resource, candidates.getRecords(resource), moves));
      }
    }
    onSubmitted.run();
    awaitDrainReclaims(drainedIds, moves);
    for (ResourceRecord resource : cluster.readResources(drainedIds)) {
      tasks.add(submitResource(resource, Map.of(), moves));
    }
    awaitTasks(tasks);
  }

  private static boolean isReclaimedByDrain(
      ResourceRecord resource, Map<String, MoveRecord> moves) {
    return DrainReclaimer.isReclaimedByDrain(getMove(resource, moves));
  }

  private static MoveRecord getMove(ResourceRecord resource, Map<String, MoveRecord> moves) {
    return moves.getOrDefault(resource.getId(), MoveRecord.getDefaultInstance());
  }

  /** Returns when the old copies of {@code resourceIds} are deleted, or no longer become fewer. */
  private void awaitDrainReclaims(List<String> resourceIds, Map<String, MoveRecord> moves)
      throws IOException {
    Stopwatch sinceProgress = Stopwatch.createStarted();
    List<String> pendingIds = resourceIds;
    while (!pendingIds.isEmpty()) {
      Stopwatch listingTime = Stopwatch.createStarted();
      List<String> remainingIds =
          cluster.readResources(pendingIds).stream()
              .filter(resource -> hasOldCopy(resource, getMove(resource, moves)))
              .map(ResourceRecord::getId)
              .toList();
      if (remainingIds.size() < pendingIds.size()) {
        sinceProgress.reset().start();
      }
      Duration timeout =
          remainingIds.size() < MIN_BACKLOG_COUNT ? DRAIN_PROGRESS_TIMEOUT : BACKLOG_PROGRESS_TIMEOUT;
      if (remainingIds.isEmpty() || sinceProgress.elapsed().compareTo(timeout) > 0) {
        return;
      }
      pendingIds = remainingIds;
      sleepUninterruptibly(computeListingInterval(listingTime));
    }
  }

  private static boolean hasOldCopy(ResourceRecord resource, MoveRecord move) {
    return resource.getCopiesList().stream()
        .anyMatch(copy -> copy.getRoute().equals(move.getSource()));
  }

  private static void awaitTasks(List<CompletableFuture<Void>> tasks) throws IOException {
    try {
      tasks.forEach(CompletableFuture::join);
    } catch (CompletionException e) {
      if (e.getCause() instanceof UncheckedIOException failure) {
        throw failure.getCause();
      }
      throw e;
    }
  }

  private void followEligibleCopies(List<String> namespaces) {
    Duration interval = MIN_LISTING_INTERVAL;
    Stopwatch healthAge = Stopwatch.createStarted();
    for (sleepUninterruptibly(interval); !isFinished; sleepUninterruptibly(interval)) {
      Stopwatch listingTime = Stopwatch.createStarted();
      try {
        if (healthAge.elapsed().compareTo(HEALTH_INTERVAL) >= 0) {
          refreshHealth();
          healthAge.reset().start();
          listingTime.reset().start();
        }
        submitEligibleCopies();
        if (queue.takeRescanRequest()) {
          submitAllCandidates(namespaces);
        }
      } catch (IOException e) {
        LOG.debug("Cannot list the leftover copies", e);
      }
      interval = computeListingInterval(listingTime);
    }
  }

  private static Duration computeListingInterval(Stopwatch listingTime) {
    return Comparators.max(
        listingTime.elapsed().multipliedBy(LISTING_INTERVAL_FACTOR), MIN_LISTING_INTERVAL);
  }

  /** Starts the work of a later sweep, whose own run waits for this one's largest copy. */
  private void submitAllCandidates(List<String> namespaces) throws IOException {
    SweepCandidates latest = new SweepCandidates(cluster, report);
    findCandidates(namespaces, latest);
    refreshHealth();
    submitUnlessQueued(latest.getResources());
  }

  private void submitEligibleCopies() throws IOException {
    List<ResourceRecord> resources = new ArrayList<>();
    cluster.forEachResource(
        DirectoryQuery.newBuilder().setResourceSubset(DirectoryQuery.Subset.WITH_LEFTOVER_COPIES),
        resource -> {
          if (report.needsProcedure(resource, System.currentTimeMillis())
              && !queue.hasTask(resource.getId())) {
            resources.add(resource);
          }
        });
    submitUnlessQueued(resources);
  }

  private void submitUnlessQueued(Collection<ResourceRecord> resources) throws IOException {
    Map<String, MoveRecord> moves = cluster.readLatestMoves(resources);
    for (ResourceRecord resource : resources) {
      if (!queue.hasTask(resource.getId()) && !isReclaimedByDrain(resource, moves)) {
        var _ =
            submitResource(resource, Map.of(), moves)
                .exceptionally(
                    failure -> {
                      LOG.warn("Cannot sweep {}: {}", resource.getName(), failure.toString());
                      return null;
                    });
      }
    }
  }

  private CompletableFuture<Void> submitResource(
      ResourceRecord resource, Map<Route, CopyRecord> records, Map<String, MoveRecord> moves) {
    MoveRecord move = getMove(resource, moves);
    String currentNamespace = resource.getRoute().getNamespace();
    return queue.submitTask(
        resource.getId(),
        new SweepLanes.Demand(
            move.hasSource() ? move.getSource().getNamespace() : currentNamespace,
            currentNamespace,
            move.getProgress().getTotalBytes()),
        () -> {
          if (isFinished) {
            return Optional.empty();
          }
          // Records from before another procedure would repeat its inspections and its report.
          return Optional.of(
              report.hasProcedure(resource.getId())
                  ? runProcedure(
                      cluster.readResources(List.of(resource.getId())).getFirst(), Map.of())
                  : runProcedure(resource, records));
        });
  }

  private SweepProcedure runProcedure(ResourceRecord resource, Map<Route, CopyRecord> records)
      throws IOException {
    SweepProcedure procedure = new SweepProcedure(resource, records, policy, health, dryRun);
    StepExecutor.runProcedure(procedure, this::executeStep);
    return procedure;
  }

  private Reply executeStep(Step step) throws IOException {
    if (!(step instanceof Step.NamespaceStep request)) {
      Reply reply = cluster.executor().executeStep(step);
      if (reply instanceof Reply.Failure(String message)) {
        throw new IOException(message);
      }
      return reply;
    }
    if (unreachableNamespaces.contains(request.namespace())) {
      return new Reply.Failure(request.namespace() + " does not answer");
    }
    Reply reply = cluster.executor().executeStep(step);
    if (reply instanceof Reply.Failure) {
      runInNamespace(
          request.namespace(), namespace -> cluster.storage().readCopies(namespace, List.of()));
    }
    return reply;
  }

  private void reconcileNamespace(String namespace) throws IOException {
    ReconcileRequest request = ReconcileRequest.newBuilder().setScanDirectories(true).build();
    Failpoints.reach("coordinator.before.Reconcile");
    report.addReconciliation(
        namespace, cluster.storage().callBulkMethod(namespace, StorageMethods.RECONCILE, request));
    Failpoints.reach("coordinator.after.Reconcile");
  }

  private void forEachNamespace(List<String> namespaces, ParallelTasks.Action<String> action)
      throws IOException {
    ParallelTasks.runAll(
        namespaces, NAMESPACE_CONCURRENCY, namespace -> runInNamespace(namespace, action));
  }

  private void runInNamespace(String namespace, ParallelTasks.Action<String> action) {
    try {
      if (!unreachableNamespaces.contains(namespace)) {
        action.run(namespace);
      }
    } catch (IOException e) {
      if (unreachableNamespaces.add(namespace)) {
        report.addError(namespace, String.valueOf(e.getMessage()));
      }
    }
  }
}
