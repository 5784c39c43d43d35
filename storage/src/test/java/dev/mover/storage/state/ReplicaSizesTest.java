package dev.mover.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.protocol.CopyCheckpoint;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.namespace.Copies;
import dev.mover.storage.replica.Replica;
import dev.mover.storage.replica.ReplicaSet;
import dev.mover.storage.replica.TestReplicas;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ReplicaSizesTest {
  private static final CopyRecord RECORD =
      CopyRecord.newBuilder()
          .setId(Copies.createId("0".repeat(32), 1))
          .setState(CopyState.ACTIVE)
          .setVersion(7)
          .build();
  private static final List<CopyCheckpoint> COPIES =
      List.of(CopyCheckpoint.newBuilder().setRecord(RECORD).build());

  @Test
  void restartedMemberKnowsTheSizeWithoutOpeningTheReplica(
      @TempDir Path firstDirectory, @TempDir Path secondDirectory) throws IOException {
    ReplicaSet before = TestReplicas.createReplicaSet(firstDirectory);
    Replica original = before.advanceReplica(RECORD, List.of());
    assertThat(ReplicaSizes.addSizes(COPIES, before)).isEqualTo(COPIES);
    original.setKnownSizeBytes(5_000);
    List<CopyCheckpoint> stored = ReplicaSizes.addSizes(COPIES, before);

    ReplicaSet after = TestReplicas.createReplicaSet(secondDirectory);
    Replica restarted = after.advanceReplica(RECORD, List.of());
    assertThat(restarted.findKnownSizeBytes()).isEmpty();
    ReplicaSizes.restoreSizes(stored, after);

    assertThat(restarted.getSizeBytes()).isEqualTo(5_000);
    assertThat(ReplicaSizes.addSizes(COPIES, after)).isEqualTo(stored);
  }
}
