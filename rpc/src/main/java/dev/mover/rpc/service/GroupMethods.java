package dev.mover.rpc.service;

import com.google.protobuf.Empty;
import com.google.protobuf.Int64Value;
import dev.mover.protocol.GroupStatus;
import dev.mover.protocol.MissingData;
import dev.mover.protocol.RemoveMemberRequest;
import dev.mover.protocol.ReplaceMemberRequest;
import dev.mover.rpc.RpcMethod;
import dev.mover.rpc.client.GroupClient;

/** The administrative calls that every storage and directory node serves. All are idempotent. */
public final class GroupMethods {
  /** The most items in a response to {@link #LIST_MISSING_DATA}. */
  public static final int MAX_MISSING_ITEM_COUNT = 1000;

  /** Returns the local view of any member. */
  public static final RpcMethod<Empty, GroupStatus> GET_STATUS = GroupClient.GET_STATUS;

  /**
   * Sent to the leader. Returns once the new node is a learner. When it has caught up and holds all
   * data, whichever member leads removes the old member and promotes the new one; poll {@link
   * #GET_STATUS}.
   */
  public static final RpcMethod<ReplaceMemberRequest, GroupStatus> REPLACE_MEMBER =
      new RpcMethod<>("group.replaceMember", ReplaceMemberRequest.parser(), GroupStatus.parser());

  /** Sent to any member, which first applies the log up to the given index. */
  public static final RpcMethod<Int64Value, MissingData> LIST_MISSING_DATA =
      new RpcMethod<>("group.listMissingData", Int64Value.parser(), MissingData.parser());

  /**
   * Sent to the leader. Refused if the remaining voters have no responsive majority, or lack data
   * while the member still responds.
   */
  public static final RpcMethod<RemoveMemberRequest, GroupStatus> REMOVE_MEMBER =
      new RpcMethod<>("group.removeMember", RemoveMemberRequest.parser(), GroupStatus.parser());

  /**
   * Sent to a RECOVERING member, which stops waiting for unreachable members. If its disk was
   * restored from an older state, the group can lose acknowledged writes.
   */
  public static final RpcMethod<Empty, GroupStatus> FORCE_RECOVERY =
      new RpcMethod<>("group.forceRecovery", Empty.parser(), GroupStatus.parser());

  private GroupMethods() {}
}
