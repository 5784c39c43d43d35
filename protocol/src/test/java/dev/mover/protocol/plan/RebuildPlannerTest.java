package dev.mover.protocol.plan;

import static dev.mover.protocol.plan.ScriptedCluster.RESOURCE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.protocol.CopyLocation;
import dev.mover.protocol.CopyLocation.Role;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DirectoryCommand.ReconcileResource;
import dev.mover.protocol.DirectoryConfiguration;
import dev.mover.protocol.DirectoryResult;
import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.MoveRecord;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.namespace.BackupState;
import dev.mover.protocol.namespace.Copies;
import dev.mover.protocol.namespace.NamespaceStateMachine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Erases the directory at each step, and finishes the work from the rebuilt one. */
final class RebuildPlannerTest {
  private static final List<String> NAMESPACES = List.of("ns-1", "ns-2", "ns-3");
  private static final int MOVE_PLAN_COUNT = 8;
  private static final SweepPolicy NO_RETENTION =
      new SweepPolicy(Duration.ZERO, Duration.ZERO, Duration.ZERO);

  private ScriptedCluster cluster = ScriptedCluster.createWithResource();
  private final List<ReconcileResource> laterResources = new ArrayList<>();
  private boolean hasPendingDeletions;

  @Test
  void moveEndsConsistentlyWhereverTheErasureAndAStaleCoordinatorFall() {
    for (List<String> scanOrder : List.of(NAMESPACES, NAMESPACES.reversed())) {
      for (int planCount = 0; planCount <= MOVE_PLAN_COUNT; planCount++) {
        for (int stalePlanCount = 0; stalePlanCount <= MOVE_PLAN_COUNT; stalePlanCount++) {
          checkErasure(scanOrder, planCount, stalePlanCount);
        }
      }
    }
  }

  private void checkErasure(List<String> scanOrder, int planCount, int stalePlanCount) {
    cluster = ScriptedCluster.createWithResource();
    MoveRecord move = cluster.beginMove("ns-2", false);
    MoveProcedure stale = cluster.createProcedure(move);
    cluster.runMove(stale, planCount);

    List<MoveRecord> moves =
        rebuildDirectory(scanOrder, () -> cluster.runMove(stale, stalePlanCount));
    moves.forEach(restored -> cluster.runMove(cluster.createProcedure(restored)));
    cluster.runMove(stale);
    sweepResource();

    String context = "%s, %d and %d plans".formatted(scanOrder, planCount, stalePlanCount);
    ResourceRecord resource = cluster.getResource();
    assertThat(resource.getName()).as(context).isEqualTo("acme/web");
    assertThat(resource.getRoute())
        .as(context)
        .isEqualTo(planCount == 0 ? move.getSource() : move.getDestination());
    assertThat(listRoles()).as(context).containsExactly(Role.CURRENT);
    assertThat(listExistingCopies())
        .as(context)
        .extracting(CopyRecord::getState)
        .containsExactly(CopyState.ACTIVE);
    assertThat(moves).as(context).allMatch(restored -> restored.getId().equals(move.getId()));
    assertThat(cluster.beginMove("ns-3", false).getDestination().getEpoch())
        .as(context)
        .isGreaterThan(move.getDestination().getEpoch());
  }

  @Test
  void purgeLosesToARecoveryMarkThatFollowsItsDecision() {
    cluster.writeFirstCopy(true);
    rebuildDirectory();
    SweepProcedure sweep = new SweepProcedure(cluster.getResource(), Map.of(), NO_RETENTION, false);
    assertThat(cluster.runSweep(sweep, 2)).containsExactly("READ", "SET_CLOSED");

    cluster.updateFirstCopy(NamespaceCommand.Builder::getMarkClosedBeforeRecoveryBuilder);

    assertThat(cluster.runSweep(sweep)).containsExactly("PURGE");
    assertThat(cluster.getCopy("ns-1", 1).getState()).isEqualTo(CopyState.ACTIVE);
    assertThat(sweep.getKeptCopies().getFirst().getReason()).contains("may have been lost");
  }

