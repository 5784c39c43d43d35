package dev.mover.runtime.background;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.base.Splitter;
import com.sun.management.OperatingSystemMXBean;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/** The {@link UsageCounter}s of Linux. */
final class KernelCounters {
  private static final Splitter FIELDS = Splitter.on(' ').omitEmptyStrings().trimResults();
  private static final Path INTERFACES_FILE = Path.of("/proc/net/dev");
  private static final Path HOST_TIMES_FILE = Path.of("/proc/stat");
  private static final int SECTOR_BYTES = 512;

  // The fields of a block device's statistics: Documentation/block/stat.rst.
  private static final int READS_INDEX = 0;
  private static final int READ_SECTORS_INDEX = 2;
  private static final int WRITES_INDEX = 4;
  private static final int WRITE_SECTORS_INDEX = 6;
  private static final int DISCARDS_INDEX = 11;

  private static final int SENT_BYTES_INDEX = 8;

  // The first line of proc_stat(5). The times of guests, which follow, are part of earlier fields.
  private static final int IDLE_TIME_INDEX = 4;
  private static final int IO_WAIT_TIME_INDEX = 5;
  private static final int STOLEN_TIME_INDEX = 8;

  private KernelCounters() {}

  /** Returns the statistics of the device of {@code path}, which tmpfs, for example, lacks. */
  static Path findDeviceStatistics(Path path) {
    long device;
    try {
      device = (long) Files.getAttribute(path, "unix:dev");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    // The layout of dev_t in the C library: makedev(3).
    long major = ((device >>> 8) & 0xfff) | ((device >>> 32) & 0xfffff000L);
    long minor = (device & 0xff) | ((device >>> 12) & 0xffffff00L);
    return Path.of("/sys/dev/block/" + major + ":" + minor + "/stat");
  }

  static UsageCounter createReadCounter(Path statistics) {
    return totals -> {
      List<String> fields = FIELDS.splitToList(readFile(statistics));
      if (fields.size() > DISCARDS_INDEX) {
        totals[0] = parseField(fields, READ_SECTORS_INDEX) * SECTOR_BYTES;
        totals[1] = parseField(fields, READS_INDEX);
      }
    };
  }

  /** The kernel counts a request to flush the cache among the writes. */
  static UsageCounter createWriteCounter(Path statistics) {
    return totals -> {
      List<String> fields = FIELDS.splitToList(readFile(statistics));
      if (fields.size() > DISCARDS_INDEX) {
        totals[0] = parseField(fields, WRITE_SECTORS_INDEX) * SECTOR_BYTES;
        totals[1] = parseField(fields, WRITES_INDEX) + parseField(fields, DISCARDS_INDEX);
      }
    };
  }

  static UsageCounter createSentBytesCounter(String interfaceName) {
    return createSentBytesCounter(INTERFACES_FILE, interfaceName);
  }

  static UsageCounter createSentBytesCounter(Path interfacesFile, String interfaceName) {
    String label = interfaceName + ":";
    return totals ->
        readFile(interfacesFile)
            .lines()
            .map(String::strip)
            .filter(line -> line.startsWith(label))
            .findFirst()
            .map(line -> FIELDS.splitToList(line.substring(label.length())))
            .ifPresent(fields -> totals[0] = parseField(fields, SENT_BYTES_INDEX));
  }

  static UsageCounter createCpuTimeCounter() {
    OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    return totals -> totals[0] = system.getProcessCpuTime();
  }

  /** Counts the idle time and the total time of the host's processors. */
  static UsageCounter createHostTimeCounter() {
    return createHostTimeCounter(HOST_TIMES_FILE);
  }

  static UsageCounter createHostTimeCounter(Path statistics) {
    return createHostTimeCounter(statistics, IDLE_TIME_INDEX, IO_WAIT_TIME_INDEX);
  }

  /** Counts the time that a hypervisor has withheld from the processors, and their total time. */
  static UsageCounter createStolenTimeCounter() {
    return createHostTimeCounter(HOST_TIMES_FILE, STOLEN_TIME_INDEX);
  }

  private static UsageCounter createHostTimeCounter(Path statistics, int... indexes) {
    return totals -> {
      List<String> fields = FIELDS.splitToList(readFile(statistics).lines().findFirst().orElse(""));
      if (fields.size() > STOLEN_TIME_INDEX) {
        totals[0] = IntStream.of(indexes).mapToLong(index -> parseField(fields, index)).sum();
        totals[1] =
            IntStream.rangeClosed(1, STOLEN_TIME_INDEX)
                .mapToLong(index -> parseField(fields, index))
                .sum();
      }
    };
  }

  private static long parseField(List<String> fields, int index) {
    return Long.parseUnsignedLong(fields.get(index));
  }

  /** Returns an empty string after a failure. Not a channel, which an interrupt would fail. */
  private static String readFile(Path file) {
    try (InputStream input = new FileInputStream(file.toFile())) {
      return new String(input.readAllBytes(), US_ASCII);
    } catch (IOException e) {
      return "";
    }
  }
}
