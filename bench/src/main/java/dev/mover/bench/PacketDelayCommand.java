package dev.mover.bench;

import dev.mover.bench.fleet.PacketDelay;
import dev.mover.cli.BaseCommand;
import dev.mover.cli.Converters.DurationConverter;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "delay",
    description =
        "Delay the packets of a TUN interface, for the scripts in bench/fleet; see docs/benchmark.md.")
final class PacketDelayCommand extends BaseCommand {
  @Parameters(index = "0", paramLabel = "INTERFACE", description = "An existing TUN interface.")
  String interfaceName = "";

  @Parameters(
      index = "1",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "The delay.")
  Duration delay = Duration.ZERO;

  @Override
  protected void execute() throws IOException {
    new PacketDelay(interfaceName, delay).forwardPackets();
  }
}
