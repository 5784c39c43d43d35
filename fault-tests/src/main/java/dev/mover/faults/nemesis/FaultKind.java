package dev.mover.faults.nemesis;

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
  RESET_CONNECTIONS(1, Target.NETWORK);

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

  boolean requiresReplicatedLog() {
    return EnumSet.of(
            TORN_LOG_TAIL,
            WIPE_DISK,
            ROLL_BACK_DISK,
            LOSE_DISK_WHILE_PEER_LAGS,
            PARTITION_FROM_GROUP)
        .contains(this);
  }
}
