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

/** Returns null unless two recent samples have the drain's progress. */
export function computeThroughput(samples, drain) {
  const recent = splitAtGaps(samples.slice(-RATE_SAMPLE_COUNT)).at(-1);
  // Without a coordinator's report, the bytes of the active moves are missing.
  const first = recent.find((sample) => {
    const status = findDrain(sample, drain);
    return status && !sample.isDelayed && !(status.activeCount > 0 && status.activeBytes === 0);
  });
  if (!first || first === samples.at(-1) || samples.at(-1).isDelayed) {
    return null;
  }
  const earlierSamples = samples.slice(0, samples.indexOf(first) + 1);
  const increase = computeCopiedBytes(samples, drain) - computeCopiedBytes(earlierSamples, drain);
  return (1000 * increase) / (samples.at(-1).timeMillis - first.timeMillis);
}

/** Returns the highest reported value, because a coordinator's restart only hides progress. */
export function computeCopiedBytes(samples, drain) {
  const statuses = samples.map((sample) => findDrain(sample, drain)).filter(Boolean);
  return Math.max(...statuses.map((status) => status.movedBytes + status.activeBytes));
}

function findDrain(sample, { namespace, startedAtMillis }) {
  return sample.drains.find(
    (drain) => drain.namespace === namespace && drain.startedAtMillis === startedAtMillis,
  );
}
