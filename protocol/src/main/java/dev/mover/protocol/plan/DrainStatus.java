package dev.mover.protocol.plan;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How far the namespace of a drain is from being switched off. The API serializes this record, and
 * the command line and the console display it.
 *
 * @param staysInUse the namespace keeps resources or accepts new ones, so it will not become EMPTY
 * @param nextCommand the command line for the operator's next step, if there is one
 * @param resourceCount the resources in the namespace, also those outside a partial drain
 * @param resourceBytes the size of one replica of them; null if unknown
 * @param oldCopyCount the copies that await deletion, without the diverged ones
 * @param oldCopyBytes the size of one replica of the old and diverged copies; null if unknown
 */
public record DrainStatus(
    Verdict verdict,
    boolean safeToSwitchOff,
    boolean staysInUse,
    String summary,
    @Nullable String nextCommand,
    long resourceCount,
    @Nullable Long resourceBytes,
    long oldCopyCount,
    long divergedCount,
    @Nullable Long oldCopyBytes,
    List<Blocker> blockers) {

  public enum Verdict {
    /** Resources are leaving. */
    MOVING,
    /** Only old copies remain, and time or a sweep removes them. */
    RECLAIMING,
    /** An operator must act. */
    BLOCKED,
    /** The namespace keeps resources or accepts new ones, as after a partial drain. */
    IN_USE,
    /** The log and every member's disk hold no copy, and none can arrive. */
    EMPTY
  }
}
