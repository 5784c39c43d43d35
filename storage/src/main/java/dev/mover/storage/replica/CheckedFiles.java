package dev.mover.storage.replica;

import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.HashSet;
import java.util.Set;

/** The files below a directory at one time. The change time is omitted, since links alter it. */
final class CheckedFiles {
  private record Entry(Path relativePath, Object fileKey, FileTime modificationTime) {
    Entry(Path relativePath, BasicFileAttributes attributes) {
      this(relativePath, attributes.fileKey(), attributes.lastModifiedTime());
    }
  }

  private final Set<Entry> entries = new HashSet<>();

  private CheckedFiles() {}

  static CheckedFiles listFiles(Path directory) throws IOException {
    CheckedFiles files = new CheckedFiles();
    Files.walkFileTree(
        directory,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            files.entries.add(new Entry(directory.relativize(file), attributes));
            return FileVisitResult.CONTINUE;
          }
        });
    return files;
  }

  boolean containsFile(Path relativePath, BasicFileAttributes attributes) {
    return entries.contains(new Entry(relativePath, attributes));
  }
}
