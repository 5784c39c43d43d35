package dev.mover.cli.importer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableList;
import com.google.common.io.Resources;
import dev.mover.runtime.RandomIds;
import dev.mover.runtime.file.DurableFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * Installs the hooks that enforce a {@link SourceFence}. The reference-transaction hook is the
 * fence. The pre-receive hook refuses earlier, and only its message reaches a client over HTTP.
 *
 * <p>Each hook runs {@link #FENCE_LINE}, which has no effect on the other repositories that share
 * it. They are written to the directory that git already uses, because a running receive-pack would
 * not see a new core.hooksPath. An existing hook is never moved or edited, since either can disable
 * its checks: the operator adds the line.
 */
final class FenceHooks {
  /** Earlier versions moved existing hooks to directories of links with these names. */
  static final String ORIGINALS_DIRECTORY = "mover-original";

  static final String PARENT_MIRROR_DIRECTORY = ".mover-parent";
  static final String PROBE_PREFIX = "mover-fence-probe-";

  private static final String SCRIPT_PATH = SourceFence.DIRECTORY + "/fence";

  /** Documented in docs/migration.md. */
  static final String FENCE_LINE =
      "f=$(git rev-parse --git-common-dir)/%s; [ ! -e \"$f\" ] || sh \"$f\" \"${0##*/}\" \"$@\" || exit"
          .formatted(SCRIPT_PATH);

  private static final int GROUP_WRITE_BIT = 020;
  private static final String LOCK_FILE = ".mover-lock";
  private static final ImmutableList<String> HOOK_NAMES =
      ImmutableList.of("reference-transaction", "pre-receive");
  private static final String HEADER =
      "#!/bin/sh\n# Installed by 'mover repo import --finalize'.\n";

  private FenceHooks() {}

  /** Installs the hooks that are absent, and throws unless git obeys the fence. */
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
      List<Path> absentHooks = new ArrayList<>();
      for (String name : HOOK_NAMES) {
        Path hook = hookDirectory.resolve(name);
        if (DurableFiles.exists(hook, LinkOption.NOFOLLOW_LINKS)) {
          requireFenceLine(hook);
        } else {
          absentHooks.add(hook);
        }
      }
      installScript(gitDirectory);
      for (Path hook : absentHooks) {
        writeFile(hook, HEADER + FENCE_LINE + "\n", "rwxr-xr-x");
      }
    }
    verifyHookRuns(gitDirectory, hookDirectory);
  }

  /** Installs the script that {@link #FENCE_LINE} runs. The caller holds the fence's lock. */
  static void installScript(Path gitDirectory) throws IOException {
    Path file = gitDirectory.resolve(SCRIPT_PATH);
    String script =
        Resources.toString(Resources.getResource(FenceHooks.class, "fence.sh"), ISO_8859_1);
    if (!DurableFiles.exists(file) || !Files.readString(file, ISO_8859_1).equals(script)) {
      writeFile(file, script, "rw-r--r--");
    }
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

  private static boolean hasHeader(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      return Arrays.equals(input.readNBytes(HEADER.length()), HEADER.getBytes(UTF_8));
    }
  }

  private static void requireFenceLine(Path hook) throws IOException {
    if (!Files.isRegularFile(hook) || !Files.isExecutable(hook)) {
      throw new IOException(
          "cannot block writes: %s is not an executable file, so git ignores it; rename it and repeat the command"
              .formatted(hook));
    }
    // A hook of an earlier version has the header, and contains the whole fence.
    if (!hasHeader(hook) && !Files.readString(hook, ISO_8859_1).contains(SCRIPT_PATH)) {
      throw new IOException(
          "cannot block writes: the existing hook %s does not run mover's fence. Add this as its first command, or the equivalent in its language, and repeat the command: %s"
              .formatted(hook, FENCE_LINE));
    }
  }

  private static void writeFile(Path file, String content, String permissions) throws IOException {
    Path temporaryFile = file.resolveSibling(".mover-hook.tmp");
    Files.deleteIfExists(temporaryFile);
    Files.writeString(temporaryFile, content, ISO_8859_1);
    Files.setPosixFilePermissions(temporaryFile, PosixFilePermissions.fromString(permissions));
    DurableFiles.syncAndRename(temporaryFile, file);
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
          "cannot block writes: the reference-transaction hook in %s does not refuse a ref transaction. That needs git 2.28 or later, a file system that permits execution, and the fence as the hook's first command: %s"
              .formatted(hookDirectory, result.output()));
    }
  }
}
