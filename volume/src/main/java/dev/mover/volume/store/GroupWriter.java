package dev.mover.volume.store;

import static dev.mover.volume.VolumeGeometry.CHUNK_BYTES;
import static dev.mover.volume.VolumeGeometry.GROUP_CHUNKS;

import com.google.protobuf.ByteString;
import dev.mover.runtime.background.BackgroundScheduler;
import dev.mover.runtime.failure.Failpoints;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/**
 * Writes sealed {@link PendingGroup}s to the files: the intents, then the data of each run once
 * {@link OverwriteGuard} has checked what it replaces, its hashes, and the sums. Repeating that
 * after a failure at any step has the same result. Thread-safe for different groups.
 */
final class GroupWriter {
  /** On a disk of 3,000 operations and 125 MiB a second, this much costs less than a request. */
  private static final int MAX_READ_GAP_CHUNKS = 8;

  private final VolumeFiles files;
  private final DirtyMarker dirtyMarker;
  private final OverwriteGuard guard;
  private final Lock intentLock = new ReentrantLock();

  /** Direct writes share it. One cannot invalidate a folio that a buffered write is dirtying. */
  private final ReadWriteLock pageCacheLock = new ReentrantReadWriteLock();

  GroupWriter(VolumeFiles files, DirtyMarker dirtyMarker, OverwriteGuard guard) {
    this.files = files;
    this.dirtyMarker = dirtyMarker;
    this.guard = guard;
  }

  /** {@code groups} are ascending. If {@code isPaced}, each run waits for the scheduler. */
  void writeGroups(List<PendingGroup> groups, boolean isPaced) throws IOException {
    long allocationBytes = groups.stream().mapToLong(PendingGroup::getAllocationBytes).sum();
    files.getPendingChanges().getWriteBackGate().admitWrite(allocationBytes);
    Failpoints.reach("volume.writeBack.admitted");
    List<OverwriteGuard.Expectation> runs = listRuns(groups);
    for (int index = 0; isPaced && index < runs.size(); index++) {
      BackgroundScheduler.PROCESS.awaitLogWrite(
          Math.max(CHUNK_BYTES, runs.get(index).run().getData().size()));
    }
    VolumeFiles writableFiles = files.openForWriting();
    recordIntents();
    boolean isDirect = runs.stream().allMatch(each -> selectCaching(each.run()).isDirect());
    for (int index = 0; !isDirect && index < groups.size(); index++) {
      files.prefetchHashes(ChunkRange.ofGroup(groups.get(index).getIndex(), files.getGeometry()));
    }
    prefetchReplacedChunks(runs);
    for (OverwriteGuard.Expectation expectation : runs) {
      guard.checkRun(expectation, selectCaching(expectation.run()));
    }
    Lock lock = isDirect ? pageCacheLock.readLock() : pageCacheLock.writeLock();
    lock.lock();
    try {
      for (OverwriteGuard.Expectation expectation : runs) {
        writableFiles.storeRun(expectation.run(), selectCaching(expectation.run()));
      }
    } finally {
      lock.unlock();
    }
    writableFiles.storeSums(listSums(groups));
    if (!isDirect) {
      // Otherwise the next sync would write all batches at once, ahead of the log.
      writableFiles.startWriteback();
    }
  }

  private void recordIntents() throws IOException {
    intentLock.lock();
    try {
      List<DirtyMarker.Intent> intents = files.getPendingChanges().takeIntents();
      try {
        dirtyMarker.recordModifications(intents);
      } catch (IOException e) {
        files.getPendingChanges().restoreIntents(intents);
        throw e;
      }
    } finally {
      intentLock.unlock();
    }
  }

  /** The device then serves the cache misses together, and near ones in one request. */
  private void prefetchReplacedChunks(List<OverwriteGuard.Expectation> runs) throws IOException {
    List<ChunkRange> spans = new ArrayList<>();
    for (OverwriteGuard.Expectation expectation : runs) {
      ChunkRange range = ChunkRange.ofRun(expectation.run());
      if (!selectCaching(expectation.run()).isDirect() && expectation.expectsData()) {
        boolean isNear =
            !spans.isEmpty() && range.start() - spans.getLast().end() <= MAX_READ_GAP_CHUNKS;
        spans.add(isNear ? new ChunkRange(spans.removeLast().start(), range.end()) : range);
      }
    }
    for (ChunkRange span : spans) {
      files.prefetchStoredData(span);
    }
  }

  private static Caching selectCaching(ChunkRun run) {
    return run.getData().isEmpty()
        ? Caching.BUFFERED
        : Caching.forClientAccess(ChunkRange.ofRun(run));
  }

  private static List<GroupSum> listSums(List<PendingGroup> groups) {
    List<GroupSum> sums = new ArrayList<>();
    for (PendingGroup group : groups) {
      ByteString sum = group.findSum();
      if (sum != null) {
        sums.add(GroupSum.newBuilder().setGroup(group.getIndex()).setSum(sum).build());
      }
    }
    return sums;
  }

  /** Returns the longest runs of {@code groups}, each with what the files should hold. */
  private List<OverwriteGuard.Expectation> listRuns(List<PendingGroup> groups) throws IOException {
    List<OverwriteGuard.Expectation> runs = new ArrayList<>();
    List<PendingChunk> run = new ArrayList<>();
    List<ByteString> hashes = new ArrayList<>();
    long startChunk = 0;
    long version = groups.stream().mapToLong(PendingGroup::getVersion).max().orElse(0);
    for (PendingGroup group : groups) {
      long groupStart = (long) group.getIndex() * GROUP_CHUNKS;
      for (long chunk = groupStart; chunk < groupStart + GROUP_CHUNKS; chunk++) {
        PendingChunk pending = group.findChunk(chunk);
        if (pending == null) {
          continue;
        }
        if (!run.isEmpty()
            && (chunk != startChunk + run.size()
                || pending.isZero() != run.getFirst().isZero()
                || pending.storedPrefix().isEmpty() != run.getFirst().storedPrefix().isEmpty())) {
          runs.add(createExpectation(version, startChunk, run, hashes));
          run.clear();
          hashes.clear();
        }
        startChunk = run.isEmpty() ? chunk : startChunk;
        run.add(pending);
        hashes.add(pending.isZero() ? ByteString.EMPTY : group.getHash(chunk));
      }
    }
    if (!run.isEmpty()) {
      runs.add(createExpectation(version, startChunk, run, hashes));
    }
    return runs;
  }

  private OverwriteGuard.Expectation createExpectation(
      long version, long startChunk, List<PendingChunk> chunks, List<ByteString> hashes)
      throws IOException {
    ChunkRun.Builder run =
        ChunkRun.newBuilder()
            .setStartChunk(startChunk)
            .setChunkCount(chunks.size())
            .setData(ByteString.copyFrom(chunks.stream().map(PendingChunk::data).toList()))
            .setHashes(ByteString.copyFrom(hashes));
    ByteBuffer prefixes = ByteBuffer.allocate(chunks.size() * ChunkHashes.PREFIX_BYTES);
    Map<Long, PendingChunk.Prefixes> superseded = new HashMap<>();
    for (int index = 0; index < chunks.size(); index++) {
      PendingChunk chunk = chunks.get(index);
      prefixes.putLong(chunk.storedPrefix().orElse(0));
      if (chunk.superseded() != null) {
        superseded.put(startChunk + index, chunk.superseded());
      }
    }
    if (chunks.getFirst().storedPrefix().isPresent()) {
      run.setPreviousHashes(ByteString.copyFrom(prefixes.flip()));
    }
    return guard.createExpectation(version, run.build(), superseded);
  }
}
