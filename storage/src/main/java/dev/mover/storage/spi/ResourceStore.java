package dev.mover.storage.spi;

import dev.mover.protocol.ResourceKind;
import dev.mover.protocol.ResourceSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * The on-disk format of one kind of resource. Each replica of a copy lives in a directory of its
 * own, and at most one {@link CopyStore} or restore uses a directory at a time. The storage node
 * renames and deletes a directory only while it is closed.
 */
public interface ResourceStore extends ReplicaRestorer {
  ResourceKind getKind();

  /**
   * Returns an empty replica at version 0, which is durable after its first {@link
   * CopyStore#flush}. {@code directory} is absent or holds the remains of an interrupted create.
   */
  CopyStore create(Path directory, ResourceSpec spec) throws IOException;

  /**
   * Opens a replica at its flushed version. Returns empty if the directory is absent, or a create
   * or restore left it incomplete.
   */
  Optional<CopyStore> open(Path directory, ResourceSpec spec) throws IOException;

  /**
   * Opens at version 0 the files that changes wrote after a {@link #create} and before its first
   * flush, if there are any. Redo then finds what another program has written to them.
   */
  Optional<CopyStore> openUnflushed(Path directory, ResourceSpec spec) throws IOException;

  /**
   * Adds to a closed replica of any kind what earlier releases of this store did not write, and
   * returns the paths that the caller syncs.
   */
  List<Path> upgradeReplica(Path directory) throws IOException;

  /** Returns a reader of {@code directory} that trusts no file. A store may be open meanwhile. */
  DivergedReplica openDiverged(Path directory, ResourceSpec spec);
}
