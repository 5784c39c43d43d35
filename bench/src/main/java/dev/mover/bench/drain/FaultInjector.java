package dev.mover.bench.drain;

import static dev.mover.bench.resource.Population.SOURCE_NAMESPACE;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.bench.harness.BenchCluster;
import dev.mover.bench.harness.NodeController;
import dev.mover.bench.load.Timeline;
import dev.mover.bench.resource.Population;
import dev.mover.runtime.concurrent.PeriodicTask;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Injects one fault, restores the node, and probes the affected namespaces meanwhile. */
final class FaultInjector {
  private static final String DESTINATION_NAMESPACE = "ns-2";

  /** A restored node can disturb its group after it reports readiness. */
  private static final Duration FINAL_PROBE_DURATION = Duration.ofSeconds(1);

  private record Action(String label, long timeMillis) {}

  private final BenchCluster cluster;
  private final Population population;
  private final Timeline timeline;
  private final Consumer<String> eventListener;
  private final NodeController nodes;
  private final List<Action> actions = new ArrayList<>();

  FaultInjector(
      BenchCluster cluster,
      Population population,
      Timeline timeline,
      Consumer<String> eventListener) {
    this.cluster = cluster;
    this.population = population;
    this.timeline = timeline;
    this.eventListener = eventListener;
    nodes = cluster.getNodeController();
  }

  /** Call at the drain request. Returns when every node is ready again. */
  Fault.Result injectFault(Fault.Schedule schedule) throws IOException {
    long startMillis = System.currentTimeMillis();
    Uninterruptibles.sleepUninterruptibly(schedule.delay());
    StallProbes probes = new StallProbes(cluster.getApi(), population, timeline);
    try (probes;
        PeriodicTask _ = population.startHealthChecks()) {
      probes.startProbes(getAffectedNamespaces(schedule.fault()));
      runActions(schedule);
      Uninterruptibles.sleepUninterruptibly(FINAL_PROBE_DURATION);
    }
    List<Fault.Step> steps = new ArrayList<>();
    long endMillis = System.currentTimeMillis();
    for (Action action : actions.reversed()) {
      steps.addFirst(
          new Fault.Step(
              action.label(),
              (action.timeMillis() - startMillis) / 1e3,
              probes.findSlowestWriteMillis(action.timeMillis(), endMillis)));
      endMillis = action.timeMillis();
    }
    return new Fault.Result(schedule.fault(), steps);
  }

  private List<String> getAffectedNamespaces(Fault fault) {
    return switch (fault) {
      case SOURCE_LEADER_KILL, SOURCE_LEADER_STOP -> List.of(SOURCE_NAMESPACE);
      case DESTINATION_LEADER_KILL -> List.of(DESTINATION_NAMESPACE);
      case GATEWAY_KILL, ROLLING_RESTART -> cluster.getNamespaces();
    };
  }

  private void runActions(Fault.Schedule schedule) throws IOException {
    Duration duration = schedule.duration();
    switch (schedule.fault()) {
      case SOURCE_LEADER_KILL -> killNode(nodes.findLeaderId(SOURCE_NAMESPACE), duration);
      case SOURCE_LEADER_STOP -> suspendNode(nodes.findLeaderId(SOURCE_NAMESPACE), duration);
      case DESTINATION_LEADER_KILL -> killNode(nodes.findLeaderId(DESTINATION_NAMESPACE), duration);
      case GATEWAY_KILL -> killNode(nodes.getFirstGatewayId(), duration);
      case ROLLING_RESTART -> {
        for (String nodeId : nodes.getNodeIds()) {
          recordAction("restart " + nodeId);
          nodes.stopNode(nodeId);
          nodes.startNode(nodeId);
        }
      }
    }
  }

  private void killNode(String nodeId, Duration duration) throws IOException {
    recordAction("SIGKILL " + nodeId);
    nodes.killNode(nodeId);
    Uninterruptibles.sleepUninterruptibly(duration);
    recordAction("start " + nodeId);
    nodes.startNode(nodeId);
  }

  private void suspendNode(String nodeId, Duration duration) throws IOException {
    recordAction("SIGSTOP " + nodeId);
    nodes.suspendNode(nodeId);
    Uninterruptibles.sleepUninterruptibly(duration);
    recordAction("SIGCONT " + nodeId);
    nodes.resumeNode(nodeId);
  }

  private void recordAction(String label) {
    actions.add(new Action(label, System.currentTimeMillis()));
    eventListener.accept(label);
  }
}
