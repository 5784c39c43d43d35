package dev.mover.replication;

import dev.mover.protocol.NodeAddress;
import dev.mover.replication.group.RaftLog;
import dev.mover.rpc.client.RpcClient;
import dev.mover.rpc.server.RpcServer;
import dev.mover.runtime.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** One member of a {@link TestGroup}, with a real socket and data directory. */
final class TestNode {
  final String id;
  final Path directory;
  final Queue<Throwable> haltCauses = new ConcurrentLinkedQueue<>();
  volatile boolean partitioned;

  /** Replaces the group's peers in this node's configuration, unless it is empty. */
  List<NodeAddress> peers = List.of();

  List<String> currentAddresses = List.of();
  private final TestGroup group;
  private volatile int port;
  private volatile Instance instance;

  /** One run of the node. */
  record Instance(
      RpcServer server, RpcClient client, TestStateMachine state, ReplicatedLog<Integer> log) {}

  TestNode(TestGroup group, String id, Path directory) {
    this.group = group;
    this.id = id;
    this.directory = directory;
  }

  void start() throws IOException {
    start(_ -> {});
  }

  void start(Consumer<TestStateMachine> configuration) throws IOException {
    Files.createDirectories(directory);
    TestStateMachine state =
        new TestStateMachine(
            directory.resolve("checkpoint"),
            nodeId -> directory.resolveSibling(nodeId).resolve("checkpoint"));
    configuration.accept(state);
    RpcServer server = RpcServer.start("127.0.0.1:0", group.secret);
    RpcClient client = new RpcClient(group.secret, group.getAddressOverrides(this));
    RaftOptions options = createOptions();
    try {
      instance =
          new Instance(
              server, client, state, RaftLog.start(options, state, group.witness, server, client));
    } catch (IOException e) {
      server.close();
      client.close();
      throw e;
    }
    port = server.getPort();
  }

  RaftOptions createOptions() {
    return new RaftOptions(
        "test",
        group.getAddress(this),
        directory.resolve("log"),
        peers.isEmpty() ? group.getPeers() : peers,
        currentAddresses,
        group.registry,
        group.settings,
        group.deferralInterval,
        (_, cause) -> haltCauses.add(cause));
  }

  void setCallGuard(RpcServer.CallGuard guard) {
    instance.server().setCallGuard(guard);
  }

  /** Stops without a leadership transfer. */
  void crash() throws IOException {
    port = 0;
    instance.client().close();
    instance.server().close();
    instance.log().close();
  }

  void shutDown() throws IOException {
    instance.log().close();
    crash();
  }

  boolean isRunning() {
    return port != 0;
  }

  int getPort() {
    return port;
  }

  Instance getInstance() {
    return instance;
  }

  ReplicatedLog<Integer> getLog() {
    return instance.log();
  }

  TestStateMachine getState() {
    return instance.state();
  }

  void wipeDisk() throws IOException {
    DurableFiles.deleteRecursively(directory);
  }

  /** Copies the data directory of the stopped node. */
  Path backUpDisk() throws IOException {
    Path backup = directory.resolveSibling("backup-" + UUID.randomUUID());
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.toList()) {
        Files.copy(path, backup.resolve(directory.relativize(path)));
      }
    }
    return backup;
  }

  void restoreDisk(Path backup) throws IOException {
    wipeDisk();
    Files.move(backup, directory);
  }
}
