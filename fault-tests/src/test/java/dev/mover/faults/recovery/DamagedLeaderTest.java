package dev.mover.faults.recovery;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.faults.fixture.GitClient;
import dev.mover.faults.injection.NodeFailpoints.Action;
import dev.mover.faults.recovery.TestResource.Kind;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Reads and repairs of the leader's replica do not wait for each other. */
final class DamagedLeaderTest extends RecoveryTestBase {
  @ParameterizedTest
  @EnumSource
  void readIsServedByAnotherMemberBeforeTheRepair(Kind kind) throws IOException {
    TestResource resource = createResource(kind, source, 8 * MEBIBYTE);
    awaitCompleteReplicas(resource, source);
    String leaderId = source.awaitLeader();
    Path replica = locateReplica(resource, leaderId);
    source.setFailpoint("storage.serveSnapshot", Action.THROW);
    resource.corruptReplica(replica, 3 * MEBIBYTE);

    resource.assertContent();
    resource.writeData(4096);
    resource.assertContent();

    assertThat(readLog(leaderId)).contains(replica + " is DAMAGED").doesNotContain("Repaired");
    source.clearFailpoint("storage.serveSnapshot");
    awaitLogMessage(leaderId, "Repaired " + replica);
    awaitCompleteReplicas(resource, source);
  }

  @Test
  void volumeIsServedAfterTheLeadersRestoreWasInterrupted() throws IOException {
    TestResource volume = createResource(Kind.VOLUME, source, 8 * MEBIBYTE);
    awaitCompleteReplicas(volume, source);
    String leaderId = source.awaitLeader();
    Path replica = locateReplica(volume, leaderId);
    source.setFailpoint("storage.serveSnapshot", Action.THROW);
    volume.corruptReplica(replica, 3 * MEBIBYTE);
    volume.assertContent();
    waitUntil("the restore begins", () -> Files.notExists(replica.resolve("state")));

    volume.writeData(4096);
    volume.assertContent();
    source.clearFailpoint("storage.serveSnapshot");
    awaitCompleteReplicas(volume, source);
  }

  /** Only a restore removes a foreign ref. The pack is larger than all socket buffers. */
  @Test
  void pausedCloneDoesNotBlockARestoreAndFinishesAfterIt(@TempDir Path directory)
      throws IOException, InterruptedException {
    TestResource repository = createResource(Kind.REPOSITORY, source, 64 * MEBIBYTE);
    String movePath = moveResource(repository);
    awaitCompleteReplicas(repository, destination);
    String leaderId = destination.awaitLeader();
    Path replica = locateReplica(repository, leaderId);
    String commitId = new GitClient(replica).runGit("--bare", "rev-parse", "push-0");
    Path pack = directory.resolve("received.pack");

    try (HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
        InputStream response = requestPack(client, repository, commitId)) {
      assertThat(response.readNBytes(8)).asString(US_ASCII).isEqualTo("0008NAK\n");
      repository.addForeignWrite(replica);
      gateway.postJson("/sweeps", Map.of());
      awaitLogMessage(leaderId, "Repaired " + replica + " from node");
      Files.copy(response, pack);
    }

    assertThat(repository.hasForeignWrite(replica)).isFalse();
    new GitClient(directory).runGit("index-pack", pack.toString());
    sweepOldCopy(movePath, "COMPLETED");
  }

  private InputStream requestPack(HttpClient client, TestResource repository, String commitId)
      throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(
                URI.create(gateway.url() + "/" + repository.getName() + ".git/git-upload-pack"))
            .header("Authorization", "Bearer " + gateway.token())
            .header("Content-Type", "application/x-git-upload-pack-request")
            .POST(HttpRequest.BodyPublishers.ofString("0032want " + commitId + "\n00000009done\n"))
            .build();
    return client.send(request, HttpResponse.BodyHandlers.ofInputStream()).body();
  }
}
