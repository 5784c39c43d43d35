package dev.mover.gateway.metrics;

import com.google.protobuf.Empty;
import dev.mover.protocol.ClusterView;
import dev.mover.protocol.GroupStatus;
import dev.mover.protocol.MetricSamples;
import dev.mover.protocol.NamespaceStatus;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.NodeHeartbeat;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.client.RpcClient;
import dev.mover.rpc.service.GroupMethods;
import dev.mover.rpc.service.NodeMetrics;
import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.runtime.config.NodeRole;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Tags;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Converts the samples that nodes collect to the Prometheus text format. */
public final class RelayedMetrics {
  private static final Logger LOGGER = LoggerFactory.getLogger(RelayedMetrics.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);
  private static final int CALL_CONCURRENCY = 256;

  /** A node with an internal port. {@code namespace} is empty unless it is a storage node. */
  private record Target(NodeAddress node, NodeRole role, String namespace) {}

  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);

  private RelayedMetrics() {}

  /** Returns the metrics of this process. */
  public static String scrapeLocalProcess() throws IOException {
    RelayedMetrics metrics = new RelayedMetrics();
    metrics.addSamples(
        NodeMetrics.collectSamples(_ -> {}), Tags.of("role", NodeRole.GATEWAY.toString()));
    return metrics.registry.scrape();
  }

  /**
   * Returns the metrics of all storage nodes, directory nodes and coordinators in {@code cluster}.
   */
  public static String scrapeNodes(RpcClient client, ClusterView cluster) throws IOException {
    RelayedMetrics metrics = new RelayedMetrics();
    ParallelTasks.runAllCalls(
        listTargets(cluster), CALL_CONCURRENCY, target -> metrics.addNode(client, target));
    return metrics.registry.scrape();
  }

  private static List<Target> listTargets(ClusterView cluster) {
    List<Target> targets = new ArrayList<>();
    for (NodeAddress member : cluster.getDirectoryMembersList()) {
      targets.add(new Target(member, NodeRole.DIRECTORY, ""));
    }
    for (NamespaceStatus status : cluster.getNamespacesList()) {
      for (NodeAddress member : status.getRecord().getMembersList()) {
        targets.add(new Target(member, NodeRole.STORAGE, status.getRecord().getName()));
      }
    }
    for (NodeHeartbeat coordinator : cluster.getCoordinatorsList()) {
      targets.add(new Target(coordinator.getNode(), NodeRole.COORDINATOR, ""));
    }
    return targets;
  }

  private void addNode(RpcClient client, Target target) {
    String address = target.node().getAddress();
    Tags tags =
        Tags.of("node", target.node().getNodeId())
            .and("role", target.role().toString())
            .and("namespace", target.namespace());
    Empty request = Empty.getDefaultInstance();
    boolean isUp = true;
    try {
      addSamples(client.call(address, NodeMetrics.GET_METRICS, request, CALL_TIMEOUT), tags);
      if (target.role() != NodeRole.COORDINATOR) {
        addLog(client.call(address, GroupMethods.GET_STATUS, request, CALL_TIMEOUT), tags);
      }
    } catch (RpcException e) {
      LOGGER.debug("No metrics from {}", target.node().getNodeId(), e);
      isUp = false;
    }
    addSample("node.up", "The node answered this scrape", tags, isUp ? 1 : 0);
  }

  private void addLog(GroupStatus status, Tags tags) {
    boolean isLeader = status.getLeaderNodeId().equals(status.getNode().getNodeId());
    addSample("log.leader", "The member is the leader", tags, isLeader ? 1 : 0);
    addSample("log.term", "The Raft term; each election raises it", tags, status.getTerm());
    addSample("log.commit.index", "The last committed entry", tags, status.getCommitIndex());
    addSample("log.applied.index", "The last applied entry", tags, status.getAppliedIndex());
    addSample("log.size.bytes", "Size of the log on disk", tags, status.getLogSizeBytes());
  }

  private void addSamples(MetricSamples samples, Tags tags) {
    for (MetricSamples.Sample sample : samples.getSamplesList()) {
      Tags sampleTags = sample.getPool().isEmpty() ? tags : tags.and("pool", sample.getPool());
      addSample(sample.getName(), sample.getDescription(), sampleTags, sample.getValue());
    }
  }

  private void addSample(String name, String description, Tags tags, Number value) {
    if (name.endsWith(".total")) {
      Counter.builder("mover." + name)
          .description(description)
          .tags(tags)
          .register(registry)
          .increment(value.doubleValue());
    } else {
      Gauge.builder("mover." + name, () -> value)
          .description(description)
          .tags(tags)
          .register(registry);
    }
  }
}
