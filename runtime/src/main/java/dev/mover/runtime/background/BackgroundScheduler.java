package dev.mover.runtime.background;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Meters a node's background use of its disk, its uplink and its processors, so that clients and
 * the log find them without a queue. Each has a {@link PacedQueue} whose rate follows the measured
 * queueing delay, so there is nothing to tune, and nodes that share a device or a link adapt to
 * each other. Thread-safe.
 */
public final class BackgroundScheduler {
  /** The largest disk operation. The log's writes wait behind whatever the device has queued. */
  public static final int MAX_OPERATION_BYTES = 1 << 20;

  private static final int METADATA_COST_BYTES = 128 << 10;
  private static final int MAX_DISK_OPERATION_COUNT = 4;
  private static final Duration DISK_TARGET_DELAY = Duration.ofMillis(2);
  private static final Duration UPLINK_TARGET_DELAY = Duration.ofMillis(1);

  private static final long SLICE_NANOS = Duration.ofMillis(10).toNanos();

  /** Each grant needs a wake-up, which on a saturated host takes as long as a short slice. */
  private static final long URGENT_SLICE_NANOS = Duration.ofMillis(50).toNanos();

  /** The time in the run queue for each {@link #SLICE_NANOS} on a processor. */
  private static final Duration PROCESSOR_TARGET_DELAY = Duration.ofMillis(2);

  /** The run queue delays single slices by very different amounts, so a sample is their mean. */
  private static final int SLICES_PER_SAMPLE = 8;

  /** One write to a socket occupies the link for about this long. */
  private static final double QUANTUM_SECONDS = 0.0005;

  private static final int MIN_QUANTUM_BYTES = 16 << 10;
  private static final int MAX_QUANTUM_BYTES = 120 << 10;

  /** Declared after the constants that its construction reads. */
  public static final BackgroundScheduler PROCESS = new BackgroundScheduler();

  /** A read, a write or a truncation. It must not wait for another background operation. */
  @FunctionalInterface
  public interface DiskOperation<T> {
    T runOperation() throws IOException;
  }

  private final PacedQueue disk =
      new PacedQueue(
          new RateController(
              DISK_TARGET_DELAY, 64 << 20, RateController.Resource.DISK, System.nanoTime()),
          MAX_DISK_OPERATION_COUNT,
          /* pauses= */ true);
  private final PacedQueue uplink =
      new PacedQueue(
          new RateController(
              UPLINK_TARGET_DELAY, 16 << 20, RateController.Resource.UPLINK, System.nanoTime()),
          Integer.MAX_VALUE,
          /* pauses= */ true);

  /** Its unit of cost is a nanosecond of CPU time. It starts with half of the processors. */
  private final PacedQueue processors =
      new PacedQueue(
          new RateController(
              PROCESSOR_TARGET_DELAY,
              Math.max(2, Runtime.getRuntime().availableProcessors() / 2)
                  * Duration.ofSeconds(1).toNanos(),
              RateController.Resource.PROCESSORS,
              System.nanoTime()),
          Integer.MAX_VALUE,
          /* pauses= */ false);

  /** The slices since the last sample. Its monitor guards it. */
  private final List<ThreadTimes> recentSlices = new ArrayList<>();

  private final Cache<String, BandwidthCeiling> ceilings =
      CacheBuilder.newBuilder().expireAfterAccess(Duration.ofMinutes(1)).build();

  // The monitor guards these fields.
  private long lastSyncNanos;
  private long syncDurationNanos;
  private @Nullable BaseDelay syncBase;

  public PacedQueue getDisk() {
    return disk;
  }

  public PacedQueue getUplink() {
    return uplink;
  }

  /** Returns a meter for a computation of the current thread that may be long. */
  public ProcessorMeter createProcessorMeter() {
    return createProcessorMeter(SLICE_NANOS, 0);
  }

  /**
   * The same for a computation that small requests may be waiting for. Its slices pass the others
   * that have waited for less than a second.
   */
  public ProcessorMeter createUrgentProcessorMeter() {
    return createProcessorMeter(URGENT_SLICE_NANOS, Duration.ofSeconds(1).toNanos());
  }

  /** Waits before a computation of about {@code cpuNanos} that cannot be divided into slices. */
  public void awaitProcessor(long cpuNanos) {
    awaitProcessor(cpuNanos, System.nanoTime());
  }

  private void awaitProcessor(long cpuNanos, long priority) {
    processors.beginWork(cpuNanos, priority);
    processors.endWork();
  }

  private ProcessorMeter createProcessorMeter(long sliceNanos, long priorityOffsetNanos) {
    return new ProcessorMeter(
        SLICE_NANOS,
        sliceNanos,
        System::nanoTime,
        ThreadTimes::readCurrentThread,
        slice -> {
          recordSlice(slice);
          // The first grant follows a short slice, and may admit a longer one.
          awaitProcessor(
              Math.max(slice.cpuNanos(), sliceNanos / 2), System.nanoTime() - priorityOffsetNanos);
        });
  }

  private void recordSlice(ThreadTimes slice) {
    synchronized (recentSlices) {
      recentSlices.add(slice);
      if (recentSlices.size() == SLICES_PER_SAMPLE) {
        double runQueueNanos =
            (double) recentSlices.stream().mapToLong(ThreadTimes::runQueueNanos).sum();
        long cpuNanos = recentSlices.stream().mapToLong(ThreadTimes::cpuNanos).sum();
        processors.recordDelay((long) (runQueueNanos / cpuNanos * SLICE_NANOS));
        recentSlices.clear();
      }
    }
  }