  @Test
  void heldMoveAndMoveOfUnknownOriginWaitForARelease() {
    for (int featureLevel : List.of(FeatureLevel.CURRENT, FeatureLevel.BASELINE)) {
      cluster = ScriptedCluster.createWithResource();
      cluster.featureLevel = featureLevel;
      MoveRecord begun = cluster.beginMove("ns-2", featureLevel == FeatureLevel.CURRENT);
      cluster.runMove(cluster.createProcedure(begun), 2);

      MoveRecord move = rebuildDirectory().getFirst();
      assertThat(cluster.runMove(cluster.createProcedure(move))).doesNotContain("SEAL", "PAUSE");
      assertThat(cluster.readMove(move).getState()).isEqualTo(MoveRecord.State.HELD);

      cluster.updateDirectory(command -> command.getReleaseMoveBuilder().setMoveId(move.getId()));
      cluster.runMove(cluster.createProcedure(cluster.readMove(move)));
      assertThat(cluster.readMove(move).getState()).isEqualTo(MoveRecord.State.SWITCHED);
    }
  }

  @Test
  void oldCopyReservesTheNameThatItRecords() {
    cluster.runMove(cluster.createProcedure(cluster.beginMove("ns-2", false)));
    NamespaceCommand.Builder rename =
        NamespaceCommand.newBuilder().setCopy(cluster.getCopy("ns-2", 2).getId());
    rename
        .getWriteBuilder()
        .addChangesBuilder()
        .getAttributesBuilder()
        .setName("acme/app")
        .setNameVersion(1);
    assertThat(cluster.getNamespace("ns-2").apply(rename.build()).getRejection()).isEmpty();

    rebuildDirectory();

    DirectoryCommand.Builder reservation = DirectoryCommand.newBuilder();
    reservation
        .getReserveNameBuilder()
        .setResourceId("b".repeat(32))
        .setName("acme/web")
        .setNamespace("ns-1")
        .setSpec(cluster.getResource().getSpec());
    Step step = new Step.UpdateDirectory(reservation.build());
    assertThat(((Reply.DirectoryReply) cluster.executeStep(step)).result().getRejection())
        .contains("old copies of acme/app");
    sweepResource();
    assertThat(((Reply.DirectoryReply) cluster.executeStep(step)).result().getRejection())
        .isEmpty();
  }

  /** Version 0.2.0 freed the former name at the rename. */
  @Test
  void liveResourceKeepsANameThatAnOldCopyOfAnotherRecords() {
    cluster.runMove(cluster.createProcedure(cluster.beginMove("ns-2", false)));
    NamespaceCommand.Builder rename =
        NamespaceCommand.newBuilder().setCopy(cluster.getCopy("ns-2", 2).getId());
    rename
        .getWriteBuilder()
        .addChangesBuilder()
        .getAttributesBuilder()
        .setName("acme/app")
        .setNameVersion(1);
    assertThat(cluster.getNamespace("ns-2").apply(rename.build()).getRejection()).isEmpty();
    String secondId = "b".repeat(32);
    NamespaceCommand.Builder create =
        NamespaceCommand.newBuilder().setCopy(Copies.createId(secondId, 1));
    create
        .setFeatureLevel(FeatureLevel.CURRENT)
        .getCreateBuilder()
        .setSpec(cluster.getResource().getSpec())
        .setName("acme/web");
    ReconciliationPlanner second = createPlanner(secondId);
    second.addExistingCopy("ns-3", new NamespaceStateMachine().apply(create.build()).getRecord());
    assertThat(second.planNext(false)).isEmpty();
    ReconcileResource restore = second.createCommand().orElseThrow();

    laterResources.add(restore);
    rebuildDirectory();
    sweepResource();

    assertThat(cluster.getResource().getName()).isEqualTo("acme/app");
    assertThat(listRoles()).containsExactly(Role.CURRENT);
    DirectoryResult unchanged =
        cluster.updateDirectory(
            command ->
                command
                    .getBeginRenameBuilder()
                    .setResourceId(secondId)
                    .setExpectedName("acme/web")
                    .setNewName("acme/web"));
    assertThat(unchanged.getResource().getName()).isEqualTo("acme/web");
  }

