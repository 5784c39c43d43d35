package dev.mover.faults.schedules;

import com.google.common.collect.Streams;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** A crash in the destination namespace at each of its steps. */
class DestinationCrashTest extends CrashTestBase {
  @TestFactory
  Stream<DynamicTest> operationsSurviveACrashOfTheDestinationLeader() {
    return Streams.concat(
        createLeaderTests(DESTINATION, Phase.COPY, "STAGE", "VERIFY"),
        createLeaderTests(DESTINATION, Phase.CUTOVER, "APPEND", "ACTIVATE"),
        createTests(
            faults.getMemberIds(DESTINATION),
            Phase.REMAINDER,
            "storage.afterCommit.APPEND",
            "storage.beforePropose.ACTIVATE"),
        createLeaderTests(DESTINATION, Phase.CANCEL, "DISCARD"),
        createTests(faults.getMemberIds(DESTINATION), Phase.COPY, "storage.afterRestore"),
        createTests(faults.getMemberIds(DESTINATION), Phase.RECLAIM, "storage.verifyReplica"));
  }
}
