package dev.mover.volume.store;

import com.google.protobuf.ByteString;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The content of a chunk that changes have written and the files do not have yet.
 *
 * @param data empty for zeros
 * @param prefix the prefix of its hash
 * @param storedPrefix the hash prefix that the chunk had before the first of those changes, if the
 *     leader logged it
 * @param superseded what the earlier of those changes wrote
 */
record PendingChunk(
    ByteString data, long prefix, OptionalLong storedPrefix, @Nullable Prefixes superseded) {
  /** A list of hash prefixes. After a crash or a failed write, the files may hold any of them. */
  static final class Prefixes {
    private final long prefix;
    private final @Nullable Prefixes earlier;

    private Prefixes(long prefix, @Nullable Prefixes earlier) {
      this.prefix = prefix;
      this.earlier = earlier;
    }

    boolean containsPrefix(long otherPrefix) {
      for (Prefixes node = this; node != null; node = node.earlier) {
        if (node.prefix == otherPrefix) {
          return true;
        }
      }
      return false;
    }
  }

  boolean isZero() {
    return data.isEmpty();
  }

  /** Returns whether writing the chunk may allocate a block. */
  boolean mayAllocate() {
    return !isZero() && storedPrefix.orElse(0) == 0;
  }

  /** Returns whether the files may hold data with {@code actualPrefix} beside the stored hash. */
  boolean explainsPrefix(long actualPrefix, long storedHashPrefix) {
    return actualPrefix == storedPrefix.orElse(storedHashPrefix)
        || actualPrefix == prefix
        || (superseded != null && superseded.containsPrefix(actualPrefix));
  }

  /** Returns the chunk after {@code next} has overwritten it. */
  PendingChunk overwriteWith(PendingChunk next) {
    return new PendingChunk(next.data, next.prefix, storedPrefix, new Prefixes(prefix, superseded));
  }
}
