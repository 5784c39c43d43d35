package dev.mover.cli.exporter;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.mover.runtime.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.SortedMap;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/**
 * Git stores the refs and HEAD of a bare export in two files. While both are being replaced, this
 * file holds the hash of the new refs and the target of HEAD that belongs to them.
 */
public final class PendingHead {
  private static final String FILE_NAME = "mover-export.head";

  private PendingHead() {}

  /** Returns null unless an interrupted update has written {@code refs} and perhaps not HEAD. */
  public static @Nullable String findTarget(Path directory, SortedMap<String, ObjectId> refs)
      throws IOException {
    String content;
    try {
      content = Files.readString(directory.resolve(FILE_NAME), ISO_8859_1);
    } catch (NoSuchFileException e) {
      return null;
    }
    String prefix = new RefSnapshot(refs, "").hashRefs() + " ";
    return content.startsWith(prefix) ? content.substring(prefix.length()) : null;
  }

  static void writeFile(Path directory, RefSnapshot next, TemporaryFiles temporaryFiles)
      throws IOException {
    temporaryFiles.replaceFile(
        directory.resolve(FILE_NAME),
        (next.hashRefs() + " " + next.headTarget()).getBytes(ISO_8859_1));
  }

  static void deleteFile(Path directory) throws IOException {
    if (Files.deleteIfExists(directory.resolve(FILE_NAME))) {
      DurableFiles.syncDirectory(directory);
    }
  }
}
