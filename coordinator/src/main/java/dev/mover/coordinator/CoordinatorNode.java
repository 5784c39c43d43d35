package dev.mover.coordinator;

import dev.mover.directory.DirectoryClient;
import dev.mover.directory.Topology;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.NodeHeartbeat;
import dev.mover.protocol.plan.MovePolicy;
import dev.mover.protocol.plan.SweepPolicy;
import dev.mover.rpc.client.RpcClient;
import dev.mover.rpc.server.RpcServer;
import dev.mover.rpc.service.CoordinatorMethods;
import dev.mover.rpc.service.NodeMetrics;
import dev.mover.runtime.concurrent.PeriodicTask;
import dev.mover.runtime.config.NodeConfig;
import dev.mover.runtime.config.Setting;
import dev.mover.runtime.config.Settings;
import java.io.Closeable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * A coordinator: drives moves, drains and sweeps. It stores nothing, so any number may run and any
 * may stop at any time. The decisions are in {@code dev.mover.protocol.plan}.
 */
public final class CoordinatorNode implements Closeable {
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(1);
  private static final Duration MIN_DISPATCH_INTERVAL = Duration.ofMillis(20);
  private static final Duration MAX_SCHEDULE_INTERVAL = Duration.ofSeconds(5);

  private final Settings settings;
  private final ClusterAccess cluster;
  private final MoveRegistry moves;
  private final WorkDispatcher dispatcher;
  private final DrainReclaimer reclaimer;
  private final SweepService sweeps;
  private final LeaderBalancer leaders;
  private final MemberReplacer replacer;
  private final ReachabilityProbe reachability;
  private final List<PeriodicTask> tasks = new ArrayList<>();

  private CoordinatorNode(NodeConfig config, RpcClient client) {
    settings = config.settings();
    DirectoryClient directory = new DirectoryClient(client, config.directoryAddresses());
    Topology topology = Topology.start(client, directory);
    StorageClient storage = new StorageClient(topology);
    StepExecutor executor = new StepExecutor(storage, directory, config.id());
    cluster = new ClusterAccess(directory, topology, storage, executor);
    SweepQueue sweepQueue = new SweepQueue();
    reclaimer = new DrainReclaimer(cluster, createSweepPolicy(settings), sweepQueue);
    moves = new MoveRegistry(createMovePolicy(settings), executor, reclaimer::acceptOutcome);
    reachability = new ReachabilityProbe(client);
    dispatcher =
        new WorkDispatcher(
            config.id(),
            cluster,
            moves,
            new ForkDispatcher(cluster, settings.get(Settings.DRAIN_STALL_TIMEOUT)),
            reclaimer);
    replacer = new MemberReplacer(config.id(), cluster, client, settings);
    leaders =
        new LeaderBalancer(config.id(), cluster, settings.get(Settings.LEADERS_STABILITY_PERIOD));
    sweeps =
        new SweepService(
            config.id(),
            cluster,
            createSweepPolicy(settings),
            sweepQueue,
            settings.get(Settings.SWEEP_INTERVAL));
  }

  /**
   * Returns without waiting for the directory. The caller closes {@code server} and {@code client}.
   */
  public static CoordinatorNode start(NodeConfig config, RpcServer server, RpcClient client) {
    CoordinatorNode node = new CoordinatorNode(config, client);
    server.register(CoordinatorMethods.RUN_SWEEP, node.sweeps::runSweep);
    server.register(
        CoordinatorMethods.PURGE,
        new PurgeService(node.cluster, createSweepPolicy(node.settings))::purgeResource);
    server.register(CoordinatorMethods.PLAN_DRAIN, new DrainPlanService(node.cluster)::planDrain);
    server.register(CoordinatorMethods.GET_LIVE_MOVES, node.dispatcher::describeWork);
    NodeMetrics.registerMethod(server, node::addMetrics);
    node.startTasks(config);
    return node;
  }

  @Override
  public void close() {
    dispatcher.close();
    moves.close();
    PeriodicTask.closeAll(tasks);
    cluster.topology().close();
  }

  private void addMetrics(NodeMetrics metrics) {
    metrics.addSample(
        "coordinator.active.moves", "Moves that the coordinator drives", moves.getDrivers().size());
    leaders.addMetrics(metrics);
  }

  private void startTasks(NodeConfig config) {
    NodeHeartbeat heartbeat =
        NodeHeartbeat.newBuilder()
            .setRole("coordinator")
            .setOldCopyRetentionMillis(settings.get(Settings.SWEEP_OLD_COPY_RETENTION).toMillis())
            .setNode(
                NodeAddress.newBuilder()
                    .setNodeId(config.id())
                    .setAddress(config.advertisedAddress()))
            .build();
    tasks.add(
        PeriodicTask.start(
            "coordinator-heartbeat",
            HEARTBEAT_INTERVAL,
            () ->
                cluster
                    .directory()
                    .sendHeartbeat(
                        heartbeat.toBuilder()
                            .addAllUnreachableNamespaces(reachability.listUnreachableNamespaces())
                            .build())));
    tasks.add(
        PeriodicTask.start(
            "probe-namespaces",
            ReachabilityProbe.ROUND_INTERVAL,
            ReachabilityProbe.ROUND_INTERVAL,
            () -> reachability.runRound(cluster.topology().getNamespaces())));
    tasks.add(PeriodicTask.start("dispatch-work", MIN_DISPATCH_INTERVAL, dispatcher::dispatchWork));
    tasks.add(
        PeriodicTask.start(
            "list-old-copies", DrainReclaimer.POLL_INTERVAL, reclaimer::listOldCopiesIfDue));
    tasks.add(
        PeriodicTask.start(
            "reclaim-old-copies", DrainReclaimer.POLL_INTERVAL, reclaimer::startDueAttempts));
    if (settings.get(Settings.LEADERS_STABILITY_PERIOD).isPositive()) {
      tasks.add(
          PeriodicTask.start("balance-leaders", LeaderBalancer.ROUND_INTERVAL, leaders::runRound));
    }
    if (settings.get(Settings.REPAIR_REPLACE_AFTER).isPositive()) {
      tasks.add(
          PeriodicTask.start(
              "replace-members",
              MemberReplacer.ROUND_INTERVAL,
              MemberReplacer.ROUND_INTERVAL,
              replacer::runRound));
    }
    startSchedule("sweep", Settings.SWEEP_INTERVAL, sweeps::sweepIfDue);
    startSchedule(
        "sweep-reservations", Settings.SWEEP_RESERVATION_TIMEOUT, sweeps::sweepReservations);
  }

  private void startSchedule(String name, Setting<Duration> period, PeriodicTask.Action action) {
    Duration interval = Collections.min(List.of(settings.get(period), MAX_SCHEDULE_INTERVAL));
    tasks.add(PeriodicTask.start(name, interval, interval, action));
  }

  static MovePolicy createMovePolicy(Settings settings) {
    return new MovePolicy(
        settings.get(Settings.MOVE_PAUSE_BUDGET),
        settings.get(Settings.MOVE_MAX_PAUSE),
        settings.get(Settings.DRAIN_STALL_TIMEOUT));
  }

  private static SweepPolicy createSweepPolicy(Settings settings) {
    return new SweepPolicy(
        settings.get(Settings.SWEEP_OLD_COPY_RETENTION),
        settings.get(Settings.SWEEP_DELETED_RETENTION),
        settings.get(Settings.SWEEP_RESERVATION_TIMEOUT));
  }
}
