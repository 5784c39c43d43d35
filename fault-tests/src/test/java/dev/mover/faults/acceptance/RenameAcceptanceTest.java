package dev.mover.faults.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.faults.fixture.GatewayClient;
import dev.mover.faults.fixture.GitClient;
import dev.mover.faults.fixture.Polling;
import dev.mover.runtime.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Follows a rename through a move, a rebuild of the directory and an export. */
final class RenameAcceptanceTest extends ClusterTestBase {
  @Test
  void aRenameDuringAMoveKeepsTokensAndExportsAndSurvivesARebuild() throws IOException {
    GitClient git = createRepository("rename/old");
    git.pushCommit(100);
    GatewayClient writer = cluster.getGateway(1).createToken("write", "rename/old");
    Path output = directory.resolve("output");
    cluster.runMover("repo", "export", "--to=" + output);
    String moveId =
        cluster
            .runMover("move", "start", "rename/old", "--to=ns-2", "--hold", "--wait")
            .get("id")
            .asText();

    cluster.runMover("repo", "rename", "rename/old", "rename/New");
    String otherCommit = createRepository("rename/old").pushCommit(100);
    cluster.runMover("move", "release", moveId, "--wait");
    List<JsonNode> directoryNodes =
        cluster.listNodes().stream()
            .filter(node -> node.get("role").asText().equals("directory"))
            .toList();
    cluster.killNodes(directoryNodes);
    for (JsonNode node : directoryNodes) {
      DurableFiles.deleteRecursively(Path.of(node.get("dataDirectory").asText()));
      cluster.runMover("cluster", "start-node", node.get("id").asText());
    }
    Polling.waitUntil(
        "the directory is rebuilt",
        () -> gateway.tryPostJson("/directory/rebuild", Map.of()).statusCode() == 200);

    assertThat(getNamespace("rename/new")).isEqualTo("ns-2");
    String commit = git.commitRandomFile(100);
    git.runGit("push", writer.getRepositoryUrl("rename/new"), "main");
    git.tryGit("push", "--force", writer.getRepositoryUrl("rename/old"), "main").assertFailure();
    assertThat(
            gateway
                .tryPostJson(
                    "/repositories/rename", Map.of("name", "rename/old", "newName", "RENAME/NEW"))
                .body())
        .contains("already exists");
    cluster.runMover("repo", "export", "--to=" + output);
    assertThat(new GitClient(output.resolve("rename/New.git")).getHead()).isEqualTo(commit);
    assertThat(new GitClient(output.resolve("rename/old.git")).getHead()).isEqualTo(otherCommit);
    assertThat(output.resolve("@mover-export/archive")).isEmptyDirectory();
  }
}
