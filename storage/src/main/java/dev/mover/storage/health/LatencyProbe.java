package dev.mover.storage.health;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.mover.protocol.NodeAddress;
import dev.mover.runtime.background.BackgroundScheduler;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.peer.PeerMethods;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Estimates what this member would add to a commit as the leader: a sync of its log, and the round
 * trip to the fastest other member. A slow disk, link or processor raises it here, and not on the
 * other members. Thread-safe.
 */
final class LatencyProbe {
  private static final int SAMPLE_COUNT = 5;
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);

  private final NamespaceGroup group;
  private final long[] samplesNanos = new long[SAMPLE_COUNT];
  private int nextSampleIndex;
  private long probedIndex;

  LatencyProbe(NamespaceGroup group) {
    this.group = group;
  }

  /** Starts a sample, unless the log has been idle since the previous one. Does not wait. */
  void startSample() {
    long appliedIndex = group.getStatus().appliedIndex();
    if (appliedIndex == probedIndex) {
      return;
    }
    probedIndex = appliedIndex;
    AtomicBoolean isAnswered = new AtomicBoolean();
    long startNanos = System.nanoTime();
    for (NodeAddress peer : group.getPeers()) {
      var _ =
          group
              .getClient()
              .callMultiplexed(
                  peer.getAddress(),
                  PeerMethods.ECHO,
                  Empty.getDefaultInstance(),
                  ByteString.EMPTY,
                  PROBE_TIMEOUT)
              .thenRun(
                  () -> {
                    if (!isAnswered.getAndSet(true)) {
                      recordRoundTrip(System.nanoTime() - startNanos);
                    }
                  });
    }
  }

  /** Returns the median of the latest samples, or 0 while there are too few. */
  synchronized long getLatencyMicros() {
    long[] sorted = samplesNanos.clone();
    Arrays.sort(sorted);
    return sorted[0] == 0 ? 0 : TimeUnit.NANOSECONDS.toMicros(sorted[SAMPLE_COUNT / 2]);
  }

  private synchronized void recordRoundTrip(long roundTripNanos) {
    samplesNanos[nextSampleIndex] =
        roundTripNanos + BackgroundScheduler.PROCESS.getSyncDurationNanos();
    nextSampleIndex = (nextSampleIndex + 1) % SAMPLE_COUNT;
  }
}
