package dev.mover.bench;

import dev.mover.bench.fleet.FleetAnalysis;
import dev.mover.bench.fleet.FleetResult;
import dev.mover.cli.BaseCommand;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "report",
    description =
        "Combine the files of one run of the scripts in bench/fleet; see docs/benchmark.md.")
final class FleetReportCommand extends BaseCommand {
  @Parameters(paramLabel = "DIR", description = "The run's output directory.")
  Path directory = Path.of("");

  @Override
  protected void execute() throws IOException {
    FleetResult result = FleetAnalysis.analyzeRun(directory);
    getOutput().printResult(result, TextReport.formatFleet(result));
  }
}