  /** Returns the operator's limit for {@code group}, which applies besides the uplink's rate. */
  public BandwidthCeiling getCeiling(String group, long initialBytesPerSecond) {
    return ceilings
        .asMap()
        .computeIfAbsent(group, _ -> new BandwidthCeiling(initialBytesPerSecond, System::nanoTime));
  }

  /** Runs one read of at most {@link #MAX_OPERATION_BYTES}. */
  public <T> T runDiskRead(long byteCount, DiskOperation<T> operation) throws IOException {
    return runDiskOperation(byteCount, operation);
  }

  /** Runs one write of at most {@link #MAX_OPERATION_BYTES}, or the sync of as many bytes. */
  public <T> T runDiskWrite(long byteCount, DiskOperation<T> operation) throws IOException {
    return runDiskOperation(byteCount, operation);
  }

  /** Runs the lookups, listings and small reads of one small replica, or of a few files. */
  public <T> T runMetadataRead(DiskOperation<T> operation) throws IOException {
    awaitMetadataRead();
    return operation.runOperation();
  }

  /** Runs the creation, renaming, truncation or unlinking of a few files. */
  public <T> T runMetadataWrite(DiskOperation<T> operation) throws IOException {
    awaitMetadataWrite();
    return operation.runOperation();
  }

  /** Like {@link #runMetadataRead}, before work that may also wait for something else. */
  public void awaitMetadataRead() {
    awaitDisk(METADATA_COST_BYTES, computeDiskPriority(METADATA_COST_BYTES));
  }

  /** Like {@link #runMetadataWrite}, before work that may also wait for something else. */
  public void awaitMetadataWrite() {
    awaitDisk(4 * METADATA_COST_BYTES, computeDiskPriority(METADATA_COST_BYTES));
  }

  /** Waits before a write or a flush that bounds the log's size, ahead of all other work. */
  public void awaitLogWrite(long byteCount) {
    awaitDisk(Math.max(byteCount, METADATA_COST_BYTES), createLogPriority());
  }

  /** Returns the resource for which work is waiting. */
  public Bottleneck getBottleneck() {
    if (uplink.isActive()) {
      return Bottleneck.UPLINK;
    }
    return disk.isActive() ? Bottleneck.DISK : Bottleneck.NONE;
  }

  private <T> T runDiskOperation(long costBytes, DiskOperation<T> operation) throws IOException {
    disk.beginWork(costBytes, computeDiskPriority(costBytes));
    try {
      return operation.runOperation();
    } finally {
      disk.endWork();
    }
  }

  private void awaitDisk(long costBytes, long priority) {
    disk.beginWork(costBytes, priority);
    disk.endWork();
  }

  /** Returns a priority ahead of all transfers and checks, for work that bounds the log's size. */
  public static long createLogPriority() {
    return System.nanoTime() - Duration.ofDays(365).toNanos();
  }

  /**
   * A cheap operation passes an expensive one that has waited for less than a second. Otherwise
   * each of the dozens of operations on a small replica would wait for the whole queue.
   */
  private static long computeDiskPriority(long costBytes) {
    return System.nanoTime()
        + Duration.ofSeconds(1).toNanos()
            * Math.min(costBytes, MAX_OPERATION_BYTES)
            / MAX_OPERATION_BYTES;
  }

  /** Takes the duration of a durable write, of which most are small. */
  public synchronized void recordSync(long durationNanos) {
    lastSyncNanos = System.nanoTime();
    syncDurationNanos = durationNanos;
    if (syncBase == null) {
      syncBase = new BaseDelay(durationNanos, lastSyncNanos);
    }
    disk.recordDelay(syncBase.addSample(durationNanos, lastSyncNanos));
  }

  /** Returns the duration of the latest sync. */
  public synchronized long getSyncDurationNanos() {
    return syncDurationNanos;
  }

  /** Returns whether no sync has been recorded for {@code age}. */
  public synchronized boolean needsSyncSample(Duration age) {
    return syncBase == null || System.nanoTime() - lastSyncNanos > age.toNanos();
  }

  /** Returns how many bytes to send for each {@link #awaitUplink}. */
  public int getUplinkQuantumBytes() {
    return Math.clamp(
        (long) (uplink.getBytesPerSecond() * QUANTUM_SECONDS),
        MIN_QUANTUM_BYTES,
        MAX_QUANTUM_BYTES);
  }

  /** Waits before {@code byteCount} bytes are sent at once. */
  public void awaitUplink(long byteCount, long priority) {
    uplink.beginWork(byteCount, priority);
    uplink.endWork();
  }

  /**
   * Returns a stream that passes its bytes to {@code socket} in paced quanta. Streams with a lower
   * {@code priority} go first, so that few are in progress at a time. The caller flushes it.
   */
  public OutputStream paceOutput(OutputStream socket, long priority) {
    return new OutputStream() {
      private int creditBytes;

      @Override
      public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
      }

      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        Objects.checkFromIndexSize(offset, length, bytes.length);
        for (int position = 0; position < length; ) {
          if (creditBytes == 0) {
            socket.flush();
            creditBytes = getUplinkQuantumBytes();
            awaitUplink(creditBytes, priority);
          }
          int partBytes = Math.min(creditBytes, length - position);
          socket.write(bytes, offset + position, partBytes);
          creditBytes -= partBytes;
          position += partBytes;
        }
      }

      @Override
      public void flush() throws IOException {
        socket.flush();
      }
    };
  }
}
