package dev.mover.cli.node;

import com.google.common.io.Closer;
import dev.mover.coordinator.CoordinatorNode;
import dev.mover.directory.AuditQueue;
import dev.mover.directory.DirectoryClient;
import dev.mover.directory.DirectoryNode;
import dev.mover.directory.SpareNode;
import dev.mover.directory.Topology;
import dev.mover.directory.WitnessClient;
import dev.mover.gateway.GatewayNode;
import dev.mover.git.store.GitResourceStore;
import dev.mover.rpc.ClusterSecret;
import dev.mover.rpc.bulk.BulkClient;
import dev.mover.rpc.client.RpcClient;
import dev.mover.rpc.server.RpcServer;
import dev.mover.runtime.concurrent.WorkerThreads;
import dev.mover.runtime.config.DataDirectory;
import dev.mover.runtime.config.JournalCheck;
import dev.mover.runtime.config.NodeConfig;
import dev.mover.runtime.config.SecurityChecks;
import dev.mover.runtime.file.SecretFiles;
import dev.mover.storage.StorageNode;
import dev.mover.volume.store.VolumeResourceStore;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import javax.net.ssl.SSLContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The components of one node, wired for its role. They are closed in reverse order of creation. */
public final class RunningNode implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(RunningNode.class);

  private static final Duration LAST_FRAME_TIMEOUT = Duration.ofSeconds(1);

  private record Transport(ClusterSecret secret, RpcClient client, RpcServer server) {}

  private final NodeConfig config;
  private final Closer components = Closer.create();

  private RunningNode(NodeConfig config) {
    this.config = config;
  }

  /** Returns once the node listens; it does not wait for other nodes. */
  public static RunningNode start(NodeConfig config) throws IOException {
    SecurityChecks.requireProtectedTransport(config);
    SecretFiles.requireOwnerOnly(config.clusterSecretFile());
    RunningNode node = new RunningNode(config);
    try {
      node.components.register(DataDirectory.open(config));
      JournalCheck.requireJournal(config);
      node.components.register(node.startRole());
    } catch (IOException | RuntimeException e) {
      try (node) {
        throw e;
      }
    }
    LOG.info(
        "Started {} node {} with data in {}", config.role(), config.id(), config.dataDirectory());
    return node;
  }

  @Override
  public void close() throws IOException {
    components.close();
    LOG.info("Stopped node {}", config.id());
  }

  private Closeable startRole() throws IOException {
    return switch (config.role()) {
      case GATEWAY -> {
        var _ =
            startWitness(
                components.register(
                    new RpcClient(
                        ClusterSecret.load(config.clusterSecretFile()),
                        config.loadTlsContext(),
                        config.addressOverrides())));
        yield GatewayNode.start(config);
      }
      case STORAGE -> {
        Transport transport = startTransport();
        if (config.spare()) {
          transport.server().register(SpareNode.PING, request -> request);
        }
        yield config.isUnassignedSpare()
            ? new SpareNode(
                config,
                transport.client(),
                assigned -> new RunningNode(assigned).startAssigned(transport))
            : startStorage(transport);
      }
      case DIRECTORY -> {
        Transport transport = startTransport();
        startAuditQueue(transport);
        yield DirectoryNode.start(config, transport.server(), transport.client());
      }
      case COORDINATOR -> {
        Transport transport = startTransport();
        var _ = startWitness(transport.client());
        yield CoordinatorNode.start(config, transport.server(), transport.client());
      }
    };
  }

  private Transport startTransport() throws IOException {
    ClusterSecret secret = ClusterSecret.load(config.clusterSecretFile());
    SSLContext tlsContext = config.loadTlsContext();
    RpcClient client =
        components.register(new RpcClient(secret, tlsContext, config.addressOverrides()));
    RpcServer server =
        components.register(RpcServer.start(config.listenAddress(), secret, tlsContext));
    // A handler that has just returned still has to send its last frame.
    components.register(() -> server.awaitIdle(LAST_FRAME_TIMEOUT));
    return new Transport(secret, client, server);
  }

  private WitnessClient startWitness(RpcClient client) {
    return components.register(new WitnessClient(config, client));
  }

  private void startAuditQueue(Transport transport) throws IOException {
    components.register(
        AuditQueue.open(
                config.dataDirectory().resolve(AuditQueue.DIRECTORY_NAME), InstantSource.system())
            .startService(
                transport.server(),
                new DirectoryClient(transport.client(), config.directoryAddresses())));
  }

  /** Returns the components that a spare adds when it joins a namespace. */
  private Closeable startAssigned(Transport transport) throws IOException {
    components.register(startStorage(transport));
    return components;
  }

  private Closeable startStorage(Transport transport) throws IOException {
    if (config.tlsDirectory() != null) {
      WorkerThreads.startTask(BulkClient::prepareTls);
    }
    startAuditQueue(transport);
    DirectoryClient directory =
        new DirectoryClient(transport.client(), config.directoryAddresses());
    Topology topology = components.register(Topology.startLocator(transport.client(), directory));
    return StorageNode.start(
        config,
        List.of(new GitResourceStore(), new VolumeResourceStore()),
        transport.secret(),
        transport.server(),
        transport.client(),
        topology,
        directory::query,
        startWitness(transport.client()),
        directory::reportStorage);
  }
}
