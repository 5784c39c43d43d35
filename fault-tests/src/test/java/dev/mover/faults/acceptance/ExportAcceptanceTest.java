package dev.mover.faults.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.MoreFiles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.mover.faults.fixture.BackgroundClient;
import dev.mover.faults.fixture.GitClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Exports repositories, and compares the exports and their imports using stock git. */
final class ExportAcceptanceTest extends ClusterTestBase {
  @Test
  void bothFormatsAreIncrementalAndRestoreIdenticalRefs() throws IOException {
    GitClient git = createRepository("round/web");
    createRepository("round/empty");
    git.pushCommit(200_000);
    git.runGit("tag", "--annotate", "--message=release", "v1");
    git.runGit("push", "origin", "v1", "HEAD:refs/heads/old", "HEAD^{tree}:refs/tags/tree");
    Path output = directory.resolve("round-output");
    exportBothFormats(output);

    git.pushCommit(100);
    git.runGit("push", "origin", ":old", "HEAD:refs/heads/old/nested");
    for (JsonNode results : exportBothFormats(output)) {
      assertThat(results.findValuesAsText("status")).containsExactly("UNCHANGED", "EXPORTED");
      assertThat(results.get(1).get("receivedBytes").asLong()).isBetween(100L, 2_000L);
    }
    gateway.postJson("/repositories/set-head", Map.of("name", "round/web", "branch", "old/nested"));
    exportBothFormats(output);

    String expectedRefs = listRefs(gateway.getRepositoryUrl("round/web"));
    Path unbundled = directory.resolve("round-unbundled");
    cluster.runMover("repo", "unbundle", output.toString(), "--to=" + unbundled);
    for (Path root : List.of(output, unbundled)) {
      assertThat(listRefs(root + "/round/web.git")).isEqualTo(expectedRefs);
      new GitClient(root.resolve("round/web.git")).runGit("fsck", "--strict");
    }
    cluster.runMover("repo", "import", unbundled.toString(), "--name=restored");
    assertThat(listRefs(gateway.getRepositoryUrl("restored/round/web"))).isEqualTo(expectedRefs);
    assertThat(listRefs(gateway.getRepositoryUrl("restored/round/empty"))).isEmpty();

    GitClient stock = new GitClient(Files.createDirectory(directory.resolve("stock.git")));
    stock.runGit("init", "--bare");
    Path bundles = output.resolve("round/web@bundles");
    for (String number : List.of("000001", "000002", "000003")) {
      stock.runGit("fetch", "--prune", bundles + "/" + number + ".bundle", "+refs/*:refs/*");
    }
    stock.runGit("symbolic-ref", "HEAD", Files.readString(bundles.resolve("000003.head")).strip());
    assertThat(listRefs(stock.directory().toString())).isEqualTo(expectedRefs);

    Files.delete(bundles.resolve("000002.bundle"));
    assertThat(
            cluster
                .tryMover("repo", "export", "round/web", "--format=bundle", "--to=" + output)
                .assertFailure())
        .contains("000002.bundle is missing");
  }

  @Test
  void exportDuringAtomicPushesHoldsOneVersion() {
    GitClient git = createRepository("busy/web");
    Path output = directory.resolve("busy-output");
    GitClient export = new GitClient(output.resolve("busy/web.git"));
    try (BackgroundClient writer =
        new BackgroundClient(
            _ -> {
              git.commitRandomFile(100);
              git.runGit("push", "--atomic", "origin", "HEAD:main", "HEAD:refs/heads/second");
            })) {
      for (int round = 0; round < 2; round++) {
        writer.awaitProgress();
        String moveId = startMove("busy/web");
        cluster.runMover("repo", "export", "busy/web", "--to=" + output);
        assertThat(export.runGit("rev-parse", "second")).isEqualTo(export.getHead());
        export.runGit("fsck", "--strict");
        export.runGit("gc", "--quiet");
        awaitSwitch(moveId);
      }
    }
  }

  @Test
  void keepsUnrelatedModifiedAndObsoleteDirectories() throws IOException {
    Path output = directory.resolve("kept-output");
    GitClient modified = createRepository("kept/modified");
    modified.pushCommit(10);
    String deletedCommit = createRepository("kept/deleted").pushCommit(10);
    cluster.runMover("repo", "export", "--prefix=kept/", "--to=" + output);
    String localCommit = modified.commitRandomFile(10);
    modified.runGit("push", output + "/kept/modified.git", "main");
    createRepository("kept/unrelated");
    Path unrelated = Files.createDirectory(output.resolve("kept/unrelated.git"));
    Files.writeString(unrelated.resolve("HEAD"), "user data");
    gateway.postJson("/repositories/delete", Map.of("name", "kept/deleted"));

    assertThat(cluster.tryMover("repo", "export", "--to=" + output).assertFailure())
        .contains(
            "another program has changed the refs", "was not written by an export", "OBSOLETE");
    assertThat(output.resolve("kept/deleted.git")).exists();
    cluster.tryMover("repo", "export", "--prune", "--to=" + output).assertFailure();

    assertThat(output.resolve("kept/deleted.git")).doesNotExist();
    assertThat(MoreFiles.listFiles(output.resolve("@mover-export/archive")))
        .extracting(path -> new GitClient(path).getHead())
        .containsExactly(deletedCommit);
    assertThat(new GitClient(output.resolve("kept/modified.git")).getHead()).isEqualTo(localCommit);
    assertThat(MoreFiles.listFiles(unrelated)).hasSize(1);
    assertThat(unrelated.resolve("HEAD")).hasContent("user data");
  }

  @CanIgnoreReturnValue
  private List<JsonNode> exportBothFormats(Path output) {
    return Stream.of("bare", "bundle")
        .map(
            format ->
                cluster.runMover(
                    "repo", "export", "--prefix=round/", "--format=" + format, "--to=" + output))
        .toList();
  }

  private String listRefs(String url) {
    return new GitClient(directory).runGit("ls-remote", "--symref", url);
  }
}
