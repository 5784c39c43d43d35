package dev.mover.bench;

import static dev.mover.bench.load.OperationKind.PUSH;
import static dev.mover.bench.load.OperationKind.VOLUME_WRITE;
import static dev.mover.bench.load.TestPhases.createPhase;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import dev.mover.bench.drain.CutoverResult;
import dev.mover.bench.drain.MovePhases;
import dev.mover.bench.drain.ShardDrainLoad;
import dev.mover.bench.fleet.FaultImpact;
import dev.mover.bench.fleet.FleetResult;
import dev.mover.bench.load.OperationKind;
import dev.mover.bench.load.Timeline;
import dev.mover.bench.load.WindowResult;
import dev.mover.bench.resource.Correctness;
import dev.mover.bench.resource.ReadBack;
import dev.mover.runtime.file.JsonFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The reference window lasts from second 0 to 10, and the drain moves 1,000 MB by second 18. */
class FleetReportCommandTest {
  private static final Timeline.Phase FAST_PHASE = createPhase(PUSH, 0, Duration.ZERO);
  private static final Correctness CORRECT =
      new Correctness(new ReadBack(5, 0, List.of()), 0, List.of());

  private static final MovePhases MOVES =
      MovePhases.fromMoves(
          List.of(
              new MovePhases.Move("small", "ns-2", 4096, 0, 2, 10),
              new MovePhases.Move("large", "ns-3", 1 << 30, 2, 8, 9)));

  @TempDir Path directory;

  @BeforeEach
  void writeValidRun() throws IOException {
    writeShard(0, FAST_PHASE, CORRECT);
    writeShard(1, FAST_PHASE, CORRECT);
    writeMember(
        "a",
        150_000_000,
        900_000_000,
        "0 0 0 9\n10000 10000000 1000 9\n15000 610000000 6000 0\n20000 610000000 6000 0\n");
    writeMember(
        "b",
        150_000_000,
        50_000_000,
        "0 0 0 9\n10000 0 0 9\n20000 600000000 15000 0\n30000 600000000 15000 0\n");
    Files.writeString(directory.resolve("inodes-source-a.txt"), "1 7 100.5\n");
    Files.writeString(directory.resolve("inodes-destination-c.txt"), "1 7 200.5\n");
  }

  @Test
  void lastMemberToBeEmptyEndsTheDrainAndTheRooflineSumsEachMembersLowerRate() throws IOException {
    Files.writeString(
        directory.resolve("peer-c.json"), "{\"peer\": \"rsync-direct\", \"elapsedMillis\": 25000}");
    Files.writeString(
        directory.resolve("peer-d.json"), "{\"peer\": \"rsync-direct\", \"elapsedMillis\": 20000}");

    assertThat(runReport())
        .contains("1.20; 1.19 without", "25.0 s, 20.0% of the roofline; the drain has 2.50 times")
        .endsWith(
            "RESULT valid=true roofline_percent=50.0 sent_per_byte=1.20 push_p99_ms=1/1 volume_p99_ms=1/1"
                + " cutover_p99_ms=41 source_cores=2.0 last_switch_seconds=8.0 empty_seconds=10.0\n");
  }

  @Test
  void percentilesCoverTheOperationsOfAllShards() throws IOException {
    writeShard(1, createPhase(PUSH, 15, Duration.ofMillis(500)), CORRECT);
    assertThat(runReport()).contains("push_p99_ms=1/1 ");
    writeShard(1, createPhase(PUSH, 25, Duration.ofMillis(500)), CORRECT);
    assertThat(runReport()).contains("push_p99_ms=1/500 ");
  }

  @Test
  void lateWritesOfEitherKindInvalidateTheRun() throws IOException {
    writeShard(1, createPhase(VOLUME_WRITE, 2, Duration.ofSeconds(3)), CORRECT);
    assertThat(runReport()).contains("valid=true");
    writeShard(1, createPhase(VOLUME_WRITE, 3, Duration.ofSeconds(3)), CORRECT);
    assertThat(runReport()).contains("valid=false", "volume write: 99.850% of 2000");
    writeShard(1, createPhase(PUSH, 3, Duration.ofSeconds(3)), CORRECT);
    assertThat(runReport()).contains("valid=false", "push: 99.850% of 2000");
  }

  @ParameterizedTest
  @EnumSource(
      names = {
        "SOURCE_PUSH",
        "OTHER_NAMESPACE_PUSH",
        "SOURCE_READ",
        "OTHER_NAMESPACE_READ",
        "VOLUME_READ"
      })
  void deadlineAppliesToEachSideAlone(OperationKind kind) throws IOException {
    writeShard(1, createPhase(kind, 1, Duration.ofSeconds(3)), CORRECT);
    assertThat(runReport()).contains("valid=true");
    writeShard(1, createPhase(kind, 2, Duration.ofSeconds(3)), CORRECT);
    assertThat(runReport()).contains("valid=false", kind.getLabel() + ": 99.800% of 1000");
  }

  @Test
  void limitIsThatOfTheScarcestResourceLessHalfOfTheClientsUse() throws IOException {
    assertThat(runReport())
        .contains(
            "source's links 3.3 s, from its disks 1.1 s", "limit_seconds=3.3 times_limit=3.00");

    // Clients use 8 of 10 operations a second, so 9 copies of 8 operations need 72 / (10 - 4) s.
    JsonFiles.write(
        directory.resolve("member-b.json"),
        new FleetResult.MemberHost(
            "b", "ns-1", 150_000_000, 100_000_000, 10, 9, 1_000_000_000, false, 0));
    Files.writeString(
        directory.resolve("samples-source-b.txt"),
        "TIME_MILLIS DISK_READS DISK_WRITES COPY_COUNT\n0 0 0 1\n10000 20 60 1\n36000 90 90 0\n");
    assertThat(runReport())
        .contains("without the clients' share 8.2 s", "limit_seconds=13.0 times_limit=2.00");
  }

