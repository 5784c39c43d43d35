package dev.mover.cli.importer;

import com.google.common.io.MoreFiles;
import dev.mover.runtime.file.DurableFiles;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * The part of a permanent refusal that needs no hook. Every implementation of git commits a ref by
 * a rename in the ref's directory, which fails once that directory is read-only, even in a
 * transaction that is already prepared. Nothing here expires, so it follows the commit point.
 */
final class RefProtection {
  private static final int WRITE_PERMISSIONS = 0b010_010_010;
  private static final String MODE_ATTRIBUTE = "unix:mode";
  private static final String HIDDEN_REFS_KEY = "receive.hideRefs";

  private RefProtection() {}

  /** Can be repeated after an interruption. */
  static void protectRefs(Path gitDirectory) throws IOException {
    List<Path> directories = new ArrayList<>();
    try {
      for (String name : List.of("refs", "reftable", "worktrees")) {
        removeWritePermissions(gitDirectory.resolve(name), directories);
      }
      // It has HEAD and packed-refs.
      makeReadOnly(gitDirectory, directories);
    } catch (FileSystemException e) {
      throw new IOException(
          "the source's hooks refuse pushes, but %s cannot be made read-only for writers that run no hooks; repeat the command as its owner or as root"
              .formatted(e.getFile()),
          e);
    }
    DurableFiles.sync(directories);
    if (Files.getAttribute(gitDirectory, "unix:uid").equals(0)) {
      hideRefsFromPushes(gitDirectory);
    }
  }

  /** Returns whether {@link #protectRefs} has run, and its first step has not been undone. */
  static boolean isProtected(Path gitDirectory) throws IOException {
    Path directory = gitDirectory.resolve("refs");
    return DurableFiles.exists(directory) && isReadOnly(directory);
  }

  static boolean isReadOnly(Path directory) throws IOException {
    return ((Integer) Files.getAttribute(directory, MODE_ATTRIBUTE) & WRITE_PERMISSIONS) == 0;
  }

  private static void makeReadOnly(Path directory, List<Path> protectedDirectories)
      throws IOException {
    int mode = (Integer) Files.getAttribute(directory, MODE_ATTRIBUTE);
    if ((mode & WRITE_PERMISSIONS) != 0) {
      Files.setAttribute(directory, MODE_ATTRIBUTE, mode & ~WRITE_PERMISSIONS);
      protectedDirectories.add(directory);
    }
  }

  /** Lists a directory after protecting it, so that no subdirectory can appear unnoticed. */
  private static void removeWritePermissions(Path directory, List<Path> protectedDirectories)
      throws IOException {
    List<Path> children;
    try {
      if (!DurableFiles.isDirectory(directory)) {
        return;
      }
      makeReadOnly(directory, protectedDirectories);
      children = MoreFiles.listFiles(directory);
    } catch (NoSuchFileException e) {
      return; // Git has removed an empty directory.
    }
    for (Path child : children) {
      removeWritePermissions(child, protectedDirectories);
    }
  }

  /**
   * Root ignores permissions, but receive-pack updates no hidden ref. This is not done for other
   * owners, because a client that sees no refs uploads its whole history before it is refused.
   */
  private static void hideRefsFromPushes(Path gitDirectory) throws IOException {
    GitProcess.Result result =
        GitProcess.runGit(
            gitDirectory, "config", "--local", "--replace-all", HIDDEN_REFS_KEY, "refs", "^refs$");
    if (result.exitStatus() != 0) {
      throw new IOException(
          "the source's hooks refuse pushes, but %s cannot be set for pushes that run no hooks: %s"
              .formatted(HIDDEN_REFS_KEY, result.output()));
    }
    DurableFiles.sync(List.of(gitDirectory.resolve("config"), gitDirectory));
  }
}
