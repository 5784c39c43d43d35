package dev.mover.git.pack;

import dev.mover.git.pack.io.ByteCursor;
import java.io.IOException;
import org.eclipse.jgit.lib.AnyObjectId;
import org.eclipse.jgit.lib.ObjectId;

/**
 * A Bloom filter of two bytes per object. Ids are hashes already, so their own bits select one word
 * and four bits in it, and a query costs one memory access.
 */
final class ObjectIdFilter {
  private static final int OBJECTS_PER_WORD = 4;

  private final long[] words;

  ObjectIdFilter(Pack pack) throws IOException {
    words = new long[pack.getObjectCount() / OBJECTS_PER_WORD + 1];
    ByteCursor cursor = new ByteCursor();
    for (int position = 0; position < pack.getObjectCount(); position++) {
      ObjectId id = pack.getId(position, cursor);
      words[getWordIndex(id)] |= getMask(id);
    }
  }

  boolean mightContain(AnyObjectId id) {
    return (~words[getWordIndex(id)] & getMask(id)) == 0;
  }

  /** JGit's hash code is bytes 4 to 7 of the id. */
  private int getWordIndex(AnyObjectId id) {
    return (int) ((Integer.toUnsignedLong(id.hashCode()) * words.length) >>> Integer.SIZE);
  }

  private static long getMask(AnyObjectId id) {
    return (1L << id.getByte(0))
        | (1L << id.getByte(1))
        | (1L << id.getByte(2))
        | (1L << id.getByte(3));
  }
}
