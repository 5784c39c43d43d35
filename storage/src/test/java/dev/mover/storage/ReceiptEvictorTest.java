package dev.mover.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.TextFormat;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.namespace.NamespaceStateMachine;
import dev.mover.runtime.config.Settings;
import dev.mover.runtime.memory.MemoryBudget;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReceiptEvictorTest {
  @ParameterizedTest
  @CsvSource({"VOLUME, gateway.volumeHoldTimeout", "REPOSITORY, gateway.holdTimeout"})
  void receiptOutlastsTheHoldTimeoutOfItsKind(String kind, String setting) throws IOException {
    NamespaceStateMachine records = new NamespaceStateMachine();
    NamespaceCommand creation = parseCommand("create { spec { kind: " + kind + " } }");
    var _ = records.apply(creation);
    var _ =
        records.apply(parseCommand("write { changes { receipt { request_id: 'a' version: 1 } } }"));
    ReceiptEvictor evictor =
        new ReceiptEvictor(new MemoryBudget(1 << 30), Settings.parse(Map.of(setting, "10m")), 0);

    int seconds = 0;
    while (seconds < 3600 && records.getReceipts(creation.getCopy()).isCompleteAfter(0)) {
      evictor.evictIfDue(records, TimeUnit.SECONDS.toNanos(++seconds));
    }

    // The receipt belongs to the first of two generations.
    assertThat(seconds).isEqualTo(2 * (600 + 40));
  }

  private static NamespaceCommand parseCommand(String operation) throws IOException {
    return TextFormat.parse(
        "copy { resource_id: 'id' epoch: 1 } " + operation, NamespaceCommand.class);
  }
}
