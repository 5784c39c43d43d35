package dev.mover.bench.isolation;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.bench.harness.BenchCluster;
import dev.mover.bench.harness.Console;
import dev.mover.cli.api.ApiClient;
import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.volume.nbd.NbdClient;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Runs loads that need much memory on one namespace, beside a neighbour that sends it 20 small
 * pushes and 20 volume writes of 4 KiB each second. Any failed request or node ends the run.
 */
public final class IsolationBenchmark {
  private static final String NEIGHBOUR = "neighbour";
  private static final String HISTORY = "history";
  private static final int LARGE_REF_COUNT = 500_000;
  private static final int STALLED_READER_COUNT = 100;
  private static final int BLOCK_BYTES = 4096;

  /** The loads, in the order in which they run. */
  public enum Load {
    /** Nothing for 10 s, as a reference for what other work on the host costs. */
    IDLE,
    /** 200 concurrent clones of 300,000 objects. */
    CLONES,
    /** A push of 300,000 objects while 100 clones are stalled. */
    SLOW_READERS,
    /** A push of one blob of 4 GiB of zeros. */
    LARGE_BLOB,
    /** 32 concurrent pushes of 200,000 refs each. */
    REF_PUSHES,
    /** Two full listings, four at a time, of forty repositories of 500,000 refs. */
    REF_LISTINGS,
    /** A drain of the namespace, with 20 pushes a second to those forty repositories. */
    REF_DRAIN
  }

  /** {@code loadAverage} is the host's, for the minute before the end of the load. */
  public record Result(
      Load load,
      double seconds,
      LatencyProbe.Summary pushes,
      LatencyProbe.Summary volumeWrites,
      double loadAverage) {}

  private final BenchCluster cluster;
  private final ApiClient api;
  private final Console console;
  private final LoadClient client;
  private final List<String> largeNames = createNames("large", 40);

  public IsolationBenchmark(BenchCluster cluster, Console console) {
    this.cluster = cluster;
    this.api = cluster.getApi();
    this.console = console;
    this.client = new LoadClient(api);
  }

  public List<Result> runLoads(List<Load> loads) throws IOException {
    List<Result> results = new ArrayList<>();
    try (client;
        NbdClient volume = attachVolume()) {
      createRepositories(loads);
      for (Load load : Arrays.stream(Load.values()).filter(loads::contains).toList()) {
        console.printStep("Running " + load);
        results.add(measureLoad(load, volume));
        console.printStep(formatRow(results.getLast()));
        cluster.checkNodesAlive();
      }
      client.checkRefs(NEIGHBOUR, 0);
    }
    return results;
  }

  public static String formatResults(List<Result> results) {
    return results.stream()
        .map(IsolationBenchmark::formatRow)
        .collect(
            Collectors.joining(
                "\n",
                "load          time, s  push p50/p99/max, ms  write p50/p99/max, ms  load average\n",
                ""));
  }

  private static String formatRow(Result result) {
    return String.format(
        Locale.ROOT,
        "%-12s %8.1f %21s %22s %13.0f",
        result.load(),
        result.seconds(),
        formatSummary(result.pushes()),
        formatSummary(result.volumeWrites()),
        result.loadAverage());
  }

  private static String formatSummary(LatencyProbe.Summary summary) {
    return String.format(
        Locale.ROOT,
        "%.0f/%.0f/%.0f",
        summary.p50Millis(),
        summary.p99Millis(),
        summary.maxMillis());
  }

  private NbdClient attachVolume() throws IOException {
    String name = "neighbour-volume";
    var _ =
        api.post(
            "/volumes",
            Map.of("name", name, "sizeBytes", 1 << 30, "namespace", LoadClient.NAMESPACE));
    String uri = api.post("/volumes/attach", Map.of("name", name)).path("nbdUri").asText();
    return NbdClient.connect(URI.create(uri), api.getTrust());
  }

  private void createRepositories(List<Load> loads) throws IOException {
    client.createRepository(NEIGHBOUR);
    for (int count = 0; count < 200; count++) {
      client.pushSmallCommit(NEIGHBOUR);
    }
    if (loads.contains(Load.CLONES) || loads.contains(Load.SLOW_READERS)) {
      client.createRepository(HISTORY);
      client.pushHistory(HISTORY);
    }
    if (loads.contains(Load.REF_LISTINGS) || loads.contains(Load.REF_DRAIN)) {
      console.printStep("Pushing " + LARGE_REF_COUNT + " refs to each of 40 repositories");
      ParallelTasks.runAll(largeNames, 4, name -> createWithRefs(name, LARGE_REF_COUNT));
      checkLargeRepositories();
    }
  }

