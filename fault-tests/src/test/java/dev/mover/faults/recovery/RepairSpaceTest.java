package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.mover.faults.recovery.TestResource.Kind;
import dev.mover.protocol.InspectRequest;
import dev.mover.protocol.namespace.Copies;
import dev.mover.storage.peer.InspectReplicasRequest;
import dev.mover.storage.peer.PeerMethods;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Repairs on a member that has 4 MiB above its reserve of 16 MiB. */
final class RepairSpaceTest extends RecoveryTestBase {
  private @Nullable SmallFileSystem fileSystem;

  @BeforeEach
  void requireMounts(@TempDir Path mountPoint) {
    assumeTrue(SmallFileSystem.isSupported(mountPoint), "requires root and Linux 6.6 or later");
  }

  @AfterEach
  void unmountFileSystem() throws IOException {
    try (var _ = fileSystem) {
      fileSystem = null;
    }
  }

  @Test
  void volumeWhoseHashesAreLostIsRepairedWithoutSpaceForACopy() throws IOException {
    TestResource volume = createResource(Kind.VOLUME, destination, 16 * MEBIBYTE);
    String nodeId = destination.awaitFollower();
    Path replica = mountWithoutSpaceForACopy(volume, nodeId);

    for (Path file : List.of(replica.resolve("hashes"), replica.resolve("sums"))) {
      int sizeBytes = (int) Math.min(Files.size(file), MEBIBYTE);
      Files.write(file, new byte[sizeBytes], StandardOpenOption.WRITE);
    }
    inspectContent(volume, nodeId);

    awaitLogMessage(nodeId, "Repaired " + replica);
    assertThat(getSavedDirectory(nodeId, replica)).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repairWaitsUntilTheDataThatItSavesFits(boolean deletesState) throws IOException {
    TestResource volume = createResource(Kind.VOLUME, destination, 16 * MEBIBYTE);
    String nodeId = destination.awaitFollower();
    Path replica = mountWithoutSpaceForACopy(volume, nodeId);
    byte[] foreignData = new byte[16 * MEBIBYTE];
    Arrays.fill(foreignData, (byte) 1);

    Files.write(replica.resolve("data"), foreignData, StandardOpenOption.WRITE);
    if (deletesState) {
      Files.delete(replica.resolve("state"));
    }
    inspectContent(volume, nodeId);

    awaitLogMessage(nodeId, "Cannot repair " + replica + ": saving its unexpected data needs");
    assertThat(getSavedDirectory(nodeId, replica)).doesNotExist();
    assertThat(Files.getFileStore(replica).getUsableSpace()).isGreaterThan(16 * MEBIBYTE);
    Objects.requireNonNull(fileSystem).releaseSpace();
    awaitLogMessage(nodeId, "Repaired " + replica);
    awaitCompleteReplicas(volume, destination);
    assertThat(readLog(nodeId)).contains("Saved ");
  }

  /** Leaves 4 MiB above the reserve on {@code nodeId}, and returns the path of its replica. */
  private Path mountWithoutSpaceForACopy(TestResource volume, String nodeId) throws IOException {
    awaitCompleteReplicas(volume, destination);
    destination.awaitTruncation();
    // A member that is short of space deletes its spare log segments, which can free enough for a
    // copy. A new log has none.
    cluster.killNode(nodeId);
    cluster.getDisk(nodeId).wipeData();
    destination.startMembers();
    awaitCompleteReplicas(volume, destination);
    fileSystem = new SmallFileSystem(cluster, nodeId);
    destination.startMembers();
    Path replica = locateReplica(volume, nodeId);
    fileSystem.reduceSpace(20 * MEBIBYTE);
    return replica;
  }

  /** Has {@code nodeId} read all of its replica, as the scrub does. */
  private void inspectContent(TestResource volume, String nodeId) throws IOException {
    String id = gateway.getJson("/volumes/show?name=" + volume.getName()).get("id").asText();
    InspectReplicasRequest.Builder request = InspectReplicasRequest.newBuilder();
    request
        .addRequestsBuilder()
        .getRequestBuilder()
        .setCopy(Copies.createId(id, 1))
        .setDepth(InspectRequest.Depth.CONTENT);
    var _ =
        cluster
            .getRpcClient()
            .call(
                cluster.getGroupStatus(nodeId).getNode().getAddress(),
                PeerMethods.INSPECT_REPLICAS,
                request.build(),
                Duration.ofMinutes(1));
  }

  private Path getSavedDirectory(String nodeId, Path replica) throws IOException {
    return getDataDirectory(nodeId).resolve("saved").resolve(replica.getFileName());
  }
}
