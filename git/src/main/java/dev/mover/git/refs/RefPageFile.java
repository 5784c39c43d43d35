package dev.mover.git.refs;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Path;

/**
 * An open file of "ID NAME" lines that {@link RefPage}s refer to. It stays readable after it has
 * been replaced or unlinked, until its last user releases it. Thread-safe.
 */
final class RefPageFile {
  private final Path path;

  /** Not a channel, which an interrupt of one reader would close for all. */
  private final RandomAccessFile file;

  private final Object fileKey;
  private int userCount = 1;

  /** {@code fileKey} identifies the inode. */
  RefPageFile(Path path, RandomAccessFile file, Object fileKey) {
    this.path = path;
    this.file = file;
    this.fileKey = fileKey;
  }

  Object getFileKey() {
    return fileKey;
  }

  /** Returns the number of bytes read, which is below {@code length} only at the file's end. */
  synchronized int readAt(long position, byte[] target, int offset, int length) throws IOException {
    file.seek(position);
    int totalCount = 0;
    for (int count; totalCount < length; totalCount += count) {
      count = file.read(target, offset + totalCount, length - totalCount);
      if (count < 0) {
        break;
      }
    }
    return totalCount;
  }

  synchronized boolean tryRetain() {
    if (userCount == 0) {
      return false;
    }
    userCount++;
    return true;
  }

  synchronized void release() {
    if (--userCount == 0) {
      try {
        file.close();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  @Override
  public String toString() {
    return path.toString();
  }
}
