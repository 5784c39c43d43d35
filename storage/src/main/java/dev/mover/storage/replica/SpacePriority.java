package dev.mover.storage.replica;

/** How far a use of disk space may take the free space down. The lowest priority is first. */
public enum SpacePriority {
  /**
   * Clients' writes, inbound moves, merges and saved data. They leave {@code
   * storage.reservedSpace}, and what pending flushes will allocate.
   */
  CONTENT,

  /** What a follower receives from its group. It leaves half of the reserve, 256 MiB at most. */
  REPLICATION,

  /** Flushes and checkpoints, which let the log shrink. They leave a quarter of that. */
  FLUSH,

  /** The few files that a read or a deletion needs, and entries that the majority waits for. */
  LAST_RESORT
}
