package dev.mover.faults.nemesis;

import dev.mover.protocol.NamespaceCommand;
import dev.mover.runtime.config.NodeRole;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.Stream;

/** The names of the failpoints that the workload can reach. */
final class FailpointCatalog {
  private static final List<String> LOG_POINTS = List.of("log.apply", "log.sync");
  private static final List<String> STORAGE_POINTS =
      List.of(
          "storage.admitRead",
          "storage.read",
          "storage.activateSuccessor",
          "storage.prepareDestination",
          "storage.closeGate",
          "storage.receiveRemainder",
          "storage.admitWrite",
          "storage.fetchPayload",
          "storage.installCheckpoint",
          "storage.writeCheckpoint",
          "storage.beforeRecheck",
          "storage.compareStamp",
          "storage.beforeUnlink",
          "storage.flush",
          "storage.optionalFlush",
          "storage.verifyReplica",
          "storage.beforeRestore",
          "storage.afterRestore",
          "storage.serveSnapshot",
          "storage.relayPiece",
          "git.initialize.synced",
          "git.refs.packed",
          "git.repack.flushed",
          "git.repack.deleted",
          "git.commit.packsSynced",
          "git.commit.recorded",
          "git.commit.refsWritten",
          "git.restore.packsReceived");
  private static final List<String> COORDINATOR_STEPS =
      List.of(
          "Pin",
          "Stage",
          "TransferRound",
          "Pause",
          "AppendRemainder",
          "Resume",
          "Seal",
          "Activate",
          "Retire",
          "Abort",
          "Discard",
          "Inspect",
          "Quarantine",
          "Reclaim",
          "Purge",
          "Reconcile",
          "ReadCopy",
          "UpdateMove",
          "CommitMove",
          "RecordRetired",
          "AbortMove",
          "RecordDeleted");
  private static final List<String> GATEWAY_STEPS =
      List.of(
          "after-credential",
          "before-send",
          "after-write",
          "before-activate",
          "after-activate",
          "after-reserve",
          "after-create");
  private static final List<String> DIRECTORY_COMMANDS =
      List.of(
          "RESERVE_NAME",
          "COMMIT_CREATE",
          "SET_CLOSED",
          "BEGIN_MOVE",
          "UPDATE_MOVE",
          "RELEASE_MOVE",
          "CANCEL_MOVE",
          "COMMIT_MOVE",
          "RECORD_RETIRED",
          "ABORT_MOVE",
          "RECORD_DELETED",
          "START_DRAIN",
          "UPDATE_DRAIN",
          "RECORD_SWEEP");

  private FailpointCatalog() {}

  static List<String> listFailpoints(NodeRole role) {
    return switch (role) {
      case GATEWAY -> combineNames(List.of("gateway."), GATEWAY_STEPS);
      case DIRECTORY ->
          Stream.concat(
                  LOG_POINTS.stream(),
                  combineNames(
                      List.of("directory.beforePropose.", "directory.afterCommit."),
                      DIRECTORY_COMMANDS)
                      .stream())
              .toList();
      case COORDINATOR ->
          combineNames(List.of("coordinator.before.", "coordinator.after."), COORDINATOR_STEPS);
      case STORAGE ->
          Stream.of(
                  LOG_POINTS,
                  STORAGE_POINTS,
                  combineNames(
                      List.of("storage.beforePropose.", "storage.apply.", "storage.afterCommit."),
                      listCommands()))
              .flatMap(List::stream)
              .toList();
    };
  }

  /** Omits the commands that require a DIVERGED copy, a lost namespace or a rebuilt group. */
  private static List<String> listCommands() {
    return EnumSet.complementOf(
            EnumSet.of(
                NamespaceCommand.OperationCase.FAST_FORWARD,
                NamespaceCommand.OperationCase.SET_RECOVERY_FENCE,
                NamespaceCommand.OperationCase.MARK_CLOSED_BEFORE_RECOVERY,
                NamespaceCommand.OperationCase.RECORD_SEAL_CHECK,
                NamespaceCommand.OperationCase.RESOLVE,
                NamespaceCommand.OperationCase.KEEP_REPLICA,
                NamespaceCommand.OperationCase.OPERATION_NOT_SET))
        .stream()
        .map(Enum::name)
        .toList();
  }

  private static List<String> combineNames(List<String> prefixes, List<String> suffixes) {
    return prefixes.stream().flatMap(prefix -> suffixes.stream().map(prefix::concat)).toList();
  }
}
