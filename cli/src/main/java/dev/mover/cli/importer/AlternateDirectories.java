package dev.mover.cli.importer;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.mover.runtime.file.DurableFiles;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.DeflaterOutputStream;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.util.QuotedString;
import org.jspecify.annotations.Nullable;

/**
 * The object directories that JGit searches after a repository's own. Git knows the empty tree
 * without storing it and JGit does not, so the last one is a temporary directory with that object.
 */
final class AlternateDirectories {
  private static @Nullable Path emptyTreeDirectory;

  private AlternateDirectories() {}

  static List<File> listDirectories(Path objectDirectory) throws IOException {
    List<File> directories = new ArrayList<>();
    Path listFile = objectDirectory.resolve(Constants.INFO_ALTERNATES);
    for (String line :
        DurableFiles.exists(listFile) ? Files.readAllLines(listFile) : List.<String>of()) {
      if (!line.isEmpty() && !line.startsWith("#")) {
        directories.add(
            objectDirectory.toRealPath().resolve(QuotedString.GIT_PATH.dequote(line)).toFile());
      }
    }
    directories.add(getEmptyTreeDirectory().toFile());
    return directories;
  }

  private static synchronized Path getEmptyTreeDirectory() throws IOException {
    if (emptyTreeDirectory == null) {
      String id = Constants.EMPTY_TREE_ID.name();
      Path directory = Files.createTempDirectory("mover-import-objects-");
      Path prefixDirectory = Files.createDirectory(directory.resolve(id.substring(0, 2)));
      Path file = prefixDirectory.resolve(id.substring(2));
      List.of(directory, prefixDirectory, file).forEach(path -> path.toFile().deleteOnExit());
      try (OutputStream output = new DeflaterOutputStream(Files.newOutputStream(file))) {
        output.write("tree 0\0".getBytes(US_ASCII));
      }
      emptyTreeDirectory = directory;
    }
    return emptyTreeDirectory;
  }
}
