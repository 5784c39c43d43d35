package dev.mover.faults.simulator;

import dev.mover.faults.simulator.SimulatedNamespaceRecovery.Leader;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.DirectoryBackup;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DirectoryConfiguration;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.ReadBackupResponse;
import dev.mover.protocol.Reconciliation;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.directory.DirectoryStateMachine;
import dev.mover.protocol.namespace.BackupState;
import dev.mover.protocol.plan.ReconciliationPlanner;
import dev.mover.protocol.plan.Step;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** One pass of the directory's leader around the production {@link ReconciliationPlanner}. */
final class SimulatedDirectoryRecovery {
  private final SimulatedCluster cluster;
  private final DirectoryStateMachine directory;
  private final BlockingCalls calls;
  private final Map<String, Leader> leadersByName = new TreeMap<>();

  @SuppressWarnings("ReferenceEquality") // A recovery replaces the state machine.
  SimulatedDirectoryRecovery(SimulatedCluster cluster) {
    this.cluster = cluster;
    directory = cluster.getDirectory();
    calls = new BlockingCalls(cluster, () -> cluster.getDirectory() == directory);
  }

  static NamespaceCommand createBackup(DirectoryStateMachine directory) {
    DirectoryBackup.Builder backup = DirectoryBackup.newBuilder();
    backup
        .getConfigurationBuilder()
        .setDirectoryId(directory.getPosition().getDirectoryId())
        .setEpochFloor(directory.getEpochFloor())
        .setContent(directory.describeConfiguration().toByteString());
    return NamespaceCommand.newBuilder().setStoreBackup(backup).build();
  }

  void continueRecovery() {
    if (cluster.isDirectoryServing() && directory.listUnreadNamespaces().isEmpty()) {
      return;
    }
    Set<String> unreadNames = new TreeSet<>();
    List<ReadBackupResponse> backups = new ArrayList<>();
    for (SimulatedNamespace namespace : cluster.getNamespaces()) {
      Leader leader = new Leader(calls, namespace);
      try {
        backups.add(leader.readBackup());
        leadersByName.put(namespace.getName(), leader);
      } catch (IOException _) {
        unreadNames.add(namespace.getName());
      }
    }
    if (cluster.isDirectoryServing() && unreadNames.containsAll(directory.listUnreadNamespaces())) {
      return;
    }
    try {
      reconcileRecords(
          new ReconciliationPlanner.Pass(
              BackupState.computeEpochFloor(
                  backups, directory.getEpochFloor(), !unreadNames.isEmpty()),
              /* isRecovery= */ true,
              unreadNames,
              DirectoryConfiguration.getDefaultInstance()));
    } catch (IOException _) {
      // The next pass repeats every step.
    }
  }

  private void reconcileRecords(ReconciliationPlanner.Pass pass) throws IOException {
    Reconciliation.Builder record =
        Reconciliation.newBuilder()
            .setHistoryId(cluster.getDirectoryHistoryId())
            .setEpochFloor(pass.epochFloor())
            .addAllUnreadNamespaces(pass.unreadNamespaces());
    executeCommand(DirectoryCommand.newBuilder().setRecordReconciliation(record));
    for (Leader leader : leadersByName.values()) {
      leader.executeCommand(createBackup(directory));
    }
    Map<String, ReconciliationPlanner> plannersById = new TreeMap<>();
    for (ResourceRecord listed : cluster.readDirectory(Queries.ALL_RESOURCES).getResourcesList()) {
      plannersById.put(listed.getId(), new ReconciliationPlanner(listed.getId(), listed, pass));
    }
    for (Leader leader : leadersByName.values()) {
      for (CopyRecord copy : leader.listCopies(other -> other.getState() != CopyState.DELETED)) {
        plannersById
            .computeIfAbsent(
                copy.getId().getResourceId(),
                id -> new ReconciliationPlanner(id, ResourceRecord.getDefaultInstance(), pass))
            .addExistingCopy(leader.namespace().getName(), copy);
      }
    }
    for (ReconciliationPlanner planner : plannersById.values()) {
      for (Optional<Step.NamespaceStep> step = planner.planNext(/* dryRun= */ false);
          step.isPresent();
          step = planner.planNext(/* dryRun= */ false)) {
        planner.acceptRecord(step.get().namespace(), executeStep(step.get()));
      }
      Optional<DirectoryCommand.ReconcileResource> command = planner.createCommand();
      if (command.isPresent()) {
        executeCommand(DirectoryCommand.newBuilder().setReconcileResource(command.get()));
      }
    }
    executeCommand(
        DirectoryCommand.newBuilder().setRecordReconciliation(record.setIsComplete(true)));
  }

  private CopyRecord executeStep(Step.NamespaceStep step) throws IOException {
    if (step instanceof Step.ReadCopy(String name, var id)) {
      return leadersByName.containsKey(name)
          ? calls.callGroup(
              name, respond -> respond.accept(cluster.getNamespace(name).getLog().getRecord(id)))
          : CopyRecord.newBuilder().setId(id).build();
    }
    return new Leader(calls, cluster.getNamespace(step.namespace()))
        .executeCommand(((Step.Execute) step).command());
  }

  private void executeCommand(DirectoryCommand.Builder command) throws IOException {
    String rejection =
        calls.awaitReply(
            (onReply, _) ->
                onReply.accept(cluster.applyDirectoryCommand(command.build()).getRejection()));
    InvariantViolation.checkInvariant(
        rejection.isEmpty(), "the directory rejected a pass: " + rejection, command);
  }
}
