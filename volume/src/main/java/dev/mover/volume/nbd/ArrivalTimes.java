package dev.mover.volume.nbd;

import java.util.ArrayDeque;
import java.util.Deque;

/** When the unread input of a connection reached this host, from periodic samples. Thread-safe. */
final class ArrivalTimes {
  private static final int MAX_SAMPLE_COUNT = 256;

  private record Sample(long position, long timeNanos) {}

  private final Deque<Sample> samples = new ArrayDeque<>();

  /** Records that the input before {@code position} has arrived. */
  synchronized void addSample(long position, long nowNanos) {
    if (samples.isEmpty()
        || (samples.getLast().position < position && samples.size() < MAX_SAMPLE_COUNT)) {
      samples.add(new Sample(position, nowNanos));
    }
  }

  /** Returns a time by which the byte at {@code position} had arrived. Positions must ascend. */
  synchronized long takeArrivalNanos(long position, long nowNanos) {
    while (!samples.isEmpty() && samples.getFirst().position <= position) {
      samples.removeFirst();
    }
    return samples.isEmpty() ? nowNanos : samples.getFirst().timeNanos;
  }
}
