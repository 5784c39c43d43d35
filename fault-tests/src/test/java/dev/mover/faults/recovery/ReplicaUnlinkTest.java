package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.MoreCollectors;
import com.google.common.io.MoreFiles;
import dev.mover.faults.injection.NodeFailpoints.Action;
import dev.mover.faults.recovery.TestResource.Kind;
import dev.mover.runtime.config.Settings;
import dev.mover.runtime.file.DurableFiles;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What happens between the decision to delete a copy and each member's unlink, and afterwards. */
final class ReplicaUnlinkTest extends RecoveryTestBase {
  private static final String RECLAIM_FAILPOINT = "storage.beforePropose.RECLAIM";

  @ParameterizedTest
  @CsvSource({"REPOSITORY,false", "REPOSITORY,true", "VOLUME,false", "VOLUME,true"})
  void replicaEditedAfterItsReportIsKeptUntilResolved(Kind kind, boolean isStoppedMeanwhile)
      throws IOException {
    String nodeId = source.awaitFollower();
    TestResource resource = createResource(kind, source, MEBIBYTE);
    Path replica = locateReplica(resource, nodeId);
    String movePath = moveResource(resource);
    CompletableFuture<JsonNode> sweep = sweepUntilReported();

    if (isStoppedMeanwhile) {
      cluster.killNode(nodeId);
    }
    addForeignWriteWithOldTime(resource, getQuarantinePath(replica));
    source.clearFailpoint(RECLAIM_FAILPOINT);
    var _ = sweep.join();
    if (isStoppedMeanwhile) {
      assertMoveState(movePath, "SWITCHED");
      source.startMembers();
    }

    sweepOldCopy(movePath, "DIVERGED");
    cluster.killNode(nodeId);
    source.startMembers();
    JsonNode laterSweep = gateway.postJson("/sweeps", Map.of());
    assertThat(laterSweep.get("divergedCount").asInt()).isEqualTo(1);
    assertThat(laterSweep.get("unexplained")).isEmpty();
    assertThat(locateReplica(resource, nodeId)).isEqualTo(replica);
    assertThat(resource.hasForeignWrite(replica)).isTrue();
    JsonNode diff = gateway.getJson(movePath + "/diff");
    assertThat(diff.get(kind == Kind.VOLUME ? "ranges" : "refs").findValuesAsText("node"))
        .containsExactly(nodeId);
    JsonNode resolution =
        gateway.postJson(
            movePath + "/resolve",
            Map.of("action", "save", "fingerprint", diff.get("fingerprint").asText()));
    assertThat(resolution.get("saved").findValuesAsText("node")).containsExactly(nodeId);
    assertMoveState(movePath, "COMPLETED");
    assertThat(replica).doesNotExist();
  }

