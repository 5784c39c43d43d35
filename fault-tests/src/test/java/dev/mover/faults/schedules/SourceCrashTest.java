package dev.mover.faults.schedules;

import com.google.common.collect.Streams;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** A crash in the source namespace at each of its steps. */
class SourceCrashTest extends CrashTestBase {
  @TestFactory
  Stream<DynamicTest> operationsSurviveACrashOfTheSourceLeader() {
    return Streams.concat(
        createLeaderTests(SOURCE, Phase.CREATE, "CREATE"),
        createLeaderTests(SOURCE, Phase.COPY, "WRITE", "PIN"),
        createLeaderTests(SOURCE, Phase.REMAINDER, "SEAL"),
        createLeaderTests(SOURCE, Phase.PAUSE, "PAUSE"),
        createLeaderTests(SOURCE, Phase.CUTOVER, "SEAL", "RETIRE"),
        createLeaderTests(SOURCE, Phase.RESUME, "RESUME"),
        createLeaderTests(SOURCE, Phase.CANCEL, "ABORT"),
        createLeaderTests(SOURCE, Phase.RECLAIM, "QUARANTINE", "RECLAIM"),
        createLeaderTests(SOURCE, Phase.PURGE, "PURGE"),
        createTests(faults.getMemberIds(SOURCE), Phase.COPY, "storage.serveSnapshot"),
        createTests(faults.getMemberIds(SOURCE), Phase.RECLAIM, "storage.beforeUnlink"));
  }
}
