package dev.mover.runtime.background;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.runtime.background.RateController.Resource;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Controllers send into a simulated FIFO link, and learn its delay 10 ms late. */
class RateControllerTest {
  private static final long STEP_NANOS = 1_000_000;
  private static final int FEEDBACK_STEP_COUNT = 10;
  private static final int PROBE_STEP_COUNT = 4;

  private record Result(double utilization, double maxDelayMillis, double queuedFraction) {}

  private final Deque<Long> feedbackNanos = new ArrayDeque<>();
  private long nowNanos;
  private double queuedBytes;
  private final Random random = new Random(1);
  private final Map<RateController, Long> grantedBytes = new HashMap<>();
  private double meanNoiseNanos;
  private boolean keepsHeadroom;
  private long extraDelayNanos;

  @Test
  void varyingRunQueueDelayReducesTheProcessorRate() {
    RateController controller =
        new RateController(Duration.ofMillis(2), 8_000_000_000L, Resource.PROCESSORS, 0);
    double rate = 0;
    for (long index = 0; index < 500; index++) {
      controller.recordDelay(index % 2 == 0 ? 4_000_000 : 16_000_000, index * 10_000_000);
      rate = controller.updateRate((long) (rate / 100), index * 10_000_000);
    }

    assertThat(rate).isEqualTo(2e9);
  }

  @Test
  void processorRateThatIsHalfUsedDoesNotRise() {
    RateController controller =
        new RateController(Duration.ofMillis(2), 8_000_000_000L, Resource.PROCESSORS, 0);

    for (long index = 0; index < 500; index++) {
      assertThat(controller.updateRate(40_000_000, index * 10_000_000)).isEqualTo(8e9);
    }
  }

  @Test
  void findsTheCapacityOfAnyLink() {
    for (double capacity : new double[] {12e6, 50e6, 1.25e9}) {
      List<RateController> controllers = createControllers(1);
      runLink(controllers, capacity, 0, 3);
      Result result = runLink(controllers, capacity, 0, 5);
      assertThat(result.utilization()).as("at %s B/s", capacity).isGreaterThan(0.95);
      assertThat(result.maxDelayMillis()).as("at %s B/s", capacity).isLessThan(2);
    }
  }

  @Test
  void noiseAboveTheTargetDoesNotSlowTheWork() {
    meanNoiseNanos = 6e6;
    List<RateController> controllers = createControllers(1);
    runLink(controllers, 125e6, 0, 3);
    Result result = runLink(controllers, 125e6, 0, 10);
    assertThat(result.utilization()).isGreaterThan(0.95);
    assertThat(result.maxDelayMillis()).isLessThan(12);
  }

  @Test
  void yieldsToClientsAndTakesTheCapacityBack() {
    List<RateController> controllers = createControllers(1);
    runLink(controllers, 100e6, 0, 3);
    runLink(controllers, 100e6, 70e6, 2);
    assertThat(runLink(controllers, 100e6, 70e6, 2).maxDelayMillis()).isLessThan(2);
    runLink(controllers, 100e6, 0, 2);
    assertThat(runLink(controllers, 100e6, 0, 2).utilization()).isGreaterThan(0.95);
  }

  @Test
  void severalNodesShareOneResource() {
    List<RateController> controllers = createControllers(9);
    runLink(controllers, 1e9, 0, 3);
    Result result = runLink(controllers, 1e9, 0, 5);
    assertThat(result.utilization()).isGreaterThan(0.95);
    assertThat(result.maxDelayMillis()).isLessThan(2);
  }

  @Test
  void headroomLeavesTheLinkWithoutAQueueMostOfTheTime() {
    keepsHeadroom = true;
    for (double capacity : new double[] {12e6, 50e6, 1.25e9}) {
      List<RateController> controllers = createControllers(1);
      runLink(controllers, capacity, 0, 10);
      Result result = runLink(controllers, capacity, 0, 30);
      assertThat(result.utilization()).as("at %s B/s", capacity).isBetween(0.88, 0.95);
      assertThat(result.queuedFraction()).as("at %s B/s", capacity).isLessThan(0.1);
    }
  }

