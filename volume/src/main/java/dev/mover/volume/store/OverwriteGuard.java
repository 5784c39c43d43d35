package dev.mover.volume.store;

import static dev.mover.volume.VolumeGeometry.CHUNK_BYTES;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.protobuf.ByteString;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.volume.BulkTasks;
import dev.mover.volume.store.OverwrittenChunks.Entry;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a change from erasing an outside modification. A member that lags cannot know whether its
 * copy is already sealed, so every chunk is compared with its previous hash before it is
 * overwritten, and unexpected content is saved in {@link OverwrittenChunks}.
 *
 * <p>After a crash, a chunk may hold the data of a change that redo has not reached. It is saved
 * too, and that change removes the entry. A chunk that a power loss tore between sectors cannot be
 * told from a modification, so its entry stays. Thread-safe if the runs of one chunk come in order.
 */
final class OverwriteGuard {
  private static final Logger logger = LoggerFactory.getLogger(OverwriteGuard.class);
  private static final int MAX_REPORTED_CHUNK_COUNT = 8;

  /**
   * What the chunks of {@code run} hold before the change with {@code version} writes it.
   *
   * @param prefixes the previous hash prefixes, as in {@code ChunkRun.previous_hashes}
   * @param isUncertain see {@link Entry#isExpectationUncertain}
   * @param superseded by chunk, what the changes wrote that {@code run} replaces in memory
   */
  record Expectation(
      long version,
      ChunkRun run,
      ByteString prefixes,
      boolean isUncertain,
      Map<Long, PendingChunk.Prefixes> superseded) {
    boolean expectsData() {
      return !prefixes.equals(ChunkContent.getZeros(prefixes.size()));
    }

    /** Returns whether the run, or a change that it replaces, writes data with {@code prefix}. */
    boolean writesPrefix(long chunk, long prefix) {
      PendingChunk.Prefixes earlier = superseded.get(chunk);
      return prefix == getNewPrefix(run, chunk)
          || (earlier != null && earlier.containsPrefix(prefix));
    }
  }

  private final VolumeFiles files;
  private final DirtyMarker dirtyMarker;
  private final OverwrittenChunks savedChunks;

  OverwriteGuard(VolumeFiles files, DirtyMarker dirtyMarker) throws IOException {
    this.files = files;
    this.dirtyMarker = dirtyMarker;
    savedChunks = new OverwrittenChunks(files.getDirectory());
  }

  /** Must be called before the hashes of {@code run} are written. */
  Expectation createExpectation(
      long version, ChunkRun run, Map<Long, PendingChunk.Prefixes> superseded) throws IOException {
    return run.hasPreviousHashes()
        ? new Expectation(version, run, run.getPreviousHashes(), false, superseded)
        : new Expectation(
            version,
            run,
            files.readHashPrefixes(ChunkRange.ofRun(run)),
            dirtyMarker.isInherited(),
            superseded);
  }

  /** Must be called after earlier runs have written the same chunks, and before this one does. */
  void checkRun(Expectation expectation, Caching caching) throws IOException {
    saveUnexpectedChunks(expectation, ChunkRange.ofRun(expectation.run), caching);
    boolean hasEntries = removeExplainedEntries(expectation);
    // Redo may save thousands of chunks, which the next flush syncs together.
    if (hasEntries && !dirtyMarker.isInherited()) {
      savedChunks.sync();
    }
  }

  /**
   * Checks the chunks of changes that a crash may have interrupted and that will not be applied.
   *
   * @param expectations in the order of the log
   * @param unknownChunks written by changes that are not in the log, and so cannot be checked
   */
  void checkInterruptedRuns(List<Expectation> expectations, RangeSet<Long> unknownChunks)
      throws IOException {
    RangeSet<Long> checkedChunks = TreeRangeSet.create(unknownChunks);
    for (Expectation expectation : expectations) {
      Range<Long> chunks = ChunkRange.ofRun(expectation.run).toRange();
      for (Range<Long> unchecked : checkedChunks.complement().subRangeSet(chunks).asRanges()) {
        saveUnexpectedChunks(expectation, ChunkRange.ofRange(unchecked), Caching.BUFFERED);
      }
      checkedChunks.add(chunks);
      var _ = removeExplainedEntries(expectation);
    }
    for (Entry entry : savedChunks.findEntries(ChunkRange.ALL)) {
      // The log may also hold changes that were rejected, or that follow missing ones.
      ByteString storedPrefix =
          files.readHashPrefixes(new ChunkRange(entry.chunk(), entry.chunk() + 1));
      if (unknownChunks.contains(entry.chunk())
          || entry.actualPrefix() == ChunkHashes.getPrefix(storedPrefix, 0)) {
        savedChunks.removeEntry(entry);
      }
    }
    savedChunks.sync();
  }

