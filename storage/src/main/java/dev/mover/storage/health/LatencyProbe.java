package dev.mover.storage.health;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.mover.protocol.NodeAddress;
import dev.mover.runtime.background.BackgroundScheduler;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.peer.PeerMethods;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Estimates what this member would add to a commit as the leader: a sync of its log, and the round
 * trip to the fastest other member. A slow disk, link or processor raises it here, and not on the
 * other members. A process that is often paused takes its samples while it runs, so the round trip
 * to the slowest member is measured too. Thread-safe.
 */
final class LatencyProbe {
  private static final int SAMPLE_COUNT = 5;
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);

  private static final class Samples {
    private final long[] samplesNanos = new long[SAMPLE_COUNT];
    private int nextIndex;

    synchronized void addSample(long nanos) {
      samplesNanos[nextIndex] = nanos;
      nextIndex = (nextIndex + 1) % SAMPLE_COUNT;
    }

    synchronized long getMedianMicros() {
      long[] sorted = samplesNanos.clone();
      Arrays.sort(sorted);
      return sorted[0] == 0 ? 0 : TimeUnit.NANOSECONDS.toMicros(sorted[SAMPLE_COUNT / 2]);
    }
  }

  private final NamespaceGroup group;
  private final Samples commits = new Samples();
  private final Samples slowestPeers = new Samples();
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
    List<NodeAddress> peers = group.getPeers();
    AtomicInteger answerCount = new AtomicInteger();
    long startNanos = System.nanoTime();
    for (NodeAddress peer : peers) {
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
                    long roundTripNanos = System.nanoTime() - startNanos;
                    int count = answerCount.incrementAndGet();
                    if (count == 1) {
                      commits.addSample(
                          roundTripNanos + BackgroundScheduler.PROCESS.getSyncDurationNanos());
                    }
                    if (count == peers.size()) {
                      slowestPeers.addSample(roundTripNanos);
                    }
                  });
    }
  }

  /** Returns the median of the latest samples, or 0 while there are too few. */
  long getLatencyMicros() {
    return commits.getMedianMicros();
  }

  /** Like {@link #getLatencyMicros}, for the round trip to the slowest other member. */
  long getSlowestPeerMicros() {
    return slowestPeers.getMedianMicros();
  }
}
