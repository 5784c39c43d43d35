package dev.mover.faults.recovery;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.faults.fixture.GitClient;
import dev.mover.faults.recovery.TestResource.Kind;
import dev.mover.runtime.file.DurableFiles;
import dev.mover.volume.nbd.NbdClient;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class PurgeTest extends ErasureTestBase {
  @Test
  void purgeErasesOneResourceFromEveryFileOfAnIdleClusterDespiteARestart() throws IOException {
    String secret = createSecret();
    String otherSecret = createSecret();
    pushSecret(createRepository("purge/other"), otherSecret);
    GitClient client = createRepository("purge/repository");
    pushSecret(client, secret);
    runMover("move start purge/repository --to ns-2 --wait");
    pushSecret(client, secret);
    runMover("volume create purge/volume --size 1MiB --namespace ns-1");
    writeVolume("purge/volume", secret);
    assertThat(findFiles(secret))
        .anyMatch(file -> file.toString().endsWith(".segment"))
        .anyMatch(file -> file.toString().contains("/payloads/"));
    runMover("repo delete purge/other");
    runMover("repo delete purge/repository");
    runMover("volume close purge/volume");

    for (String command : List.of("repo purge purge/repository", "volume purge purge/volume")) {
      JsonNode result = runMover(command);
      assertThat(result.get("remainingCopies")).isEmpty();
      assertThat(result.get("nameReleased").asBoolean()).isTrue();
    }
    source.awaitLeader();
    cluster.killNode(source.awaitFollower());
    source.startMembers();

    awaitErasure(secret, _ -> false);
    assertRefused("repo restore purge/repository", "purge/repository");
    runMover("repo create purge/repository");
    runMover("repo restore purge/other");
    assertThat(
            GitClient.cloneRepository(
                    DurableFiles.getParent(cluster.getCluster().getDirectory()),
                    gateway.getRepositoryUrl("purge/other"))
                .runGit("log"))
        .contains(otherSecret);
  }

  @Test
  void resourceThatIsOpenOrMovingIsRefused() throws IOException {
    TestResource repository = createResource(Kind.REPOSITORY, source, 4096);
    TestResource volume = createResource(Kind.VOLUME, source, 4096);
    assertRefused("repo purge " + repository.getName(), "is not deleted");
    assertRefused("volume purge " + volume.getName(), "is not closed");
    assertRefused("repo purge " + volume.getName(), "is a volume");
    assertRefused("repo purge purge/absent", "purge/absent");

    String movePath = holdMove(repository);
    runMover("repo delete " + repository.getName());
    assertRefused("repo purge " + repository.getName(), "has the open move");

    gateway.postJson(movePath + "/cancel", Map.of());
    runMover("repo restore " + repository.getName());
    repository.assertContent();
  }

  @Test
  void divergedCopyIsKeptAndNamed() throws IOException {
    TestResource repository = createResource(Kind.REPOSITORY, source, 4096);
    Path oldReplica = locateReplica(repository, source.getMemberIds().getFirst());
    var _ = moveResource(repository);
    repository.addForeignWrite(oldReplica);
    runMover("repo delete " + repository.getName());

    JsonNode result = runMover("repo purge " + repository.getName());

    assertThat(result.get("nameReleased").asBoolean()).isFalse();
    assertThat(result.get("remainingCopies").findValuesAsText("state")).containsExactly("DIVERGED");
  }

  private void writeVolume(String name, String content) throws IOException {
    URI uri = URI.create(runMover("volume attach " + name).get("nbdUri").asText());
    try (NbdClient client = NbdClient.connect(uri)) {
      client.write(0, content.repeat(512).getBytes(UTF_8));
    }
  }
}
