package dev.mover.storage.access;

import dev.mover.protocol.BusyCopies;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.ResourceKind;
import dev.mover.protocol.namespace.Copies;
import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.replica.GroupSpace;
import dev.mover.storage.replica.Replica;
import dev.mover.storage.replica.ReplicaSet;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Tells a drain which copies cause the most load on the leader. */
public final class BusyCopyService {
  private static final int MAX_COPY_COUNT = 1_000;

  /** More than one recent write. */
  private static final double MIN_REQUESTS_PER_SECOND = 0.15;

  private static final int SIZE_CONCURRENCY = 16;

  /** A gateway repeats a held write about once a second, or more often. */
  private static final Duration HOLD_PERIOD = Duration.ofSeconds(2);

  private record Sample(Replica replica, BusyCopies.BusyCopy.Builder copy) {}

  private final NamespaceGroup group;
  private final ReplicaSet replicas;
  private final GroupSpace space;

  public BusyCopyService(NamespaceGroup group, ReplicaSet replicas, GroupSpace space) {
    this.space = space;
    this.group = group;
    this.replicas = replicas;
  }

  public BusyCopies listBusyCopies() throws IOException {
    group.checkLeader();
    long nowNanos = System.nanoTime();
    boolean isFull = !space.acceptsContent();
    List<Sample> samples = new ArrayList<>();
    for (Replica replica : replicas.getReplicas()) {
      double rate = replica.getRequestRate().getRequestsPerSecond(nowNanos);
      CopyRecord record = rate < MIN_REQUESTS_PER_SECOND ? null : replica.getRecord();
      if (record != null && Copies.isCurrent(record) && record.getPinEpoch() == 0) {
        samples.add(
            new Sample(
                replica,
                BusyCopies.BusyCopy.newBuilder()
                    .setId(record.getId())
                    .setName(record.getAttributes().getName())
                    .setRequestsPerSecond(rate)
                    .setIsHeld(
                        isFull
                            && replica
                                .getRequestRate()
                                .hasWriteAfter(nowNanos - HOLD_PERIOD.toNanos()))));
      }
    }
    promoteHeldVolumes(samples);
    samples.sort(Comparator.comparingDouble(sample -> -sample.copy().getRequestsPerSecond()));
    List<Sample> busiest = samples.subList(0, Math.min(samples.size(), MAX_COPY_COUNT));
    ParallelTasks.runAll(
        busiest,
        SIZE_CONCURRENCY,
        sample -> sample.copy().setSizeBytes(sample.replica().getSizeBytes()));
    BusyCopies.Builder response = BusyCopies.newBuilder();
    busiest.forEach(sample -> response.addCopies(sample.copy()));
    return response.build();
  }

  /**
   * Each held push is repeated, but a volume's client stops at its first held writes. Its rate is
   * therefore unknown, and it counts as the highest.
   */
  private static void promoteHeldVolumes(List<Sample> samples) {
    double maxRate =
        samples.stream().mapToDouble(each -> each.copy().getRequestsPerSecond()).max().orElse(0);
    for (Sample sample : samples) {
      if (sample.copy().getIsHeld()
          && sample.replica().getRecord().getSpec().getKind() == ResourceKind.VOLUME) {
        sample.copy().setRequestsPerSecond(maxRate);
      }
    }
  }
}
