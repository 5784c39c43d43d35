package dev.mover.protocol.plan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.protocol.ImportRecord;
import dev.mover.protocol.plan.ImportPlanner.Baseline;
import dev.mover.protocol.plan.ImportPlanner.Decision;
import dev.mover.protocol.plan.ImportPlanner.Update;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class ImportPlannerTest {
  private static final Baseline INITIAL = Baseline.create(Map.of("main", "a"), "first");
  private static final Baseline INTERRUPTED =
      INITIAL.beginWrite("second", compareValues("b", "a", INITIAL).updates());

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
      Decision conflict = compareValues("b", destinationValue, kept.baseline());

      assertThat(kept.keptNames()).containsExactly("main");
      assertThat(kept.updates()).isEmpty();
      assertThat(conflict.conflictingNames()).containsExactly("main");
      assertThat(conflict.updates()).isEmpty();
    }
  }

  @Test
  void keepsARevertOfAnUnacknowledgedWriteThatApplied() {
    Baseline resolved = INTERRUPTED.resolveWrite(createRecord("second", false)).orElseThrow();

    assertThat(compareValues("b", "a", resolved).keptNames()).containsExactly("main");
    assertThat(compareValues("c", "b", resolved).updates())
        .containsExactly(new Update("main", "b", "c"));
  }

  @Test
  void repeatsAWriteThatWasRejectedOrCancelled() {
    for (ImportRecord destination :
        Set.of(
            createRecord("second", true),
            createRecord(INTERRUPTED.deriveCancellationId(), false))) {
      assertThat(INTERRUPTED.resolveWrite(destination))
          .contains(Baseline.create(INITIAL.common(), destination.getWriteId()));
    }
  }

  @Test
  void writeStaysPendingUntilTheDestinationRecordsASuccessor() {
    assertThat(INTERRUPTED.resolveWrite(createRecord("first", false))).contains(INTERRUPTED);
  }

  @Test
  void unknownWriteInvalidatesTheBaseline() {
    for (String writeId : Set.of("foreign", "")) {
      assertThat(INITIAL.resolveWrite(createRecord(writeId, false))).isEmpty();
      assertThat(INTERRUPTED.resolveWrite(createRecord(writeId, false))).isEmpty();
    }
  }

  @Test
  void equalValuesResolveAConflict() {
    Baseline resolved = compareValues("merge", "merge", INITIAL).baseline();

    assertThat(compareValues("b", "merge", resolved).updates())
        .containsExactly(new Update("main", "merge", "b"));
  }

  private static ImportRecord createRecord(String writeId, boolean isRejected) {
    return ImportRecord.newBuilder().setWriteId(writeId).setIsRejected(isRejected).build();
  }

  private static Decision compareValues(String source, String destination, Baseline baseline) {
    return ImportPlanner.compareRefs(
        createRefs(source), createRefs(destination), baseline, _ -> false);
  }

  private static Map<String, String> createRefs(String value) {
    return value.isEmpty() ? Map.of() : Map.of("main", value);
  }
}
