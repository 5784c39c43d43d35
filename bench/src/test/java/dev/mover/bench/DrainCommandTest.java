package dev.mover.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.cli.MoverCommand;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DrainCommandTest {
  @TempDir Path directory;

  @Test
  void theLast1500CharactersOfAFaultRunHoldEveryHeadlineValue() {
    StringWriter output = new StringWriter();
    StringWriter errors = new StringWriter();
    Path plotFile = directory.resolve("latency.svg");

    int exitStatus =
        MoverCommand.execute(
            new PrintWriter(output),
            new PrintWriter(errors),
            "bench",
            "drain",
            "--workload=smoke",
            "--fault=destination-leader-kill",
            "--fault-delay=0s",
            "--fault-duration=1s",
            "--plot=" + plotFile,
            "--directory=" + directory);

    assertThat(exitStatus).as(errors.toString()).isZero();
    assertThat(output.toString().substring(output.toString().length() - 1500))
        .contains(
            "Push, no drain",
            "p99.9",
            "Longest write stall",
            "Writes lost          0 of",
            "Drain time");
    assertThat(plotFile).content().contains("SIGKILL ns-2");
  }
}
