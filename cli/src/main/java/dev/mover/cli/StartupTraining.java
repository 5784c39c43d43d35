package dev.mover.cli;

import com.google.common.base.Splitter;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.cli.cluster.ClusterSpec;
import dev.mover.cli.cluster.LocalCluster;
import dev.mover.cli.cluster.LocalNode;
import dev.mover.cli.node.RunningNode;
import dev.mover.runtime.config.Settings;
import dev.mover.runtime.failure.Fatal;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.eclipse.jgit.api.Git;
import org.eclipse.jgit.api.errors.GitAPIException;

/**
 * The training runs for the JVM's ahead-of-time class caches. The JVM loads every class in a cache
 * at its start, so short commands have a cache without the nodes' classes.
 */
public final class StartupTraining {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

  /**
   * Trains the cache of short commands. The only argument is the directory of a running cluster.
   */
  public static final class Client {
    private Client() {}

    public static void main(String[] arguments) {
      Main.configureProcess();
      for (String command :
          List.of(
              "--help",
              "cluster status",
              "cluster status --json",
              "namespace list",
              "node list --json",
              "token create --scope read --resource * --json",
              "repo create training/web --namespace ns-1",
              "volume create training/disk --size 1MiB --namespace ns-2",
              "volume attach training/disk",
              "repo set-head training/web develop",
              "repo list",
              "repo show training/web",
              "repo show training/web --json",
              "move start training/disk --to ns-1 --wait",
              "drain start ns-1 --wait",
              "sweep run")) {
        runCommand(arguments[0], Splitter.on(' ').splitToList(command));
      }
      System.exit(0);
    }
  }

  /**
   * Trains the cache of {@code node run} on a drain under traffic, which another process offers.
   * The arguments are a scratch directory, then the command line that runs {@link Main}.
   */
  public static final class Server {
    private Server() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
      Settings settings = Settings.DEFAULTS.with("sweep.oldCopyRetention", "0s");
      var _ = startCluster(arguments[0], new ClusterSpec(2, 1, 1, 3, settings, /* tls= */ true));
      for (String namespace : List.of("ns-1", "ns-2")) {
        runCommand(
            arguments[0], List.of("repo", "create", "training/" + namespace, "--namespace", namespace));
      }
      for (List<String> step : List.of(List.of("import"), List.of("drain", "--start-drain"))) {
        List<String> command = new ArrayList<>(List.of("bench", "shard"));
        command.addAll(step);
        command.addAll(List.of("--workload=training", "--concurrency=16", "--cluster", arguments[0]));
        command.add("--manifests=" + Path.of(arguments[0], "manifests"));
        // Late requests on a busy host fail the benchmark, but do not spoil the training.
        var _ = runChild(arguments, command);
      }
      runCommand(arguments[0], List.of("drain", "finish", "ns-1"));
      System.exit(0);
    }
  }

  private StartupTraining() {}

  /**
   * Trains the cache of nodes and imports by running a small cluster in this process. The arguments
   * are a scratch directory, then the command line that runs {@link Client} on it.
   */
  public static void main(String[] arguments)
      throws IOException, GitAPIException, InterruptedException {
    LocalCluster cluster =
        startCluster(arguments[0], new ClusterSpec(2, 2, 1, 3, Settings.DEFAULTS));
    Path repository = cluster.getDirectory().resolve("repository");
    try (Git git = Git.init().setDirectory(repository.toFile()).call()) {
      git.commit().setMessage("Training").setAllowEmpty(true).call();
    }
    runCommand(
        arguments[0],
        List.of(
            "repo",
            "import",
            repository.toString(),
            "--name=training/imported",
            "--namespace=ns-1"));
    System.exit(runChild(arguments, List.of()));
  }

  private static LocalCluster startCluster(String directory, ClusterSpec spec) throws IOException {
    Main.configureProcess();
    // The threads of the nodes would otherwise keep the process alive after a failure.
    Thread.currentThread()
        .setUncaughtExceptionHandler(
            (_, failure) -> {
              throw Fatal.halt("the training run failed", failure);
            });
    JGitEnvironment.isolateConfiguration();
    LocalCluster cluster = LocalCluster.create(Path.of(directory), spec);
    for (LocalNode node : cluster.getNodes()) {
      RunningNode.start(node.getConfig());
      node.recordProcess(ProcessHandle.current());
    }
    return cluster;
  }

  /** Runs the command line after the first of {@code arguments}, and returns its exit status. */
  private static int runChild(String[] arguments, List<String> extraArguments)
      throws IOException, InterruptedException {
    return new ProcessBuilder(
            Stream.concat(Stream.of(arguments).skip(1), extraArguments.stream()).toList())
        .inheritIO()
        .start()
        .waitFor();
  }

  private static void runCommand(String clusterDirectory, List<String> command) {
    String[] commandLine =
        Stream.concat(command.stream(), Stream.of("--cluster", clusterDirectory))
            .toArray(String[]::new);
    PrintWriter log = new PrintWriter(System.err, true, StandardCharsets.UTF_8);
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    // The first commands fail until the groups have elected their leaders.
    while (MoverCommand.execute(log, log, commandLine) != 0) {
      if (System.nanoTime() - deadlineNanos > 0) {
        Runtime.getRuntime().halt(1);
      }
      Uninterruptibles.sleepUninterruptibly(RETRY_INTERVAL);
    }
  }
}
