package dev.mover.storage.spi;

import com.google.common.hash.Hasher;
import com.google.protobuf.ByteString;
import dev.mover.protocol.DivergedEntry;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.Optional;

/** Read-only access to a replica whose files may have been changed in any way. */
public interface DivergedReplica {
  /** Receives the entries of a listing. */
  @FunctionalInterface
  interface EntryConsumer {
    void acceptEntry(DivergedEntry entry) throws IOException;
  }

  /** Adds the content of one regular file of the replica to {@code hasher}. */
  void hashFile(Path file, Hasher hasher) throws IOException;

  /** Lists every ref of a repository, or the byte ranges of a volume that the log did not write. */
  void listEntries(EntryConsumer consumer) throws IOException;

  /**
   * Writes the content that saving the replica needs. The kind of resource defines the encoding.
   */
  void exportContent(OutputStream output) throws IOException;

  /**
   * Like {@link #exportContent}, for a current copy that may have dropped content of this one.
   * {@code selection} says what it has, and what is to be saved.
   */
  void exportSelection(ByteString selection, OutputStream output) throws IOException;

  /**
   * Serves the content that had the {@code sealed} digest. Returns empty if that cannot be derived
   * from the files, or if the kind of resource serves it from its modified store.
   */
  Optional<CopySnapshot> openSealedSnapshot(VersionedDigest sealed) throws IOException;
}
