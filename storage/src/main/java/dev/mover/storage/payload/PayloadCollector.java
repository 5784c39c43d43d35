package dev.mover.storage.payload;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.replication.LogStatus;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.replica.DiskSpace;
import java.io.IOException;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Deletes the payloads that the log no longer needs. A pack shares its inode with its payload, so a
 * deleted repository frees no space until then. A member that is short of space therefore does not
 * wait for the next regular checkpoint.
 */
public final class PayloadCollector {
  /** Payloads stay on disk until the log is truncated, so this many trigger a checkpoint. */
  public static final long MAX_BYTES_PER_CHECKPOINT = 512 << 20;

  /** The log is also kept for lagging members, which may take longer. */
  private static final Duration TRUNCATION_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final NamespaceGroup group;
  private final PayloadStore payloads;
  private final DiskSpace diskSpace;
  private final LongSupplier durableIndex;

  public PayloadCollector(
      NamespaceGroup group, PayloadStore payloads, DiskSpace diskSpace, LongSupplier durableIndex) {
    this.group = group;
    this.payloads = payloads;
    this.diskSpace = diskSpace;
    this.durableIndex = durableIndex;
  }

  public void collectPayloads() throws IOException {
    LogStatus status = group.getStatus();
    if (diskSpace.needsCheckpoint()
        || (isShortOfSpace() && getLastAppliedPayloadIndex() > durableIndex.getAsLong())) {
      group.getLog().requestCheckpoint();
    }
    payloads.deleteUnusedPayloads(status.firstRetainedIndex(), status.lastIndex());
  }

  /** If space is short, waits until the payloads of the entries applied so far are deleted. */
  public void awaitCollection() throws IOException {
    long index = getLastAppliedPayloadIndex();
    Stopwatch sinceStart = Stopwatch.createStarted();
    while (isShortOfSpace()
        && group.getStatus().firstRetainedIndex() <= index
        && index > 0
        && sinceStart.elapsed().compareTo(TRUNCATION_TIMEOUT) < 0) {
      collectPayloads();
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
    collectPayloads();
    diskSpace.refresh();
  }

  private long getLastAppliedPayloadIndex() {
    return payloads.findLastReference(group.getStatus().appliedIndex());
  }

  private boolean isShortOfSpace() {
    return diskSpace.getFreeBytes() < MAX_BYTES_PER_CHECKPOINT;
  }
}
