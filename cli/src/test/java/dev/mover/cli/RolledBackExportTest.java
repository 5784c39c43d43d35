package dev.mover.cli;

import static dev.mover.cli.ImportTestBase.runGit;
import static dev.mover.cli.ImportTestBase.runScript;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Stopwatch;
import com.google.common.io.MoreFiles;
import dev.mover.cli.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Exports of a repository whose group has lost a write that added no object. */
final class RolledBackExportTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @TempDir static Path clusterDirectory;
  private static CommandRunner runner;
  @TempDir Path directory;
  private String url = "";
  private String name = "";
  private Path work = Path.of("");
  private Path backup = Path.of("");
  private Path export = Path.of("");

  @BeforeAll
  static void startCluster() throws IOException {
    JGitEnvironment.isolateConfiguration();
    runner = new CommandRunner(clusterDirectory);
    runner.runJson(
        "cluster up --namespaces 2 --gateways 1 --replicas 1 --set sweep.oldCopyRetention=0s");
  }

  @AfterAll
  static void killCluster() throws IOException {
    LocalCluster.open(clusterDirectory).kill();
  }

  @BeforeEach
  void importRepository() throws Exception {
    name = directory.getFileName().toString();
    LocalCluster cluster = LocalCluster.open(clusterDirectory);
    url =
        "http://x:%s@%s/%s.git"
            .formatted(
                cluster.getAdminToken(), cluster.getGatewayUrls().getFirst().getAuthority(), name);
    runScript(
        directory,
        "git init --initial-branch=trunk work; git -C work commit --allow-empty -m first");
    work = directory.resolve("work");
    backup = directory.resolve("backup");
    export = backup.resolve(name + ".git");
    runner.runJson(
        "repo import %s --name %s --namespace ns-1 --state-dir %s/state"
            .formatted(work, name, directory));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void archivesTheVersionWithALostTag(boolean movesAfterRecovery) throws Exception {
    String expectedRefs = exportAndLoseTag("ns-1");
    if (movesAfterRecovery) {
      runner.runJson("move start " + name + " --to ns-2 --wait");
    }

    String warning = exportRepository();

    assertThat(runGit(export, "tag")).isEmpty();
    assertThat(listArchive()).hasSize(1);
    Path archived = listArchive().getFirst();
    assertThat(warning).contains(archived.getFileName().toString());
    assertThat(runGit(archived, "show-ref")).isEqualTo(expectedRefs);

    createAndDeleteBranch();
    assertThat(listArchive()).containsExactly(archived);
  }

  @Test
  void savesTheRefsIfTheExportedCopyIsDeleted() throws Exception {
    String expectedRefs = exportAndLoseTag("ns-1");
    runner.runJson("move start " + name + " --to ns-2 --wait");
    Stopwatch sinceMove = Stopwatch.createStarted();
    while (runner.runJson("repo show " + name).get("copies").size() > 1) {
      JsonNode sweep = runner.runJson("sweep run");
      assertThat(sinceMove.elapsed()).as("%s", sweep).isLessThan(TIMEOUT);
    }

    assertThat(exportRepository()).doesNotContain("warning");

    assertThat(runGit(export, "tag")).isEmpty();
    assertThat(listSavedRefs()).hasSize(1);
    assertThat(listSavedRefs().getFirst()).hasContent("ref: refs/heads/trunk\n" + expectedRefs);
    createAndDeleteBranch();
    assertThat(listSavedRefs()).hasSize(1);
  }

  @Test
  void savesTheRefsOfAnExportOfThePreviousRelease() throws Exception {
    String expectedRefs = exportAndLoseTag("ns-1");
    Files.deleteIfExists(export.resolve("mover-export.history"));

    assertThat(exportRepository()).doesNotContain("warning");

    assertThat(listSavedRefs()).hasSize(1);
    assertThat(listSavedRefs().getFirst()).hasContent("ref: refs/heads/trunk\n" + expectedRefs);
  }

  @Test
  void savesTheRefsThatAnUnchangedExportHasReadFromALaterCopy() throws Exception {
    runGit(work, "push " + url + " trunk:refs/tags/lost");
    assertThat(exportRepository()).doesNotContain("warning");
    runner.runJson("move start " + name + " --to ns-2 --wait");
    runGit(work, "push " + url + " :refs/tags/lost");
    String expectedRefs = exportAndLoseTag("ns-2");

    assertThat(exportRepository()).doesNotContain("warning");

    assertThat(listSavedRefs()).hasSize(1);
    assertThat(listSavedRefs().getFirst()).hasContent("ref: refs/heads/trunk\n" + expectedRefs);
  }

  @Test
  void restartPreservesNothingAndMoveOnlyOneListOfRefs() throws Exception {
    runGit(work, "push " + url + " trunk:refs/tags/deleted trunk:refs/tags/first");
    assertThat(exportRepository()).doesNotContain("warning");
    LocalCluster cluster = LocalCluster.open(clusterDirectory);
    String nodeId = cluster.getNamespaceNodes("ns-1").getFirst().getId();
    cluster.killNode(nodeId);
    cluster.startNode(nodeId);
    runGit(work, "push " + url + " :refs/tags/first");
    assertThat(exportRepository()).doesNotContain("warning");
    assertThat(listSavedRefs()).isEmpty();
    runner.runJson("move start " + name + " --to ns-2 --wait");
    runGit(work, "push " + url + " :refs/tags/deleted");

    assertThat(exportRepository()).doesNotContain("warning");

    assertThat(runGit(export, "tag")).isEmpty();
    createAndDeleteBranch();
    assertThat(listArchive()).isEmpty();
    assertThat(listSavedRefs()).hasSize(1);
  }

  @Test
  void repeatedRestoreReportsALostUpdateThatAddedNoObject() throws Exception {
    String command = importOwnExportAndLoseUpdate();

    runner.assertFailure(command, 1, "refs/tags/lost changed in both");
  }

  @Test
  void repeatedRestoreReportsALostUpdateAfterAnInterruptedExport() throws Exception {
    String command = importOwnExportAndLoseUpdate();
    // The update fails at this file, after it has archived the export and before it writes refs.
    runScript(export, "mv mover-export.time time; mkdir mover-export.time");
    assertThat(runner.runCommand("repo export " + name + " --to " + backup).exitStatus()).isOne();
    runScript(export, "rmdir mover-export.time; mv time mover-export.time");
    assertThat(listArchive()).hasSize(1);

    runner.assertFailure(command, 1, "refs/tags/lost changed in both");

    assertThat(exportRepository()).contains(listArchive().getFirst().getFileName().toString());
    assertThat(listArchive()).hasSize(1);
  }

  @Test
  void archivesALostUpdateWhoseExportWasInterruptedBeforeItsHistory() throws Exception {
    assertThat(exportRepository()).doesNotContain("warning");
    runner.runJson("move start " + name + " --to ns-2 --wait");
    exportAndLoseTag("ns-2", this::exportWithoutHistory);

    String warnings = exportRepository();

    assertThat(listArchive()).hasSize(1);
    assertThat(warnings).contains(listArchive().getFirst().getFileName().toString());
    assertThat(runGit(listArchive().getFirst(), "show-ref")).contains("refs/tags/lost");
  }

  @Test
  void repeatedRestoreReportsALostUpdateDuringAnExport() throws Exception {
    String command = importOwnExportAndLoseUpdate();
    LocalCluster cluster = LocalCluster.open(clusterDirectory);

    try (ImportProxy proxy = new ImportProxy(cluster.getGatewayUrls().getFirst().toString())) {
      // The importer lists the repository's refs after it has read those of the export.
      proxy.runBeforeResponses("/" + name + ".git/git-upload-pack", this::exportRepository);
      runner.assertFailure(
          command + " --url " + proxy.getUrl(), 1, "refs/tags/lost changed in both");
    }

    assertThat(listArchive()).hasSize(1);
  }

  @Test
  void repeatedRestoreKeepsLaterPushesAfterAMove() throws Exception {
    String command = importOwnExport();
    runScript(work, "git commit --allow-empty -m second; git push " + url + " trunk");
    assertThat(exportRepository()).doesNotContain("warning");
    runScript(work, "git commit --allow-empty -m third; git push " + url + " trunk");
    runner.runJson("move start " + name + " --to ns-2 --wait");

    assertThat(runner.runJson(command).toString()).contains("changed in mover and kept");
  }

  @Test
  @ExpectedToFail(
      value = "repeated-restore-false-head-conflict",
      withExceptions = AssertionError.class)
  void repeatedRestoreKeepsALaterHeadAfterAMove() throws Exception {
    runGit(work, "push " + url + " trunk:refs/heads/second trunk:refs/heads/third");
    String command = importOwnExport();
    runner.runJson("repo set-head " + name + " second");
    assertThat(exportRepository()).doesNotContain("warning");
    runner.runJson("repo set-head " + name + " third");
    runner.runJson("move start " + name + " --to ns-2 --wait");

    assertThat(runner.runJson(command).toString()).contains("changed in mover and kept");
  }

  /** Stores a baseline for the repository's export, and returns the import command. */
  private String importOwnExport() throws Exception {
    assertThat(exportRepository()).doesNotContain("warning");
    String command =
        "repo import %s --name %s --state-dir %s/state".formatted(export, name, directory);
    runner.runJson(command + " --adopt");
    return command;
  }

  /** Loses an exported update of refs/tags/lost that adds no object. Returns the import command. */
  private String importOwnExportAndLoseUpdate() throws Exception {
    String command = importOwnExport();
    runGit(work, "commit --allow-empty -m second");
    runGit(work, "push " + url + " trunk trunk~:refs/tags/lost");
    assertThat(exportAndLoseTag("ns-1")).contains(runGit(work, "rev-parse trunk").strip());
    return command;
  }

  /** Rebuilds the group from a disk that lacks an exported tag, and returns the exported refs. */
  private String exportAndLoseTag(String namespace) throws Exception {
    return exportAndLoseTag(namespace, this::exportRepository);
  }

  /** {@code exporter} returns the standard error. */
  private String exportAndLoseTag(String namespace, Callable<String> exporter) throws Exception {
    LocalCluster cluster = LocalCluster.open(clusterDirectory);
    String nodeId = cluster.getNamespaceNodes(namespace).getFirst().getId();
    Path dataDirectory = cluster.getNode(nodeId).getConfig().dataDirectory();
    cluster.killNode(nodeId);
    runScript(directory, "cp -a %s saved".formatted(dataDirectory));
    cluster.startNode(nodeId);
    runGit(work, "push " + url + " +trunk:refs/tags/lost");
    assertThat(exporter.call()).doesNotContain("warning");
    cluster.killNode(nodeId);
    runScript(directory, "rm -rf %1$s; mv saved %1$s".formatted(dataDirectory));
    runner.runJson("node rebuild-group " + nodeId + " --accept-data-loss");
    cluster.startNode(nodeId);
    // Reads wait for the recovery's check, which aborts a move that precedes it.
    runGit(work, "ls-remote " + url);
    String refs = runGit(export, "show-ref");
    assertThat(refs).contains("refs/tags/lost");
    return refs;
  }

  private void createAndDeleteBranch() throws Exception {
    for (String refSpec : List.of("trunk:topic", ":topic")) {
      runGit(work, "push " + url + " " + refSpec);
      assertThat(exportRepository()).doesNotContain("warning");
    }
  }

  /** Returns the standard error. */
  private String exportRepository() throws Exception {
    CommandRunner.Result result = runner.runCommand("repo export " + name + " --to " + backup);
    assertThat(result.exitStatus()).as(result.standardError()).isZero();
    return result.standardError();
  }

  /**
   * The update fails at its history file, after it has written the refs. Its retry changes nothing.
   */
  private String exportWithoutHistory() throws Exception {
    LocalCluster cluster = LocalCluster.open(clusterDirectory);
    try (ImportProxy proxy = new ImportProxy(cluster.getGatewayUrls().getFirst().toString())) {
      // The first request resolves the name, and the second follows the read of that file.
      AtomicInteger requestCount = new AtomicInteger();
      proxy.runBeforeResponses(
          "/api/v1/repositories/show",
          () -> {
            if (requestCount.incrementAndGet() == 2) {
              runScript(export, "mv mover-export.history history; mkdir mover-export.history");
            }
            return true;
          });
      CommandRunner.Result result =
          runner.runCommand(
              "repo export %s --to %s --url %s".formatted(name, backup, proxy.getUrl()));
      runScript(export, "rmdir mover-export.history; mv history mover-export.history");
      return result.standardError();
    }
  }

  private List<Path> listArchive() throws IOException {
    return MoreFiles.listFiles(backup.resolve("@mover-export/archive"));
  }

  private List<Path> listSavedRefs() throws IOException {
    return MoreFiles.listFiles(export).stream()
        .filter(file -> file.getFileName().toString().startsWith("mover-export.refs-"))
        .toList();
  }
}
