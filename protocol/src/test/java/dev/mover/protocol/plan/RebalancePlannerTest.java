package dev.mover.protocol.plan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.protocol.BusyCopies;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.NamespaceStatus;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RebalancePlannerTest {
  private final NamespaceStatus source = createStatus("source", 800, 1000);

  @Test
  void theExcessEqualizesUtilizationAcrossUnequalDisks() {
    assertThat(RebalancePlanner.computeExcessBytes(source, List.of(createStatus("new", 0, 3000))))
        .isEqualTo(600);
    assertThat(
            RebalancePlanner.computeExcessBytes(
                source, List.of(createStatus("similar", 795, 1000))))
        .isZero();
  }

  @Test
  void aFullerNamespaceIsADestinationOnlyOnRequest() {
    NamespaceStatus fuller = createStatus("fuller", 900, 1000);
    NamespaceStatus empty = createStatus("empty", 0, 1000);
    List<NamespaceStatus> namespaces = List.of(source, fuller, empty);

    assertThat(RebalancePlanner.selectDestinations(source, namespaces, List.of()))
        .containsExactly(empty);
    assertThat(RebalancePlanner.selectDestinations(source, namespaces, List.of("fuller")))
        .containsExactly(fuller);
  }

  @Test
  void theSecondFullestNamespaceIsNoDefaultDestination() {
    NamespaceStatus second = createStatus("second", 700, 1000);
    NamespaceStatus empty = createStatus("empty", 0, 1000);
    NamespaceStatus almostEmpty = createStatus("almost-empty", 50, 1000);

    assertThat(
            RebalancePlanner.selectDestinations(
                source, List.of(source, second, almostEmpty, empty), List.of()))
        .containsExactly(empty, almostEmpty);
  }

  @Test
  void loadMovesOnlyWhileThatLowersTheHighestRate() {
    Map<String, Double> destinationRates = Map.of("idle", 0.0, "busy", 90.0);

    LoadRebalancePlanner.Selection selection =
        LoadRebalancePlanner.selectCopies(
            createBusyCopies(50, 30, 20), destinationRates, (_, _) -> true, 100);

    assertThat(selection.copies()).isEqualTo(createBusyCopies(50));
    assertThat(selection.destinations()).containsExactly("idle");
    assertThat(
            LoadRebalancePlanner.selectCopies(
                    createBusyCopies(500), destinationRates, (_, _) -> true, 1000)
                .copies())
        .isEmpty();
    assertThat(
            LoadRebalancePlanner.selectCopies(
                    createBusyCopies(50, 30, 20), destinationRates, (_, _) -> true, 40)
                .copies())
        .isEqualTo(createBusyCopies(30));
  }

  /** Each copy has as many bytes as requests per second. */
  private static List<BusyCopies.BusyCopy> createBusyCopies(int... rates) {
    return IntStream.of(rates)
        .mapToObj(
            rate ->
                BusyCopies.BusyCopy.newBuilder()
                    .setRequestsPerSecond(rate)
                    .setSizeBytes(rate)
                    .build())
        .toList();
  }

  @Test
  void theSelectionTakesTheLargestResourcesThatFit() {
    Map<String, Long> sizesBytes = Map.of("a", 200L, "b", 70L, "c", 40L, "d", 25L, "e", 0L);

    assertThat(RebalancePlanner.selectResources(sizesBytes, 100)).containsOnlyKeys("b", "d");
  }

  private static NamespaceStatus createStatus(String name, long usedBytes, long capacityBytes) {
    return NamespaceStatus.newBuilder()
        .setRecord(NamespaceRecord.newBuilder().setName(name).setState(NamespaceRecord.State.OPEN))
        .setAvailable(true)
        .setFreeBytes(capacityBytes - usedBytes)
        .setCapacityBytes(capacityBytes)
        .build();
  }
}
