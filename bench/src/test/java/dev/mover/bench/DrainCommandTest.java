package dev.mover.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DrainCommandTest {
  @TempDir Path directory;

  @Test
  void theLast1500CharactersOfAFaultRunHoldEveryHeadlineValue() {
    Path plotFile = directory.resolve("latency.svg");

    String output =
        TestCommands.runMover(
            "bench",
            "drain",
            "--workload=smoke",
            "--fault=destination-leader-kill",
            "--fault-delay=0s",
            "--fault-duration=1s",
            "--plot=" + plotFile,
            "--directory=" + directory);

    assertThat(output.substring(output.length() - 1500))
        .contains(
            "Push, no drain",
            "p99.9",
            "Longest write stall",
            "Writes lost          0 of",
            "Drain time");
    assertThat(plotFile).content().contains("SIGKILL ns-2");
  }
}
