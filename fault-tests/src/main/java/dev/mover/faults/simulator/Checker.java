package dev.mover.faults.simulator;

import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.DirectoryResult;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.WriteRequest;

/** Observes every entry of every log, and every answer to a client. */
interface Checker {
  void recordRequest(WriteRequest request);

  /** Returns the lowest version that a read which begins now may return. */
  long getCommittedVersion(String resourceId);

  /** Takes an accepted entry of a namespace's log, with the copy's state after it. */
  void checkEntry(NamespaceCommand command, CopyRecord record, CopyFiles files);

  void checkDirectoryResult(DirectoryResult result);

  void checkAcknowledged(String resourceId, WriteRequest request);

  /** Takes a write whose client was told that it is not applied and never will be. */
  void checkRefused(String resourceId, WriteRequest request);
}
