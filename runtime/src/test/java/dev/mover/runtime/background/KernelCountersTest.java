package dev.mover.runtime.background;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KernelCountersTest {
  @TempDir private Path directory;

  @Test
  void deviceCountersSelectTheirFieldsAtAnyWidth() throws IOException {
    Random random = new Random(1);
    Path file = directory.resolve("stat");
    for (int round = 0; round < 100; round++) {
      long[] fields =
          LongStream.generate(() -> random.nextLong(1L << random.nextInt(50))).limit(17).toArray();
      Files.writeString(
          file,
          LongStream.of(fields)
              .mapToObj("%8d"::formatted)
              .collect(Collectors.joining(" ", "", "\n")));

      assertThat(readTotals(KernelCounters.createReadCounter(file)))
          .containsExactly(512 * fields[2], fields[0]);
      assertThat(readTotals(KernelCounters.createWriteCounter(file)))
          .containsExactly(512 * fields[6], fields[4] + fields[11]);
    }
  }

  @Test
  void counterOfAnAbsentDeviceLeavesTheTotals() {
    assertThat(readTotals(KernelCounters.createWriteCounter(directory.resolve("absent"))))
        .containsExactly(-1, -1);
  }

  @Test
  void deviceNumberIsSplitAsInTheMountTable() throws IOException {
    String number = KernelCounters.findDeviceStatistics(Path.of("/proc")).getName(3).toString();

    assertThat(Files.readAllLines(Path.of("/proc/self/mountinfo")))
        .anyMatch(line -> line.contains(" " + number + " / /proc "));
  }

  @Test
  void interfaceCounterReadsTheSentBytesOfItsInterface() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("dev"),
            """
            Inter-|   Receive                                                |  Transmit
             face |bytes    packets errs drop fifo frame compressed multicast|bytes    packets
             veth0:     11       1    0    0    0     0          0         0       12       1
              eth0:12345678901 2    0    0    0     0          0         0 98765432101       2
            """);

    assertThat(readTotals(KernelCounters.createSentBytesCounter(file, "eth0")))
        .startsWith(98765432101L);
  }

  @Test
  void hostCounterTakesWaitingForTheDiskAsIdleAndStolenTimeAsBusy() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("stat"),
            "cpu  1 2 4 8 16 32 64 128 256 512\ncpu0 1 1 1 1 1 1 1 1 1 1\n");

    assertThat(readTotals(KernelCounters.createHostTimeCounter(file))).containsExactly(24, 255);
  }

  private static long[] readTotals(UsageCounter counter) {
    long[] totals = {-1, -1};
    counter.readTotals(totals);
    return totals;
  }
}
