package dev.mover.storage.replica;

import com.google.common.io.MoreFiles;
import com.google.common.primitives.Ints;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.namespace.Copies;
import dev.mover.replication.History;
import dev.mover.runtime.file.DurableFiles;
import dev.mover.runtime.file.FullDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds an empty file, {@code ID-EPOCH.TERM}, for each replica that was copied from another member
 * in that term and may be ahead of this member's log. After a forced recovery, the log may give the
 * versions of those writes to others, which the replica would skip as a redo. Thread-safe.
 */
final class RestoreMarkers {
  /** The term of a replica that only a restore may use, because the log has lost its writes. */
  static final int INVALID_TERM = -1;

  /** The term of a fork's replica that may have a later version of the source than the fork. */
  static final int FORK_TERM = -2;

  private final ReplicaLayout layout;
  private final Path directory;
  private final Map<String, Integer> termsById = new ConcurrentHashMap<>();
  private volatile IntSupplier currentTerm = () -> 0;
  private volatile IntFunction<History> historyOfTerm = _ -> new History("", 0, 0);

  RestoreMarkers(ReplicaLayout layout) throws IOException {
    this.layout = layout;
    directory = layout.getMarkerDirectory().resolveSibling("restored");
    if (DurableFiles.exists(directory)) {
      for (Path file : MoreFiles.listFiles(directory)) {
        Integer term = Ints.tryParse(MoreFiles.getFileExtension(file));
        if (term != null) {
          termsById.merge(MoreFiles.getNameWithoutExtension(file), term, Math::min);
        }
      }
    }
  }

  void setTermSupplier(IntSupplier termSupplier, IntFunction<History> historyOfTerm) {
    currentTerm = termSupplier;
    this.historyOfTerm = historyOfTerm;
  }

  History getCurrentHistory() {
    return historyOfTerm.apply(getCurrentTerm());
  }

  int getCurrentTerm() {
    return currentTerm.getAsInt();
  }

  boolean hasMarker(CopyId id) {
    return findTerm(id) != null;
  }

  boolean isInvalid(CopyId id) {
    return Integer.valueOf(INVALID_TERM).equals(findTerm(id));
  }

  boolean hasForkMarker(CopyId id) {
    return Integer.valueOf(FORK_TERM).equals(findTerm(id));
  }

  /** Returns whether a forced recovery lies between the replica's restore and {@code term}. */
  boolean isFromEarlierHistory(CopyId id, int term) {
    Integer restoreTerm = findTerm(id);
    return restoreTerm != null
        && restoreTerm >= 0
        && historyOfTerm.apply(term).startedAfter(restoreTerm);
  }

  /**
   * Keeps an existing marker. That of a new replica is not synced; see {@link IncompleteMarkers}.
   */
  void addMarker(CopyId id, int term) throws IOException {
    synchronized (this) {
      if (hasMarker(id)) {
        return;
      }
      DurableFiles.createDirectories(directory);
      Files.write(getPath(id, term), new byte[0]);
      termsById.put(Copies.formatId(id), term);
    }
    if (DurableFiles.exists(layout.locateReplica(id))) {
      DurableFiles.syncDirectory(directory);
    }
  }

  /** Durably changes the term of the marker, if there is one. */
  synchronized void updateMarker(CopyId id, int term) throws IOException {
    Integer previousTerm = findTerm(id);
    if (previousTerm != null && previousTerm != term) {
      Path path = getPath(id, term);
      FullDisk.retryWrite(
          path, () -> Files.move(getPath(id, previousTerm), path, StandardCopyOption.ATOMIC_MOVE));
      termsById.put(Copies.formatId(id), term);
      DurableFiles.syncDirectory(directory);
    }
  }

  void removeMarkerDurably(CopyId id) throws IOException {
    removeMarkerIf(id, () -> true);
    DurableFiles.syncDirectory(directory);
  }

  /** No marker is added between the test of {@code condition} and the removal. */
  void removeMarkerIf(CopyId id, BooleanSupplier condition) throws IOException {
    if (hasMarker(id)) {
      synchronized (this) {
        Integer term = findTerm(id);
        if (term != null && condition.getAsBoolean()) {
          Files.deleteIfExists(getPath(id, term));
          termsById.remove(Copies.formatId(id));
        }
      }
    }
  }

  private @Nullable Integer findTerm(CopyId id) {
    return termsById.isEmpty() ? null : termsById.get(Copies.formatId(id));
  }

  private Path getPath(CopyId id, int term) {
    return directory.resolve(Copies.formatId(id) + "." + term);
  }
}
