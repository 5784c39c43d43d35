package dev.mover.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.google.common.io.MoreFiles;
import dev.mover.cli.cluster.LocalCluster;
import dev.mover.cli.cluster.LocalNode;
import dev.mover.runtime.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Exports of repositories that {@code declare-lost} has recovered from an older copy. */
final class RecoveredExportTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final List<String> NAMES = List.of("commit", "tag", "unreported", "bundle");

  @TempDir static Path clusterDirectory;
  @TempDir static Path directory;
  private static CommandRunner runner;

  /** Each repository loses one exported write: "tag" that of a ref alone, the others a commit. */
  @BeforeAll
  static void recoverRepositories() throws Exception {
    JGitEnvironment.isolateConfiguration();
    runner = new CommandRunner(clusterDirectory);
    runner.runJson("cluster up --namespaces 2 --gateways 1 --replicas 1");
    for (String name : NAMES) {
      ImportTestBase.runScript(directory, "git init " + name);
      changeRepository(name, "git commit --allow-empty -m first");
      runner.runJson("move start " + name + " --to ns-2 --wait");
      changeRepository(
          name, name.equals("tag") ? "git tag lost" : "git commit --allow-empty -m lost");
      exportRepository(name);
    }
    LocalCluster cluster = LocalCluster.open(clusterDirectory);
    LocalNode member = cluster.getNamespaceNodes("ns-2").getFirst();
    cluster.killNode(member.getId());
    DurableFiles.deleteRecursively(member.getConfig().dataDirectory());
    Stopwatch sinceLoss = Stopwatch.createStarted();
    while (true) {
      CommandRunner.Result result =
          runner.runCommand("namespace declare-lost ns-2 --accept-data-loss");
      if (result.exitStatus() == 0) {
        return;
      }
      assertThat(sinceLoss.elapsed()).as(result.standardError()).isLessThan(TIMEOUT);
      Thread.sleep(POLL_INTERVAL);
    }
  }

  @AfterAll
  static void killCluster() throws IOException {
    LocalCluster.open(clusterDirectory).kill();
  }

  @ParameterizedTest
  @ValueSource(strings = {"commit", "tag", "unreported"})
  void archivesTheVersionWithALostWrite(String name) throws Exception {
    Path export = getBackup(name).resolve(name + ".git");
    String expectedRefs = ImportTestBase.runGit(export, "for-each-ref");
    if (name.equals("unreported")) {
      // As after a forced recovery of a group, which starts no new epoch.
      Files.writeString(
          export.resolve("mover-export.epoch"),
          runner.runJson("repo show " + name).path("epoch").asText());
    }

    String warning = exportRepository(name);

    assertThat(ImportTestBase.runGit(export, "for-each-ref")).isNotEqualTo(expectedRefs);
    assertThat(listArchive(name)).hasSize(1);
    Path archived = listArchive(name).getFirst();
    assertThat(warning).contains(archived.getFileName().toString());
    ImportTestBase.runGit(export, "gc --prune=now");
    String restoredName = name + "-restored";
    runner.runJson(
        "repo import %s --name %s --namespace ns-1 --state-dir %s/state"
            .formatted(archived, restoredName, directory));
    exportRepository(restoredName);
    assertThat(
            ImportTestBase.runGit(
                getBackup(restoredName).resolve(restoredName + ".git"), "for-each-ref"))
        .isEqualTo(expectedRefs);

    // A later rewrite of history is no rollback.
    ImportTestBase.runScript(
        directory,
        "cd %s; git commit --amend --allow-empty -m rewritten; git push --force %s HEAD"
            .formatted(name, getCloneUrl(name)));
    assertThat(exportRepository(name)).doesNotContain("warning");
    assertThat(listArchive(name)).containsExactly(archived);
  }

  @Test
  void namesTheBundleWithALostWrite() throws Exception {
    assertThat(exportRepository("bundle")).contains("000001.bundle");

    assertThat(getBackup("bundle").resolve("bundle@bundles/000002.bundle")).exists();
    assertThat(listArchive("bundle")).isEmpty();
  }

  private static void changeRepository(String name, String script) throws Exception {
    ImportTestBase.runScript(directory.resolve(name), script);
    runner.runJson(
        "repo import %1$s/%2$s --name %2$s --namespace ns-1 --state-dir %1$s/state"
            .formatted(directory, name));
  }

  /** Returns the standard error. */
  private static String exportRepository(String name) throws Exception {
    CommandRunner.Result result =
        runner.runCommand(
            "repo export %s --to %s --format %s"
                .formatted(name, getBackup(name), name.equals("bundle") ? "bundle" : "bare"));
    assertThat(result.exitStatus()).as(result.standardError()).isZero();
    return result.standardError();
  }

  private static String getCloneUrl(String name) throws IOException {
    String token = Files.readString(clusterDirectory.resolve("admin.token")).strip();
    String gatewayUrl = runner.runJson("cluster status").at("/gatewayUrls/0").asText();
    return gatewayUrl.replace("://", "://x:" + token + "@") + "/" + name + ".git";
  }

  private static Path getBackup(String name) {
    return directory.resolve("backup-" + name);
  }

  private static List<Path> listArchive(String name) throws IOException {
    return MoreFiles.listFiles(getBackup(name).resolve("@mover-export/archive"));
  }
}
