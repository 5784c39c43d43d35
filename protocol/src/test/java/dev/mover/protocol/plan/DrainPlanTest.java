package dev.mover.protocol.plan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.protocol.DrainRecord;
import dev.mover.protocol.LiveDrain.Limit;
import dev.mover.protocol.MoveRecord;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.NamespaceStatus;
import dev.mover.protocol.NodeBottleneck;
import dev.mover.protocol.PlanDrainRequest;
import dev.mover.protocol.PlanDrainResponse;
import dev.mover.protocol.Route;
import dev.mover.protocol.StorageReport;
import dev.mover.protocol.directory.DailyWindows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The admission, the claims and the dry run of drains that share destinations. */
final class DrainPlanTest {
  private static final long GIB = 1L << 30;
  private static final long HOUR_MILLIS = 3_600_000;

  private final List<NamespaceStatus> namespaces = new ArrayList<>();
  private final List<DrainRecord.Builder> drains = new ArrayList<>();
  private final List<MoveRecord> moves = new ArrayList<>();

  @Test
  void planRunsOneDrainForEachDestinationAndDividesItsBandwidth() {
    addDestination("new-1", GIB);
    addDestination("new-2", GIB);
    List.of("a", "b", "c", "d")
        .forEach(name -> addDrain(name, 0).setPlanId("plan").setMaxBytesPerSecond(600));
    assertThat(listDecisions())
        .extracting(DrainAdmission.Decision::limit)
        .containsExactly(Limit.NONE, Limit.NONE, Limit.PLAN, Limit.PLAN);
    assertThat(listDecisions().getFirst().drain().getMaxBytesPerSecond()).isEqualTo(300);
    assertThat(listDecisions().getLast().drain().getState()).isEqualTo(DrainRecord.State.PAUSED);

    // The last move of a drain overlaps with the next drain.
    drains.getFirst().setRemainingCount(1).setActiveCount(1);
    moves.add(MoveRecord.newBuilder().setSource(Route.newBuilder().setNamespace("a")).build());
    assertThat(listDecisions())
        .extracting(DrainAdmission.Decision::limit)
        .containsExactly(Limit.NONE, Limit.NONE, Limit.NONE, Limit.PLAN);
    assertThat(listDecisions().getFirst().drain().getMaxBytesPerSecond()).isEqualTo(200);

    namespaces.replaceAll(
        status ->
            status.toBuilder().setAvailable(!status.getRecord().getName().equals("b")).build());
    assertThat(listDecisions().getLast().limit()).isEqualTo(Limit.NONE);
  }

  @Test
  void drainThatItsSourceLimitsLetsAnotherRunUntilTheDestinationsAreTheLimit() {
    addDestination("new", GIB);
    List.of("a", "b", "c").forEach(name -> addDrain(name, 0).setPlanId("plan"));
    StorageReport saturated =
        StorageReport.newBuilder().setBottleneck(NodeBottleneck.NODE_BOTTLENECK_UPLINK).build();

    namespaces.set(1, namespaces.get(1).toBuilder().addReports(saturated).build());
    assertThat(listDecisions())
        .extracting(DrainAdmission.Decision::limit)
        .containsExactly(Limit.NONE, Limit.NONE, Limit.PLAN);

    namespaces.set(0, namespaces.get(0).toBuilder().addReports(saturated).build());
    assertThat(listDecisions())
        .extracting(DrainAdmission.Decision::limit)
        .containsExactly(Limit.NONE, Limit.PLAN, Limit.PLAN);
  }

  @Test
  void remainingTimeOfAPlanIncludesTheDrainsThatWait() {
    addDestination("new", 1000 * GIB);
    addDrain("done", 0)
        .setState(DrainRecord.State.COMPLETED)
        .setMovedBytes(100 * GIB)
        .setFinishedAtMillis(HOUR_MILLIS);
    addDrain("a", 100 * GIB).setMovedBytes(50 * GIB);
    addDrain("b", 100 * GIB);
    ClusterWork work = createWork();

    assertThat(DrainDurations.estimateRemainingMillis(work, work.drains()).orElseThrow())
        .isBetween(89 * HOUR_MILLIS / 60, 90 * HOUR_MILLIS / 60);
    assertThat(DrainDurations.estimateRemainingMillis(work, work.drains().subList(0, 1))).isEmpty();
  }

  @Test
  void drainWaitsForItsWindow() {
    addDrain("a", 0).setWindow(DailyWindows.parseWindow("01:00-02:00"));
    addDrain("b", 0).setWindow(DailyWindows.parseWindow("23:00-01:00"));

    assertThat(listDecisions())
        .extracting(DrainAdmission.Decision::limit)
        .containsExactly(Limit.WINDOW, Limit.NONE);
  }

  @Test
  void sourcesThatFitSinglyDoNotFitTogether() {
    addDestination("a", 1000);
    addDestination("b", 1000);
    addDestination("new", 500);
    PlanDrainRequest.Builder request = PlanDrainRequest.newBuilder().setNamespace("a");
    assertThat(createPlan(request, 300).getFits()).isTrue();

    PlanDrainResponse plan = createPlan(request.addOtherNamespaces("b"), 300);

    assertThat(plan.getFits()).isFalse();
    assertThat(plan.getDestinationsList())
        .extracting(PlanDrainResponse.Destination::getNamespace)
        .containsExactly("new");
  }

