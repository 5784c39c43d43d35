package dev.mover.rpc.service;

import dev.mover.protocol.GroupStatus;

/** Queries on a member's {@link GroupStatus}. */
public final class GroupStatuses {
  private GroupStatuses() {}

  /**
   * Returns whether the node is ready as operators see it. A READY learner may still lack copies.
   */
  public static boolean isReadyVoter(GroupStatus status) {
    return status.getPhase() == GroupStatus.Phase.READY
        && !status.getDamaged()
        && status.getMembersList().stream()
            .anyMatch(member -> member.getVoter() && member.getDiskId().equals(status.getDiskId()));
  }
}
