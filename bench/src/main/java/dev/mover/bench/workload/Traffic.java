package dev.mover.bench.workload;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The traffic section of a workload file. Rates are per second. */
public record Traffic(
    double pushRate,
    SizeDistribution pushSize,
    double sourceFraction,
    double zipfExponent,
    int hotSetShiftSeconds,
    double listingsPerPush,
    double fetchesPerPush,
    double clonesPerPush,
    @Nullable BusyRepositories busyRepositories,
    int gitClientCount,
    int writtenVolumeCount,
    double volumeWriteRate,
    double volumeReadRate,
    int probeCount,
    int warmupSeconds,
    int referenceSeconds) {
  private static final long MAX_PUSH_BYTES = 64 << 20;

  /** The additional, constant traffic of each repository in a group of the source. */
  public record BusyRepositories(
      String group, double pushRate, double fetchRate, double cloneRate) {
    public BusyRepositories {
      checkArgument(
          group != null && pushRate >= 0 && fetchRate >= 0 && cloneRate >= 0,
          "busyRepositories requires a group, and rates that are not negative");
    }
  }

  public Traffic {
    checkArgument(
        pushSize != null && pushSize.getSizeBytes(1) <= MAX_PUSH_BYTES,
        "pushSize is required and must not exceed 64MiB");
    checkArgument(
        sourceFraction >= 0 && sourceFraction <= 1,
        "sourceFraction must be in [0, 1], but is %s",
        sourceFraction);
    Map.<String, Number>of(
            "hotSetShiftSeconds", hotSetShiftSeconds, "referenceSeconds", referenceSeconds)
        .forEach(
            (name, value) ->
                checkArgument(
                    value.doubleValue() > 0, "%s must be positive, but is %s", name, value));
    Map.<String, Number>ofEntries(
            Map.entry("pushRate", pushRate),
            Map.entry("zipfExponent", zipfExponent),
            Map.entry("listingsPerPush", listingsPerPush),
            Map.entry("fetchesPerPush", fetchesPerPush),
            Map.entry("clonesPerPush", clonesPerPush),
            Map.entry("gitClientCount", gitClientCount),
            Map.entry("writtenVolumeCount", writtenVolumeCount),
            Map.entry("volumeWriteRate", volumeWriteRate),
            Map.entry("volumeReadRate", volumeReadRate),
            Map.entry("probeCount", probeCount),
            Map.entry("warmupSeconds", warmupSeconds))
        .forEach(
            (name, value) ->
                checkArgument(
                    value.doubleValue() >= 0, "%s must not be negative, but is %s", name, value));
  }

  public Traffic withPushesOnly() {
    return new Traffic(
        pushRate,
        pushSize,
        sourceFraction,
        zipfExponent,
        hotSetShiftSeconds,
        /* listingsPerPush= */ 0,
        /* fetchesPerPush= */ 0,
        /* clonesPerPush= */ 0,
        /* busyRepositories= */ null,
        /* gitClientCount= */ 0,
        /* writtenVolumeCount= */ 0,
        /* volumeWriteRate= */ 0,
        /* volumeReadRate= */ 0,
        /* probeCount= */ 0,
        warmupSeconds,
        referenceSeconds);
  }
}