  @ParameterizedTest
  @CsvSource({"REPOSITORY,HEAD,true", "VOLUME,data,true", "VOLUME,data,false"})
  void replicaIsKeptWhileAnotherProcessHasAFileOpenForWriting(
      Kind kind, String fileName, boolean isWritten) throws IOException {
    String nodeId = source.awaitFollower();
    TestResource resource = createResource(kind, source, MEBIBYTE);
    Path replica = locateReplica(resource, nodeId);
    String movePath = moveResource(resource);

    try (RandomAccessFile file = new RandomAccessFile(replica.resolve(fileName).toFile(), "rw")) {
      waitUntil(
          "the sweep keeps the replica or deletes the copy",
          () ->
              gateway.postJson("/sweeps", Map.of()).toString().contains("unlinked on " + nodeId)
                  || !gateway.getJson(movePath).get("state").asText().equals("SWITCHED"));
      assertMoveState(movePath, "SWITCHED");
      if (isWritten) {
        file.writeBytes("ref: refs/heads/edit");
      }
    }

    sweepOldCopy(movePath, isWritten ? "DIVERGED" : "COMPLETED");
    if (isWritten) {
      assertThat(discardOldCopy(movePath)).isEqualTo(200);
    }
    assertThat(replica).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void secondDirectoryOfAReplicaIsSaved(boolean followsQuarantine) throws IOException {
    TestResource repository = createResource(Kind.REPOSITORY, source, 4096);
    Path replica = locateReplica(repository, source.awaitFollower());
    String movePath = moveResource(repository);

    if (followsQuarantine) {
      CompletableFuture<JsonNode> sweep = sweepUntilReported();
      copyWithForeignWrite(repository, getQuarantinePath(replica), replica);
      source.clearFailpoint(RECLAIM_FAILPOINT);
      var _ = sweep.join();
    } else {
      copyWithForeignWrite(repository, replica, getQuarantinePath(replica));
    }

    sweepOldCopy(movePath, "COMPLETED");
    Path saved =
        MoreFiles.listFiles(DurableFiles.getParent(replica)).stream()
            .filter(entry -> entry.toString().startsWith(replica + ".saved-"))
            .collect(MoreCollectors.onlyElement());
    assertThat(repository.hasForeignWrite(saved)).isTrue();
    assertThat(gateway.postJson("/sweeps", Map.of()).get("unexplained").toString())
        .contains(saved.toString());
    DurableFiles.deleteRecursively(saved);
  }

  @ParameterizedTest
  @EnumSource(Kind.class)
  void replicaThatALinkHasReplacedIsKeptUntilResolved(Kind kind, @TempDir Path otherDirectory)
      throws IOException {
    TestResource resource = createResource(kind, source, MEBIBYTE);
    Path replica = locateReplica(resource, source.awaitFollower());
    String movePath = moveResource(resource);
    Path target = Files.move(replica, otherDirectory.resolve("replica"));
    Files.createSymbolicLink(replica, target);

    sweepOldCopy(movePath, "DIVERGED");
    assertThat(discardOldCopy(movePath)).isEqualTo(200);

    assertMoveState(movePath, "COMPLETED");
    assertThat(replica).doesNotExist();
    assertThat(target).isNotEmptyDirectory();
  }

  @Test
  void replicaEditedAfterItsReportForResolveIsKept() throws IOException {
    List<String> nodeIds = source.getMemberIds();
    TestResource volume = createResource(Kind.VOLUME, source, MEBIBYTE);
    Path lateEdit = locateReplica(volume, nodeIds.getLast());
    String movePath = moveResource(volume);
    volume.addForeignWrite(locateReplica(volume, nodeIds.getFirst()));
    sweepOldCopy(movePath, "DIVERGED");
    String leaderId = source.awaitLeader();
    source.setFailpoint("storage.beforePropose.RESOLVE", Action.BLOCK);
    CompletableFuture<Integer> status =
        CompletableFuture.supplyAsync(() -> discardOldCopy(movePath));
    awaitFailpoint(leaderId, "storage.beforePropose.RESOLVE");

    addForeignWriteWithOldTime(volume, lateEdit);
    source.clearFailpoint("storage.beforePropose.RESOLVE");

    assertThat(status.join()).isEqualTo(409);
    assertThat(volume.hasForeignWrite(lateEdit)).isTrue();
    assertMoveState(movePath, "DIVERGED");
    assertThat(discardOldCopy(movePath)).isEqualTo(200);
    assertThat(lateEdit).doesNotExist();
  }

  @ParameterizedTest
  @EnumSource
  void unmodifiedReplicaIsUnlinkedWithoutASecondRead(Kind kind) throws IOException {
    TestResource resource = createResource(kind, source, MEBIBYTE);
    source.awaitTruncation(); // A flush after the report would modify the replica.
    if (kind == Kind.REPOSITORY) {
      for (String nodeId : source.getMemberIds()) {
        awaitPayloadUnlinks(locateReplica(resource, nodeId));
      }
    }
    String movePath = moveResource(resource);
    CompletableFuture<JsonNode> sweep = sweepUntilReported();

    source.setFailpoint("storage.verifyReplica", Action.THROW);
    source.clearFailpoint(RECLAIM_FAILPOINT);

    assertThat(sweep.join().get("kept")).isEmpty();
    assertMoveState(movePath, "COMPLETED");
    assertThat(source.getMemberIds())
        .noneMatch(id -> cluster.getFailpoints(id).isReached("storage.verifyReplica"));
  }

  /** A flush, or the unlink of a payload that a pack is linked to, changes the replica's stamp. */
  @ParameterizedTest
  @CsvSource({"REPOSITORY,false", "REPOSITORY,true", "VOLUME,false", "VOLUME,true"})
  void replicaThatItsMemberChangesAfterTheReportIsUnlinked(Kind kind, boolean defersCheckpoints)
      throws IOException {
    if (defersCheckpoints) {
      source.setFailpoint("storage.optionalFlush", Action.THROW);
      for (String nodeId : source.getMemberIds()) {
        blockCheckpoints(nodeId);
      }
    }
    TestResource resource = createResource(kind, source, MEBIBYTE);
    String movePath = moveResource(resource);
    CompletableFuture<JsonNode> sweep = sweepUntilReported();

    if (defersCheckpoints) {
      source.clearFailpoint("storage.writeCheckpoint");
      source.awaitTruncation();
    }
    source.clearFailpoint(RECLAIM_FAILPOINT);

    assertThat(sweep.join().get("divergedCount").asInt()).isZero();
    sweepOldCopy(movePath, "COMPLETED");
    resource.assertContent();
  }

  @Test
  void replicaThatCannotBeUnlinkedIsAwaitedAcrossARestart() throws IOException {
    String nodeId = source.awaitFollower();
    String movePath = moveResource(createResource(Kind.REPOSITORY, source, 4096));
    cluster.getFailpoints(nodeId).setAction("storage.beforeUnlink", Action.THROW);
    waitUntil(
        "the sweep reports the replica",
        () -> gateway.postJson("/sweeps", Map.of()).toString().contains("unlinked on " + nodeId));

    cluster.killNode(nodeId);
    source.startMembers();

    JsonNode sweep = gateway.postJson("/sweeps", Map.of());
    assertThat(sweep.get("kept").toString()).contains("unlinked on " + nodeId);
    assertMoveState(movePath, "SWITCHED");
    source.clearFailpoint("storage.beforeUnlink");
    sweepOldCopy(movePath, "COMPLETED");
    assertThat(getDataDirectory(nodeId).resolve("trash")).isEmptyDirectory();
  }

  @Test
  void deletionFinishesAfterCrashInTheLastComparison() throws IOException {
    String nodeId = source.awaitFollower();
    TestResource repository = createResource(Kind.REPOSITORY, source, 4096);
    Path replica = locateReplica(repository, nodeId);
    String movePath = moveResource(repository);
    cluster.getFailpoints(nodeId).setAction("storage.compareStamp", Action.HALT);
    gateway.postJson("/sweeps", Map.of());
    awaitHalt(nodeId, "storage.compareStamp");

    source.startMembers();

    sweepOldCopy(movePath, "COMPLETED");
    assertThat(DurableFiles.getParent(getQuarantinePath(replica))).isEmptyDirectory();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void filesPutBackAfterTheUnlinkAreNeverDeleted(boolean redoesDeletion) throws IOException {
    String nodeId = source.awaitFollower();
    if (redoesDeletion) {
      blockCheckpoints(nodeId);
    }
    TestResource repository = createResource(Kind.REPOSITORY, source, 4096);
    Path replica = locateReplica(repository, nodeId);
    sweepOldCopy(moveResource(repository), "COMPLETED");
    long index = source.getCommitIndex();
    waitUntil(
        "the deletion is checkpointed",
        () -> redoesDeletion || cluster.getGroupStatus(nodeId).getDurableIndex() >= index);
    Path file = Files.writeString(Files.createDirectory(replica).resolve("backup"), "content");

    cluster.killNode(nodeId);
    source.startMembers();

    assertThat(gateway.postJson("/sweeps", Map.of()).get("unexplained").findValuesAsText("path"))
        .containsExactly(replica.toString());
    assertThat(file).hasContent("content");
    DurableFiles.deleteRecursively(replica);
  }

  @Test
  void modifiedReplicaOnARestoredDiskIsKeptAndReported() throws IOException {
    String nodeId = source.awaitFollower();
    TestResource repository = createResource(Kind.REPOSITORY, source, 4096);
    Path replica = locateReplica(repository, nodeId);
    String movePath = moveResource(repository);
    cluster.killNode(nodeId);
    cluster.getDisk(nodeId).saveSnapshot();
    source.startMembers();
    sweepOldCopy(movePath, "COMPLETED");
    cluster.killNode(nodeId);
    cluster.getDisk(nodeId).restoreSnapshot();
    repository.addForeignWrite(replica);

    source.startMembers();

    assertThat(gateway.postJson("/sweeps", Map.of()).get("unexplained").findValuesAsText("path"))
        .containsExactly(replica.toString());
    assertThat(repository.hasForeignWrite(replica)).isTrue();
    cluster.killNode(nodeId);
    DurableFiles.deleteRecursively(replica);
    source.startMembers();
    assertThat(gateway.postJson("/sweeps", Map.of()).get("unexplained")).isEmpty();
  }

  /** The stopped member holds the current copy, or the destination of a cancelled move. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nameIsKeptUntilAStoppedMemberHasUnlinkedItsReplica(boolean holdsStagingCopy)
      throws IOException {
    TestGroup namespace = holdsStagingCopy ? destination : source;
    String nodeId = namespace.awaitFollower();
    TestResource repository = createResource(Kind.REPOSITORY, source, 4096);
    String movePath = holdMove(repository);
    waitUntil("it has a replica", () -> Files.exists(locateReplica(repository, nodeId)));
    Path replica = locateReplica(repository, nodeId);
    cluster.killNode(nodeId);
    gateway.postJson(movePath + "/cancel", Map.of());
    waitUntil(
        "the move is aborted",
        () -> gateway.getJson(movePath).get("state").asText().equals("ABORTED"));
    Map<String, String> name = Map.of("name", repository.getName());
    gateway.postJson("/repositories/delete", name);

    JsonNode sweep = gateway.postJson("/sweeps", Map.of());

    assertThat(sweep.get("kept").toString()).contains("not yet unlinked on " + nodeId);
    assertThat(replica).exists();
    assertThat(gateway.tryPostJson("/repositories", name).body()).contains("is reserved");
    assertThat(gateway.getJson("/repositories").toString()).doesNotContain(repository.getName());
    namespace.startMembers();
    assertThat(gateway.postJson("/sweeps", Map.of()).get("releasedNameCount").asInt()).isEqualTo(1);
    assertThat(replica).doesNotExist();
    gateway.postJson("/repositories", name);
  }

  @Override
  Settings createSettings() {
    return super.createSettings().with("sweep.deletedRetention", "0s");
  }

  /** Starts a sweep that stops once every member has reported its replica of the old copy. */
  private CompletableFuture<JsonNode> sweepUntilReported() throws IOException {
    String leaderId = source.awaitLeader();
    source.setFailpoint(RECLAIM_FAILPOINT, Action.BLOCK);
    CompletableFuture<JsonNode> sweep =
        CompletableFuture.supplyAsync(() -> gateway.postJson("/sweeps", Map.of()));
    awaitFailpoint(leaderId, RECLAIM_FAILPOINT);
    return sweep;
  }

  private static void copyWithForeignWrite(TestResource resource, Path replica, Path target)
      throws IOException {
    try (Stream<Path> paths = Files.walk(replica)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(replica.relativize(path)));
      }
    }
    resource.addForeignWrite(target);
  }

  /** A pack shares its inode with its payload, whose unlink sets the pack's change time. */
  private static void awaitPayloadUnlinks(Path replica) throws IOException {
    for (Path file : MoreFiles.listFiles(replica.resolve("objects/pack"))) {
      waitUntil(
          file + " has no other link",
          () -> Files.notExists(file) || Files.getAttribute(file, "unix:nlink").equals(1));
    }
  }

  private int discardOldCopy(String movePath) {
    String fingerprint = gateway.getJson(movePath + "/diff").get("fingerprint").asText();
    return gateway
        .tryPostJson(movePath + "/resolve", Map.of("action", "discard", "fingerprint", fingerprint))
        .statusCode();
  }

  /** A volume's data file keeps its size and its modification time. */
  private static void addForeignWriteWithOldTime(TestResource resource, Path replica)
      throws IOException {
    Path file = resource.getKind() == Kind.VOLUME ? replica.resolve("data") : replica;
    FileTime modificationTime = Files.getLastModifiedTime(file);
    resource.addForeignWrite(replica);
    Files.setLastModifiedTime(file, modificationTime);
  }
}
