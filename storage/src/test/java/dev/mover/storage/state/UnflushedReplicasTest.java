package dev.mover.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.ResourceKind;
import dev.mover.protocol.ResourceSpec;
import dev.mover.protocol.namespace.Copies;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import dev.mover.runtime.time.Conditions;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.replica.FakeResourceStore;
import dev.mover.storage.replica.Replica;
import dev.mover.storage.replica.ReplicaSet;
import dev.mover.storage.replica.TestReplicas;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class UnflushedReplicasTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  @TempDir Path directory;

  @Test
  void applyWaitsForTheRunningCheckpointOnlyPastTheLimit()
      throws IOException, InterruptedException {
    Replica replica = createReplica();
    // A fifth of this heap, 100 bytes, may be applied during a checkpoint.
    MemoryBudget budget = new MemoryBudget(500);
    UnflushedReplicas unflushed =
        new UnflushedReplicas(new NamespaceGroup("node", null), budget, () -> false);
    unflushed.addReplica(replica, 1000);
    var _ = unflushed.captureVersions();
    unflushed.addReplica(replica, 100);

    Thread applier = Thread.ofPlatform().daemon().start(() -> unflushed.addReplica(replica, 1));
    Conditions.waitUntil(
        () -> applier.getState() == Thread.State.WAITING || !applier.isAlive(), TIMEOUT);
    assertThat(applier.isAlive()).isTrue();
    assertThat(unflushed.flushReplicas(Map.of())).isTrue();
    assertThat(applier.join(TIMEOUT)).isTrue();
    assertThat(budget.getUsedBytes(MemoryPool.UNFLUSHED_CHANGES)).isEqualTo(101);
  }

  @Test
  void checkpointDuringADrainAdvancesWithTheMemoryThatLaterChangesUse()
      throws IOException, InterruptedException {
    FakeResourceStore format = new FakeResourceStore();
    format.storeVersion(0).close();
    ReplicaSet replicas = TestReplicas.createReplicaSet(directory, format);
    // A checkpoint stops waiting once a tenth of this heap has been applied.
    UnflushedReplicas unflushed =
        new UnflushedReplicas(new NamespaceGroup("node", null), new MemoryBudget(1000), () -> true);
    for (int epoch = 1; epoch <= 128; epoch++) {
      CopyRecord record =
          CopyRecord.newBuilder()
              .setId(Copies.createId("0".repeat(32), epoch))
              .setSpec(ResourceSpec.newBuilder().setKind(ResourceKind.VOLUME))
              .setState(CopyState.ACTIVE)
              .build();
      unflushed.addReplica(replicas.advanceReplica(record, List.of()), 0);
    }
    Map<Replica, Long> versions = unflushed.captureVersions();
    LongSupplier flushedCount =
        () -> versions.keySet().stream().filter(each -> each.getFlushedVersion() == 0).count();
    FutureTask<Boolean> checkpoint = new FutureTask<>(() -> unflushed.flushReplicas(versions));

    Thread thread = Thread.ofPlatform().daemon().start(checkpoint);
    assertThat(thread.join(Duration.ofMillis(300))).isFalse();
    assertThat(flushedCount.getAsLong()).isZero();

    unflushed.addReplica(createReplica(), 34);
    Conditions.waitUntil(() -> flushedCount.getAsLong() >= 64, TIMEOUT);
    assertThat(thread.join(Duration.ofMillis(300))).isFalse();
    assertThat(flushedCount.getAsLong()).isEqualTo(64);

    unflushed.addReplica(createReplica(), 33);
    assertThat(checkpoint).succeedsWithin(TIMEOUT.dividedBy(2)).isEqualTo(true);
    assertThat(flushedCount.getAsLong()).isEqualTo(128);
  }

  private Replica createReplica() throws IOException {
    return TestReplicas.createReplicaSet(directory)
        .getOrAddReplica(CopyRecord.newBuilder().setId(Copies.createId("0".repeat(32), 1)).build());
  }
}
