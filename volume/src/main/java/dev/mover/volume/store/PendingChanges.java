package dev.mover.volume.store;

import static dev.mover.volume.VolumeGeometry.CHUNK_BYTES;
import static dev.mover.volume.VolumeGeometry.GROUP_CHUNKS;
import static dev.mover.volume.store.ChunkHashes.HASH_BYTES;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import dev.mover.storage.spi.WriteBackGate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The applied changes of a replica that its files do not have yet, merged by chunk. Thread-safe.
 *
 * <p>Changes go to a group's open generation. {@link WriteBack} seals that, writes it, and then
 * removes it, so a group has at most two generations. A reader takes its copy of a group before it
 * reads the files: whatever is written meanwhile is then in the copy, or belongs to a later change.
 */
final class PendingChanges {
  private static final ByteString ZERO_SUM = ByteString.copyFrom(new byte[HASH_BYTES]);

  private final NavigableMap<Integer, PendingGroup> openGroups = new TreeMap<>();
  private final NavigableMap<Integer, PendingGroup> sealedGroups = new TreeMap<>();

  /** The latest runs that the dirty marker has not recorded. */
  private final Deque<DirtyMarker.Intent> intents = new ArrayDeque<>(0);

  private WriteBackGate gate = WriteBackGate.OPEN;
  private long allocationBytes;
  private volatile long heapBytes;

  /** Such a run is written at once: waiting would save no disk operation, or delay free space. */
  static boolean isWrittenAtOnce(ChunkRun run) {
    return Caching.forClientAccess(ChunkRange.ofRun(run)).isDirect();
  }

  synchronized void setWriteBackGate(WriteBackGate newGate) {
    gate.addPendingBytes(-allocationBytes);
    gate = newGate;
    gate.addPendingBytes(allocationBytes);
  }

  synchronized WriteBackGate getWriteBackGate() {
    return gate;
  }

  long getHeapBytes() {
    return heapBytes;
  }

  /**
   * @param storedGroups has each group that a run of zeros covers and the files may not have empty
   */
  synchronized void addChange(long version, VolumeChange change, BitSet storedGroups) {
    Usage usage = new Usage();
    for (ChunkRun run : change.getRunsList()) {
      ChunkRange range = ChunkRange.ofRun(run);
      intents.addLast(new DirtyMarker.Intent(version, range.start(), range.end()));
      if (intents.size() > DirtyMarker.MAX_INTENT_COUNT) {
        intents.removeFirst();
      }
      if (run.getData().isEmpty()) {
        BitSet groups = listGroups(range);
        groups.or(storedGroups);
        for (int index = groups.nextSetBit(range.getFirstGroup());
            index >= 0 && index <= range.getLastGroup();
            index = groups.nextSetBit(index + 1)) {
          addZeros(usage.openGroup(index, version), run);
        }
      } else {
        for (int index = range.getFirstGroup(); index <= range.getLastGroup(); index++) {
          addData(usage.openGroup(index, version), run);
        }
      }
    }
    for (GroupSum sum : change.getSumsList()) {
      usage.openGroup(sum.getGroup(), version).setSum(copyBytes(sum.getSum()));
    }
    usage.reportChanges();
  }

  /** Returns what the files lack of a group, or null if nothing. */
  synchronized @Nullable PendingGroup copyGroup(int index) {
    PendingGroup open = openGroups.get(index);
    PendingGroup sealed = sealedGroups.get(index);
    return open == null ? sealed : open.copyOver(sealed);
  }

  /** Returns the groups of {@code range} that have pending changes. */
  synchronized BitSet listGroups(ChunkRange range) {
    BitSet indexes = new BitSet();
    listGenerations(range).forEach(group -> indexes.set(group.getIndex()));
    return indexes;
  }

  /** Returns the pending sums of the groups of {@code range}; later ones replace earlier ones. */
  synchronized List<GroupSum> listSums(ChunkRange range) {
    List<GroupSum> sums = new ArrayList<>();
    for (PendingGroup group : listGenerations(range)) {
      ByteString sum = group.findSum();
      if (sum != null) {
        sums.add(GroupSum.newBuilder().setGroup(group.getIndex()).setSum(sum).build());
      }
    }
    return sums;
  }

  /** Returns the sealed generations and then the open ones. Only their identity may be used. */
  synchronized List<PendingGroup> listGenerations(ChunkRange range) {
    List<PendingGroup> groups = new ArrayList<>();
    for (NavigableMap<Integer, PendingGroup> map : List.of(sealedGroups, openGroups)) {
      groups.addAll(map.subMap(range.getFirstGroup(), true, range.getLastGroup(), true).values());
    }
    return groups;
  }

