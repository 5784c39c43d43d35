package dev.mover.bench.drain;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Cutover delays; percentiles are over the probed moves, by nearest rank.
 *
 * @param slowestWriteMillis the slowest probe write at any stage of any move
 * @param throttledMoveCount moves that were observed with a limit on their writers
 */
public record CutoverResult(
    int probedMoveCount,
    double p50Millis,
    double p99Millis,
    double maxMillis,
    Map<String, Double> maxMillisByGroup,
    double slowestWriteMillis,
    int throttledMoveCount) {
  /** The cutover delay of one move. */
  record Sample(String group, double delayMillis) {}

  /** Combines the probes of all {@code shards}, which observed the same moves. */
  public static CutoverResult mergeShards(List<ShardDrainLoad.Result> shards) {
    return fromSamples(
        shards.stream()
            .flatMap(shard -> shard.cutoverDelaysMillis().stream())
            .map(delayMillis -> new Sample("all", delayMillis))
            .toList(),
        shards.stream().mapToDouble(shard -> shard.cutover().slowestWriteMillis()).max().orElse(0),
        shards.stream().mapToInt(shard -> shard.cutover().throttledMoveCount()).max().orElse(0));
  }

  static CutoverResult fromSamples(
      Collection<Sample> samples, double slowestWriteMillis, int throttledMoveCount) {
    double[] delays = samples.stream().mapToDouble(Sample::delayMillis).sorted().toArray();
    return new CutoverResult(
        delays.length,
        getPercentile(delays, 50),
        getPercentile(delays, 99),
        getPercentile(delays, 100),
        samples.stream()
            .collect(Collectors.toMap(Sample::group, Sample::delayMillis, Math::max, TreeMap::new)),
        slowestWriteMillis,
        throttledMoveCount);
  }

  private static double getPercentile(double[] sortedValues, int percentile) {
    return sortedValues.length == 0
        ? 0
        : sortedValues[Math.ceilDiv(sortedValues.length * percentile, 100) - 1];
  }
}
