package dev.mover.coordinator;

import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DirectoryQuery;
import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.ReconcileRequest;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.RunSweepResponse;
import dev.mover.protocol.directory.Namespaces;
import dev.mover.protocol.plan.Reply;
import dev.mover.protocol.plan.Step;
import dev.mover.protocol.plan.SweepPolicy;
import dev.mover.protocol.plan.SweepProcedure;
import dev.mover.rpc.StorageMethods;
import dev.mover.runtime.Failpoints;
import dev.mover.runtime.ParallelTasks;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * One sweep: finds the candidates, runs a {@link SweepProcedure} for each, and waits until the
 * namespaces have unlinked what was deleted. A namespace that stops answering is reported and
 * skipped for the rest of the sweep.
 */
final class Sweep {
  private static final int NAMESPACE_CONCURRENCY = 16;
  private static final int RESOURCE_CONCURRENCY = 128;

  private final ClusterAccess cluster;
  private final SweepPolicy policy;
  private final boolean dryRun;
  private final SweepReport report;
  private final SweepCandidates candidates;
  private final Set<String> unreachableNamespaces = ConcurrentHashMap.newKeySet();

  Sweep(ClusterAccess cluster, SweepPolicy policy, boolean dryRun) {
    this.cluster = cluster;
    this.policy = policy;
    this.dryRun = dryRun;
    this.report = new SweepReport(dryRun);
    this.candidates = new SweepCandidates(cluster, report);
  }

  /** Throws only if the directory does not answer. */
  RunSweepResponse sweepCluster() throws IOException {
    List<String> namespaces = new ArrayList<>();
    cluster.forEachPage(
        DirectoryQuery.newBuilder().setTable(DirectoryQuery.Table.NAMESPACES),
        page -> page.getNamespacesList().forEach(record -> namespaces.add(addNamespace(record))));
    forEachNamespace(namespaces, candidates::scanNamespace);
    for (DirectoryQuery.Subset subset : SweepProcedure.CANDIDATE_SUBSETS) {
      candidates.addSubset(subset);
    }
    sweepCandidates();
    // The members unlink in the background meanwhile.
    forEachNamespace(namespaces, candidates::reportUnlistedCopies);
    forEachNamespace(namespaces, this::reconcileNamespace);
    return report.buildResponse();
  }

  /** Commits or aborts the creates that gateways left unfinished. */
  void sweepReservations() throws IOException {
    candidates.addSubset(DirectoryQuery.Subset.RESERVED);
    sweepCandidates();
  }

  /** Returns the name of {@code namespace}. One that is lost is reported and never called. */
  private String addNamespace(NamespaceRecord namespace) {
    if (namespace.getCondition() != NamespaceRecord.Condition.NORMAL) {
      unreachableNamespaces.add(namespace.getName());
      report.addError(namespace.getName(), Namespaces.describeCondition(namespace));
    }
    return namespace.getName();
  }

  private void sweepCandidates() throws IOException {
    ParallelTasks.runAll(candidates.getResources(), RESOURCE_CONCURRENCY, this::sweepResource);
  }

  private void sweepResource(ResourceRecord resource) throws IOException {
    SweepProcedure procedure =
        new SweepProcedure(resource, candidates.getRecords(resource), policy, dryRun);
    Optional<Step> step = procedure.planNext(System.currentTimeMillis());
    while (step.isPresent()) {
      procedure.acceptReply(step.get(), executeStep(step.get()));
      step = procedure.planNext(System.currentTimeMillis());
    }
    report.addProcedure(procedure);
  }

  private Reply executeStep(Step step) throws IOException {
    if (step instanceof Step.UpdateDirectory(DirectoryCommand command)
        && command.getRecordDeleted().getReplicasRemain()
        && cluster.topology().getClusterView().getDirectoryFeatureLevel()
            <= FeatureLevel.BASELINE) {
      return new Reply.Failure("purged, but not yet unlinked on every member");
    }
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
    if (step instanceof Step.Inspect
        || (step instanceof Step.Execute execute && execute.command().hasQuarantine())) {
      cluster.pacer().awaitPermit(request.namespace());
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
