package dev.mover.runtime.file;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;

/**
 * Everything below a directory, from one traversal that follows no symbolic link.
 *
 * @param entries in the order of their names, and each directory after its own entries
 */
public record FileTree(Path directory, List<Entry> entries) {
  private static final int TYPE_MASK = 0xf000;
  private static final int DIRECTORY_TYPE = 0x4000;
  private static final int REGULAR_FILE_TYPE = 0x8000;
  private static final int SYMBOLIC_LINK_TYPE = 0xa000;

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

    /** Returns whether this is a symbolic link at the traversed directory's own path. */
    public boolean isRootLink() {
      return (mode & TYPE_MASK) == SYMBOLIC_LINK_TYPE && path.toString().isEmpty();
    }
  }

  /**
   * Omits an entry that is removed during the traversal. If {@code directory} is a file or a
   * symbolic link, it is the only entry, with an empty path.
   */
  public static FileTree read(Path directory) throws IOException {
    List<Entry> entries = new ArrayList<>();
    try (DirectoryReader reader = new DirectoryReader()) {
      Entry root =
          reader
              .findEntry(directory, Path.of(""))
              .orElseThrow(() -> new NoSuchFileException(directory.toString()));
      if (root.isDirectory()) {
        addEntries(reader, directory, root.path(), entries);
      } else {
        entries.add(root);
      }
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
    try (DirectoryReader reader = new DirectoryReader()) {
      return reader
          .findEntry(directory, entry.path())
          .filter(
              current ->
                  current.inode() == entry.inode()
                      && current.modificationTime().equals(entry.modificationTime()))
          .isPresent();
    }
  }

  private static void addEntries(
      DirectoryReader reader, Path directory, Path parent, List<Entry> entries) throws IOException {
    for (Entry entry : reader.listEntries(directory, parent)) {
      if (entry.isDirectory()) {
        try {
          addEntries(reader, directory, entry.path(), entries);
        } catch (NoSuchFileException e) {
          continue;
        }
      }
      entries.add(entry);
    }
  }
}
