package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.faults.fixture.GitClient;
import dev.mover.faults.fixture.Processes;
import dev.mover.faults.recovery.TestResource.Kind;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Commands that meet an object which a prune has dropped. */
final class PrunedHistoryTest extends RecoveryTestBase {
  private static final String TOPIC_REF = "refs/heads/topic";

  @Test
  void exportNamesAPruneAsAPossibleCause(@TempDir Path parent) throws IOException {
    TestResource repository = createResource(Kind.REPOSITORY, source, 4096);
    GitClient client = pushTopic(repository, parent);
    String[] export = {
      "repo", "export", repository.getName(), "--to", parent.resolve("export").toString()
    };
    tryMover(export).assertSuccess();
    pruneTopic(repository, client);

    Processes.Result result = tryMover(export);

    result.assertSuccess();
    assertThat(result.stderr()).contains("after a prune, it holds the erased objects");
  }

  @Test
  void saveOfAPrunedCommitKeepsTheOldCopyAndNamesTheCause(@TempDir Path parent) throws IOException {
    TestResource repository = createResource(Kind.REPOSITORY, source, 4096);
    GitClient client = pushTopic(repository, parent);
    GitClient oldReplica = new GitClient(locateReplica(repository, source.awaitFollower()));
    String movePath = moveResource(repository);
    oldReplica.runGit("update-ref", "refs/heads/foreign", client.getHead());
    pruneTopic(repository, client);
    sweepOldCopy(movePath, "DIVERGED");

    assertRefused(
        "move resolve %s --save --fingerprint %s"
            .formatted(
                gateway.getJson(movePath).get("id").asText(),
                gateway.getJson(movePath + "/diff").get("fingerprint").asText()),
        "if a prune has dropped");

    assertMoveState(movePath, "DIVERGED");
    assertThat(oldReplica.runGit("rev-parse", "refs/heads/foreign")).isEqualTo(client.getHead());
  }

  private GitClient pushTopic(TestResource repository, Path parent) {
    GitClient client =
        GitClient.initRepository(parent, gateway.getRepositoryUrl(repository.getName()));
    client.commitRandomFile(4096);
    client.runGit("push", "origin", "HEAD:" + TOPIC_REF);
    return client;
  }

  private void pruneTopic(TestResource repository, GitClient client) {
    client.runGit("push", "origin", ":" + TOPIC_REF);
    runMover("repo gc " + repository.getName() + " --prune 0s --wait");
  }
}
