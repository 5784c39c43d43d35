package dev.mover.runtime.background;

import static dev.mover.runtime.background.SimulatedResource.STEP_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.runtime.background.SimulatedResource.Model;
import dev.mover.runtime.background.SimulatedResource.Result;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes with unlimited background work share a simulated device with its clients. */
class DiskAdmissionTest {
  private static final double MIB = 1 << 20;
  private static final long PROBE_INTERVAL_NANOS = 15_000_000;

  private static final long SYNC_PERIOD_NANOS = 125_000_000;

  private enum Workload {
    TRANSFERS,
    /** Each admission makes seven consecutive requests. */
    COLD_LOOKUPS,
    /** Each admission causes three requests, which the device gets 20 ms later. */
    UNLINKS,
    /** The same, but the device gets all requests at the next multiple of 125 ms. */
    SYNCED_UNLINKS
  }

  private static final class Node {
    final SimulatedResource disk;
    final DiskDelay delay = new DiskDelay(UsageCounter.NONE, 0);
    final AdmissionController controller;
    final Queue<Long> deferredNanos = new ArrayDeque<>();
    Workload workload = Workload.TRANSFERS;
    double meanNoiseNanos;
    long extraDelayNanos;
    long admissionCount;
    long probeEndNanos = Long.MAX_VALUE;
    long nextProbeNanos;

    Node(SimulatedResource disk) {
      this.disk = disk;
      controller = new AdmissionController(ResourceProfile.DISK, delay, disk.nowNanos);
      controller.setCounter(
          totals -> {
            totals[0] = disk.completedBytes;
            totals[1] = disk.completedCount;
          });
      disk.addStepListener(this::runStep);
    }

    void runStep() {
      if (disk.nowNanos >= probeEndNanos) {
        probeEndNanos = Long.MAX_VALUE;
        delay.endProbe();
      }
      controller.advanceTime(disk.nowNanos, /* hadWaiters= */ true);
      while (tryStartWork()) {
        admissionCount++;
      }
      while (!deferredNanos.isEmpty() && deferredNanos.element() <= disk.nowNanos) {
        deferredNanos.remove();
        disk.submitRequest(4096, _ -> {});
      }
      if (disk.nowNanos >= nextProbeNanos) {
        nextProbeNanos = Long.MAX_VALUE;
        delay.beginProbe(disk.nowNanos);
        disk.submitRequest(
            4096,
            latencyNanos -> {
              long noiseNanos = (long) (disk.random.nextExponential() * meanNoiseNanos);
              probeEndNanos = disk.nowNanos + extraDelayNanos;
              delay.addSample(latencyNanos + noiseNanos + extraDelayNanos, disk.nowNanos);
              nextProbeNanos = probeEndNanos + noiseNanos + PROBE_INTERVAL_NANOS;
            });
      }
    }

    boolean tryStartWork() {
      Work work =
          workload == Workload.TRANSFERS
              ? Work.createTransfer(1 << 20)
              : Work.createMetadataWork(workload == Workload.COLD_LOOKUPS);
      if (controller.tryAdmit(work) > 0) {
        return false;
      }
      switch (workload) {
        case TRANSFERS -> submitRequests(work, 1, 1 << 20);
        case COLD_LOOKUPS -> submitRequests(work, 7, 4096);
        case SYNCED_UNLINKS ->
            Stream.generate(
                    () -> Math.ceilDiv(disk.nowNanos, SYNC_PERIOD_NANOS) * SYNC_PERIOD_NANOS)
                .limit(3)
                .forEach(deferredNanos::add);
        case UNLINKS ->
            Stream.generate(() -> disk.nowNanos + 80 * STEP_NANOS)
                .limit(3)
                .forEach(deferredNanos::add);
      }
      return true;
    }