  @Test
  void timeTableHasThePhasesAndEachRolesUsage() throws IOException {
    Files.writeString(
        directory.resolve("samples-destination-c.txt"),
        """
        TIME_MILLIS CPU_MILLIS COMPILER_MILLIS HOST_TOTAL_MILLIS HOST_STOLEN_MILLIS DISK_READ_BYTES
        0 0 0 0 0 0
        10000 10000 0 40000 0 0
        18000 34000 8000 72000 8000 3000000000
        20000 36000 8000 80000 8000 3000000000
        """);

    assertThat(runReport())
        .containsPattern("Moves switched +2.0 +8.0 +8.0 +0.0")
        .containsPattern(
            "Until 90% had switched \\(8.0 s\\)\n.*\n +1 destination +3.0 +1.0 +4 +0% +25%")
        .contains(
            "large, 1 GiB to ns-3: queued for 2.0 s, moved in 6.0 s, deleted 1.0 s later",
            // The source's 20 s less 1 s, and the destination's 26 s less 8 s and 10 s.
            "27 s on all nodes",
            "stolen_percent=20.0",
            "Most CPU time stolen destination-c 20%, source-a 0%",
            "destination_reads_per_byte=3.00");
  }

  @Test
  void failedAttemptOrLostWriteInvalidatesTheRun() throws IOException {
    writeShard(1, FAST_PHASE, new Correctness(ReadBack.EMPTY, 1, List.of("HTTP 503")));
    assertThat(runReport()).contains("valid=false", "1 client attempts failed");
    writeShard(1, FAST_PHASE, new Correctness(new ReadBack(1, 1, List.of("lost")), 0, List.of()));
    assertThat(runReport()).contains("valid=false", "differs from the acknowledged writes");
  }

  @Test
  void sharedInodeInvalidatesTheRun() throws IOException {
    Files.writeString(directory.resolve("inodes-destination-d.txt"), "1 7 100.5\n");
    assertThat(runReport()).contains("valid=false", "has the inode of a file of the source");
  }

  @Test
  void copyThatRemainsOnOneMemberLeavesNoMainNumber() throws IOException {
    writeMember("b", 1, 1, "0 0 0 9\n20000 0 0 0\n30000 0 0 1\n");
    assertThat(runReport()).contains("valid=false", "empty_seconds=never");
  }

  @Test
  void eachFaultGetsTheSlowWritesUntilTheNextAndRelaxesTheDeadlineRule() throws IOException {
    JsonFiles.write(
        directory.resolve("fault-11500.json"),
        new FaultImpact.Fault("relay", "kill", "c", 11_500, 12_500));
    JsonFiles.write(
        directory.resolve("fault-16500.json"),
        new FaultImpact.Fault("source-leader", "partition", "a", 16_500, 17_500));
    Timeline.Phase slowSecond = createPhase(PUSH, 1, Duration.ofSeconds(3));
    Correctness retried = new Correctness(ReadBack.EMPTY, 1, List.of("HTTP 503"));
    writeShard(
        1,
        createPhase(PUSH, 20, Duration.ofSeconds(3)),
        retried,
        Map.of(14L, slowSecond, 16L, FAST_PHASE));

    assertThat(runReport())
        .contains("valid=true")
        .containsPattern(
            "kill of relay \\(c\\) at 1.5 s: slowest write 30\\d\\d ms; backlog for 2.5 s")
        .contains("partition of source-leader (a) at 6.5 s: slowest write 1 ms; backlog for 0.0 s");

    writeShard(1, createPhase(PUSH, 21, Duration.ofSeconds(3)), retried);
    assertThat(runReport()).contains("valid=false", "99% are required");
  }

  private String runReport() {
    return TestCommands.runMover("bench", "shard", "report", directory.toString());
  }

  private void writeShard(int index, Timeline.Phase duringDrain, Correctness correctness)
      throws IOException {
    writeShard(index, duringDrain, correctness, Map.of());
  }

  private void writeShard(
      int index,
      Timeline.Phase duringDrain,
      Correctness correctness,
      Map<Long, Timeline.Phase> seconds)
      throws IOException {
    WindowResult window = new WindowResult(10, Map.of(), 0, Map.of(), 0, 1);
    JsonFiles.write(
        directory.resolve("shard-" + index + ".json"),
        new ShardDrainLoad.Result(
            window,
            window,
            FAST_PHASE.createSnapshots(),
            duringDrain.createSnapshots(),
            Maps.transformValues(seconds, Timeline.Phase::createSnapshots),
            new ShardDrainLoad.ObservedDrain("COMPLETED", 9, 1_100_000_000, 10_000, 18_000),
            MOVES,
            new CutoverResult(1, 0, 0, 0, Map.of(), 0, 0),
            List.of(40.0 + index),
            correctness));
  }

  private void writeMember(String host, long uplinkRate, long diskRate, String samples)
      throws IOException {
    JsonFiles.write(
        directory.resolve("member-" + host + ".json"),
        new FleetResult.MemberHost(
            host, "ns-1", uplinkRate, diskRate, 0, 9, 1_000_000_000, false, 0));
    Files.writeString(
        directory.resolve("samples-source-" + host + ".txt"),
        "TIME_MILLIS SENT_BYTES CPU_MILLIS COPY_COUNT\n" + samples);
  }
}
