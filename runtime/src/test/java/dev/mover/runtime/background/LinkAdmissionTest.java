package dev.mover.runtime.background;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.runtime.background.SimulatedResource.Model;
import dev.mover.runtime.background.SimulatedResource.Result;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Nodes send into a simulated FIFO link, and learn its delay from echoes. */
class LinkAdmissionTest {
  private static final long PROBE_INTERVAL_NANOS = 4_000_000;
  private static final int MAX_PROBE_COUNT = 3;

  /** Where the link's queue is. */
  enum Position {
    /** The interface counts the bytes that have left the queue. */
    LOCAL,
    /** It counts those that enter it. */
    REMOTE
  }

  private static final class Node {
    final SimulatedResource link;
    double runQueueSeconds;
    final LinkDelay delay = new LinkDelay(() -> runQueueSeconds);
    final AdmissionController controller;
    double meanNoiseNanos;
    long extraDelayNanos;
    int probeCount;
    long queuedBytes = Long.MAX_VALUE;
    boolean isWaiting = true;

    Node(SimulatedResource link, Position position) {
      this.link = link;
      controller = new AdmissionController(ResourceProfile.UPLINK, delay, link.nowNanos);
      controller.setCounter(
          totals ->
              totals[0] = position == Position.LOCAL ? link.completedBytes : link.submittedBytes);
      link.addStepListener(this::runStep);
    }

    void runStep() {
      if (queuedBytes > 0) {
        controller.advanceTime(link.nowNanos, isWaiting);
      }
      long quantumBytes = Math.clamp((long) (controller.getLimit(0) / 2000), 16 << 10, 256 << 10);
      while (queuedBytes > 0 && controller.tryAdmit(Work.createCharge(quantumBytes)) == 0) {
        queuedBytes -= quantumBytes;
        link.submitRequest(quantumBytes, _ -> {});
      }
      isWaiting = queuedBytes > 0;
      if (link.nowNanos % PROBE_INTERVAL_NANOS != 0) {
        return;
      }
      if (probeCount == MAX_PROBE_COUNT) {
        delay.recordOverdueProbes();
        return;
      }
      probeCount++;
      link.submitRequest(
          100,
          latencyNanos -> {
            probeCount--;
            long noiseNanos = (long) (link.random.nextExponential() * meanNoiseNanos);
            delay.addSample(latencyNanos + noiseNanos + extraDelayNanos);
          });
    }
  }

  @ParameterizedTest
  @EnumSource
  void anyLinkIsFilledWithoutAQueue(Position position) {
    for (double capacity : new double[] {12e6, 50e6, 1.25e9}) {
      SimulatedResource link = createLink(capacity);
      new Node(link, position);
      link.runFor(1);

      Result early = link.runFor(3);
      Result result = link.runFor(30);

      assertThat(early.utilization()).as("at %s B/s", capacity).isGreaterThan(0.9);
      assertThat(result.utilization()).as("at %s B/s", capacity).isBetween(0.92, 0.95);
      // The slowest link needs 1.4 ms for one quantum.
      assertThat(result.clientP90Millis()).as("at %s B/s", capacity).isLessThanOrEqualTo(2.5);
      assertThat(result.clientP99Millis()).as("at %s B/s", capacity).isLessThanOrEqualTo(4);
      assertThat(result.clientMaxMillis()).as("at %s B/s", capacity).isLessThan(7);
    }
  }

  @ParameterizedTest
  @EnumSource
  void noiseFromBusyProcessorsDoesNotSlowTheWork(Position position) {
    SimulatedResource link = createLink(125e6);
    new Node(link, position).meanNoiseNanos = 6e6;
    link.runFor(3);

    Result result = link.runFor(30);

    assertThat(result.utilization()).isGreaterThan(0.93);
    assertThat(result.clientP99Millis()).isLessThan(12);
  }

  /** Such a delay once held a relay on a free link at the minimum rate. */
  @ParameterizedTest
  @EnumSource
  void delayOfEveryProbeThatTheRateDoesNotCauseDoesNotHoldItDown(Position position) {
    SimulatedResource link = createLink(1.25e9);
    Node node = new Node(link, position);
    node.meanNoiseNanos = 2e6;
    link.addStepListener(
        () -> {
          if (link.nowNanos % 200_000_000 == 0) {
            node.extraDelayNanos = (long) (link.random.nextExponential() * 8e6);
          }
        });
    link.runFor(3);

    Result result = link.runFor(30);
    assertThat(result.utilization()).isGreaterThan(0.75);
  }

  @ParameterizedTest
  @EnumSource
  void delayThatTheRunQueueExplainsDoesNotSlowTheStart(Position position) {
    SimulatedResource link = createLink(500e6);
    Node node = new Node(link, position);
    node.runQueueSeconds = 0.003;
    link.addStepListener(
        () -> {
          if (link.nowNanos % 200_000_000 == SimulatedResource.STEP_NANOS) {
            node.extraDelayNanos = 5_000_000 + link.random.nextLong(20_000_000);
          }
        });
    link.runFor(0.5);

    assertThat(link.runFor(2).utilization()).isGreaterThan(0.5);
  }

  @ParameterizedTest
  @EnumSource
  void longConstantDelayStopsTheWorkOnlyBriefly(Position position) {
    SimulatedResource link = createLink(1.25e9);
    Node node = new Node(link, position);
    link.runFor(3);
    node.extraDelayNanos = 40_000_000;
    link.runFor(5);

    assertThat(link.runFor(21).utilization()).isGreaterThan(0.88);
  }

