package dev.mover.bench.peers;

import com.google.common.base.Stopwatch;
import com.google.common.io.Resources;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.mover.bench.harness.BenchCluster;
import dev.mover.bench.harness.Console;
import dev.mover.bench.resource.Population;
import dev.mover.bench.resource.TrackedResource;
import dev.mover.bench.resource.TrackedVolume;
import dev.mover.bench.workload.Workload;
import dev.mover.runtime.concurrent.ParallelTasks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Times the methods of bench/peers/drain.sh on the files that a workload imports into ns-1. */
public final class DrainPeers {
  private static final int CONCURRENCY = 16;

  private final Path directory;
  private final Consumer<Measurement> results;

  private DrainPeers(Path directory, Consumer<Measurement> results) {
    this.directory = directory;
    this.results = results;
  }

  /**
   * Imports {@code workload}, stops {@code cluster}, and copies one replica of ns-1 as the template
   * of every source.
   */
  public static DrainPeers create(
      Workload workload, BenchCluster cluster, Console console, Consumer<Measurement> results)
      throws IOException {
    Path directory = Files.createDirectory(cluster.getScratchDirectory().resolve("drain"));
    Files.write(
        directory.resolve("drain.sh"),
        Resources.toByteArray(Resources.getResource(DrainPeers.class, "drain.sh")));
    Path linkDirectory = Files.createDirectory(directory.resolve("links"));
    try (Population population = new Population(workload.selectSourceResources(), cluster)) {
      population.importAll(console);
      List<TrackedResource> resources =
          population.getResources(TrackedResource.class, Workload.Placement.SOURCE);
      ParallelTasks.runAll(
          resources,
          CONCURRENCY,
          resource -> {
            Path replica = population.flushAndLocateReplicas(resource).getFirst();
            Files.createSymbolicLink(
                linkDirectory.resolve(getFileName(resource)),
                resource instanceof TrackedVolume ? replica.resolve("data") : replica);
          });
      Files.write(
          directory.resolve("names.txt"),
          resources.stream()
              .sorted(Comparator.comparingLong(TrackedResource::getInitialBytes).reversed())
              .map(DrainPeers::getFileName)
              .toList());
    }
    // The nodes' background work would compete with the peers.
    cluster.stopNodes();
    ToolProcess.runTool(directory, "cp", "--recursive", "--dereference", "links", "template");
    return new DrainPeers(directory, results);
  }

  /** Each rsync process copies {@code batchSize} repositories, which are locked together. */
  public void measureRsync(int batchSize) throws IOException {
    measureDrain("two-pass rsync, batches of " + batchSize, batchSize, "move_with_rsync");
  }

  public void measureLockAndClone() throws IOException {
    measureDrain("lock-and-clone", 1, "move_with_clone");
  }

  private void measureDrain(String system, int batchSize, String function) throws IOException {
    runFunction("reset_namespaces");
    double elapsedSeconds = runFunction("drain_source", Integer.toString(batchSize), function);
    for (String replica : List.of("1", "2", "3")) {
      if (countEntries("source/" + replica) != 0
          || countEntries("destination/" + replica) != countEntries("template")) {
        throw new IOException(system + " did not move every resource of replica " + replica);
      }
    }
    results.accept(new Measurement("Drain time without traffic", system, elapsedSeconds, "s"));
  }

  private static String getFileName(TrackedResource resource) {
    return resource.getIdentity().name().replace("/", "-")
        + (resource instanceof TrackedVolume ? ".img" : ".git");
  }

  private long countEntries(String subdirectory) throws IOException {
    try (Stream<Path> entries = Files.list(directory.resolve(subdirectory))) {
      return entries.count();
    }
  }

  /** Returns the elapsed seconds. */
  @CanIgnoreReturnValue
  private double runFunction(String... arguments) throws IOException {
    Stopwatch stopwatch = Stopwatch.createStarted();
    ToolProcess.runTool(
        directory,
        Stream.concat(Stream.of("bash", "drain.sh"), Stream.of(arguments)).toArray(String[]::new));
    return stopwatch.elapsed().toNanos() / 1e9;
  }
}
