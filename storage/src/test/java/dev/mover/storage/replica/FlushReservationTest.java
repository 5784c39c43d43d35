package dev.mover.storage.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.mover.protocol.Change;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.Receipt;
import dev.mover.protocol.ResourceKind;
import dev.mover.protocol.ResourceSpec;
import dev.mover.protocol.namespace.Copies;
import dev.mover.runtime.file.FileSystemUsage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class FlushReservationTest {
  private static final long RESERVED_BYTES = 1 << 30;
  private static final long RESERVED_INODE_COUNT = 1 << 16;

  @TempDir Path directory;

  /** On ext4, 32 small replicas take 35 KiB and 14 inodes each. */
  @ParameterizedTest
  @CsvSource({"1024, 1000000", "1000000, 440"})
  void unflushedFirstPushesCountAsUsedSpace(long freeKib, long freeInodeCount) throws IOException {
    DiskSpace space = createDiskSpace(freeKib, freeInodeCount);
    ReplicaSet replicas = createReplicaSet(space);

    for (int epoch = 1; epoch <= 32; epoch++) {
      applyPush(replicas, epoch, 1);
    }

    assertThat(space.getGroupSpace().acceptsContent()).isFalse();
    assertThat(space.needsCheckpoint()).isTrue();
    assertThat(!space.hasSpace(SpacePriority.REPLICATION)).isFalse();
  }

  @Test
  void flushAndDeletionReleaseTheSpace() throws IOException {
    DiskSpace space = createDiskSpace(1024, 1_000_000);
    ReplicaSet replicas = createReplicaSet(space);
    Replica replica = applyPush(replicas, 1, 1);
    assertThat(space.getFreeBytes()).isLessThan(1 << 20);
    assertThat(space.needsCheckpoint()).isFalse();

    replica.flush();
    assertThat(space.getFreeBytes()).isEqualTo(1 << 20);
    applyPush(replicas, 1, 2);
    assertThat(space.getFreeBytes()).isLessThan(1 << 20);
    replicas.advanceReplica(
        replica.getRecord().toBuilder().setState(CopyState.DELETED).build(), List.of());

    assertThat(space.getFreeBytes()).isEqualTo(1 << 20);
  }

  private static DiskSpace createDiskSpace(long freeKib, long freeInodeCount) throws IOException {
    FileSystemUsage usage =
        new FileSystemUsage(
            RESERVED_BYTES + (freeKib << 10),
            1L << 40,
            RESERVED_INODE_COUNT + freeInodeCount,
            1L << 30);
    return new DiskSpace(() -> usage, RESERVED_BYTES);
  }

  private ReplicaSet createReplicaSet(DiskSpace space) throws IOException {
    FakeResourceStore format = new FakeResourceStore();
    format.kind = ResourceKind.REPOSITORY;
    // No replica has files before its first flush.
    format.openHook = () -> format.storedVersion = -1;
    return TestReplicas.createReplicaSet(directory, space, format);
  }

  /** Returns the replica once it has applied the push, so that no task outlives the test. */
  @CanIgnoreReturnValue
  private static Replica applyPush(ReplicaSet replicas, int epoch, long version)
      throws IOException {
    CopyRecord record =
        CopyRecord.newBuilder()
            .setId(Copies.createId("0".repeat(32), epoch))
            .setSpec(ResourceSpec.newBuilder().setKind(ResourceKind.REPOSITORY))
            .setState(CopyState.ACTIVE)
            .setVersion(version)
            .build();
    Change change =
        Change.newBuilder().setReceipt(Receipt.newBuilder().setVersion(version)).build();
    Replica replica = replicas.advanceReplica(record, List.of(change));
    replica.acquireHandle().close();
    return replica;
  }
}