  @Test
  void halfPreparedMoveIsAbortedAndItsDelayedHalfIsFenced() {
    for (int deliveredIndex : List.of(0, 1)) {
      cluster = ScriptedCluster.createWithResource();
      Plan.Run preparation =
          (Plan.Run) cluster.createProcedure(cluster.beginMove("ns-2", false)).planNext(0);
      cluster.executeStep(preparation.steps().get(deliveredIndex));

      assertThat(rebuildDirectory()).allMatch(move -> move.getState() == MoveRecord.State.ABORTED);
      cluster.executeStep(preparation.steps().get(1 - deliveredIndex));
      sweepResource();

      assertThat(listExistingCopies()).extracting(CopyRecord::getPinEpoch).containsExactly(0L);
      assertThat(listRoles()).containsExactly(Role.CURRENT);
    }
  }

  @Test
  void epochThatNoNamespaceSawIsNotReusedAfterRepeatedErasures() {
    long previousEpoch = 0;
    for (int erasureCount = 0; erasureCount < 3; erasureCount++) {
      long epoch = cluster.beginMove("ns-2", false).getDestination().getEpoch();
      assertThat(epoch).isGreaterThan(previousEpoch);
      previousEpoch = epoch;
      rebuildDirectory();
    }
  }

  @Test
  void divergedCopyKeepsTheNameOfAPurgedResource() {
    cluster.writeFirstCopy(/* closed= */ true);
    cluster.runMove(cluster.createProcedure(cluster.beginMove("ns-2", false)));
    rebuildDirectory();
    assertThat(cluster.getResource().getClosed()).isTrue();
    cluster.modifiedNamespaces.add("ns-1");
    sweepResource();

    List<MoveRecord> moves = rebuildDirectory();

    assertThat(cluster.getResource().getState()).isEqualTo(ResourceRecord.State.PURGED);
    assertThat(cluster.getResource().getName()).isEqualTo("acme/web");
    assertThat(listRoles()).containsExactly(Role.DIVERGED);
    assertThat(moves).extracting(MoveRecord::getState).containsExactly(MoveRecord.State.DIVERGED);
  }

  @Test
  void deletedCopiesThatAMemberStillHoldsKeepTheNameUntilTheNextSweep() {
    cluster.writeFirstCopy(/* closed= */ true);
    cluster.runMove(cluster.createProcedure(cluster.beginMove("ns-2", false)));
    sweepResource();
    hasPendingDeletions = true;

    rebuildDirectory();
    assertThat(listRoles()).containsExactly(Role.OLD, Role.PURGED);

    sweepResource();
    assertThat(cluster.getResource().getState()).isEqualTo(ResourceRecord.State.RELEASED);
  }

  @Test
  void oldCopyIsKeptWhileItsSuccessorIsInALostNamespace() {
    cluster.runMove(cluster.createProcedure(cluster.beginMove("ns-2", false)));
    cluster.unreachableNamespaces.add("ns-2");

    rebuildDirectory(List.of("ns-1", "ns-3"), () -> {});
    sweepResource();

    assertThat(cluster.getResource().getRoute().getNamespace()).isEqualTo("ns-2");
    assertThat(listRoles()).containsExactly(Role.OLD, Role.CURRENT);
    assertThat(cluster.getCopy("ns-1", 1).getState()).isEqualTo(CopyState.RETIRED);
  }

