package dev.mover.faults.schedules;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.cli.cluster.ClusterSpec;
import dev.mover.faults.fixture.GatewayClient;
import dev.mover.faults.fixture.GitClient;
import dev.mover.faults.injection.NodeFailpoints.Action;
import dev.mover.faults.schedules.TestResource.Kind;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.runtime.config.NodeRole;
import dev.mover.runtime.config.Settings;
import dev.mover.volume.nbd.NbdClient;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Client operations and sweeps at particular points of a move. */
class MoveInterleavingTest extends ScheduleTestBase {
  private static final String THIRD_NAMESPACE = "ns-3";

  /** Exceeds the socket buffers between a storage node and the client. */
  private static final int LARGE_FILE_BYTES = 64 << 20;

  @Override
  ClusterSpec createSpec(Settings settings) {
    return new ClusterSpec(3, 2, 1, 3, settings);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAttachmentBetweenTheLastTransferRoundAndSealMovesWithTheVolume(boolean allowsRemainder)
      throws IOException {
    TestResource volume = createResource(Kind.VOLUME);
    try (ResourceConnection oldAttachment = volume.connectWriter(1)) {
      volume.writeKey(oldAttachment, volume.allocateKey());
      ScriptedMove move = new ScriptedMove(cluster, volume);

      // Attaching leaves the digest unchanged, so only the version can refuse the Seal.
      volume.attachVolume();
      if (!allowsRemainder) {
        move.forcePause();
      }
      move.advanceTo("after.Seal");
      cluster.assertCopyState(
          volume, SOURCE, 1, allowsRemainder ? CopyState.SEALED : CopyState.ACTIVE);
      move.finishMove();

      int key = volume.allocateKey();
      assertThat(volume.tryWriteKey(oldAttachment, key))
          .containsInstanceOf(NbdClient.ErrorReplyException.class);
      assertThat(volume.assertContent()).doesNotContainKey(key);
    }
    cluster.assertConverges(volume, DESTINATION);
  }

  @ParameterizedTest
  @EnumSource
  void aWriteThatOvertakesActivateIsAppliedOnlyAfterIt(Kind kind) throws IOException {
    TestResource resource = createResource(kind);
    // An NBD handshake begins with a read, which cannot overtake Activate.
    try (ResourceConnection writer = resource.connectWriter(0)) {
      ScriptedMove move = new ScriptedMove(cluster, resource);
      move.advanceTo(
          cluster.blockNamespace(DESTINATION, "storage.beforePropose.ACTIVATE", resource));
      CopyRecord staged = cluster.readCopy(resource, DESTINATION, 2);
      Breakpoint commit =
          cluster.blockNamespace(DESTINATION, "storage.afterCommit.WRITE", resource);

      CompletableFuture<Void> write =
          Tasks.startTask(() -> resource.writeKey(writer, resource.allocateKey()));
      commit.awaitReached();

      assertThat(staged.getState()).isEqualTo(CopyState.STAGING);
      assertThat(cluster.readCopy(resource, DESTINATION, 2)).isEqualTo(staged);
      Breakpoint admission = cluster.blockNamespace(DESTINATION, "storage.admitWrite", resource);
      CompletableFuture<Void> writeOfNewConnection = Tasks.startTask(resource::writeNewKey);
      // An NBD handshake waits in the gateway for the first write, where no failpoint shows it.
      if (kind == Kind.REPOSITORY) {
        admission.awaitReached();
      }
      admission.releaseThreads();
      commit.releaseThreads();
      move.finishMove();
      write.join();
      writeOfNewConnection.join();
    }
    cluster.assertConverges(resource, DESTINATION);
  }

  @ParameterizedTest
  @EnumSource
  void theFirstCopyIsReclaimedAfterItsSuccessorAndBothStillForward(Kind kind) throws IOException {
    TestResource resource = createResource(kind);
    try (ResourceConnection staleReader = resource.connectReader(1)) {
      resource.assertContent(staleReader);
      faults
          .getNetwork()
          .partitionNodes(List.of(cluster.getGatewayId(1)), faults.getNodeIds(NodeRole.DIRECTORY));
      for (String namespace : List.of(DESTINATION, THIRD_NAMESPACE)) {
        cluster.moveResource(resource, namespace);
        resource.writeNewKey();
      }

      Breakpoint quarantine =
          cluster.armFailpoint(
              faults.getMemberIds(SOURCE),
              resource.qualifyFailpoint("storage.beforePropose.QUARANTINE"),
              Action.BLOCK);
      CompletableFuture<Void> sweeps =
          Tasks.startTask(() -> cluster.sweepUntilReplicaCount(resource, 3));
      cluster.awaitCopyState(resource, DESTINATION, 2, CopyState.DELETED);
      quarantine.awaitReached();
      // The restarted coordinator must find the current copy although the successor is deleted.
      cluster.killNodes(cluster.getCoordinatorIds());
      cluster.assertCopyState(resource, SOURCE, 1, CopyState.RETIRED);
      quarantine.releaseThreads();
      faults.startNode(cluster.getCoordinatorIds().getFirst());
      sweeps.join();

      cluster.assertCopyState(resource, SOURCE, 1, CopyState.DELETED);
      resource.assertContent(staleReader);
    }
    cluster.assertConverges(resource, THIRD_NAMESPACE);
  }

  @Test
  void aFetchStreamingFromASealedCopyFinishesAndDefersItsDeletion() throws IOException {
    TestResource repository = createResource(Kind.REPOSITORY);
    GitClient git =
        GitClient.initRepository(
            directory,
            new GatewayClient(cluster.getGatewayUrl(0).toString(), cluster.getToken())
                .getRepositoryUrl(repository.getName()));
    git.runGit("config", "core.compression", "0");
    String commitId = git.pushCommit(LARGE_FILE_BYTES);
    String moveId = cluster.holdMove(repository, DESTINATION);
    Path packFile = directory.resolve("fetched.pack");

    try (InputStream pack = openFetch(repository, commitId);
        OutputStream output = Files.newOutputStream(packFile)) {
      output.write(pack.readNBytes(4096));
      cluster.releaseMove(moveId);
      repository.writeNewKey();
      cluster.runSweep(0);

      cluster.assertCopyState(repository, SOURCE, 1, CopyState.QUARANTINED);
      assertThat(cluster.listReplicas(repository, 1)).hasSize(3);
      pack.transferTo(output);
    }

    git.runGit("index-pack", "--strict", packFile.toString());
    assertThat(git.runGit("verify-pack", "--verbose", packFile.toString()))
        .contains(commitId, " " + LARGE_FILE_BYTES + " ");
    cluster.assertConverges(repository, DESTINATION);
  }

  @ParameterizedTest
  @EnumSource
  void gatewaysFollowACutoverWhileTheDirectoryIsDown(Kind kind) throws IOException {
    TestResource resource = createResource(kind);
    ScriptedMove move = new ScriptedMove(cluster, resource);
    cluster.killNodes(faults.getNodeIds(NodeRole.DIRECTORY));

    resource.writeNewKey();
    move.advanceTo("after.Activate");
    cluster.assertCopyState(resource, SOURCE, 1, CopyState.SEALED);
    resource.writeNewKey();
    resource.assertContent();

    cluster.healFaults();
    move.finishMove();
    cluster.assertConverges(resource, DESTINATION);
  }

  @ParameterizedTest
  @EnumSource
  void aCommittedWriteThatIsReplayedAtTheDestinationAppliesOnce(Kind kind) throws IOException {
    TestResource resource = createResource(kind);
    ScriptedMove move = new ScriptedMove(cluster, resource);
    try (ResourceConnection connection = resource.connectWriter(0)) {
      Breakpoint commit = cluster.blockNamespace(SOURCE, "storage.afterCommit.WRITE", resource);
      CompletableFuture<Void> write =
          Tasks.startTask(() -> resource.writeKey(connection, resource.allocateKey()));
      commit.awaitReached();
      move.finishMove();

      // The blocked thread throws, so the gateway sees an unknown outcome and replays the write.
      cluster.armFailpoint(commit.nodeIds(), commit.name(), Action.THROW);
      write.join();
    }

    assertThat(cluster.readCopy(resource, DESTINATION, 2).getVersion())
        .isEqualTo(cluster.readCopy(resource, SOURCE, 1).getVersion());
    cluster.assertConverges(resource, DESTINATION);
  }

  /** Returns the pack of a protocol version 0 fetch without a side band. */
  private InputStream openFetch(TestResource repository, String commitId) throws IOException {
    HttpURLConnection connection =
        cluster
            .getApi(0)
            .openAuthorizedConnection("/" + repository.getName() + ".git/git-upload-pack");
    connection.setRequestProperty("Content-Type", "application/x-git-upload-pack-request");
    connection.setDoOutput(true);
    try (OutputStream request = connection.getOutputStream()) {
      request.write(("0032want " + commitId + "\n00000009done\n").getBytes(StandardCharsets.UTF_8));
    }
    InputStream response = connection.getInputStream();
    assertThat(response.readNBytes(8)).asString(StandardCharsets.UTF_8).isEqualTo("0008NAK\n");
    return response;
  }
}
