package dev.mover.protocol.plan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.DrainRecord;
import dev.mover.protocol.LiveDrain;
import dev.mover.protocol.LiveMove;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.NamespaceStatus;
import dev.mover.protocol.ReconcileResponse;
import dev.mover.protocol.SweptCopy;
import dev.mover.protocol.plan.Blocker.Kind;
import dev.mover.protocol.plan.DrainStatus.Verdict;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class DrainObservationTest {
  private static final Duration RETENTION = Duration.ofSeconds(10);
  private static final SweepPolicy POLICY = new SweepPolicy(RETENTION, RETENTION, RETENTION);

  private final ScriptedCluster cluster = ScriptedCluster.createWithResource();
  private final NamespaceStatus.Builder source =
      createNamespace("ns-1", NamespaceRecord.State.CLOSED);
  private final NamespaceStatus.Builder destination =
      createNamespace("ns-2", NamespaceRecord.State.OPEN);
  private final DrainRecord.Builder drain =
      DrainRecord.newBuilder().setNamespace("ns-1").setState(DrainRecord.State.COMPLETED);
  private DrainEvidence evidence = new DrainEvidence.None();
  private List<LiveMove> liveMoves = List.of();
  private LiveDrain liveDrain = LiveDrain.getDefaultInstance();
  private Set<String> retiredNames = Set.of();
  private boolean hasCoordinator = true;

  @Test
  void onlyACompleteScanOfAClosedNamespaceIsEmpty() {
    assertStatus(Verdict.RECLAIMING);
    evidence = new DrainEvidence.Failure("timeout");
    assertStatus(Verdict.BLOCKED, Kind.NO_EVIDENCE);
    setScan(ReconcileResponse.newBuilder().addUnreachableNodes("ns-1-3"));
    assertStatus(Verdict.BLOCKED, Kind.NO_EVIDENCE);
    setScan(ReconcileResponse.newBuilder().setDirectoryCount(1));
    assertStatus(Verdict.RECLAIMING, Kind.SWEEP_PENDING);
    setScan(ReconcileResponse.newBuilder());
    assertStatus(Verdict.EMPTY);
    source.getRecordBuilder().setInboundMoveCount(1);
    assertStatus(Verdict.IN_USE);
    source.getRecordBuilder().setInboundMoveCount(0).setState(NamespaceRecord.State.OPEN);
    assertStatus(Verdict.IN_USE);
  }

  @Test
  void aPartialOrCancelledDrainLeavesTheNamespaceInUse() {
    source.getRecordBuilder().setResourceCount(1200).setCopyCount(1200);
    drain.setPartial(true);
    assertStatus(Verdict.IN_USE);
    assertThat(computeStatus().summary()).contains("1,200 resources", "partial");
    drain.setPartial(false).setState(DrainRecord.State.CANCELLED);
    assertStatus(Verdict.IN_USE);
    assertThat(computeStatus().nextCommand()).isEqualTo("mover drain start ns-1");
  }

  @Test
  void aCancelledDrainWithOldCopiesAndResourcesNeedsANewDrain() {
    moveResource();
    cluster.nowMillis += RETENTION.toMillis();
    source.getRecordBuilder().setResourceCount(1).setCopyCount(2);
    drain.setState(DrainRecord.State.CANCELLED);

    assertStatus(Verdict.IN_USE, Kind.SWEEP_PENDING);
    assertThat(computeStatus().nextCommand()).isEqualTo("mover drain start ns-1");
  }

  @Test
  void theNextCommandStartsAMemberThatIsDown() {
    source.removeReports(2);

    assertStatus(Verdict.BLOCKED, Kind.MEMBER_DOWN);
    assertThat(computeStatus().nextCommand()).startsWith("mover node run");
    assertThat(computeStatus().blockers().getFirst().reason()).contains("mover node remove ns-1-3");
  }

  @Test
  void aRunningDrainNeedsACoordinatorAndADestination() {
    source.getRecordBuilder().setResourceCount(1).setCopyCount(1);
    source.removeReports(2);
    drain.setState(DrainRecord.State.RUNNING).setRemainingCount(1);
    assertStatus(Verdict.MOVING);
    hasCoordinator = false;
    assertStatus(Verdict.BLOCKED, Kind.NO_COORDINATOR);
    hasCoordinator = true;
    destination.clearReports().setAvailable(false);
    assertStatus(Verdict.BLOCKED, Kind.NO_MAJORITY);
    destination.getRecordBuilder().setState(NamespaceRecord.State.CLOSED);
    assertStatus(Verdict.BLOCKED, Kind.NO_DESTINATION);
    assertThat(computeStatus().nextCommand()).isEqualTo("mover namespace open ns-2");
  }

  @Test
  void adviceNeverReopensARetiredDestination() {
    source.getRecordBuilder().setResourceCount(1).setCopyCount(1);
    drain.setState(DrainRecord.State.RUNNING).setRemainingCount(1).addDestinations("ns-9");
    assertStatus(Verdict.BLOCKED, Kind.NO_DESTINATION);
    assertThat(computeStatus().nextCommand()).isEqualTo("mover drain update ns-1 --to ns-2");

    drain.clearDestinations();
    destination.getRecordBuilder().setState(NamespaceRecord.State.CLOSED);
    retiredNames = Set.of("ns-2");
    assertStatus(Verdict.BLOCKED, Kind.NO_DESTINATION);
    assertThat(computeStatus().nextCommand()).isNull();
  }

  @Test
  void stoppedNamespaceWithoutCopiesNeedsOnlyItsRemoval() {
    source
        .clearReports()
        .setAvailable(false)
        .getRecordBuilder()
        .setResourceCount(0)
        .setCopyCount(0);
    assertStatus(Verdict.BLOCKED, Kind.NO_MAJORITY);
    assertThat(computeStatus().blockers().getFirst().reason()).contains("only its removal remains");
  }

  @Test
  void aDrainThatWaitsForItsPlanNeedsNoOperator() {
    source.getRecordBuilder().setResourceCount(1).setCopyCount(1);
    drain.setState(DrainRecord.State.RUNNING).setRemainingCount(1);
    liveDrain = LiveDrain.newBuilder().setLimit(LiveDrain.Limit.PLAN).build();
    assertStatus(Verdict.MOVING, Kind.QUEUED_IN_PLAN);
  }

  @Test
  void aMoveThatCannotConvergeNamesTheBandwidthLimit() {
    source.getRecordBuilder().setResourceCount(1).setCopyCount(1);
    drain.setState(DrainRecord.State.RUNNING).setRemainingCount(1).setMaxBytesPerSecond(1024);
    liveMoves = List.of(LiveMove.newBuilder().setConvergenceWarning("cannot converge").build());
    assertStatus(Verdict.BLOCKED, Kind.MOVE_NOT_CONVERGING);
    assertThat(computeStatus().nextCommand())
        .isEqualTo("mover drain update ns-1 --max-bandwidth 0");
  }

  @Test
  void anOldCopyWaitsForItsRetentionAndThenForASweep() {
    moveResource();
    assertStatus(Verdict.RECLAIMING, Kind.RETENTION);
    cluster.nowMillis += RETENTION.toMillis();
    assertStatus(Verdict.RECLAIMING, Kind.SWEEP_PENDING);
    cluster.modifiedNamespaces.add("ns-2");
    setListing(runSweep(/* dryRun= */ false).getKeptCopies());
    assertStatus(Verdict.BLOCKED, Kind.KEPT_BY_SWEEP);
    assertThat(computeStatus().blockers().getFirst().reason()).contains("ns-2 is not intact");
  }

  @ParameterizedTest
  @EnumSource(names = {"MEMBER_DOWN", "NAMESPACE_LOST", "NO_MAJORITY", "REPLICA_SHORTAGE"})
  void theStatusTheAuditAndTheSweepGiveOneReason(Kind kind) {
    moveResource();
    cluster.nowMillis += RETENTION.toMillis();
    switch (kind) {
      case MEMBER_DOWN -> source.removeReports(2);
      case NAMESPACE_LOST -> destination.setLost(true);
      case NO_MAJORITY -> destination.clearReports().setAvailable(false);
      default -> destination.getReportsBuilder(0).setVoterCount(2).setConfiguredReplicaCount(3);
    }
    assertStatus(Verdict.BLOCKED, kind);
    for (boolean dryRun : List.of(true, false)) {
      SweepProcedure sweep = runSweep(dryRun);
      assertThat(sweep.getReclaimedCopies()).isEmpty();
      assertThat(sweep.getKeptCopies())
          .extracting(SweptCopy::getReason)
          .containsExactly(computeStatus().blockers().getFirst().formatLine());
    }
  }

  @Test
  void theAuditKeepsAnOldCopyWhoseCurrentCopyCannotBeRead() {
    moveResource();
    cluster.nowMillis += RETENTION.toMillis();
    cluster.unreachableNamespaces.add("ns-2");
    assertThat(runSweep(/* dryRun= */ true).getKeptCopies())
        .anyMatch(copy -> copy.getNamespace().equals("ns-1"))
        .isEqualTo(runSweep(/* dryRun= */ false).getKeptCopies());
  }

  @Test
  void changeTokenLastsUntilAnInputChangesOrTheRetentionEnds() {
    assertThat(DrainChangeToken.createToken(createObservation(), "sweep-1")).isEmpty();
    moveResource();
    String token = DrainChangeToken.createToken(createObservation(), "sweep-1").orElseThrow();
    evidence = new DrainEvidence.None();
    destination.getRecordBuilder().setCopyCount(7);
    assertThat(isOutdated(token)).isFalse();

    assertThat(isOutdated(token + "x")).isTrue();
    assertThat(DrainChangeToken.isOutdated(token, createObservation(), "sweep-2")).isTrue();
    destination.getReportsBuilder(2).setReady(false);
    assertThat(isOutdated(token)).isTrue();
    destination.getReportsBuilder(2).setReady(true);
    source.getRecordBuilder().setCopyCount(0);
    assertThat(isOutdated(token)).isTrue();
    source.getRecordBuilder().setCopyCount(1);
    assertThat(isOutdated(token)).isFalse();
    cluster.nowMillis += RETENTION.toMillis();
    assertThat(isOutdated(token)).isTrue();
  }

  private void moveResource() {
    cluster.runMove(cluster.createProcedure(cluster.beginMove("ns-2", false)));
    source.getRecordBuilder().setCopyCount(1);
    setListing(List.of());
  }

  private void setListing(List<SweptCopy> keptCopies) {
    CopyRecord copy = cluster.getCopy("ns-1", 1);
    evidence =
        new DrainEvidence.Listing(
            Map.of(copy.getId(), copy), 0, 100, List.of(cluster.getResource()), keptCopies);
  }

  private void setScan(ReconcileResponse.Builder scan) {
    NamespaceContents contents = NamespaceContents.forRemoval();
    contents.addScan(scan.build());
    evidence = new DrainEvidence.Scan(contents);
  }

  private SweepProcedure runSweep(boolean dryRun) {
    SweepProcedure sweep =
        new SweepProcedure(
            cluster.getResource(), Map.of(), POLICY, new ClusterHealth(listNamespaces()), dryRun);
    cluster.runSweep(sweep);
    return sweep;
  }

  private void assertStatus(Verdict expectedVerdict, Kind... expectedKinds) {
    DrainStatus status = computeStatus();
    assertThat(status.verdict()).isEqualTo(expectedVerdict);
    assertThat(status.blockers()).extracting(Blocker::kind).containsExactly(expectedKinds);
    assertThat(status.safeToSwitchOff()).isEqualTo(expectedVerdict == Verdict.EMPTY);
  }

  private boolean isOutdated(String token) {
    return DrainChangeToken.isOutdated(token, createObservation(), "sweep-1");
  }

  private DrainStatus computeStatus() {
    return createObservation().computeStatus();
  }

  private DrainObservation createObservation() {
    return new DrainObservation(
        drain.build(),
        listNamespaces(),
        hasCoordinator,
        POLICY,
        List.of(),
        List.of(),
        liveMoves,
        liveDrain,
        retiredNames,
        evidence,
        cluster.nowMillis);
  }

  private List<NamespaceStatus> listNamespaces() {
    return List.of(source.build(), destination.build());
  }

  private static NamespaceStatus.Builder createNamespace(String name, NamespaceRecord.State state) {
    NamespaceStatus.Builder status = NamespaceStatus.newBuilder().setAvailable(true);
    status.getRecordBuilder().setName(name).setState(state);
    for (int number = 1; number <= 3; number++) {
      status.getRecordBuilder().addMembersBuilder().setNodeId(name + "-" + number);
      status.addReportsBuilder().setNodeId(name + "-" + number).setReady(true);
    }
    return status;
  }
}
