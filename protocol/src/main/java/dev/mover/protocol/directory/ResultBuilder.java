package dev.mover.protocol.directory;

import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DirectoryResult;

/** Adds the current values of the records that a command names to the command's outcome. */
final class ResultBuilder {
  private final DirectoryTables tables;
  private final DirectoryResult.Builder result;

  ResultBuilder(DirectoryTables tables, DirectoryResult outcome) {
    this.tables = tables;
    this.result = outcome.toBuilder();
  }

  DirectoryResult build(DirectoryCommand command) {
    switch (command.getOperationCase()) {
      case RESERVE_NAME -> {
        addResource(command.getReserveName().getResourceId());
        tables
            .namespaces
            .find(result.getResource().getRoute().getNamespace())
            .ifPresent(namespace -> result.setHistoryNumber(namespace.getHistoryNumber()));
      }
      case COMMIT_CREATE -> addResource(command.getCommitCreate().getResourceId());
      case ABORT_CREATE -> addResource(command.getAbortCreate().getResourceId());
      case SET_CLOSED -> {
        addResource(command.getSetClosed().getResourceId());
        result.setEpochFloor(tables.getEpochFloor());
      }
      case RENEW_LEASE -> addResource(command.getRenewLease().getResourceId());
      case SET_VOLUME_SIZE -> addResource(command.getSetVolumeSize().getResourceId());
      case BEGIN_RENAME -> addResource(command.getBeginRename().getResourceId());
      case COMMIT_RENAME -> addResource(command.getCommitRename().getResourceId());
      case RECORD_DELETED -> addResource(command.getRecordDeleted().getCopy().getResourceId());
      case RECORD_DIVERGED -> addResource(command.getRecordDiverged().getCopy().getResourceId());
      case RELIST_COPY -> addMove(command.getRelistCopy().getMoveId());
      case BEGIN_MOVE -> {
        tables.moves.find(command.getBeginMove().getMoveId()).ifPresent(result::setMove);
        addResource(command.getBeginMove().getResourceId());
        addDrain(command.getBeginMove().getDrainId());
      }
      case UPDATE_MOVE -> addMove(command.getUpdateMove().getMoveId());
      case RELEASE_MOVE -> addMove(command.getReleaseMove().getMoveId());
      case CANCEL_MOVE -> addMove(command.getCancelMove().getMoveId());
      case COMMIT_MOVE -> addMove(command.getCommitMove().getMoveId());
      case RECORD_RETIRED -> addMove(command.getRecordRetired().getMoveId());
      case ABORT_MOVE -> addMove(command.getAbortMove().getMoveId());
      case START_DRAIN -> addNamespace(command.getStartDrain().getNamespace());
      case UPDATE_DRAIN -> addNamespace(command.getUpdateDrain().getNamespace());
      case FAIL_DRAIN_RESOURCE -> addDrain(command.getFailDrainResource().getDrainId());
      case REGISTER_NAMESPACE -> addNamespace(command.getRegisterNamespace().getNamespace());
      case CONFIRM_DRAIN -> addNamespace(command.getConfirmDrain().getNamespace());
      case BEGIN_REMOVAL -> addNamespace(command.getBeginRemoval().getNamespace());
      case SUSPEND_NAMESPACE -> addNamespace(command.getSuspendNamespace().getNamespace());
      case DECLARE_LOST -> addNamespace(command.getDeclareLost().getNamespace());
      case FINISH_REMOVAL -> addNamespace(command.getFinishRemoval().getNamespace());
      case RECOVER_RESOURCE -> addMove(command.getRecoverResource().getMoveId());
      case DROP_LOST_COPIES -> addResource(command.getDropLostCopies().getResourceId());
      case SET_NAMESPACE_STATE -> addNamespace(command.getSetNamespaceState().getNamespace());
      case RECONCILE_RESOURCE -> addResource(command.getReconcileResource().getResource().getId());
      case ADD_SSH_KEY ->
          tables.sshKeys.find(command.getAddSshKey().getFingerprint()).ifPresent(result::setSshKey);
      case BEGIN_REBUILD,
          START_PLAN,
          SET_PLACEMENT_RULE,
          LABEL_NAMESPACE,
          BEGIN_REPLACEMENT,
          END_REPLACEMENT,
          FORGET_NODE,
          FINISH_REBUILD,
          RECORD_RECONCILIATION,
          ROTATE_NAMES,
          REGISTER_GATEWAY,
          REMOVE_GATEWAY,
          REVOKE_TOKEN,
          MERGE_SSH_KEY,
          RECORD_EVENT,
          RECORD_SWEEP,
          INITIALIZE,
          OPERATION_NOT_SET -> {}
    }
    return result.build();
  }

  private void addResource(String id) {
    tables.resources.find(id).ifPresent(result::setResource);
  }

  private void addMove(String id) {
    tables
        .moves
        .find(id)
        .ifPresent(
            move -> {
              result.setMove(move);
              addResource(move.getResourceId());
              addDrain(move.getDrainId());
            });
  }

  private void addDrain(String id) {
    tables
        .drainNamespaces
        .find(id)
        .map(tables.drains::get)
        .filter(drain -> drain.getId().equals(id))
        .ifPresent(result::setDrain);
  }

  private void addNamespace(String name) {
    tables.namespaces.find(name).ifPresent(result::setNamespace);
    tables.drains.find(name).ifPresent(result::setDrain);
  }
}
