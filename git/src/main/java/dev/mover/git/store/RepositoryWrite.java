package dev.mover.git.store;

import dev.mover.git.refs.RefState;
import dev.mover.storage.spi.PreparedWrite;
import dev.mover.storage.spi.WriteDecision;
import java.io.IOException;

/** A validated write to a repository. */
sealed interface RepositoryWrite extends PreparedWrite
    permits PreparedPush, PreparedImport, PreparedHeadUpdate {
  /** An upper bound on the fields of a change other than its ref updates and its pack. */
  int MAX_OVERHEAD_BYTES = 4096;

  /** A decision, and the refs once it is applied. */
  record Result(WriteDecision decision, RefState refState) {}

  Result decide(RefState current) throws IOException;

  default RefUpdateSize getUpdateSize() {
    return RefUpdateSize.ZERO;
  }

  /** Tells the write's client that its decision is waiting for memory. */
  default void reportProgress() throws IOException {}

  /** A write owns no files: payloads belong to the storage node once they are added. */
  @Override
  default void close() {}
}
