package dev.mover.runtime.file;

import com.google.common.collect.ImmutableSet;
import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.runtime.concurrent.WorkerThreads;
import dev.mover.runtime.failure.ThreadFailures;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Group commit for the files of one file system: callers that wait at the same time share one
 * {@code syncfs}, which replaces several fsyncs for each of them.
 *
 * <p>{@code syncfs} reports a failed writeback once, possibly before the file's owner asks. After
 * the first failure every caller is therefore sent back to fsync, which reports errors per file. So
 * is a caller whose round is slow, since that also writes the data of other programs.
 */
final class FileSystemSync {
  private static final Logger LOG = LoggerFactory.getLogger(FileSystemSync.class);
  private static final ImmutableSet<String> SUPPORTED_TYPES =
      ImmutableSet.of("ext4", "xfs", "btrfs", "tmpfs");

  /** Above this many paths per second, shared rounds cost the disk less than fsyncs. */
  private static final int MAX_FSYNCS_PER_SECOND = 100;

  /**
   * Rounds start at multiples of this on the monotonic clock, so the processes of one host also
   * share them. The blocks of a round are adjacent, and merge into few writes.
   */
  private static final long ROUND_INTERVAL_NANOS = Duration.ofMillis(125).toNanos();

  /** A node with a share of a drain gets a batch of replicas only every few seconds. */
  private static final Duration LARGE_REQUEST_PERIOD = Duration.ofSeconds(5);

  private static final Duration ROUND_TIMEOUT = Duration.ofSeconds(3);

  private final RateLimiter fsyncLimiter = RateLimiter.create(MAX_FSYNCS_PER_SECOND);
  private final GroupSyncPolicy policy =
      new GroupSyncPolicy(GroupSyncPolicy::readDirtyBytes, System.nanoTime());

  private final Path directory;
  private final BooleanSupplier syncfs;
  private final Duration roundTimeout;
  private volatile boolean isOverdue;
  private @Nullable CompletableFuture<Boolean> nextRound;
  private boolean isRunning;
  private volatile boolean isDisabled;

  /** Errors are reported from now on, so construct it before writing below {@code directory}. */
  FileSystemSync(Path directory) {
    this(directory, createSyncfsCall(directory), ROUND_TIMEOUT);
  }

  /** {@code syncfs} returns whether it has succeeded. */
  FileSystemSync(Path directory, BooleanSupplier syncfs, Duration roundTimeout) {
    this.directory = directory.toAbsolutePath();
    this.syncfs = syncfs;
    this.roundTimeout = roundTimeout;
  }

  private static BooleanSupplier createSyncfsCall(Path directory) {
    int descriptor = SystemCalls.open(directory, SystemCalls.O_RDONLY);
    // Without a journal, ext4 writes the last metadata after syncfs has flushed the device's
    // cache. The fsync flushes the cache again.
    return () -> SystemCalls.syncfs(descriptor) == 0 && SystemCalls.fsync(descriptor) == 0;
  }

  /**
   * Returns whether {@code syncfs} can replace fsync. It reports failed writebacks since Linux
   * 5.17, and some file systems, such as those on FUSE, return from it without flushing anything.
   */
  static boolean isSupported(String kernelVersion, String fileSystemType) {
    Matcher version = Pattern.compile("(\\d+)\\.(\\d+)").matcher(kernelVersion);
    return SUPPORTED_TYPES.contains(fileSystemType)
        && version.lookingAt()
        && Integer.parseInt(version.group(1)) * 1000 + Integer.parseInt(version.group(2)) >= 5017;
  }

  /**
   * Returns true once everything written before the call is durable, or false if that is unknown.
   */
  boolean awaitSync() {
    if (isDisabled || isOverdue) {
      return false;
    }
    CompletableFuture<Boolean> round = joinNextRound();
    try {
      return Boolean.TRUE.equals(Uninterruptibles.getUninterruptibly(round, roundTimeout));
    } catch (TimeoutException | ExecutionException _) {
      isOverdue = true;
      var _ = round.thenRun(() -> isOverdue = false);
      return false;
    }
  }

  /**
   * Starts a round, whose result says whether everything written before the call is durable. Other
   * callers use fsync until it ends.
   */
  CompletableFuture<Boolean> startExclusiveRound() {
    isOverdue = true;
    return joinNextRound().whenComplete((_, _) -> isOverdue = false);
  }

  /** Counts {@code pathCount} paths to flush, and returns whether they should share a round. */
  synchronized boolean recordDemand(int pathCount) {
    long nowNanos = System.nanoTime();
    // The limiter would grant any one request, and charge it to later ones.
    boolean isLarge = pathCount > MAX_FSYNCS_PER_SECOND;
    boolean usesRound =
        policy.recordDemand(pathCount, isLarge || !fsyncLimiter.tryAcquire(pathCount), nowNanos);
    if (isLarge) {
      policy.extendBusyPeriod(nowNanos + LARGE_REQUEST_PERIOD.toNanos());
    }
    return usesRound;
  }

  /** Sends every later caller back to fsync. */
  void disable() {
    isDisabled = true;
  }

  private synchronized CompletableFuture<Boolean> joinNextRound() {
    if (nextRound == null) {
      nextRound = new CompletableFuture<>();
    }
    if (!isRunning) {
      isRunning = true;
      WorkerThreads.startTask(ThreadFailures.wrapCriticalTask(this::runRounds));
    }
    return nextRound;
  }

  private synchronized @Nullable CompletableFuture<Boolean> takeRound() {
    CompletableFuture<Boolean> round = nextRound;
    nextRound = null;
    isRunning = round != null;
    return round;
  }

  private @Nullable CompletableFuture<Boolean> awaitRound() {
    Uninterruptibles.sleepUninterruptibly(
        Duration.ofNanos(Math.floorMod(-System.nanoTime(), ROUND_INTERVAL_NANOS)));
    return takeRound();
  }

  private void runRounds() {
    for (CompletableFuture<Boolean> round = awaitRound(); round != null; round = awaitRound()) {
      if (!isDisabled && !syncfs.getAsBoolean()) {
        LOG.warn("syncfs failed for {}; files are now synced one at a time", directory);
        isDisabled = true;
      }
      round.complete(!isDisabled);
    }
  }
}
