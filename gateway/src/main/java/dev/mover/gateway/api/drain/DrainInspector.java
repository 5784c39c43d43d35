package dev.mover.gateway.api.drain;

import dev.mover.directory.ClusterWorkReader;
import dev.mover.directory.DirectoryClient;
import dev.mover.directory.Topology;
import dev.mover.gateway.api.client.Coordinators;
import dev.mover.gateway.api.client.DirectoryCalls;
import dev.mover.protocol.ClusterView;
import dev.mover.protocol.DirectoryQuery;
import dev.mover.protocol.DrainFailure;
import dev.mover.protocol.DrainRecord;
import dev.mover.protocol.LiveMovesRequest;
import dev.mover.protocol.MoveRecord;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.NamespaceStatus;
import dev.mover.protocol.NodeHeartbeat;
import dev.mover.protocol.SweepRecord;
import dev.mover.protocol.directory.Drains;
import dev.mover.protocol.plan.DrainChangeToken;
import dev.mover.protocol.plan.DrainEvidence;
import dev.mover.protocol.plan.DrainObservation;
import dev.mover.protocol.plan.SweepPolicy;
import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.runtime.config.Settings;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** Collects the inputs of a drain's status. It needs no coordinator. Thread-safe. */
public final class DrainInspector {
  private static final int INLINE_FAILURE_COUNT = 100;
  private static final int CONCURRENCY = 16;

  private final DirectoryClient directory;
  private final Topology topology;
  private final Coordinators coordinators;
  private final DrainEvidenceReader evidenceReader;

  public DrainInspector(DirectoryClient directory, Topology topology, Coordinators coordinators) {

    this.directory = directory;
    this.topology = topology;
    this.coordinators = coordinators;
    this.evidenceReader = new DrainEvidenceReader(directory, topology);
  }

  DrainView describeDrain(DrainRecord drain) throws IOException {
    return describeDrains(List.of(drain)).getFirst();
  }

  /** While resources move, the cost does not depend on their number. */
  List<DrainView> describeDrains(List<DrainRecord> drains) throws IOException {
    ClusterView cluster = probeCluster(drains);
    Map<DrainRecord, DrainView> views = new ConcurrentHashMap<>();
    ParallelTasks.runAllCalls(
        drains, CONCURRENCY, drain -> views.put(drain, inspectDrain(drain, cluster)));
    return drains.stream().map(views::get).toList();
  }

  /** The cost does not depend on the number of resources or copies. */
  boolean hasChanged(DrainRecord drain, String changeToken) throws IOException {
    return DrainChangeToken.isOutdated(
        changeToken,
        observeDrain(drain, probeCluster(List.of(drain)), new DrainEvidence.None()),
        evidenceReader.readLatestSweep().getId());
  }

  private ClusterView probeCluster(List<DrainRecord> drains) throws IOException {
    ClusterView reported = DirectoryCalls.checkNotLost(topology.refresh());
    // The old copies of a drain that has ended may wait for a member of any namespace.
    List<NamespaceStatus> namespaces =
        topology.probeNamespaces(
            reported,
            name ->
                drains.stream()
                    .anyMatch(drain -> !isMoving(drain) || drain.getNamespace().equals(name)));
    return reported.toBuilder().clearNamespaces().addAllNamespaces(namespaces).build();
  }

  private DrainView inspectDrain(DrainRecord drain, ClusterView cluster) throws IOException {
    SweepRecord sweep =
        isMoving(drain) ? SweepRecord.getDefaultInstance() : evidenceReader.readLatestSweep();
    DrainObservation observation =
        observeDrain(
            drain,
            cluster,
            isMoving(drain)
                ? new DrainEvidence.None()
                : readEvidence(cluster, drain.getNamespace(), sweep));
    return DrainView.from(
        drain,
        observation.computeStatus(),
        observation.failures(),
        drain.getActiveCount() == 0 ? List.of() : observation.liveMoves(),
        observation.liveDrain(),
        DrainChangeToken.createToken(observation, sweep.getId()).orElse(null));
  }

