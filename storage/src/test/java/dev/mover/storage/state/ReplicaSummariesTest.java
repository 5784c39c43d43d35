package dev.mover.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.protocol.CopyCheckpoint;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.Digest;
import dev.mover.protocol.namespace.Copies;
import dev.mover.storage.replica.Replica;
import dev.mover.storage.replica.ReplicaSet;
import dev.mover.storage.replica.TestReplicas;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.storage.spi.VersionedDigest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ReplicaSummariesTest {
  private static final CopyRecord RECORD =
      CopyRecord.newBuilder()
          .setId(Copies.createId("0".repeat(32), 1))
          .setState(CopyState.ACTIVE)
          .setVersion(7)
          .build();
  private static final List<CopyCheckpoint> COPIES =
      List.of(CopyCheckpoint.newBuilder().setRecord(RECORD).build());

  /** The replica set has no format, so it cannot open a store. */
  @Test
  void digestIsKnownOnlyAtItsVersionAndWithoutAFault(@TempDir Path directory) throws IOException {
    VersionedDigest digest = new VersionedDigest(7, Digest.EMPTY);
    ReplicaSet replicas = TestReplicas.createReplicaSet(directory);
    Replica replica = replicas.advanceReplica(RECORD, List.of());
    replica.setKnownSizeBytes(5_000);
    replica.setKnownDigest(digest);
    List<CopyCheckpoint> stored = List.copyOf(ReplicaSummaries.addSummaries(COPIES, replicas));

    ReplicaSummaries.loadSummaries(COPIES, replicas);
    assertThat(replica.findKnownDigest()).isEmpty();
    ReplicaSummaries.loadSummaries(stored, replicas);
    assertThat(replica.readDigest()).isEqualTo(digest);

    replicas.advanceReplica(RECORD.toBuilder().setVersion(8).build(), List.of());
    assertThat(replica.findKnownDigest()).isEmpty();
    replica.setKnownDigest(new VersionedDigest(8, Digest.EMPTY));
    assertThat(ReplicaSummaries.addSummaries(COPIES, replicas).getFirst().getDigest()).isEmpty();
    replica.reportDamage(new CorruptCopyException("bit flip"));
    assertThat(replica.findKnownDigest()).isEmpty();
  }

  @Test
  void restartedMemberKnowsTheSizeWithoutOpeningTheReplica(
      @TempDir Path firstDirectory, @TempDir Path secondDirectory) throws IOException {
    ReplicaSet before = TestReplicas.createReplicaSet(firstDirectory);
    Replica original = before.advanceReplica(RECORD, List.of());
    assertThat(ReplicaSummaries.addSummaries(COPIES, before)).isEqualTo(COPIES);
    original.setKnownSizeBytes(5_000);
    List<CopyCheckpoint> stored = List.copyOf(ReplicaSummaries.addSummaries(COPIES, before));

    ReplicaSet after = TestReplicas.createReplicaSet(secondDirectory);
    Replica restarted = after.advanceReplica(RECORD, List.of());
    assertThat(restarted.findKnownSizeBytes()).isEmpty();
    ReplicaSummaries.loadSummaries(stored, after);

    assertThat(restarted.getSizeBytes()).isEqualTo(5_000);
    assertThat(ReplicaSummaries.addSummaries(COPIES, after)).isEqualTo(stored);
  }
}
