package dev.mover.runtime.file;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Chooses between fsyncs and the rounds of a {@link FileSystemSync}. Not thread-safe.
 *
 * <p>The first round also writes all unrelated dirty data, such as spooled requests, and the log's
 * syncs wait behind it. Rounds therefore begin only when the fsyncs of a busy period have cost
 * about as much as that writeback, and continue until the period ends.
 */
final class GroupSyncPolicy {
  static final long BUSY_PERIOD_NANOS = Duration.ofSeconds(1).toNanos();

  /** An fsync occupies a device for about as long as a transfer of this many bytes. */
  static final long FSYNC_COST_BYTES = 256 << 10;

  /** With at most this much dirty data, rounds begin at once. */
  static final long MAX_NEGLIGIBLE_BYTES = 64 << 20;

  private static final Pattern DIRTY_LINE = Pattern.compile("(?m)^Dirty: +(\\d+) kB");

  private final LongSupplier dirtyBytes;
  private long busyUntilNanos;
  private long fsyncCount;
  private boolean usesRounds;

  GroupSyncPolicy(LongSupplier dirtyBytes, long nowNanos) {
    this.dirtyBytes = dirtyBytes;
    busyUntilNanos = nowNanos;
  }

  /** Returns the dirty data of all the host's file systems, or 0 if that is unknown. */
  static long readDirtyBytes() {
    try (InputStream input = new FileInputStream("/proc/meminfo")) {
      Matcher line = DIRTY_LINE.matcher(new String(input.readAllBytes(), US_ASCII));
      return line.find() ? Long.parseLong(line.group(1)) << 10 : 0;
    } catch (IOException e) {
      return 0;
    }
  }

  /**
   * Counts {@code pathCount} paths to flush, and returns whether they should share a round.
   *
   * @param exceedsFsyncRate starts or extends a busy period
   */
  boolean recordDemand(int pathCount, boolean exceedsFsyncRate, long nowNanos) {
    if (nowNanos - busyUntilNanos >= 0) {
      fsyncCount = 0;
      usesRounds = false;
    }
    if (exceedsFsyncRate) {
      extendBusyPeriod(nowNanos + BUSY_PERIOD_NANOS);
    }
    if (!usesRounds && nowNanos - busyUntilNanos < 0) {
      fsyncCount += pathCount;
      usesRounds = dirtyBytes.getAsLong() <= MAX_NEGLIGIBLE_BYTES + fsyncCount * FSYNC_COST_BYTES;
    }
    return usesRounds;
  }

  void extendBusyPeriod(long endNanos) {
    if (endNanos - busyUntilNanos > 0) {
      busyUntilNanos = endNanos;
    }
  }
}