  void verifyNoSavedChunks() throws CorruptCopyException {
    List<Entry> entries = savedChunks.findEntries(ChunkRange.ALL);
    if (!entries.isEmpty()) {
      throw new CorruptCopyException(
          "%s: %d modified chunks were found under later writes, first at %s"
              .formatted(
                  files.getDirectory(),
                  entries.size(),
                  entries.stream()
                      .limit(MAX_REPORTED_CHUNK_COUNT)
                      .map(entry -> new ChunkRange(entry.chunk(), entry.chunk() + 1))
                      .toList()));
    }
  }

  void discardSavedChunks(long maxVersion) throws IOException {
    for (Entry entry : savedChunks.findEntries(ChunkRange.ALL)) {
      if (entry.version() <= maxVersion) {
        savedChunks.removeEntry(entry);
      }
    }
    savedChunks.sync();
  }

  void syncSavedChunks() throws IOException {
    savedChunks.sync();
  }

  private void saveUnexpectedChunks(Expectation expectation, ChunkRange range, Caching caching)
      throws IOException {
    if (!expectation.run.getData().isEmpty() || range.getFirstGroup() == range.getLastGroup()) {
      for (ChunkRange part : range.splitByGroup()) {
        saveUnexpectedChunksOfGroup(expectation, part, caching);
      }
    } else {
      BulkTasks.runAll(
          files.findGroupsWithData(range).iterator(),
          part -> saveUnexpectedChunksOfGroup(expectation, part, Caching.forClientAccess(part)));
    }
  }

  private void saveUnexpectedChunksOfGroup(
      Expectation expectation, ChunkRange part, Caching caching) throws IOException {
    ByteString data;
    try {
      data = files.readDataBeforeWrite(part, caching);
    } catch (IOException e) {
      // The write may repair an unreadable sector.
      logger.warn(
          "cannot read {} of {} before a write: {}", part, files.getDirectory(), e.toString());
      return;
    }
    ByteString actualPrefixes =
        ChunkHashes.toPrefixes(files.getHasher().computeHashes(part.start(), data));
    for (int index = 0; index < part.getCount(); index++) {
      long chunk = part.start() + index;
      long actual = ChunkHashes.getPrefix(actualPrefixes, index);
      long expected =
          ChunkHashes.getPrefix(
              expectation.prefixes, (int) (chunk - expectation.run.getStartChunk()));
      if (actual != expected) {
        Entry entry =
            new Entry(chunk, expectation.version, actual, expected, expectation.isUncertain);
        if (!matchesHash(entry, expectation)) {
          savedChunks.addEntry(
              entry, data.substring(index * CHUNK_BYTES, (index + 1) * CHUNK_BYTES));
        }
      }
    }
  }

  /** Removes what an interrupted write of the run explains; returns whether any entry stays. */
  private boolean removeExplainedEntries(Expectation expectation) throws IOException {
    boolean hasEntries = false;
    for (Entry entry : savedChunks.findEntries(ChunkRange.ofRun(expectation.run))) {
      if (matchesHash(entry, expectation)) {
        savedChunks.removeEntry(entry);
      } else {
        hasEntries = true;
      }
    }
    return hasEntries;
  }

  /** Returns whether the entry shows the data of the run, or its hash ahead of its data. */
  private static boolean matchesHash(Entry entry, Expectation expectation) {
    return expectation.writesPrefix(entry.chunk(), entry.actualPrefix())
        || (entry.isExpectationUncertain()
            && expectation.writesPrefix(entry.chunk(), entry.expectedPrefix()));
  }

  static long getNewPrefix(ChunkRun run, long chunk) {
    return ChunkHashes.readLong(
        run.getHashes(), (int) (chunk - run.getStartChunk()) * ChunkHashes.HASH_BYTES);
  }
}
