package dev.mover.replication;

import com.google.common.base.Preconditions;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.Empty;
import com.google.protobuf.ListValue;
import com.google.protobuf.Value;
import dev.mover.protocol.GroupStatus;
import dev.mover.rpc.ClusterSecret;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.client.RpcClient;
import dev.mover.rpc.server.RpcServer;
import dev.mover.rpc.service.GroupMethods;
import dev.mover.runtime.config.NodeConfig;
import dev.mover.runtime.config.NodeRole;
import dev.mover.runtime.file.DurableFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Measures three member processes with 512 MB heaps. The arguments are an empty scratch directory
 * and any of the phases {@code load}, {@code stall}, {@code failover}, {@code catch-up}, {@code
 * idle}, {@code latency}. If {@code latency} is among them, the links have a round trip of 6 ms.
 */
final class LogBenchmark {
  private final Path directory;
  private final RpcClient client;
  private final List<NodeConfig.Peer> peers = new ArrayList<>();
  private final List<String> listenAddresses = new ArrayList<>();
  private final Map<Integer, Process> processes = new TreeMap<>();

  private LogBenchmark(Path directory, boolean delayLinks) throws IOException {
    this.directory = Files.createDirectories(directory);
    ClusterSecret secret = ClusterSecret.generate();
    secret.save(directory.resolve("secret"));
    client = new RpcClient(secret);
    for (int node = 0; node < 3; node++) {
      try (RpcServer server = RpcServer.start("127.0.0.1:0", secret)) {
        int port = server.getPort();
        String address =
            delayLinks
                ? new TestLink(() -> port, () -> false, Duration.ofMillis(3)).getAddress()
                : server.getAddress();
        listenAddresses.add(server.getAddress());
        peers.add(new NodeConfig.Peer("n" + node, address));
      }
    }
  }

  public static void main(String[] arguments) throws Exception {
    LogBenchmark benchmark =
        new LogBenchmark(
            Path.of(arguments[0]).toAbsolutePath(), List.of(arguments).contains("latency"));
    try {
      for (int node = 0; node < 3; node++) {
        benchmark.startNode(node);
      }
      benchmark.runLoad("warm-up", 16, 2048, 4000);
      for (int i = 1; i < arguments.length; i++) {
        for (int round = 0; round < 3; round++) {
          benchmark.runPhase(arguments[i]);
        }
      }
    } finally {
      benchmark.processes.values().forEach(Process::destroyForcibly);
    }
  }

  private void runPhase(String phase) throws Exception {
    switch (phase) {
      case "load" -> {
        runLoad("1 writer, 2 KiB", 1, 2048, 2000);
        runLoad("64 writers, 2 KiB", 64, 2048, 2000);
        runLoad("4 writers, 8 MiB", 4, 8 << 20, 2000);
        runLoad("64 readers", 64, 0, 2000);
      }
      case "latency" -> runLoad("16 writers that pause, 4 KiB", 16, 4096, 3000, 40);
      case "stall" -> {
        measureStall(List.of(waitForLeader(-1)));
        measureStall(List.of(0, 1, 2));
      }
      case "failover" -> {
        measureFailover("KILL");
        measureFailover("STOP");
      }
      case "catch-up" -> measureCatchUp();
      case "idle" -> {
        long startMillis = getCpuMillis();
        Thread.sleep(Duration.ofSeconds(10));
        System.out.printf(
            "idle: %.2f%% of a core per member%n", (getCpuMillis() - startMillis) / 300.0);
      }
      default -> throw new IllegalArgumentException("unknown phase " + phase);
    }
  }

  private void measureStall(List<Integer> nodes) throws Exception {
    CompletableFuture<Void> load =
        CompletableFuture.runAsync(
            () -> runLoad("500 ms fsync stall on " + nodes.size(), 1, 2048, 1500));
    Thread.sleep(Duration.ofMillis(500));
    for (int node : nodes) {
      DurableFiles.replace(
          getFailpointDirectory(node).resolve("log.sync"),
          "block".getBytes(StandardCharsets.UTF_8));
    }
    Thread.sleep(Duration.ofMillis(500));
    for (int node : nodes) {
      Files.delete(getFailpointDirectory(node).resolve("log.sync"));
    }
    load.join();
  }

  private void measureFailover(String signal) throws Exception {
    int leader = waitForLeader(-1);
    long startNanos = System.nanoTime();
    new ProcessBuilder("sh", "-c", "kill -" + signal + " " + processes.get(leader).pid())
        .start()
        .waitFor();
    waitForLeader(leader);
    System.out.printf(
        "new leader after SIG%s: %.0f ms%n", signal, (System.nanoTime() - startNanos) / 1e6);
    processes.get(leader).destroyForcibly().waitFor();
    restartNode(leader);
  }

