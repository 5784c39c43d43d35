package dev.mover.protocol.recovery;

import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.ListCopiesRequest;
import dev.mover.protocol.ListCopiesResponse;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.ReadBackupResponse;
import java.io.IOException;

/** The calls to another namespace. One that throws may have taken effect, or may do so later. */
public interface NamespaceLeader {
  /** Returns the copy's record after the command, whether or not its guard held. */
  CopyRecord executeCommand(NamespaceCommand command) throws IOException;

  ListCopiesResponse listCopies(ListCopiesRequest.Builder request) throws IOException;

  ReadBackupResponse readBackup() throws IOException;
}
