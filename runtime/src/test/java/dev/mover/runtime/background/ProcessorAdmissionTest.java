package dev.mover.runtime.background;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Rates are in parts of the host's processors, whose number the profile depends on. */
class ProcessorAdmissionTest {
  private static final long STEP_NANOS = 1_000_000;
  private static final double HOST_NANOS_PER_STEP =
      (double) STEP_NANOS * Runtime.getRuntime().availableProcessors();
  private static final double MIN_SHARE =
      ResourceProfile.PROCESSORS.getRates().getFirst().minRate() / 1000 / HOST_NANOS_PER_STEP;

  private final long[] hostTimes = new long[2];
  private final RunQueueDelay delay =
      new RunQueueDelay(totals -> System.arraycopy(hostTimes, 0, totals, 0, 2));
  private final AdmissionController controller =
      new AdmissionController(ResourceProfile.PROCESSORS, delay, 0);
  private long nowNanos;
  private long processCpuNanos;
  private long baseWaitNanos = 50_000;

  ProcessorAdmissionTest() {
    controller.setCounter(totals -> totals[0] = processCpuNanos);
  }

  @Test
  void workUsesWhatTheClientsLeave() {
    runHost(0.3, 0, 10);

    assertThat(runHost(0.3, 0, 20)).isBetween(0.45, Math.max(0.65, MIN_SHARE + 0.01));
  }

  @Test
  void workFallsToItsMinimumBesideOtherProcessesAndRecovers() {
    runHost(0, 1, 10);
    assertThat(runHost(0, 1, 10)).isBetween(0.8 * MIN_SHARE, 1.5 * MIN_SHARE);

    runHost(0, 0, 4);
    assertThat(runHost(0, 0, 5)).isGreaterThan(0.7);
  }

  @Test
  void stolenTimeOnAMostlyIdleHostDoesNotSlowTheWork() {
    baseWaitNanos = 1_500_000;
    runHost(0.1, 0, 10);

    assertThat(runHost(0.1, 0, 20)).isGreaterThan(0.55);
  }

  /** Returns the share of background work. The run queue forms above a utilization of 90%. */
  private double runHost(double clientShare, double otherProcessShare, int seconds) {
    long sliceNanos = (long) (HOST_NANOS_PER_STEP / 10);
    double utilization = 0;
    double shareSum = 0;
    for (int step = 0; step < seconds * 1000; step++) {
      nowNanos += STEP_NANOS;
      controller.advanceTime(nowNanos, /* hadWaiters= */ true);
      double share = 0;
      while (controller.tryAdmit(Work.createCharge(sliceNanos)) == 0) {
        share += 0.1;
      }
      shareSum += share;
      processCpuNanos += (long) ((share + clientShare) * HOST_NANOS_PER_STEP);
      utilization += (share + clientShare + otherProcessShare - utilization) / 30;
      delay.addSample(new ThreadTimes(0, utilization > 0.9 ? 3_000_000 : baseWaitNanos, 1, ""));
      hostTimes[0] += (long) (1000 * Math.max(0, 1 - utilization));
      hostTimes[1] += 1000;
    }
    return shareSum / (seconds * 1000);
  }
}
