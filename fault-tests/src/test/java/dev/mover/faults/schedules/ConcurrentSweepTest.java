package dev.mover.faults.schedules;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.mover.cli.api.ApiException;
import dev.mover.cli.cluster.ClusterSpec;
import dev.mover.faults.fixture.BackgroundClient;
import dev.mover.faults.injection.NodeFailpoints.Action;
import dev.mover.faults.schedules.TestResource.Kind;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.GroupStatus;
import dev.mover.protocol.SweptCopy;
import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.runtime.config.Settings;
import java.io.IOException;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** F2: sweeps at retention 0 race with moves, deletes, re-creates and reopens. */
class ConcurrentSweepTest extends ScheduleTestBase {
  private static final int MOVE_COUNT = 50;

  /**
   * What happens to a resource once all moves are open. The count is odd, so each gets both kinds.
   */
  private enum Script {
    CANCEL,
    RETURN,
    RECREATE,
    REOPEN_WHILE_PINNED,
    REOPEN_AGAINST_PURGE
  }

  @Override
  ClusterSpec createSpec(Settings settings) {
    return new ClusterSpec(2, 1, 2, 3, settings);
  }

  @Test
  void continuousSweepsBeside50MovesDeleteOnlyOldAndPurgedCopies() throws IOException {
    Map<TestResource, Script> scripts = new LinkedHashMap<>();
    Iterator<Script> nextScript = Iterators.cycle(Script.values());
    createResources(MOVE_COUNT).forEach(resource -> scripts.put(resource, nextScript.next()));
    List<TestResource> openResources =
        List.copyOf(
            Maps.filterValues(scripts, script -> script == Script.CANCEL || script == Script.RETURN)
                .keySet());
    Map<TestResource, String> moveIds = new ConcurrentHashMap<>();
    Map<TestResource, String> finalNamespaces = new ConcurrentHashMap<>();
    AtomicLong reclaimedCount = new AtomicLong();

    try (BackgroundWriters writers = new BackgroundWriters(openResources);
        BackgroundClient firstSweeper = startSweeper(0, reclaimedCount);
        BackgroundClient secondSweeper = startSweeper(1, reclaimedCount)) {
      Breakpoint copying =
          cluster.armFailpoint(
              faults.getMemberIds(DESTINATION), "storage.beforePropose.VERIFY", Action.BLOCK);
      CompletableFuture<Void> holds =
          Tasks.startTask(
              () ->
                  ParallelTasks.runAll(
                      scripts.keySet(),
                      MOVE_COUNT,
                      resource -> moveIds.put(resource, cluster.holdMove(resource, DESTINATION))));
      copying.awaitReached();
      ScheduleCluster.waitUntil(
          "one sweep keeps " + MOVE_COUNT + " unverified copies",
          () ->
              cluster.runSweep(0).getKeptList().stream()
                      .filter(copy -> copy.getState() == CopyState.STAGING)
                      .count()
                  == MOVE_COUNT);
      copying.releaseThreads();
      holds.join();
      writers.awaitProgress();

      ParallelTasks.runAll(
          scripts.keySet(),
          MOVE_COUNT,
          resource ->
              finalNamespaces.putAll(
                  runScript(scripts.get(resource), resource, moveIds.get(resource), firstSweeper)));
      writers.awaitProgress();
      secondSweeper.awaitProgress();
    }

    assertThat(reclaimedCount).hasValueGreaterThanOrEqualTo(MOVE_COUNT);
    ParallelTasks.runAll(
        finalNamespaces.entrySet(),
        4,
        entry -> cluster.assertConverges(entry.getKey(), entry.getValue()));
    for (TestResource purged : Sets.difference(scripts.keySet(), finalNamespaces.keySet())) {
      cluster.sweepUntilReplicaCount(purged, 0);
    }
    assertThat(cluster.getApi(0).list("/moves", Map.of("state", "DIVERGED"))).isEmpty();
  }

