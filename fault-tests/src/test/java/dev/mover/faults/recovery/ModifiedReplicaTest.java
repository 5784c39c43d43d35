package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import dev.mover.faults.fixture.GitClient;
import dev.mover.faults.injection.NodeFailpoints.Action;
import dev.mover.faults.recovery.TestResource.Kind;
import dev.mover.runtime.config.Settings;
import dev.mover.runtime.file.DurableFiles;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No repair or redo deletes what another program has written to a replica. */
final class ModifiedReplicaTest extends RecoveryTestBase {
  @ParameterizedTest
  @EnumSource
  void modificationThatAPartitionedMemberFindsIsDivergence(Kind kind) throws IOException {
    TestResource resource = createResource(kind, source, 4096);
    awaitCompleteReplicas(resource, source);
    String nodeId = source.awaitFollower();
    Path replica = locateReplica(resource, nodeId);
    network.partitionNodes(List.of(nodeId), source.getPeerIds(nodeId));
    String movePath = moveResource(resource);

    resource.addForeignWrite(replica);
    awaitLogMessage(nodeId, replica + " is DAMAGED");
    network.healAllLinks();

    sweepOldCopy(movePath, "DIVERGED");
    assertThat(resource.hasForeignWrite(replica)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"REPOSITORY,false", "REPOSITORY,true", "VOLUME,false", "VOLUME,true"})
  void oldCopyWithoutAStateFileDiverges(Kind kind, boolean redoesCreate) throws IOException {
    String nodeId = source.awaitFollower();
    if (redoesCreate) {
      blockCheckpoints(nodeId);
    }
    TestResource resource = createResource(kind, source, 4096);
    awaitCompleteReplicas(resource, source);
    Path replica = locateReplica(resource, nodeId);
    String movePath = moveResource(resource);
    if (!redoesCreate) {
      source.awaitTruncation();
    }
    cluster.killNode(nodeId);

    resource.addForeignWrite(replica);
    Files.delete(getStateFile(kind, replica));
    source.startMembers();

    sweepOldCopy(movePath, "DIVERGED");
    assertThat(resource.hasForeignWrite(replica)).isTrue();
    discardOldCopy(movePath);
    assertThat(replica).doesNotExist();
  }

  @ParameterizedTest
  @EnumSource
  void unreadableOldCopyDivergesAndCanBeDiscarded(Kind kind) throws IOException {
    TestResource resource = createResource(kind, source, 4096);
    String nodeId = source.awaitFollower();
    Path replica = locateReplica(resource, nodeId);
    String movePath = moveResource(resource);
    source.awaitTruncation();
    cluster.killNode(nodeId);
    String resourceId = gateway.getJson(movePath).get("resourceId").asText();
    for (String failpoint : List.of("storage.openReplica@" + resourceId, "storage.hashFile")) {
      cluster.getFailpoints(nodeId).setAction(failpoint, Action.EIO);
    }
    source.startMembers();

    sweepOldCopy(movePath, "DIVERGED");

    assertThat(readLog(nodeId)).contains("Input/output error").doesNotContain("Halting");
    discardOldCopy(movePath);
    assertThat(replica).doesNotExist();
  }

