package dev.mover.runtime.background;

import dev.mover.runtime.background.DimensionLimit.Usage;
import java.time.Duration;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.stream.Stream;

/**
 * Decides when background work may start on one resource. It has no clock and no threads. Not
 * thread-safe.
 *
 * <p>The {@link CapacityEstimator}'s limit applies to what the kernel counts, so background work
 * gets what clients leave, and pays for its writeback and discards when they reach the device.
 * Estimates only spread the work until those counts arrive. As in mClock, a reservation admits some
 * work even if clients use the whole limit, since a drain is what relieves them.
 */
final class AdmissionController {
  private static final double RESERVED_FRACTION = 0.125;
  private static final long COUNTER_INTERVAL_NANOS = Duration.ofMillis(3).toNanos();

  /** Use above the limit is repaid for at most this long. */
  private static final double MAX_DEBT_SECONDS = 0.25;

  private static final double MAX_PENDING_SECONDS = 0.02;

  /** The work in flight is at most what the limit admits in this time. */
  private static final double WINDOW_SECONDS = 0.02;

  private static final int MIN_WINDOW_COUNT = 4;
  private static final int MAX_WINDOW_COUNT = 32;

  /** Each transfer holds a buffer. */
  private static final int MAX_TRANSFER_COUNT = 8;

  /** Older work leaves the window, since it may be waiting for work that the window holds back. */
  private static final long WINDOW_TIMEOUT_NANOS = Duration.ofMillis(500).toNanos();

  /** A slow disk's interval is a multiple of the profile's, so that it has several transfers. */
  private static final int MIN_INTERVAL_TRANSFER_COUNT = 5;

  /** Batched metadata changes share blocks, and cached lookups need no operation. */
  private static final double MIN_METADATA_OPERATIONS = 0.5;

  private static final double EXPECTED_METADATA_OPERATIONS = 8;
  private static final double MAX_SCALE = 32;
  private static final double SCALE_AVERAGE_SECONDS = 0.15;
  private static final double BACKLOG_AVERAGE_SECONDS = 1;

  private static final class Account {
    final TokenBucket counted = new TokenBucket();
    final TokenBucket estimated = new TokenBucket();
    final TokenBucket reserved = new TokenBucket();
    final BurstRate bursts = new BurstRate();
    double intervalCounted;
    double intervalEstimated;
    double intervalExpected;
    double meanCounted;
    double meanEstimated;

    void updateScale(double seconds) {
      double age = seconds / SCALE_AVERAGE_SECONDS;
      meanCounted = Averages.update(meanCounted, intervalCounted / seconds, age);
      meanEstimated = Averages.update(meanEstimated, intervalEstimated / seconds, age);
    }

    /** Returns the total use for each unit of estimated work, which includes that of clients. */
    double getScale() {
      return meanEstimated == 0 ? 1 : Math.clamp(meanCounted / meanEstimated, 1, MAX_SCALE);
    }
  }

  private final ResourceProfile profile;
  private final DelaySignal delaySignal;
  private final CapacityEstimator estimator;
  private final List<Account> accounts;

  /** The work in flight, with the times at which it started. */
  private final IdentityHashMap<Work, Long> window = new IdentityHashMap<>();

  private UsageCounter counter = UsageCounter.NONE;
  private boolean isWindowBinding;
  private long[] totals;
  private long counterNanos;
  private long updateNanos;
  private long intervalStartNanos;
  private int intervalAdmissionCount;
  private long intervalBacklogNanos;
  private double backlogFraction;
  private double delaySeconds;

  AdmissionController(ResourceProfile profile, DelaySignal delaySignal, long nowNanos) {
    this.profile = profile;
    this.delaySignal = delaySignal;
    estimator = new CapacityEstimator(profile);
    accounts = Stream.generate(Account::new).limit(profile.getRates().size()).toList();
    totals = new long[accounts.size()];
    counterNanos = nowNanos;
    updateNanos = nowNanos;
    intervalStartNanos = nowNanos;
    if (accounts.size() > 1) {
      // The first interval's counts outweigh these.
      accounts.get(1).meanCounted = EXPECTED_METADATA_OPERATIONS;
      accounts.get(1).meanEstimated = 1;
    }
    applyLimits();
  }

  void setCounter(UsageCounter newCounter) {
    counter = newCounter;
    counter.readTotals(totals);
  }

  double getLimit(int dimensionIndex) {
    return estimator.getLimit(dimensionIndex);
  }

  boolean isCapacityKnown() {
    return estimator.isCapacityKnown();
  }

  /** Returns the queueing delay of the last interval. */
  double getDelaySeconds() {
    return delaySeconds;
  }

