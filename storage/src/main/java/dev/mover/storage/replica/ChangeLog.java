package dev.mover.storage.replica;

import dev.mover.protocol.Change;
import dev.mover.protocol.CopyId;
import java.io.IOException;

/** The committed changes that this member's log holds above its checkpoint. */
@FunctionalInterface
public interface ChangeLog {
  /** Receives changes in log order. */
  @FunctionalInterface
  interface ChangeConsumer {
    void acceptChange(Change change) throws IOException;
  }

  /** Reads the whole log to find the changes of one copy. */
  void readChanges(CopyId id, ChangeConsumer consumer) throws IOException;

  /** Makes a follower apply the committed changes without the usual delay. Does not block. */
  default void requestCommits() {}

  /**
   * Makes the applied entries durable here. A leader applies one that its followers have synced.
   */
  default void flushAppliedEntries() {}
}
