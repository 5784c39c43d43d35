package dev.mover.cli.importer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableList;
import com.google.common.io.MoreFiles;
import com.google.common.io.Resources;
import dev.mover.runtime.RandomIds;
import dev.mover.runtime.file.DurableFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * Installs the hooks that enforce a {@link SourceFence}. The reference-transaction hook is the
 * fence. The pre-receive hook refuses earlier, and only its message reaches a client over HTTP.
 *
 * <p>They are written to the directory that git already uses, because a running receive-pack would
 * not see a new core.hooksPath. Other repositories that share that directory are unaffected.
 */
final class FenceHooks {
  static final String ORIGINALS_DIRECTORY = "mover-original";
  static final String PARENT_MIRROR_DIRECTORY = ".mover-parent";
  static final String PROBE_PREFIX = "mover-fence-probe-";

  private static final int GROUP_WRITE_BIT = 020;
  private static final String LOCK_FILE = ".mover-lock";
  private static final ImmutableList<String> HOOK_NAMES =
      ImmutableList.of("reference-transaction", "pre-receive");
  private static final String HEADER =
      "#!/bin/sh\n# Installed by 'mover repo import --finalize'.\n";

  private FenceHooks() {}

  /** Installs the hooks if they are absent, and throws unless git obeys them. */
  static void installHooks(Path gitDirectory) throws IOException {
    GitProcess.Result location =
        GitProcess.runGit(gitDirectory, "rev-parse", "--git-path", "hooks");
    if (location.exitStatus() != 0 || location.output().lines().count() != 1) {
      throw new IOException(
          "cannot locate the hooks of " + gitDirectory + ": " + location.output());
    }
    Path hookDirectory = gitDirectory.resolve(location.output());
    if (DurableFiles.exists(hookDirectory) && !Files.isDirectory(hookDirectory)) {
      throw new IOException(
          "cannot block writes: the hooks path " + hookDirectory + " is not a directory");
    }
    createDirectoryLike(hookDirectory, gitDirectory);
    try (var _ = FileLocks.acquireLock(hookDirectory, LOCK_FILE)) {
      Path realDirectory = hookDirectory.toRealPath();
      List<String> missingNames = new ArrayList<>();
      for (String name : HOOK_NAMES) {
        Path hook = realDirectory.resolve(name);
        if (!DurableFiles.exists(hook) || !hasHeader(hook)) {
          HookRelocationCheck.requireRelocatable(realDirectory, hook);
          missingNames.add(name);
        }
      }
      for (String name : missingNames) {
        installHook(realDirectory, name);
      }
    }
    verifyHookRuns(gitDirectory, hookDirectory);
  }

  /** Returns whether {@code file} was created by {@link #installHooks}. */
  static boolean isFenceFile(Path file) {
    try {
      return file.endsWith(LOCK_FILE) || hasHeader(file);
    } catch (IOException e) {
      return false;
    }
  }

  /** Creates {@code directory}, if it is absent, with the mode and owner of {@code template}. */
  static void createDirectoryLike(Path directory, Path template) throws IOException {
    if (!Files.isDirectory(directory)) {
      DurableFiles.createDirectories(directory);
      copyAccess(template, directory);
    }
  }

  /** Gives every user of {@code template} the same access to {@code directory}. */
  static void copyAccess(Path template, Path directory) throws IOException {
    int mode = (int) Files.getAttribute(template, "unix:mode");
    int groupOnlyBits = (mode >> 3) & ~mode & 07;
    // An owner cannot assign a group that it is not in. Below template, which keeps other users
    // out, their permission bits can serve a group that only reads.
    boolean needsGroup =
        (mode & GROUP_WRITE_BIT) != 0
            || (groupOnlyBits != 0 && !directory.normalize().startsWith(template.normalize()))
            || !Files.getOwner(template).equals(Files.getOwner(directory));
    Object groupId = Files.getAttribute(template, "unix:gid");
    try {
      if (needsGroup) {
        updateAttribute(directory, "unix:uid", Files.getAttribute(template, "unix:uid"));
        updateAttribute(directory, "unix:gid", groupId);
      }
      boolean hasGroup = groupId.equals(Files.getAttribute(directory, "unix:gid"));
      updateAttribute(directory, "unix:mode", hasGroup ? mode : mode | groupOnlyBits);
    } catch (FileSystemException e) {
      throw new IOException(
          "cannot block writes: %s needs the owner, group and mode of %s (%s); run the command as root, or as that owner and a member of that group"
              .formatted(directory, template, e.getReason()),
          e);
    }
  }

  private static void updateAttribute(Path file, String attribute, Object value)
      throws IOException {
    if (!value.equals(Files.getAttribute(file, attribute))) {
      Files.setAttribute(file, attribute, value);
    }
  }

  /** Creates or completes a directory for the users of {@code hookDirectory}, with its ACL. */
  private static void createHookDirectoryCopy(Path directory, Path hookDirectory)
      throws IOException {
    if (!Files.isDirectory(directory)) {
      Files.copy(hookDirectory, directory, StandardCopyOption.COPY_ATTRIBUTES);
    }
    copyAccess(hookDirectory, directory);
    DurableFiles.syncDirectory(DurableFiles.getParent(directory));
  }

