package dev.mover.storage.spi;

import com.google.protobuf.ByteString;
import dev.mover.protocol.Change;
import dev.mover.runtime.file.FileTree;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** The part of a {@link CopyStore} that compares its files with what it has written. */
public interface ReplicaChecks {
  /**
   * Recomputes the digest from the files on disk, using no cached content, and compares it with the
   * flushed digest.
   *
   * @param checkContent also check stored bytes that the digest does not cover, and read what is
   *     flushed from the device instead of the page cache
   * @throws CorruptCopyException on any difference; the message lists the first few
   */
  void verify(boolean checkContent) throws IOException;

  /**
   * Checks that no applied change has replaced data that the replica did not write. A store that
   * cannot leave such data in place saves it, because the copy may already be sealed. Also checks
   * that the replica holds no data of another program that {@link #verify} does not cover, which
   * only a deletion would lose.
   *
   * @throws CorruptCopyException if there is such data. In a sealed copy this is a divergence; a
   *     current one is intact
   */
  void verifyOverwrittenData() throws IOException;

  /**
   * Returns a collision-resistant hash of the refs, after comparing each with the files. Empty if
   * the digest is keyed, so that nobody can choose content that keeps it.
   */
  ByteString hashRefs() throws IOException;

  /**
   * Runs {@code verify(false)} and {@link #verifyOverwrittenData}, and returns {@link #hashRefs},
   * in one pass over the files.
   *
   * @param files the replica's directory, which the store then need not list
   * @param isVerified {@link #verify} has passed since the files were last written
   */
  ByteString verifyOldCopy(FileTree files, boolean isVerified) throws IOException;

  /**
   * Checks what checksums cannot show, such as the links between a repository's objects. It costs
   * far more CPU time than {@link #verify}.
   */
  void verifyStructure() throws IOException;

  /**
   * Returns empty if stored results prove what {@link #verifyStructure} would find in the flushed
   * files. Otherwise returns an id that only replicas with the same flushed content share.
   */
  Optional<ByteString> findUnwalkedContent() throws IOException;

  /**
   * Runs every check that can find damage. Only this may clear a finding of damage, or show that a
   * replica makes another one dispensable.
   */
  void verifyInFull() throws IOException;

  /**
   * Verifies a store that was just opened, except for what changes above its version were writing
   * at a crash.
   *
   * @param uncommittedChanges changes in this member's log that redo has not applied
   */
  void verifyBeforeRedo(List<Change> uncommittedChanges) throws IOException;
}