  @Test
  void aBlockedReclaimHoldsBackNeitherAnotherOldCopyNorALaterSweepsPurge() throws IOException {
    TestResource blocked = createResource(Kind.VOLUME);
    TestResource moved = createResource(Kind.REPOSITORY);
    TestResource deleted = createResource(Kind.REPOSITORY);
    cluster.moveResource(blocked, DESTINATION);
    Breakpoint reclaim =
        cluster.armFailpoint(
            cluster.getCoordinatorIds(),
            blocked.qualifyFailpoint("coordinator.before.Reclaim"),
            Action.BLOCK);
    var firstSweep = Tasks.startCall(() -> cluster.runSweep(0));
    reclaim.awaitReached();

    cluster.moveResource(moved, DESTINATION);
    waitUntilSourceIsDeleted(moved);
    deleted.closeResource();
    var secondSweep = Tasks.startCall(() -> cluster.runSweep(0));
    waitUntilSourceIsDeleted(deleted);

    assertThat(firstSweep).isNotDone();
    reclaim.releaseThreads();
    assertThat(
            Iterables.concat(
                firstSweep.join().getReclaimedList(), secondSweep.join().getReclaimedList()))
        .extracting(SweptCopy::getName)
        .containsOnlyOnce(blocked.getName(), moved.getName(), deleted.getName());
  }

  @Test
  void aLongSweepNoticesThatAMemberHasReturned() throws IOException {
    TestResource moved = createResource(Kind.REPOSITORY);
    cluster.moveResource(moved, DESTINATION);
    String memberId = faults.getMemberIds(SOURCE).getFirst();
    faults.killNode(memberId);
    Breakpoint reconcile =
        cluster.armFailpoint(
            cluster.getCoordinatorIds(), "coordinator.before.Reconcile", Action.BLOCK);
    var firstSweep = Tasks.startCall(() -> cluster.runSweep(0));
    reconcile.awaitReached();
    cluster.assertCopyState(moved, SOURCE, 1, CopyState.RETIRED);
    faults.startNode(memberId);
    ScheduleCluster.waitUntil(
        memberId + " is ready",
        () -> faults.getGroupStatus(memberId).getPhase() == GroupStatus.Phase.READY);

    var secondSweep = Tasks.startCall(() -> cluster.runSweep(0));

    waitUntilSourceIsDeleted(moved);
    assertThat(firstSweep).isNotDone();
    reconcile.releaseThreads();
    CompletableFuture.allOf(firstSweep, secondSweep).join();
  }

  @ParameterizedTest
  @EnumSource
  void aFrozenSweeperDoesNotPurgeAReopenedResource(Kind kind) throws Throwable {
    TestResource resource = createResource(kind);
    resource.closeResource();

    runWithFrozenSweeper(
        "Purge",
        resource,
        () -> {
          resource.reopenResource();
          resource.writeNewKey();
        });

    cluster.assertConverges(resource, SOURCE);
  }

  @Test
  void aFrozenSweeperDoesNotPurgeANewResourceWithTheSameName() throws Throwable {
    TestResource resource = createResource(Kind.REPOSITORY);
    resource.closeResource();
    AtomicReference<TestResource> successor = new AtomicReference<>();

    runWithFrozenSweeper(
        "Purge",
        resource,
        () -> {
          cluster.runSweep(0);
          successor.set(recreateResource(resource));
        });

    cluster.assertConverges(successor.get(), SOURCE);
  }

  @ParameterizedTest
  @CsvSource({"Quarantine, REPOSITORY", "Reclaim, VOLUME"})
  void aFrozenSweeperDoesNotDeleteACopyThatMovedBack(String step, Kind kind) throws Throwable {
    TestResource resource = createResource(kind);
    cluster.moveResource(resource, DESTINATION);

    runWithFrozenSweeper(
        step,
        resource,
        () -> {
          cluster.moveResource(resource, SOURCE);
          cluster.sweepUntilReplicaCount(resource, 3);
        });

    assertThat(cluster.listReplicas(resource, 3)).hasSize(3);
    cluster.assertConverges(resource, SOURCE);
  }

