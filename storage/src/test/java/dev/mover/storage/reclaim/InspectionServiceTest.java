package dev.mover.storage.reclaim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.protocol.Change;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.InspectRequest;
import dev.mover.protocol.Receipt;
import dev.mover.protocol.ReplicaReport.Condition;
import dev.mover.protocol.ResourceKind;
import dev.mover.protocol.ResourceSpec;
import dev.mover.protocol.Route;
import dev.mover.protocol.namespace.Copies;
import dev.mover.storage.peer.InspectReplicaRequest.Walk;
import dev.mover.storage.replica.FakeResourceStore;
import dev.mover.storage.replica.Replica;
import dev.mover.storage.replica.ReplicaSet;
import dev.mover.storage.replica.TestReplicas;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node's lack of space or descriptors is no modification of an old copy. */
final class InspectionServiceTest {
  private static final CopyId ID = Copies.createId("0".repeat(32), 1);
  private static final CopyRecord OLD_COPY =
      CopyRecord.newBuilder()
          .setId(ID)
          .setSpec(ResourceSpec.newBuilder().setKind(ResourceKind.VOLUME))
          .setState(CopyState.QUARANTINED)
          .setSuccessor(Route.newBuilder().setEpoch(2))
          .setVersion(1)
          .build();

  private final FakeResourceStore format = new FakeResourceStore();
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"Too many open files", "No space left on device"})
  void failedOpenIsRepeated(String reason) throws IOException {
    ReplicaSet replicas = createReplicas();
    format.openHook = () -> throwError(reason);
    replicas.advanceReplica(OLD_COPY, List.of());
    assertThat(inspectReplica(replicas)).isEqualTo(Condition.UNREACHABLE);

    format.openHook = () -> {};
    assertThat(inspectReplica(replicas)).isEqualTo(Condition.INTACT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Too many open files", "No space left on device"})
  void failedWriteLeavesAReplicaThatMayBeDeleted(String reason) throws IOException {
    ReplicaSet replicas = createReplicas();
    format.applyHook = () -> throwError(reason);
    Change change = Change.newBuilder().setReceipt(Receipt.newBuilder().setVersion(2)).build();
    Replica replica =
        replicas.advanceReplica(OLD_COPY.toBuilder().setVersion(2).build(), List.of(change));
    replica.applyPendingChanges();

    assertThat(inspectReplica(replicas)).isEqualTo(Condition.MISSING);
  }

  private ReplicaSet createReplicas() throws IOException {
    format.storeVersion(1).close();
    Files.createDirectories(directory.resolve("quarantine", Copies.formatId(ID)));
    return TestReplicas.createReplicaSet(directory, format);
  }

  private static Condition inspectReplica(ReplicaSet replicas) throws IOException {
    return new InspectionService("node", replicas)
        .inspectReplica(
            InspectRequest.newBuilder().setCopy(ID).setDepth(InspectRequest.Depth.CONTENT).build(),
            Walk.IF_NEEDED)
        .getCondition();
  }

  private static void throwError(String reason) {
    throw new UncheckedIOException(new FileSystemException("data", null, reason));
  }
}
