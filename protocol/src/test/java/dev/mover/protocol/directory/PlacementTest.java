package dev.mover.protocol.directory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.NamespaceStatus;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.StorageReport;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlacementTest {
  private static final long GIB = 1L << 30;

  @Test
  void skipsANamespaceWithFewerVotersThanConfigured() {
    NamespaceStatus.Builder shrunken = createStatus("ns-1", 100 * GIB);
    shrunken
        .addReportsBuilder()
        .setVoterCount(2)
        .setConfiguredReplicaCount(3)
        .addAllMembers(Collections.nCopies(3, NodeAddress.getDefaultInstance()));
    StorageReport.Builder learner =
        shrunken.addReportsBuilder().mergeFrom(shrunken.getReports(0)).setLearner(true);
    assertThat(new Placement(List.of(shrunken.build())).chooseNamespace("acme/web", 0, _ -> true))
        .isEmpty();

    learner.setReady(true);

    assertThat(new Placement(List.of(shrunken.build())).chooseNamespace("acme/web", 0, _ -> true))
        .contains("ns-1");
  }

  @Test
  void burstSpreadsInProportionToFreeSpace() {
    assertThat(
            countChoicesOfFirst(createStatus("ns-1", 300 * GIB), createStatus("ns-2", 100 * GIB)))
        .isBetween(730L, 770L);
  }

  @Test
  void namespaceWithHigherWriteRateReceivesFewerCopies() {
    assertThat(
            countChoicesOfFirst(
                createStatus("ns-1", GIB).setWritesPerSecond(2_000), createStatus("ns-2", GIB)))
        .isBetween(200L, 300L);
  }

  @Test
  void similarNamespacesAreRankedByResourceCount() {
    NamespaceStatus.Builder larger = createStatus("ns-1", GIB + 1);
    larger.getRecordBuilder().setResourceCount(1);
    assertThat(
            new Placement(List.of(larger.build(), createStatus("ns-2", GIB).build()))
                .chooseNamespace("acme/web", 0, _ -> true))
        .contains("ns-2");
  }

  @Test
  void closedUnavailableIneligibleAndFullNamespacesAreExcluded() {
    NamespaceStatus.Builder closed = createStatus("closed", GIB);
    closed.getRecordBuilder().setState(NamespaceRecord.State.CLOSED);
    Placement placement =
        new Placement(
            List.of(
                closed.build(),
                createStatus("unavailable", GIB).setAvailable(false).build(),
                createStatus("full", GIB).setCapacityBytes(100 * GIB).build(),
                createStatus("source", GIB).build(),
                createStatus("small", 150).build()));
    assertThat(placement.chooseNamespace("acme/web", 100, name -> !name.equals("source")))
        .contains("small");
    assertThat(placement.chooseNamespace("acme/web", 100, name -> !name.equals("source")))
        .isEmpty();
  }

  @Test
  void namespaceReceivesNoMoreCopiesThanEveryMemberHasInodesFor() {
    NamespaceStatus.Builder limited =
        createStatus("ns-1", 100 * GIB)
            .addReports(StorageReport.newBuilder().setFreeReplicaCount(5_000))
            .addReports(StorageReport.newBuilder().setFreeReplicaCount(30));
    limited.getRecordBuilder().setInboundMoveCount(10);
    assertThat(countChoicesOfFirst(limited, createStatus("ns-2", GIB))).isEqualTo(20);
  }

  private static long countChoicesOfFirst(
      NamespaceStatus.Builder first, NamespaceStatus.Builder second) {
    Placement placement = new Placement(List.of(first.build(), second.build()));
    return IntStream.range(0, 1_000)
        .mapToObj(_ -> placement.chooseNamespace("acme/web", 0, _ -> true).orElseThrow())
        .filter(first.getRecord().getName()::equals)
        .count();
  }

  private static NamespaceStatus.Builder createStatus(String name, long freeBytes) {
    return NamespaceStatus.newBuilder()
        .setRecord(NamespaceRecord.newBuilder().setName(name).setState(NamespaceRecord.State.OPEN))
        .setAvailable(true)
        .setFreeBytes(freeBytes);
  }
}
