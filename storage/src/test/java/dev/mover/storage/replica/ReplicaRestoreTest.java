package dev.mover.storage.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mover.protocol.Change;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.Payload;
import dev.mover.protocol.Receipt;
import dev.mover.protocol.ResourceKind;
import dev.mover.protocol.ResourceSpec;
import dev.mover.protocol.namespace.Copies;
import dev.mover.protocol.replica.ReplicaFault;
import dev.mover.storage.spi.CorruptCopyException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ReplicaRestoreTest {
  private final FakeResourceStore format = new FakeResourceStore();
  @TempDir Path directory;

  @Test
  void repairThatWaitedBehindABulkCopyDoesNothing() throws IOException {
    Replica replica = loadReplica();
    replica.reportDamage(new CorruptCopyException("torn"));
    restoreVersion(replica, 20);
    restoreVersion(replica, 10);
    assertThat(format.storedVersion).isEqualTo(20);
    assertThat(replica.getFault()).isEmpty();
  }

  @Test
  void restorePreemptsASnapshotSession() throws IOException {
    Replica replica = loadReplica();
    restoreVersion(replica, 10);
    List<ReplicaHandle> handles = new ArrayList<>();
    handles.add(
        replica.getRewriter().acquirePreemptibleHandle(() -> handles.removeFirst().close()));

    restoreVersion(replica, 20);

    assertThat(format.storedVersion).isEqualTo(20);
    assertThat(handles).isEmpty();
    restoreVersion(replica, 30);
  }

  @Test
  void damagedReplicaRefusesAnOlderSourceAfterARestart() throws IOException {
    restoreVersion(loadReplica(), 20);
    Replica restarted = loadReplica();
    restarted.reportDamage(new CorruptCopyException("bit flip"));
    assertThatThrownBy(() -> restoreVersion(restarted, 10))
        .hasMessageContaining("the source has 10");
    assertThat(format.storedVersion).isEqualTo(20);
    restoreVersion(restarted, 20);
    assertThat(restarted.getFault()).isEmpty();
  }

  @Test
  void restartCompletesARebaseOnlyIfTheDamagedReplicaHasLeft() throws IOException {
    String unfinished = "0".repeat(32) + "-2";
    String finished = "1".repeat(32) + "-2";
    Files.createDirectories(directory.resolve("copies", unfinished, "damaged"));
    Files.createDirectories(directory.resolve("rebase", unfinished, "partial"));
    Files.createDirectories(directory.resolve("rebase", finished, "complete"));

    var _ = loadReplica();

    assertThat(directory.resolve("copies", unfinished, "damaged")).exists();
    assertThat(directory.resolve("copies", finished, "complete")).exists();
    assertThat(directory.resolve("rebase")).isEmptyDirectory();
  }

  @Test
  void restoreBehindAChangeWhosePayloadIsDeletedLeavesTheReplicaIncomplete() throws IOException {
    Replica replica = loadReplica();
    Change change =
        Change.newBuilder()
            .setReceipt(Receipt.newBuilder().setVersion(11))
            .addPayloads(Payload.newBuilder().setId("f".repeat(32)))
            .build();
    replica.advance(replica.getRecord().toBuilder().setVersion(11).build(), List.of(change));

    restoreVersion(replica, 10);

    assertThatThrownBy(replica::flush).hasMessageContaining("it has version 10 of 11");
    assertThat(replica.getFault()).map(ReplicaFault::kind).contains(ReplicaFault.Kind.INCOMPLETE);
    restoreVersion(replica, 11);
    assertThat(replica.getFault()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "data,true,false",
    "objects,true,false",
    "mover-state,true,false",
    "HEAD,true,true",
    "data,false,true"
  })
  void filesWithoutAStateAreCorruptUnlessAnEarlierReleaseLeftThemUnfinished(
      String fileName, boolean isFirstStart, boolean isCorrupt) throws IOException {
    if (!isFirstStart) {
      var _ = loadReplica();
    }
    Path path = Files.createDirectories(directory.resolve("copies", "0".repeat(32) + "-2"));
    Files.createFile(path.resolve(fileName));
    Replica replica = loadReplica();
    replica.advance(replica.getRecord().toBuilder().setState(CopyState.ACTIVE).build(), List.of());

    replica.applyPendingChanges();

    assertThat(replica.getState().isCorrupt()).isEqualTo(isCorrupt);
    assertThat(Files.exists(path.resolve(fileName))).isEqualTo(isCorrupt);
  }

  private void restoreVersion(Replica replica, long version) throws IOException {
    replica
        .getRewriter()
        .restore(held -> held >= version, version, null, (_, _, _) -> format.storeVersion(version));
  }

  private Replica loadReplica() throws IOException {
    CopyRecord record =
        CopyRecord.newBuilder()
            .setId(Copies.createId("0".repeat(32), 2))
            .setSpec(ResourceSpec.newBuilder().setKind(ResourceKind.VOLUME))
            .setState(CopyState.STAGING)
            .build();
    return TestReplicas.createReplicaSet(directory, format).advanceReplica(record, List.of());
  }
}
