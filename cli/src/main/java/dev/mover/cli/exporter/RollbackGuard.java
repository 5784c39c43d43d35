package dev.mover.cli.exporter;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import dev.mover.runtime.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.eclipse.jgit.lib.ObjectId;

/**
 * Preserves an exported version that may be the only copy of writes that the cluster has lost.
 *
 * <p>A missing object proves a rollback, whatever its cause, unless the reflog shows that the
 * repository had it: a prune has then dropped it. A lost write of refs alone looks like a later
 * change, so it is assumed if the repository was recovered since the export's last update, or the
 * log of the exported copy has a new history. If that history is unknown, or the repository has
 * moved, only the refs are kept, because the repository has their objects.
 */
public record RollbackGuard(ExportDirectory output, Consumer<String> warnings) {
  /** Holds the repository's epoch at the export's last update. Absent for the first epoch. */
  private static final String EPOCH_FILE_NAME = "mover-export.epoch";

  /** Holds the {@link CopyHistory} of the export's last update. */
  private static final String HISTORY_FILE_NAME = "mover-export.history";

  /** Holds that of an unfinished update, which may have written its refs. */
  private static final String PENDING_HISTORY_FILE_NAME = "mover-export.pending-history";

  private static final long FIRST_EPOCH = 1;

  /** The exported version, and whether the update changed the refs or the metadata. */
  record UpdateResult(RefSnapshot snapshot, boolean isChanged) {}

  /**
   * Replaces {@code previous} in {@code directory} by the cluster's version, and returns that.
   * Sends one request if the two are equal. The history is written after the refs, so that an
   * interrupted update never attributes lost refs to the current history.
   */
  UpdateResult applyUpdate(
      RepositoryIdentity repository, Path directory, RefSnapshot previous, FetchClient source)
      throws IOException {
    RefSnapshot next = source.listRefs();
    if (next.equals(previous)) {
      return new UpdateResult(
          next, ExportedMetadata.updateFiles(directory, source, output.getTemporaryFiles()));
    }
    Path epochFile = directory.resolve(EPOCH_FILE_NAME);
    long exportedEpoch = readEpoch(epochFile);
    CopyHistory exported = readHistory(directory);
    JsonNode shown = source.checkIdentity();
    // The listing may have been that of a lost copy or history, unless the same precedes it.
    CopyHistory current = exported;
    long listedEpoch = exportedEpoch;
    while (!current.equals(CopyHistory.findCurrent(shown))
        || getRecoveryEpoch(shown) > listedEpoch) {
      current = CopyHistory.findCurrent(shown);
      listedEpoch = getRecoveryEpoch(shown);
      next = source.listRefs();
      shown = source.checkIdentity();
    }
    Path pendingFile = directory.resolve(PENDING_HISTORY_FILE_NAME);
    boolean isRecovered =
        getRecoveryEpoch(shown) > exportedEpoch
            || hasNewHistory(exported, shown)
            || hasNewHistory(CopyHistory.readFrom(pendingFile), shown);
    if (!previous.equals(RefSnapshot.ABSENT)
        && ((isRecovered && !next.includes(previous))
            || hasLostObjects(source, Sets.difference(previous.collectIds(), next.collectIds())))) {
      warnings.accept(
          "%s was recovered or rolled back after its last export, which may have the only copy of later pushes; that version is kept in %s"
              .formatted(
                  repository.name(), output.preserveVersion(repository, directory, previous)));
    } else if (!previous.equals(RefSnapshot.ABSENT)
        && !(current.isKnown() && current.equals(exported))
        && !next.includes(previous)) {
      // An unchanged run, or one of 0.2.0, may have read a later copy without recording its
      // history.
      output.preserveRefs(directory, previous);
    }
    if (!current.equals(exported)) {
      current.writeTo(pendingFile, output.getTemporaryFiles());
    }
    // The policy goes first, so that no exported ref lacks the rule that hides it.
    boolean hasNewMetadata =
        ExportedMetadata.updateFiles(directory, source, output.getTemporaryFiles());
    if (!next.equals(previous)) {
      output.openTarget(directory).updateSnapshot(previous, next, source);
    }
    if (!current.equals(exported)) {
      current.writeTo(directory.resolve(HISTORY_FILE_NAME), output.getTemporaryFiles());
    }
    Files.deleteIfExists(pendingFile);
    long epoch = shown.path("epoch").asLong();
    if (epoch > exportedEpoch) {
      output.getTemporaryFiles().replaceFile(epochFile, Long.toString(epoch).getBytes(ISO_8859_1));
    }
    return new UpdateResult(next, hasNewMetadata || !next.equals(previous));
  }

  /** Refs that are read from {@code directory} afterwards are of this history or a later one. */
  public static CopyHistory readHistory(Path directory) throws IOException {
    return CopyHistory.readFrom(directory.resolve(HISTORY_FILE_NAME));
  }

  /**
   * Returns whether {@code exported} is the copy and history that {@code shown}, a response of
   * {@code /repositories/show}, reports as current.
   */
  public static boolean hasCurrentHistory(CopyHistory exported, JsonNode shown) {
    return exported.isKnown()
        && exported.equals(CopyHistory.findCurrent(shown))
        && getRecoveryEpoch(shown) <= exported.epoch();
  }

  private static boolean hasLostObjects(FetchClient source, Set<ObjectId> ids) throws IOException {
    if (source.hasObjects(ids)) {
      return false;
    }
    Set<ObjectId> unrecordedIds = new HashSet<>(ids);
    source
        .openReflog()
        .visitOwnEntries(
            entry -> {
              unrecordedIds.remove(ObjectId.fromString(entry.path("oldId").asText()));
              return !unrecordedIds.isEmpty();
            });
    return !source.hasObjects(unrecordedIds);
  }

  private static boolean hasNewHistory(CopyHistory exported, JsonNode shown) {
    CopyHistory reported = CopyHistory.findAtEpoch(shown, exported.epoch());
    return reported.isKnown() && !reported.equals(exported);
  }

  private static long getRecoveryEpoch(JsonNode shown) {
    return shown.path("recoveryEpoch").asLong();
  }

  /** A damaged file counts as absent, which at worst preserves a version needlessly. */
  private static long readEpoch(Path file) throws IOException {
    return DurableFiles.exists(file)
        ? Objects.requireNonNullElse(
            Longs.tryParse(Files.readString(file, ISO_8859_1)), FIRST_EPOCH)
        : FIRST_EPOCH;
  }
}
