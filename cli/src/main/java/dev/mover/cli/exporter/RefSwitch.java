package dev.mover.cli.exporter;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.collect.ImmutableList;
import dev.mover.runtime.file.DurableFiles;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import org.eclipse.jgit.lib.Constants;

/**
 * Changes HEAD and packed-refs of a bare export in one step. Both become symbolic links through the
 * link {@code current}, which is then replaced. Git sees one version after every step.
 */
record RefSwitch(Path gitDirectory, TemporaryFiles temporaryFiles) {
  static final String DIRECTORY_NAME = "mover-export.switch";

  private static final String CURRENT_LINK_NAME = "current";
  private static final ImmutableList<String> FILE_NAMES =
      ImmutableList.of(Constants.PACKED_REFS, Constants.HEAD);

  @FunctionalInterface
  interface StepListener {
    void acceptStep() throws IOException;
  }

  /** Changes nothing that git sees if the file system has no symbolic links. */
  void switchVersion(RefSnapshot previous, RefSnapshot next, StepListener listener)
      throws IOException {
    writeVersion("previous", previous);
    writeVersion("next", next);
    Path currentLink = gitDirectory.resolve(DIRECTORY_NAME, CURRENT_LINK_NAME);
    try {
      Files.createSymbolicLink(currentLink, Path.of("previous"));
    } catch (FileSystemException e) {
      return;
    }
    DurableFiles.syncDirectory(DurableFiles.getParent(currentLink));
    for (String name : FILE_NAMES) {
      // Git requires a link at HEAD to start with refs/, and follows one that is not a ref name.
      replaceLink(
          gitDirectory.resolve(name), Path.of("refs/..", DIRECTORY_NAME, CURRENT_LINK_NAME, name));
      listener.acceptStep();
    }
    replaceLink(currentLink, Path.of("next"));
    listener.acceptStep();
  }

  /** Replaces the links, also those of an interrupted run, by regular files with their content. */
  void removeLinks() throws IOException {
    Path directory = gitDirectory.resolve(DIRECTORY_NAME);
    if (!DurableFiles.exists(directory, LinkOption.NOFOLLOW_LINKS)) {
      return;
    }
    for (String name : FILE_NAMES) {
      Path file = gitDirectory.resolve(name);
      if (Files.isSymbolicLink(file)) {
        temporaryFiles.replaceFile(file, Files.readAllBytes(file));
      }
    }
    DurableFiles.deleteRecursively(directory);
  }

  private void writeVersion(String name, RefSnapshot snapshot) throws IOException {
    Path directory = gitDirectory.resolve(DIRECTORY_NAME, name);
    DurableFiles.createDirectories(directory);
    temporaryFiles.replaceFile(directory.resolve(Constants.PACKED_REFS), snapshot.encodeRefs());
    temporaryFiles.replaceFile(
        directory.resolve(Constants.HEAD),
        ("ref: " + snapshot.headTarget() + "\n").getBytes(ISO_8859_1));
  }

  private void replaceLink(Path link, Path target) throws IOException {
    DurableFiles.rename(Files.createSymbolicLink(temporaryFiles.allocatePath(), target), link);
  }
}
