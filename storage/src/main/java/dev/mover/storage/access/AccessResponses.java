package dev.mover.storage.access;

import dev.mover.protocol.AccessResponse;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.Receipt;
import dev.mover.protocol.namespace.Admission;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Builds the responses to reads and writes. */
final class AccessResponses {
  private AccessResponses() {}

  static AccessResponse create(
      AccessResponse.Status status, CopyRecord record, @Nullable String message) {
    return AccessResponse.newBuilder()
        .setStatus(status)
        .setRecord(record)
        .setMessage(
            status == AccessResponse.Status.RETRY && Admission.hasRecoveryFence(record)
                ? "its recovered namespace has yet to learn whether the destination of its move is active"
                : Objects.toString(message, ""))
        .build();
  }

  static AccessResponse fromVerdict(Admission.Verdict verdict, CopyRecord record) {
    return switch (verdict) {
      case Admission.Replayed(Receipt receipt) ->
          AccessResponse.newBuilder()
              .setStatus(AccessResponse.Status.OK)
              .setRecord(record)
              .setOutcome(receipt.getOutcome())
              .build();
      case Admission.Refused(AccessResponse.Status status) ->
          create(
              status,
              record,
              record.getState() == CopyState.PAUSED ? "writes are paused for a move" : "");
      case Admission.Accepted _ ->
          throw new IllegalArgumentException("an accepted write has no response before its commit");
    };
  }
}