  @ParameterizedTest
  @EnumSource
  void workYieldsAtOnceToClientsAndTakesTheCapacityBack(Position position) {
    SimulatedResource link = createLink(100e6);
    new Node(link, position);
    link.runFor(10);

    link.clientRequestsPerSecond = 70e6 / link.clientRequestBytes;
    assertThat(link.runFor(1).clientP99Millis()).isLessThan(70);
    Result result = link.runFor(20);
    assertThat(result.clientP90Millis()).isLessThanOrEqualTo(1);
    assertThat(result.clientP99Millis()).isLessThan(6);
    link.clientRequestsPerSecond = 0;
    link.runFor(0.5);
    assertThat(link.runFor(2).utilization()).isGreaterThan(0.93);
  }

  @ParameterizedTest
  @EnumSource
  void nodesShareOneLink(Position position) {
    SimulatedResource link = createLink(1e9);
    for (int count = 0; count < 9; count++) {
      new Node(link, position);
    }
    link.runFor(3);

    Result result = link.runFor(30);

    assertThat(result.utilization()).isGreaterThan(0.95);
    assertThat(result.clientP99Millis()).isLessThan(10);
  }

  /** The limit for the namespace's clients may admit less than the link could send. */
  @Test
  void piecesThatLeaveTheLinkPartlyIdleFormNoQueue() {
    for (double piecesPerSecond : new double[] {57, 72}) {
      SimulatedResource link = createLink(125e6);
      link.clientRequestsPerSecond = 25e6 / link.clientRequestBytes;
      Node node = new Node(link, Position.LOCAL);
      node.queuedBytes = 0;
      link.addStepListener(
          () -> {
            if (link.random.nextDouble() < piecesPerSecond * SimulatedResource.STEP_NANOS / 1e9) {
              node.queuedBytes += 1 << 20;
            }
          });
      link.runFor(5);

      Result result = link.runFor(120);

      assertThat(node.queuedBytes).as("at %s pieces/s", piecesPerSecond).isLessThan(32 << 20);
      assertThat(result.clientP90Millis()).as("at %s pieces/s", piecesPerSecond).isLessThan(3);
      assertThat(result.clientP99Millis()).as("at %s pieces/s", piecesPerSecond).isLessThan(5);
    }
  }

  @Test
  void limitDoesNotRiseWhileTheProbesAreUnanswered() {
    SimulatedResource link = createLink(1.25e9);
    Node node = new Node(link, Position.LOCAL);
    double initialLimit = node.controller.getLimit(0);
    node.probeCount = MAX_PROBE_COUNT;
    link.runFor(1);
    assertThat(node.controller.getLimit(0)).isEqualTo(initialLimit);

    node.probeCount = 0;
    link.runFor(0.2);
    assertThat(node.controller.getLimit(0)).isGreaterThan(initialLimit);
  }

  @Test
  void limitDoesNotRiseWhileItIsUnused() {
    AdmissionController controller =
        new AdmissionController(ResourceProfile.UPLINK, new LinkDelay(() -> 0), 0);
    double initialLimit = controller.getLimit(0);
    for (long nowNanos = 0; nowNanos < 10_000_000_000L; nowNanos += 1_000_000) {
      controller.advanceTime(nowNanos, /* hadWaiters= */ false);
      assertThat(controller.tryAdmit(Work.createCharge(1000))).isZero();
    }
    assertThat(controller.getLimit(0)).isEqualTo(initialLimit);
  }

  @Test
  void limitRisesWellAboveATransferThatRarelyWaits() {
    AdmissionController controller =
        new AdmissionController(ResourceProfile.UPLINK, new LinkDelay(() -> 0), 0);
    for (long nowNanos = 0; nowNanos < 2_000_000_000L; nowNanos += 1_000_000) {
      controller.advanceTime(nowNanos, /* hadWaiters= */ false);
      assertThat(controller.tryAdmit(Work.createCharge(8000))).isZero();
    }
    assertThat(controller.getLimit(0)).isGreaterThan(3 * 8e6);
  }

  @Test
  void delayDuringLightUseDoesNotReduceTheLimit() {
    LinkDelay delay = new LinkDelay(() -> 0);
    AdmissionController controller = new AdmissionController(ResourceProfile.UPLINK, delay, 0);
    double initialLimit = controller.getLimit(0);
    for (long nowNanos = 0; nowNanos < 5_000_000_000L; nowNanos += 1_000_000) {
      delay.addSample(15_000_000);
      controller.advanceTime(nowNanos, /* hadWaiters= */ false);
      assertThat(controller.tryAdmit(Work.createCharge(1000))).isZero();
      assertThat(controller.getLimit(0)).isEqualTo(initialLimit);
    }
  }

  @Test
  void baseDelayForgetsLatencyThatNoLongerOccurs() {
    BaseDelay base = new BaseDelay(1000, 0);
    assertThat(base.addSample(5000, 1)).isEqualTo(4000);
    assertThat(base.addSample(5000, BaseDelay.PERIOD_NANOS)).isEqualTo(4000);
    assertThat(base.addSample(5000, 2 * BaseDelay.PERIOD_NANOS)).isZero();
  }

  private static SimulatedResource createLink(double bytesPerSecond) {
    return new SimulatedResource(Model.SERIAL, bytesPerSecond, 1e9);
  }
}
