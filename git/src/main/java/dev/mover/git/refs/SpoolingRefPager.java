package dev.mover.git.refs;

import com.google.common.io.CountingOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.eclipse.jgit.lib.Constants;

/**
 * Writes a table that is being received to a temporary file in the format of packed-refs. That file
 * holds the pages and later becomes packed-refs, so each ref is written once. The pages are
 * readable once the table is built.
 */
public final class SpoolingRefPager extends RefPager {
  private final Path path;
  private final OutputStream output;
  private final RefPageFile file;
  private final CRC32C checksum = new CRC32C();
  private final CountingOutputStream lines;

  /** Replaces a temporary file that an interrupted write left in {@code repositoryDirectory}. */
  public SpoolingRefPager(Path repositoryDirectory) throws IOException {
    path = Files.createDirectories(repositoryDirectory).resolve(PackedRefsFile.TEMPORARY_NAME);
    output = PackedRefsFile.openOutput(path);
    try {
      lines = new CountingOutputStream(new CheckedOutputStream(output, checksum));
      PackedRefsFile.writeHeader(lines);
      Object fileKey = Files.readAttributes(path, BasicFileAttributes.class).fileKey();
      file =
          new RefPageFile(
              path.resolveSibling(Constants.PACKED_REFS),
              new RandomAccessFile(path.toFile(), "r"),
              fileKey);
    } catch (IOException e) {
      output.close();
      throw e;
    }
  }

  /** Returns the temporary file, which the caller syncs and renames, or deletes. */
  public Path getPath() {
    return path;
  }

  /** Closes and deletes the temporary file. A table that was built becomes unreadable. */
  public void discardFile() throws IOException {
    try (output) {
      abort();
      Files.deleteIfExists(path);
    }
  }

  @Override
  RefBlock pageLeaf(RefLeaf leaf) {
    long offset = lines.getCount();
    checksum.reset();
    try {
      new RefRange(leaf, leaf, 0, leaf.getRefCount()).writeTextLines(lines);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    int sizeBytes = Math.toIntExact(lines.getCount() - offset);
    return new RefPage(leaf, file, offset, sizeBytes, (int) checksum.getValue());
  }

  @Override
  void finishFile(RefLeaf lastLeaf) {
    try (output) {
      new RefRange(lastLeaf, lastLeaf, 0, lastLeaf.getRefCount()).writeTextLines(output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  RefPageFile getFile() {
    return file;
  }
}
