package dev.mover.bench.drain;

import dev.mover.bench.load.WindowResult;
import dev.mover.bench.resource.Correctness;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Everything that one run of the drain benchmark measured.
 *
 * @param duringDrain with a fault, lasts until both the drain and the fault have ended
 * @param volumeErrorCount the client errors that were NBD writes
 * @param violations the reasons why the run does not count; empty if it is valid
 * @param sourceResidualBytes logs and records left in the source's data directories
 * @param reflinksExcluded whether the file system is unable to share extents between files
 */
public record DrainResult(
    double pushRate,
    WindowResult reference,
    WindowResult duringDrain,
    CutoverResult cutover,
    Fault.@Nullable Result fault,
    Correctness correctness,
    long volumeErrorCount,
    long sourceResidualBytes,
    boolean reflinksExcluded,
    List<String> violations,
    Timing timing) {
  /** Both times start at the drain request; {@code drainSeconds} is the main number. */
  public record Timing(
      long moveCount,
      long movedBytes,
      int sweepCount,
      double lastSwitchSeconds,
      double drainSeconds) {}

  public boolean isValid() {
    return violations.isEmpty();
  }
}
