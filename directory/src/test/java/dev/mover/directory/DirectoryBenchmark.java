package dev.mover.directory;

import static dev.mover.directory.TestCommands.assertAccepted;
import static dev.mover.directory.TestCommands.createResource;
import static dev.mover.directory.TestCommands.moveResource;
import static dev.mover.directory.TestCommands.registerNamespace;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Preconditions;
import com.google.common.base.Stopwatch;
import com.google.common.hash.Hashing;
import com.google.common.math.Quantiles;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.RouteChanges;
import dev.mover.rpc.ClusterSecret;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.client.RpcClient;
import dev.mover.rpc.server.RpcServer;
import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.runtime.config.NodeConfig;
import dev.mover.runtime.config.NodeRole;
import dev.mover.runtime.file.DurableFiles;
import dev.mover.runtime.time.Deadline;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.rocksdb.RocksDB;

/**
 * Measures three directory processes. Arguments: a new data directory and the resource count. With
 * one argument, it runs the member that this configuration file describes.
 */
final class DirectoryBenchmark {
  private static final int NAMESPACE_COUNT = 60;
  private static final int RESOURCES_PER_BATCH = 500;
  private static final int MOVE_COUNT = 30_000;
  private static final int MOVE_CONCURRENCY = 50;
  private static final int GATEWAY_COUNT = 64;
  private static final int REPEAT_COUNT = 3;

  private final Path root;
  private final int resourceCount;
  private final Map<String, Process> processes = new TreeMap<>();

  private DirectoryBenchmark(Path root, int resourceCount) {
    Preconditions.checkArgument(
        resourceCount >= REPEAT_COUNT * MOVE_COUNT,
        "resourceCount must be at least %s",
        REPEAT_COUNT * MOVE_COUNT);
    this.root = root;
    this.resourceCount = resourceCount;
  }

  public static void main(String[] arguments) throws Exception {
    if (arguments.length == 1) {
      runMember(NodeConfig.load(Path.of(arguments[0])));
    } else {
      new DirectoryBenchmark(
              Files.createDirectory(Path.of(arguments[0])).toAbsolutePath(),
              Integer.parseInt(arguments[1]))
          .runBenchmark();
    }
  }

  /** Prints a line once the member is ready, and exits with its parent process. */
  private static void runMember(NodeConfig config) throws IOException {
    ClusterSecret secret = ClusterSecret.load(config.clusterSecretFile());
    DirectoryNode node =
        DirectoryNode.start(
            config, RpcServer.start(config.listenAddress(), secret), new RpcClient(secret));
    DirectoryCluster.waitUntil(
        () -> node.getStatus().ready() && node.getStatus().voterIds().contains(config.id()),
        Duration.ofMinutes(10));
    System.out.println("ready");
    System.in.transferTo(OutputStream.nullOutputStream());
    Runtime.getRuntime().halt(0);
  }

  private void runBenchmark() throws Exception {
    ClusterSecret secret = ClusterSecret.generate();
    List<NodeConfig.Peer> peers = writeConfigs(secret);
    List<String> memberIds = peers.stream().map(NodeConfig.Peer::id).toList();
    try (RpcClient rpcClient = new RpcClient(secret)) {
      DirectoryClient client =
          new DirectoryClient(rpcClient, peers.stream().map(NodeConfig.Peer::address).toList());
      startMembers(memberIds);
      measureCreates(client);
      for (int round = 0; round < REPEAT_COUNT; round++) {
        measureMoves(client, round);
        measureCache(client);
        measureGatewayStart(client);
        printMemberUsage(client.getClusterView().getDirectoryLeaderId());
        killMembers(memberIds);
        measureSnapshot(memberIds.get(round));
        System.out.println("restart after SIGKILL of all members: " + startMembers(memberIds));
        killMembers(List.of(memberIds.get(round)));
        DurableFiles.deleteRecursively(root.resolve(memberIds.get(round)));
        System.out.println(
            "recovery from an empty disk: " + startMembers(List.of(memberIds.get(round))));
      }
    } finally {
      killMembers(processes.keySet());
      DurableFiles.deleteRecursively(root);
    }
  }

