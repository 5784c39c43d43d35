package dev.mover.bench;

import dev.mover.cli.CommandProvider;
import java.util.Map;
import picocli.CommandLine.Command;

/** Registers {@code mover bench} and {@code mover demo}. */
@Command(
    name = "bench",
    description = "Measure a temporary local cluster or an existing one; see docs/benchmark.md.",
    subcommands = {
      DrainCommand.class,
      SoakCommand.class,
      PushCommand.class,
      IsolationCommand.class,
      ClonesCommand.class,
      PeersCommand.class,
      MonorepoCommand.class,
      ShardCommands.class
    })
public final class BenchCommands implements CommandProvider {
  @Override
  public Map<String, Class<?>> getCommands() {
    return Map.of("bench", BenchCommands.class, "demo", DemoCommand.class);
  }
}
