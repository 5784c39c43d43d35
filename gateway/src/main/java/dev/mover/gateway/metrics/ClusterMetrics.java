package dev.mover.gateway.metrics;

import dev.mover.directory.DirectoryClient;
import dev.mover.protocol.ClusterView;
import dev.mover.protocol.DirectoryPage;
import dev.mover.protocol.DirectoryQuery;
import dev.mover.protocol.DrainRecord;
import dev.mover.protocol.MoveRecord;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.NamespaceStatus;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.RunSweepResponse;
import dev.mover.protocol.StorageReport;
import dev.mover.protocol.SweepRecord;
import dev.mover.protocol.directory.Redundancy;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Tags;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The cluster's state as gauges. Each scrape reads the directory into a new registry, so removed
 * nodes and namespaces leave no series behind.
 */
public final class ClusterMetrics {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterMetrics.class);
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(3);
  private static final int MAX_RECORD_COUNT = 10_000;

  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final DirectoryClient directory;

  private ClusterMetrics(DirectoryClient directory) {
    this.directory = directory;
  }

  /** Returns the Prometheus text format, even if the directory is unavailable. */
  public static String scrapeMetrics(DirectoryClient directory) {
    ClusterMetrics metrics = new ClusterMetrics(directory.withTimeout(QUERY_TIMEOUT));
    metrics.addFlag(
        "directory.up",
        "The directory answered this scrape",
        Tags.empty(),
        metrics.readDirectory());
    return metrics.registry.scrape();
  }

  private boolean readDirectory() {
    try {
      addNodes(directory.getClusterView());
      addMoves();
      queryTable(DirectoryQuery.Table.DRAINS, MAX_RECORD_COUNT)
          .getDrainsList()
          .forEach(this::addDrain);
      for (SweepRecord sweep : queryTable(DirectoryQuery.Table.SWEEPS, 1).getSweepsList()) {
        addSweep(RunSweepResponse.parseFrom(sweep.getReport()));
      }
      return true;
    } catch (IOException e) {
      LOGGER.debug("The cluster metrics are incomplete", e);
      return false;
    }
  }

  private void addNodes(ClusterView cluster) {
    addFlag(
        "directory.lost",
        "The directory has lost its state",
        Tags.empty(),
        !cluster.getDirectoryLoss().isEmpty());
    addGauge(
        "coordinators",
        "Coordinators with a recent heartbeat",
        Tags.empty(),
        cluster.getCoordinatorsCount());
    addGauge(
        "gateways", "Gateways with a recent heartbeat", Tags.empty(), cluster.getGatewaysCount());
    addGauge(
        "spares",
        "Unassigned spares with a recent heartbeat",
        Tags.empty(),
        cluster.getSparesCount());
    addRedundancy("directory", Tags.empty(), Redundancy.ofReadyDirectoryMembers(cluster));
    for (NodeAddress member : cluster.getDirectoryMembersList()) {
      addFlag(
          "directory.member.ready",
          "The member responds and has caught up",
          Tags.of("node", member.getNodeId()),
          cluster.getReadyDirectoryMemberIdsList().contains(member.getNodeId()));
    }
    cluster.getNamespacesList().forEach(this::addNamespace);
  }

  private void addNamespace(NamespaceStatus status) {
    NamespaceRecord namespace = status.getRecord();
    Tags tags = Tags.of("namespace", namespace.getName());
    addFlag("namespace.available", "The namespace has a leader", tags, status.getAvailable());
    addFlag("namespace.lost", "The namespace has lost its disks", tags, status.getLost());
    addFlag(
        "namespace.open",
        "The namespace accepts placement",
        tags,
        namespace.getState() == NamespaceRecord.State.OPEN);
    addGauge(
        "namespace.resources",
        "Resources routed to the namespace",
        tags,
        namespace.getResourceCount());
    addRedundancy("namespace", tags, Redundancy.ofReadyMembers(status));
    addGauge("namespace.copies", "Copies, leftover ones included", tags, namespace.getCopyCount());
    addGauge(
        "namespace.free.bytes", "Free space of the fullest member", tags, status.getFreeBytes());
    addGauge(
        "namespace.capacity.bytes",
        "Disk size of the fullest member",
        tags,
        status.getCapacityBytes());
    addGauge("namespace.writes.per.second", "Recent write rate", tags, status.getWritesPerSecond());
    for (NodeAddress member : namespace.getMembersList()) {
      StorageReport report =
          status.getReportsList().stream()
              .filter(candidate -> candidate.getNodeId().equals(member.getNodeId()))
              .findAny()
              .orElse(StorageReport.getDefaultInstance());
      Tags memberTags = tags.and("node", member.getNodeId());
      addFlag(
          "storage.member.ready",
          "The member responds and has caught up",
          memberTags,
          Redundancy.isReadyMember(report));
      addGauge(
          "storage.repair.backlog",
          "Replicas that await repair",
          memberTags,
          report.getRepairBacklog());
    }
  }

  private void addRedundancy(String prefix, Tags tags, Redundancy redundancy) {
    addGauge(
        prefix + ".replicas", "Voting members that are ready", tags, redundancy.replicaCount());
    addGauge(
        prefix + ".configured.replicas",
        "The members that the group should have",
        tags,
        redundancy.configuredReplicaCount());
  }

  private void addMoves() throws IOException {
    List<MoveRecord> unfinished =
        queryMoves(DirectoryQuery.ListMoves.newBuilder().setUnfinished(true));
    long nowMillis = System.currentTimeMillis();
    long oldestMillis =
        unfinished.stream()
            .filter(move -> !move.getHold())
            .mapToLong(MoveRecord::getCreatedAtMillis)
            .reduce(nowMillis, Math::min);
    addGauge(
        "moves.unfinished",
        "Moves that have neither switched nor aborted",
        Tags.empty(),
        unfinished.size());
    addGauge(
        "moves.oldest.age.seconds",
        "Age of the oldest unfinished move that is not held",
        Tags.empty(),
        (nowMillis - oldestMillis) / 1000);
    addGauge(
        "moves.diverged",
        "Moves that await an operator's resolution",
        Tags.empty(),
        queryMoves(DirectoryQuery.ListMoves.newBuilder().setState(MoveRecord.State.DIVERGED))
            .size());
  }

  private void addDrain(DrainRecord drain) {
    Tags tags = Tags.of("namespace", drain.getNamespace());
    for (DrainRecord.State state :
        EnumSet.range(DrainRecord.State.RUNNING, DrainRecord.State.FAILED)) {
      addFlag(
          "drain.state",
          "The namespace's latest drain has this state",
          tags.and("state", state.name()),
          drain.getState() == state);
    }
    addGauge("drain.remaining.resources", "Resources yet to move", tags, drain.getRemainingCount());
    addGauge("drain.moved.resources", "Resources moved", tags, drain.getMovedCount());
    addGauge(
        "drain.failed.resources",
        "Resources that the drain no longer attempts",
        tags,
        drain.getFailedCount());
    addGauge("drain.active.moves", "Moves in progress", tags, drain.getActiveCount());
    addGauge(
        "drain.moved.bytes",
        "Bytes of one replica of the moved resources",
        tags,
        drain.getMovedBytes());
  }

  private void addSweep(RunSweepResponse sweep) {
    Tags tags = Tags.empty();
    addGauge(
        "sweep.finished.timestamp.seconds",
        "When the latest sweep finished",
        tags,
        sweep.getFinishedAtMillis() / 1000);
    addGauge(
        "sweep.duration.seconds",
        "Duration of the latest sweep",
        tags,
        (sweep.getFinishedAtMillis() - sweep.getStartedAtMillis()) / 1000.0);
    addGauge(
        "sweep.reclaimed.copies",
        "Copies that the latest sweep deleted",
        tags,
        sweep.getReclaimedCopyCount());
    addGauge(
        "sweep.kept.copies",
        "Leftover copies that the latest sweep kept",
        tags,
        sweep.getKeptCopyCount());
    addGauge(
        "sweep.unexplained.paths",
        "Directories that no record explains",
        tags,
        sweep.getUnexplainedPathCount());
    addGauge(
        "sweep.errors",
        "Namespaces and nodes that the latest sweep missed",
        tags,
        sweep.getErrorsCount());
  }

  private List<MoveRecord> queryMoves(DirectoryQuery.ListMoves.Builder filter) throws IOException {
    return directory
        .query(DirectoryQuery.newBuilder().setMoves(filter).setLimit(MAX_RECORD_COUNT).build())
        .getMovesList();
  }

  private DirectoryPage queryTable(DirectoryQuery.Table table, int limit) throws IOException {
    return directory.query(DirectoryQuery.newBuilder().setTable(table).setLimit(limit).build());
  }

  private void addFlag(String name, String description, Tags tags, boolean value) {
    addGauge(name, description, tags, value ? 1 : 0);
  }

  private void addGauge(String name, String description, Tags tags, Number value) {
    Gauge.builder("mover." + name, () -> value)
        .description(description)
        .tags(tags)
        .register(registry);
  }
}