  private void measureCreates(DirectoryClient client) throws IOException {
    assertAccepted(
        client,
        IntStream.range(0, NAMESPACE_COUNT)
            .mapToObj(index -> registerNamespace(getNamespace(index)))
            .toList());
    Stopwatch stopwatch = Stopwatch.createStarted();
    ParallelTasks.runAll(
        IntStream.iterate(0, start -> start < resourceCount, start -> start + RESOURCES_PER_BATCH)
            .boxed()
            .toList(),
        4,
        start ->
            assertAccepted(
                client,
                IntStream.range(start, Math.min(resourceCount, start + RESOURCES_PER_BATCH))
                    .boxed()
                    .flatMap(
                        index ->
                            createResource(getId(index), getName(index), getNamespace(index))
                                .stream())
                    .toList()));
    printRate("creates", resourceCount, stopwatch);
  }

  private static void measureMoves(DirectoryClient client, int round) throws IOException {
    Stopwatch stopwatch = Stopwatch.createStarted();
    ParallelTasks.runAll(
        IntStream.range(round * MOVE_COUNT, (round + 1) * MOVE_COUNT).boxed().toList(),
        MOVE_CONCURRENCY,
        index -> {
          for (DirectoryCommand command : moveResource(getId(index), 1, getNamespace(index + 1))) {
            assertAccepted(client, List.of(command));
          }
        });
    printRate("moves", MOVE_COUNT, stopwatch);
  }

  private void measureCache(DirectoryClient client) throws Exception {
    long initialHeapBytes = measureHeapBytes();
    Stopwatch stopwatch = Stopwatch.createStarted();
    try (DirectoryCache cache = DirectoryCache.start(client)) {
      DirectoryCluster.waitUntil(cache::isLoaded);
      assertThat(cache.findByName(getName(0)).orElseThrow().getRoute().getEpoch()).isEqualTo(2);
      System.out.println("cache serving: " + stopwatch);
      while (!cache.isComplete()) {
        Thread.sleep(10);
      }
      System.out.println("cache complete: " + stopwatch);
      System.out.println("cache heap: " + ((measureHeapBytes() - initialHeapBytes) >> 20) + " MiB");
      assertThat(cache.getRouteCount()).isEqualTo(resourceCount);
      for (int index = 0; index < resourceCount; index += 97) {
        assertThat(cache.findByName(getName(index)).orElseThrow().getId()).isEqualTo(getId(index));
      }
    }
  }