  private DrainObservation observeDrain(
      DrainRecord drain, ClusterView cluster, DrainEvidence evidence) throws IOException {
    String name = drain.getNamespace();
    Coordinators.Survey survey =
        coordinators.surveyMoves(LiveMovesRequest.newBuilder().setSourceNamespace(name).build());
    return new DrainObservation(
        drain,
        cluster.getNamespacesList(),
        survey.hasCoordinator(),
        getSweepPolicy(cluster),
        listFailures(name),
        listWaitingMoves(name, cluster),
        survey.moves().values(),
        survey.drain(),
        listRetiredNames(drain, cluster),
        evidence,
        System.currentTimeMillis());
  }

  /** Only the advice for a drain without an open destination needs them. */
  private Set<String> listRetiredNames(DrainRecord drain, ClusterView cluster) throws IOException {
    boolean hasOpenDestination =
        cluster.getNamespacesList().stream()
            .map(NamespaceStatus::getRecord)
            .filter(namespace -> !namespace.getName().equals(drain.getNamespace()))
            .anyMatch(namespace -> namespace.getState() == NamespaceRecord.State.OPEN);
    return hasOpenDestination
        ? Set.of()
        : ClusterWorkReader.listDrains(directory).stream()
            .filter(Drains::isRetirement)
            .map(DrainRecord::getNamespace)
            .collect(Collectors.toSet());
  }

  private static boolean isMoving(DrainRecord drain) {
    return drain.getState() == DrainRecord.State.RUNNING;
  }

  private DrainEvidence readEvidence(ClusterView cluster, String name, SweepRecord sweep)
      throws IOException {
    for (NamespaceStatus status : cluster.getNamespacesList()) {
      if (status.getRecord().getName().equals(name) && DrainEvidence.isReadable(status)) {
        return evidenceReader.readEvidence(status.getRecord(), sweep);
      }
    }
    return new DrainEvidence.None();
  }

  private List<DrainFailure> listFailures(String namespace) throws IOException {
    DirectoryQuery.Builder query =
        DirectoryQuery.newBuilder().setDrainFailures(namespace).setLimit(INLINE_FAILURE_COUNT);
    return directory.query(query.build()).getDrainFailuresList();
  }

  private List<MoveRecord> listWaitingMoves(String namespace, ClusterView cluster)
      throws IOException {
    List<MoveRecord> moves = new ArrayList<>();
    for (MoveRecord.State state : List.of(MoveRecord.State.HELD, MoveRecord.State.DIVERGED)) {
      DirectoryQuery.ListMoves.Builder filter =
          DirectoryQuery.ListMoves.newBuilder().setState(state).setSourceNamespace(namespace);
      directory.forEachPage(
          DirectoryQuery.newBuilder().setMoves(filter).build(),
          page -> moves.addAll(page.getMovesList()));
    }
    boolean hasInboundMoves =
        cluster.getNamespacesList().stream()
            .map(NamespaceStatus::getRecord)
            .anyMatch(
                record -> record.getName().equals(namespace) && record.getInboundMoveCount() > 0);
    if (hasInboundMoves) {
      DirectoryQuery.Builder query = DirectoryQuery.newBuilder();
      query.getMovesBuilder().setUnfinished(true);
      directory.forEachPage(
          query.build(),
          page ->
              page.getMovesList().stream()
                  .filter(move -> move.getDestination().getNamespace().equals(namespace))
                  .forEach(moves::add));
    }
    return moves;
  }

  /** The coordinators' setting decides, not the gateway's. A status needs no other period. */
  private static SweepPolicy getSweepPolicy(ClusterView cluster) {
    long retentionMillis =
        cluster.getCoordinatorsList().stream()
            .filter(NodeHeartbeat::hasOldCopyRetentionMillis)
            .mapToLong(NodeHeartbeat::getOldCopyRetentionMillis)
            .max()
            .orElse(Settings.DEFAULTS.get(Settings.SWEEP_OLD_COPY_RETENTION).toMillis());
    return new SweepPolicy(Duration.ofMillis(retentionMillis), Duration.ZERO, Duration.ZERO);
  }
}