  private static boolean hasHeader(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      return Arrays.equals(input.readNBytes(HEADER.length()), HEADER.getBytes(UTF_8));
    }
  }

  /** The original hook runs at every moment: it is linked first, and then replaced atomically. */
  private static void installHook(Path hookDirectory, String name) throws IOException {
    Path hook = hookDirectory.resolve(name);
    String fenceScript =
        Resources.toString(Resources.getResource(FenceHooks.class, "fence-hook.sh"), ISO_8859_1);
    Path temporaryFile = hookDirectory.resolve(".mover-hook.tmp");
    Files.deleteIfExists(temporaryFile);
    if (DurableFiles.exists(hook, LinkOption.NOFOLLOW_LINKS)) {
      preserveOriginal(hookDirectory, name);
    }
    Files.writeString(temporaryFile, fenceScript, ISO_8859_1);
    Files.setPosixFilePermissions(temporaryFile, PosixFilePermissions.fromString("rwxr-xr-x"));
    DurableFiles.syncAndRename(temporaryFile, hook);
  }

  /**
   * Hooks derive their name, their siblings and their parent directory from $0. So the original
   * keeps its name, in a directory beside {@code hookDirectory} that has links to the siblings.
   */
  private static void preserveOriginal(Path hookDirectory, String name) throws IOException {
    Path originalsLink = hookDirectory.resolve(ORIGINALS_DIRECTORY);
    if (!DurableFiles.exists(originalsLink)) {
      Path directory =
          Files.isWritable(DurableFiles.getParent(hookDirectory))
              ? Path.of(hookDirectory + "." + ORIGINALS_DIRECTORY)
              : mirrorParent(hookDirectory);
      createHookDirectoryCopy(directory, hookDirectory);
      replaceLink(originalsLink, hookDirectory.relativize(directory));
    }
    // Version 0.2.0 created a directory in place of the link.
    Path originals = originalsLink.toRealPath();
    Path linkPrefix = originals.relativize(hookDirectory);
    Path hook = hookDirectory.resolve(name);
    Path original = originals.resolve(name);
    Files.deleteIfExists(original);
    if (Files.isSymbolicLink(hook)) {
      Files.createSymbolicLink(original, linkPrefix.resolve(Files.readSymbolicLink(hook)));
    } else {
      Files.createLink(original, hook);
    }
    for (Path sibling : MoreFiles.listFiles(hookDirectory)) {
      String siblingName = String.valueOf(sibling.getFileName());
      Path link = originals.resolve(siblingName);
      if (sibling.equals(hook)
          || sibling.equals(originalsLink)
          || sibling.endsWith(PARENT_MIRROR_DIRECTORY)) {
        continue;
      }
      boolean isPreserved = DurableFiles.exists(link, LinkOption.NOFOLLOW_LINKS);
      if (isLinkTo(isPreserved ? link : sibling, hook)) {
        // It may lead through hook, which is about to be replaced.
        replaceLink(link, Path.of(name));
      } else if (!isPreserved && !HOOK_NAMES.contains(siblingName)) {
        Files.createSymbolicLink(link, linkPrefix.resolve(siblingName));
      }
    }
    DurableFiles.syncDirectory(originals);
    DurableFiles.syncDirectory(hookDirectory);
  }

  /**
   * Creates a directory of links to the entries of the parent of {@code hookDirectory}, and returns
   * the path in it that corresponds to {@code hookDirectory}.
   */
  static Path mirrorParent(Path hookDirectory) throws IOException {
    Path mirror = hookDirectory.resolve(PARENT_MIRROR_DIRECTORY);
    createHookDirectoryCopy(mirror, hookDirectory);
    for (Path entry : MoreFiles.listFiles(DurableFiles.getParent(hookDirectory))) {
      Path link = mirror.resolve(String.valueOf(entry.getFileName()));
      if (!entry.equals(hookDirectory) && !DurableFiles.exists(link, LinkOption.NOFOLLOW_LINKS)) {
        Files.createSymbolicLink(link, mirror.relativize(entry));
      }
    }
    DurableFiles.syncDirectory(mirror);
    return mirror.resolve(String.valueOf(hookDirectory.getFileName()));
  }

  private static boolean isLinkTo(Path link, Path file) throws IOException {
    return Files.isSymbolicLink(link)
        && Files.exists(link)
        && Files.exists(file)
        && Files.isSameFile(link, file);
  }

  private static void replaceLink(Path link, Path target) throws IOException {
    Path temporaryLink = link.resolveSibling(".mover-link.tmp");
    Files.deleteIfExists(temporaryLink);
    DurableFiles.rename(Files.createSymbolicLink(temporaryLink, target), link);
  }

  /** Runs a ref transaction. The hook reports the probe and aborts it. */
  private static void verifyHookRuns(Path gitDirectory, Path hookDirectory) throws IOException {
    String probeId = RandomIds.generateId();
    GitProcess.Result result =
        GitProcess.runGitWithInput(
            gitDirectory,
            Map.of("MOVER_FENCE_PROBE", probeId),
            "verify refs/" + PROBE_PREFIX + probeId + "\n",
            "update-ref",
            "--stdin");
    if (result.exitStatus() == 0 || !result.output().contains("fenced " + probeId)) {
      throw new IOException(
          "cannot block writes: git does not run the reference-transaction hook in %s, which needs git 2.28 or later and a file system that permits execution: %s"
              .formatted(hookDirectory, result.output()));
    }
  }
}
