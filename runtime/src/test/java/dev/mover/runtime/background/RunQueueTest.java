package dev.mover.runtime.background;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunQueueTest {
  @Test
  void onlyThreadsBeyondTheProcessorCountCauseDelay(@TempDir Path directory) throws IOException {
    Files.writeString(directory.resolve("stat"), "cpu  2 0\ncpu0 1 0\ncpu1 1 0\nctxt 5\n");
    RunQueue queue = new RunQueue(directory);
    Files.writeString(directory.resolve("loadavg"), "9.00 9.00 9.00 3/500 77\n");
    assertThat(queue.sampleDelayNanos()).isZero();
    Files.writeString(directory.resolve("loadavg"), "0.00 0.00 0.00 7/500 77\n");
    assertThat(queue.sampleDelayNanos()).isBetween(1L, 1_000_000L);
    for (int index = 0; index < 100; index++) {
      queue.sampleDelayNanos();
    }
    assertThat(queue.sampleDelayNanos()).isBetween(7_900_000L, 8_000_000L);
  }
}
