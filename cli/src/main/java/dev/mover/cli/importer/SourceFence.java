package dev.mover.cli.importer;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.runtime.RandomIds;
import dev.mover.runtime.file.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The write block on an outside repository, which {@link FenceHooks} enforce.
 *
 * <pre>
 * writable → blocked   the importer creates mover-import/block.ID.DEADLINE
 * blocked → writable   the importer unlinks that file, or a hook does after DEADLINE
 * blocked → moved      the importer renames it to mover-import/moved
 * </pre>
 *
 * Either the unlink or the rename succeeds, never both, so safety depends on no clock. Git runs the
 * hook while it holds a transaction's ref locks. A transaction that passed the hook before the
 * block has therefore finished once the locks that existed after the block are gone.
 */
final class SourceFence implements Closeable {
  static final String DIRECTORY = "mover-import";
  private static final String MOVED_FILE = "moved";
  static final String VERIFIED_FILE = "verified";
  private static final String WRITE_ID_FILE = "verified-write-id";
  private static final String NAME_FILE = "name";
  private static final String WORK_TREES_DIRECTORY = "work-trees";
  private static final String BLOCK_PREFIX = "block.";
  private static final Duration POLL_INTERVAL = Duration.ofMillis(2);

  /** Where a repository has moved. */
  record Destination(String url, String resourceId) {}

  private final Path gitDirectory;
  private final Path directory;
  private final Closeable lock;

  /** Excludes other importers from {@code gitDirectory}, which must be the common directory. */
  SourceFence(Path gitDirectory) throws IOException {
    this.gitDirectory = gitDirectory;
    directory = gitDirectory.resolve(DIRECTORY);
    DurableFiles.createDirectories(directory);
    // Whoever can push must be able to unlink an expired block.
    if (!RefProtection.isReadOnly(gitDirectory)) {
      FenceHooks.copyAccess(gitDirectory, directory);
    }
    lock = FileLocks.acquireLock(directory, "lock");
  }

  /** Returns null unless the repository permanently refuses writes. */
  static @Nullable Destination findDestination(Path gitDirectory) throws IOException {
    Path file = gitDirectory.resolve(DIRECTORY).resolve(MOVED_FILE);
    if (!DurableFiles.exists(file)) {
      return null;
    }
    List<String> lines = Files.readAllLines(file);
    if (lines.size() != 2) {
      throw new IOException(file + " is corrupt: expected two lines, a URL and a resource id");
    }
    return new Destination(lines.get(0), lines.get(1));
  }

  /** Returns whether {@code refs} are those that the final step verified. */
  static boolean wereVerified(Path gitDirectory, SourceRefs refs) throws IOException {
    return refs.computeFingerprint().equals(findVerifiedFingerprint(gitDirectory));
  }

  static @Nullable String findVerifiedFingerprint(Path gitDirectory) throws IOException {
    Path file = gitDirectory.resolve(DIRECTORY).resolve(VERIFIED_FILE);
    return DurableFiles.exists(file) ? Files.readString(file) : null;
  }

  /** Returns the destination's last import at the verification, or null after one by 0.2.0. */
  static @Nullable String findVerifiedWriteId(Path gitDirectory) throws IOException {
    Path file = gitDirectory.resolve(DIRECTORY).resolve(WRITE_ID_FILE);
    return DurableFiles.exists(file) ? Files.readString(file) : null;
  }

  /** Returns whether the final step has moved the repository to one that then had {@code name}. */
  static boolean wasFinalizedAs(Path gitDirectory, String name) throws IOException {
    Destination move = findDestination(gitDirectory);
    if (move == null) {
      return false;
    }
    // Version 0.2.0 recorded only the URL, in which a base path looks like a part of the name.
    Path file = gitDirectory.resolve(DIRECTORY).resolve(NAME_FILE);
    return DurableFiles.exists(file)
        ? Files.readString(file).equals(name)
        : move.url().replaceFirst("^\\w+://[^/]*/", "").equals(name + ".git");
  }

