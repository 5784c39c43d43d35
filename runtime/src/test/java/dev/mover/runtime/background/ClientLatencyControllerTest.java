package dev.mover.runtime.background;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.math.Quantiles;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Unlimited background work and clients' commits share a simulated bottleneck. */
final class ClientLatencyControllerTest {
  private static final double MIB = 1 << 20;
  private static final long INTERVAL_NANOS = ClientLatencyController.INTERVAL.toNanos();
  private static final int INTERVALS_PER_SECOND = 10;

  private record Result(double meanRate, double p99Millis) {}

  private final ClientLatencyController controller = new ClientLatencyController(0);
  private final Random random = new Random(1);
  private long nowNanos;
  private int commitsPerInterval = 20;

  /** The rate that other limits permit. */
  private double demand;

  /** Work above this rate builds a queue in front of the commits. */
  private double capacity = Double.POSITIVE_INFINITY;

  /** The mean of a delay that varies from interval to interval, whatever the rate. */
  private double meanNoiseMillis;

  private double constantDelayMillis;
  private double rate;
  private double queueMillis;

  @ParameterizedTest
  @ValueSource(doubles = {40 * MIB, 300 * MIB, 2000 * MIB})
  void workUsesMostOfABottleneckThatOnlyTheClientsSee(double bottleneckRate) {
    Result before = runFor(10);
    capacity = bottleneckRate;
    demand = 2 * capacity;
    runFor(10);

    Result result = runFor(120);

    assertThat(result.meanRate()).isGreaterThan(0.7 * capacity);
    assertThat(result.p99Millis()).isLessThan(2 * before.p99Millis() + 10);
  }

  @Test
  void harmlessWorkReachesItsDemandWithinTwoSeconds() {
    runFor(10);
    demand = 1000 * MIB;
    runFor(2);

    assertThat(runFor(30).meanRate()).isGreaterThan(0.99 * demand);
  }

  @ParameterizedTest
  @ValueSource(doubles = {5, 50})
  void noiseThatPrecedesTheWorkDoesNotSlowIt(double noiseMillis) {
    meanNoiseMillis = noiseMillis;
    runFor(20);
    demand = 100 * MIB;

    assertThat(runFor(120).meanRate()).isGreaterThan(0.95 * demand);
  }

  @ParameterizedTest
  @ValueSource(doubles = {5, 50})
  void noiseThatBeginsDuringTheWorkSlowsItLittle(double noiseMillis) {
    runFor(10);
    demand = 100 * MIB;
    runFor(10);
    meanNoiseMillis = noiseMillis;

    assertThat(runFor(120).meanRate()).isGreaterThan(0.75 * demand);
  }

  @Test
  void lastingDelayOfAnotherCauseSlowsTheWorkLittle() {
    runFor(10);
    demand = 100 * MIB;
    runFor(10);
    constantDelayMillis = 80;

    assertThat(runFor(120).meanRate()).isGreaterThan(0.8 * demand);
  }

  @Test
  void toleranceEndsWithTheDelayThatCausedIt() {
    runFor(10);
    double targetSeconds = controller.getTargetSeconds();
    demand = 100 * MIB;
    constantDelayMillis = 80;
    runFor(5);
    assertThat(controller.getTargetSeconds()).isGreaterThan(0.08);

    constantDelayMillis = 0;
    runFor(4);

    assertThat(controller.getTargetSeconds()).isLessThan(1.25 * targetSeconds);
  }

  @Test
  void oneLongStallRaisesTheTargetLittle() {
    runFor(10);
    double targetSeconds = controller.getTargetSeconds();
    demand = 100 * MIB;
    constantDelayMillis = 500;

    runFor(1);

    assertThat(controller.getTargetSeconds()).isLessThan(3 * targetSeconds);
  }

  /** A leader that is elected during a drain has no baseline. */
  @Test
  void distantMembersDoNotSlowTheWorkWithoutABaseline() {
    constantDelayMillis = 25;
    demand = 100 * MIB;

    assertThat(runFor(120).meanRate()).isGreaterThan(0.8 * demand);
  }

  @Test
  void workHasNoLimitWithoutClients() {
    assertThat(controller.recordWorkRate(0, nowNanos)).isInfinite();
    runFor(1);
    assertThat(controller.recordWorkRate(0, nowNanos))
        .isEqualTo(ClientLatencyController.INITIAL_RATE);

    commitsPerInterval = 0;
    runFor(3);

    assertThat(controller.recordWorkRate(0, nowNanos)).isInfinite();
  }

  private Result runFor(int seconds) {
    List<Double> latenciesMillis = new ArrayList<>(List.of(0.0));
    double rateSum = 0;
    for (int index = 0; index < seconds * INTERVALS_PER_SECOND; index++) {
      nowNanos += INTERVAL_NANOS;
      rate = Math.min(demand, demand == 0 ? 0 : controller.recordWorkRate(rate, nowNanos));
      rateSum += rate;
      double utilization = Math.min(rate / capacity, 0.95);
      queueMillis = Math.max(0, queueMillis + 100 * (rate / capacity - 1));
      double delayMillis =
          constantDelayMillis + queueMillis + meanNoiseMillis * random.nextExponential();
      for (int count = 0; count < commitsPerInterval; count++) {
        // As in an M/M/1 queue.
        double millis = 2 + delayMillis + random.nextExponential() * 0.7 / (1 - utilization);
        latenciesMillis.add(millis);
        controller.recordCommit((long) (millis * 1e6), nowNanos + count);
      }
    }
    return new Result(
        rateSum / seconds / INTERVALS_PER_SECOND,
        Quantiles.percentiles().index(99).compute(latenciesMillis));
  }
}
