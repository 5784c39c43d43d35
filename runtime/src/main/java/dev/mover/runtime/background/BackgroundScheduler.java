package dev.mover.runtime.background;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.mover.runtime.concurrent.ProgressMonitor;
import dev.mover.runtime.concurrent.TimeSlices;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Admits a node's background work to its disk, its uplink and its processors, so that clients and
 * the log find them without a queue. Each has a {@link PacedQueue} that measures its capacity and
 * its use, so there is nothing to tune, callers need no cost estimates, and nodes that share a
 * device or a link adapt to each other. Disk operations may nest. They wait for the {@link
 * WorkRateQueue} instead of the processors, whose queue is for long computations. Thread-safe.
 */
public final class BackgroundScheduler {
  /** The largest disk operation. The log's writes wait behind whatever the device has queued. */
  public static final int MAX_OPERATION_BYTES = 1 << 20;

  private static final long SLICE_NANOS = Duration.ofMillis(10).toNanos();

  /** Each grant needs a wake-up, which on a saturated host takes as long as a short slice. */
  private static final long URGENT_SLICE_NANOS = Duration.ofMillis(50).toNanos();

  // The nested operations that the admission of a small replica's read or unlink covers.
  private static final long REPLICA_ALLOWANCE_BYTES = 512 << 10;
  private static final long METADATA_ALLOWANCE_BYTES = 128 << 10;
  private static final long MIN_TRANSFER_ALLOWANCE_BYTES = 16 << 10;

  /** Reclaiming passes the work that has waited for less than this. */
  private static final long RECLAIM_PRIORITY_NANOS = Duration.ofSeconds(1).toNanos();

  /** In the clients' limit, an old copy's check waits as long as the largest transfer. */
  private static final long OLD_COPY_YIELD_NANOS = Duration.ofSeconds(1).toNanos();

  /** One write to a socket occupies the link for about this long. */
  private static final double QUANTUM_SECONDS = 0.001;

  private static final int MIN_QUANTUM_BYTES = 16 << 10;
  private static final int MAX_QUANTUM_BYTES = 256 << 10;

  /** Until a link has had a queue, its limit follows its use and says nothing about its speed. */
  private static final int UNMEASURED_QUANTUM_BYTES = 128 << 10;

  /** Declared after the constants that its construction reads. */
  public static final BackgroundScheduler PROCESS = new BackgroundScheduler();

  /** File operations that wait for neither the network nor a shared sync. */
  @FunctionalInterface
  public interface DiskOperation<T> {
    T runOperation() throws IOException;
  }

  /** The admitted work of a thread. */
  private static final class RunningWork {
    final PacedQueue queue;
    final Work work;

    /** What nested operations may still use without an admission of their own. */
    long allowanceBytes;

    RunningWork(PacedQueue queue, Work work, long allowanceBytes) {
      this.queue = queue;
      this.work = work;
      this.allowanceBytes = allowanceBytes;
    }
  }

  private static final ThreadLocal<@Nullable RunningWork> RUNNING_WORK = new ThreadLocal<>();

  private final DiskDelay readDelay =
      new DiskDelay(KernelCounters.createStolenTimeCounter(), System.nanoTime());
  private final DiskDelay writeDelay =
      new DiskDelay(KernelCounters.createStolenTimeCounter(), System.nanoTime());
  private final RunQueueDelay runQueueDelay =
      new RunQueueDelay(KernelCounters.createHostTimeCounter());
  private final LinkDelay linkDelay = new LinkDelay(runQueueDelay::getRecentSeconds);

  // A device may cap reads and writes separately, and one then shows no delay of the other.
  private final PacedQueue reads = new PacedQueue(ResourceProfile.DISK, readDelay);
  private final PacedQueue writes = new PacedQueue(ResourceProfile.DISK, writeDelay);
  private final PacedQueue uplink = new PacedQueue(ResourceProfile.UPLINK, linkDelay);
  private final PacedQueue processors = new PacedQueue(ResourceProfile.PROCESSORS, runQueueDelay);

  private final ClientLatencyController clientLatency =
      new ClientLatencyController(System.nanoTime());
  private final WorkRateQueue workRate = new WorkRateQueue();