  @Test
  void headroomSurvivesNoiseAndFollowsTheClients() {
    keepsHeadroom = true;
    meanNoiseNanos = 6e6;
    List<RateController> controllers = createControllers(1);
    runLink(controllers, 125e6, 0, 5);
    assertThat(runLink(controllers, 125e6, 0, 20).utilization()).isGreaterThan(0.88);

    meanNoiseNanos = 0;
    runLink(controllers, 125e6, 90e6, 2);
    assertThat(runLink(controllers, 125e6, 90e6, 20).maxDelayMillis()).isLessThan(4);
    runLink(controllers, 125e6, 0, 12);
    assertThat(runLink(controllers, 125e6, 0, 10).utilization()).isGreaterThan(0.88);
  }

  @Test
  void delayBelowTheTargetThatTheRateDoesNotCauseDoesNotHoldItDown() {
    keepsHeadroom = true;
    extraDelayNanos = 600_000;
    List<RateController> controllers = createControllers(1);
    runLink(controllers, 125e6, 0, 40);
    assertThat(runLink(controllers, 125e6, 0, 20).utilization()).isGreaterThan(0.88);
  }

  @Test
  void rateDoesNotRiseWhileTheProbesAreUnanswered() {
    RateController controller = createControllers(1).getFirst();
    double rate = controller.updateRate(0, nowNanos);
    for (int step = 0; step < 1000; step++) {
      controller.suspendGrowth(nowNanos);
      assertThat(controller.updateRate(20_000, nowNanos += STEP_NANOS)).isEqualTo(rate);
    }
    controller.recordDelay(0, nowNanos);
    assertThat(controller.updateRate(20_000, nowNanos += STEP_NANOS)).isGreaterThan(rate);
  }

  @Test
  void rateDoesNotRiseWhileItIsUnused() {
    RateController controller = createControllers(1).getFirst();
    for (int step = 0; step < 10_000; step++) {
      assertThat(controller.updateRate(1000, nowNanos += STEP_NANOS)).isEqualTo(16 << 20);
    }
  }

  @Test
  void baseDelayForgetsLatencyThatNoLongerOccurs() {
    BaseDelay base = new BaseDelay(1000, 0);
    assertThat(base.addSample(5000, 1)).isEqualTo(4000);
    assertThat(base.addSample(5000, PacedQueue.PAUSE_PERIOD_NANOS)).isEqualTo(4000);
    assertThat(base.addSample(5000, 2 * PacedQueue.PAUSE_PERIOD_NANOS)).isZero();
  }

  private List<RateController> createControllers(int count) {
    queuedBytes = 0;
    feedbackNanos.clear();
    return Stream.generate(
            () ->
                new RateController(
                    Duration.ofMillis(1),
                    16 << 20,
                    keepsHeadroom ? Resource.UPLINK : Resource.DISK,
                    nowNanos))
        .limit(count)
        .toList();
  }

  private Result runLink(
      List<RateController> controllers, double capacity, double clientBytesPerSecond, int seconds) {
    double sentBytes = 0;
    double maxDelayMillis = 0;
    int queuedStepCount = 0;
    for (int step = 0; step < seconds * 1000; step++) {
      nowNanos += STEP_NANOS;
      long delayNanos = feedbackNanos.size() < FEEDBACK_STEP_COUNT ? 0 : feedbackNanos.remove();
      queuedBytes += clientBytesPerSecond / 1000;
      for (RateController controller : controllers) {
        if (step % PROBE_STEP_COUNT == 0) {
          long noiseNanos = (long) (random.nextExponential() * meanNoiseNanos);
          controller.recordDelay(delayNanos + noiseNanos + extraDelayNanos, nowNanos);
        }
        double rate = controller.updateRate(grantedBytes.getOrDefault(controller, 0L), nowNanos);
        grantedBytes.put(controller, (long) rate / 1000);
        queuedBytes += rate / 1000;
      }
      double stepBytes = Math.min(queuedBytes, capacity / 1000);
      queuedBytes -= stepBytes;
      sentBytes += stepBytes;
      queuedStepCount += queuedBytes > 0 ? 1 : 0;
      feedbackNanos.add((long) (queuedBytes / capacity * 1e9));
      maxDelayMillis = Math.max(maxDelayMillis, queuedBytes / capacity * 1000);
    }
    return new Result(
        sentBytes / seconds / capacity, maxDelayMillis, queuedStepCount / (seconds * 1000.0));
  }
}