  @SuppressWarnings("ReferenceEquality") // A later generation has the same index.
  synchronized boolean isPending(PendingGroup group) {
    return openGroups.get(group.getIndex()) == group || sealedGroups.get(group.getIndex()) == group;
  }

  synchronized boolean hasOpenGeneration(int index) {
    return openGroups.containsKey(index);
  }

  /** Returns the oldest generation of a group, which no longer changes, or null if it has none. */
  synchronized @Nullable PendingGroup sealGroup(int index) {
    return sealedGroups.computeIfAbsent(index, openGroups::remove);
  }

  /** Follows the write of sealed {@code groups}. */
  synchronized void removeGroups(List<PendingGroup> groups) {
    groups.forEach(group -> sealedGroups.remove(group.getIndex()));
    releaseGroups(groups);
  }

  /** Removes and returns the intents that precede the next write to the files. */
  synchronized List<DirtyMarker.Intent> takeIntents() {
    List<DirtyMarker.Intent> taken = List.copyOf(intents);
    intents.clear();
    return taken;
  }

  /** Undoes {@link #takeIntents}. */
  synchronized void restoreIntents(List<DirtyMarker.Intent> taken) {
    taken.reversed().forEach(intents::addFirst);
  }

  synchronized void discardAll() {
    releaseGroups(Iterables.concat(sealedGroups.values(), openGroups.values()));
    sealedGroups.clear();
    openGroups.clear();
    intents.clear();
  }

  private void releaseGroups(Iterable<PendingGroup> groups) {
    Usage usage = new Usage();
    groups.forEach(group -> usage.countGroup(group, -1));
    usage.reportChanges();
  }

  private static void addZeros(PendingGroup group, ChunkRun run) {
    ChunkRange part = ChunkRange.ofRun(run).intersectGroup(group.getIndex());
    PendingChunk zeros =
        new PendingChunk(
            ByteString.EMPTY,
            0,
            run.hasPreviousHashes() ? OptionalLong.of(0) : OptionalLong.empty(),
            null);
    for (long chunk = part.start(); chunk < part.end(); chunk++) {
      group.putChunk(chunk, zeros, ByteString.EMPTY);
    }
    if (part.getCount() == GROUP_CHUNKS) {
      group.setSum(ZERO_SUM);
    }
  }

  private static void addData(PendingGroup group, ChunkRun run) {
    ChunkRange part = ChunkRange.ofRun(run).intersectGroup(group.getIndex());
    // A slice would keep the whole log entry on the heap.
    boolean needsCopy = !isWrittenAtOnce(run);
    for (long chunk = part.start(); chunk < part.end(); chunk++) {
      int index = (int) (chunk - run.getStartChunk());
      ByteString data = run.getData().substring(index * CHUNK_BYTES, (index + 1) * CHUNK_BYTES);
      ByteString hash = run.getHashes().substring(index * HASH_BYTES, (index + 1) * HASH_BYTES);
      group.putChunk(
          chunk,
          new PendingChunk(
              needsCopy ? copyBytes(data) : data,
              ChunkHashes.readLong(hash, 0),
              run.hasPreviousHashes()
                  ? OptionalLong.of(ChunkHashes.getPrefix(run.getPreviousHashes(), index))
                  : OptionalLong.empty(),
              null),
          hash);
    }
  }

  private static ByteString copyBytes(ByteString bytes) {
    return UnsafeByteOperations.unsafeWrap(bytes.toByteArray());
  }

  /** Adds up how groups grow, so that the shared counters are updated once. */
  private final class Usage {
    private @Nullable PendingGroup modifiedGroup;
    private long addedHeapBytes;
    private long addedAllocationBytes;

    /** Returns the open generation, which the caller may modify until the next call. */
    PendingGroup openGroup(int index, long version) {
      countModifiedGroup();
      PendingGroup group = openGroups.get(index);
      if (group == null) {
        group = new PendingGroup(index);
        openGroups.put(index, group);
      } else {
        countGroup(group, -1);
      }
      group.setVersion(version);
      modifiedGroup = group;
      return group;
    }

    void countGroup(PendingGroup group, int count) {
      addedHeapBytes += count * group.getHeapBytes();
      addedAllocationBytes += count * group.getAllocationBytes();
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // The caller holds the monitor.
    void reportChanges() {
      countModifiedGroup();
      heapBytes += addedHeapBytes;
      allocationBytes += addedAllocationBytes;
      gate.addPendingBytes(addedAllocationBytes);
      MemoryBudget.PROCESS.addUsage(MemoryPool.VOLUME_WRITEBACK, addedHeapBytes);
    }

    private void countModifiedGroup() {
      if (modifiedGroup != null) {
        countGroup(modifiedGroup, 1);
        modifiedGroup = null;
      }
    }
  }
}
