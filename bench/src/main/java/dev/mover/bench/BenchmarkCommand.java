package dev.mover.bench;

import dev.mover.bench.resource.Correctness;
import dev.mover.cli.BaseCommand;
import java.io.IOException;

/** A command that reads back what it wrote. */
abstract class BenchmarkCommand extends BaseCommand {
  /** Prints {@code result} or {@code text}, and then throws if the read-back found wrong data. */
  final void reportResult(Object result, String text, Correctness correctness) throws IOException {
    getOutput().printResult(result, text);
    if (!correctness.readBack().errors().isEmpty()) {
      throw new IOException("the read-back failed: " + correctness.readBack().errors().getFirst());
    }
  }
}
