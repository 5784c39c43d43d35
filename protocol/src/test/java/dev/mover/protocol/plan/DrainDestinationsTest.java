package dev.mover.protocol.plan;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.protocol.NamespaceStatus;
import dev.mover.protocol.NodeAddress;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DrainDestinationsTest {
  private static final long MIB = 1 << 20;

  private final DrainDestinations destinations = new DrainDestinations();

  @BeforeEach
  void addDestinations() {
    destinations.refreshStatuses(
        Stream.of("slow", "fast", "third").map(DrainDestinationsTest::createStatus).toList());
  }

  @Test
  void slowDestinationWithMostOfTheMovesIsStillAvoided() {
    destinations.addMove("fast", 200 * MIB, 200 * MIB);
    destinations.addMove("slow", 100 * MIB, 100 * MIB);
    for (int second = 0; second < 30; second++) {
      destinations.recordProgress("fast", 20 * MIB);
      destinations.recordProgress("third", 20 * MIB);
      for (int index = 0; index < 20; index++) {
        destinations.recordProgress("slow", 2 * MIB);
      }
      destinations.refreshOtherMoves(List.of());
    }

    assertThat(computeBacklog("slow")).isGreaterThan(2 * computeBacklog("fast"));
  }

  @Test
  void copiesThatAMemberHasYetToMakeCountUntilTheyHaveProbablyEnded() {
    destinations.addMove("fast", 400 * MIB, 400 * MIB);
    for (int index = 0; index < 10; index++) {
      destinations.recordVerification("slow", /* verifiedCount= */ 2, 10 * MIB);
    }
    assertThat(computeBacklog("slow")).isGreaterThan(computeBacklog("fast"));

    for (int second = 0; second < 60; second++) {
      destinations.refreshOtherMoves(List.of());
    }
    assertThat(computeBacklog("slow")).isLessThan(computeBacklog("fast"));
  }

  private double computeBacklog(String namespace) {
    return destinations.computeBacklog(namespace, 10 * MIB);
  }

  private static NamespaceStatus createStatus(String name) {
    NamespaceStatus.Builder status = NamespaceStatus.newBuilder();
    status
        .getRecordBuilder()
        .setName(name)
        .addAllMembers(nCopies(3, NodeAddress.getDefaultInstance()));
    return status.build();
  }
}
