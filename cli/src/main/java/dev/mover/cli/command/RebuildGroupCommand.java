package dev.mover.cli.command;

import dev.mover.cli.CommandSupport;
import dev.mover.cli.UsageException;
import dev.mover.cli.cluster.LocalCluster;
import dev.mover.directory.AuditQueue;
import dev.mover.directory.DirectoryNode;
import dev.mover.replication.RaftOptions;
import dev.mover.replication.recovery.GroupRebuilder;
import dev.mover.rpc.ClusterSecret;
import dev.mover.rpc.client.RpcClient;
import dev.mover.runtime.config.DataDirectory;
import dev.mover.runtime.config.NodeConfig;
import dev.mover.runtime.config.NodeRole;
import dev.mover.storage.state.NamespaceState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import java.time.InstantSource;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "rebuild-group",
    description =
        "Make a stopped node the only voter of a group whose other members are permanently lost.")
final class RebuildGroupCommand extends CommandSupport implements Callable<Integer> {
  @Parameters(paramLabel = "ID")
  private String id = "";

  @Option(
      names = "--accept-data-loss",
      description = "Confirm that acknowledged writes may be lost.")
  private boolean acceptDataLoss;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "The node's configuration. Run the command on its host, as its user.")
  private @Nullable Path configFile;

  @Override
  public Integer call() throws IOException {
    NodeConfig config = loadConfig();
    if (!config.id().equals(id)) {
      throw new UsageException("--config describes node " + config.id() + ", not " + id);
    }
    RaftOptions options = RaftOptions.fromConfig(config);
    if (!Files.isDirectory(options.directory())) {
      throw new IOException("node " + id + " has no log in " + options.directory());
    }
    requireOwnership(options.directory());
    if (!acceptDataLoss) {
      throw new UsageException(
          "rebuild-group permanently loses every acknowledged write, move step and token revocation that node "
              + id
              + " had not received, and if the other members still run behind a partition, both sides accept writes; pass --accept-data-loss to proceed");
    }
    try (var _ = DataDirectory.open(config);
        RpcClient client =
            new RpcClient(
                ClusterSecret.load(config.clusterSecretFile()),
                config.loadTlsContext(),
                config.addressOverrides())) {
      long durableIndex =
          config.role() == NodeRole.DIRECTORY
              ? DirectoryNode.readDurableIndex(config, client)
              : NamespaceState.readDurableIndex(config.dataDirectory());
      Path queueDirectory = config.dataDirectory().resolve(AuditQueue.DIRECTORY_NAME);
      GroupRebuilder.Result result =
          new RecoveryEvents(
                  command ->
                      AuditQueue.open(queueDirectory, InstantSource.system()).storeEvent(command),
                  getOutput())
              .runRecorded(
                  "node.rebuild-group",
                  id,
                  () -> GroupRebuilder.rebuildGroup(options, durableIndex, client));
      getOutput()
          .printResult(
              Map.of(
                  "id", id, "lastIndex", result.lastIndex(), "lostNodeIds", result.lostNodeIds()),
              "Node %s is the only voter of %s, with its log up to index %d. Start it. Then start %s with empty data directories, or use 'mover node replace'."
                  .formatted(id, options.groupName(), result.lastIndex(), result.lostNodeIds()));
    }
    return 0;
  }

  /** The rebuild creates a log segment, which the node cannot open if another user owns it. */
  private static void requireOwnership(Path logDirectory) throws IOException {
    UserPrincipal owner = Files.getOwner(logDirectory);
    UserPrincipal currentUser = Files.getOwner(Path.of("/proc/self"));
    if (!owner.equals(currentUser)) {
      throw new IOException(
          "%s belongs to user %s; run rebuild-group as that user, not as %s"
              .formatted(logDirectory, owner.getName(), currentUser.getName()));
    }
  }

  private NodeConfig loadConfig() throws IOException {
    if (configFile != null) {
      return NodeConfig.load(configFile);
    }
    Path directory =
        getGlobalOptions()
            .findClusterDirectory()
            .orElseThrow(() -> new UsageException("pass --config or --cluster"));
    return LocalCluster.open(directory).getNode(id).getConfig();
  }
}
