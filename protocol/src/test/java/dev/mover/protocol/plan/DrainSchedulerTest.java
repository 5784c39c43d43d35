package dev.mover.protocol.plan;

import static java.util.Collections.nCopies;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.protocol.CopyState;
import dev.mover.protocol.Digest;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DirectoryCommand.BeginMove;
import dev.mover.protocol.DrainRecord;
import dev.mover.protocol.LiveDrain;
import dev.mover.protocol.MoveRecord;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.NamespaceStatus;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.PlanDrainRequest;
import dev.mover.protocol.PlanDrainResponse;
import dev.mover.protocol.SentPieces;
import dev.mover.protocol.TransferRoundResponse;
import dev.mover.protocol.directory.Moves;
import dev.mover.protocol.plan.DrainScheduler.Candidate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class DrainSchedulerTest {

  private static final DrainRecord DRAIN =
      DrainRecord.newBuilder()
          .setId("drain")
          .setNamespace("ns-1")
          .setState(DrainRecord.State.RUNNING)
          .setConcurrency(4)
          .build();

  private static final long MIB = 1 << 20;
  private static final long GIB = 1 << 30;
  private static final NamespaceStatus DESTINATION = createStatus("ns-2", 1L << 44, 0);
  private static final Duration MOVE_DURATION = Duration.ofMillis(100);

  private DrainScheduler scheduler = new DrainScheduler();
  private DrainRecord drain = DRAIN;
  private int moveCount;

  @BeforeEach
  void endSlowStart() {
    scheduler.advanceTime(Duration.ofMinutes(1));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, MIB, GIB})
  void startsWithThreeMovesOfAnySize(long sizeBytes) {
    scheduler = new DrainScheduler();
    setConcurrency(256);
    setCandidates(LongStream.range(sizeBytes, sizeBytes + 200).toArray());
    assertThat(beginMoves(createDestinations(4))).hasSize(3);

    scheduler.advanceTime(Duration.ofMillis(750));

    assertThat(beginMoves(createDestinations(4))).hasSize(3);
  }

  @Test
  void beginsTheLargestResourcesUpToTheConcurrency() {
    setCandidates(10_000_000, 50_000_000, 20_000_000, 40_000_000, 30_000_000);
    List<BeginMove> moves = beginMoves(createStatus("ns-2", 1L << 40, 0));
    assertThat(moves)
        .extracting(BeginMove::getResourceId)
        .containsExactly("50000000", "40000000", "30000000", "20000000");

    scheduler.finishMove(moves.getFirst().getMoveId());
    setCandidates(10_000_000, 20_000_000, 40_000_000, 30_000_000);
    assertThat(beginMoves(createStatus("ns-2", 1L << 40, 0)))
        .extracting(BeginMove::getResourceId)
        .containsExactly("10000000");
  }

  @Test
  void largeMovesLeaveHalfOfTheWindowToSmallOnes() {
    setConcurrency(256);
    setCandidates(
        LongStream.concat(LongStream.range(1, 200), LongStream.range(MIB, MIB + 200)).toArray());

    List<BeginMove> moves = beginMoves(DESTINATION);

    assertThat(moves).hasSize(DrainWindow.MIN_SIZE);
    assertThat(moves.getFirst().getSizeBytes()).isEqualTo(MIB + 199);
    assertThat(moves)
        .filteredOn(move -> move.getSizeBytes() < MIB)
        .hasSize(DrainWindow.MIN_SIZE / 2);
  }

  @Test
  void largeMovesIncreaseWithTheMeasuredRate() {
    setConcurrency(256);
    setCandidates(LongStream.range(100 * GIB, 100 * GIB + 100).toArray());
    List<BeginMove> moves = new ArrayList<>(beginMoves(DESTINATION));
    assertThat(moves).hasSize(8);

    transferForSeconds(moves, /* totalBytesPerSecond= */ 100 * MIB, /* startSeconds= */ 0);
    assertThat(beginMoves(DESTINATION)).isEmpty();

    transferForSeconds(moves, /* totalBytesPerSecond= */ 500 * MIB, /* startSeconds= */ 10);
    assertThat(beginMoves(DESTINATION)).hasSizeBetween(8, 12);
  }

  @Test
  void largeMoveThatHasCopiedItsBytesLetsAnotherStart() {
    setConcurrency(256);
    setCandidates(LongStream.range(100 * MIB, 100 * MIB + 100).toArray());
    BeginMove move = beginMoves(DESTINATION).getFirst();

    recordTransfer(move, move.getSizeBytes(), Duration.ofMinutes(1));

    assertThat(beginMoves(DESTINATION)).hasSize(1);
  }

  @Test
  void lowBandwidthLimitIsSharedByTwoLargeMoves() {
    drain = DRAIN.toBuilder().setConcurrency(256).setMaxBytesPerSecond(8 * MIB).build();
    setCandidates(LongStream.range(20 * MIB, 20 * MIB + 100).toArray());

    assertThat(beginMoves(DESTINATION)).hasSize(2);
  }

  @Test
  void busyResourcesGoFirstByLoadPerByte() {
    setCandidates(
        LongStream.concat(LongStream.range(1, 50), LongStream.range(MIB, MIB + 500)).toArray());
    scheduler.addCandidates(List.of(new Candidate("medium", 1, 2 * MIB, "acme/web")));
    scheduler.setRequestRates(
        Map.of("medium", 11.0, Long.toString(MIB), 10.0, "30", 1.0, "40", 5.0, "not queued", 99.0));

    assertThat(beginMoves(DESTINATION))
        .extracting(BeginMove::getResourceId)
        .containsExactly(Long.toString(MIB), "medium", "40", "30");
  }

  @Test
  void resourcesThatWouldBeTheTailGetHalfOfTheByteWindowBesideTheBusyOnes() {
    setConcurrency(7);
    long[] busySizes = LongStream.range(2 * MIB, 2 * MIB + 2_000).toArray();
    long idleBytes = 100 * MIB;
    setCandidates(
        LongStream.concat(LongStream.of(busySizes), LongStream.range(idleBytes, idleBytes + 10))
            .toArray());
    scheduler.setRequestRates(
        LongStream.of(busySizes).boxed().collect(Collectors.toMap(String::valueOf, _ -> 1.0)));

    assertThat(beginMoves(DESTINATION))
        .extracting(move -> move.getSizeBytes() / MIB)
        .containsExactly(2L, 100L, 100L, 100L, 100L, 2L, 2L);
  }

  @Test
  void heldResourcesSkipTheSlowStartAndPrecedeThoseThatWouldBeTheTail() {
    scheduler = new DrainScheduler();
    setConcurrency(256);
    List<String> heldIds =
        LongStream.range(2 * MIB, 2 * MIB + 100).mapToObj(Long::toString).toList();
    setCandidates(
        LongStream.concat(heldIds.stream().mapToLong(Long::parseLong), LongStream.of(GIB, GIB + 1))
            .toArray());
    holdWrites(heldIds);

    assertThat(beginMoves(createDestinations(4)))
        .extracting(BeginMove::getResourceId)
        .hasSize(DrainWindow.MIN_SIZE)
        .isSubsetOf(heldIds);
  }

  @Test
  void heldResourcesStartAlthoughIdleOnesFillTheByteWindow() {
    setConcurrency(256);
    setCandidates(LongStream.range(GIB, GIB + 8).toArray());
    assertThat(beginMoves(DESTINATION)).hasSize(8);

    setCandidates(LongStream.range(100 * MIB, 100 * MIB + 10).toArray());
    assertThat(beginMoves(DESTINATION)).isEmpty();
    holdWrites(LongStream.range(100 * MIB, 100 * MIB + 10).mapToObj(Long::toString).toList());
    assertThat(beginMoves(DESTINATION)).hasSize(4);

    // The source no longer lists the copies that are moving.
    holdWrites(LongStream.range(100 * MIB + 4, 100 * MIB + 10).mapToObj(Long::toString).toList());
    assertThat(beginMoves(DESTINATION)).isEmpty();
  }

  @Test
  void slowDestinationOfSmallMovesReceivesNoLargeOne() {
    NamespaceStatus[] namespaces = createDestinations(3);
    setCandidates(LongStream.range(1, 200).toArray());
    while (scheduler.hasCandidates()) {
      for (BeginMove move : beginMoves(namespaces)) {
        finishMove(move, MOVE_DURATION.multipliedBy(move.getDestination().equals("ns-2") ? 10 : 1));
      }
    }

    setCandidates(GIB, GIB + 1, GIB + 2, GIB + 3);

    assertThat(beginMoves(namespaces))
        .extracting(BeginMove::getDestination)
        .containsExactlyInAnyOrder("ns-3", "ns-3", "ns-4", "ns-4");
  }

  @Test
  void windowGrowsToUseEveryDestinationUpToItsLimit() {
    setConcurrency(Moves.DEFAULT_DRAIN_CONCURRENCY);
    setCandidates(LongStream.range(1, 40_000).toArray());
    assertThat(runRounds(createDestinations(2))).hasSize(2 * DrainDestinations.MAX_MOVE_COUNT);

    assertThat(runRounds(createDestinations(59)))
        .hasSize(Moves.DEFAULT_DRAIN_CONCURRENCY)
        .extracting(BeginMove::getDestination)
        .satisfies(names -> assertThat(Set.copyOf(names)).hasSize(59));
  }

  @Test
  void idleSmallResourcesLeaveInWholeRunsToOneDestination() {
    setConcurrency(256);
    setCandidates(LongStream.range(1, 1_000).toArray());
    NamespaceStatus[] namespaces = createDestinations(2);
    int runLength = DrainWindow.MIN_SIZE / 4;
    List<List<DirectoryCommand>> runs = planRuns(namespaces);
    assertThat(runs).hasSize(4);
    for (List<DirectoryCommand> run : runs) {
      assertThat(run).hasSize(runLength);
      assertThat(run.stream().map(command -> command.getBeginMove().getDestination()).distinct())
          .hasSize(1);
    }

    for (DirectoryCommand command : runs.getFirst()) {
      assertThat(planRuns(namespaces)).isEmpty();
      scheduler.finishMove(command.getBeginMove().getMoveId());
    }

    assertThat(planRuns(namespaces)).extracting(List::size).containsExactly(runLength);
  }

  @Test
  void rarelyWrittenResourcesLeaveFirstAndInRuns() {
    setConcurrency(256);
    setCandidates(LongStream.range(1, 1_000).toArray());
    scheduler.setRequestRates(Map.of("700", 0.2, "800", 0.5, "900", 3.0));

    List<List<DirectoryCommand>> runs = planRuns(createDestinations(2));

    assertThat(runs.get(0))
        .extracting(command -> command.getBeginMove().getResourceId())
        .containsExactly("900");
    assertThat(runs.get(1))
        .extracting(command -> command.getBeginMove().getResourceId())
        .startsWith("800", "700", "1");
  }

  @Test
  void mediumMovesAreLimitedAlthoughBothWindowsHaveRoom() {
    setConcurrency(Moves.DEFAULT_DRAIN_CONCURRENCY);
    setCandidates(LongStream.range(MIB, MIB + 40_000).toArray());

    assertThat(runRounds(createDestinations(59))).hasSize(DrainScheduler.MAX_MEDIUM_MOVE_COUNT);
  }

  @Test
  void windowGrowsAlthoughLongerRunsTakeLonger() {
    setConcurrency(2_048);
    setCandidates(LongStream.range(1, 30_000).toArray());
    NamespaceStatus[] namespaces = createDestinations(16);

    int moveCount = 0;
    for (int round = 0; round < 16; round++) {
      moveCount = 0;
      for (List<DirectoryCommand> run : planRuns(namespaces)) {
        Duration duration = Duration.ofMillis(200 + 8L * run.size());
        run.forEach(command -> finishMove(command.getBeginMove(), duration));
        moveCount += run.size();
      }
    }

    assertThat(moveCount).isEqualTo(2_048);
  }

  @Test
  void bulkMovesStartWhileBusyOnesFillTheWindow() {
    setConcurrency(256);
    long[] busySizes = LongStream.range(MIB, MIB + 200).toArray();
    setCandidates(busySizes);
    scheduler.setRequestRates(
        LongStream.of(busySizes).boxed().collect(Collectors.toMap(String::valueOf, _ -> 1.0)));
    assertThat(beginMoves(DESTINATION)).hasSize(DrainWindow.MIN_SIZE);

    scheduler.addCandidates(List.of(new Candidate("bulk", 1, GIB, "acme/web")));

    assertThat(beginMoves(DESTINATION))
        .extracting(BeginMove::getResourceId)
        .containsExactly("bulk");
  }

  @Test
  void resourcesThatWouldBeTheTailStartAlthoughSmallerOnesFillTheByteWindow() {
    setConcurrency(256);
    setCandidates(LongStream.range(40 * MIB, 40 * MIB + 100).toArray());
    assertThat(beginMoves(DESTINATION)).hasSize(13);

    setCandidates(LongStream.range(GIB, GIB + 10).toArray());

    assertThat(beginMoves(DESTINATION)).hasSize(4);
  }

  @Test
  void largeMovesSpreadOverMoreDestinationsUntilPiecesWaitAtTheSource() {
    setConcurrency(256);
    setCandidates(LongStream.range(GIB, GIB + 500).toArray());
    NamespaceStatus[] namespaces = createDestinations(59);
    List<BeginMove> moves = new ArrayList<>(beginMoves(namespaces));
    for (int index = 0; index < 20; index++) {
      scheduler.recordSentPieces(SentPieces.newBuilder().setDelayedCount(10).build());
      moves.addAll(beginMoves(namespaces));
    }
    assertThat(moves).hasSize(8);

    for (int index = 0; index < 20; index++) {
      scheduler.recordSentPieces(SentPieces.newBuilder().setPromptCount(10).build());
      moves.addAll(beginMoves(namespaces));
    }

    assertThat(moves.stream().collect(groupingBy(BeginMove::getDestination, counting())).values())
        .hasSize(59)
        .containsOnly(2L);
  }

  @Test
  void moveIsCriticalIfItNeedsAHighRateThatItDoesNotGet() {
    NamespaceStatus[] namespaces = createDestinations(4);
    setCandidates(8 * GIB + 1, 8 * GIB, 100 * MIB, 10 * MIB);
    List<BeginMove> moves = beginMoves(namespaces);
    BeginMove fast = moves.get(0);
    BeginMove slow = moves.get(1);
    for (int second = 1; second <= 10; second++) {
      recordTransfer(fast, 400 * MIB * second, Duration.ofSeconds(second));
      recordTransfer(slow, 10 * MIB * second, Duration.ofSeconds(second));
    }
    assertThat(scheduler.selectCriticalResources()).containsExactly(slow.getResourceId());

    scheduler.addCandidates(List.of(new Candidate("queued", 1, 200 * GIB, "acme/web")));
    assertThat(scheduler.selectCriticalResources()).isEmpty();
  }

  @Test
  void otherMovesAvoidTheHostsOfACriticalMove() {
    NamespaceStatus[] namespaces = createDestinations(3);
    for (int index = 0; index < namespaces.length; index++) {
      NamespaceStatus.Builder status = namespaces[index].toBuilder();
      status.getRecordBuilder().addMembersBuilder().setAddress("common:700" + index);
      status.getRecordBuilder().addMembersBuilder().setAddress("host" + index / 2 + ":710" + index);
      namespaces[index] = status.build();
    }
    setCandidates(GIB);
    BeginMove largest = beginMoves(namespaces).getFirst();
    assertThat(largest.getDestination()).isEqualTo("ns-2");

    setCandidates(10 * MIB);
    assertThat(beginMoves(namespaces)).extracting(BeginMove::getDestination).containsOnly("ns-4");

    transferForSeconds(
        List.of(largest), /* totalBytesPerSecond= */ 50 * MIB, /* startSeconds= */ 0);
    assertThat(scheduler.selectCriticalResources()).hasSize(1);
    setCandidates(1);
    assertThat(beginMoves(namespaces)).extracting(BeginMove::getDestination).containsOnly("ns-4");
  }

  @Test
  void destinationWithASlowTransferReceivesNoFurtherMoveBeforeThatEnds() {
    NamespaceStatus[] namespaces = createDestinations(2);
    setConcurrency(256);
    transferAtUnequalRates(namespaces, /* slowBytesPerSecond= */ MIB);

    setCandidates(1, 2, 3, 4);

    assertThat(beginMoves(namespaces)).extracting(BeginMove::getDestination).containsOnly("ns-3");
  }

  @Test
  void moveThatWouldBeTheTailIsRelocatedOnce() {
    NamespaceStatus[] namespaces = createDestinations(2);
    BeginMove slow = transferAtUnequalRates(namespaces, /* slowBytesPerSecond= */ MIB);

    assertThat(planRelocation(namespaces)).contains(slow.getMoveId());
    assertThat(planRelocation(namespaces)).isEmpty();
    scheduler.finishMove(slow.getMoveId());

    BeginMove repetition = beginMoves(namespaces).getFirst();
    assertThat(repetition.getResourceId()).isEqualTo(slow.getResourceId());
    assertThat(repetition.getDestination()).isEqualTo("ns-3");
    transferForSeconds(List.of(repetition), /* totalBytesPerSecond= */ 1, /* startSeconds= */ 10);
    assertThat(planRelocation(namespaces)).isEmpty();
  }

  @Test
  void moveWhoseThirdMemberWouldDelayTheDeletionIsRelocated() {
    NamespaceStatus[] namespaces = createDestinations(2);
    BeginMove slow = transferAtUnequalRates(namespaces, /* slowBytesPerSecond= */ 19 * MIB);
    scheduler.addCandidates(List.of(new Candidate("queued", 1, 10 * GIB, "acme/web")));

    recordRound(
        slow,
        TransferRoundResponse.newBuilder()
            .setTransferredBytes(209 * MIB)
            .setLaggingBytes(190 * MIB)
            .build(),
        Duration.ofSeconds(10));

    assertThat(planRelocation(namespaces)).contains(slow.getMoveId());
  }

  @Test
  void oneFastTransferAmongManySlowOnesCausesNoRelocation() {
    NamespaceStatus[] namespaces = createDestinations(4);
    setCandidates(GIB, GIB + 1, GIB + 2, GIB + 3);
    List<BeginMove> moves = beginMoves(namespaces);
    for (int second = 1; second <= 10; second++) {
      for (BeginMove move : moves) {
        long bytesPerSecond = move.equals(moves.getLast()) ? 100 * MIB : 5 * MIB;
        recordTransfer(move, second * bytesPerSecond, Duration.ofSeconds(second));
      }
    }

    assertThat(planRelocation(namespaces)).isEmpty();
  }

  @Test
  void slowMoveStaysIfItsRepetitionWouldGainLittle() {
    NamespaceStatus[] namespaces = createDestinations(2);
    transferAtUnequalRates(namespaces, /* slowBytesPerSecond= */ 19 * MIB);
    scheduler.addCandidates(List.of(new Candidate("queued", 1, 10 * GIB, "acme/web")));

    assertThat(planRelocation(namespaces)).isEmpty();
  }

  @Test
  void slowMoveStaysIfTheSourceIsTheLimitOrNoOtherDestinationHasSpace() {
    NamespaceStatus[] namespaces = createDestinations(2);
    transferAtUnequalRates(namespaces, /* slowBytesPerSecond= */ MIB);

    assertThat(planRelocation(namespaces[0], createStatus("ns-3", GIB, 0))).isEmpty();
    scheduler.recordSentPieces(SentPieces.newBuilder().setDelayedCount(10).build());
    assertThat(planRelocation(namespaces)).isEmpty();
  }

  @Test
  void avoidsADestinationWhoseMemberHasAHighLatency() {
    NamespaceStatus[] namespaces = createDestinations(3);
    for (int index = 0; index < namespaces.length; index++) {
      NamespaceStatus.Builder status = namespaces[index].toBuilder();
      status.addReportsBuilder().getLeadershipBuilder().setLatencyMicros(index == 0 ? 90_000 : 900);
      namespaces[index] = status.build();
    }
    setCandidates(GIB, GIB + 1, GIB + 2, GIB + 3);

    assertThat(beginMoves(namespaces))
        .extracting(BeginMove::getDestination)
        .containsOnly("ns-3", "ns-4");
  }

  @Test
  void avoidsADestinationWhoseMemberAnswersItsPeersLate() {
    NamespaceStatus[] namespaces = createDestinations(3);
    for (int index = 0; index < namespaces.length; index++) {
      NamespaceStatus.Builder status = namespaces[index].toBuilder();
      status
          .addReportsBuilder()
          .getLeadershipBuilder()
          .setLatencyMicros(900)
          .setSlowestPeerMicros(index == 0 ? 45_000 : 400);
      namespaces[index] = status.build();
    }
    setCandidates(GIB, GIB + 1, GIB + 2, GIB + 3);

    assertThat(beginMoves(namespaces))
        .extracting(BeginMove::getDestination)
        .containsOnly("ns-3", "ns-4");
  }

  @Test
  void avoidsADestinationWhoseMemberIsLeftOut() {
    NamespaceStatus[] namespaces = createDestinations(2);
    for (int index = 0; index < namespaces.length; index++) {
      NamespaceStatus.Builder status = namespaces[index].toBuilder();
      status.getRecordBuilder().addAllMembers(nCopies(3, NodeAddress.getDefaultInstance()));
      namespaces[index] = status.build();
    }
    setCandidates(LongStream.range(1, 100).toArray());
    while (scheduler.hasCandidates()) {
      for (BeginMove move : beginMoves(namespaces)) {
        TransferRoundResponse.Builder response = TransferRoundResponse.newBuilder();
        response
            .getRecordBuilder()
            .setState(CopyState.STAGING)
            .setDigest(Digest.EMPTY.toBytes())
            .addAllVerifiedMembers(nCopies(move.getDestination().equals("ns-2") ? 2 : 3, "node"));
        recordRound(move, response.build(), Duration.ZERO);
        finishMove(move, MOVE_DURATION);
      }
    }

    setCandidates(GIB, GIB + 1);

    assertThat(beginMoves(namespaces)).extracting(BeginMove::getDestination).containsOnly("ns-3");
  }

  @Test
  void destinationOfABusyResourceReceivesFewerMoves() {
    NamespaceStatus[] namespaces = createDestinations(10);
    setConcurrency(20);
    setCandidates(LongStream.range(1, 21).toArray());
    scheduler.setRequestRates(Map.of("1", 125.0));

    List<BeginMove> moves = beginMoves(namespaces);

    assertThat(moves.getFirst().getResourceId()).isEqualTo("1");
    assertThat(moves.subList(1, 20))
        .extracting(BeginMove::getDestination)
        .doesNotContain(moves.getFirst().getDestination());
  }

  @Test
  void avoidsTheDestinationOfAnotherDrainsLargeMove() {
    scheduler.refreshClusterMoves(drain, List.of(createOtherMove(10 * GIB)));
    setCandidates(GIB, GIB + 1);

    assertThat(beginMoves(createDestinations(2)))
        .extracting(BeginMove::getDestination)
        .containsExactly("ns-3", "ns-3");
  }

  @Test
  void waitsWhileAnotherDrainsMoveNeedsTheDestinationsSpace() {
    NamespaceStatus destination = createStatus("ns-2", 500 * MIB, 0);
    scheduler.refreshClusterMoves(drain, List.of(createOtherMove(300 * MIB)));
    for (int attempt = 0; attempt < 2 * DrainScheduler.MAX_PLACEMENT_ATTEMPTS; attempt++) {
      setCandidates(300 * MIB);
      assertThat(planCommands(destination)).isEmpty();
    }

    scheduler.refreshClusterMoves(drain, List.of());
    setCandidates(300 * MIB);

    assertThat(beginMoves(destination))
        .extracting(BeginMove::getDestination)
        .containsExactly("ns-2");
  }

  @Test
  void planMayBeEstimatedOnlyIfTheWholeSourceDiskFits() {
    PlanDrainRequest request = PlanDrainRequest.newBuilder().setNamespace("ns-1").build();
    NamespaceStatus source =
        createStatus("ns-1", 100, 0).toBuilder().setCapacityBytes(1_000).build();

    assertThat(createEstimator(request, source, createStatus("ns-2", 901, 0)).fitsWholeDisks())
        .isTrue();
    assertThat(createEstimator(request, source, createStatus("ns-2", 899, 0)).fitsWholeDisks())
        .isFalse();
    assertThat(createEstimator(request, createStatus("ns-1", 0, 0), DESTINATION).fitsWholeDisks())
        .isFalse();
  }

  @Test
  void spreadsMovesByFreeSpaceAndDividesTheBandwidth() {
    setCandidates(1, 2, 3, 4);
    assertThat(
            beginMoves(
                createStatus("ns-1", 90_000, 0),
                createStatus("ns-2", 35_000, 0),
                createStatus("ns-3", 10_000, 0)))
        .extracting(BeginMove::getDestination)
        .containsExactly("ns-2", "ns-2", "ns-2", "ns-3");
  }

  @Test
  void prefersTheDestinationWithFewerWrites() {
    setCandidates(1);
    assertThat(beginMoves(createStatus("ns-2", 1_200, 2_000), createStatus("ns-3", 1_000, 0)))
        .extracting(BeginMove::getDestination)
        .containsExactly("ns-3");
  }

  @Test
  void defersAResourceThatDoesNotFitAndContinues() {
    setCandidates(1050, 1);
    assertThat(beginMoves(createStatus("ns-2", 1_000, 0)))
        .extracting(BeginMove::getResourceId)
        .containsExactly("1");
    setCandidates(1050);
    assertThat(beginMoves(createStatus("ns-2", 2_000, 0)))
        .extracting(BeginMove::getResourceId)
        .containsExactly("1050");
  }

  @Test
  void failsAResourceThatFitsInNoListing() {
    for (int attempt = 1; attempt < DrainScheduler.MAX_PLACEMENT_ATTEMPTS; attempt++) {
      setCandidates(1050);
      assertThat(planCommands(createStatus("ns-2", 1_000, 0))).isEmpty();
    }
    setCandidates(1050);
    assertThat(
            planCommands(createStatus("ns-2", 1_000, 0))
                .getFirst()
                .getFailDrainResource()
                .getReason())
        .contains("1050 bytes");
  }

  @Test
  void estimatesTheRemainingTimeFromTheRateSinceTheBaseline() {
    DrainRecord.Builder drain =
        DRAIN.toBuilder().setMaxBytesPerSecond(100).setRemainingCount(1).setPlannedBytes(50_000);
    drain.getRateBaselineBuilder().setTimeMillis(1_000_000).setCopiedBytes(20_000);
    // 10,000 bytes took 200 s, and 20,000 remain.
    assertThat(DrainDurations.estimateRemainingMillis(drain.build(), 30_000, 1_200_000))
        .isBetween(395_000L, 405_000L);
  }

  @Test
  void waitsWhileNoDestinationIsAvailable() {
    setCandidates(1);
    assertThat(planCommands(createStatus("ns-2", 0, 0).toBuilder().setAvailable(false).build()))
        .isEmpty();
    assertThat(scheduler.hasCandidates()).isTrue();
  }

  @Test
  void refusesAPlanWhoseTotalDoesNotFit() {
    PlanDrainRequest request =
        PlanDrainRequest.newBuilder().setNamespace("ns-1").setMaxBytesPerSecond(100).build();
    DrainEstimator estimator = createEstimator(request, createStatus("ns-2", 1_000, 0));
    estimator.addSource(
        "ns-1",
        List.of(new Candidate("a", 1, 500, "a"), new Candidate("b", 1, 600, "b")),
        /* isComplete= */ true);
    PlanDrainResponse plan = estimator.createPlan();
    assertThat(plan.getFits()).isFalse();
    assertThat(plan.getDetail()).contains("500 bytes");
    assertThat(plan.getDestinations(0).getBytes()).isEqualTo(600);
    assertThat(plan.getEstimatedMillis()).isBetween(11_000L, 12_000L);
  }

  @Test
  void destinationOfAnEarlierReleaseIsTheLastResort() {
    NamespaceStatus source = addFeatureLevel(createStatus("ns-1", 0, 0), 4);
    NamespaceStatus older = addFeatureLevel(createStatus("ns-2", 1L << 44, 0), 3);
    NamespaceStatus upgraded = addFeatureLevel(createStatus("ns-3", 1_000, 0), 4);
    setCandidates(1, 2, 3, 2_000);

    assertThat(beginMoves(source, older, upgraded))
        .extracting(BeginMove::getDestination)
        .containsExactly("ns-3", "ns-3", "ns-3", "ns-2");
  }

  @Test
  void restrictedResourceWaitsForItsOnlyDestinationAndFailsWithoutOne() {
    NamespaceStatus.Builder unlabelled = DESTINATION.toBuilder();
    unlabelled.getRecordBuilder().addExcludedPrefixes("acme/");
    NamespaceStatus labelled = createStatus("ns-3", 1_000, 0);
    for (int listing = 0; listing < 2 * DrainScheduler.MAX_PLACEMENT_ATTEMPTS; listing++) {
      setCandidates(1);
      assertThat(planCommands(unlabelled.build(), labelled.toBuilder().setAvailable(false).build()))
          .isEmpty();
    }
    setCandidates(1, 2, 3);
    List<BeginMove> moves = beginMoves(unlabelled.build(), labelled);
    assertThat(moves).extracting(BeginMove::getDestination).containsExactly("ns-3", "ns-3", "ns-3");

    moves.forEach(move -> scheduler.finishMove(move.getMoveId()));
    List<DirectoryCommand> commands = List.of();
    for (int listing = 0; listing < DrainScheduler.MAX_PLACEMENT_ATTEMPTS; listing++) {
      setCandidates(1);
      commands = planCommands(unlabelled.build());
    }
    assertThat(commands.getFirst().getFailDrainResource().getReason()).contains("placement rule");
  }

  @Test
  void spaceThatHasJustArrivedOrIsClaimedIsNotFree() {
    NamespaceStatus.Builder destination = createStatus("ns-2", 1_000, 0).toBuilder();
    setCandidates(100);
    BeginMove move = beginMoves(destination.build()).getFirst();
    assertThat(move.getMaxAllocatedBytes()).isEqualTo(1_000);
    scheduler.finishMove(move.getMoveId());
    scheduler.refreshClusterMoves(drain, List.of());

    destination.getRecordBuilder().setArrivedBytes(600);
    setCandidates(500);
    assertThat(beginMoves(destination.build())).isEmpty();

    IntStream.range(0, 4).forEach(_ -> scheduler.refreshClusterMoves(drain, List.of()));
    scheduler.setClaims(Map.of("ns-2", 600L));
    setCandidates(500);
    assertThat(beginMoves(destination.build())).isEmpty();
    assertThat(scheduler.findLimit(drain)).isEqualTo(LiveDrain.Limit.DESTINATION_SPACE);

    scheduler.setClaims(Map.of());
    setCandidates(500);
    assertThat(beginMoves(destination.build()).getFirst().getMaxAllocatedBytes()).isEqualTo(1_600);
  }

  private static NamespaceStatus addFeatureLevel(NamespaceStatus status, int level) {
    NamespaceStatus.Builder builder = status.toBuilder();
    builder.addReportsBuilder().getBackupBuilder().setFeatureLevel(level);
    return builder.build();
  }

  private static DrainEstimator createEstimator(
      PlanDrainRequest request, NamespaceStatus... namespaces) {
    return new DrainEstimator(
        request, new ClusterWork(List.of(namespaces), List.of(), List.of(), 0));
  }

  private void holdWrites(List<String> resourceIds) {
    scheduler.setRequestRates(resourceIds.stream().collect(Collectors.toMap(id -> id, _ -> 10.0)));
    scheduler.setHeldResources(resourceIds);
  }

  private void setConcurrency(int concurrency) {
    drain = DRAIN.toBuilder().setConcurrency(concurrency).build();
  }

  /** Returns the moves of the last round. */
  private List<BeginMove> runRounds(NamespaceStatus... namespaces) {
    List<BeginMove> moves = List.of();
    for (int round = 0; round < 16; round++) {
      moves = beginMoves(namespaces);
      moves.forEach(move -> finishMove(move, MOVE_DURATION));
    }
    return moves;
  }

  private void finishMove(BeginMove move, Duration duration) {
    scheduler.recordDuration(move.getMoveId(), duration);
    scheduler.finishMove(move.getMoveId());
  }

  private void transferForSeconds(
      List<BeginMove> moves, long totalBytesPerSecond, int startSeconds) {
    for (int second = 0; second <= 10; second++) {
      for (BeginMove move : moves) {
        long transferredBytes = second * totalBytesPerSecond / moves.size();
        recordTransfer(move, transferredBytes, Duration.ofSeconds(startSeconds + second));
      }
    }
  }

  /** Moves 1 GiB to each of two destinations for 10 s, and returns the move to the slow one. */
  private BeginMove transferAtUnequalRates(NamespaceStatus[] namespaces, long slowBytesPerSecond) {
    setCandidates(GIB, GIB + 1);
    List<BeginMove> moves = beginMoves(namespaces);
    assertThat(moves).extracting(BeginMove::getDestination).containsExactly("ns-2", "ns-3");
    for (int second = 1; second <= 10; second++) {
      recordTransfer(moves.getFirst(), second * slowBytesPerSecond, Duration.ofSeconds(second));
      recordTransfer(moves.getLast(), 100 * MIB * second, Duration.ofSeconds(second));
    }
    return moves.getFirst();
  }

  private Optional<String> planRelocation(NamespaceStatus... namespaces) {
    return scheduler.planRelocation(drain, List.of(namespaces), Duration.ofSeconds(10));
  }

  private void recordTransfer(BeginMove move, long transferredBytes, Duration drainAge) {
    recordRound(
        move,
        TransferRoundResponse.newBuilder().setTransferredBytes(transferredBytes).build(),
        drainAge);
  }

  private void recordRound(BeginMove move, TransferRoundResponse response, Duration drainAge) {
    scheduler.recordStep(
        move.getMoveId(), new Reply.TransferReply(response), Duration.ofSeconds(1), drainAge);
  }

  private static MoveRecord createOtherMove(long sizeBytes) {
    MoveRecord.Builder move =
        MoveRecord.newBuilder().setDrainId("other").setState(MoveRecord.State.COPYING);
    move.getDestinationBuilder().setNamespace("ns-2");
    move.getProgressBuilder().setTotalBytes(sizeBytes);
    return move.build();
  }

  private static NamespaceStatus[] createDestinations(int count) {
    return IntStream.range(2, count + 2)
        .mapToObj(index -> createStatus("ns-" + index, 1L << 44, 0))
        .toArray(NamespaceStatus[]::new);
  }

  private void setCandidates(long... sizesBytes) {
    scheduler.replaceCandidates(
        LongStream.of(sizesBytes)
            .mapToObj(size -> new Candidate(Long.toString(size), 1, size, "acme/web"))
            .toList());
  }

  private List<BeginMove> beginMoves(NamespaceStatus... namespaces) {
    return planCommands(namespaces).stream().map(DirectoryCommand::getBeginMove).toList();
  }

  private List<DirectoryCommand> planCommands(NamespaceStatus... namespaces) {
    return planRuns(namespaces).stream().flatMap(List::stream).toList();
  }

  private List<List<DirectoryCommand>> planRuns(NamespaceStatus... namespaces) {
    return Stream.generate(
            () -> scheduler.planRun(drain, List.of(namespaces), () -> "move-" + moveCount++))
        .takeWhile(run -> !run.isEmpty())
        .toList();
  }

  private static NamespaceStatus createStatus(String name, long freeBytes, double writesPerSecond) {
    return NamespaceStatus.newBuilder()
        .setRecord(NamespaceRecord.newBuilder().setName(name).setState(NamespaceRecord.State.OPEN))
        .setAvailable(true)
        .setFreeBytes(freeBytes)
        .setWritesPerSecond(writesPerSecond)
        .build();
  }
}
