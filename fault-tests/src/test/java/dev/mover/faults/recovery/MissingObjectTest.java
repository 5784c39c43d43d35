package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import dev.mover.faults.injection.NodeFailpoints.Action;
import dev.mover.faults.recovery.TestResource.Kind;
import dev.mover.git.proto.Manifest;
import dev.mover.git.proto.StateRecord;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every replica of a current copy lacks objects, although its checksums and its proof match. */
final class MissingObjectTest extends RecoveryTestBase {
  private static final String SNAPSHOT_FAILPOINT = "storage.serveSnapshot";
  private static final String WALK_FAILPOINT = "storage.walkObjects";

  @Test
  void oldCopyIsKeptAcrossARestartUntilItHasRepairedTheCurrentCopy() throws IOException {
    TestResource repository = createResource(Kind.REPOSITORY, source, 4096);
    String movePath = moveResource(repository);
    awaitCompleteReplicas(repository, destination);
    List<Path> replicas = new ArrayList<>();
    for (String nodeId : destination.getMemberIds()) {
      replicas.add(locateReplica(repository, nodeId));
    }
    destination.awaitTruncation();
    destination.forEachMember(cluster::killNode);
    for (Path replica : replicas) {
      removePacks(replica);
    }
    source.setFailpoint(SNAPSHOT_FAILPOINT, Action.THROW);

    for (int startCount = 0; startCount < 2; startCount++) {
      destination.forEachMember(cluster::killNode);
      source.forEachMember(id -> cluster.getFailpoints(id).resetReached(SNAPSHOT_FAILPOINT));
      destination.startMembers();
      waitUntil(
          "the sweep has inspected the current copy",
          () ->
              gateway.postJson("/sweeps", Map.of()).get("kept").toString().contains("is missing")
                  || !gateway.getJson(movePath).get("state").asText().equals("SWITCHED"));
      assertMoveState(movePath, "SWITCHED");
      waitUntil(
          "a repair has rejected the other members and tried the old copy",
          () ->
              source.getMemberIds().stream()
                  .anyMatch(id -> cluster.getFailpoints(id).isReached(SNAPSHOT_FAILPOINT)));
    }
    for (String nodeId : destination.getMemberIds()) {
      assertThat(readLog(nodeId)).doesNotContain("Repaired ");
    }

    source.clearFailpoint(SNAPSHOT_FAILPOINT);
    sweepOldCopy(movePath, "COMPLETED");
    awaitCompleteReplicas(repository, destination);
    repository.assertContent();
  }

