package dev.mover.protocol.plan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.protocol.plan.ImportPlanner.Baseline;
import dev.mover.protocol.plan.ImportPlanner.Decision;
import dev.mover.protocol.plan.ImportPlanner.Update;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class ImportPlannerTest {
  private static final Baseline INITIAL = new Baseline(Map.of("main", "a"), Set.of());

  @Test
  void mirrorsAChangeOfTheSource() {
    assertThat(compareValues("b", "a", INITIAL).updates())
        .containsExactly(new Update("main", "a", "b"));
    assertThat(compareValues("", "a", INITIAL).updates())
        .containsExactly(new Update("main", "a", ""));
  }

  @Test
  void neverUpdatesARefThatChangedInTheDestination() {
    for (String destinationValue : Set.of("pushed", "")) {
      Decision kept = compareValues("a", destinationValue, INITIAL);
      Decision conflict = compareValues("b", destinationValue, kept.confirmUpdates());

      assertThat(kept.keptNames()).containsExactly("main");
      assertThat(kept.updates()).isEmpty();
      assertThat(conflict.conflictingNames()).containsExactly("main");
      assertThat(conflict.updates()).isEmpty();
    }
  }

  @Test
  void recognizesEveryUnacknowledgedUpdateAsItsOwn() {
    Baseline interrupted =
        compareValues("c", "a", compareValues("b", "a", INITIAL).baseline()).baseline();

    for (String destinationValue : Set.of("a", "b", "c")) {
      assertThat(compareValues("d", destinationValue, interrupted).updates())
          .containsExactly(new Update("main", destinationValue, "d"));
    }
  }

  @Test
  void keepsARewindToAValueThatItImportedEarlier() {
    Baseline confirmed =
        compareValues("c", "b", compareValues("b", "a", INITIAL).confirmUpdates()).confirmUpdates();

    assertThat(compareValues("c", "b", confirmed).keptNames()).containsExactly("main");
  }

  @Test
  void equalValuesResolveAConflict() {
    Baseline resolved = compareValues("merge", "merge", INITIAL).baseline();

    assertThat(compareValues("b", "merge", resolved).updates())
        .containsExactly(new Update("main", "merge", "b"));
  }

  private static Decision compareValues(String source, String destination, Baseline baseline) {
    return ImportPlanner.compareRefs(createRefs(source), createRefs(destination), baseline);
  }

  private static Map<String, String> createRefs(String value) {
    return value.isEmpty() ? Map.of() : Map.of("main", value);
  }
}
