package dev.mover.cli.command;

import dev.mover.cli.output.Output;
import dev.mover.directory.AuditQueue;
import dev.mover.gateway.api.client.AuditRecorder;
import dev.mover.gateway.api.client.AuditRecorder.Operation;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.runtime.RandomIds;
import java.io.IOException;
import java.time.Instant;

/**
 * Records a recovery that uses no gateway in the {@link AuditQueue} of its node. The recovery
 * proceeds without its event, because it may be needed to restore a majority.
 */
final class RecoveryEvents {
  @FunctionalInterface
  interface EventStore {
    void storeEvent(DirectoryCommand command) throws IOException;
  }

  private final EventStore store;
  private final Output output;

  RecoveryEvents(EventStore store, Output output) {
    this.store = store;
    this.output = output;
  }

  /** Stores the event before {@code operation} runs, and a second one if it fails. */
  <T> T runRecorded(String action, String nodeId, Operation<T> operation) throws IOException {
    recordEvent(action, nodeId, "");
    try {
      return operation.runOperation();
    } catch (IOException | RuntimeException e) {
      recordEvent(action + ".failed", nodeId, String.valueOf(e.getMessage()));
      throw e;
    }
  }

  private void recordEvent(String action, String nodeId, String detail) {
    DirectoryCommand command =
        DirectoryCommand.newBuilder()
            .setRequestId(RandomIds.generateId())
            .setActor("user:" + System.getProperty("user.name"))
            .setRecordEvent(AuditRecorder.createEvent(action, nodeId, detail))
            .build();
    try {
      store.storeEvent(AuditQueue.addActionTime(command, Instant.now()));
    } catch (IOException e) {
      output.printNotice(
          "Node %s has not stored the audit event %s: %s"
              .formatted(nodeId, action, e.getMessage()));
    }
  }
}
