// Rates and quantiles from the samples that this page has taken, oldest first. A sample is
// `{timeMillis, drains}` or `{timeMillis, pushBuckets}`.

const RATE_SAMPLE_COUNT = 5;
const MAX_SAMPLE_INTERVAL_MILLIS = 4000;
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

function isGap(earlier, later) {
  return later.timeMillis - earlier.timeMillis > MAX_SAMPLE_INTERVAL_MILLIS;
}

/** Returns the runs of points or samples without a null value or a missed sample between them. */
export function splitAtGaps(points) {
  const segments = [];
  points.forEach((point, index) => {
    const previous = points[index - 1];
    if (point.value === null) {
      return;
    }
    if (!previous || previous.value === null || isGap(previous, point)) {
      segments.push([]);
    }
    segments.at(-1).push(point);
  });
  return segments;
}

/** Returns one point for each interval. Its value is null if no push finished, or after a gap. */
export function computeLatencies(samples, quantile) {
  return samples.slice(1).map((sample, index) => ({
    timeMillis: sample.timeMillis,
    value: isGap(samples[index], sample)
      ? null
      : computeQuantile(samples[index].pushBuckets, sample.pushBuckets, quantile),
  }));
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
  return samples.map(({ timeMillis, drains }, index) => {
    const rates = drains
      .filter((drain) => drain.state === "RUNNING")
      .map((drain) => computeThroughput(samples.slice(0, index + 1), drain))
      .filter((rate) => rate !== null);
    return { timeMillis, value: rates.length ? rates.reduce((sum, rate) => sum + rate) : null };
  });
}

export function computeThroughput(samples, drain) {
  const getBytes = (status) => status.movedBytes + status.activeBytes;
  return computeRate(splitAtGaps(samples.slice(-RATE_SAMPLE_COUNT)).at(-1), drain, getBytes);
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
