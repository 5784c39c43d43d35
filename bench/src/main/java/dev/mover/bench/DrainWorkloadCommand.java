package dev.mover.bench;

import dev.mover.bench.plot.LatencyPlot;
import dev.mover.bench.plot.LatencySeries;
import dev.mover.bench.workload.Workload;
import dev.mover.cli.Converters.CountConverter;
import dev.mover.cli.Converters.DurationConverter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that {@code bench drain} and {@code bench soak} share. */
abstract class DrainWorkloadCommand extends TemporaryClusterCommand {
  @Mixin DrainWorkloadOption workloadOption = new DrainWorkloadOption();

  @Option(
      names = "--push-rate",
      paramLabel = "N",
      converter = CountConverter.class,
      description = "Override the workload's pushes per second. Reads scale with it.")
  @Nullable Integer pushRate;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "Fail if a drain takes longer (default 30m).")
  Duration timeout = Duration.ofMinutes(30);

  @Option(
      names = "--plot",
      paramLabel = "FILE",
      converter = OutputFileConverter.class,
      description = "Write an SVG plot of push latency over time.")
  @Nullable Path plotFile;

  static final class OutputFileConverter implements CommandLine.ITypeConverter<Path> {
    @Override
    public Path convert(String text) {
      Path file = Path.of(text);
      Path directory = file.toAbsolutePath().getParent();
      if (directory == null || !Files.isDirectory(directory) || Files.isDirectory(file)) {
        throw new CommandLine.TypeConversionException(
            "'" + file + "' is not a file in an existing directory");
      }
      return file;
    }
  }

  @Override
  String getWorkloadName() {
    return workloadOption.name;
  }

  double getPushRate(Workload workload) {
    return pushRate == null ? workload.traffic().pushRate() : pushRate.doubleValue();
  }

  void writePlot(LatencySeries series, Workload workload) throws IOException {
    if (plotFile != null) {
      Files.writeString(plotFile, LatencyPlot.renderSvg(series, getPushRate(workload)));
    }
  }
}
