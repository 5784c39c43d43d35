package dev.mover.git.pack.verify;

import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;

import dev.mover.git.pack.EntryHeader;
import dev.mover.git.pack.io.ByteCursor;
import dev.mover.git.pack.io.ByteSource;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.zip.Inflater;
import org.eclipse.jgit.internal.storage.file.PackIndex;

/** Searches the small blobs of a pack that git wrote, in file order and without a traversal. */
public final class SmallBlobScan {
  private SmallBlobScan() {}

  /** Returns whether a blob that is below {@code limitBytes} and not a delta has a match. */
  public static boolean containsMatch(
      Path packFile, Path indexFile, int limitBytes, Predicate<byte[]> contentMatcher)
      throws IOException {
    LongStream.Builder offsets = LongStream.builder();
    PackIndex.open(indexFile.toFile()).forEach(entry -> offsets.add(entry.getOffset()));
    ByteCursor cursor = new ByteCursor();
    ByteSource data = ByteSource.openFile(packFile);
    try (Inflater inflater = new Inflater()) {
      for (long offset : offsets.build().sorted().toArray()) {
        EntryHeader header = EntryHeader.read(cursor, data, offset);
        if (header.type() == OBJ_BLOB && header.sizeBytes() < limitBytes) {
          byte[] content = new byte[(int) header.sizeBytes()];
          inflater.reset();
          cursor.inflate(inflater, content, content.length);
          if (contentMatcher.test(content)) {
            return true;
          }
        }
      }
      return false;
    } finally {
      data.release();
    }
  }
}
