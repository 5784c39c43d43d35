package dev.mover.faults.simulator;

import dev.mover.protocol.CommandResult;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.DirectoryPage;
import dev.mover.protocol.DirectoryQuery;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.ReadBackupResponse;
import dev.mover.protocol.SealCheck;
import dev.mover.protocol.recovery.NamespaceLeader;
import dev.mover.protocol.recovery.NamespaceReconciler;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** One attempt of the production {@link NamespaceReconciler}, which ends with its leader's term. */
final class SimulatedNamespaceRecovery implements NamespaceReconciler.Environment {
  /** The leader of {@code namespace}, as another group reaches it. */
  record Leader(BlockingCalls calls, SimulatedNamespace namespace) implements NamespaceLeader {
    @Override
    public CopyRecord executeCommand(NamespaceCommand command) throws IOException {
      return calls
          .<CommandResult>callGroup(
              namespace.getName(), respond -> namespace.executeCommand(command, respond))
          .getRecord();
    }

    @Override
    public List<CopyRecord> findCopies(Set<String> resourceIds) throws IOException {
      return listCopies(copy -> resourceIds.contains(copy.getId().getResourceId()));
    }

    List<CopyRecord> listCopies(Predicate<CopyRecord> filter) throws IOException {
      return calls.callGroup(
          namespace.getName(), respond -> respond.accept(namespace.getLog().listRecords(filter)));
    }

    @Override
    public ReadBackupResponse readBackup() throws IOException {
      return calls.callGroup(
          namespace.getName(),
          respond -> respond.accept(namespace.getLog().getState().readBackup("", 0).build()));
    }
  }

  private final SimulatedCluster cluster;
  private final NamespaceLog log;
  private final BlockingCalls calls;

  SimulatedNamespaceRecovery(SimulatedCluster cluster, NamespaceLog log) {
    this.cluster = cluster;
    this.log = log;
    int term = log.getTerm();
    calls = new BlockingCalls(cluster, () -> log.getTerm() == term);
  }

  /** Returns whether the history needs no further attempt. */
  boolean reconcileCopies() {
    try {
      return new NamespaceReconciler(log.getName(), log.getState(), this)
          .reconcileCopies(
              SealCheck.newBuilder()
                  .setRebuildCount(log.getRebuildCount())
                  .setHistoryNumber(log.getRebuildCount()),
              !log.isAwaitingSealCheck());
    } catch (IOException _) {
      return false;
    }
  }

  @Override
  public int getFeatureLevel() {
    return cluster.getFeatureLevel();
  }

  @Override
  public CopyRecord proposeCommand(NamespaceCommand command) throws IOException {
    NamespaceCommand entry = command.toBuilder().setFeatureLevel(getFeatureLevel()).build();
    return calls
        .awaitReply(
            (Consumer<CommandResult> onReply, Runnable _) -> log.proposeCommand(entry, onReply))
        .getRecord();
  }

  @Override
  public void proposeConcurrently(List<NamespaceCommand> commands) throws IOException {
    for (NamespaceCommand command : commands) {
      proposeCommand(command);
    }
  }

  @Override
  public DirectoryPage queryDirectory(DirectoryQuery query) throws IOException {
    return calls.callGroup(
        SimulatedCluster.DIRECTORY, respond -> cluster.serveQuery(query, respond));
  }

  @Override
  public NamespaceLeader connect(NamespaceRecord namespace) {
    return new Leader(calls, cluster.getNamespace(namespace.getName()));
  }

  @Override
  public void logWarning(String message) {
    cluster.getLoop().recordEvent(log.getName(), "warning", message);
  }
}