  /**
   * Suspends coordinator 1 once it has decided on {@code step}, and has it send the step after
   * {@code action}.
   */
  private void runWithFrozenSweeper(String step, TestResource resource, Executable action)
      throws Throwable {
    String sweeperId = cluster.getCoordinatorIds().get(1);
    Breakpoint decision =
        cluster.armFailpoint(
            List.of(sweeperId),
            resource.qualifyFailpoint("coordinator.before." + step),
            Action.BLOCK);
    // The call times out during a long suspension, but the sweep continues.
    CompletableFuture<Throwable> sweep =
        Tasks.startCall(() -> catchThrowable(() -> cluster.runSweep(1)));
    decision.awaitReached();
    faults.suspendNode(sweeperId);
    try {
      action.execute();
    } finally {
      faults.resumeNode(sweeperId);
    }
    Breakpoint reply =
        cluster.armFailpoint(
            List.of(sweeperId),
            resource.qualifyFailpoint("coordinator.after." + step),
            Action.BLOCK);
    decision.releaseThreads();
    reply.awaitReached();
    reply.releaseThreads();
    var _ = sweep.join();
    // One coordinator's sweeps do not overlap, so this also waits for the resumed one.
    cluster.runSweep(1);
  }

  /**
   * Returns the resource that has the name afterwards and its namespace, or nothing after a purge.
   */
  private Map<TestResource, String> runScript(
      Script script, TestResource resource, String moveId, BackgroundClient sweeper)
      throws IOException {
    return switch (script) {
      case CANCEL -> {
        cluster.cancelMove(moveId);
        cluster.moveResource(resource, DESTINATION);
        yield Map.of(resource, DESTINATION);
      }
      case RETURN -> {
        cluster.releaseMove(moveId);
        cluster.moveResource(resource, SOURCE);
        yield Map.of(resource, SOURCE);
      }
      case RECREATE -> {
        resource.closeResource();
        sweeper.awaitProgress();
        assertThatThrownBy(
                () -> cluster.postRequest("/repositories", Map.of("name", resource.getName())))
            .isInstanceOfSatisfying(
                ApiException.class, e -> assertThat(e.getStatus()).isEqualTo(409));
        cluster.releaseMove(moveId);
        yield Map.of(recreateResource(resource), SOURCE);
      }
      case REOPEN_WHILE_PINNED -> {
        resource.closeResource();
        sweeper.awaitProgress();
        resource.reopenResource();
        resource.writeNewKey();
        cluster.releaseMove(moveId);
        yield Map.of(resource, DESTINATION);
      }
      case REOPEN_AGAINST_PURGE -> {
        cluster.releaseMove(moveId);
        resource.closeResource();
        yield tryReopen(resource) ? Map.of(resource, DESTINATION) : Map.of();
      }
    };
  }

  private void waitUntilSourceIsDeleted(TestResource resource) throws IOException {
    ScheduleCluster.waitUntil(
        "the first copy of " + resource.getName() + " is deleted",
        () -> cluster.readCopy(resource, SOURCE, 1).getState() == CopyState.DELETED);
  }

  private boolean tryReopen(TestResource resource) throws IOException {
    try {
      resource.reopenResource();
      return true;
    } catch (ApiException e) {
      assertThat(e.getStatus()).as("%s", e).isEqualTo(404);
      assertThat(cluster.readCopy(resource, DESTINATION, 2).getPurged()).isTrue();
      return false;
    }
  }

  /** Takes the name as soon as it is released, and asserts that no old copy existed then. */
  private TestResource recreateResource(TestResource resource) throws IOException {
    TestResource successor = TestResource.create(cluster, Kind.REPOSITORY, resource.getName());
    assertThat(successor.getId()).isNotEqualTo(resource.getId());
    cluster.assertCopyState(resource, SOURCE, 1, CopyState.DELETED);
    assertThat(cluster.readCopy(resource, DESTINATION, 2).getState())
        .isIn(CopyState.ABSENT, CopyState.DELETED);
    successor.writeNewKey();
    return successor;
  }

  private BackgroundClient startSweeper(int coordinatorIndex, AtomicLong reclaimedCount) {
    return new BackgroundClient(
        _ ->
            reclaimedCount.addAndGet(
                assertDoesNotThrow(() -> cluster.runSweep(coordinatorIndex))
                    .getReclaimedCopyCount()));
  }
}
