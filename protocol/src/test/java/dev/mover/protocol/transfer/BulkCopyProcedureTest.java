package dev.mover.protocol.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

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
}
