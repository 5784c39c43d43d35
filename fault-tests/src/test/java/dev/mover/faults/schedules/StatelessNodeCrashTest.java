package dev.mover.faults.schedules;

import com.google.common.collect.Streams;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** A crash of the only coordinator or the only gateway at each of its steps. */
class StatelessNodeCrashTest extends CrashTestBase {
  /** A coordinator stores nothing, so a crash before a step equals one after the previous step. */
  @TestFactory
  Stream<DynamicTest> operationsSurviveACrashOfTheCoordinator() {
    return Streams.concat(
        createCoordinatorTests(
            Phase.COPY,
            "before.Pin",
            "before.Stage",
            "before.TransferRound",
            "after.TransferRound"),
        createCoordinatorTests(Phase.PAUSE, "after.Pause"),
        createCoordinatorTests(
            Phase.CUTOVER,
            "after.AppendRemainder",
            "after.Seal",
            "after.Activate",
            "after.CommitMove",
            "after.Retire"),
        createCoordinatorTests(Phase.RESUME, "after.Resume"),
        createCoordinatorTests(Phase.CANCEL, "before.Abort", "after.Abort", "after.Discard"),
        createCoordinatorTests(
            Phase.RECLAIM,
            "after.Inspect",
            "after.Quarantine",
            "after.Reclaim",
            "after.RecordDeleted"),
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
