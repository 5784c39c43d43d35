package dev.mover.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.namespace.Copies;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import dev.mover.runtime.time.Conditions;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.replica.Replica;
import dev.mover.storage.replica.TestReplicas;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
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
    UnflushedReplicas unflushed = new UnflushedReplicas(new NamespaceGroup("node", null), budget);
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

  private Replica createReplica() throws IOException {
    return TestReplicas.createReplicaSet(directory)
        .getOrAddReplica(CopyRecord.newBuilder().setId(Copies.createId("0".repeat(32), 1)).build());
  }
}
