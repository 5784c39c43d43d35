package dev.mover.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import dev.mover.cli.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A finalized source is imported again after the purge of its repository. */
final class PurgedDestinationTest {
  private static final Duration PURGE_TIMEOUT = Duration.ofMinutes(2);

  @TempDir static Path clusterDirectory;
  private static CommandRunner runner;
  @TempDir Path directory;

  @BeforeAll
  static void startCluster() throws IOException {
    JGitEnvironment.isolateConfiguration();
    runner = new CommandRunner(clusterDirectory);
    runner.runJson(
        "cluster up --namespaces 1 --gateways 1 --replicas 1 --set sweep.deletedRetention=0s");
  }

  @AfterAll
  static void killCluster() throws IOException {
    LocalCluster.open(clusterDirectory).kill();
  }

  @Test
  @ExpectedToFail(
      withExceptions = AssertionError.class,
      value = "deleted-repository-fails-finalize")
  void sourceStaysFinalizedIfNoImportPrecededThePurge() throws Exception {
    ImportTestBase.runScript(
        directory,
        "git init work; git -C work commit --allow-empty -m first; git clone --bare work source.git");
    String command =
        "repo import %1$s/source.git --name acme/web --state-dir %1$s/state --finalize"
            .formatted(directory);
    runner.runJson(command);
    runner.runJson("repo delete acme/web");
    Stopwatch sinceDeletion = Stopwatch.createStarted();
    while (runner.runCommand("repo show acme/web").exitStatus() == 0) {
      if (sinceDeletion.elapsed().compareTo(PURGE_TIMEOUT) > 0) {
        throw new IOException("acme/web was not purged within " + PURGE_TIMEOUT);
      }
      runner.runJson("sweep run");
    }

    assertThat(runner.runJson(command).at("/0/status").asText()).isEqualTo("FINALIZED");
  }
}
