package dev.mover.faults.nemesis;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.cli.cluster.ClusterSpec;
import dev.mover.cli.cluster.LocalCluster;
import dev.mover.cli.cluster.LocalNode;
import dev.mover.faults.history.Call;
import dev.mover.faults.history.History;
import dev.mover.faults.history.HistoryChecker;
import dev.mover.faults.history.StateChecker;
import dev.mover.faults.history.Violation;
import dev.mover.faults.history.Violation.Promise;
import dev.mover.faults.injection.FaultCluster;
import dev.mover.faults.load.LoadSpec;
import dev.mover.faults.load.Resource;
import dev.mover.faults.load.Workload;
import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.runtime.config.NodeRole;
import dev.mover.runtime.config.Settings;
import dev.mover.runtime.file.JsonFiles;
import dev.mover.runtime.tls.TlsTrust;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;

/**
 * One run: load and faults, then healing, then every check. The seed fixes the random choices of
 * each thread, but not the interleaving of threads and processes.
 */
final class FaultRun {
  private interface FaultLoop {
    void injectFaults() throws IOException;
  }

  private final Path outputDirectory;
  private final long seed;
  private final Duration duration;
  private final LoadSpec load;
  private final Queue<Violation> violations = new ConcurrentLinkedQueue<>();
  private long loadStartMicros;

  FaultRun(Path outputDirectory, long seed, Duration duration, LoadSpec load) throws IOException {
    this.outputDirectory = Files.createDirectories(outputDirectory).toRealPath();
    this.seed = seed;
    this.duration = duration;
    this.load = load;
  }

  /** Starts a cluster in the output directory and injects random faults into it. */
  RunReport runLocally(FaultSpec faults) throws IOException {
    try (History history = createHistory();
        FaultCluster cluster =
            FaultCluster.create(
                getClusterDirectory(),
                new ClusterSpec(3, 2, 2, 3, createSettings(faults.settings()), faults.tls()));
        Workload workload =
            new Workload(
                listGatewayUrls(cluster.getCluster()),
                cluster.getCluster().getAdminToken(),
                cluster.getCluster().getTrust(),
                history,
                seed,
                load,
                violations::add)) {
      List<NodeGroup> groups = NodeGroup.listGroups(cluster);
      for (NodeGroup group : groups) {
        cluster.getClock(group.getClockStepNodeId()).enableSteps();
      }
      cluster.getCluster().start();
      workload.startClients(getNamePrefix(), new NamespaceInventory(cluster));
      List<Resource> cutoverResources =
          workload.startCutoverClients(getNamePrefix(), faults.cutoverResourceCount());
      workload.startImportClients(getNamePrefix(), outputDirectory);
      workload.startPolicyClients(getNamePrefix(), outputDirectory);
      workload.startLfsClients(getNamePrefix());
      workload.startPruneClients(getNamePrefix());
      workload.startSshClients(getNamePrefix(), listSshUrls(cluster.getCluster()), outputDirectory);
      ReplicaCorruptor corruptor =
          new ReplicaCorruptor(
              cluster, history, workload.listPermanentResources(), workload.getCorruptedReplicas());
      loadStartMicros = history.getTimeMicros();
      injectFaults(cluster, groups, cutoverResources, faults, history, corruptor);
      Map<String, Long> moveCounts =
          finishWorkload(
              workload,
              cluster.getCluster().getNodes(NodeRole.STORAGE).stream()
                  .map(node -> node.getConfig().dataDirectory())
                  .toList());
      for (LocalNode node :
          Iterables.concat(cluster.getCluster().getNodes(), cluster.getReplacedNodes())) {
        violations.addAll(
            StateChecker.checkLog(
                node.getId(),
                new String(Files.readAllBytes(node.getLogFile()), StandardCharsets.UTF_8),
                workload.getCorruptedReplicas().getCopyIds(node.getId())));
      }
      return createReport(history, moveCounts);
    }
  }

  /**
   * Loads and checks a running cluster, into which the caller injects faults by other means. {@code
   * loadMarker} exists from the start of the load until the final checks.
   */
  RunReport runRemotely(List<URI> gatewayUrls, String token, TlsTrust trust, Path loadMarker)
      throws IOException {
    try (History history = createHistory();
        Workload workload =
            new Workload(
                Maps.uniqueIndex(gatewayUrls, URI::toString),
                token,
                trust,
                history,
                seed,
                load,
                violations::add)) {
      workload.startClients(getNamePrefix(), _ -> List.of());
      workload.startImportClients(getNamePrefix(), outputDirectory);
      workload.startPolicyClients(getNamePrefix(), outputDirectory);
      workload.startLfsClients(getNamePrefix());
      workload.startPruneClients(getNamePrefix());
      loadStartMicros = history.getTimeMicros();
      Files.writeString(loadMarker, "");
      Uninterruptibles.sleepUninterruptibly(duration);
      Files.delete(loadMarker);
      return createReport(history, finishWorkload(workload, List.of()));
    }
  }

