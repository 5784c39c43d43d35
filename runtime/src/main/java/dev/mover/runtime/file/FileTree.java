package dev.mover.runtime.file;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * Everything below a directory, from one traversal that follows no symbolic link.
 *
 * @param entries in the order of their names, and each directory after its own entries
 */
public record FileTree(Path directory, List<Entry> entries) {
  private static final int TYPE_MASK = 0xf000;
  private static final int DIRECTORY_TYPE = 0x4000;
  private static final int REGULAR_FILE_TYPE = 0x8000;

  /** The result of {@code lstat} for {@code path}, which is relative to the traversed directory. */
  public record Entry(
      Path path,
      int mode,
      long inode,
      long sizeBytes,
      FileTime modificationTime,
      FileTime changeTime) {
    public boolean isDirectory() {
      return (mode & TYPE_MASK) == DIRECTORY_TYPE;
    }

    public boolean isRegularFile() {
      return (mode & TYPE_MASK) == REGULAR_FILE_TYPE;
    }
  }

  /**
   * Omits an entry that is removed during the traversal. If {@code directory} is a file or a
   * symbolic link, it is the only entry, with an empty path.
   */
  public static FileTree read(Path directory) throws IOException {
    List<Entry> entries = new ArrayList<>();
    Entry root =
        findEntry(directory, Path.of(""))
            .orElseThrow(() -> new NoSuchFileException(directory.toString()));
    if (root.isDirectory()) {
      addEntries(directory, root.path(), entries);
    } else {
      entries.add(root);
    }
    return new FileTree(directory, List.copyOf(entries));
  }

  /** Returns this tree after a rename of its directory. */
  public FileTree withDirectory(Path renamed) {
    return new FileTree(renamed, entries);
  }

  public Path getPath(Entry entry) {
    return directory.resolve(entry.path());
  }

  /** Returns whether the file has been neither replaced nor written. A new link changes nothing. */
  boolean isUnchanged(Entry entry) throws IOException {
    return findEntry(directory, entry.path())
        .filter(
            current ->
                current.inode() == entry.inode()
                    && current.modificationTime().equals(entry.modificationTime()))
        .isPresent();
  }

  /** Returns empty if {@code directory} has nothing at the relative {@code path}. */
  private static Optional<Entry> findEntry(Path directory, Path path) throws IOException {
    Map<String, Object> attributes;
    try {
      attributes =
          Files.readAttributes(
              directory.resolve(path),
              "unix:mode,ino,size,lastModifiedTime,ctime",
              LinkOption.NOFOLLOW_LINKS);
    } catch (NoSuchFileException e) {
      return Optional.empty();
    }
    return Optional.of(
        new Entry(
            path,
            (int) Objects.requireNonNull(attributes.get("mode")),
            (long) Objects.requireNonNull(attributes.get("ino")),
            (long) Objects.requireNonNull(attributes.get("size")),
            (FileTime) Objects.requireNonNull(attributes.get("lastModifiedTime")),
            (FileTime) Objects.requireNonNull(attributes.get("ctime"))));
  }

  private static void addEntries(Path directory, Path parent, List<Entry> entries)
      throws IOException {
    for (Path child : MoreFiles.listFiles(directory.resolve(parent)).stream().sorted().toList()) {
      Entry entry = findEntry(directory, parent.resolve(child.getFileName())).orElse(null);
      if (entry != null) {
        if (entry.isDirectory()) {
          try {
            addEntries(directory, entry.path(), entries);
          } catch (NoSuchFileException e) {
            continue;
          }
        }
        entries.add(entry);
      }
    }
  }
}
