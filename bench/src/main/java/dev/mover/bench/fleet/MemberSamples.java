package dev.mover.bench.fleet;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.ToLongFunction;

/** The counters of one source member over time, in ascending order of time. */
record MemberSamples(List<Sample> samples) {
  /** One line of a samples file. {@code copyCount} includes copies that await unlinking. */
  record Sample(long timeMillis, long sentBytes, long cpuMillis, long copyCount) {}

  static MemberSamples readFile(Path file) throws IOException {
    List<Sample> samples = new ArrayList<>();
    for (String line : Files.readAllLines(file)) {
      if (!line.matches("\\d+( \\d+){3}")) {
        throw new IOException(file + ": expected four integers, but found '" + line + "'");
      }
      List<Long> fields = Splitter.on(' ').splitToStream(line).map(Long::valueOf).toList();
      samples.add(new Sample(fields.get(0), fields.get(1), fields.get(2), fields.get(3)));
    }
    if (samples.isEmpty()) {
      throw new IOException(file + " has no samples");
    }
    return new MemberSamples(samples);
  }

  /** Returns the time from which no sample has a copy. */
  OptionalLong findEmptyMillis() {
    return samples.reversed().stream()
        .takeWhile(sample -> sample.copyCount() == 0)
        .mapToLong(Sample::timeMillis)
        .min();
  }

  /** Returns the growth of {@code counter} per second between two times. */
  double computeRate(ToLongFunction<Sample> counter, long startMillis, long endMillis) {
    return (interpolateCounter(counter, endMillis) - interpolateCounter(counter, startMillis))
        * 1000
        / Math.max(1, endMillis - startMillis);
  }

  private double interpolateCounter(ToLongFunction<Sample> counter, long timeMillis) {
    Sample before = samples.getFirst();
    for (Sample after : samples) {
      if (after.timeMillis() > timeMillis && before.timeMillis() <= timeMillis) {
        double fraction =
            (double) (timeMillis - before.timeMillis())
                / (after.timeMillis() - before.timeMillis());
        return counter.applyAsLong(before) * (1 - fraction) + counter.applyAsLong(after) * fraction;
      }
      if (after.timeMillis() <= timeMillis) {
        before = after;
      }
    }
    return counter.applyAsLong(before);
  }
}