  /** Returns the part of about the last second during which work was waiting. */
  double getBacklogFraction() {
    return backlogFraction;
  }

  /** Precedes other calls. {@code hadWaiters} describes the time since the previous call. */
  void advanceTime(long nowNanos, boolean hadWaiters) {
    long elapsedNanos = nowNanos - updateNanos;
    updateNanos = nowNanos;
    intervalBacklogNanos += hadWaiters ? elapsedNanos : 0;
    for (Account account : accounts) {
      account.estimated.refillBalance(elapsedNanos / 1e9, 0, profile.getBurstSeconds());
      account.reserved.refillBalance(elapsedNanos / 1e9, 0, profile.getBurstSeconds());
    }
    boolean endsInterval = getRemainingIntervalNanos() <= 0;
    // Reading a counter costs more than most of the operations that it meters.
    boolean isLimitRelevant = hadWaiters || estimator.isCapacityKnown() || profile.hasBursts();
    if (endsInterval || (isLimitRelevant && nowNanos - counterNanos >= COUNTER_INTERVAL_NANOS)) {
      chargeCountedUsage();
    }
    if (endsInterval) {
      finishInterval();
    }
  }

  /** Returns 0 if {@code work} is admitted, and otherwise the time until the next attempt. */
  long tryAdmit(Work work) {
    isWindowBinding = work.entersWindow() && isWindowFull(work);
    if (isWindowBinding) {
      return getRemainingIntervalNanos();
    }
    // The window misses writeback and discards, so only a probe shows that they have a queue.
    boolean isStalled =
        delaySignal.getPendingSeconds(updateNanos)
            > MAX_PENDING_SECONDS + 2 * estimator.getToleranceSeconds();
    double sharedSeconds = isStalled ? COUNTER_INTERVAL_NANOS / 1e9 : 0;
    double reservedSeconds = 0;
    for (Account account : accounts) {
      sharedSeconds = Math.max(sharedSeconds, account.estimated.getDebtSeconds());
      sharedSeconds = Math.max(sharedSeconds, getCountedDebtSeconds(account));
      reservedSeconds = Math.max(reservedSeconds, account.reserved.getDebtSeconds());
    }
    long waitNanos = (long) (Math.min(sharedSeconds, reservedSeconds) * 1e9);
    if (waitNanos > 0) {
      return Math.min(waitNanos, getRemainingIntervalNanos());
    }
    chargeEstimate(work);
    if (work.entersWindow()) {
      window.put(work, updateNanos);
    }
    return 0;
  }

  /** Removes {@code work} from the window, and returns whether the window is holding work back. */
  boolean finishWork(Work work) {
    return window.remove(work) != null && isWindowBinding;
  }

  private long getRemainingIntervalNanos() {
    double transferNanos = 1e9 * profile.getMaxTransferBytes() / getLimit(0);
    long factor =
        (long) Math.ceil(MIN_INTERVAL_TRANSFER_COUNT * transferNanos / profile.getIntervalNanos());
    return intervalStartNanos + Math.clamp(factor, 1, 4) * profile.getIntervalNanos() - updateNanos;
  }

  /** A debt lasts at least until the counter is read again. */
  private double getCountedDebtSeconds(Account account) {
    double debtSeconds = account.counted.getDebtSeconds();
    return debtSeconds == 0
        ? 0
        : Math.max(debtSeconds, COUNTER_INTERVAL_NANOS / 1e9) - (updateNanos - counterNanos) / 1e9;
  }

  private boolean isWindowFull(Work work) {
    window.values().removeIf(startNanos -> updateNanos - startNanos > WINDOW_TIMEOUT_NANOS);
    if (window.size() < MIN_WINDOW_COUNT) {
      return false;
    }
    long amount = work.amount();
    int transferCount = 0;
    for (Work each : window.keySet()) {
      amount += each.amount();
      transferCount += each.isMetadata() ? 0 : 1;
    }
    // A thread waits for one operation at a time, however many its work needs.
    return window.size() >= Math.min(getLimit(1) * WINDOW_SECONDS, MAX_WINDOW_COUNT)
        || (!work.isMetadata()
            && (transferCount >= MAX_TRANSFER_COUNT || amount > getLimit(0) * WINDOW_SECONDS));
  }

  private void chargeEstimate(Work work) {
    intervalAdmissionCount++;
    for (int index = 0; index < accounts.size(); index++) {
      Account account = accounts.get(index);
      double cost = estimateCost(work, index, MIN_METADATA_OPERATIONS);
      account.intervalEstimated += cost;
      account.estimated.addCharge(cost);
      // Work beyond the reservation does not use up that of the future.
      double expectedCost = estimateCost(work, index, EXPECTED_METADATA_OPERATIONS);
      account.intervalExpected += expectedCost;
      double debtSeconds = account.reserved.getDebtSeconds();
      account.reserved.addCharge(expectedCost);
      account.reserved.limitDebt(Math.max(debtSeconds, expectedCost / getReservedRate(index)));
    }
  }

