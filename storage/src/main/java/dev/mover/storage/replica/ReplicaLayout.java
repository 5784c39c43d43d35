package dev.mover.storage.replica;

import com.google.common.io.MoreFiles;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.namespace.Copies;
import dev.mover.runtime.DurableFiles;
import dev.mover.runtime.Failpoints;
import dev.mover.runtime.ParallelTasks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The directories of a storage node. A replica is {@code copies/RESOURCE_ID-EPOCH}; it is renamed
 * into {@code quarantine} for its last check, and into {@code trash} before it is unlinked, so that
 * a crash never leaves a partly deleted replica where the log's redo would open it.
 */
public final class ReplicaLayout {
  private static final Pattern DIRECTORY_NAME =
      Pattern.compile("([0-9a-f]{32})-([1-9][0-9]{0,17})");
  private static final int UNLINK_CONCURRENCY = 12;

  private final Path copiesDirectory;
  private final Path quarantineDirectory;
  private final Path trashDirectory;

  public ReplicaLayout(Path dataDirectory) throws IOException {
    copiesDirectory = dataDirectory.resolve("copies");
    quarantineDirectory = dataDirectory.resolve("quarantine");
    trashDirectory = dataDirectory.resolve("trash");
    for (Path directory : List.of(copiesDirectory, quarantineDirectory, trashDirectory)) {
      DurableFiles.createDirectories(directory);
    }
  }

  /** Returns the copy that a replica's directory name identifies, or empty for any other name. */
  public static Optional<CopyId> parseName(String name) {
    Matcher matcher = DIRECTORY_NAME.matcher(name);
    return matcher.matches()
        ? Optional.of(Copies.createId(matcher.group(1), Long.parseLong(matcher.group(2))))
        : Optional.empty();
  }

  /** Returns where the replica is, or where it would be created. */
  public Path locateReplica(CopyId id) {
    Path quarantined = quarantineDirectory.resolve(Copies.formatId(id));
    return Files.exists(quarantined) ? quarantined : copiesDirectory.resolve(Copies.formatId(id));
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
        trashDirectory.resolve(UUID.randomUUID().toString()),
        StandardCopyOption.ATOMIC_MOVE);
  }

  /** Unlinks everything that was in the trash at the call. */
  public synchronized void emptyTrash() throws IOException {
    List<Path> entries = MoreFiles.listFiles(trashDirectory);
    if (!entries.isEmpty()) {
      DurableFiles.sync(List.of(copiesDirectory, quarantineDirectory, trashDirectory));
      Failpoints.reach("storage.beforeUnlink");
      ParallelTasks.runAll(entries, UNLINK_CONCURRENCY, DurableFiles::deleteGradually);
    }
  }
}
