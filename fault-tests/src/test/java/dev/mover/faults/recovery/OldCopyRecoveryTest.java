package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import dev.mover.faults.injection.NodeFailpoints.Action;
import dev.mover.faults.recovery.TestResource.Kind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts, redo and catch-up neither erase a divergence nor report a false one. */
final class OldCopyRecoveryTest extends RecoveryTestBase {
  @ParameterizedTest
  @CsvSource({"REPOSITORY,false", "REPOSITORY,true", "VOLUME,false", "VOLUME,true"})
  void modifiedOldCopyDivergesAfterRestart(Kind kind, boolean redoesWrites) throws IOException {
    String nodeId = source.awaitFollower();
    if (redoesWrites) {
      blockCheckpoints(nodeId);
    }
    TestResource resource = createResource(kind, source, 2 * MEBIBYTE);
    String movePath = moveUnderLoad(resource);
    Path replica = locateReplica(resource, nodeId);
    if (!redoesWrites) {
      long index = source.getCommitIndex();
      waitUntil(
          "the move is checkpointed",
          () -> cluster.getGroupStatus(nodeId).getDurableIndex() >= index);
    }

    resource.addForeignWrite(replica);
    restartWithoutStateTransfer(nodeId);

    sweepOldCopy(movePath, "DIVERGED");
    restartWithoutStateTransfer(nodeId);
    sweepOldCopy(movePath, "DIVERGED");
    assertThat(resource.hasForeignWrite(replica)).isTrue();
    for (String memberId : source.getMemberIds()) {
      assertThat(locateReplica(resource, memberId)).isNotEmptyDirectory();
    }
  }

