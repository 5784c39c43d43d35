package dev.mover.git.refs;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.zip.CRC32C;
import org.eclipse.jgit.lib.Constants;
import org.jspecify.annotations.Nullable;

/**
 * Pages the leaves whose lines it finds in packed-refs, which it reads once from start to end. It
 * compares every byte, so the table's content does not depend on what the file holds.
 */
public final class PackedRefsPager extends RefPager {
  private static final int NAME_OFFSET = Constants.OBJECT_ID_STRING_LENGTH + 1;
  private static final int BUFFER_BYTES = 64 << 10;

  private final @Nullable RefPageFile file;
  private final byte[] buffer;
  private long bufferOffset;
  private int bufferLimit;
  private int lineStart;
  private int lineEnd;

  private PackedRefsPager(@Nullable RefPageFile file) {
    this.file = file;
    buffer = new byte[file == null ? 0 : BUFFER_BYTES];
  }

  /** If packed-refs is small or missing, the pager leaves everything on the heap. */
  public static PackedRefsPager open(Path repositoryDirectory) throws IOException {
    Path path = repositoryDirectory.resolve(Constants.PACKED_REFS);
    Object fileKey = findKeyIfLarge(path);
    try {
      return new PackedRefsPager(
          fileKey == null
              ? null
              : new RefPageFile(path, new RandomAccessFile(path.toFile(), "r"), fileKey));
    } catch (FileNotFoundException e) {
      return new PackedRefsPager(null);
    }
  }

  /** Returns whether {@code refs} would have pages in another file than it has now. */
  public static boolean isOutdated(RefTable refs, Path repositoryDirectory) throws IOException {
    RefPageFile current = refs.getPageFile();
    if (current == null && refs.getContentBytes() < MIN_PAGED_BYTES) {
      return false;
    }
    Object fileKey = findKeyIfLarge(repositoryDirectory.resolve(Constants.PACKED_REFS));
    return current == null ? fileKey != null : !current.getFileKey().equals(fileKey);
  }

  @Override
  RefBlock pageLeaf(RefLeaf leaf) {
    if (file == null) {
      return leaf;
    }
    while (loadLine(file) && (isAnnotation() || leaf.compareFirstName(getName()) > 0)) {
      lineStart = lineEnd;
    }
    long startOffset = bufferOffset + lineStart;
    CRC32C checksum = new CRC32C();
    for (int index = 0; index < leaf.getRefCount(); lineStart = lineEnd) {
      if (!loadLine(file)
          || (buffer[lineStart] != '^' && !leaf.hasTextLine(index++, buffer, lineStart, lineEnd))) {
        return leaf;
      }
      checksum.update(buffer, lineStart, lineEnd - lineStart);
    }
    int sizeBytes = Math.toIntExact(bufferOffset + lineStart - startOffset);
    return new RefPage(leaf, file, startOffset, sizeBytes, (int) checksum.getValue());
  }

  @Override
  @Nullable RefPageFile getFile() {
    return file;
  }

  private static @Nullable Object findKeyIfLarge(Path path) throws IOException {
    try {
      BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
      return attributes.size() < MIN_PAGED_BYTES ? null : attributes.fileKey();
    } catch (NoSuchFileException e) {
      return null;
    }
  }

  /** Returns true for the header, a peeled value or a line that is too short for a ref. */
  private boolean isAnnotation() {
    return buffer[lineStart] == '#' || lineEnd - lineStart <= NAME_OFFSET + 1;
  }

  private String getName() {
    int nameStart = lineStart + NAME_OFFSET;
    return new String(buffer, nameStart, lineEnd - 1 - nameStart, ISO_8859_1);
  }

  /** Finds the end of the current line. Returns false at the file's end or an overlong line. */
  private boolean loadLine(RefPageFile source) {
    if (lineEnd > lineStart || findLineEnd()) {
      return true;
    }
    bufferOffset += lineStart;
    lineStart = 0;
    lineEnd = 0;
    try {
      bufferLimit = source.readAt(bufferOffset, buffer, 0, buffer.length);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return findLineEnd();
  }

  private boolean findLineEnd() {
    for (int index = lineStart; index < bufferLimit; index++) {
      if (buffer[index] == '\n') {
        lineEnd = index + 1;
        return true;
      }
    }
    return false;
  }
}
