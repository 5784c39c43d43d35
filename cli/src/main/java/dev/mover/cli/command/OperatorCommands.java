package dev.mover.cli.command;

import dev.mover.cli.CommandProvider;
import java.util.Map;

/** The built-in top-level commands. */
public final class OperatorCommands implements CommandProvider {
  @Override
  public Map<String, Class<?>> getCommands() {
    return Map.ofEntries(
        Map.entry("audit", AuditCommand.class),
        Map.entry("cluster", ClusterCommands.class),
        Map.entry("completion", CompletionCommand.class),
        Map.entry("directory", DirectoryCommands.class),
        Map.entry("drain", DrainCommands.class),
        Map.entry("move", MoveCommands.class),
        Map.entry("namespace", NamespaceCommands.class),
        Map.entry("node", NodeCommands.class),
        Map.entry("placement", PlacementCommands.class),
        Map.entry("rebalance", RebalanceCommand.class),
        Map.entry("repo", RepositoryCommands.class),
        Map.entry("sweep", SweepCommands.class),
        Map.entry("token", TokenCommands.class),
        Map.entry("ssh-key", SshKeyCommands.class),
        Map.entry("volume", VolumeCommands.class));
  }
}
