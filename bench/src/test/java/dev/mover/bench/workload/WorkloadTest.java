package dev.mover.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WorkloadTest {
  private static final Path WORKLOADS = Path.of("workloads");
  @TempDir Path directory;

  @Test
  void everyWorkloadFileIsBundled() throws IOException {
    try (Stream<Path> files = Files.list(WORKLOADS)) {
      assertThat(files.toList())
          .isNotEmpty()
          .allSatisfy(
              file ->
                  assertThat(Workload.load(file.getFileName().toString().replace(".json", "")))
                      .usingRecursiveComparison()
                      .isEqualTo(Workload.load(file.toString())));
    }
  }

  @Test
  void errorsNameTheField() throws IOException {
    assertRejected("\"formatVersion\": 1", "\"formatVersion\": 2", "formatVersion is 2");
    assertRejected("\"pushRate\"", "\"pushrate\": 1, \"pushRate\"", "unknown field 'pushrate'");
    assertRejected("\"probeCount\": ", "\"probeCount\": -", "probeCount must not be negative");
    assertRejected("\"seed\"", "\"sourceCount\": 2, \"seed\"", "sourceCount must be below");
    assertRejected(
        "\"pushRate\"",
        "\"busyRepositories\": {\"group\": \"other\"}, \"pushRate\"",
        "busyRepositories.group must name");
    assertRejected("\"0\": \"400B\", ", "", "quantiles must start at 0");
  }

  @Test
  void sizesAreInterpolatedGeometrically() {
    SizeDistribution sizes = new SizeDistribution(Map.of(0.0, "1KiB", 0.5, "4KiB", 1.0, "1MiB"));
    assertThat(DoubleStream.of(0, 0.25, 0.5, 0.75, 1).mapToLong(sizes::getSizeBytes))
        .containsExactly(1024L, 2048L, 4096L, 65_536L, 1_048_576L);
  }

  @Test
  void zipfIsSkewedAndItsHotSetShifts() {
    ZipfSampler<Integer> sampler =
        new ZipfSampler<>(IntStream.range(0, 100).boxed().toList(), 1, 1);
    SplittableRandom random = new SplittableRandom(1);
    Set<Integer> hottestItems = new HashSet<>();
    for (int hotSetIndex = 0; hotSetIndex < 3; hotSetIndex++) {
      Multiset<Integer> counts = HashMultiset.create();
      for (int i = 0; i < 20_000; i++) {
        counts.add(sampler.sampleItem(random, hotSetIndex));
      }
      int hottest = Collections.max(counts.elementSet(), Comparator.comparingInt(counts::count));
      // The reciprocal of the 100th harmonic number is 0.193.
      assertThat(counts.count(hottest) / 20_000.0).isBetween(0.18, 0.205);
      hottestItems.add(hottest);
    }
    assertThat(hottestItems).hasSize(3);
  }

  private void assertRejected(String original, String replacement, String expectedMessage)
      throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("workload.json"),
            Files.readString(WORKLOADS.resolve("smoke.json")).replace(original, replacement));
    assertThatThrownBy(() -> Workload.load(file.toString()))
        .isInstanceOf(IOException.class)
        .hasMessageContaining(expectedMessage);
  }
}
