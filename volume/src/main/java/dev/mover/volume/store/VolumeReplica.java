package dev.mover.volume.store;

import com.google.protobuf.ByteString;
import dev.mover.protocol.Digest;
import java.io.IOException;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;

/**
 * The files and current state of an open replica, and the lock that makes a change atomic for
 * readers. Bulk data is read outside the lock, so a slow disk read does not delay a change.
 */
final class VolumeReplica {
  private static final int STRIPE_COUNT = 1021;

  /** Reads from the files while no change is being applied. */
  @FunctionalInterface
  interface LockedRead<T> {
    T readValue() throws IOException;
  }

  private final VolumeFiles files;
  private final ChangeTracker tracker;
  private final ReadWriteLock lock = new ReentrantReadWriteLock();

  /** The version that last modified any group whose index has this remainder. */
  private final long[] stripeVersions = new long[STRIPE_COUNT];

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
              : writeChange(version, change);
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

  /**
   * Reads the data and hashes that a range within one group had at one version.
   *
   * @param source this replica's files, possibly opened again
   */
  ChunkContent readContent(VolumeFiles source, ChunkRange range, Caching caching)
      throws IOException {
    long startVersion = state.version();
    ByteString data = source.readData(range, caching);
    return readLocked(
        () ->
            stripeVersions[range.getFirstGroup() % STRIPE_COUNT] <= startVersion
                ? new ChunkContent(range, source.readHashes(range), data)
                : source.readContent(range, Caching.BUFFERED));
  }

  private VolumeState writeChange(long version, VolumeChange change) throws IOException {
    for (ChunkRun run : change.getRunsList()) {
      ChunkRange range = ChunkRange.ofRun(run);
      for (int group = range.getFirstGroup(); group <= range.getLastGroup(); group++) {
        stripeVersions[group % STRIPE_COUNT] = version;
      }
      tracker.recordRun(version, run);
    }
    files.startRuns(change.getRunsList());
    for (GroupSum sum : change.getSumsList()) {
      files.writeSum(sum);
    }
    return new VolumeState(
        version, Digest.fromBytes(change.getDigest()), change.getAllocatedChunkCount());
  }
}
