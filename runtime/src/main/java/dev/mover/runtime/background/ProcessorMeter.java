package dev.mover.runtime.background;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Divides one thread's long computation into time slices, and waits for the {@link
 * BackgroundScheduler} after each. With more such threads runnable than there are processors, a
 * small request would wait in the run queue at each of its thread switches.
 *
 * <p>Nothing is held during a slice, so the thread may block. The first slice is not measured, so a
 * short computation neither waits nor makes a system call. Not thread-safe.
 */
public final class ProcessorMeter {
  private final long grantedSliceNanos;
  private final LongSupplier nanoClock;
  private final Supplier<ThreadTimes> threadClock;
  private final Consumer<ThreadTimes> sliceListener;
  private long sliceNanos;
  private long nextCheckNanos;
  private @Nullable ThreadTimes sliceStart;

  /**
   * {@code sliceListener} takes the times of a completed slice, and returns when the next is due.
   * Slices last {@code initialSliceNanos} until it has first returned, and then {@code
   * grantedSliceNanos}.
   */
  ProcessorMeter(
      long initialSliceNanos,
      long grantedSliceNanos,
      LongSupplier nanoClock,
      Supplier<ThreadTimes> threadClock,
      Consumer<ThreadTimes> sliceListener) {
    this.sliceNanos = initialSliceNanos;
    this.grantedSliceNanos = grantedSliceNanos;
    this.nanoClock = nanoClock;
    this.threadClock = threadClock;
    this.sliceListener = sliceListener;
    nextCheckNanos = nanoClock.getAsLong() + sliceNanos;
  }

  /** Waits if the current slice is used up. It is cheap enough for each iteration of a loop. */
  public void awaitSliceIfDue() {
    if (nanoClock.getAsLong() - nextCheckNanos < 0) {
      return;
    }
    ThreadTimes times = threadClock.get();
    if (sliceStart == null || !sliceStart.carrierId().equals(times.carrierId())) {
      sliceStart = times;
    } else if (times.minus(sliceStart).cpuNanos() >= sliceNanos / 2) {
      sliceStart = finishSlice(sliceStart, times);
      sliceNanos = grantedSliceNanos;
    }
    nextCheckNanos = nanoClock.getAsLong() + sliceNanos;
  }

  /** Returns a stream that meters the computation of the bytes that are written to it. */
  public OutputStream meterOutput(OutputStream output) {
    return new FilterOutputStream(output) {
      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        out.write(bytes, offset, length);
        awaitSliceIfDue();
      }
    };
  }

  /** Returns the start of the next slice. */
  @SuppressWarnings("ThreadPriorityCheck")
  private ThreadTimes finishSlice(ThreadTimes start, ThreadTimes end) {
    if (end.carrierId().isEmpty()) {
      sliceListener.accept(end.minus(start));
      return end;
    }
    // The carrier ran other virtual threads while this one was blocked.
    sliceListener.accept(end.minus(start).limitCpuTime(sliceNanos));
    // Virtual threads are not preempted, and the listener may have returned without waiting.
    Thread.yield();
    return threadClock.get();
  }
}
