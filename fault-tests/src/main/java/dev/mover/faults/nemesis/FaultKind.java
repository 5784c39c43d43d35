package dev.mover.faults.nemesis;

import dev.mover.runtime.config.NodeRole;
import java.util.EnumSet;

/** The faults that a {@link Nemesis} draws, with their relative frequencies. */
enum FaultKind {
  KILL(3, Target.NODE),
  KILL_GROUP(1, Target.NODE),
  TERMINATE(1, Target.NODE),
  FAILPOINT_HALT(12, Target.NODE),
  FAILPOINT_THROW(2, Target.NODE),
  CLOCK_RATE(1, Target.NODE),
  TORN_LOG_TAIL(2, Target.NODE),
  WIPE_DISK(2, Target.NODE),
  ROLL_BACK_DISK(2, Target.NODE),
  LOSE_DISK_WHILE_PEER_LAGS(3, Target.NODE),
  FAILPOINT_BLOCK(2, Target.NODE),
  SUSPEND(3, Target.NODE),
  CLOCK_STEP(1, Target.NODE),
  ISOLATE(2, Target.NETWORK),
  PARTITION_FROM_GROUP(2, Target.NETWORK),
  PARTIAL_PARTITION(2, Target.NETWORK),
  HOLD_OUTBOUND(1, Target.NETWORK),
  HOLD_INBOUND(1, Target.NETWORK),
  SLOW_LINKS(1, Target.NETWORK),
  RESET_CONNECTIONS(1, Target.NETWORK),
  CORRUPT_REPLICA(3, Target.NODE),
  RELAY_FAILURE(3, Target.NODE),
  REPLACE_NODE(1, Target.NODE),
  REBUILD_DIRECTORY(1, Target.NODE);

  /** What a fault acts on. */
  private enum Target {
    NODE,
    NETWORK
  }

  final int weight;
  private final Target target;

  FaultKind(int weight, Target target) {
    this.weight = weight;
    this.target = target;
  }

  boolean isNetworkFault() {
    return target == Target.NETWORK;
  }

  boolean isApplicable(NodeGroup group) {
    if (this == CORRUPT_REPLICA || this == RELAY_FAILURE) {
      return group.role() == NodeRole.STORAGE;
    }
    if (this == REBUILD_DIRECTORY) {
      return group.role() == NodeRole.DIRECTORY;
    }
    return group.hasReplicatedLog() || !requiresReplicatedLog();
  }

  boolean requiresReplicatedLog() {
    return EnumSet.of(
            TORN_LOG_TAIL,
            WIPE_DISK,
            ROLL_BACK_DISK,
            LOSE_DISK_WHILE_PEER_LAGS,
            PARTITION_FROM_GROUP,
            REPLACE_NODE)
        .contains(this);
  }
}