  private final Cache<String, BandwidthCeiling> ceilings =
      CacheBuilder.newBuilder().expireAfterAccess(Duration.ofMinutes(1)).build();

  private volatile long lastSyncNanos = System.nanoTime() - Duration.ofDays(1).toNanos();
  private volatile long syncDurationNanos;
  private volatile long runQueueSampleNanos = System.nanoTime();

  private BackgroundScheduler() {
    processors.setCounter(KernelCounters.createCpuTimeCounter());
  }

  /** Charges the disk's queues for all that the device of {@code directory} does. */
  public void observeDevice(Path directory) {
    Path statistics = KernelCounters.findDeviceStatistics(directory);
    reads.setCounter(KernelCounters.createReadCounter(statistics));
    writes.setCounter(KernelCounters.createWriteCounter(statistics));
  }

  /** Charges the uplink's queue for all that this network interface sends. */
  public void observeInterface(String interfaceName) {
    uplink.setCounter(KernelCounters.createSentBytesCounter(interfaceName));
  }

  public PacedQueue getDiskReads() {
    return reads;
  }

  public PacedQueue getDiskWrites() {
    return writes;
  }

  public PacedQueue getUplink() {
    return uplink;
  }

  public PacedQueue getProcessors() {
    return processors;
  }

  public ClientLatencyController getClientLatency() {
    return clientLatency;
  }

  public WorkRateQueue getWorkRate() {
    return workRate;
  }

  /** Returns the resource for which work has waited most, if that was half of the last second. */
  public Bottleneck getBottleneck() {
    double disk =
        Math.max(reads.getStatus().backlogFraction(), writes.getStatus().backlogFraction());
    return Map.of(
            Bottleneck.NONE,
            0.5,
            Bottleneck.DISK,
            disk,
            Bottleneck.UPLINK,
            uplink.getStatus().backlogFraction(),
            Bottleneck.PROCESSORS,
            processors.getStatus().backlogFraction())
        .entrySet()
        .stream()
        .max(Map.Entry.comparingByValue())
        .orElseThrow()
        .getKey();
  }

  /** Returns the operator's limit for {@code group}, which applies besides the uplink's rate. */
  public BandwidthCeiling getCeiling(String group, long initialBytesPerSecond) {
    return ceilings
        .asMap()
        .computeIfAbsent(group, _ -> new BandwidthCeiling(initialBytesPerSecond, System::nanoTime));
  }

  /** Runs one read of at most {@link #MAX_OPERATION_BYTES}. */
  public <T> T runDiskRead(long byteCount, DiskOperation<T> operation) throws IOException {
    return runDiskWork(reads, Work.createTransfer(byteCount), operation);
  }

  /** Runs one write of at most {@link #MAX_OPERATION_BYTES}, or the sync of as many bytes. */
  public <T> T runDiskWrite(long byteCount, DiskOperation<T> operation) throws IOException {
    return runDiskWork(writes, Work.createTransfer(byteCount), operation);
  }

  /** Runs the lookups, listings and small reads of one small replica, or of a few files. */
  public <T> T runMetadataRead(DiskOperation<T> operation) throws IOException {
    return runDiskWork(reads, Work.createMetadataWork(/* entersWindow= */ true), operation);
  }

  /** Runs the creation, renaming, truncation or unlinking of a few files. */
  public <T> T runMetadataWrite(DiskOperation<T> operation) throws IOException {
    return runDiskWork(writes, Work.createMetadataWork(/* entersWindow= */ true), operation);
  }

  /** Runs the opening and reading of one replica, whose first few operations need no admission. */
  public <T> T runReplicaRead(DiskOperation<T> operation) throws IOException {
    return runReplicaWork(reads, System.nanoTime(), operation);
  }

  /**
   * Runs the check of one replica before a deletion. It passes the work of moves, whose many
   * threads would otherwise starve it, and its first few nested operations need no admission.
   */
  public <T> T runReclaimRead(DiskOperation<T> operation) throws IOException {
    return runReplicaWork(reads, System.nanoTime() - RECLAIM_PRIORITY_NANOS, operation);
  }

