package dev.mover.runtime.file;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.CharMatcher;
import dev.mover.runtime.file.FileTree.Entry;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.net.URI;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * Lists directories with the status of their entries, and follows no symbolic link. The JDK needs
 * nine system calls for a listing instead of four, resolves each entry's whole path, and returns a
 * change time only in a map. Only the creating thread may use it.
 */
final class DirectoryReader implements AutoCloseable {
  private static final long BUFFER_BYTES = 2 << 10;

  // See getdents(2) and statx(2), whose structures are the same on every architecture.
  private static final long RECORD_LENGTH_OFFSET = 16;
  private static final long NAME_OFFSET = 19;
  private static final long MODE_OFFSET = 28;
  private static final long INODE_OFFSET = 32;
  private static final long SIZE_OFFSET = 40;
  private static final long CHANGE_TIME_OFFSET = 96;
  private static final long MODIFICATION_TIME_OFFSET = 112;

  private final Arena arena = Arena.ofConfined();
  private final MemorySegment status = arena.allocate(SystemCalls.STATX_BYTES, Long.BYTES);

  /** Returns empty if {@code root} has nothing at the relative {@code path}. */
  Optional<Entry> findEntry(Path root, Path path) throws IOException {
    return readEntry(
        SystemCalls.AT_FDCWD, SystemCalls.encodePath(root.resolve(path), arena), root, path);
  }

  /**
   * Returns the entries of the directory at the relative path {@code parent}, in the order of their
   * names. Omits one that is removed meanwhile.
   */
  List<Entry> listEntries(Path root, Path parent) throws IOException {
    Path directory = root.resolve(parent);
    int descriptor =
        SystemCalls.open(
            directory, SystemCalls.O_RDONLY | SystemCalls.O_DIRECTORY | SystemCalls.O_NOFOLLOW);
    if (descriptor == -SystemCalls.ENOENT) {
      throw new NoSuchFileException(directory.toString());
    }
    SystemCalls.checkResult(descriptor, directory);
    List<Entry> entries = new ArrayList<>();
    try (Arena bufferArena = Arena.ofConfined()) {
      MemorySegment buffer = bufferArena.allocate(BUFFER_BYTES, Long.BYTES);
      for (long length; (length = SystemCalls.readDirectory(descriptor, buffer)) != 0; ) {
        if (length == -SystemCalls.ENOENT) {
          // The directory has been removed since it was opened, so it was empty.
          break;
        }
        SystemCalls.checkResult(length, directory);
        for (long offset = 0; offset < length; ) {
          MemorySegment name = buffer.asSlice(offset + NAME_OFFSET);
          String text = name.getString(0, ISO_8859_1);
          if (!text.equals(".") && !text.equals("..")) {
            readEntry(descriptor, name, root, parent.resolve(decodeName(text)))
                .ifPresent(entries::add);
          }
          offset += buffer.get(JAVA_SHORT, offset + RECORD_LENGTH_OFFSET);
        }
      }
    } finally {
      SystemCalls.close(descriptor);
    }
    entries.sort(Comparator.comparing(Entry::path));
    return entries;
  }

  @Override
  public void close() {
    arena.close();
  }

  private Optional<Entry> readEntry(int descriptor, MemorySegment name, Path root, Path path)
      throws IOException {
    long result = SystemCalls.readLinkStatus(descriptor, name, status);
    if (result == -SystemCalls.ENOENT) {
      return Optional.empty();
    } else if (result < 0) {
      SystemCalls.checkResult(result, root.resolve(path));
    }
    return Optional.of(
        new Entry(
            path,
            Short.toUnsignedInt(status.get(JAVA_SHORT, MODE_OFFSET)),
            status.get(JAVA_LONG, INODE_OFFSET),
            status.get(JAVA_LONG, SIZE_OFFSET),
            getTime(MODIFICATION_TIME_OFFSET),
            getTime(CHANGE_TIME_OFFSET)));
  }

  /** A program may set a modification time beyond the range of an Instant. */
  private FileTime getTime(long offset) {
    long seconds =
        Math.clamp(
            status.get(JAVA_LONG, offset),
            Instant.MIN.getEpochSecond(),
            Instant.MAX.getEpochSecond());
    return FileTime.from(Instant.ofEpochSecond(seconds, status.get(JAVA_INT, offset + Long.BYTES)));
  }

  /** Each character of {@code name} is a byte. Only a URI gives a path any bytes in any locale. */
  private static Path decodeName(String name) {
    if (CharMatcher.ascii().matchesAllOf(name)) {
      return Path.of(name);
    }
    String encoded = HexFormat.of().withPrefix("%").formatHex(name.getBytes(ISO_8859_1));
    return Objects.requireNonNull(Path.of(URI.create("file:///" + encoded)).getFileName());
  }
}
