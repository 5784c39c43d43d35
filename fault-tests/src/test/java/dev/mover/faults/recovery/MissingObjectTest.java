package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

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

/** Every replica of a current copy lacks objects, although its checksums and its proof match. */
final class MissingObjectTest extends RecoveryTestBase {
  private static final String SNAPSHOT_FAILPOINT = "storage.serveSnapshot";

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

  /** Deletes the packs, and writes a valid state file that lists none. */
  private static void removePacks(Path replica) throws IOException {
    for (Path file : MoreFiles.listFiles(replica.resolve("objects/pack"))) {
      Files.delete(file);
    }
    Path stateFile = replica.resolve("mover-state");
    Manifest.Builder manifest =
        readLastManifest(stateFile).toBuilder().clearPacks().clearConnectivityProof();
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
