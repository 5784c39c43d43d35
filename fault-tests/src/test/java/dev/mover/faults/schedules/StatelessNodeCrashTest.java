package dev.mover.faults.schedules;

import com.google.common.collect.Streams;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** Crashes of the only coordinator and of the only gateway. */
class StatelessNodeCrashTest extends CrashTestBase {
  /**
   * One crash in each phase, and those within a pause, which few seeds reach. {@code SimulatorTest}
   * requires a crash after each of the other steps.
   */
  @TestFactory
  Stream<DynamicTest> operationsSurviveACrashOfTheCoordinator() {
    return Streams.concat(
        createCoordinatorTests(Phase.COPY, "after.TransferRound"),
        createCoordinatorTests(Phase.PAUSE, "after.Pause"),
        createCoordinatorTests(Phase.CUTOVER, "after.AppendRemainder", "after.Seal"),
        createCoordinatorTests(Phase.RESUME, "after.Resume"),
        createCoordinatorTests(Phase.CANCEL, "before.Abort", "after.Abort"),
        createCoordinatorTests(Phase.RECLAIM, "after.Quarantine"),
        createCoordinatorTests(Phase.PURGE, "after.Purge"));
  }

  @TestFactory
  Stream<DynamicTest> operationsSurviveACrashOfTheGateway() {
    List<String> gatewayIds = List.of(cluster.getGatewayId(0));
    return Streams.concat(
        createTests(gatewayIds, Phase.CREATE, "gateway.after-reserve", "gateway.after-create"),
        createTests(gatewayIds, Phase.CUTOVER, "gateway.after-credential", "gateway.after-write"),
        createTests(
            gatewayIds, Phase.FORWARD, "gateway.before-activate", "gateway.after-activate"));
  }

  private Stream<DynamicTest> createCoordinatorTests(Phase phase, String... steps) {
    return Stream.of(steps)
        .flatMap(step -> createTests(cluster.getCoordinatorIds(), phase, "coordinator." + step));
  }
}
