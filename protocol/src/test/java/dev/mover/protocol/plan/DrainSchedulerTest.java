package dev.mover.protocol.plan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DirectoryCommand.BeginMove;
import dev.mover.protocol.DrainRecord;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.NamespaceStatus;
import dev.mover.protocol.PlanDrainRequest;
import dev.mover.protocol.PlanDrainResponse;
import dev.mover.protocol.plan.DrainScheduler.Candidate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class DrainSchedulerTest {

  private static final DrainRecord DRAIN =
      DrainRecord.newBuilder()
          .setId("drain")
          .setNamespace("ns-1")
          .setState(DrainRecord.State.RUNNING)
          .setConcurrency(4)
          .setMaxBytesPerSecond(1_000)
          .build();

  private static final Duration DRAIN_AGE = Duration.ofMinutes(1);

  private final DrainScheduler scheduler = new DrainScheduler();
  private DrainRecord drain = DRAIN;
  private Duration drainAge = DRAIN_AGE;
  private int moveCount;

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
  void smallResourcesGetTheirShareOfTheConcurrencyBesideTheLargeMoves() {
    DrainQueue queue = new DrainQueue();
    long largeBytes = DrainQueue.MAX_CONCURRENT_BYTES / 16;
    LongStream.concat(LongStream.range(1, 61), LongStream.range(largeBytes, largeBytes + 60))
        .forEach(size -> queue.add(new Candidate(Long.toString(size), 1, size)));
    int concurrency = (int) (2 * largeBytes / DrainQueue.MOVE_COST_BYTES);
    List<Candidate> moving = new ArrayList<>();
    for (Candidate next; (next = queue.pollNext(moving, concurrency, DRAIN_AGE)) != null; ) {
      moving.add(next);
    }

    assertThat(moving)
        .hasSize(16 + 4)
        .extracting(Candidate::sizeBytes)
        .startsWith(largeBytes + 59)
        .endsWith(1L, 2L, 3L, 4L);
    assertThat(queue.isEmpty()).isFalse();

    Candidate huge = new Candidate("huge", 1, DrainQueue.MAX_CONCURRENT_BYTES);
    int minCount = DrainQueue.MIN_LARGE_CONCURRENCY;
    moving = new ArrayList<>(moving.subList(16, 20));
    moving.addAll(Collections.nCopies(minCount, huge));
    assertThat(queue.pollNext(moving, concurrency, DRAIN_AGE)).isNull();
    moving.removeLast();
    assertThat(queue.pollNext(moving, concurrency, DRAIN_AGE)).isNotNull();
  }

  @Test
  void eachSizeClassStartsSlowlyAndHasItsOwnWindow() {
    drain = DRAIN.toBuilder().setConcurrency(256).build();
    long largeBytes = DrainQueue.MOVE_COST_BYTES;
    setCandidates(
        LongStream.concat(LongStream.range(1, 200), LongStream.range(largeBytes, largeBytes + 200))
            .toArray());
    NamespaceStatus destination = createStatus("ns-2", 1L << 40, 0);
    drainAge = Duration.ZERO;
    List<BeginMove> moves = new ArrayList<>(beginMoves(destination));
    assertThat(moves)
        .extracting(BeginMove::getResourceId)
        .containsExactly(Long.toString(largeBytes + 199), "1", "2");

    drainAge = DRAIN_AGE;
    moves.addAll(beginMoves(destination));
    assertThat(moves).hasSize(2 * DrainWindow.MIN_SIZE);

    for (BeginMove move : moves) {
      if (Long.parseLong(move.getResourceId()) < largeBytes) {
        scheduler.recordDuration(move.getMoveId(), Duration.ofMillis(100));
        scheduler.finishMove(move.getMoveId());
      }
    }
    assertThat(beginMoves(destination))
        .hasSizeGreaterThan(DrainWindow.MIN_SIZE)
        .allMatch(move -> Long.parseLong(move.getResourceId()) < largeBytes);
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
    assertThat(DrainEstimator.estimateRemainingMillis(drain.build(), 30_000, 1_200_000))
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
    PlanDrainResponse plan =
        DrainEstimator.planDrain(
            request, List.of(500L, 600L), List.of(createStatus("ns-2", 1_000, 0)));
    assertThat(plan.getFits()).isFalse();
    assertThat(plan.getDetail()).contains("500 bytes");
    assertThat(plan.getDestinations(0).getBytes()).isEqualTo(600);
    assertThat(plan.getEstimatedMillis()).isBetween(11_000L, 12_000L);
  }

  private void setCandidates(long... sizesBytes) {
    scheduler.replaceCandidates(
        LongStream.of(sizesBytes)
            .mapToObj(size -> new Candidate(Long.toString(size), 1, size))
            .toList());
  }

  private List<BeginMove> beginMoves(NamespaceStatus... namespaces) {
    return planCommands(namespaces).stream().map(DirectoryCommand::getBeginMove).toList();
  }

  private List<DirectoryCommand> planCommands(NamespaceStatus... namespaces) {
    return Stream.generate(
            () -> scheduler.planNext(drain, List.of(namespaces), "move-" + moveCount++, drainAge))
        .takeWhile(Optional::isPresent)
        .map(Optional::orElseThrow)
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
