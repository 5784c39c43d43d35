package dev.mover.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import dev.mover.cli.cluster.LocalCluster;
import dev.mover.cli.cluster.LocalNode;
import dev.mover.runtime.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Imports and exports that first run after the purge or the loss of a repository. */
final class PurgedDestinationTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  @TempDir static Path clusterDirectory;
  private static CommandRunner runner;
  @TempDir Path directory;

  @BeforeAll
  static void startCluster() throws IOException {
    JGitEnvironment.isolateConfiguration();
    runner = new CommandRunner(clusterDirectory);
    runner.runJson(
        "cluster up --namespaces 2 --gateways 1 --replicas 1 --set sweep.deletedRetention=0s");
  }

  @AfterAll
  static void killCluster() throws IOException {
    LocalCluster.open(clusterDirectory).kill();
  }

  @Test
  void sourceStaysFinalizedIfNoImportPrecededThePurge() throws Exception {
    ImportTestBase.runScript(
        directory,
        "git init work; git -C work commit --allow-empty -m first; git clone --bare work source.git");
    String command = formatFinalizeCommand("source.git", "acme/web");
    runner.runJson(command);
    runner.runJson("repo delete acme/web");
    purgeRepository("acme/web");

    assertThat(runner.runJson(command).at("/0/status").asText()).isEqualTo("FINALIZED");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void linkedWorkTreeIsNotCreatedAgain(boolean importsBeforePurge) throws Exception {
    String prefix = "purged-" + importsBeforePurge;
    String command = finalizeWorkTrees(prefix);
    runner.runJson("repo delete " + prefix + "/linked");
    if (importsBeforePurge) {
      runner.runJson(command);
    }
    purgeRepository(prefix + "/linked");

    assertThat(runner.runJson(command).findValuesAsText("status"))
        .containsExactly("FINALIZED", "FINALIZED");

    runner.runJson(command.replace("--finalize", "--dry-run"));
    runner.runJson(command.replace("/state", "/other-state"));
    assertThat(listNames(prefix)).containsExactly(prefix + "/primary");
  }

  @Test
  void linkedWorkTreeFollowsARename() throws Exception {
    String command = finalizeWorkTrees("renamed");
    runner.runJson("repo rename renamed/linked renamed/second");

    runner.runJson(command);

    assertThat(listNames("renamed")).containsExactly("renamed/primary", "renamed/second");
  }

  @Test
  void pruneArchivesAPurgedRepositoryButNoLostOne() throws Exception {
    ImportTestBase.runScript(
        directory,
        """
        git init work; git -C work commit --allow-empty -m first
        for name in kept purged lost recreated; do git clone --bare work $name.git; done
        """);
    for (String name : List.of("kept", "purged", "lost", "recreated")) {
      runner.runJson(
          "repo import %1$s/%2$s.git --name loss/%2$s --state-dir %1$s/state --finalize --namespace %3$s"
              .formatted(
                  directory, name, List.of("kept", "purged").contains(name) ? "ns-1" : "ns-2"));
    }
    Path backup = directory.resolve("backup");
    String command = "repo export --prune --to " + backup;
    runner.runJson(command);
    runner.runJson("repo delete loss/purged");
    purgeRepository("loss/purged");
    loseSecondNamespace();
    runner.runJson("repo create loss/recreated --namespace ns-1");

    CommandRunner.Result result = runner.runCommand(command);

    assertThat(backup.resolve("loss/purged.git")).doesNotExist();
    for (String name : List.of("lost", "recreated")) {
      assertThat(ImportTestBase.runGit(backup.resolve("loss/" + name + ".git"), "for-each-ref"))
          .isEqualTo(ImportTestBase.runGit(directory.resolve("work"), "for-each-ref"));
    }
    assertThat(result.standardError()).contains("lost.git is not pruned");
    assertThat(result.exitStatus()).as("the export of the empty loss/recreated fails").isOne();
    runner.assertFailure(
        formatFinalizeCommand("lost.git", "loss/lost"), 1, "neither has nor records as deleted");
  }

  private String finalizeWorkTrees(String prefix) throws Exception {
    ImportTestBase.runScript(
        directory,
        "git init root/primary; cd root/primary; git commit --allow-empty -m first; git worktree add ../linked");
    String command = formatFinalizeCommand("root", prefix);
    runner.runJson(command);
    return command;
  }

  private String formatFinalizeCommand(String path, String name) {
    return "repo import %1$s/%2$s --name %3$s --namespace ns-1 --state-dir %1$s/state --finalize"
        .formatted(directory, path, name);
  }

  private static List<String> listNames(String prefix) throws IOException {
    return runner.runJson("repo list --prefix " + prefix + "/").findValuesAsText("name");
  }

  private static void purgeRepository(String name) throws IOException {
    Stopwatch sinceDeletion = Stopwatch.createStarted();
    while (runner.runCommand("repo show " + name).exitStatus() == 0) {
      assertThat(sinceDeletion.elapsed()).as("the purge of " + name).isLessThan(TIMEOUT);
      runner.runJson("sweep run");
    }
    runner.assertFailure("repo show " + name, 1, "no repository or volume is named '" + name + "'");
  }

  private static void loseSecondNamespace() throws Exception {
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
}