  private Result measureLoad(Load load, NbdClient volume) throws IOException {

    long startNanos = System.nanoTime();
    try (LatencyProbe pushes = new LatencyProbe(_ -> client.pushSmallCommit(NEIGHBOUR));
        LatencyProbe writes =
            new LatencyProbe(
                index -> volume.write((long) index * BLOCK_BYTES, createBlock(load, index)))) {
      runLoad(load);
      Result result =
          new Result(
              load,
              (System.nanoTime() - startNanos) / 1e9,
              pushes.finish(),
              writes.finish(),
              ManagementFactory.getOperatingSystemMXBean().getSystemLoadAverage());
      for (int index = 0; index < result.volumeWrites().count(); index++) {
        if (!Arrays.equals(
            volume.read((long) index * BLOCK_BYTES, BLOCK_BYTES), createBlock(load, index))) {
          throw new IOException("the volume lacks write " + index);
        }
      }
      return result;
    }
  }

  private void runLoad(Load load) throws IOException {
    switch (load) {
      case IDLE -> Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(10));
      case CLONES ->
          ParallelTasks.runAll(
              createNames("clone", 200), 200, _ -> client.cloneHistory(HISTORY, () -> {}));
      case SLOW_READERS -> pushBesideStalledReaders();
      case LARGE_BLOB -> {
        client.createRepository("zeros");
        client.pushZeros("zeros", 4L << 30);
      }
      case REF_PUSHES ->
          ParallelTasks.runAll(
              createNames("refs", 32),
              32,
              name -> {
                createWithRefs(name, 200_000);
                client.checkRefs(name, 200_000);
              });
      case REF_LISTINGS -> {
        checkLargeRepositories();
        checkLargeRepositories();
      }
      case REF_DRAIN -> drainUnderPushes();
    }
  }

  private void pushBesideStalledReaders() throws IOException {
    CountDownLatch stalled = new CountDownLatch(STALLED_READER_COUNT);
    CountDownLatch pushed = new CountDownLatch(1);
    Runnable pause =
        () -> {
          stalled.countDown();
          Uninterruptibles.awaitUninterruptibly(pushed);
        };
    ParallelTasks.runAll(
        IntStream.rangeClosed(0, STALLED_READER_COUNT).boxed().toList(),
        STALLED_READER_COUNT + 1,
        index -> {
          try {
            if (index > 0) {
              client.cloneHistory(HISTORY, pause);
            } else if (Uninterruptibles.awaitUninterruptibly(stalled, Duration.ofMinutes(2))) {
              client.createRepository("second-history");
              client.pushHistory("second-history");
            } else {
              throw new IOException(stalled.getCount() + " clones wait for the stalled ones");
            }
          } finally {
            pushed.countDown();
          }
        });
  }

  private void drainUnderPushes() throws IOException {

    try (LatencyProbe pushes =
        new LatencyProbe(
            index -> client.pushSmallCommit(largeNames.get(index % largeNames.size())))) {
      JsonNode drain = api.post("/drains", Map.of("namespace", LoadClient.NAMESPACE));
      while (drain.path("state").asText().equals("RUNNING")) {
        drain = api.get("/drains/" + LoadClient.NAMESPACE, Map.of("waitMillis", 10_000));
      }
      if (!drain.path("state").asText().equals("COMPLETED")) {
        throw new IOException("the drain did not complete: " + drain);
      }
      console.printStep("Pushes to the 40 repositories, ms: " + formatSummary(pushes.finish()));
    }
    checkLargeRepositories();
  }

  private void checkLargeRepositories() throws IOException {
    ParallelTasks.runAll(largeNames, 4, name -> client.checkRefs(name, LARGE_REF_COUNT));
  }

  private void createWithRefs(String name, int refCount) throws IOException {
    client.createRepository(name);
    client.pushRefs(name, refCount);
  }

  private static byte[] createBlock(Load load, int index) {
    return Arrays.copyOf((load + " " + index).getBytes(UTF_8), BLOCK_BYTES);
  }

  private static List<String> createNames(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(index -> prefix + "-" + index).toList();
  }
}
