package dev.mover.storage.replica;

import com.google.common.collect.Sets;
import com.google.common.io.MoreFiles;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.namespace.Copies;
import dev.mover.runtime.background.BackgroundScheduler;
import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.runtime.failure.Failpoints;
import dev.mover.runtime.file.DurableFiles;
import dev.mover.runtime.file.FileTree;
import dev.mover.storage.spi.SavedReplicas;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The directories of a storage node. A replica is {@code copies/RESOURCE_ID-EPOCH}; it is renamed
 * into {@code quarantine} for its last check, and into {@code trash} before it is unlinked, so that
 * a crash never leaves a partly deleted replica where the log's redo would open it.
 */
public final class ReplicaLayout {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaLayout.class);
  private static final Pattern DIRECTORY_NAME =
      Pattern.compile("([0-9a-f]{32})-([1-9][0-9]{0,17})");

  /** For each batch. Without a journal, an unlink waits for the discard of its blocks. */
  private static final int UNLINK_CONCURRENCY = 8;

  /** Marks a quarantined directory whose files are being compared for the last time. */
  private static final String RECHECK_SUFFIX = ".recheck";

  /** A test of the files below a directory. */
  @FunctionalInterface
  public interface DirectoryCondition {
    boolean holdsFor(FileTree files) throws IOException;
  }

  private final Path copiesDirectory;
  private final Path quarantineDirectory;
  private final Path trashDirectory;

  /**
   * The files that passed the last check, by entry of the trash. A process that has one of the
   * directories open can still add or replace files.
   */
  private final Map<Path, FileTree> checkedFiles = new ConcurrentHashMap<>();

  /** The replicas that a failed rename has left under the name of their last check. */
  private final Set<CopyId> unrenamedIds = ConcurrentHashMap.newKeySet();

  /**
   * Includes every replica in quarantine, so that locating any other needs no lookup of an absent
   * name in a large directory.
   */
  private final Set<CopyId> quarantinedIds = ConcurrentHashMap.newKeySet();

  public ReplicaLayout(Path dataDirectory) throws IOException {
    copiesDirectory = dataDirectory.resolve("copies");
    quarantineDirectory = dataDirectory.resolve("quarantine");
    trashDirectory = dataDirectory.resolve("trash");
    for (Path directory : List.of(copiesDirectory, quarantineDirectory, trashDirectory)) {
      DurableFiles.createDirectories(directory);
    }
    recoverInterruptedDeletions();
    for (Path entry : MoreFiles.listFiles(quarantineDirectory)) {
      parseEntry(entry).ifPresent(quarantinedIds::add);
    }
  }

  /** Returns the copy that a replica's directory name identifies, or empty for any other name. */
  public static Optional<CopyId> parseName(String name) {
    Matcher matcher = DIRECTORY_NAME.matcher(name);
    return matcher.matches()
        ? Optional.of(Copies.createId(matcher.group(1), Long.parseLong(matcher.group(2))))
        : Optional.empty();
  }

  /** Returns the copy that an entry of {@link #listEntries} belongs to by its name. */
  public static Optional<CopyId> parseEntry(Path entry) {
    return parseName(String.valueOf(entry.getFileName()).replace(RECHECK_SUFFIX, ""));
  }

  /** Returns where the replica is, or where it would be created. */
  public Path locateReplica(CopyId id) {
    if (unrenamedIds.contains(id)) {
      if (!Files.notExists(getRecheckPath(id), LinkOption.NOFOLLOW_LINKS)) {
        return getRecheckPath(id);
      }
      unrenamedIds.remove(id);
    }
    Path parent =
        quarantinedIds.contains(id) && isQuarantined(id) ? quarantineDirectory : copiesDirectory;
    return parent.resolve(Copies.formatId(id));
  }

  /** Returns true if the file system cannot tell. */
  public boolean isQuarantined(CopyId id) {
    return !DurableFiles.isAbsent(quarantineDirectory.resolve(Copies.formatId(id)));
  }

  /** Returns false only if neither directory of replicas has an entry for {@code id}. */
  public boolean hasEntry(CopyId id) {
    return isQuarantined(id) || !DurableFiles.isAbsent(locateReplica(id));
  }

  /**
   * Renames the directory {@code path} of a replica to the expected path of {@code record}. If both
   * exist, another program has created one, which no check covers and which is therefore saved.
   */
  void moveReplica(Path path, CopyRecord record) throws IOException {
    Path target = getExpectedPath(record);
    try {
      renameReplica(record.getId(), path, target);
    } catch (IOException e) {
      if (DurableFiles.isAbsent(path) || DurableFiles.isAbsent(target)) {
        throw e;
      }
      if (record.getState() == CopyState.DELETED) {
        SavedReplicas.saveRemainder(path, copiesDirectory);
      } else {
        SavedReplicas.saveRemainder(target, copiesDirectory);
        renameReplica(record.getId(), path, target);
      }
    }
  }

  /** Keeps {@link #locateReplica} at the directory that the store uses, also after a failure. */
  private void renameReplica(CopyId id, Path path, Path target) throws IOException {
    loadDirectory(path);
    quarantinedIds.add(id);
    Path location = path;
    try {
      location = Files.move(path, target, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      if (!location.startsWith(quarantineDirectory)) {
        quarantinedIds.remove(id);
      }
    }
  }

  /**
   * Linux runs one rename between directories at a time on a file system. Each updates the {@code
   * ..} entry, so all others would wait while it reads that from the device.
   */
  private static void loadDirectory(Path directory) {
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory)) {
      var _ = entries.iterator().hasNext();
    } catch (IOException | DirectoryIteratorException e) {
      LOG.debug("The rename or the check of {} reports this failure", directory, e);
    }
  }

  /** Returns where the replica belongs in the state of {@code record}. */
  Path getExpectedPath(CopyRecord record) {
    Path parent =
        switch (record.getState()) {
          case QUARANTINED -> quarantineDirectory;
          case DELETED -> trashDirectory;
          case ABSENT, STAGING, ACTIVE, PAUSED, SEALED, RETIRED, DIVERGED, UNRECOGNIZED ->
              copiesDirectory;
        };
    return parent.resolve(Copies.formatId(record.getId()));
  }

  Path getCopiesDirectory() {
    return copiesDirectory;
  }

  Path getIncomingDirectory() {
    return copiesDirectory.resolveSibling("incoming");
  }

  Path getRebaseDirectory() {
    return copiesDirectory.resolveSibling("rebase");
  }

  /** Returns where a repair saves the data that it overwrites in place. */
  Path getSavedDataPath(CopyId id) {
    return getSavedDirectory().resolve(Copies.formatId(id));
  }

  /** Lists the directories in which repairs have saved data. Only an operator deletes them. */
  public List<Path> listSavedEntries() throws IOException {
    Path directory = getSavedDirectory();
    return DurableFiles.exists(directory) ? MoreFiles.listFiles(directory) : List.of();
  }

  private Path getSavedDirectory() {
    return copiesDirectory.resolveSibling("saved");
  }

  Path getMarkerDirectory() {
    return copiesDirectory.resolveSibling("incomplete");
  }

  public int countTrashEntries() throws IOException {
    return MoreFiles.listFiles(trashDirectory).size();
  }

  /** Lists every entry of the directories that hold replicas. */
  public List<Path> listEntries() throws IOException {
    List<Path> entries = new ArrayList<>(MoreFiles.listFiles(copiesDirectory));
    entries.addAll(MoreFiles.listFiles(quarantineDirectory));
    return entries;
  }

  void moveToTrash(Path directory) throws IOException {
    Files.move(
        directory,
        trashDirectory.resolve(directory.getFileName() + "." + UUID.randomUUID()),
        StandardCopyOption.ATOMIC_MOVE);
  }

  /**
   * Moves a replica's directory, if it has one, to the trash unless it fails {@code condition}. The
   * directory is renamed first, so that nothing is written at its path after the test.
   */
  boolean moveToTrashIf(CopyId id, DirectoryCondition condition) throws IOException {
    Path path = locateReplica(id);
    if (Files.notExists(path, LinkOption.NOFOLLOW_LINKS)) {
      return true;
    }
    Path recheckedPath = getRecheckPath(id);
    Files.move(path, recheckedPath, StandardCopyOption.ATOMIC_MOVE);
    boolean isTrashed = false;
    try {
      Failpoints.reach("storage.compareStamp");
      FileTree files = FileTree.read(recheckedPath);
      if (condition.holdsFor(files)) {
        checkedFiles.put(getTrashPath(id), files.withDirectory(getTrashPath(id)));
        Files.move(recheckedPath, getTrashPath(id), StandardCopyOption.ATOMIC_MOVE);
        isTrashed = true;
        quarantinedIds.remove(id);
      }
      return isTrashed;
    } finally {
      if (!isTrashed) {
        checkedFiles.remove(getTrashPath(id));
        unrenamedIds.add(id);
        Files.move(recheckedPath, path, StandardCopyOption.ATOMIC_MOVE);
      }
    }
  }

  private Path getRecheckPath(CopyId id) {
    return quarantineDirectory.resolve(Copies.formatId(id) + RECHECK_SUFFIX);
  }

  /**
   * Unlinks the directories that the DELETED copies {@code ids} have in the trash, and returns the
   * copies of which a file remains, also from before a restart.
   */
  public Set<CopyId> unlinkReplicas(List<CopyId> ids) throws IOException {
    unlinkEntries(ids.stream().map(this::getTrashPath).filter(Files::exists).toList());
    if (Collections.disjoint(listTrashedCopies(), ids)) {
      return Set.of();
    }
    emptyTrash();
    return Sets.intersection(listTrashedCopies(), Set.copyOf(ids));
  }

  private Set<CopyId> listTrashedCopies() throws IOException {
    return MoreFiles.listFiles(trashDirectory).stream()
        .flatMap(entry -> parseName(MoreFiles.getNameWithoutExtension(entry)).stream())
        .collect(Collectors.toSet());
  }

  /** Unlinks the entries of the trash that {@link #unlinkReplicas} is not responsible for. */
  public synchronized void emptyTrash() throws IOException {
    unlinkEntries(
        MoreFiles.listFiles(trashDirectory).stream().filter(entry -> !isReplica(entry)).toList());
  }

  private void unlinkEntries(List<Path> entries) throws IOException {
    if (!entries.isEmpty()) {
      // A shared syncfs would also write the bitmaps and inode tables in place for every batch.
      // Concurrent fsyncs share a commit of the journal.
      List<Path> directories = List.of(copiesDirectory, quarantineDirectory, trashDirectory);
      ParallelTasks.runAll(directories, directories.size(), DurableFiles::syncDirectory);
      ParallelTasks.runAll(entries, UNLINK_CONCURRENCY, this::tryUnlinkEntry);
    }
  }

  /** An entry that cannot be unlinked delays no other. */
  private void tryUnlinkEntry(Path entry) {
    try {
      Failpoints.reach("storage.beforeUnlink");
      FileTree files = checkedFiles.get(entry);
      if (files == null) {
        DurableFiles.deleteGradually(entry);
        return;
      }
      var _ =
          BackgroundScheduler.PROCESS.runReclaimWrite(
              () -> {
                DurableFiles.deleteGradually(files);
                return files;
              });
      if (!DurableFiles.isAbsent(entry) && DurableFiles.exists(entry, LinkOption.NOFOLLOW_LINKS)) {
        SavedReplicas.saveRemainder(entry, copiesDirectory);
      }
      checkedFiles.remove(entry);
    } catch (IOException e) {
      LOG.warn("Cannot unlink {}: {}", entry, e.toString());
    }
  }

  /** Redo may create a replica again, and must find its name free in the trash. */
  private void recoverInterruptedDeletions() throws IOException {
    for (Path entry : MoreFiles.listFiles(trashDirectory)) {
      if (isReplica(entry)) {
        moveToTrash(entry);
      }
    }
    for (Path entry : MoreFiles.listFiles(quarantineDirectory)) {
      String name = String.valueOf(entry.getFileName());
      Path original = entry.resolveSibling(name.replace(RECHECK_SUFFIX, ""));
      if (isReplica(original) && Files.notExists(original, LinkOption.NOFOLLOW_LINKS)) {
        Files.move(entry, original, StandardCopyOption.ATOMIC_MOVE);
      }
    }
  }

  private Path getTrashPath(CopyId id) {
    return trashDirectory.resolve(Copies.formatId(id));
  }

  private static boolean isReplica(Path entry) {
    return parseName(String.valueOf(entry.getFileName())).isPresent();
  }
}