    void submitRequests(Work work, int count, long byteCount) {
      if (count == 0) {
        var _ = controller.finishWork(work);
      } else {
        disk.submitRequest(byteCount, _ -> submitRequests(work, count - 1, byteCount));
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void eachKindOfWorkUsesMostOfTheDeviceWithoutStallingClients(Model model) {
    for (Workload workload : List.of(Workload.TRANSFERS, Workload.COLD_LOOKUPS, Workload.UNLINKS)) {
      SimulatedResource disk = createSlowDisk(model);
      new Node(disk).workload = workload;
      disk.runFor(5);

      Result result = disk.runFor(120);

      assertThat(result.utilization())
          .as("%s", workload)
          .isGreaterThan(model == Model.SERIAL ? 0.86 : 0.93);
      // A serial device needs 8 ms for one transfer.
      assertThat(result.clientP90Millis())
          .as("%s", workload)
          .isLessThan(model == Model.SERIAL ? 8 : 0.5);
      assertThat(result.clientP99Millis())
          .as("%s", workload)
          .isLessThan(
              switch (model) {
                case SERIAL -> 10;
                case PERIODIC_BUCKET -> 20;
                case STALLING_BUCKET -> 40;
              });
    }
  }

  @ParameterizedTest
  @EnumSource
  void fastDeviceIsSaturatedWithinASecond(Model model) {
    SimulatedResource disk = new SimulatedResource(model, 3000 * MIB, 200_000);
    new Node(disk);
    disk.runFor(1);

    Result result = disk.runFor(3);
    assertThat(result.utilization()).isGreaterThan(0.95);
  }

  @ParameterizedTest
  @EnumSource
  void limitOfOneKindOfWorkDoesNotHoldAnotherBack(Model model) {
    SimulatedResource disk = createSlowDisk(model);
    Node node = new Node(disk);
    for (Workload workload :
        List.of(Workload.TRANSFERS, Workload.COLD_LOOKUPS, Workload.TRANSFERS, Workload.UNLINKS)) {
      node.workload = workload;
      disk.runFor(1);
      Result result = disk.runFor(4);
      assertThat(result.utilization()).as("%s", workload).isGreaterThan(0.84);
      disk.runFor(15);
    }
  }

  @ParameterizedTest
  @EnumSource
  void workYieldsAtOnceToClientsAndTakesTheCapacityBack(Model model) {
    SimulatedResource disk = createSlowDisk(model);
    new Node(disk).workload = Workload.COLD_LOOKUPS;
    disk.runFor(20);

    disk.clientRequestsPerSecond = 2000;
    Result result = disk.runFor(60);
    assertThat(result.clientP99Millis()).isLessThan(getMaxP99Millis(model));
    disk.clientRequestsPerSecond = 200;
    result = disk.runFor(2);
    assertThat(result.utilization()).isGreaterThan(0.8);
  }

  @Test
  void workProceedsWhileClientsSaturateTheDevice() {
    SimulatedResource disk = createSlowDisk(Model.PERIODIC_BUCKET);
    disk.clientRequestBytes = 64 << 10;
    disk.clientRequestsPerSecond = 1750;
    Node node = new Node(disk);

    disk.runFor(30);

    assertThat(node.admissionCount / 30.0).isBetween(8.0, 20.0);
  }

  @ParameterizedTest
  @EnumSource
  void limitFollowsADeviceThatLosesAndRegainsCapacity(Model model) {
    SimulatedResource disk = new SimulatedResource(model, 1000 * MIB, 16_000);
    new Node(disk);
    disk.runFor(20);

    disk.bytesPerSecond = 125 * MIB;
    disk.runFor(5);
    Result result = disk.runFor(60);
    assertThat(result.clientP99Millis()).isLessThan(getMaxP99Millis(model));
    disk.bytesPerSecond = 1000 * MIB;
    disk.runFor(20);
    result = disk.runFor(5);
    assertThat(result.utilization()).isGreaterThan(0.8);
  }

  /** A shared device may deliver this little while other nodes or tenants saturate it. */
  @ParameterizedTest
  @CsvSource({
    "1000, 6, 3",
    "1000, 12, 8",
    "1000, 25, 8",
    "200, 6, 3",
    "200, 9, 30",
    "200, 25, 8",
    "200, 25, 20"
  })
  void limitRecoversSoonAfterACollapse(
      int mibPerSecond, int collapsedMibPerSecond, int collapseSeconds) {
    SimulatedResource disk = new SimulatedResource(Model.SERIAL, mibPerSecond * MIB, 16_000);
    new Node(disk);
    disk.runFor(10);
    disk.bytesPerSecond = collapsedMibPerSecond * MIB;
    disk.runFor(collapseSeconds);

    disk.bytesPerSecond = mibPerSecond * MIB;
    disk.runFor(4);

    assertThat(disk.runFor(0.5).utilization()).isGreaterThan(0.5);
  }

  /** The clients stand for other nodes, whose use would leave this one only its reservation. */
  @ParameterizedTest
  @ValueSource(ints = {8, 12, 20, 25})
  void useFarAboveTheLimitWithoutADelayRaisesIt(int slowSeconds) {
    SimulatedResource disk = new SimulatedResource(Model.SERIAL, 60 * MIB, 16_000);
    Node node = new Node(disk);
    disk.runFor(slowSeconds);

    disk.bytesPerSecond = 400 * MIB;
    disk.clientRequestBytes = 64 << 10;
    disk.clientRequestsPerSecond = 2000;
    disk.runFor(2);

    long initialCount = node.admissionCount;
    disk.runFor(1);
    assertThat(node.admissionCount - initialCount).isGreaterThan(100);
  }

  @ParameterizedTest
  @EnumSource
  void delayThatTheWorkDoesNotCauseDoesNotSlowIt(Model model) {
    SimulatedResource disk = new SimulatedResource(model, 1000 * MIB, 16_000);
    new Node(disk).meanNoiseNanos = 15e6;
    disk.runFor(5);

    Result result = disk.runFor(60);
    assertThat(result.utilization()).isGreaterThan(0.75);
  }

  @ParameterizedTest
  @EnumSource(names = {"PERIODIC_BUCKET", "STALLING_BUCKET"})
  void workThatReachesTheDeviceInBurstsUsesMostOfABucket(Model model) {
    SimulatedResource disk = createSlowDisk(model);
    new Node(disk).workload = Workload.SYNCED_UNLINKS;
    disk.runFor(5);

    assertThat(disk.runFor(60).utilization()).isGreaterThan(0.8);
  }

  @ParameterizedTest
  @EnumSource
  void longConstantDelayStopsTheWorkOnlyBriefly(Model model) {
    SimulatedResource disk = new SimulatedResource(model, 1000 * MIB, 16_000);
    Node node = new Node(disk);
    disk.runFor(3);
    node.extraDelayNanos = 80_000_000;
    disk.runFor(8);

    assertThat(disk.runFor(21).utilization()).isGreaterThan(0.9);
  }

  /** The syncs of a log on a shared host vary in this way. */
  @ParameterizedTest
  @EnumSource
  void slowlyVaryingNoiseDoesNotHoldTheWorkDownFromTheStart(Model model) {
    SimulatedResource disk = createSlowDisk(model);
    Node node = new Node(disk);
    node.workload = Workload.UNLINKS;
    disk.addStepListener(
        () -> {
          if (disk.nowNanos % 500_000_000 == STEP_NANOS) {
            node.meanNoiseNanos = disk.random.nextExponential() * 7e6;
          }
        });

    assertThat(disk.runFor(30).utilization()).isGreaterThan(0.8);
  }

  @ParameterizedTest
  @EnumSource
  void nodesShareOneDevice(Model model) {
    SimulatedResource disk = new SimulatedResource(model, 1000 * MIB, 16_000);
    List<Node> nodes = Stream.generate(() -> new Node(disk)).limit(6).toList();
    disk.runFor(5);

    Result result = disk.runFor(60);

    assertThat(result.utilization()).isGreaterThan(0.8);
    assertThat(result.clientP99Millis()).isLessThan(getMaxP99Millis(model));
    assertThat(nodes).allSatisfy(node -> assertThat(node.admissionCount / 65.0).isGreaterThan(80));
  }

  @Test
  void deviceWithoutCountersIsLimitedByTheEstimates() {
    SimulatedResource disk = createSlowDisk(Model.PERIODIC_BUCKET);
    new Node(disk).controller.setCounter(totals -> Arrays.fill(totals, 0));
    disk.runFor(5);

    Result result = disk.runFor(120);

    assertThat(result.utilization()).isGreaterThan(0.95);
    assertThat(result.clientP99Millis()).isLessThan(getMaxP99Millis(Model.PERIODIC_BUCKET));
  }

  @Test
  void windowBoundsTheWorkInFlightUntilItsTimeout() {
    AdmissionController controller =
        new AdmissionController(ResourceProfile.DISK, new DiskDelay(UsageCounter.NONE, 0), 0);
    int admissionCount = 0;
    for (long nowNanos = 0; nowNanos < 450_000_000; nowNanos += STEP_NANOS) {
      controller.advanceTime(nowNanos, /* hadWaiters= */ true);
      admissionCount += controller.tryAdmit(Work.createTransfer(1 << 20)) == 0 ? 1 : 0;
    }
    assertThat(admissionCount).isEqualTo(4);

    controller.advanceTime(600_000_000, /* hadWaiters= */ true);
    assertThat(controller.tryAdmit(Work.createTransfer(1 << 20))).isZero();
  }

  private static SimulatedResource createSlowDisk(Model model) {
    return new SimulatedResource(model, 125 * MIB, 3000);
  }

  /** At a saturated bucket, the p99 would be about 95 ms. */
  private static double getMaxP99Millis(Model model) {
    return switch (model) {
      case SERIAL -> 17;
      case PERIODIC_BUCKET -> 24;
      case STALLING_BUCKET -> 48;
    };
  }
}