  private static double estimateCost(Work work, int dimensionIndex, double metadataOperations) {
    if (dimensionIndex == 0) {
      return (double) work.amount();
    }
    return work.isMetadata() ? metadataOperations : 1;
  }

  private void chargeCountedUsage() {
    long[] previousTotals = totals;
    totals = Arrays.copyOf(totals, totals.length);
    counter.readTotals(totals);
    for (int index = 0; index < accounts.size(); index++) {
      Account account = accounts.get(index);
      double usage = (double) Math.max(0, totals[index] - previousTotals[index]);
      account.intervalCounted += usage;
      if (profile.hasBursts()) {
        account.bursts.recordUsage(usage, (updateNanos - counterNanos) / 1e9);
      }
      account.counted.refillBalance(
          (updateNanos - counterNanos) / 1e9, usage, profile.getCountedBurstSeconds());
      account.counted.limitDebt(MAX_DEBT_SECONDS);
    }
    counterNanos = updateNanos;
  }

  private void finishInterval() {
    double seconds = (updateNanos - intervalStartNanos) / 1e9;
    double intervalBacklogFraction = intervalBacklogNanos / 1e9 / seconds;
    backlogFraction =
        Averages.update(
            backlogFraction, intervalBacklogFraction, seconds / BACKLOG_AVERAGE_SECONDS);
    delaySignal
        .finishInterval(seconds, updateNanos)
        .ifPresent(delay -> updateLimits(seconds, delay, intervalBacklogFraction > 0.5));
    for (Account account : accounts) {
      account.intervalCounted = 0;
      account.intervalEstimated = 0;
      account.intervalExpected = 0;
    }
    intervalStartNanos = updateNanos;
    intervalAdmissionCount = 0;
    intervalBacklogNanos = 0;
  }

  private void updateLimits(double seconds, DelaySignal.Delay delay, boolean isBacklogged) {
    delaySeconds = delay.queueSeconds();
    if (intervalAdmissionCount == 0 && !isBacklogged) {
      estimator.recordIdleInterval(seconds);
      return;
    }
    double excessSeconds = delay.queueSeconds() - delay.targetSeconds();
    List<Usage> usages =
        accounts.stream()
            .map(
                account ->
                    new Usage(
                        computeThroughput(account, seconds, delay),
                        Math.min(
                            1, account.intervalExpected / Math.max(1, account.intervalCounted)),
                        account.bursts.getRate()))
            .toList();
    if (!estimator.isDraining()) {
      accounts.forEach(account -> account.updateScale(seconds));
    }
    boolean hasQueue = estimator.recordInterval(seconds, usages, excessSeconds, isBacklogged);
    applyLimits();
    if (hasQueue) {
      // The queue shrinks only by the part of the throughput that pauses.
      double share = usages.stream().mapToDouble(Usage::backgroundShare).max().orElseThrow();
      double drainSeconds =
          Math.min(delay.queueSeconds() / Math.max(share, RESERVED_FRACTION), MAX_DEBT_SECONDS);
      for (Account account : accounts) {
        account.estimated.imposeDebt(drainSeconds);
        account.reserved.imposeDebt(drainSeconds);
      }
    }
  }

  private double computeThroughput(Account account, double seconds, DelaySignal.Delay delay) {
    boolean hasCounter = Arrays.stream(totals).anyMatch(total -> total > 0);
    double usage = hasCounter ? account.intervalCounted : account.intervalEstimated;
    if (delay.queueSeconds() <= delay.targetSeconds()) {
      // Where a cache has served the work, only its estimate shows that the limit is in use.
      boolean isCached = usage < account.intervalEstimated / 4;
      return (isCached ? account.intervalEstimated : usage) / seconds;
    }
    // A counter that keeps up with the limit may precede the queue, and then includes its growth.
    boolean precedesQueue = usage > 0.97 * account.counted.getRate() * seconds;
    return usage / (seconds + (precedesQueue ? delay.growthSeconds() : 0));
  }

  private void applyLimits() {
    for (int index = 0; index < accounts.size(); index++) {
      Account account = accounts.get(index);
      account.counted.setRate(getLimit(index));
      account.estimated.setRate(getLimit(index) / account.getScale());
      account.reserved.setRate(getReservedRate(index));
    }
  }

  private double getReservedRate(int dimensionIndex) {
    return Math.max(
        RESERVED_FRACTION * getLimit(dimensionIndex),
        profile.getRates().get(dimensionIndex).minRate());
  }
}
