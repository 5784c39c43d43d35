package dev.mover.protocol.plan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyLocation;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.NamespaceRecord.Condition;
import dev.mover.protocol.ResourceKind;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.namespace.Copies;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A rebuild finds an old copy in ns-1 whose successor in ns-2 has no record. */
final class ErasedRouteTest {
  private static final String RESOURCE_ID = "a".repeat(32);
  private static final NamespaceRecord REUSED =
      NamespaceRecord.newBuilder().setName("ns-2").addFencedIncarnationIds("first").build();
  private static final NamespaceRecord REMOVED =
      REUSED.toBuilder().setState(NamespaceRecord.State.REMOVED).build();

  @Test
  void resourceWhoseTombstoneWasRemovedStaysPurged() {
    for (NamespaceRecord namespace : List.of(REMOVED, REUSED)) {
      ResourceRecord resource = restoreResource(CopyState.DIVERGED, namespace);

      assertThat(resource.getState()).isEqualTo(ResourceRecord.State.PURGED);
      assertThat(resource.getCopiesList())
          .extracting(CopyLocation::getRole)
          .containsExactly(CopyLocation.Role.DIVERGED);
    }
  }

  @Test
  void resourceThatMayHaveMovedOnToALostNamespaceIsRoutedThere() {
    NamespaceRecord lost =
        NamespaceRecord.newBuilder().setName("ns-3").setCondition(Condition.DECLARED_LOST).build();

    ResourceRecord resource = restoreResource(CopyState.RETIRED, REMOVED, lost);

    assertThat(resource.getState()).isEqualTo(ResourceRecord.State.LIVE);
    assertThat(resource.getRoute().getNamespace()).isEqualTo("ns-3");
  }

  @Test
  void resourceWhoseSuccessorNameWasReusedIsRoutedToALostNamespace() {
    NamespaceRecord lost =
        NamespaceRecord.newBuilder().setName("ns-3").setCondition(Condition.DECLARED_LOST).build();

    ResourceRecord resource = restoreResource(CopyState.RETIRED, REUSED, lost);

    assertThat(resource.getState()).isEqualTo(ResourceRecord.State.LIVE);
    assertThat(resource.getRoute().getNamespace()).isEqualTo("ns-3");
    assertThat(resource.getCopiesList())
        .extracting(CopyLocation::getRole)
        .containsExactly(CopyLocation.Role.OLD, CopyLocation.Role.CURRENT);
  }

  @Test
  void recordThatALiveNamespaceLacksExposesNoOldCopyToTheSweep() {
    assertThat(restoreResource(CopyState.RETIRED, REUSED).getState())
        .isEqualTo(ResourceRecord.State.LIVE);
  }

  private static ResourceRecord restoreResource(CopyState state, NamespaceRecord... namespaces) {
    CopyRecord.Builder oldCopy =
        CopyRecord.newBuilder().setId(Copies.createId(RESOURCE_ID, 1)).setState(state);
    oldCopy.getSpecBuilder().setKind(ResourceKind.REPOSITORY);
    oldCopy.getSuccessorBuilder().setNamespace("ns-2").setEpoch(2);
    ReconciliationPlanner planner = RebuildPlannerTest.createPlanner(RESOURCE_ID);
    planner.addExistingCopy("ns-1", oldCopy.build());
    var _ = planner.resolveErasedRoute(List.of(namespaces));
    if (planner.planNext(/* dryRun= */ true).orElse(null)
        instanceof Step.ReadCopy(String namespace, CopyId id)) {
      planner.acceptRecord(namespace, CopyRecord.newBuilder().setId(id).build());
    }
    return planner.createCommand().orElseThrow().getResource();
  }
}
