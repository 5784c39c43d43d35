package dev.mover.git.pack;

import dev.mover.git.pack.io.ByteCursor;
import dev.mover.git.pack.io.ByteSource;
import java.io.IOException;
import org.eclipse.jgit.lib.AnyObjectId;

/** What decoding needs from a pack, which may not have an index yet. */
public interface PackData {
  int HEADER_BYTES = 12;
  int TRAILER_BYTES = 20;

  ByteSource getData();

  /** Returns the key under which a reader caches this pack's decoded entries. */
  default long getCacheKey() {
    return getData().getId();
  }

  /** Returns the offset of the entry for {@code id}, or -1. */
  long findOffset(AnyObjectId id, ByteCursor indexCursor) throws IOException;
}