  private void measureCatchUp() throws Exception {
    int leader = waitForLeader(-1);
    int follower = (leader + 1) % 3;

    CompletableFuture<Void> load =
        CompletableFuture.runAsync(() -> runLoad("load during catch-up", 16, 2048, 10_000));
    Thread.sleep(Duration.ofMillis(200));
    processes.get(follower).destroyForcibly().waitFor();
    Thread.sleep(Duration.ofSeconds(5));
    long startNanos = System.nanoTime();
    restartNode(follower);
    while (getStatus(leader).getCommitIndex() - getStatus(follower).getAppliedIndex() > 100) {
      Thread.sleep(Duration.ofMillis(5));
    }
    System.out.printf(
        "restart and catch-up after 5 s: %.0f ms%n", (System.nanoTime() - startNanos) / 1e6);
    load.join();
  }

  private void runLoad(String label, int clientCount, int sizeBytes, int durationMillis) {
    runLoad(label, clientCount, sizeBytes, durationMillis, 0);
  }

  private void runLoad(
      String label, int clientCount, int sizeBytes, int durationMillis, int maxPauseMillis) {
    ListValue.Builder request = ListValue.newBuilder();
    IntStream.of(clientCount, sizeBytes, durationMillis, maxPauseMillis)
        .forEach(value -> request.addValues(Value.newBuilder().setNumberValue(value)));
    try {
      System.out.println(
          label
              + ": "
              + client
                  .call(
                      peers.get(waitForLeader(-1)).address(),
                      BenchmarkNode.RUN_LOAD,
                      request.build(),
                      Duration.ofMinutes(1))
                  .getValue());
    } catch (RpcException e) {
      System.out.println(label + " failed: " + e.getMessage());
    }
  }

  @CanIgnoreReturnValue
  private int waitForLeader(int excludedNode) {
    for (int node = 0; ; node = (node + 1) % 3) {
      Preconditions.checkState(
          node == excludedNode || processes.get(node).isAlive(),
          "node %s has exited; its log is in %s",
          node,
          directory);
      if (node != excludedNode && getStatus(node).getLeaderNodeId().equals(peers.get(node).id())) {
        return node;
      }
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1));
    }
  }

  private GroupStatus getStatus(int node) {
    try {
      return client.call(
          peers.get(node).address(),
          GroupMethods.GET_STATUS,
          Empty.getDefaultInstance(),
          Duration.ofSeconds(1));
    } catch (RpcException _) {
      return GroupStatus.getDefaultInstance();
    }
  }

  private long getCpuMillis() {
    return processes.values().stream()
        .mapToLong(process -> process.info().totalCpuDuration().orElseThrow().toMillis())
        .sum();
  }

  private Path getFailpointDirectory(int node) throws IOException {
    return Files.createDirectories(directory.resolve("failpoints-" + node));
  }

  private void restartNode(int node) throws Exception {
    startNode(node);
    while (getStatus(node).getPhase() != GroupStatus.Phase.READY) {
      Thread.sleep(Duration.ofMillis(5));
    }
  }

  private void startNode(int node) throws IOException {
    NodeConfig.Peer peer = peers.get(node);
    Path configFile = directory.resolve(peer.id() + ".json");
    NodeConfig.builder(peer.id(), NodeRole.DIRECTORY, directory.resolve(peer.id()))
        .setListenAddress(listenAddresses.get(node))
        .setAdvertisedAddress(peer.address())
        .setPeers(peers)
        .setDirectoryAddresses(List.of(peer.address()))
        .setClusterSecretFile(directory.resolve("secret"))
        .build()
        .save(configFile);
    ProcessBuilder builder =
        new ProcessBuilder(
            ProcessHandle.current().info().command().orElseThrow(),
            "-Xmx512m",
            "-XX:ActiveProcessorCount=4",
            "-cp",
            System.getProperty("java.class.path"),
            BenchmarkNode.class.getName(),
            configFile.toString());
    builder.environment().put("MOVER_FAILPOINT_DIRECTORY", getFailpointDirectory(node).toString());
    builder
        .redirectErrorStream(true)
        .redirectOutput(
            ProcessBuilder.Redirect.appendTo(directory.resolve(peer.id() + ".log").toFile()));
    processes.put(node, builder.start());
  }
}
