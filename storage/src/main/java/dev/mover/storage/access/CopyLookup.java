package dev.mover.storage.access;

import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.WriteRequest;
import dev.mover.protocol.namespace.Admission;
import dev.mover.storage.replica.Replica;
import dev.mover.storage.replica.ReplicaSet;
import dev.mover.storage.replica.RequestRate;
import dev.mover.storage.state.NamespaceState;
import java.time.Duration;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;

/**
 * Finds the copy that a client's request names. A gateway reaches a STAGING copy only after its
 * source was sealed, so Activate is usually in flight, and the lookup waits for it.
 */
final class CopyLookup {
  /** After this time without an Activate, the gateway is told to send one. */
  private static final Duration PROPOSAL_TIMEOUT = Duration.ofMillis(200);

  private static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(1);

  private CopyLookup() {}

  /** Returns the copy's committed record. */
  static CopyRecord awaitActivation(NamespaceState state, ReplicaSet replicas, CopyId id)
      throws InterruptedException {
    return awaitRecord(state, replicas, id, RequestRate::recordRead, _ -> false);
  }

  /**
   * Returns the record that {@code request} is validated against. It is uncommitted only for a new
   * write, whose own commit then proves the activation.
   */
  static CopyRecord awaitWriteBase(NamespaceState state, ReplicaSet replicas, WriteRequest request)
      throws InterruptedException {
    CopyId id = request.getCredential().getCopy();
    return awaitRecord(
        state,
        replicas,
        id,
        RequestRate::recordWrite,
        activated ->
            Admission.checkWrite(
                    activated,
                    state.getRecords().getReceipts(id),
                    request,
                    System.currentTimeMillis())
                instanceof Admission.Accepted);
  }

  private static CopyRecord awaitRecord(
      NamespaceState state,
      ReplicaSet replicas,
      CopyId id,
      ObjLongConsumer<RequestRate> rateRecorder,
      Predicate<CopyRecord> isUsableBeforeCommit)
      throws InterruptedException {
    Replica replica = replicas.findReplica(id).orElse(null);
    if (replica == null) {
      return state.getRecords().getRecord(id);
    }
    rateRecorder.accept(replica.getRequestRate(), System.nanoTime());
    CopyRecord record =
        replica.awaitRecord(_ -> !isStaging(replica.getWriteBaseRecord()), PROPOSAL_TIMEOUT);
    CopyRecord baseRecord = replica.getWriteBaseRecord();
    if (!isStaging(record) || isStaging(baseRecord)) {
      return record;
    }
    return isUsableBeforeCommit.test(baseRecord)
        ? baseRecord
        : replica.awaitRecord(latest -> !isStaging(latest), COMMIT_TIMEOUT);
  }

  private static boolean isStaging(CopyRecord record) {
    return record.getState() == CopyState.STAGING;
  }
}
