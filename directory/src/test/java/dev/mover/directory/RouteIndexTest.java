package dev.mover.directory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.protocol.ChangePosition;
import dev.mover.protocol.ResourceKind;
import dev.mover.protocol.ResourceRoute;
import dev.mover.protocol.ResourceSpec;
import dev.mover.protocol.Route;
import org.junit.jupiter.api.Test;

class RouteIndexTest {
  private static final String FIRST = "1".repeat(32);
  private static final String SECOND = "f".repeat(32);
  private final RouteIndex table = new RouteIndex();

  @Test
  void extremeValuesRoundTrip() {
    ResourceRoute route =
        createRoute(SECOND, Long.MAX_VALUE, Long.MAX_VALUE).toBuilder()
            .setName("N".repeat(255))
            .setSpec(
                ResourceSpec.newBuilder()
                    .setKind(ResourceKind.VOLUME)
                    .setVolumeSizeBytes(Long.MAX_VALUE))
            .build();
    table.applyChange(route);
    assertThat(table.findByName("n".repeat(255))).contains(route);
    assertThat(table.findById(SECOND)).contains(route);
    assertThat(table.findByName("n".repeat(255 + 256))).isEmpty();
    assertThat(table.findById("*")).isEmpty();
  }

  @Test
  void epochNeverDecreases() {
    table.applyChange(createRoute(FIRST, 1, 1));
    table.advanceRoute(FIRST, createRoute(FIRST, 3, 0).getRoute());
    table.advanceRoute(FIRST, createRoute(FIRST, 2, 0).getRoute());
    table.applyChange(createRoute(FIRST, 2, 2));
    table.beginGeneration(ChangePosition.newBuilder().setDirectoryId("restored").build());
    table.applyChange(createRoute(FIRST, 1, 1));
    assertThat(table.findByName("acme/web").orElseThrow().getRoute().getEpoch()).isEqualTo(3);
  }

  @Test
  void delayedLookupDoesNotRestorePurgedRoute() {
    table.applyChange(createRoute(FIRST, 1, 5).toBuilder().setRemoved(true).build());
    table.applyLookup(createRoute(FIRST, 1, 1), ChangePosition.newBuilder().setRevision(4).build());
    assertThat(table.getSize()).isZero();
  }

  @Test
  void laggingStreamDoesNotReturnNameToPreviousOwner() {
    table.applyLookup(
        createRoute(SECOND, 1, 9), ChangePosition.newBuilder().setRevision(9).build());
    table.applyChange(createRoute(FIRST, 4, 7));
    assertThat(table.findByName("acme/web").orElseThrow().getId()).isEqualTo(SECOND);
    table.applyChange(createRoute(FIRST, 4, 8).toBuilder().setRemoved(true).build());
    assertThat(table.findByName("acme/web").orElseThrow().getId()).isEqualTo(SECOND);
  }

  @Test
  void renameReleasesTheOldNameDespiteADelayedLookup() {
    table.applyChange(createRoute(FIRST, 1, 1));
    table.applyChange(createRoute(FIRST, 1, 2).toBuilder().setName("acme/new").build());
    table.applyLookup(createRoute(FIRST, 1, 1), ChangePosition.newBuilder().setRevision(1).build());
    assertThat(table.findByName("acme/web")).isEmpty();
    assertThat(table.findByName("acme/new").orElseThrow().getId()).isEqualTo(FIRST);

    table.applyChange(createRoute(FIRST, 1, 4).toBuilder().setRemoved(true).build());
    assertThat(table.findByName("acme/new")).isEmpty();
  }

  @Test
  void lookupInAnotherHistoryReturnsTheNewNameAndTheHighestEpoch() {
    table.applyChange(createRoute(FIRST, 2, 9));
    ChangePosition rebuilt = ChangePosition.newBuilder().setDirectoryId("rebuilt").build();

    for (long epoch = 1; epoch <= 3; epoch++) {
      ResourceRoute found =
          table.applyLookup(
              createRoute(FIRST, epoch, 1).toBuilder().setName("acme/new").build(), rebuilt);

      assertThat(found.getName()).isEqualTo("acme/new");
      assertThat(found.getRoute().getEpoch()).isEqualTo(Math.max(2, epoch));
    }
  }

  @Test
  void recoveredDirectoryOverridesAnEarlierEpochOnce() {
    table.beginGeneration(createPosition("first", 1));
    table.applyChange(createRoute(FIRST, 2, 9));
    table.beginGeneration(createPosition("first", 2));

    table.applyChange(createRoute(FIRST, 1, 1));
    assertThat(table.findByName("acme/web")).contains(createRoute(FIRST, 1, 1));

    table.advanceRoute(FIRST, createRoute(FIRST, 2, 0).getRoute());
    table.applyChange(createRoute(FIRST, 1, 1));
    assertThat(table.removeUnconfirmedRoutes()).isZero();
    assertThat(table.findByName("acme/web")).contains(createRoute(FIRST, 2, 1));
  }

  @Test
  void routeThatARecoveredDirectoryLacksIsServedUntilTheLoadIsComplete() {
    table.beginGeneration(createPosition("first", 1));
    table.applyChange(createRoute(FIRST, 1, 9));
    table.beginGeneration(createPosition("first", 2));
    assertThat(table.findByName("acme/web")).isPresent();

    assertThat(table.removeUnconfirmedRoutes()).isEqualTo(1);
    table.applyLookup(createRoute(FIRST, 1, 9), createPosition("first", 1));

    assertThat(table.findByName("acme/web")).isEmpty();
    assertThat(table.findById(FIRST)).isEmpty();
  }

  @Test
  void removalOfALostRouteKeepsTheNewOwnerOfItsName() {
    table.beginGeneration(createPosition("first", 1));
    table.applyChange(createRoute(FIRST, 1, 9));
    table.beginGeneration(createPosition("first", 2));
    table.applyLookup(createRoute(SECOND, 1, 1), createPosition("first", 2));

    assertThat(table.removeUnconfirmedRoutes()).isEqualTo(1);

    assertThat(table.findByName("acme/web")).contains(createRoute(SECOND, 1, 1));
  }

  @Test
  void directoryWithAnotherIdRemovesNoRoute() {
    table.beginGeneration(createPosition("first", 1));
    table.applyChange(createRoute(FIRST, 1, 9));
    table.beginGeneration(createPosition("erased", 2));

    assertThat(table.removeUnconfirmedRoutes()).isZero();

    assertThat(table.findByName("acme/web")).isPresent();
  }

  private static ChangePosition createPosition(String directoryId, long historyId) {
    return ChangePosition.newBuilder().setDirectoryId(directoryId).setHistoryId(historyId).build();
  }

  private static ResourceRoute createRoute(String id, long epoch, long revision) {
    return ResourceRoute.newBuilder()
        .setId(id)
        .setName("acme/web")
        .setRoute(Route.newBuilder().setNamespace("ns-1").setEpoch(epoch))
        .setSpec(ResourceSpec.getDefaultInstance())
        .setRevision(revision)
        .build();
  }
}
