package dev.mover.protocol.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.protocol.transfer.TransferFailure.Kind;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BulkCopyProcedureTest {
  private static final List<String> SENDERS = List.of("a", "b", "c");

  @Test
  void aRepeatedCopyKeepsItsPrimaryUntilThatFails() {
    BulkCopyProcedure procedure = new BulkCopyProcedure(SENDERS, "c");
    assertThat(procedure.getSenders()).containsExactly("c", "a", "b");

    procedure.acceptAttempt(new BulkCopyOutcome.Failed(TransferFailure.createTransient("down")));

    assertThat(procedure.getSenders()).containsExactly("a", "b", "c");
  }

  @Test
  void aPrimaryThatHasLeftTheGroupIsNotUsed() {
    assertThat(new BulkCopyProcedure(SENDERS, "removed").getSenders()).isEqualTo(SENDERS);
  }

  @ParameterizedTest
  @CsvSource({"TRANSIENT,TRANSIENT", "CORRUPT_SOURCE,PERMANENT"})
  void corruptionIsPermanentOnlyIfEveryPrimaryShowsItTwice(Kind lastKind, Kind expectedKind) {
    BulkCopyProcedure procedure = new BulkCopyProcedure(SENDERS);
    for (int index = 1; index < 2 * SENDERS.size(); index++) {
      procedure.acceptAttempt(createFailure(Kind.CORRUPT_SOURCE));
      assertThat(procedure.findOutcome()).isEmpty();
    }

    procedure.acceptAttempt(createFailure(lastKind));

    assertThat(procedure.findOutcome()).contains(createFailure(expectedKind));
  }

  private static BulkCopyOutcome createFailure(Kind kind) {
    return new BulkCopyOutcome.Failed(new TransferFailure(kind, "damaged"));
  }
}
