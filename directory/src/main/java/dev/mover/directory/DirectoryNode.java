package dev.mover.directory;

import com.google.common.base.Ticker;
import com.google.protobuf.Empty;
import dev.mover.protocol.DirectoryResults;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.NodeHeartbeat;
import dev.mover.replication.LogStatus;
import dev.mover.replication.RaftOptions;
import dev.mover.replication.ReplicatedLog;
import dev.mover.replication.group.RaftLog;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.client.RpcClient;
import dev.mover.rpc.server.RpcServer;
import dev.mover.rpc.service.NodeMetrics;
import dev.mover.runtime.concurrent.PeriodicTask;
import dev.mover.runtime.config.NodeConfig;
import dev.mover.runtime.config.NodeRole;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;

/** One member of the directory. */
public final class DirectoryNode implements Closeable {
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(500);
  private static final Duration SPACE_INTERVAL = Duration.ofSeconds(1);

  private final DirectoryStore store;
  private final ReplicatedLog<DirectoryResults> log;
  private final DirectoryService service;
  private final WitnessService witness;
  private final PeriodicTask heartbeatTask;
  private final PeriodicTask spaceTask;

  private DirectoryNode(
      String nodeId,
      DirectoryStore store,
      ReplicatedLog<DirectoryResults> log,
      DirectoryService service,
      WitnessService witness,
      RpcClient client) {
    this.store = store;
    this.log = log;
    this.service = service;
    this.witness = witness;
    this.heartbeatTask =
        PeriodicTask.start(
            "directory-heartbeat",
            HEARTBEAT_INTERVAL,
            () -> sendHeartbeat(nodeId, log.getStatus(), client));
    this.spaceTask =
        PeriodicTask.start(
            "directory-space",
            SPACE_INTERVAL,
            () -> {
              if (store.isAwaitingSpace()) {
                handOverLeadership(nodeId, log, peer -> hasSpace(client, peer));
              }
            });
  }

  /**
   * Starts serving on {@code server} without waiting for the other members. The caller has locked
   * the data directory, and owns {@code server} and {@code client}.
   */
  public static DirectoryNode start(NodeConfig config, RpcServer server, RpcClient client)
      throws IOException {
    DirectoryStore store = openStore(config, client);
    HeartbeatRegistry heartbeats = new HeartbeatRegistry(Ticker.systemTicker());
    WitnessService witness = new WitnessService(config.dataDirectory(), heartbeats);
    try {
      ReplicatedLog<DirectoryResults> log =
          RaftLog.start(RaftOptions.fromConfig(config), store, witness, server, client);
      DirectoryService service =
          new DirectoryService(
              config.id(),
              config.clusterNamespaces(),
              store,
              log,
              heartbeats,
              client,
              InstantSource.system());
      service.registerMethods(server);
      server.register(
          DirectoryMethods.EXCHANGE_POSITIONS,
          request -> witness.exchangePositions(request, log, store));
      server.register(
          DirectoryMethods.CHECK_SPACE,
          request -> {
            store.checkSpace();
            return request;
          });
      NodeMetrics.registerMethod(server, _ -> {});
      return new DirectoryNode(config.id(), store, log, service, witness, client);
    } catch (IOException | RuntimeException e) {
      witness.close();
      store.close();
      throw e;
    }
  }

  /** Returns the log index of a stopped member's database. */
  public static long readDurableIndex(NodeConfig config, RpcClient client) throws IOException {
    try (DirectoryStore store = openStore(config, client)) {
      return store.getDurableIndex();
    }
  }

  public LogStatus getStatus() {
    return log.getStatus();
  }

  @Override
  public void close() throws IOException {
    try (store;
        witness;
        log;
        service) {
      heartbeatTask.close();
      spaceTask.close();
    }
  }

  /** A leader that cannot apply its log serves nothing, so it hands over to a voter with space. */
  static void handOverLeadership(
      String nodeId, ReplicatedLog<?> log, Predicate<NodeAddress> hasSpace) throws IOException {
    LogStatus status = log.getStatus();
    List<String> peerIds =
        status.members().stream()
            .filter(
                peer ->
                    !peer.getNodeId().equals(nodeId)
                        && status.voterIds().contains(peer.getNodeId()))
            .filter(hasSpace)
            .map(NodeAddress::getNodeId)
            .toList();
    if (peerIds.isEmpty()) {
      return;
    }
    try {
      // LogStatus.leader is false until a new leader has applied its log, so only Raft can tell.
      log.transferLeadership(peerIds.get(ThreadLocalRandom.current().nextInt(peerIds.size())));
    } catch (RpcException e) {
      if (e.getStatus() != RpcException.Status.NOT_LEADER) {
        throw e;
      }
    }
  }

  private static boolean hasSpace(RpcClient client, NodeAddress peer) {
    try {
      var _ =
          client.call(
              peer.getAddress(),
              DirectoryMethods.CHECK_SPACE,
              Empty.getDefaultInstance(),
              SPACE_INTERVAL);
      return true;
    } catch (RpcException e) {
      return false;
    }
  }

  private static void sendHeartbeat(String nodeId, LogStatus status, RpcClient client) {
    if (status.ready()) {
      new DirectoryClient(client, status.members().stream().map(NodeAddress::getAddress).toList())
          .sendHeartbeat(
              NodeHeartbeat.newBuilder()
                  .setRole(NodeRole.DIRECTORY.toString())
                  .setNode(NodeAddress.newBuilder().setNodeId(nodeId))
                  .build());
    }
  }

  private static DirectoryStore openStore(NodeConfig config, RpcClient client) throws IOException {
    return DirectoryStore.open(config.dataDirectory().resolve("directory"), client);
  }
}
