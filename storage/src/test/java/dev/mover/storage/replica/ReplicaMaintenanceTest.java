package dev.mover.storage.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.protocol.Change;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.Receipt;
import dev.mover.protocol.ResourceKind;
import dev.mover.protocol.ResourceSpec;
import dev.mover.protocol.namespace.Copies;
import dev.mover.runtime.file.FileSystemUsage;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ReplicaMaintenanceTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"99, 101, 1", "102, 101, 0", "4000, 513, 1"})
  void compactsOnlyIfTheOutputFitsAboveTheReserve(long sizeMib, long freeMib, int expectedCount)
      throws IOException {
    FakeResourceStore format = new FakeResourceStore();
    format.sizeBytes = sizeMib << 20;
    DiskSpace diskSpace =
        new DiskSpace(() -> new FileSystemUsage((1024 + freeMib) << 20, 1L << 40, 0, 0), 1 << 30);
    ReplicaSet replicas = TestReplicas.createReplicaSet(directory, diskSpace, format);
    CopyRecord record =
        CopyRecord.newBuilder()
            .setId(Copies.createId("0".repeat(32), 1))
            .setSpec(ResourceSpec.newBuilder().setKind(ResourceKind.VOLUME))
            .setState(CopyState.ACTIVE)
            .build();

    new ReplicaMaintenance(replicas, 100, new MemoryBudget(1 << 30))
        .compactReplica(replicas.advanceReplica(record, List.of()));

    assertThat(format.maintenanceCount).isEqualTo(expectedCount);
  }

  @Test
  void closesTheLeastRecentlyUsedReplicasThatExceedTheirPool() throws IOException {
    MemoryBudget budget = new MemoryBudget(1 << 30);
    FakeResourceStore format = new FakeResourceStore();
    format.heapBytes = budget.getMaxBytes(MemoryPool.OPEN_REPLICAS) / 3;
    format.storeVersion(0).close();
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

  @Test
  void bufferingStoresAreEvictedOnlyBeyondTheirShareOfTheMemory() throws IOException {
    MemoryBudget budget = new MemoryBudget(1 << 30);
    FakeResourceStore format = new FakeResourceStore();
    format.kind = ResourceKind.REPOSITORY;
    format.buffersChanges = true;
    format.heapBytes = budget.getMaxBytes(MemoryPool.OPEN_REPLICAS) / 5;
    ReplicaSet replicas = TestReplicas.createReplicaSet(directory, format);
    List<Replica> opened = new ArrayList<>();
    for (int epoch = 1; epoch <= 10; epoch++) {
      opened.add(openReplica(replicas, epoch, /* isDirty= */ epoch <= 4));
    }

    new ReplicaMaintenance(replicas, 1, budget).closeIdleReplicas();

    assertThat(replicas.getOpenReplicas())
        .containsExactlyInAnyOrder(opened.get(1), opened.get(2), opened.get(3), opened.getLast());
    assertThat(opened.getFirst().getFlushedVersion()).isEqualTo(1);
  }

  @Test
  void manyOpenReplicasAreMeasuredAfterAUseAndInEveryTenthRun() throws IOException {
    MemoryBudget budget = new MemoryBudget(1 << 30);
    FakeResourceStore format = new FakeResourceStore();
    format.kind = ResourceKind.REPOSITORY;
    format.heapBytes = 1;
    ReplicaSet replicas = TestReplicas.createReplicaSet(directory, format);
    List<Replica> opened = new ArrayList<>();
    for (int epoch = 1; epoch <= 1_500; epoch++) {
      opened.add(openReplica(replicas, epoch, /* isDirty= */ false));
    }
    ReplicaMaintenance maintenance = new ReplicaMaintenance(replicas, 2_000, budget);
    maintenance.closeIdleReplicas();
    format.heapBytes = 2;
    opened.getFirst().acquireHandle().close();

    for (int run = 1; run < 10; run++) {
      maintenance.closeIdleReplicas();
      assertThat(budget.getUsedBytes(MemoryPool.OPEN_REPLICAS)).isEqualTo(1_501);
    }
    maintenance.closeIdleReplicas();

    assertThat(budget.getUsedBytes(MemoryPool.OPEN_REPLICAS)).isEqualTo(3_000);
  }

  private static Replica openReplica(ReplicaSet replicas, int epoch, boolean isDirty)
      throws IOException {
    CopyRecord record =
        CopyRecord.newBuilder()
            .setId(Copies.createId("0".repeat(32), epoch))
            .setSpec(ResourceSpec.newBuilder().setKind(ResourceKind.REPOSITORY))
            .setState(CopyState.ACTIVE)
            .build();
    Replica replica = replicas.advanceReplica(record, List.of());
    replica.flush();
    if (isDirty) {
      Change change = Change.newBuilder().setReceipt(Receipt.newBuilder().setVersion(1)).build();
      replicas.advanceReplica(record.toBuilder().setVersion(1).build(), List.of(change));
    }
    replica.acquireHandle().close();
    return replica;
  }
}
