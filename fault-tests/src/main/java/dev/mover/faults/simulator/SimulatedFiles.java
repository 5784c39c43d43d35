package dev.mover.faults.simulator;

import static dev.mover.protocol.replica.ReplicaState.NO_VERSION;

import java.util.NavigableSet;
import java.util.TreeSet;

/** What survives a crash of one replica. Each write has data of its own, named by its version. */
final class SimulatedFiles {
  /** The flushed version, or NO_VERSION if the directory is absent or incomplete. */
  long version = NO_VERSION;

  boolean hasDirectory;

  /** Something other than the log wrote to this replica after its copy was sealed. */
  boolean isModified;

  final NavigableSet<Long> damagedWrites = new TreeSet<>();

  boolean isIntact() {
    return damagedWrites.isEmpty() && !isModified;
  }

  boolean holdsWrite(long writeVersion) {
    return writeVersion <= version && !damagedWrites.contains(writeVersion);
  }

  void overwriteFiles(long newVersion) {
    checkUnmodified();
    version = newVersion;
    hasDirectory = true;
    damagedWrites.clear();
  }

  void checkUnmodified() {
    InvariantViolation.checkInvariant(!isModified, "a modified old copy was overwritten", version);
  }
}
