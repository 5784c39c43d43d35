package dev.mover.git.fetch;

import dev.mover.git.pack.ObjectReader;
import dev.mover.git.pack.ReachabilityLookup;
import dev.mover.storage.spi.ProgressListener;
import java.io.IOException;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/** Supplies the reachability index of one repository. Both methods use the reader's memory. */
public interface ReachabilitySource {
  /** Returns the existing index, or null. */
  @Nullable ReachabilityLookup findIndex(ObjectReader reader) throws IOException;

  /** Returns an index of the commit {@code head}, or null if the repository is too small. */
  @Nullable ReachabilityLookup updateIndex(
      ObjectId head, ObjectReader reader, ProgressListener listener) throws IOException;
}
