package dev.mover.faults.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.faults.fixture.FeedConsumer;
import dev.mover.faults.fixture.GatewayClient;
import dev.mover.faults.fixture.GitClient;
import dev.mover.faults.fixture.Polling;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The feed of repository changes through the API, {@code repo changes} and {@code repo export}. */
final class FeedAcceptanceTest extends ClusterTestBase {
  private static final String PATH = "/repositories/changes";

  @Test
  void eachKindOfChangeIsReportedAndNoVolumeIs() {
    FeedConsumer feed = new FeedConsumer(cluster.getGateway(1).createToken("read", "*"), 1);
    GitClient git = createRepository("kinds/a");
    createVolume("kinds/volume");
    assertThat(feed.readItems()).containsExactly("UPDATED kinds/a", "ROUTED kinds/a");
    FeedConsumer dormantFeed = new FeedConsumer(gateway, 1);

    git.pushCommit(100);
    git.runGit("push", "origin", "main:other");
    assertThat(feed.readItems()).containsExactly("UPDATED kinds/a");
    git.runGit("fetch", "origin");
    assertThat(feed.readItems()).isEmpty();
    cluster.runMover("repo", "set-head", "kinds/a", "other");
    assertThat(feed.readItems()).containsExactly("UPDATED kinds/a");
    cluster.runMover("repo", "rename", "kinds/a", "kinds/b");
    assertThat(feed.readItems()).containsExactly("UPDATED kinds/b", "ROUTED kinds/b");
    cluster.runMover("repo", "delete", "kinds/b");
    assertThat(feed.readItems()).containsExactly("DELETED kinds/b");
    cluster.runMover("repo", "restore", "kinds/b");
    assertThat(feed.readItems()).containsExactly("UPDATED kinds/b");

    cluster.runMover("repo", "delete", "kinds/b");
    Polling.waitUntil(
        "the repository is purged",
        () -> {
          gateway.postJson("/sweeps", Map.of());
          return gateway.getJson("/repositories?prefix=kinds/").get("items").isEmpty();
        });
    assertThat(dormantFeed.readItems()).containsOnly("DELETED kinds/b");
  }

  @Test
  void pushToARemovedNamespaceIsReported() {
    cluster.runMover("namespace", "add", "ns-3");
    gateway.postJson("/repositories", Map.of("name", "removed/a", "namespace", "ns-3"));
    GitClient git = GitClient.initRepository(directory, gateway.getRepositoryUrl("removed/a"));
    FeedConsumer feed = new FeedConsumer(gateway, 100);
    git.pushCommit(100);

    cluster.runMover("drain", "start", "ns-3");
    cluster.runMover("drain", "finish", "ns-3");
    cluster.runMover("namespace", "remove", "ns-3");

    assertThat(feed.readItems()).containsExactly("UPDATED removed/a", "ROUTED removed/a");
  }

  @Test
  void narrowTokensAndMalformedCursorsAreRefused() {
    createRepository("refused/a");
    for (GatewayClient client :
        List.of(gateway.createToken("admin", "refused/a"), gateway.createToken("metrics", "*"))) {
      assertThat(client.tryPostJson(PATH, Map.of()).statusCode()).isEqualTo(403);
    }
    assertThat(gateway.withToken(null).tryPostJson(PATH, Map.of()).statusCode()).isEqualTo(401);
    for (String cursor : List.of("not a cursor", "AAAA", "EQEAAAAAAAAA")) {
      assertThat(gateway.tryPostJson(PATH, Map.of("cursor", cursor)).body())
          .contains("is not a cursor");
    }
  }

  @Test
  void commandResumesFromItsCursorFileAndFollows() throws IOException {
    GitClient git = createRepository("command/a");
    String cursorOption = "--cursor-file=" + directory.resolve("cursor");
    assertThat(cluster.runMover("repo", "changes", cursorOption).get("resyncReason").asText())
        .isEqualTo("no cursor was given");
    git.pushCommit(100);
    assertThat(cluster.runMover("repo", "changes", cursorOption).findValuesAsText("name"))
        .containsExactly("command/a");
    assertThat(cluster.runMover("repo", "changes", cursorOption).get("items")).isEmpty();

    Process follower = cluster.startMover("repo", "changes", "--follow", cursorOption);
    try {
      try (BufferedReader output = follower.inputReader()) {
        for (int pushCount = 0; pushCount < 2; pushCount++) {
          git.pushCommit(100);
          assertThat(output.readLine()).matches("UPDATED [0-9a-f]{32} command/a");
        }
      }
      createRepository("command/unprinted");
      Polling.waitUntil("the follower fails on its closed stdout", () -> !follower.isAlive());
    } finally {
      follower.destroyForcibly();
    }
    assertThat(cluster.runMover("repo", "changes", cursorOption).findValuesAsText("name"))
        .contains("command/unprinted");
  }

  @Test
  void exportReadsOnlyReportedRepositoriesAndRepeatsFailedOnes() throws IOException {
    GitClient git = createRepository("export/written");
    git.pushCommit(100);
    createRepository("export/idle").pushCommit(100);
    Path output = directory.resolve("output");
    Path export = output.resolve("export/written.git");
    cluster.runMover("repo", "export", "--to=" + output);

    String commitId = git.pushCommit(100);
    Path foreignRef = Files.writeString(export.resolve("refs/foreign"), commitId + "\n");
    assertThat(cluster.tryMover("repo", "export", "--to=" + output).assertFailure())
        .contains("another program");
    Files.delete(foreignRef);
    cluster.runMover("repo", "export", "--to=" + output);
    assertThat(new GitClient(export).getHead()).isEqualTo(commitId);

    // The export of an idle repository is outdated only if it is replaced by an older one.
    Path olderOutput = directory.resolve("older");
    cluster.runMover("repo", "export", "export/written", "--to=" + olderOutput);
    commitId = git.pushCommit(100);
    cluster.runMover("repo", "export", "--to=" + output);
    Files.move(export, directory.resolve("newer.git"));
    Files.move(olderOutput.resolve("export/written.git"), export);
    JsonNode results = cluster.runMover("repo", "export", "--to=" + output);
    assertThat(results.findValuesAsText("status")).containsOnly("UNCHANGED");
    cluster.runMover("repo", "export", "--full", "--to=" + output);
    assertThat(new GitClient(export).getHead()).isEqualTo(commitId);
  }
}