  /** No ref's tip is in the pack, so only the other packs' results show that it is needed. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void oldCopyIsKeptIfReplicasLackOnePackOfSeveral(int damagedReplicaCount) throws IOException {
    TestRepository repository =
        (TestRepository) createResource(Kind.REPOSITORY, source, 3 * MEBIBYTE);
    repository.writeData(3 * MEBIBYTE);
    repository.writeData(3 * MEBIBYTE);
    repository.deletePushedRef(1);
    String movePath = moveResource(repository);
    List<String> damagedIds = destination.getMemberIds().subList(0, damagedReplicaCount);
    editManifests(repository, damagedIds, MissingObjectTest::removeSecondPack);
    source.setFailpoint(SNAPSHOT_FAILPOINT, Action.THROW);
    destination.setFailpoint(SNAPSHOT_FAILPOINT, Action.THROW);
    destination.startMembers();

    waitUntil(
        "the sweep has inspected the current copy",
        () ->
            gateway.postJson("/sweeps", Map.of()).get("kept").toString().contains("is missing")
                || !gateway.getJson(movePath).get("state").asText().equals("SWITCHED"));

    assertMoveState(movePath, "SWITCHED");
    source.clearFailpoint(SNAPSHOT_FAILPOINT);
    destination.clearFailpoint(SNAPSHOT_FAILPOINT);
    sweepOldCopy(movePath, "COMPLETED");
    awaitCompleteReplicas(repository, destination);
    repository.assertContent();
  }

  /** Version 0.3.0 stored no results. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void intactCopyIsWalkedByOneMemberOnlyIfItHasNoResults(boolean hasResults) throws IOException {
    TestResource repository = createResource(Kind.REPOSITORY, source, 5 * MEBIBYTE);
    String movePath = moveResource(repository);
    if (!hasResults) {
      editManifests(
          repository, destination.getMemberIds(), (_, manifest) -> manifest.clearWalkResults());
    }
    for (String nodeId : destination.getMemberIds()) {
      cluster.getFailpoints(nodeId).setAction(WALK_FAILPOINT, Action.PASS);
    }
    destination.startMembers();

    sweepOldCopy(movePath, "COMPLETED");

    assertThat(destination.getMemberIds())
        .filteredOn(nodeId -> cluster.getFailpoints(nodeId).isReached(WALK_FAILPOINT))
        .hasSize(hasResults ? 0 : 1);
  }

  private interface ManifestEdit {
    void editManifest(Path replica, Manifest.Builder manifest) throws IOException;
  }

  /** Leaves every member of the destination stopped. */
  private void editManifests(TestResource repository, List<String> nodeIds, ManifestEdit edit)
      throws IOException {
    awaitCompleteReplicas(repository, destination);
    List<Path> replicas = new ArrayList<>();
    for (String nodeId : nodeIds) {
      replicas.add(locateReplica(repository, nodeId));
    }
    destination.awaitTruncation();
    destination.forEachMember(cluster::killNode);
    for (Path replica : replicas) {
      Path stateFile = replica.resolve("mover-state");
      Manifest.Builder manifest = readLastManifest(stateFile).toBuilder().clearConnectivityProof();
      edit.editManifest(replica, manifest);
      writeProvenManifest(stateFile, manifest);
    }
  }

  /** Removes the pack's files, its record and its result. */
  private static void removeSecondPack(Path replica, Manifest.Builder manifest) throws IOException {
    assertThat(manifest.getPacksCount()).isEqualTo(3).isEqualTo(manifest.getWalkResultsCount());
    for (String extension : List.of(".pack", ".idx", ".keep")) {
      Files.delete(
          replica.resolve("objects/pack/pack-" + manifest.getPacks(1).getId() + extension));
    }
    long fingerprint =
        Hashing.farmHashFingerprint64().hashBytes(manifest.getPacks(1).toByteArray()).asLong();
    int resultIndex =
        Iterables.indexOf(manifest.getWalkResultsList(), result -> result.getPack() == fingerprint);
    manifest.removePacks(1).removeWalkResults(resultIndex);
  }

  /** Deletes the packs, and writes a valid state file that lists none. */
  private static void removePacks(Path replica) throws IOException {
    for (Path file : MoreFiles.listFiles(replica.resolve("objects/pack"))) {
      Files.delete(file);
    }
    Path stateFile = replica.resolve("mover-state");
    Manifest.Builder manifest =
        readLastManifest(stateFile).toBuilder().clearPacks().clearConnectivityProof();
    writeProvenManifest(stateFile, manifest);
  }

  private static void writeProvenManifest(Path stateFile, Manifest.Builder manifest)
      throws IOException {
    byte[] hash = Hashing.sha256().hashBytes(manifest.build().toByteArray()).asBytes();
    manifest.setConnectivityProof(ByteString.copyFrom(hash, 0, 16));
    byte[] body = StateRecord.newBuilder().setManifest(manifest).build().toByteArray();
    int checksum = Hashing.crc32c().hashBytes(Bytes.concat(Ints.toByteArray(0), body)).asInt();
    Files.write(
        stateFile, Bytes.concat(Ints.toByteArray(body.length), body, Ints.toByteArray(checksum)));
  }

  private static Manifest readLastManifest(Path stateFile) throws IOException {
    ByteBuffer frames = ByteBuffer.wrap(Files.readAllBytes(stateFile));
    Manifest manifest = Manifest.getDefaultInstance();
    while (frames.hasRemaining()) {
      byte[] body = new byte[frames.getInt()];
      frames.get(body).position(frames.position() + Integer.BYTES);
      manifest = body.length == 0 ? manifest : StateRecord.parseFrom(body).getManifest();
    }
    return manifest;
  }
}
