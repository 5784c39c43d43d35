package dev.mover.protocol.recovery;

import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.ReadBackupResponse;
import java.io.IOException;
import java.util.List;
import java.util.Set;

/** The calls to another namespace. One that throws may have taken effect, or may do so later. */
public interface NamespaceLeader {
  /** Returns the copy's record after the command, whether or not its guard held. */
  CopyRecord executeCommand(NamespaceCommand command) throws IOException;

  /** Returns the records of these resources, tombstones included. */
  List<CopyRecord> findCopies(Set<String> resourceIds) throws IOException;

  ReadBackupResponse readBackup() throws IOException;
}
