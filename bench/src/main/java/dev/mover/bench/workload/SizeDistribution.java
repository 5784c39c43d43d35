package dev.mover.bench.workload;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonCreator;
import dev.mover.runtime.text.Sizes;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** Sizes given at quantiles, and interpolated geometrically between them. */
public final class SizeDistribution {
  private final NavigableMap<Double, Long> bytesByQuantile = new TreeMap<>();

  /** Parses a table such as {@code {"0": "1KiB", "0.9": "1MiB", "1": "1GiB"}}. */
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public SizeDistribution(Map<Double, String> table) {
    table.forEach((quantile, size) -> bytesByQuantile.put(quantile, Sizes.parse(size)));
    checkArgument(
        !table.isEmpty() && bytesByQuantile.firstKey() == 0 && bytesByQuantile.lastKey() == 1,
        "quantiles must start at 0 and end at 1, but are %s",
        table.keySet());
    long previousBytes = 1;
    for (long sizeBytes : bytesByQuantile.values()) {
      checkArgument(
          sizeBytes >= previousBytes,
          "sizes must be positive and must not decrease, but are %s",
          table);
      previousBytes = sizeBytes;
    }
  }

  /** Returns the size at {@code quantile}, which is in [0, 1]. */
  public long getSizeBytes(double quantile) {
    Map.Entry<Double, Long> lower = Objects.requireNonNull(bytesByQuantile.floorEntry(quantile));
    Map.Entry<Double, Long> upper = bytesByQuantile.higherEntry(quantile);
    if (upper == null) {
      return lower.getValue();
    }
    double fraction = (quantile - lower.getKey()) / (upper.getKey() - lower.getKey());
    return Math.round(
        lower.getValue() * Math.pow((double) upper.getValue() / lower.getValue(), fraction));
  }
}
