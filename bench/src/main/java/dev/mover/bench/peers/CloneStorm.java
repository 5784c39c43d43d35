package dev.mover.bench.peers;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.mover.bench.client.GitCommand;
import dev.mover.bench.client.PackChecker;
import dev.mover.bench.client.SmartHttpClient;
import dev.mover.bench.harness.BenchCluster;
import dev.mover.bench.resource.DeltaPackGenerator;
import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.runtime.file.DurableFiles;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/** Clones the history of one repository's HEAD from mover and from stock git, alternately. */
public final class CloneStorm {
  private static final String NAME = "storm";
  private static final int CLONE_COUNT = 16;
  private static final int ROUND_COUNT = 3;
  private static final int SHALLOW_COMMIT_COUNT = 3000;

  /** About the size of a clone of git/git without its pull requests. */
  private static final long GENERATED_BYTES = 300 << 20;

  private record Server(String name, URI url, String token) {}

  private final BenchCluster cluster;
  private final Path directory;
  private final Path repository;
  private final GitCommand git;
  private final List<Measurement> results = new ArrayList<>();

  public CloneStorm(BenchCluster cluster) {
    this.cluster = cluster;
    directory = cluster.getScratchDirectory();
    repository = directory.resolve(NAME + ".git");
    git = new GitCommand(cluster.getApi().getGatewayUrl(), cluster.getToken());
  }

  /** Generates a history if {@code source} is null. Each round adds a commit first. */
  public List<Measurement> compareServers(@Nullable Path source, boolean usesStockClients)
      throws IOException {
    try (StockGitServer stockServer = new StockGitServer(directory)) {
      createRepositories(source, stockServer.getUrl());
      List<Server> servers =
          List.of(
              new Server("git http-backend", stockServer.getUrl(), "unused"),
              new Server("mover", cluster.getApi().getGatewayUrl(), cluster.getToken()));
      for (int round = 1; round <= ROUND_COUNT; round++) {
        String tip = git.run(repository, "commit-tree", "-p", "HEAD", "-m", "round", "HEAD^{tree}");
        git.run(repository, "update-ref", "HEAD", tip);
        git.run(repository, "push", "--quiet", git.getRepositoryUrl(NAME), "HEAD");
        measureRound("Round " + round, servers, ObjectId.fromString(tip));
      }
      for (Server server : servers) {
        measureShallowClone(server);
        if (usesStockClients) {
          measureClones("Stock clients", server, index -> runStockClone(server, index, "--quiet"));
        }
      }
    }
    return results;
  }

  private void createRepositories(@Nullable Path source, URI stockUrl) throws IOException {
    if (source != null) {
      git.run(
          directory,
          "clone",
          "--mirror",
          "--no-hardlinks",
          source.toAbsolutePath().toString(),
          NAME + ".git");
    } else {
      git.run(directory, "init", "--bare", "--initial-branch=main", NAME + ".git");
      try (SmartHttpClient client = createClient(stockUrl, "unused")) {
        DeltaPackGenerator.pushHistory(client, NAME, GENERATED_BYTES);
      }
    }
    git.run(repository, "repack", "-adq", "--write-bitmap-index");
    var _ = cluster.getApi().post("/repositories", Map.of("name", NAME));
    git.run(repository, "push", "--quiet", "--mirror", git.getRepositoryUrl(NAME));
  }

  private void measureRound(String round, List<Server> servers, ObjectId tip) throws IOException {
    int objectCount =
        Integer.parseInt(
            git.run(repository, "rev-list", "--objects", "--count", "--use-bitmap-index", "HEAD"));
    long startCpuMillis = getClusterCpuMillis();
    for (Server server : servers) {
      try (SmartHttpClient client = createClient(server.url(), server.token())) {
        measureClones(
            round,
            server,
            _ -> {
              PackChecker checker = new PackChecker(() -> {});
              client.streamPack(NAME, tip, checker);
              checker.checkPack(objectCount);
            });
      }
    }
    double cpuMillis = getClusterCpuMillis() - startCpuMillis;
    results.add(new Measurement(round + ", CPU per clone", "mover", cpuMillis / CLONE_COUNT, "ms"));
  }

  private void measureClones(String measure, Server server, ParallelTasks.Action<Integer> clone)
      throws IOException {
    long startNanos = System.nanoTime();
    ParallelTasks.runAll(IntStream.range(0, CLONE_COUNT).boxed().toList(), CLONE_COUNT, clone);
    results.add(
        new Measurement(measure, server.name(), (System.nanoTime() - startNanos) / 1e6, "ms"));
  }

  private void measureShallowClone(Server server) throws IOException {
    String dates = git.run(repository, "log", "--format=%cI", "-" + SHALLOW_COMMIT_COUNT);
    long sizeBytes =
        runStockClone(server, 0, "--shallow-since=" + dates.lines().toList().getLast());
    results.add(new Measurement("--shallow-since", server.name(), sizeBytes / 1e6, "MB"));
  }

  /** Returns the size of the received pack. */
  @CanIgnoreReturnValue
  private long runStockClone(Server server, int index, String option) throws IOException {
    GitCommand client = new GitCommand(server.url(), server.token());
    Path clone = directory.resolve("clone-" + index);
    client.run(
        directory,
        "clone",
        "--bare",
        "--single-branch",
        option,
        client.getRepositoryUrl(NAME),
        clone.toString());
    try (Stream<Path> files = Files.list(clone.resolve("objects/pack"))) {
      return files
          .filter(file -> file.toString().endsWith(".pack"))
          .mapToLong(file -> file.toFile().length())
          .sum();
    } finally {
      DurableFiles.deleteRecursively(clone);
    }
  }

  private long getClusterCpuMillis() {
    return cluster.getCpuTimeByRole().values().stream().mapToLong(Duration::toMillis).sum();
  }

  private static SmartHttpClient createClient(URI url, String token) {
    return new SmartHttpClient(url, token, Duration.ofMinutes(10));
  }
}
