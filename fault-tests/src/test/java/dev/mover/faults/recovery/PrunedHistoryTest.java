package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mover.faults.fixture.GitClient;
import dev.mover.faults.fixture.Processes;
import dev.mover.faults.recovery.TestResource.Kind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Commands that meet an object which a prune has dropped. */
final class PrunedHistoryTest extends RecoveryTestBase {
  private static final String TOPIC_REF = "refs/heads/topic";

  @Test
  void exportDoesNotTakeAPruneForARollback(@TempDir Path parent) throws IOException {
    TestResource repository = createResource(Kind.REPOSITORY, source, 4096);
    GitClient client = pushTopic(repository, parent);
    Path output = parent.resolve("export");
    String[] export = {"repo", "export", repository.getName(), "--to", output.toString()};
    tryMover(export).assertSuccess();
    pruneTopic(repository, client);

    Processes.Result result = tryMover(export);

    result.assertSuccess();
    assertThat(result.stderr()).doesNotContain("warning");
    assertThat(output.resolve("@mover-export/archive")).isEmptyDirectory();
    assertThat(new GitClient(output.resolve(repository.getName() + ".git")).runGit("for-each-ref"))
        .contains("refs/heads/base")
        .doesNotContain(TOPIC_REF);
  }

  @Test
  void saveBringsBackOnlyThePrunedObjectsThatAForeignCommitReaches(@TempDir Path parent)
      throws IOException {
    TestResource repository = createResource(Kind.REPOSITORY, source, 4096);
    GitClient client = pushTopic(repository, parent);
    String parentId = client.getHead();
    client.commitRandomFile(4096);
    client.runGit("push", "origin", "HEAD:" + TOPIC_REF);
    GitClient oldReplica = new GitClient(locateReplica(repository, source.awaitFollower()));
    String movePath = moveResource(repository);
    String foreignId =
        oldReplica.runGit("commit-tree", "-m", "foreign", "-p", parentId, parentId + "^{tree}");
    oldReplica.runGit("update-ref", "refs/heads/foreign", foreignId);
    pruneTopic(repository, client);
    sweepOldCopy(movePath, "DIVERGED");

    runMover(
        "move resolve %s --save --fingerprint %s"
            .formatted(
                gateway.getJson(movePath).get("id").asText(),
                gateway.getJson(movePath + "/diff").get("fingerprint").asText()));

    assertMoveState(movePath, "COMPLETED");
    GitClient reader =
        GitClient.initRepository(
            Files.createDirectory(parent.resolve("reader")),
            gateway.getRepositoryUrl(repository.getName()));
    reader.runGit("fetch", "origin", "refs/diverged/*:refs/diverged/*");
    reader.runGit("fsck", "--full");
    assertThat(reader.runGit("rev-list", "--all")).contains(foreignId, parentId);
    assertThatThrownBy(() -> reader.runGit("fetch", "origin", client.getHead()))
        .hasMessageContaining("not our ref");
  }

  /** The topic has one commit more than a branch that stays. */
  private GitClient pushTopic(TestResource repository, Path parent) {
    GitClient client =
        GitClient.initRepository(parent, gateway.getRepositoryUrl(repository.getName()));
    client.commitRandomFile(4096);
    client.runGit("push", "origin", "HEAD:refs/heads/base");
    client.commitRandomFile(4096);
    client.runGit("push", "origin", "HEAD:" + TOPIC_REF);
    return client;
  }

  private void pruneTopic(TestResource repository, GitClient client) {
    client.runGit("push", "origin", ":" + TOPIC_REF);
    runMover("repo gc " + repository.getName() + " --prune 0s --wait");
  }
}
