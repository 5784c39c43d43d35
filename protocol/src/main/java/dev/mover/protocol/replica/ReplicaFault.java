package dev.mover.protocol.replica;

import dev.mover.protocol.CopyRecord;

/**
 * What is wrong with a replica.
 *
 * @param foundBeforeSeal it is known to precede Seal. The record that a member has reached does not
 *     show that, because the member may be cut off or behind
 */
public record ReplicaFault(Kind kind, String detail, boolean foundBeforeSeal) {
  /** In order of severity. */
  public enum Kind {
    /**
     * Some stored data is corrupt. The store still applies changes, and refuses to serve that data.
     */
    DAMAGED,
    /** The replica is absent, or lacks changes that this member no longer has. */
    INCOMPLETE,
    /** Corruption or another failure stops the store from opening, applying or flushing. */
    UNREADABLE
  }

  /** Returns whether the fault is evidence that an old copy diverged, which is never repaired. */
  boolean isDivergence(CopyRecord record) {
    return isCorruption() && record.hasSuccessor() && !foundBeforeSeal;
  }

  public boolean isCorruption() {
    return kind != Kind.INCOMPLETE;
  }
}
