package dev.mover.bench.fleet;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/** The counters of one machine over time, in ascending order of time. */
record MachineSamples(List<Map<Counter, Long>> samples) {
  /** The first line names the columns. A counter without a column is 0. */
  static MachineSamples readFile(Path file) throws IOException {
    List<String> lines = Files.readAllLines(file);
    if (lines.size() < 2) {
      throw new IOException(file + " has no samples");
    }
    List<Map<Counter, Long>> samples = new ArrayList<>();
    try {
      List<Counter> columns =
          Splitter.on(' ').splitToStream(lines.getFirst()).map(Counter::valueOf).toList();
      for (String line : lines.subList(1, lines.size())) {
        List<String> fields = Splitter.on(' ').splitToList(line);
        if (fields.size() != columns.size()) {
          throw new IOException(
              "%s: expected %d integers, but found '%s'".formatted(file, columns.size(), line));
        }
        Map<Counter, Long> sample = new EnumMap<>(Counter.class);
        for (int index = 0; index < columns.size(); index++) {
          sample.put(columns.get(index), Long.valueOf(fields.get(index)));
        }
        samples.add(sample);
      }
    } catch (IllegalArgumentException e) {
      throw new IOException(
          file + " has an unknown column or a malformed integer: " + e.getMessage(), e);
    }
    return new MachineSamples(samples);
  }

  /** Returns the time from which no sample has a copy. */
  OptionalLong findEmptyMillis() {
    return samples.reversed().stream()
        .takeWhile(sample -> getValue(sample, Counter.COPY_COUNT) == 0)
        .mapToLong(sample -> getValue(sample, Counter.TIME_MILLIS))
        .min();
  }

  /** Returns the growth of {@code counter} per second between two times. */
  double computeRate(Counter counter, long startMillis, long endMillis) {
    return (interpolateCounter(counter, endMillis) - interpolateCounter(counter, startMillis))
        * 1000
        / Math.max(1, endMillis - startMillis);
  }

  private double interpolateCounter(Counter counter, long timeMillis) {
    Map<Counter, Long> before = samples.getFirst();
    for (Map<Counter, Long> after : samples) {
      long beforeMillis = getValue(before, Counter.TIME_MILLIS);
      long afterMillis = getValue(after, Counter.TIME_MILLIS);
      if (afterMillis <= timeMillis) {
        before = after;
      } else if (beforeMillis <= timeMillis) {
        double fraction = (double) (timeMillis - beforeMillis) / (afterMillis - beforeMillis);
        return getValue(before, counter) * (1 - fraction) + getValue(after, counter) * fraction;
      }
    }
    return getValue(before, counter);
  }

  private static long getValue(Map<Counter, Long> sample, Counter counter) {
    return sample.getOrDefault(counter, 0L);
  }
}