  /** Measures lookups, on which gateways depend while they all load the routes. */
  private void measureGatewayStart(DirectoryClient client) throws Exception {
    Deadline end = Deadline.after(Duration.ofSeconds(10));
    AtomicLong routeCount = new AtomicLong();
    AtomicLong failureCount = new AtomicLong();
    List<Long> lookupMillis = new ArrayList<>();
    try (ExecutorService gateways = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int index = 0; index < GATEWAY_COUNT; index++) {
        gateways.execute(
            () -> {
              String cursor = "";
              while (!end.isExpired()) {
                try {
                  RouteChanges page = client.withTimeout(Duration.ofSeconds(5)).listRoutes(cursor);
                  routeCount.addAndGet(page.getRoutesCount());
                  cursor = page.getNextCursor();
                } catch (RpcException _) {
                  failureCount.incrementAndGet();
                }
              }
            });
      }
      for (int index = 0; !end.isExpired(); index = (index + 97) % resourceCount) {
        Stopwatch stopwatch = Stopwatch.createStarted();
        assertThat(client.findResourceByName(getName(index))).isPresent();
        lookupMillis.add(stopwatch.elapsed().toMillis());
        Thread.sleep(10);
      }
    }
    System.out.printf(
        "%d loading gateways: %d routes, %d failed pages; lookup p50, p99 in ms: %s%n",
        GATEWAY_COUNT,
        routeCount.get(),
        failureCount.get(),
        Quantiles.percentiles().indexes(50, 99).compute(lookupMillis).values());
  }

  /** The member is stopped, so the time excludes a flush of its write buffers. */
  private void measureSnapshot(String id) throws IOException {
    RocksDB.loadLibrary();
    Path snapshot = root.resolve("snapshot");
    try (DirectoryStream<Path> states =
            Files.newDirectoryStream(root.resolve(id).resolve("directory"), "state-*");
        RocksDatabase database =
            new RocksDatabase(states.iterator().next(), /* createIfMissing= */ false)) {
      Stopwatch stopwatch = Stopwatch.createStarted();
      database.createCheckpoint(snapshot);
      System.out.println("snapshot: " + stopwatch);
    }
    DurableFiles.deleteRecursively(snapshot);
  }

  private void printMemberUsage(String id) throws IOException {
    Files.readAllLines(Path.of("/proc/" + processes.get(id).pid() + "/status")).stream()
        .filter(line -> line.startsWith("VmHWM"))
        .forEach(line -> System.out.println("leader " + line));
    try (Stream<Path> files = Files.walk(root.resolve(id).resolve("directory"))) {
      System.out.println(
          "leader database: "
              + (files.mapToLong(file -> file.toFile().length()).sum() >> 20)
              + " MiB");
    }
  }

  private List<NodeConfig.Peer> writeConfigs(ClusterSecret secret) throws IOException {
    Path secretFile = root.resolve("cluster.secret");
    secret.save(secretFile);
    List<NodeConfig.Peer> peers = new ArrayList<>();
    for (int index = 0; index < DirectoryCluster.MEMBER_COUNT; index++) {
      try (RpcServer server = RpcServer.start("127.0.0.1:0", secret)) {
        peers.add(new NodeConfig.Peer("directory-" + index, server.getAddress()));
      }
    }
    for (NodeConfig.Peer peer : peers) {
      NodeConfig.builder(peer.id(), NodeRole.DIRECTORY, root.resolve(peer.id()))
          .setListenAddress(peer.address())
          .setPeers(peers)
          .setDirectoryAddresses(peers.stream().map(NodeConfig.Peer::address).toList())
          .setClusterSecretFile(secretFile)
          .build()
          .save(root.resolve(peer.id() + ".json"));
    }
    return peers;
  }

  private Stopwatch startMembers(List<String> ids) throws IOException {
    Stopwatch stopwatch = Stopwatch.createStarted();
    for (String id : ids) {
      processes.put(
          id,
          new ProcessBuilder(
                  System.getProperty("java.home") + "/bin/java",
                  "-Xmx1g",
                  "--enable-native-access=ALL-UNNAMED",
                  "--sun-misc-unsafe-memory-access=allow",
                  "-cp",
                  System.getProperty("java.class.path"),
                  DirectoryBenchmark.class.getName(),
                  root.resolve(id + ".json").toString())
              .redirectError(ProcessBuilder.Redirect.INHERIT)
              .start());
    }
    for (String id : ids) {
      assertThat(processes.get(id).inputReader(StandardCharsets.UTF_8).readLine())
          .isEqualTo("ready");
    }
    return stopwatch.stop();
  }

  private void killMembers(Collection<String> ids) throws InterruptedException {
    for (String id : ids) {
      processes.get(id).destroyForcibly().waitFor();
    }
  }

  private static long measureHeapBytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  private static void printRate(String operation, long count, Stopwatch stopwatch) {
    System.out.println(operation + ": " + count * 1_000 / stopwatch.elapsed().toMillis() + "/s");
  }

  private static String getId(int index) {
    return Hashing.murmur3_128().hashInt(index).toString();
  }

  private static String getName(int index) {
    return "org-" + getId(index).substring(28) + "/repository-" + index;
  }

  private static String getNamespace(int index) {
    return "ns-" + index % NAMESPACE_COUNT;
  }
}
