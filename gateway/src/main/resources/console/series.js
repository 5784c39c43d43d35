// Rates and quantiles from the samples that this page has taken, oldest first. A sample is
// `{timeMillis, drains, pushBuckets}`.

const RATE_SAMPLE_COUNT = 5;
const PUSH_BUCKET =
  /^mover_write_duration_seconds_bucket\{kind="repository",.*le="([^"]+)"\} (\S+)$/gm;

/** Returns cumulative push counts by upper bound in milliseconds, summed over all outcomes. */
export function parsePushBuckets(metricsText) {
  const buckets = new Map();
  for (const [, bound, count] of metricsText.matchAll(PUSH_BUCKET)) {
    const boundMillis = bound === "+Inf" ? Infinity : Number(bound) * 1000;
    buckets.set(boundMillis, (buckets.get(boundMillis) ?? 0) + Number(count));
  }
  return buckets;
}

/** Returns one point for each interval in which a push finished. */
export function computeLatencies(samples, quantile) {
  return samples.slice(1).flatMap(({ timeMillis, pushBuckets }, index) => {
    const value = computeQuantile(samples[index].pushBuckets, pushBuckets, quantile);
    return value === null ? [] : [{ timeMillis, value }];
  });
}

/** Interpolates linearly within a bucket. Returns null if the count has not increased. */
function computeQuantile(before, after, quantile) {
  const rank = quantile * (after.get(Infinity) - before.get(Infinity));
  let lower = { bound: 0, count: 0 };
  for (const [bound, total] of rank > 0 ? after : []) {
    const count = total - before.get(bound);
    if (count >= rank) {
      const width = bound === Infinity ? 0 : bound - lower.bound;
      return lower.bound + (width * (rank - lower.count)) / (count - lower.count);
    }
    lower = { bound, count };
  }
  return null;
}

/** Returns the bytes per second of all running drains at each sample. */
export function computeThroughputs(samples) {
  return samples.flatMap(({ timeMillis, drains }, index) => {
    const rates = drains
      .filter((drain) => drain.state === "RUNNING")
      .map((drain) => computeThroughput(samples.slice(0, index + 1), drain))
      .filter((rate) => rate !== null);
    return rates.length ? [{ timeMillis, value: rates.reduce((sum, rate) => sum + rate) }] : [];
  });
}

export function computeThroughput(samples, drain) {
  const getBytes = (status) => status.movedBytes + status.activeBytes;
  return computeRate(samples.slice(-RATE_SAMPLE_COUNT), drain, getBytes);
}

/** Returns the increase per second, or null if fewer than two samples have the drain. */
function computeRate(samples, drain, getValue) {
  const isSameDrain = (other) =>
    other.namespace === drain.namespace && other.startedAtMillis === drain.startedAtMillis;
  const first = samples.find((sample) => sample.drains.some(isSameDrain));
  const elapsedMillis = samples.at(-1).timeMillis - first.timeMillis;
  const increase = Math.max(0, getValue(drain) - getValue(first.drains.find(isSameDrain)));
  return elapsedMillis > 0 ? (1000 * increase) / elapsedMillis : null;
}
