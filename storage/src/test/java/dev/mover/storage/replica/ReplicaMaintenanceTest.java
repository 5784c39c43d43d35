package dev.mover.storage.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.ResourceKind;
import dev.mover.protocol.ResourceSpec;
import dev.mover.protocol.namespace.Copies;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ReplicaMaintenanceTest {
  @TempDir Path directory;

  @Test
  void closesTheLeastRecentlyUsedReplicasThatExceedTheirPool() throws IOException {
    MemoryBudget budget = new MemoryBudget(1 << 30);
    FakeResourceStore format = new FakeResourceStore();
    format.heapBytes = budget.getMaxBytes(MemoryPool.OPEN_REPLICAS) / 3;
    ReplicaSet replicas = TestReplicas.createReplicaSet(directory, format);
    List<Replica> opened = new ArrayList<>();
    for (int epoch = 1; epoch <= 5; epoch++) {
      CopyRecord record =
          CopyRecord.newBuilder()
              .setId(Copies.createId("0".repeat(32), epoch))
              .setSpec(ResourceSpec.newBuilder().setKind(ResourceKind.VOLUME))
              .setState(CopyState.ACTIVE)
              .build();
      opened.add(replicas.advanceReplica(record, List.of()));
      opened.getLast().acquireHandle().close();
    }
    ReplicaMaintenance maintenance = new ReplicaMaintenance(replicas, 100, budget);

    maintenance.closeIdleReplicas();
    maintenance.closeIdleReplicas();

    assertThat(replicas.getOpenReplicas()).hasSameElementsAs(opened.subList(2, 5));
    assertThat(budget.getUsedBytes(MemoryPool.OPEN_REPLICAS)).isEqualTo(3 * format.heapBytes);
  }
}
