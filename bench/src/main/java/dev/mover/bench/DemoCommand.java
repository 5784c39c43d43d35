package dev.mover.bench;

import dev.mover.bench.drain.DrainBenchmark;
import dev.mover.bench.drain.DrainResult;
import dev.mover.bench.harness.BenchCluster;
import dev.mover.bench.harness.Console;
import dev.mover.bench.workload.Workload;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import picocli.CommandLine.Command;

@Command(
    name = "demo",
    description =
        "Start a temporary cluster, drain ns-1 under git and NBD writes, and check every write.")
final class DemoCommand extends TemporaryClusterCommand {
  /**
   * With the default, all moves of this small population would finish before a probe joined one.
   */
  private static final int DRAIN_CONCURRENCY = 4;

  private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(5);

  @Override
  String getWorkloadName() {
    return "smoke";
  }

  /** In so short a run, the optimizing compiler costs more CPU time than it saves. */
  @Override
  List<String> getNodeJvmOptions() {
    return List.of("-XX:TieredStopAtLevel=1");
  }

  @Override
  Optional<String> runWorkload(Workload workload, BenchCluster cluster, Console console)
      throws IOException {
    DrainBenchmark.Options options =
        new DrainBenchmark.Options(
            workload.traffic().pushRate(),
            OptionalInt.of(DRAIN_CONCURRENCY),
            DRAIN_TIMEOUT,
            Optional.empty());
    DrainResult result = new DrainBenchmark(workload, options, cluster, console).run();
    reportResult(
        Map.of(
            "timing",
            result.timing(),
            "cutover",
            result.cutover(),
            "correctness",
            result.correctness()),
        TextReport.formatDemo(result),
        result.correctness());
    if (result.correctness().clientErrorCount() > 0) {
      throw new IOException(
          "a client saw an error: " + result.correctness().clientErrorSamples().getFirst());
    }
    return Optional.empty();
  }
}