  @Test
  void planLeavesTheSpaceThatOtherDrainsNeed() {
    addDestination("new-1", 500);
    addDestination("new-2", 200);
    DrainRecord.Builder other = addDrain("a", 300).addDestinations("new-1");
    PlanDrainRequest.Builder request =
        PlanDrainRequest.newBuilder().setNamespace("b").addDestinations("new-1");
    assertThat(createPlan(request, 300).getDetail()).contains("have reserved 300 bytes");
    assertThat(SpaceClaims.computePriorClaims(createWork(), DrainRecord.getDefaultInstance()))
        .isEqualTo(Map.of("new-1", 300L));

    other.clearDestinations();
    assertThat(createPlan(request, 400).getFits()).isTrue();
    assertThat(createPlan(request, 450).getDetail()).startsWith("50 bytes that other drains");

    other.setState(DrainRecord.State.CANCELLED);
    assertThat(createPlan(request, 450).getFits()).isTrue();
  }

  @Test
  void unrestrictedResourcesLeaveTheSpaceThatALaterDrainNeedsForRestrictedOnes() {
    addDestination("labelled", 1000);
    addDestination("other", 1000);
    NamespaceStatus.Builder other = namespaces.getLast().toBuilder();
    other.getRecordBuilder().addExcludedPrefixes("acme/");
    namespaces.set(1, other.build());
    DrainRecord first = addDrain("a", 0).setConcurrency(8).build();
    PlanDrainResponse plan = createPlan(PlanDrainRequest.newBuilder().setNamespace("b"), 800);
    addDrain("b", 800).addAllRestricted(plan.getSources(0).getRestrictedList());
    DrainScheduler scheduler = new DrainScheduler();
    scheduler.advanceTime(Duration.ofMinutes(1));
    scheduler.setScarceDestinations(ScarceDestinations.from(createWork(), first));
    scheduler.addCandidates(
        Stream.of(400, 401, 199)
            .map(size -> new DrainScheduler.Candidate("id-" + size, 1, size, "web"))
            .toList());

    List<String> destinations =
        Stream.generate(
                () ->
                    scheduler.planRun(first, namespaces, () -> "move-" + scheduler.getMoveCount()))
            .takeWhile(run -> !run.isEmpty())
            .flatMap(List::stream)
            .map(command -> command.getBeginMove().getDestination())
            .toList();

    assertThat(destinations).containsExactly("other", "other", "labelled");
  }

  @Test
  void manySmallResourcesArePlacedInGroups() {
    addDestination("new-1", 60_000);
    addDestination("new-2", 60_000);
    DrainEstimator estimator =
        new DrainEstimator(PlanDrainRequest.newBuilder().setNamespace("a").build(), createWork());
    estimator.addSource(
        "a", Collections.nCopies(100_001, createResource(1)), /* isComplete= */ true);

    PlanDrainResponse plan = estimator.createPlan();

    assertThat(plan.getFits()).isTrue();
    assertThat(
            plan.getDestinations(0).getResourceCount() + plan.getDestinations(1).getResourceCount())
        .isEqualTo(100_001);
  }

  @Test
  void estimateUsesTheLatestDrainsTheSlotsAndTheWindow() {
    addDestination("new", 1000 * GIB);
    addDrain("done", 0)
        .setState(DrainRecord.State.COMPLETED)
        .setMovedBytes(100 * GIB)
        .setFinishedAtMillis(HOUR_MILLIS);
    PlanDrainRequest.Builder request =
        PlanDrainRequest.newBuilder().setNamespace("a").addOtherNamespaces("b");
    assertThat(createPlan(request, 100 * GIB).getEstimatedMillis())
        .isBetween(119 * HOUR_MILLIS / 60, 2 * HOUR_MILLIS);

    addDestination("new-2", 1000 * GIB);
    request.setWindow(DailyWindows.parseWindow("05:00-07:00"));
    assertThat(createPlan(request, 100 * GIB).getEstimatedMillis())
        .isBetween(359 * HOUR_MILLIS / 60, 6 * HOUR_MILLIS);
  }

  private PlanDrainResponse createPlan(PlanDrainRequest.Builder request, long sourceBytes) {
    DrainEstimator estimator = new DrainEstimator(request.build(), createWork());
    DrainEstimator.listSources(request.build())
        .forEach(
            name ->
                estimator.addSource(
                    name, List.of(createResource(sourceBytes)), /* isComplete= */ true));
    return estimator.createPlan();
  }

  private static DrainScheduler.Candidate createResource(long sizeBytes) {
    return new DrainScheduler.Candidate("id", 1, sizeBytes, "acme/web");
  }

  private List<DrainAdmission.Decision> listDecisions() {
    ClusterWork work = createWork();
    return work.drains().stream().map(new DrainAdmission(work)::getDecision).toList();
  }

  private ClusterWork createWork() {
    return new ClusterWork(
        namespaces, drains.stream().map(DrainRecord.Builder::build).toList(), moves, 0);
  }

  private DrainRecord.Builder addDrain(String name, long plannedBytes) {
    addNamespace(name, NamespaceRecord.State.CLOSED, 0);
    drains.add(
        DrainRecord.newBuilder()
            .setId(name)
            .setNamespace(name)
            .setState(DrainRecord.State.RUNNING)
            .setPlanIndex(drains.size())
            .setRemainingCount(10)
            .setPlannedBytes(plannedBytes));
    return drains.getLast();
  }

  private void addDestination(String name, long freeBytes) {
    addNamespace(name, NamespaceRecord.State.OPEN, freeBytes);
  }

  private void addNamespace(String name, NamespaceRecord.State state, long freeBytes) {
    namespaces.add(
        NamespaceStatus.newBuilder()
            .setRecord(NamespaceRecord.newBuilder().setName(name).setState(state))
            .setAvailable(true)
            .setFreeBytes(freeBytes)
            .build());
  }
}
