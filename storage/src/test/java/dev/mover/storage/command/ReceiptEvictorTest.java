package dev.mover.storage.command;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.Receipt;
import dev.mover.protocol.namespace.NamespaceStateMachine;
import dev.mover.runtime.config.Settings;
import dev.mover.runtime.memory.MeasuredUsage;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReceiptEvictorTest {
  /** The pool's guarantee holds about 130 receipts, and its maximum about 780. */
  private static final long HEAP_BYTES = 1 << 20;

  private final NamespaceStateMachine state = new NamespaceStateMachine();
  private final MemoryBudget budget = new MemoryBudget(HEAP_BYTES);
  private final ReceiptEvictor smallHeapEvictor =
      new ReceiptEvictor(budget, Settings.parse(Map.of()), 0);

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

  @Test
  void volumeLoadEvictsNeitherAPushReceiptNorTheLatestOfAVolume() throws IOException {
    CopyId repository = createCopy("REPOSITORY");
    CopyId volume = createCopy("VOLUME");
    addReceipts(repository, 1);

    for (int seconds = 1; seconds < 60; seconds++) {
      addReceipts(volume, 1000);
      evictAt(seconds);
    }
    evictAt(60);
    evictAt(61);

    assertThat(state.getReceipts(repository).isCompleteAfter(0)).isTrue();
    assertThat(state.getReceipts(volume).getHistory(Long.MAX_VALUE).getReceiptsList())
        .extracting(Receipt::getVersion)
        .containsExactly(59_000L);
  }

  @ParameterizedTest
  @CsvSource({"300, 40", "1000, 2"})
  void pushReceiptOutlastsItsHoldWithinTheMaximumOfThePool(int receiptCount, int expectedSeconds)
      throws IOException {
    CopyId repository = createCopy("REPOSITORY");
    addReceipts(repository, receiptCount);
    // Other consumers leave the pool only its guarantee.
    new MeasuredUsage(budget, MemoryPool.WORK).setBytes(HEAP_BYTES);

    int seconds = 0;
    while (seconds < 3600 && state.getReceipts(repository).isCompleteAfter(0)) {
      evictAt(++seconds);
    }

    assertThat(seconds).isEqualTo(expectedSeconds);
  }

  private void evictAt(int seconds) {
    smallHeapEvictor.evictIfDue(state, TimeUnit.SECONDS.toNanos(seconds));
  }

  private CopyId createCopy(String kind) throws IOException {
    CopyId id = CopyId.newBuilder().setResourceId(kind).setEpoch(1).build();
    var _ =
        state.apply(
            parseCommand("create { spec { kind: " + kind + " } }").toBuilder().setCopy(id).build());
    return id;
  }

  private void addReceipts(CopyId id, int receiptCount) {
    long baseVersion = state.getRecord(id).getVersion();
    NamespaceCommand.Builder command = NamespaceCommand.newBuilder().setCopy(id);
    command.getWriteBuilder().setBaseVersion(baseVersion);
    for (long version = baseVersion + 1; version <= baseVersion + receiptCount; version++) {
      command
          .getWriteBuilder()
          .addChangesBuilder()
          .getReceiptBuilder()
          .setRequestId(ByteString.copyFromUtf8("%016d".formatted(version)))
          .setVersion(version);
    }
    assertThat(state.apply(command.build()).getRejection()).isEmpty();
  }

  private static NamespaceCommand parseCommand(String operation) throws IOException {
    return TextFormat.parse(
        "copy { resource_id: 'id' epoch: 1 } " + operation, NamespaceCommand.class);
  }
}
