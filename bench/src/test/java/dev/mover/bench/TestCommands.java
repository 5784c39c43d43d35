package dev.mover.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.cli.MoverCommand;
import java.io.PrintWriter;
import java.io.StringWriter;

final class TestCommands {
  private TestCommands() {}

  /** Runs a command in this process, asserts exit status 0 and returns its standard output. */
  static String runMover(String... arguments) {
    StringWriter output = new StringWriter();
    StringWriter errors = new StringWriter();
    int exitStatus =
        MoverCommand.execute(new PrintWriter(output), new PrintWriter(errors), arguments);
    assertThat(exitStatus).as(errors.toString()).isZero();
    return output.toString();
  }
}
