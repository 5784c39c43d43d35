package dev.mover.storage.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.Digest;
import dev.mover.protocol.ResourceSpec;
import dev.mover.protocol.namespace.Copies;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.storage.spi.DirectSnapshotSource;
import dev.mover.storage.spi.SnapshotSource;
import dev.mover.storage.spi.VersionedDigest;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class RestoreTransactionTest {
  private final FakeResourceStore format = new FakeResourceStore();
  @TempDir Path directory;
  private ReplicaSet replicas;

  @BeforeEach
  void startNode() throws IOException {
    replicas = TestReplicas.createReplicaSet(directory, format);
  }

  @Test
  void replicaIsInvisibleAndLockedUntilTheCommit() throws IOException {
    Replica replica = stageCopy(1);
    try (RestoreTransaction transaction = replicas.beginRestoreTransaction()) {
      writeReplica(transaction, replica, createSource(7));
      assertThat(replica.hasDirectory()).isFalse();
      try (RestoreTransaction other = replicas.beginRestoreTransaction()) {
        assertThatThrownBy(() -> other.addReplica(replica)).hasMessageContaining("in use");
      }

      assertThat(transaction.commitReplicas())
          .containsOnly(Map.entry(replica, new VersionedDigest(7, Digest.EMPTY)));
    }
    assertThat(replica.hasDirectory()).isTrue();
    assertThat(replica.getFlushedVersion()).isEqualTo(7);
  }

  @Test
  void failedReplicaLeavesNothingAndAffectsNoOther() throws IOException {
    Replica corrupt = stageCopy(1);
    Replica intact = stageCopy(2);
    try (RestoreTransaction transaction = replicas.beginRestoreTransaction()) {
      assertThatThrownBy(() -> writeReplica(transaction, corrupt, createSource()))
          .isInstanceOf(CorruptCopyException.class);
      writeReplica(transaction, intact, createSource(3));

      assertThat(transaction.commitReplicas()).containsOnlyKeys(intact);
    }
    assertThat(corrupt.hasDirectory()).isFalse();
    assertThat(directory.resolve("incoming")).isEmptyDirectory();
  }

  @Test
  void replicaThatHasFilesOrIsNotStagingIsRefused() throws IOException {
    Replica existing = stageCopy(1);
    Files.createDirectory(existing.getPath());
    Replica discarded =
        replicas.advanceReplica(
            stageCopy(2).getRecord().toBuilder().setState(CopyState.DELETED).build(), List.of());
    try (RestoreTransaction transaction = replicas.beginRestoreTransaction()) {
      for (Replica replica : List.of(existing, discarded)) {
        assertThatThrownBy(() -> transaction.addReplica(replica))
            .isInstanceOf(ReplicaUnavailableException.class);
      }
      assertThat(transaction.commitReplicas()).isEmpty();
    }
  }

  @Test
  void memberThatFailsAfterVerifyNeedsARepair() throws IOException {
    Replica replica = stageCopy(1);
    try (RestoreTransaction transaction = replicas.beginRestoreTransaction()) {
      writeReplica(transaction, replica, createSource(7));
      replicas.advanceReplica(
          replica.getRecord().toBuilder().setVersion(7).setDigest(Digest.EMPTY.toBytes()).build(),
          List.of());
    }
    assertThat(replica.needsRepair()).isTrue();
  }

  @Test
  void restartDiscardsUncommittedFiles() throws IOException {
    writeReplica(replicas.beginRestoreTransaction(), stageCopy(1), createSource(7));

    startNode();

    assertThat(stageCopy(1).hasDirectory()).isFalse();
    assertThat(directory.resolve("incoming")).isEmptyDirectory();
  }

  private static void writeReplica(
      RestoreTransaction transaction, Replica replica, SnapshotSource source) throws IOException {
    transaction.addReplica(replica);
    transaction.writeReplica(replica, source);
  }

  private Replica stageCopy(int index) {
    return replicas.advanceReplica(
        CopyRecord.newBuilder()
            .setId(Copies.createId("%032x".formatted(index), 2))
            .setSpec(ResourceSpec.newBuilder().setKind(format.getKind()))
            .setState(CopyState.STAGING)
            .build(),
        List.of());
  }

  private static SnapshotSource createSource(int... content) {
    return new DirectSnapshotSource() {
      @Override
      public InputStream fetch(ByteString request) {
        return new ByteArrayInputStream(Bytes.toArray(Ints.asList(content)));
      }
    };
  }
}
