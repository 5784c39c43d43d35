package dev.mover.bench.peers;

import com.google.common.math.Quantiles;
import dev.mover.bench.client.GitCommand;
import dev.mover.bench.client.SmartHttpClient;
import dev.mover.bench.harness.LoadBalancer;
import dev.mover.bench.resource.GitAccess;
import dev.mover.bench.resource.RetryPolicy;
import dev.mover.bench.resource.TrackedRepository;
import dev.mover.bench.resource.TrackedResource.Identity;
import dev.mover.bench.workload.Workload;
import dev.mover.cli.api.ApiClient;
import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.runtime.file.DurableFiles;
import dev.mover.runtime.text.Sizes;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Runs the same closed-loop pushes, fetches and clones against mover and other git servers. */
public final class GitPeers {
  private static final int MAX_REPOSITORY_COUNT = 200;
  private static final int CLIENT_COUNT = 32;
  private static final int PUSH_BYTES = 1536;
  private static final int CLONE_COUNT = 3;
  private static final long MAX_CLONE_BYTES = 256 << 20;

  private record Server(
      String name, GitAccess access, ParallelTasks.Action<String> repositoryCreator) {}

  private final Workload workload;
  private final Path directory;
  private final Duration duration;
  private final Consumer<Measurement> results;

  /** {@code duration} is the length of each throughput measurement. */
  public GitPeers(
      Workload workload, Path directory, Duration duration, Consumer<Measurement> results) {
    this.workload = workload;
    this.directory = directory;
    this.duration = duration;
    this.results = results;
  }

  public void measureMover(ApiClient api) throws IOException {
    measureServer(
        new Server(
            "mover",
            GitAccess.create(api),
            name -> api.post("/repositories", Map.of("name", name))),
        Duration.ofSeconds(workload.traffic().warmupSeconds()));
  }

  public void measureHttpBackend() throws IOException {
    Path root = Files.createDirectory(directory.resolve("http-backend"));
    try (StockGitServer server = new StockGitServer(root)) {
      GitAccess access = createAccess(server.getUrl(), "unused");
      measureServer(
          new Server(
              "git http-backend",
              access,
              name ->
                  access
                      .stockGit()
                      .run(
                          root,
                          "init",
                          "--bare",
                          "--template=",
                          "--initial-branch=main",
                          name + ".git")),
          Duration.ofSeconds(1));
    }
  }

  public void measureGitea() throws IOException {
    try (GiteaServer server = new GiteaServer(Files.createDirectory(directory.resolve("gitea")))) {
      measureServer(
          new Server("Gitea", createAccess(server.getUrl(), server.getToken()), _ -> {}),
          Duration.ofSeconds(1));
    }
  }

  private static GitAccess createAccess(URI url, String token) {
    return new GitAccess(
        List.of(new SmartHttpClient(url, token, Duration.ofMinutes(3))),
        new LoadBalancer(List.of(url)),
        new GitCommand(url, token),
        new RetryPolicy(Duration.ofSeconds(30)));
  }

  private void measureServer(Server server, Duration warmup) throws IOException {
    Workload.RepositoryGroup group = workload.repositories().getFirst();
    int count = Math.min(group.count(), MAX_REPOSITORY_COUNT);
    List<TrackedRepository> repositories =
        IntStream.range(0, count)
            .mapToObj(
                index ->
                    createRepository(
                        server, index, group.size().getSizeBytes((index + 0.5) / count)))
            .toList();
    ParallelTasks.runAll(
        repositories, CLIENT_COUNT, repository -> importRepository(server, repository));
    ParallelTasks.Action<TrackedRepository> push =
        repository -> repository.pushCommit(PUSH_BYTES, ThreadLocalRandom.current().nextLong());
    runClosedLoop(
        repositories,
        warmup,
        repository -> {
          push.run(repository);
          repository.fetchLatestCommit();
        });
    measureThroughput(server, "Push", repositories, push);
    measureThroughput(server, "Fetch", repositories, TrackedRepository::fetchLatestCommit);
    long largestBytes =
        workload.repositories().stream()
            .mapToLong(other -> other.size().getSizeBytes(1))
            .max()
            .orElseThrow();
    measureClone(server, createRepository(server, count, group.size().getSizeBytes(0.5)));
    measureClone(
        server, createRepository(server, count + 1, Math.min(largestBytes, MAX_CLONE_BYTES)));
    results.accept(
        new Measurement(
            "Retried requests",
            server.name(),
            (double) server.access().retryPolicy().getErrorCount(),
            "requests"));
    for (SmartHttpClient client : server.access().httpClients()) {
      client.close();
    }
  }

  private TrackedRepository createRepository(Server server, int index, long sizeBytes) {
    Workload.RepositoryGroup group = workload.repositories().getFirst();
    return new TrackedRepository(
        new Identity("bench/peer-" + index, group.name(), ""),
        group,
        sizeBytes,
        workload.seed() + index,
        server.access());
  }

  private static void importRepository(Server server, TrackedRepository repository)
      throws IOException {
    server.repositoryCreator().run(repository.getIdentity().name());
    repository.importContent();
  }

  private void measureThroughput(
      Server server,
      String operation,
      List<TrackedRepository> repositories,
      ParallelTasks.Action<TrackedRepository> action)
      throws IOException {
    Queue<Double> latenciesMillis = new ConcurrentLinkedQueue<>();
    double elapsedMillis =
        measureMillis(
            repositories,
            targets ->
                runClosedLoop(
                    targets,
                    duration,
                    repository -> latenciesMillis.add(measureMillis(repository, action))));
    results.accept(
        new Measurement(
            operation + " rate",
            server.name(),
            latenciesMillis.size() * 1e3 / elapsedMillis,
            "per s"));
    for (int percentile : List.of(50, 99)) {
      results.accept(
          new Measurement(
              operation + " p" + percentile,
              server.name(),
              Quantiles.percentiles().index(percentile).compute(latenciesMillis),
              "ms"));
    }
  }

  private static void runClosedLoop(
      List<TrackedRepository> repositories,
      Duration duration,
      ParallelTasks.Action<TrackedRepository> action)
      throws IOException {
    long startNanos = System.nanoTime();
    ParallelTasks.runAll(
        IntStream.range(0, CLIENT_COUNT).mapToObj(SplittableRandom::new).toList(),
        CLIENT_COUNT,
        random -> {
          do {
            action.run(repositories.get(random.nextInt(repositories.size())));
          } while (System.nanoTime() - startNanos < duration.toNanos());
        });
  }

  private void measureClone(Server server, TrackedRepository repository) throws IOException {
    importRepository(server, repository);
    GitCommand git = server.access().stockGit();
    List<Double> durationsMillis = new ArrayList<>();
    for (int index = 0; index < CLONE_COUNT; index++) {
      durationsMillis.add(
          measureMillis(
              git.getRepositoryUrl(repository.getIdentity().name()),
              url -> git.run(directory, "clone", "--quiet", "--bare", url, "clone.git")));
      DurableFiles.deleteRecursively(directory.resolve("clone.git"));
    }
    results.accept(
        new Measurement(
            "Clone of " + Sizes.format(repository.getInitialBytes()),
            server.name(),
            Quantiles.median().compute(durationsMillis),
            "ms"));
  }

  private static <T> double measureMillis(T argument, ParallelTasks.Action<T> action)
      throws IOException {
    long startNanos = System.nanoTime();
    action.run(argument);
    return (System.nanoTime() - startNanos) / 1e6;
  }
}
