package dev.mover.git.refs;

import dev.mover.runtime.RandomIds;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Writes the leaves of a large table, which has no packed-refs file yet, to an unlinked file. */
public final class SpoolingRefPager extends RefPager {
  private final Path directory;
  private @Nullable RefPageFile file;
  private long residentBytes;
  private long fileBytes;

  public SpoolingRefPager(Path directory) {
    this.directory = directory;
  }

  @Override
  RefBlock pageLeaf(RefLeaf leaf) {
    if (residentBytes < MIN_PAGED_BYTES) {
      residentBytes += leaf.getHeapBytes();
      return leaf;
    }
    try {
      ByteArrayOutputStream lines = new ByteArrayOutputStream((int) leaf.getContentBytes());
      new RefRange(leaf, leaf, 0, leaf.getRefCount()).writeTextLines(lines);
      byte[] text = lines.toByteArray();
      if (file == null) {
        Path path = Files.createDirectories(directory).resolve(RandomIds.generateId() + ".tmp");
        file = new RefPageFile(path, new RandomAccessFile(path.toFile(), "rw"), path);
        Files.delete(path);
      }
      file.writeAt(fileBytes, text);
      CRC32C checksum = new CRC32C();
      checksum.update(text);
      RefPage page = new RefPage(leaf, file, fileBytes, text.length, (int) checksum.getValue());
      fileBytes += text.length;
      return page;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  @Nullable RefPageFile getFile() {
    return file;
  }
}