  /**
   * Like {@link #runReclaimRead}, for the check that begins the deletion of an old copy. While the
   * clients limit the work, it yields to moves: only those take the clients away.
   */
  public <T> T runOldCopyRead(DiskOperation<T> operation) throws IOException {
    long nowNanos = System.nanoTime();
    return runReplicaWork(
        reads, nowNanos - RECLAIM_PRIORITY_NANOS, nowNanos + OLD_COPY_YIELD_NANOS, operation);
  }

  /** Like {@link #runReclaimRead}, for the unlink of one replica. */
  public <T> T runReclaimWrite(DiskOperation<T> operation) throws IOException {
    return runReplicaWork(writes, System.nanoTime() - RECLAIM_PRIORITY_NANOS, operation);
  }

  /** Waits before the check of an old copy reads data that the page cache holds. */
  public void awaitCachedRead(long byteCount) {
    Work charge = Work.createCharge(byteCount);
    if (!tryUseAllowance(charge)) {
      TimeSlices.beginBackgroundWork();
      workRate.awaitAdmission(charge, System.nanoTime() + OLD_COPY_YIELD_NANOS);
    }
  }

  /** Like {@link #runMetadataRead}, before work that may also wait for something else. */
  public void awaitMetadataRead() {
    awaitDisk(reads, Work.createMetadataWork(/* entersWindow= */ false));
  }

  /** Like {@link #runMetadataWrite}, before work that may also wait for something else. */
  public void awaitMetadataWrite() {
    awaitDisk(writes, Work.createMetadataWork(/* entersWindow= */ false));
  }

  /**
   * Waits before a write that bounds the log's size, ahead of all other work. A {@code byteCount}
   * of 0 stands for the flush of a replica.
   */
  public void awaitLogWrite(long byteCount) {
    writes.awaitAdmission(
        byteCount == 0
            ? Work.createMetadataWork(/* entersWindow= */ false)
            : Work.createCharge(byteCount),
        createLogPriority());
  }