  Path getClusterDirectory() {
    return outputDirectory.resolve("cluster");
  }

  private Settings createSettings(Map<String, String> overrides) {
    Map<String, String> values = new HashMap<>(createSeedSettings().getOverrides());
    values.putAll(overrides);
    return Settings.parse(values);
  }

  /**
   * An odd seed truncates the logs early, so that a restarted member needs a state transfer. Seeds
   * that are 0 or 1 modulo 4 do not pace drains, which would keep their concurrency low on a
   * saturated host.
   */
  private Settings createSeedSettings() {
    Settings settings =
        Settings.parse(
            Map.of(
                "sweep.interval",
                "2s",
                "sweep.oldCopyRetention",
                "0s",
                "sweep.deletedRetention",
                "0s",
                "scrub.interval",
                "30s"));
    return seed % 2 == 0
        ? settings
        : settings
            .with("log.checkpointSize", "1MiB")
            .with("log.checkpointInterval", "2s")
            .with("log.retentionSize", "1MiB")
            .with("log.retentionTime", "1s");
  }

  private void injectFaults(
      FaultCluster cluster,
      List<NodeGroup> groups,
      List<Resource> cutoverResources,
      FaultSpec faults,
      History history,
      ReplicaCorruptor corruptor)
      throws IOException {
    SplittableRandom seeds = new SplittableRandom(seed);
    List<FaultLoop> loops = new ArrayList<>();
    Set<FaultKind> injectedKinds = ConcurrentHashMap.newKeySet();
    for (NodeGroup group : groups) {
      Nemesis nemesis =
          new Nemesis(
              cluster,
              group,
              new Random(seeds.nextLong()),
              history,
              faults.haltedFailpoints(),
              injectedKinds,
              corruptor);
      loops.add(() -> nemesis.injectFaults(faults.kinds(), duration));
    }
    Duration maxPause = createSettings(faults.settings()).get(Settings.MOVE_MAX_PAUSE);
    for (Resource resource : cutoverResources) {
      loops.add(
          new CutoverNemesis(
                  cluster, maxPause, resource, new Random(seeds.nextLong()), history, duration)
              ::injectFaults);
    }
    ParallelTasks.runAll(
        loops,
        loops.size(),
        loop -> {
          try {
            loop.injectFaults();
          } catch (IOException e) {
            violations.add(new Violation(Promise.RECOVERY, Instant.now() + ": " + e));
          }
        });
  }

  private Map<String, Long> finishWorkload(Workload workload, List<Path> dataDirectories) {
    try {
      workload.stopClients();
      if (violations.stream().anyMatch(violation -> violation.promise() == Promise.RECOVERY)) {
        // The run has failed, and every final check would wait for the group that is down.
        return Map.of();
      }
      return workload.checkFinalState(outputDirectory, dataDirectories);
    } catch (IOException e) {
      violations.add(new Violation(Promise.RECOVERY, "the final check failed: " + e));
      return Map.of();
    }
  }

  private RunReport createReport(History history, Map<String, Long> moveCounts) throws IOException {
    List<Call> calls = history.readCalls();
    violations.addAll(HistoryChecker.findViolations(calls));
    RunReport report =
        RunReport.create(
            seed,
            calls,
            WriteRate.computeRates(calls, loadStartMicros, duration),
            moveCounts,
            List.copyOf(violations));
    JsonFiles.write(outputDirectory.resolve("report.json"), report);
    return report;
  }

  private History createHistory() throws IOException {
    return new History(outputDirectory.resolve("history.jsonl"));
  }

  private String getNamePrefix() {
    return "fault-run-" + seed;
  }

  private static Map<String, URI> listSshUrls(LocalCluster cluster) {
    return cluster.getNodes(NodeRole.GATEWAY).stream()
        .collect(
            Collectors.toMap(
                LocalNode::getId,
                node -> URI.create("ssh://git@" + node.getConfig().sshAddress())));
  }

  private static Map<String, URI> listGatewayUrls(LocalCluster cluster) {
    return cluster.getNodes(NodeRole.GATEWAY).stream()
        .collect(
            Collectors.toMap(
                LocalNode::getId,
                node ->
                    URI.create(
                        (cluster.usesTls() ? "https://" : "http://")
                            + node.getConfig().httpAddress())));
  }
}
