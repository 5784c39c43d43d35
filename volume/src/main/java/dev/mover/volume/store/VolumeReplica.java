package dev.mover.volume.store;

import com.google.protobuf.ByteString;
import dev.mover.protocol.Digest;
import dev.mover.volume.BulkTasks;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The files and current state of an open replica, and the lock that makes a change atomic for
 * readers. Bulk data is read outside the lock, so a slow disk read does not delay a change.
 */
final class VolumeReplica {
  /** A read with more modified groups than this reads them again without the lock. */
  private static final int MAX_LOCKED_GROUP_COUNT = 2;

  /** After this many passes without the lock, a read takes it whatever remains. */
  private static final int MAX_UNLOCKED_PASS_COUNT = 3;

  /** Reads from the files while no change is being applied. */
  @FunctionalInterface
  interface LockedRead<T> {
    T readValue() throws IOException;
  }

  private final VolumeFiles files;
  private final ChangeTracker tracker;
  private final ReadWriteLock lock = new ReentrantReadWriteLock();
  private final Set<ReadWatch> readWatches = ConcurrentHashMap.newKeySet();

  private volatile VolumeState state;

  VolumeReplica(VolumeFiles files, VolumeState state, int trackerCapacity) {
    this.files = files;
    this.state = state;
    tracker = new ChangeTracker(trackerCapacity, state.version());
  }

  VolumeFiles getFiles() {
    return files;
  }

  VolumeState getState() {
    return state;
  }

  ChangeTracker getTracker() {
    return tracker;
  }

  /** Starts tracking between two changes, so that every change after the current one is tracked. */
  ChangeTracker.Subscription trackChanges() throws IOException {
    return readLocked(tracker::addSubscriber);
  }

  /** {@code change} is null if its body is empty. */
  void applyChange(long version, @Nullable VolumeChange change) throws IOException {
    lock.writeLock().lock();
    try {
      state =
          change == null
              ? new VolumeState(version, state.digest(), state.allocatedChunkCount())
              : addChange(version, change);
    } finally {
      lock.writeLock().unlock();
    }
  }

  <T> T readLocked(LockedRead<T> read) throws IOException {
    lock.readLock().lock();
    try {
      return read.readValue();
    } finally {
      lock.readLock().unlock();
    }
  }

  /** Starts recording the groups of {@code range} whose modification a later read may miss. */
  ReadWatch watchRange(ChunkRange range) {
    return new ReadWatch(range, readWatches);
  }

  /** Like {@link #readGroups} for a range within one group. */
  ChunkContent readContent(VolumeFiles source, ChunkRange range, Caching caching)
      throws IOException {
    return readGroups(source, range, _ -> caching).getFirst();
  }

  /**
   * Reads the data and hashes that a whole range had at one version, and returns one part for each
   * group. The groups that a change modifies meanwhile are read again, finally under the lock.
   *
   * @param source this replica's files, possibly opened again
   */
  List<ChunkContent> readGroups(
      VolumeFiles source, ChunkRange range, Function<ChunkRange, Caching> caching)
      throws IOException {
    List<ChunkRange> parts = range.splitByGroup();
    ByteString[] data = new ByteString[parts.size()];
    try (ReadWatch watch = watchRange(range)) {
      BitSet unread = new BitSet();
      unread.set(0, parts.size());
      for (int passCount = 1; ; passCount++) {
        int[] indexes = unread.stream().toArray();
        BulkTasks.runForRequest(
            indexes.length,
            position -> {
              ChunkRange part = parts.get(indexes[position]);
              data[indexes[position]] = source.readData(part, caching.apply(part));
            });
        if (watch.countModifiedGroups() <= MAX_LOCKED_GROUP_COUNT
            || passCount >= MAX_UNLOCKED_PASS_COUNT) {
          lock.readLock().lock();
          try {
            return completeRead(source, parts, data, watch.takeModifiedGroups());
          } finally {
            lock.readLock().unlock();
          }
        }
        unread = watch.takeModifiedGroups();
      }
    }
  }

  private static List<ChunkContent> completeRead(
      VolumeFiles source, List<ChunkRange> parts, ByteString[] data, BitSet modifiedParts)
      throws IOException {
    List<ChunkContent> contents = new ArrayList<>(parts.size());
    for (int index = 0; index < parts.size(); index++) {
      ChunkRange part = parts.get(index);
      if (modifiedParts.get(index)) {
        data[index] = source.readData(part, Caching.BUFFERED);
      }
      contents.add(new ChunkContent(part, source.readHashes(part), data[index]));
    }
    return contents;
  }

  private VolumeState addChange(long version, VolumeChange change) throws IOException {
    files.addChange(version, change);
    // A read whose watch opens too late for this loop finds the change pending.
    for (ChunkRun run : change.getRunsList()) {
      ChunkRange range = ChunkRange.ofRun(run);
      readWatches.forEach(watch -> watch.recordWrite(range));
      tracker.recordRun(version, run);
    }
    return new VolumeState(
        version, Digest.fromBytes(change.getDigest()), change.getAllocatedChunkCount());
  }
}
