package dev.mover.protocol.directory;

import static dev.mover.protocol.directory.DirectoryScript.abortMove;
import static dev.mover.protocol.directory.DirectoryScript.beginDrainMove;
import static dev.mover.protocol.directory.DirectoryScript.beginMove;
import static dev.mover.protocol.directory.DirectoryScript.commitCreate;
import static dev.mover.protocol.directory.DirectoryScript.commitMove;
import static dev.mover.protocol.directory.DirectoryScript.formatId;
import static dev.mover.protocol.directory.DirectoryScript.recordDeleted;
import static dev.mover.protocol.directory.DirectoryScript.recordPurged;
import static dev.mover.protocol.directory.DirectoryScript.recordRetired;
import static dev.mover.protocol.directory.DirectoryScript.registerNamespace;
import static dev.mover.protocol.directory.DirectoryScript.reserveName;
import static dev.mover.protocol.directory.DirectoryScript.setNamespaceState;
import static dev.mover.protocol.directory.DirectoryScript.startDrain;
import static dev.mover.protocol.directory.DirectoryScript.updateDrain;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DirectoryCommand.UpdateDrain;
import dev.mover.protocol.DirectoryCommand.UpdateDrain.Action;
import dev.mover.protocol.DirectoryConfiguration;
import dev.mover.protocol.DirectoryQuery;
import dev.mover.protocol.DrainFailure;
import dev.mover.protocol.DrainRecord;
import dev.mover.protocol.DrainRecord.State;
import dev.mover.protocol.NamespaceRecord;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DrainTransitionsTest {
  private static final String FIRST = formatId(1);
  private static final String SECOND = formatId(2);
  private final DirectoryScript directory = new DirectoryScript();

  @Test
  void planClosesAllOfItsSourcesOrNone() {
    directory.createResource(FIRST, "first", "ns-1");
    directory.assertRejected(startPlan("ns-1", "ns-9"), "ns-9 does not exist");
    directory.assertRejected(startPlan("ns-1", "ns-2", "ns-3"), "other than ns-1, ns-2, ns-3");

    directory.assertAccepted(startPlan("ns-2", "ns-1"));

    directory.assertAcceptedWithoutEffect(startPlan("ns-2", "ns-1"));
    directory.assertRejected(beginDrainMove("drain-ns-1", "move", FIRST, "ns-2"), "closed");
    // An empty source waits for the evidence of its disks.
    assertThat(Drains.awaitsConfirmation(directory.getDrain("ns-2"))).isTrue();
    DrainRecord backup = directory.state.describeConfiguration().getDrains(0);
    assertThat(backup.getPlanId()).isEqualTo("drain-ns-2");
    assertThat(backup.getPlanIndex()).isEqualTo(1);
    assertThat(backup.getWindow().getEndMinute()).isEqualTo(60);
  }

  @Test
  void endOfAStallMovesOnlyTheRateBaseline() {
    directory.createResource(FIRST, "first", "ns-1");
    directory.assertAccepted(startDrain("drain", "ns-1", 1));
    DrainRecord.Builder expected = directory.getDrain("ns-1").toBuilder();
    expected.getRateBaselineBuilder().setTimeMillis(150_000).setCopiedBytes(7);
    DirectoryCommand.Builder reset = DirectoryCommand.newBuilder().setTimeMillis(150_000);
    reset
        .getUpdateDrainBuilder()
        .setNamespace("ns-1")
        .setActiveBytes(7)
        .setResetsRateBaseline(true);

    assertThat(directory.assertAccepted(reset).getDrain()).isEqualTo(expected.build());
    assertThat(
            directory
                .runQuery(query -> query.setTable(DirectoryQuery.Table.EVENTS))
                .getEventsList())
        .hasSize(1);
  }

  @Test
  void concurrentDrainsCannotReserveTheSameSpace() {
    directory.createResource(FIRST, "first", "ns-1");
    directory.createResource(SECOND, "second", "ns-2");
    directory.assertAccepted(startPlan("ns-1", "ns-2"));
    DirectoryConfiguration configuration = directory.state.describeConfiguration();
    directory.assertAccepted(beginReservingMove("ns-1", FIRST, 500));

    directory.assertRejected(beginReservingMove("ns-2", SECOND, 500), "reserved the free space");
    directory.switchMove("move-ns-1");
    directory.assertRejected(beginReservingMove("ns-2", SECOND, 500), "reserved the free space");
    directory.assertAccepted(beginReservingMove("ns-2", SECOND, 600));

    assertThat(directory.getNamespace("ns-3").getArrivedBytes()).isEqualTo(300);
    assertThat(directory.getNamespace("ns-3").getReservedBytes()).isEqualTo(300);
    assertThat(directory.state.describeConfiguration()).isEqualTo(configuration);
    DirectoryCommand.Builder abort = DirectoryCommand.newBuilder();
    abort.getAbortMoveBuilder().setMoveId("move-ns-2");
    directory.assertAccepted(abort);
    assertThat(directory.getNamespace("ns-3").getReservedBytes()).isZero();
  }

  private static DirectoryCommand.Builder startPlan(String... namespaces) {
    DirectoryCommand.Builder command = DirectoryScript.reviseRules(DirectoryCommand.newBuilder());
    command.getStartPlanBuilder().getWindowBuilder().setEndMinute(60);
    for (String name : namespaces) {
      command
          .getStartPlanBuilder()
          .addDrainsBuilder()
          .setDrainId("drain-" + name)
          .setNamespace(name);
    }
    return command;
  }

  private static DirectoryCommand.Builder beginReservingMove(
      String source, String resourceId, long maxAllocatedBytes) {
    DirectoryCommand.Builder command =
        beginDrainMove("drain-" + source, "move-" + source, resourceId, "ns-3");
    command.getBeginMoveBuilder().setSizeBytes(300).setMaxAllocatedBytes(maxAllocatedBytes);
    return DirectoryScript.reviseRules(command);
  }

  @Test
  void drainWaitsForEarlierReservationAndInboundMove() {
    directory.assertAccepted(reserveName(FIRST, "first", "ns-1"));
    directory.createResource(SECOND, "second", "ns-2");
    directory.assertAccepted(beginMove("inbound", SECOND, "ns-1"));
    directory.assertAccepted(startDrain("drain", "ns-1", 50));
    directory.assertRejected(reserveName(formatId(3), "third", "ns-1"), "closed to placement");
    directory.assertRejected(
        setNamespaceState("ns-1", NamespaceRecord.State.OPEN), "being drained");
    assertDrain(State.RUNNING, 2);

    directory.assertAccepted(commitCreate(FIRST));
    drainResource(FIRST);
    assertDrain(State.RUNNING, 1);
    directory.switchMove("inbound");
    assertThat(listCandidates()).containsExactly("second");
    directory.assertAccepted(beginDrainMove("drain", "last", SECOND, "ns-3"));
    directory.assertAccepted(commitMove("last"));
    assertDrain(State.RUNNING, 1);
    directory.assertAccepted(recordRetired("last"));
    assertDrain(State.COMPLETED, 0);
  }

  @ParameterizedTest
  @CsvSource({"3, 256, 0", "4, 2048, 5000"})
  void defaultConcurrencyAndSizesDependOnTheFeatureLevelOfTheEntry(
      int featureLevel, int expectedConcurrency, long expectedBytes) {
    directory.createResource(FIRST, "first", "ns-1");
    directory.assertAccepted(startDrain("drain", "ns-1", 0).setFeatureLevel(featureLevel));
    DirectoryCommand.Builder begin = beginDrainMove("drain", "move", FIRST, "ns-2");
    begin.setFeatureLevel(featureLevel).getBeginMoveBuilder().setSizeBytes(5_000);
    DirectoryCommand.Builder update = DirectoryCommand.newBuilder().setFeatureLevel(featureLevel);
    update.getUpdateDrainBuilder().setNamespace("ns-1").setPlannedBytes(5_000);

    assertThat(directory.assertAccepted(begin).getMove().getProgress().getTotalBytes())
        .isEqualTo(expectedBytes);
    assertThat(directory.assertAccepted(update).getDrain())
        .returns(expectedConcurrency, DrainRecord::getConcurrency)
        .returns(expectedBytes, DrainRecord::getPlannedBytes);
  }

  @ParameterizedTest
  @CsvSource({"3, 1", "4, 0"})
  void relocationsCountAsAttemptsOnlyBelowFeatureLevel4(int featureLevel, int expectedFailedCount) {
    startDrainOfTwoResources();
    for (String moveId : List.of("first", "second", "third")) {
      directory.assertAccepted(beginDrainMove("drain", moveId, FIRST, "ns-2"));
      DirectoryCommand.Builder abort = DirectoryCommand.newBuilder().setFeatureLevel(featureLevel);
      abort.getAbortMoveBuilder().setMoveId(moveId).setIsRelocation(true);
      directory.assertAccepted(abort);
    }

    assertThat(directory.assertAccepted(updateDrain("ns-1", Action.NONE)).getDrain())
        .returns((long) expectedFailedCount, DrainRecord::getFailedCount);
  }

  @Test
  void concurrencyIsEnforcedAndCanChange() {
    startDrainOfTwoResources();
    directory.assertAccepted(beginDrainMove("drain", "first", FIRST, "ns-2"));
    directory.assertRejected(beginDrainMove("drain", "second", SECOND, "ns-2"), "concurrency of 1");
    directory.assertAccepted(
        updateDrain("ns-1", Action.NONE)
            .mergeUpdateDrain(UpdateDrain.newBuilder().setConcurrency(2).build()));
    directory.assertAccepted(beginDrainMove("drain", "second", SECOND, "ns-2"));
  }

  @Test
  void delayedDuplicatePauseDoesNotUndoResume() {
    startDrainOfTwoResources();
    directory.assertAccepted(updateDrain("ns-1", Action.PAUSE).setRequestId("pause"));
    directory.assertRejected(beginDrainMove("drain", "first", FIRST, "ns-2"), "PAUSED");
    directory.assertAccepted(updateDrain("ns-1", Action.RESUME));
    directory.assertAcceptedWithoutEffect(updateDrain("ns-1", Action.PAUSE).setRequestId("pause"));
    assertDrain(State.RUNNING, 2);
  }

  @Test
  void drainContinuesPastFailedResourceAndResumeRetriesIt() {
    startDrainOfTwoResources();
    for (int attempt = 0; attempt < DrainProgress.MAX_ATTEMPT_COUNT; attempt++) {
      directory.assertAccepted(beginDrainMove("drain", "attempt-" + attempt, FIRST, "ns-2"));
      directory.assertAccepted(abortMove("attempt-" + attempt, true));
    }
    assertThat(listCandidates()).containsExactly("second");
    drainResource(SECOND);
    assertDrain(State.FAILED, 1);
    assertThat(directory.runQuery(query -> query.setDrainFailures("ns-1")).getDrainFailuresList())
        .extracting(DrainFailure::getReason)
        .containsExactly("disk full");

    directory.assertAccepted(updateDrain("ns-1", Action.RESUME));
    drainResource(FIRST);
    assertDrain(State.COMPLETED, 0);
    assertThat(directory.getDrain("ns-1").getMovedCount()).isEqualTo(2);
  }

  @Test
  void cancelAffectsOnlyMovesOfThatDrain() {
    startDrainOfTwoResources();
    directory.assertAccepted(beginDrainMove("drain", "automatic", FIRST, "ns-2"));
    directory.assertAccepted(beginMove("manual", SECOND, "ns-2"));
    directory.assertAccepted(updateDrain("ns-1", Action.CANCEL));
    assertThat(directory.getMove("automatic").getCancelRequested()).isTrue();
    assertThat(directory.getMove("manual").getCancelRequested()).isFalse();
    directory.assertAcceptedWithoutEffect(startDrain("drain", "ns-1", 1));
    assertDrain(State.CANCELLED, 2);
  }

  @Test
  void partialDrainMovesOnlyListedResources() {
    directory.createResource(FIRST, "first", "ns-1");
    directory.assertAccepted(startDrain("drain", "ns-1", 50, FIRST, FIRST));
    directory.createResource(SECOND, "second", "ns-1");
    assertThat(listCandidates()).containsExactly("first");
    directory.assertRejected(beginDrainMove("drain", "second", SECOND, "ns-2"), "not part of");
    drainResource(FIRST);
    assertDrain(State.COMPLETED, 0);
  }

  @Test
  void namespaceIsRemovableOnlyWithoutCopies() {
    startDrainOfTwoResources();
    drainResource(FIRST);
    directory.assertAccepted(recordPurged(SECOND, 1));
    assertDrain(State.COMPLETED, 0);
    directory.assertRejected(
        setNamespaceState("ns-1", NamespaceRecord.State.REMOVED), "1 other copies");
    directory.assertAccepted(recordDeleted(FIRST, 1));
    directory.assertAccepted(setNamespaceState("ns-1", NamespaceRecord.State.REMOVED));
    directory.assertAccepted(registerNamespace("ns-1", "node-2", 9));
    directory.assertRejected(beginMove("return", FIRST, "ns-1"), "ns-1 does not exist");
  }

  private void startDrainOfTwoResources() {
    directory.createResource(FIRST, "first", "ns-1");
    directory.createResource(SECOND, "second", "ns-1");
    directory.assertAccepted(startDrain("drain", "ns-1", 1));
  }

  private void drainResource(String id) {
    directory.assertAccepted(beginDrainMove("drain", "move-" + id, id, "ns-3"));
    directory.switchMove("move-" + id);
  }

  private List<String> listCandidates() {
    return directory.listNames(query -> query.setDrainCandidates("ns-1"));
  }

  private void assertDrain(State expectedState, long expectedRemainingCount) {
    assertThat(directory.getDrain("ns-1").getState()).isEqualTo(expectedState);
    assertThat(directory.getDrain("ns-1").getRemainingCount()).isEqualTo(expectedRemainingCount);
  }

  @Test
  void drainCompletesOnlyWithTheEvidenceOfItsNamespace() {
    directory.createResource(formatId(1), "acme/web", "ns-1");
    DirectoryCommand.Builder start = startDrain("drain-1", "ns-1", 1);
    start.getStartDrainBuilder().setNeedsConfirmation(true);
    directory.assertAccepted(start);
    directory.assertRejected(confirmDrain(""), "awaits no confirmation");
    directory.assertAccepted(beginDrainMove("drain-1", "move-1", formatId(1), "ns-2"));
    directory.switchMove("move-1");
    assertThat(directory.getDrain("ns-1").getState()).isEqualTo(State.RUNNING);

    directory.assertAccepted(confirmDrain("an unlisted copy"));
    assertThat(directory.getDrain("ns-1").getState()).isEqualTo(State.FAILED);

    directory.assertAccepted(updateDrain("ns-1", DirectoryCommand.UpdateDrain.Action.RESUME));
    directory.assertAccepted(confirmDrain(""));
    assertThat(directory.getDrain("ns-1").getState()).isEqualTo(State.COMPLETED);
  }

  private static DirectoryCommand.Builder confirmDrain(String failureReason) {
    return DirectoryCommand.newBuilder()
        .setConfirmDrain(
            DirectoryCommand.ConfirmDrain.newBuilder()
                .setNamespace("ns-1")
                .setDrainId("drain-1")
                .setFailureReason(failureReason));
  }
}
