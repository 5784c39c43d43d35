package dev.mover.directory;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.protocol.BackupReport;
import dev.mover.protocol.DirectoryBatch;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DirectoryResults;
import dev.mover.protocol.RebuildReport;
import dev.mover.protocol.RebuildRequest;
import dev.mover.protocol.SshKey;
import dev.mover.protocol.directory.DirectoryCommands;
import dev.mover.runtime.concurrent.PeriodicTask;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Runs the backup to the namespaces and the rebuild from them, while this member leads. */
final class BackupService implements Closeable {
  private static final Duration INTERVAL = Duration.ofSeconds(1);
  private static final Duration RECOVERY_INTERVAL = Duration.ofMillis(250);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private final LocalDirectory directory;
  private final BackupReplicator replicator;
  private final PeriodicTask backupTask;
  private final PeriodicTask backfillTask;
  private final PeriodicTask recoveryTask;

  BackupService(LocalDirectory directory) {
    this.directory = directory;
    replicator = new BackupReplicator(directory);
    backupTask = PeriodicTask.start("backup", INTERVAL, INTERVAL, replicator::updateBackups);
    backfillTask =
        PeriodicTask.start(
            "name-backfill", INTERVAL, INTERVAL, new NameBackfill(directory)::backfillNames);
    recoveryTask =
        PeriodicTask.start(
            "recovery", RECOVERY_INTERVAL, () -> DirectoryReconciler.continueRecovery(directory));
  }

  /**
   * Call before a committed batch is acknowledged. Returns when its revocations and SSH keys have a
   * backup, and the available namespaces have its placement policy, the gateways that it registers
   * and the moves that it releases or cancels.
   */
  void recordBatch(DirectoryBatch batch, DirectoryResults results) throws IOException {
    List<String> revokedTokenIds = new ArrayList<>();
    List<SshKey> sshKeys = new ArrayList<>();
    for (int index = 0; index < batch.getCommandsCount(); index++) {
      DirectoryCommand command = batch.getCommands(index);
      if (command.hasRevokeToken() && results.getResults(index).getRejection().isEmpty()) {
        revokedTokenIds.add(command.getRevokeToken().getTokenId());
      } else if (command.hasAddSshKey() && results.getResults(index).getRejection().isEmpty()) {
        sshKeys.add(results.getResults(index).getSshKey());
      } else if (DirectoryCommands.changesCoordinatorWork(command)) {
        backupTask.trigger();
      }
    }
    if (!revokedTokenIds.isEmpty()) {
      replicator.storeRevocations(revokedTokenIds);
    }
    if (!sshKeys.isEmpty()) {
      replicator.storeSshKeys(sshKeys);
    }
    if (batch.getCommandsList().stream()
        .anyMatch(
            command ->
                command.hasRegisterGateway()
                    || DirectoryCommands.changesPlacementPolicy(command)
                    || command.hasReleaseMove()
                    || command.hasCancelMove())) {
      replicator.updateBackups();
    }
  }

  BackupReport describeBackups() throws IOException {
    return replicator.describeBackups();
  }

  synchronized RebuildReport rebuildDirectory(RebuildRequest request) throws IOException {
    awaitFirstReport();
    return DirectoryReconciler.runRebuild(directory, request);
  }

  /** A directory that has just started empty learns of its loss from the next heartbeat. */
  private void awaitFirstReport() throws IOException {
    Stopwatch stopwatch = Stopwatch.createStarted();
    while (directory.store().read(state -> !state.hasNamespaces() && state.findLoss().isEmpty())
        && stopwatch.elapsed().compareTo(HeartbeatRegistry.HEARTBEAT_TTL) < 0) {
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
  }

  @Override
  public void close() {
    backupTask.close();
    backfillTask.close();
    recoveryTask.close();
  }
}