  /** Returns the path of the {@link FinalizedWorkTree} of {@code workTree} as {@code name}. */
  static Path getWorkTreeFile(Path gitDirectory, Path workTree, String name) throws IOException {
    String key = workTree.toRealPath().getFileName() + "/" + name;
    return gitDirectory
        .resolve(DIRECTORY)
        .resolve(WORK_TREES_DIRECTORY)
        .resolve(Hashing.sha256().hashString(key, StandardCharsets.UTF_8) + ".json");
  }

  /** Follows a {@link #commitBlock}, whose process may have been killed before its fsync. */
  void completeRefusal() throws IOException {
    FenceHooks.installScript(gitDirectory);
    DurableFiles.syncDirectory(directory);
    RefProtection.protectRefs(gitDirectory);
  }

  /** Returns the block's file once no ref transaction is in progress and none can start. */
  Path blockWrites(Destination destination, Duration timeout) throws IOException {
    FenceHooks.installHooks(gitDirectory);
    Path temporaryFile = directory.resolve("next-block");
    Files.writeString(temporaryFile, destination.url() + "\n" + destination.resourceId() + "\n");
    Files.setPosixFilePermissions(temporaryFile, PosixFilePermissions.fromString("rw-r--r--"));
    DurableFiles.syncFile(temporaryFile);
    deleteBlocks();
    Instant deadline = Instant.now().plus(timeout);
    Path blockFile =
        directory.resolve(
            BLOCK_PREFIX + RandomIds.generateId() + "." + (deadline.getEpochSecond() + 1));
    Files.move(temporaryFile, blockFile);
    for (Path lockFile : listRefLocks()) {
      while (!Files.notExists(lockFile)) {
        if (Instant.now().isAfter(deadline)) {
          throw new IOException(
              lockFile
                  + " was held for the whole --block-timeout; delete it if no git process owns it");
        }
        Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
      }
    }
    return blockFile;
  }

  /** Makes the block permanent, or throws if a write may have passed since it was created. */
  void commitBlock(Path blockFile, SourceRefs verifiedRefs, String writeId, String name)
      throws IOException {
    // They belong to an earlier final step, which an operator has undone.
    DurableFiles.deleteRecursively(directory.resolve(WORK_TREES_DIRECTORY));
    DurableFiles.replace(directory.resolve(NAME_FILE), name.getBytes(StandardCharsets.US_ASCII));
    DurableFiles.replace(
        directory.resolve(WRITE_ID_FILE), writeId.getBytes(StandardCharsets.US_ASCII));
    DurableFiles.replace(
        directory.resolve(VERIFIED_FILE),
        verifiedRefs.computeFingerprint().getBytes(StandardCharsets.US_ASCII));
    try {
      DurableFiles.rename(blockFile, directory.resolve(MOVED_FILE));
    } catch (NoSuchFileException e) {
      throw new IOException(
          "the write block expired and the source accepts pushes again; repeat the command, with a longer --block-timeout if necessary",
          e);
    }
  }

  /** Lifts a block that was not committed. */
  @Override
  public void close() throws IOException {
    try (lock) {
      deleteBlocks();
    }
  }

  private void deleteBlocks() throws IOException {
    for (Path file : MoreFiles.listFiles(directory)) {
      if (String.valueOf(file.getFileName()).startsWith(BLOCK_PREFIX)) {
        Files.deleteIfExists(file);
      }
    }
  }

  /** Omits packed-refs.lock: a transaction that changes a ref's value also locks that ref. */
  private List<Path> listRefLocks() throws IOException {
    List<Path> lockFiles =
        new ArrayList<>(
            List.of(
                gitDirectory.resolve("HEAD.lock"),
                gitDirectory.resolve("reftable/tables.list.lock")));
    for (Path file : LiveFiles.listFiles(gitDirectory.resolve("refs"))) {
      String path = gitDirectory.relativize(file).toString();
      if (path.endsWith(".lock") && !path.startsWith("refs/" + FenceHooks.PROBE_PREFIX)) {
        lockFiles.add(file);
      }
    }
    return lockFiles;
  }
}
