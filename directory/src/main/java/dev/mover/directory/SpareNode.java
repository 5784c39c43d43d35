package dev.mover.directory;

import com.google.protobuf.Empty;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.NamespaceStatus;
import dev.mover.protocol.NodeHeartbeat;
import dev.mover.protocol.directory.Namespaces;
import dev.mover.protocol.plan.ReplacementPlanner;
import dev.mover.rpc.RpcMethod;
import dev.mover.rpc.client.RpcClient;
import dev.mover.runtime.concurrent.PeriodicTask;
import dev.mover.runtime.config.NodeConfig;
import dev.mover.runtime.config.SpareAssignment;
import dev.mover.runtime.failure.Fatal;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A storage node without a namespace. It reports to the directory until a namespace's record names
 * it, as its spare or, after its disk was erased, as a member. It then stores that assignment and
 * starts as a storage node, for good.
 */
public final class SpareNode implements Closeable {
  /** Served before and after the assignment. */
  public static final RpcMethod<Empty, Empty> PING =
      new RpcMethod<>("spare.ping", Empty.parser(), Empty.parser());

  static final String HEARTBEAT_ROLE = "spare";

  private static final Logger LOG = LoggerFactory.getLogger(SpareNode.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  /** Starts the storage node of an assigned configuration. */
  @FunctionalInterface
  public interface StorageStarter {
    Closeable startStorage(NodeConfig config) throws IOException;
  }

  private final NodeConfig config;
  private final DirectoryClient directory;
  private final StorageStarter starter;
  private final PeriodicTask pollTask;
  private @Nullable Closeable storage;
  private boolean isClosed;

  public SpareNode(NodeConfig config, RpcClient client, StorageStarter starter) {
    this.config = config;
    this.starter = starter;
    directory = new DirectoryClient(client, config.directoryAddresses());

    pollTask = PeriodicTask.start("spare", POLL_INTERVAL, this::pollDirectory);
  }

  @Override
  public void close() throws IOException {
    pollTask.close();
    synchronized (this) {
      isClosed = true;
      if (storage != null) {
        storage.close();
      }
    }
  }

  private synchronized boolean isWaiting() {
    return storage == null && !isClosed;
  }

  private void pollDirectory() throws IOException {
    if (!isWaiting()) {
      return;
    }
    NodeHeartbeat.Builder heartbeat = NodeHeartbeat.newBuilder().setRole(HEARTBEAT_ROLE);
    heartbeat.getNodeBuilder().setNodeId(config.id()).setAddress(config.advertisedAddress());
    heartbeat
        .getStorageBuilder()
        .setNodeId(config.id())
        .putAllLabels(config.labels())
        .setCapacityBytes(Files.getFileStore(config.dataDirectory()).getTotalSpace());
    directory.sendHeartbeat(heartbeat.build());
    for (NamespaceStatus status : directory.getCompleteClusterView().getNamespacesList()) {
      if (Namespaces.isInUse(status.getRecord())
          && Namespaces.usesNode(status.getRecord(), config.id())) {
        joinNamespace(status.getRecord());
      }
    }
  }

  private synchronized void joinNamespace(NamespaceRecord namespace) throws IOException {
    if (!isWaiting()) {
      return;
    }
    List<NodeConfig.Peer> peers =
        namespace.getMembersList().stream()
            .filter(member -> !member.getNodeId().equals(config.id()))
            .map(member -> new NodeConfig.Peer(member.getNodeId(), member.getAddress()))
            .limit(ReplacementPlanner.GROUP_SIZE)
            .toList();
    if (peers.isEmpty()) {
      // A node without peers would found a new group.
      throw new IOException("this erased node is the only member of " + namespace.getName());
    }
    new SpareAssignment(namespace.getName(), peers).save(config.dataDirectory());
    LOG.info("Joining namespace {}", namespace.getName());
    try {
      storage = starter.startStorage(SpareAssignment.applyStored(config));
    } catch (IOException | RuntimeException e) {
      throw Fatal.halt("the spare cannot start as a member of " + namespace.getName(), e);
    }
  }
}