  @Test
  void oldCopyThatWasDamagedOnEveryMemberBeforeSealDiverges() throws IOException {
    TestResource volume = createResource(Kind.VOLUME, source, MEBIBYTE);
    String movePath = holdMove(volume);
    awaitCompleteReplicas(volume, destination);
    awaitCompleteReplicas(volume, source);
    source.setFailpoint("storage.serveSnapshot", Action.THROW);
    for (String nodeId : source.getMemberIds()) {
      volume.corruptReplica(locateReplica(volume, nodeId));
    }
    for (String nodeId : source.getMemberIds()) {
      awaitLogMessage(nodeId, " is DAMAGED");
      awaitFailpoint(nodeId, "storage.serveSnapshot");
    }
    source.clearFailpoint("storage.serveSnapshot");

    gateway.postJson(movePath + "/release", Map.of());
    waitUntil(
        "the move has switched",
        () -> gateway.getJson(movePath).get("state").asText().equals("SWITCHED"));

    sweepOldCopy(movePath, "DIVERGED");
    discardOldCopy(movePath);
    volume.assertContent();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oldVolumeThatItsMemberNeverFlushedDiverges(boolean isWriteInImage) throws IOException {
    String nodeId = source.awaitFollower();
    cluster.getFailpoints(nodeId).setAction("storage.flush", Action.BLOCK);
    TestResource volume = createResource(Kind.VOLUME, source, isWriteInImage ? MEBIBYTE : 4096);
    String movePath = moveResource(volume);
    String resourceId = gateway.getJson(movePath).get("resourceId").asText();
    Path replica = getDataDirectory(nodeId).resolve("copies").resolve(resourceId + "-1");
    waitUntil(
        "the write is applied",
        () ->
            Files.exists(replica.resolve("dirty"))
                && (!isWriteInImage || volume.isReplicaComplete(replica)));
    cluster.killNode(nodeId);
    source.clearFailpoint("storage.flush");
    assertThat(getStateFile(Kind.VOLUME, replica)).doesNotExist();

    volume.addForeignWrite(replica);
    source.startMembers();

    sweepOldCopy(movePath, "DIVERGED");
    assertThat(volume.hasForeignWrite(replica)).isTrue();
    discardOldCopy(movePath);
  }

  @Test
  void oldCopyOfAnEmptyRepositoryWithoutAStateFileDiverges() throws IOException {
    TestResource repository =
        new TestRepository(gateway, getDirectory(), "test/empty", source.name());
    String nodeId = source.awaitFollower();
    Path replica = locateReplica(repository, nodeId);
    String movePath = moveResource(repository);
    source.awaitTruncation();
    cluster.killNode(nodeId);

    GitClient client = GitClient.initRepository(getDirectory(), replica.toString());
    String commitId = client.commitRandomFile(100);
    client.runGit("push", "origin", "HEAD:refs/heads/direct");
    Files.delete(getStateFile(Kind.REPOSITORY, replica));
    source.startMembers();

    sweepOldCopy(movePath, "DIVERGED");
    assertThat(new GitClient(replica).runGit("--bare", "show-ref")).contains(commitId);
  }

  @ParameterizedTest
  @ValueSource(strings = {"save", "discard"})
  void resolveKeepsTheOldCopyUntilTheCurrentCopyIsIntact(String action) throws IOException {
    TestResource repository = createResource(Kind.REPOSITORY, source, 4096);
    Path replica = locateReplica(repository, source.awaitFollower());
    String movePath = moveResource(repository);
    repository.addForeignWrite(replica);
    sweepOldCopy(movePath, "DIVERGED");
    String fingerprint = gateway.getJson(movePath + "/diff").get("fingerprint").asText();
    Map<String, String> fields = Map.of("action", action, "fingerprint", fingerprint);
    String nodeId = destination.awaitFollower();
    cluster.killNode(nodeId);

    HttpResponse<String> refusal = gateway.tryPostJson(movePath + "/resolve", fields);

    assertThat(refusal.statusCode()).isEqualTo(409);
    assertThat(refusal.body()).contains("ns-2 is not intact", nodeId);
    assertThat(repository.hasForeignWrite(replica)).isTrue();
    destination.startMembers();
    awaitCompleteReplicas(repository, destination);
    gateway.postJson(movePath + "/resolve", fields);
    assertThat(replica).doesNotExist();
  }

  @Test
  void repeatedSaveReusesItsVolumeUntilThatIsAttached() throws IOException {
    TestResource volume = createResource(Kind.VOLUME, source, 4096);
    Path replica = locateReplica(volume, source.awaitFollower());
    String movePath = moveResource(volume);
    volume.addForeignWrite(replica);
    sweepOldCopy(movePath, "DIVERGED");
    String fingerprint = gateway.getJson(movePath + "/diff").get("fingerprint").asText();
    Map<String, String> fields = Map.of("action", "save", "fingerprint", fingerprint);
    cluster.killNode(destination.awaitFollower());

    for (int attemptCount = 0; attemptCount < 2; attemptCount++) {
      assertThat(gateway.tryPostJson(movePath + "/resolve", fields).body()).contains("not intact");
    }

    assertThat(listSavedVolumes(volume)).hasSize(1);
    var _ = gateway.attachVolume(listSavedVolumes(volume).getFirst());
    destination.startMembers();
    awaitCompleteReplicas(volume, destination);
    gateway.postJson(movePath + "/resolve", fields);
    assertThat(listSavedVolumes(volume)).hasSize(2);
  }

  private List<String> listSavedVolumes(TestResource volume) {
    return gateway.getJson("/volumes").findValuesAsText("name").stream()
        .filter(name -> name.startsWith(volume.getName() + "-diverged-"))
        .toList();
  }

  @Test
  void repairOfACurrentCopySavesAForeignRef() throws IOException {
    TestResource repository = createResource(Kind.REPOSITORY, source, 4096);
    awaitCompleteReplicas(repository, source);
    String nodeId = source.awaitFollower();
    Path replica = locateReplica(repository, nodeId);

    repository.addForeignWrite(replica);
    awaitLogMessage(nodeId, "Repaired " + replica);

    assertThat(repository.hasForeignWrite(replica)).isFalse();
    assertSavedReplicas(repository, 1);
  }

  /** A restore, unlike a patch, follows a crash that left the member behind the log. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repairOfACurrentVolumeSavesAForeignBlock(boolean isRestored) throws IOException {
    TestResource volume = createResource(Kind.VOLUME, source, 4096);
    awaitCompleteReplicas(volume, source);
    String nodeId = source.awaitFollower();
    Path replica = locateReplica(volume, nodeId);
    if (isRestored) {
      cluster.killNode(nodeId);
      Files.write(replica.resolve("dirty"), new byte[0]);
      volume.completeWrite();
      source.awaitTruncation(nodeId);
    }

    volume.addForeignWrite(replica);
    source.startMembers();

    waitUntil("the block is overwritten", () -> !volume.hasForeignWrite(replica));
    Path saved = getDataDirectory(nodeId).resolve("saved").resolve(replica.getFileName());
    assertThat(saved).isDirectory();
    assertThat(volume.hasForeignWrite(saved)).isTrue();
    awaitLogMessage(nodeId, saved.toString());
    volume.assertContent();
  }

  /** No member can supply the copy, so each rebuilds it from its log. */
  @ParameterizedTest
  @EnumSource
  void redoOfACurrentCopySavesADirectoryWithoutAStateFile(Kind kind) throws IOException {
    for (String nodeId : source.getMemberIds()) {
      blockCheckpoints(nodeId);
    }
    TestResource resource = createResource(kind, source, 4096);
    awaitCompleteReplicas(resource, source);
    List<Path> replicas = new ArrayList<>();
    for (String nodeId : source.getMemberIds()) {
      replicas.add(locateReplica(resource, nodeId));
    }
    source.forEachMember(cluster::killNode);

    for (Path replica : replicas) {
      resource.addForeignWrite(replica);
      Files.delete(getStateFile(kind, replica));
    }
    source.startMembers();

    for (String nodeId : source.getMemberIds()) {
      awaitLogMessage(nodeId, "Repaired " + replicas.removeFirst());
    }
    resource.assertContent();
    assertSavedReplicas(resource, 3);
  }

  @Test
  void scrubRepairsDamagedTombstones() throws IOException {
    String nodeId = source.awaitFollower();
    sweepOldCopy(moveResource(createResource(Kind.VOLUME, source, 4096)), "COMPLETED");
    source.awaitTruncation();
    Path file = getDataDirectory(nodeId).resolve("tombstones");
    byte[] expected = Files.readAllBytes(file);

    TestResource.invertByte(file, expected.length - 1);

    awaitLogMessage(nodeId, "Repaired the tombstones");
    assertThat(Files.readAllBytes(file)).startsWith(expected);
  }

  @Test
  void scrubRewritesADamagedConfigSoThatTheNextMoveCompletes() throws IOException {
    TestResource resource = createResource(Kind.REPOSITORY, source, 4096);
    awaitCompleteReplicas(resource, source);
    String nodeId = source.awaitFollower();
    Path replica = locateReplica(resource, nodeId);
    Path config = replica.resolve("config");
    byte[] expected = Files.readAllBytes(config);

    TestResource.invertByte(config, 10);

    awaitLogMessage(nodeId, "Rewrote " + config);
    assertThat(config).hasBinaryContent(expected);
    expected[10] = (byte) ~expected[10];
    Path savedDirectory = getDataDirectory(nodeId).resolve("saved").resolve(replica.getFileName());
    assertThat(MoreFiles.listFiles(savedDirectory))
        .singleElement(InstanceOfAssertFactories.PATH)
        .hasBinaryContent(expected);
    sweepOldCopy(moveResource(resource), "COMPLETED");
  }

  @Override
  Settings createSettings() {
    return super.createSettings().with("scrub.interval", "1s");
  }

  /** Asserts that a sweep reports {@code count} directories with the write, and deletes them. */
  private void assertSavedReplicas(TestResource resource, int count) throws IOException {
    List<String> paths =
        gateway.postJson("/sweeps", Map.of()).get("unexplained").findValuesAsText("path");
    assertThat(paths).hasSize(count);
    for (String path : paths) {
      assertThat(resource.hasForeignWrite(Path.of(path))).as(path).isTrue();
      DurableFiles.deleteRecursively(Path.of(path));
    }
  }

  private void discardOldCopy(String movePath) {
    String fingerprint = gateway.getJson(movePath + "/diff").get("fingerprint").asText();
    gateway.postJson(
        movePath + "/resolve", Map.of("action", "discard", "fingerprint", fingerprint));
    assertMoveState(movePath, "COMPLETED");
  }

  private Path getDirectory() {
    return DurableFiles.getParent(cluster.getCluster().getDirectory());
  }

  private static Path getStateFile(Kind kind, Path replica) {
    return replica.resolve(kind == Kind.VOLUME ? "state" : "mover-state");
  }
}
