package dev.mover.protocol.directory;

import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.FeatureLevel;

/** Functions on directory commands. */
public final class DirectoryCommands {
  public static final int MAX_BATCH_SIZE = 10_000;

  private DirectoryCommands() {}

  /**
   * An entry of an earlier level is applied by the rules that were in force when it was written: it
   * reserves no former name, marks no move for the backup, and may begin a move out of a lost
   * namespace.
   */
  static boolean hasRevisedRules(DirectoryCommand command) {
    return command.getFeatureLevel() >= FeatureLevel.RELEASE_0_3;
  }

  /**
   * Returns whether {@code command} is a request whose delayed duplicate could act after a later
   * command. The others report permanent facts, or are fenced by the record that they create.
   */
  public static boolean needsRequestId(DirectoryCommand command) {
    return switch (command.getOperationCase()) {
      case BEGIN_MOVE -> command.getBeginMove().getDrainId().isEmpty();
      case START_DRAIN,
          START_PLAN,
          SET_PLACEMENT_RULE,
          LABEL_NAMESPACE,
          BEGIN_REPLACEMENT,
          END_REPLACEMENT,
          FORGET_NODE,
          BEGIN_RENAME,
          ROTATE_NAMES,
          RELIST_COPY,
          UPDATE_DRAIN,
          FAIL_DRAIN_RESOURCE,
          SET_NAMESPACE_STATE,
          CONFIRM_DRAIN,
          BEGIN_REMOVAL,
          SUSPEND_NAMESPACE,
          DECLARE_LOST,
          FINISH_REMOVAL,
          REMOVE_GATEWAY,
          ADD_SSH_KEY,
          RECORD_EVENT,
          RECORD_SWEEP ->
          true;
      case RESERVE_NAME,
          COMMIT_CREATE,
          ABORT_CREATE,
          SET_CLOSED,
          SET_VOLUME_SIZE,
          RENEW_LEASE,
          COMMIT_RENAME,
          UPDATE_MOVE,
          RELEASE_MOVE,
          CANCEL_MOVE,
          COMMIT_MOVE,
          RECORD_RETIRED,
          ABORT_MOVE,
          RECORD_DELETED,
          RECORD_DIVERGED,
          REGISTER_NAMESPACE,
          REGISTER_GATEWAY,
          RECOVER_RESOURCE,
          DROP_LOST_COPIES,
          REVOKE_TOKEN,
          MERGE_SSH_KEY,
          INITIALIZE,
          BEGIN_REBUILD,
          RECONCILE_RESOURCE,
          FINISH_REBUILD,
          RECORD_RECONCILIATION,
          OPERATION_NOT_SET ->
          false;
    };
  }

  /** Returns whether a member of version 0.3.0 would halt on {@code command}, or misapply it. */
  public static boolean needsUpgradedMembers(DirectoryCommand command) {
    return command.hasStartPlan()
        || command.hasBeginReplacement()
        || command.hasEndReplacement()
        || command.hasForgetNode()
        || command.hasRenewLease()
        || command.hasAddSshKey()
        || changesPlacementPolicy(command)
        || command.getUpdateDrain().hasWindow()
        || command.getUpdateDrain().getResetsRateBaseline();
  }

  public static boolean changesPlacementPolicy(DirectoryCommand command) {
    return command.hasSetPlacementRule() || command.hasLabelNamespace();
  }

  public static DirectoryCommand createGatewayRegistration(String nodeId) {
    return DirectoryCommand.newBuilder()
        .setRegisterGateway(DirectoryCommand.Gateway.newBuilder().setNodeId(nodeId))
        .build();
  }

  /** Returns whether {@code command} is an operator's request that a coordinator must act on. */
  public static boolean changesCoordinatorWork(DirectoryCommand command) {
    return (command.hasBeginMove() && command.getBeginMove().getDrainId().isEmpty())
        || !command.getReserveName().getForkSourceId().isEmpty()
        || command.hasReleaseMove()
        || command.hasCancelMove()
        || command.hasDeclareLost()
        || command.hasRecoverResource()
        || command.hasStartDrain()
        || command.hasStartPlan()
        || changesPlacementPolicy(command)
        || command.hasUpdateDrain()
        || command.hasFinishRebuild()
        || command.hasSetNamespaceState();
  }
}