  /** Returns a priority ahead of all transfers and checks, for work that bounds the log's size. */
  public static long createLogPriority() {
    return System.nanoTime() - Duration.ofDays(365).toNanos();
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

  /** Returns how many bytes to send for each {@link #awaitUplink}. */
  public int getUplinkQuantumBytes() {
    return Math.clamp(
        (long) (uplink.getLimit() * QUANTUM_SECONDS),
        uplink.isCapacityKnown() ? MIN_QUANTUM_BYTES : UNMEASURED_QUANTUM_BYTES,
        MAX_QUANTUM_BYTES);
  }

  /** Waits before {@code byteCount} bytes are sent at once. */
  public void awaitUplink(long byteCount, long priority) {
    TimeSlices.beginBackgroundWork();
    uplink.awaitAdmission(Work.createCharge(byteCount), priority);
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

  /** Takes the duration of a durable write, of which most are small. */
  public void recordSync(long durationNanos) {
    lastSyncNanos = System.nanoTime();
    syncDurationNanos = durationNanos;
    writeDelay.addSample(durationNanos, System.nanoTime());
  }

  /** Returns the duration of the latest sync. */
  public long getSyncDurationNanos() {
    return syncDurationNanos;
  }

  /**
   * Like {@link #probeReads}, for a durable write. It is skipped if the log has synced within
   * {@code age}.
   */
  public void probeWrites(Duration age, DiskOperation<Long> sync) throws IOException {
    if (System.nanoTime() - lastSyncNanos > age.toNanos()) {
      recordSync(runProbe(writeDelay, sync));
    }
  }

  /** {@code read} reads one block from the device, and returns the duration in nanoseconds. */
  public void probeReads(DiskOperation<Long> read) throws IOException {
    readDelay.addSample(runProbe(readDelay, read), System.nanoTime());
  }

  public LinkDelay getLinkDelay() {
    return linkDelay;
  }

  private static long runProbe(DiskDelay delay, DiskOperation<Long> probe) throws IOException {
    delay.beginProbe(System.nanoTime());
    try {
      return probe.runOperation();
    } finally {
      delay.endProbe();
    }
  }

  private <T> T runDiskWork(PacedQueue queue, Work work, DiskOperation<T> operation)
      throws IOException {
    if (tryUseAllowance(work)) {
      return operation.runOperation();
    }
    admitDiskWork(queue, work);
    return runAdmittedWork(new RunningWork(queue, work, 0), operation);
  }

  private <T> T runReplicaWork(PacedQueue queue, long priority, DiskOperation<T> operation)
      throws IOException {
    return runReplicaWork(queue, priority, priority, operation);
  }

  private <T> T runReplicaWork(
      PacedQueue queue, long diskPriority, long workRatePriority, DiskOperation<T> operation)
      throws IOException {
    Work work = Work.createMetadataWork(/* entersWindow= */ true);
    admitDiskWork(queue, work, WorkRateQueue.REPLICA_CHARGE, diskPriority, workRatePriority);
    return runAdmittedWork(new RunningWork(queue, work, REPLICA_ALLOWANCE_BYTES), operation);
  }

  private static <T> T runAdmittedWork(RunningWork running, DiskOperation<T> operation)
      throws IOException {
    RUNNING_WORK.set(running);
    try {
      return operation.runOperation();
    } finally {
      RUNNING_WORK.remove();
      running.queue.finishWork(running.work);
    }
  }

  /** Returns whether the admission of the enclosing work covers {@code work}. */
  private static boolean tryUseAllowance(Work work) {
    RunningWork outer = RUNNING_WORK.get();
    if (outer == null) {
      return false;
    }
    outer.allowanceBytes -=
        work.isMetadata()
            ? METADATA_ALLOWANCE_BYTES
            : Math.max(work.amount(), MIN_TRANSFER_ALLOWANCE_BYTES);
    ProgressMonitor.recordProgress();
    return outer.allowanceBytes >= 0;
  }

  private void awaitDisk(PacedQueue queue, Work work) {
    if (!tryUseAllowance(work)) {
      admitDiskWork(queue, work);
    }
  }

  private void admitDiskWork(PacedQueue queue, Work work) {
    long nowNanos = System.nanoTime();
    Work rateCharge = WorkRateQueue.createCharge(PieceWork.getCurrent().applyDiscount(work));
    admitDiskWork(queue, work, rateCharge, nowNanos, nowNanos);
  }

  private void admitDiskWork(
      PacedQueue queue, Work work, Work rateCharge, long diskPriority, long workRatePriority) {
    TimeSlices.beginBackgroundWork();
    RunningWork outer = RUNNING_WORK.get();
    if (outer != null) {
      outer.queue.finishWork(outer.work);
    }
    sampleRunQueue();
    workRate.awaitAdmission(
        rateCharge,
        workRatePriority + computeSizePenalty(PieceWork.getCurrent().applyDiscount(work)));
    queue.awaitAdmission(work, diskPriority + computeSizePenalty(work));
  }

  /**
   * A cheap operation passes an expensive one that has waited for less than a second. Otherwise
   * each of the dozens of operations on a small replica would wait for the whole queue.
   */
  private static long computeSizePenalty(Work work) {
    return PieceWork.getCurrent().isCritical()
        ? 0
        : Duration.ofSeconds(1).toNanos()
            * Math.min(work.amount(), MAX_OPERATION_BYTES)
            / MAX_OPERATION_BYTES;
  }

  /** The uplink needs the run queue's delay, whose intervals only the processors' queue ends. */
  private void sampleRunQueue() {
    long nowNanos = System.nanoTime();
    runQueueDelay.sampleCurrentThread(nowNanos);
    if (nowNanos - runQueueSampleNanos > ResourceProfile.PROCESSORS.getIntervalNanos()) {
      runQueueSampleNanos = nowNanos;
      var _ = processors.getStatus();
    }
  }

  private void awaitProcessor(long cpuNanos, long priority) {
    processors.awaitAdmission(Work.createCharge(cpuNanos), priority);
  }

  private ProcessorMeter createProcessorMeter(long sliceNanos, long priorityOffsetNanos) {
    return new ProcessorMeter(
        SLICE_NANOS,
        sliceNanos,
        System::nanoTime,
        ThreadTimes::readCurrentThread,
        slice -> {
          TimeSlices.beginBackgroundWork();
          runQueueDelay.addSample(slice);
          // The first grant follows a short slice, and may admit a longer one.
          awaitProcessor(
              Math.max(slice.cpuNanos(), sliceNanos / 2), System.nanoTime() - priorityOffsetNanos);
        });
  }
}