  @Test
  void redoDoesNotOverwriteModifiedBlockOfItsOwnWrite() throws IOException {
    String nodeId = source.awaitFollower();
    blockCheckpoints(nodeId);
    TestResource volume = createResource(Kind.VOLUME, source, MEBIBYTE);
    String movePath = moveResource(volume);
    Path replica = locateReplica(volume, nodeId);

    volume.corruptReplica(replica);
    restartWithoutStateTransfer(nodeId);

    sweepOldCopy(movePath, "DIVERGED");
    assertThat(volume.isReplicaComplete(replica)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void missedWriteDoesNotEraseModificationOfItsChunk(boolean isKilled) throws IOException {
    String nodeId = source.awaitFollower();
    TestVolume volume = (TestVolume) createResource(Kind.VOLUME, source, 4096);
    Path replica = locateReplica(volume, nodeId);
    // The member then keeps up with the log, instead of copying the state of another.
    for (String peerId : source.getMemberIds()) {
      blockCheckpoints(peerId);
    }
    if (isKilled) {
      cluster.killNode(nodeId);
    } else {
      cluster.suspendNode(nodeId);
    }
    volume.overwriteFirstExtent();
    String movePath = moveResource(volume);

    volume.corruptReplica(replica);
    if (!isKilled) {
      cluster.resumeNode(nodeId);
    }
    source.startMembers();

    sweepOldCopy(movePath, "DIVERGED");
    assertThat(readLog(nodeId)).doesNotContain(STATE_TRANSFER_MESSAGE);
    assertThat(gateway.getJson(movePath + "/diff").get("ranges"))
        .singleElement()
        .satisfies(range -> assertThat(range.get("node").asText()).isEqualTo(nodeId));
    volume.assertContent();
  }

  /** Redo opens the replica while the record that it has reached is still ACTIVE. */
  @Test
  void oldCopyThatFailsToOpenDuringRedoIsNotRepaired() throws IOException {
    String nodeId = source.awaitFollower();
    blockCheckpoints(nodeId);
    TestResource volume = createResource(Kind.VOLUME, source, MEBIBYTE);
    String movePath = moveUnderLoad(volume);
    Path dataFile = locateReplica(volume, nodeId).resolve("data");
    Files.writeString(dataFile, "appended", StandardOpenOption.APPEND);
    long modifiedBytes = Files.size(dataFile);

    cluster.killNode(nodeId);
    cluster.getFailpoints(nodeId).setAction("storage.apply.SEAL", Action.BLOCK);
    cluster.startNode(nodeId);
    awaitLogMessage(nodeId, dataFile.getParent() + " is UNREADABLE");
    cluster.getFailpoints(nodeId).clearAction("storage.apply.SEAL");
    source.startMembers();

    sweepOldCopy(movePath, "DIVERGED");
    assertThat(dataFile).hasSize(modifiedBytes);
  }

  @ParameterizedTest
  @EnumSource
  void memberKilledWithUnflushedWritesMissesMoveWithoutDivergence(Kind kind) throws IOException {
    String nodeId = source.awaitFollower();
    TestResource resource = createResource(kind, source, 2 * MEBIBYTE);
    Path replica = locateReplica(resource, nodeId);
    killWithUnflushedWrites(nodeId, kind, resource, replica);
    String movePath = moveUnderLoad(resource);
    source.awaitTruncation(nodeId);

    source.startMembers();

    assertThat(readLog(nodeId)).contains(STATE_TRANSFER_MESSAGE);
    sweepOldCopy(movePath, "COMPLETED");
    assertThat(replica).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void catchUpDoesNotOverwriteModifiedOldCopy(boolean isRestarted) throws IOException {
    String nodeId = source.awaitFollower();
    TestResource repository = createResource(Kind.REPOSITORY, source, MEBIBYTE);
    Path replica = locateReplica(repository, nodeId);
    network.isolateNodes(List.of(nodeId));
    String movePath = moveUnderLoad(repository);
    source.awaitTruncation(nodeId);

    repository.addForeignWrite(replica);
    network.resetConnections(List.of(nodeId));
    network.healAllLinks();
    long index = source.getCommitIndex();
    waitUntil(
        nodeId + " has caught up", () -> cluster.getGroupStatus(nodeId).getAppliedIndex() >= index);
    assertThat(readLog(nodeId)).contains(STATE_TRANSFER_MESSAGE);
    if (isRestarted) {
      cluster.killNode(nodeId);
      source.startMembers();
    }

    sweepOldCopy(movePath, "DIVERGED");
    assertThat(repository.hasForeignWrite(replica)).isTrue();
  }

  @Test
  void catchUpFromACheckpointBeforeSealKeepsModifiedOldCopy() throws IOException {
    String nodeId = source.awaitFollower();
    TestResource repository = createResource(Kind.REPOSITORY, source, MEBIBYTE);
    Path replica = locateReplica(repository, nodeId);
    cluster.killNode(nodeId);
    repository.writeData(4096);
    source.awaitTruncation(nodeId);
    List<String> peerIds = source.getMemberIds().stream().filter(id -> !id.equals(nodeId)).toList();
    for (String peerId : peerIds) {
      blockCheckpoints(peerId);
    }
    String movePath = moveResource(repository);

    repository.addForeignWrite(replica);
    source.startMembers();

    assertThat(readLog(nodeId)).contains(STATE_TRANSFER_MESSAGE);
    sweepOldCopy(movePath, "DIVERGED");
    assertThat(repository.hasForeignWrite(replica)).isTrue();
  }

  /** Redo creates the replica again while its previous directory is still in the trash. */
  @Test
  void deletionFinishesAfterCrashBeforeUnlink() throws IOException {
    String nodeId = source.awaitFollower();
    blockCheckpoints(nodeId);
    TestResource volume = createResource(Kind.VOLUME, source, MEBIBYTE);
    Path replica = locateReplica(volume, nodeId);
    Path trash = cluster.getDisk(nodeId).dataDirectory().resolve("trash");
    cluster.getFailpoints(nodeId).setAction("storage.beforeUnlink", Action.HALT);
    String movePath = moveUnderLoad(volume);
    gateway.postJson("/sweeps", Map.of());
    awaitHalt(nodeId, "storage.beforeUnlink");
    assertMoveState(movePath, "SWITCHED");
    assertThat(trash).isNotEmptyDirectory();

    cluster.getFailpoints(nodeId).setAction("storage.apply.SEAL", Action.BLOCK);
    cluster.startNode(nodeId);
    waitUntil("redo has created the replica", () -> Files.exists(replica));
    cluster.getFailpoints(nodeId).clearAction("storage.apply.SEAL");

    waitUntil(
        "both directories are unlinked",
        () -> Files.notExists(replica) && MoreFiles.listFiles(trash).isEmpty());
    sweepOldCopy(movePath, "COMPLETED");
  }

  @Test
  void catchUpKeepsModifiedOldVolumeOfMemberKilledWithUnflushedWrites() throws IOException {
    String nodeId = source.awaitFollower();
    TestResource volume = createResource(Kind.VOLUME, source, 2 * MEBIBYTE);
    Path replica = locateReplica(volume, nodeId);
    killWithUnflushedWrites(nodeId, Kind.VOLUME, volume, replica);
    String movePath = moveUnderLoad(volume);
    source.awaitTruncation(nodeId);
    volume.addForeignWrite(replica);

    source.startMembers();

    assertThat(readLog(nodeId)).contains(STATE_TRANSFER_MESSAGE);
    sweepOldCopy(movePath, "DIVERGED");
    assertThat(volume.hasForeignWrite(replica)).isTrue();
  }

  /** A power loss can drop the unsynced write intents and keep the data of their writes. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oldVolumeWithLostWriteIntentsDivergesOnlyIfModified(boolean isModified) throws IOException {
    String nodeId = source.awaitFollower();
    TestResource volume = createResource(Kind.VOLUME, source, 2 * MEBIBYTE);
    Path replica = locateReplica(volume, nodeId);
    killWithUnflushedWrites(nodeId, Kind.VOLUME, volume, replica);
    Files.write(replica.resolve("dirty"), new byte[0], StandardOpenOption.TRUNCATE_EXISTING);
    String movePath = moveUnderLoad(volume);
    source.awaitTruncation(nodeId);
    if (isModified) {
      volume.addForeignWrite(replica);
    }

    source.startMembers();

    assertThat(readLog(nodeId)).contains(STATE_TRANSFER_MESSAGE);
    sweepOldCopy(movePath, isModified ? "DIVERGED" : "COMPLETED");
  }

  private void killWithUnflushedWrites(
      String nodeId, Kind kind, TestResource resource, Path replica) throws IOException {
    cluster.getFailpoints(nodeId).setAction("storage.flush", Action.BLOCK);
    resource.writeData(2 * MEBIBYTE);
    awaitFailpoint(nodeId, "storage.flush");
    if (kind == Kind.VOLUME) {
      waitUntil(
          "the data file is ahead of the state file", () -> resource.isReplicaComplete(replica));
    }
    cluster.killNode(nodeId);
    cluster.getFailpoints(nodeId).clearAction("storage.flush");
  }

  private String moveUnderLoad(TestResource resource) throws IOException {
    try (var _ = new WriteLoad(List.of(resource))) {
      return moveResource(resource);
    }
  }

  private void restartWithoutStateTransfer(String nodeId) throws IOException {
    cluster.killNode(nodeId);
    source.startMembers();
    assertThat(readLog(nodeId)).doesNotContain(STATE_TRANSFER_MESSAGE);
  }
}