  @Test
  void laggingMemberMayNameADirectoryThatOnlyAnInterruptedRebuildFound() {
    cluster.eraseDirectory();
    cluster.updateDirectory(
        command -> command.getBeginRebuildBuilder().addPreviousDirectoryIds("erased"));
    fenceNamespaces(NAMESPACES);
    laterResources.forEach(
        later -> cluster.updateDirectory(command -> command.setReconcileResource(later)));
    cluster.updateDirectory(DirectoryCommand.Builder::getFinishRebuildBuilder);

    cluster.updateDirectory(
        command ->
            command
                .getRegisterNamespaceBuilder()
                .setNamespace("ns-1")
                .setEstablished(true)
                .setDirectoryId("erased")
                .addMembersBuilder());

    assertThat(cluster.isDirectoryLost()).isFalse();
  }

  static ReconciliationPlanner createPlanner(String resourceId) {
    return new ReconciliationPlanner(
        resourceId,
        ResourceRecord.getDefaultInstance(),
        new ReconciliationPlanner.Pass(
            Long.MAX_VALUE,
            /* isRecovery= */ false,
            Set.of(),
            DirectoryConfiguration.getDefaultInstance()));
  }

  private List<MoveRecord> rebuildDirectory() {
    return rebuildDirectory(NAMESPACES, () -> {});
  }

  /** Runs {@code interference} after each namespace is read, and returns the restored moves. */
  private List<MoveRecord> rebuildDirectory(List<String> scanOrder, Runnable interference) {
    cluster.eraseDirectory();
    fenceNamespaces(scanOrder);
    ReconciliationPlanner planner = createPlanner(RESOURCE_ID);
    for (String name : scanOrder) {
      listExistingCopies(name).forEach(copy -> planner.addExistingCopy(name, copy));
      interference.run();
    }
    for (Optional<Step.NamespaceStep> step = planner.planNext(false);
        step.isPresent();
        step = planner.planNext(false)) {
      planner.acceptRecord(
          step.get().namespace(),
          cluster.executeStep(step.get()) instanceof Reply.CopyReply reply
              ? reply.result().getRecord()
              : CopyRecord.newBuilder().setId(((Step.ReadCopy) step.get()).copy()).build());
    }
    ReconcileResource restore = planner.createCommand().orElseThrow();
    cluster.updateDirectory(command -> command.setReconcileResource(restore));
    laterResources.forEach(
        later -> cluster.updateDirectory(command -> command.setReconcileResource(later)));
    cluster.updateDirectory(DirectoryCommand.Builder::getFinishRebuildBuilder);
    return restore.getMovesList().stream().map(cluster::readMove).toList();
  }

  private void fenceNamespaces(List<String> names) {
    long floor =
        BackupState.computeEpochFloor(
            names.stream()
                .map(name -> cluster.getNamespace(name).readBackup("", 0).build())
                .toList(),
            /* ownFloor= */ 0,
            /* lacksNamespace= */ false);
    cluster.updateDirectory(
        command -> {
          command.getBeginRebuildBuilder().setEpochFloor(floor);
          NAMESPACES.forEach(
              name ->
                  command
                      .getBeginRebuildBuilder()
                      .addNamespacesBuilder()
                      .setName(name)
                      .setState(NamespaceRecord.State.OPEN));
        });
    NamespaceCommand.Builder fence = NamespaceCommand.newBuilder();
    fence
        .getStoreBackupBuilder()
        .getConfigurationBuilder()
        .setDirectoryId("directory-" + floor)
        .setEpochFloor(floor);
    names.forEach(name -> cluster.getNamespace(name).apply(fence.build()));
  }

  private void sweepResource() {
    cluster.runSweep(new SweepProcedure(cluster.getResource(), Map.of(), NO_RETENTION, false));
  }

  private List<Role> listRoles() {
    return cluster.getResource().getCopiesList().stream().map(CopyLocation::getRole).toList();
  }

  private List<CopyRecord> listExistingCopies() {
    return NAMESPACES.stream().flatMap(name -> listExistingCopies(name).stream()).toList();
  }

  private List<CopyRecord> listExistingCopies(String namespace) {
    return cluster.getNamespace(namespace).getRecords().stream()
        .filter(copy -> copy.getState() != CopyState.DELETED || hasPendingDeletions)
        .toList();
  }
}
