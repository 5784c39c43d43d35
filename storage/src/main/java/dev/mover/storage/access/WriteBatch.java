package dev.mover.storage.access;

import com.google.protobuf.ByteString;
import dev.mover.protocol.AccessResponse;
import dev.mover.protocol.Attributes;
import dev.mover.protocol.Change;
import dev.mover.protocol.CommandResult;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.WriteRequest;
import dev.mover.protocol.namespace.Admission;
import dev.mover.protocol.namespace.ClientChangedRefs;
import dev.mover.protocol.namespace.ReceiptLog;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.replica.Replica;
import dev.mover.storage.replica.ReplicaUnavailableException;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.storage.spi.PreparedWrite;
import dev.mover.storage.spi.WriteDecision;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

/** The writes to one copy that are validated against one version and committed as one entry. */
final class WriteBatch {
  /** A queued write and the future of its response. */
  record Submission(PendingWrite write, CompletableFuture<AccessResponse> response) {}

  private record AcceptedWrite(Submission submission, Change.Builder change) {}

  private final Replica replica;
  private final CopyRecord baseRecord;
  private final List<Submission> submissions;
  private final List<NamespaceCommand.Write> predecessors;
  private final List<AcceptedWrite> acceptedWrites = new ArrayList<>();
  private final IdentityHashMap<Submission, Admission.Verdict> verdicts = new IdentityHashMap<>();
  private final IdentityHashMap<Submission, WriteDecision> contentDecisions =
      new IdentityHashMap<>();

  /** {@code predecessors} are proposed and consecutive, and may or may not be applied. */
  WriteBatch(
      Replica replica, List<Submission> submissions, List<NamespaceCommand.Write> predecessors) {
    this.replica = replica;
    this.submissions = submissions;
    this.predecessors = predecessors;
    CopyRecord latest = replica.getWriteBaseRecord();
    if (predecessors.isEmpty()) {
      baseRecord = latest;
    } else {
      NamespaceCommand.Write last = predecessors.getLast();
      baseRecord =
          latest.toBuilder().setVersion(last.getBaseVersion() + last.getChangesCount()).build();
    }
  }

  /**
   * Validates and commits the writes, and completes every response. The entry is proposed even if
   * every write is refused: its commit proves that the refusals were decided on the current state.
   *
   * @param proposalListener takes the queued entry if another may follow it before its commit
   * @return whether the entry was accepted
   */
  boolean commit(
      NamespaceGroup group, ReceiptLog receipts, Consumer<NamespaceCommand.Write> proposalListener)
      throws IOException {
    admitWrites(receipts);
    if (baseRecord.getState() != CopyState.ACTIVE || !decideContent() || hasExpiredWrite()) {
      completeWithRetry();
      return false;
    }
    if (baseRecord.getAttributes().hasLastImport()) {
      updateClientChangedRefs();
    }
    NamespaceCommand.Write.Builder write =
        NamespaceCommand.Write.newBuilder().setBaseVersion(baseRecord.getVersion());
    for (AcceptedWrite accepted : acceptedWrites) {
      Change change = accepted.change().build();
      write.addChanges(change);
      verdicts.put(accepted.submission(), new Admission.Replayed(change.getReceipt()));
    }
dev.mover.runtime.Trace.add(replica.getId().getResourceId(), replica.getId().getEpoch() == 1 ? "s.decided" : "d.decided");
    setProposalStates(PendingWrite.ProposalState.OUTCOME_UNKNOWN);
    if (!predecessors.isEmpty()) {
      write.setBaseId(predecessors.getLast().getId());
    }
    if (group.getStatus().featureLevel() >= FeatureLevel.RELEASE_0_4
        && !baseRecord.getAttributes().hasLastImport()
        && submissions.stream().allMatch(submission -> submission.write().supportsPipelining())) {
      write.setId(ThreadLocalRandom.current().nextLong() | 1);
    }
    NamespaceCommand.Write entry = write.build();
    CommandResult result =
        group.proposeInOrder(
            NamespaceCommand.newBuilder().setCopy(baseRecord.getId()).setWrite(entry),
            entry.getId() == 0 ? () -> {} : () -> proposalListener.accept(entry));
dev.mover.runtime.Trace.add(replica.getId().getResourceId(), replica.getId().getEpoch() == 1 ? "s.committed" : "d.committed");
    setProposalStates(PendingWrite.ProposalState.APPLIED);
    if (!result.getRejection().isEmpty()) {
      completeWithRetry();
      return false;
    }
    verdicts.forEach(
        (submission, verdict) ->
            submission
                .response()
                .complete(AccessResponses.fromVerdict(verdict, result.getRecord())));
    return true;
  }

  private void setProposalStates(PendingWrite.ProposalState state) {
    acceptedWrites.forEach(accepted -> accepted.submission().write().setProposalState(state));
  }

  private void admitWrites(ReceiptLog receipts) {
    CopyRecord record = baseRecord;
    Set<ByteString> requestIds = new HashSet<>();
    boolean hasAcceptedImport = false;
    for (Submission submission : submissions) {
      WriteRequest request = submission.write().getRequest();
      // An import's record is incomplete until its content is decided, so no write may copy it.
      Admission.Verdict verdict =
          !hasAcceptedImport && requestIds.add(request.getRequestId())
              ? Admission.checkWrite(record, receipts, request, System.currentTimeMillis())
              : new Admission.Refused(AccessResponse.Status.RETRY);
      verdicts.put(submission, verdict);
      if (verdict instanceof Admission.Accepted(Attributes attributes)) {
        Change.Builder change = Change.newBuilder();
        change
            .getReceiptBuilder()
            .setRequestId(request.getRequestId())
            .setVersion(baseRecord.getVersion() + acceptedWrites.size() + 1);
        if (request.getOperation() != WriteRequest.Operation.CONTENT) {
          change
              .setAttributes(attributes)
              .getReceiptBuilder()
              .setOutcome(attributes.toByteString());
          record = record.toBuilder().setAttributes(attributes).build();
        } else if (request.hasImportCondition()) {
          change.setAttributes(attributes);
          hasAcceptedImport = true;
        }
        acceptedWrites.add(new AcceptedWrite(submission, change));
      }
    }
  }

  /** Fills in the body and outcome of each CONTENT write. Returns false if the replica cannot. */
  private boolean decideContent() throws IOException {
    List<PreparedWrite> contents = new ArrayList<>();
    List<Change.Builder> changes = new ArrayList<>();
    List<Submission> contentSubmissions = new ArrayList<>();
    for (AcceptedWrite accepted : acceptedWrites) {
      accepted
          .submission()
          .write()
          .getContent()
          .ifPresent(
              content -> {
                contents.add(content);
                changes.add(accepted.change());
                contentSubmissions.add(accepted.submission());
              });
    }
    List<Change> precedingChanges =
        predecessors.stream().flatMap(entry -> entry.getChangesList().stream()).toList();
    List<WriteDecision> decisions;
    try {
      decisions =
          contents.isEmpty()
              ? List.of()
              : replica
                  .decideWrites(baseRecord.getVersion(), precedingChanges, contents)
                  .orElse(List.of());
    } catch (CorruptCopyException e) {
      replica.reportDamage(e);
      throw new ReplicaUnavailableException(replica.getId(), "it is damaged");
    }
    for (int index = 0; index < decisions.size(); index++) {
      WriteDecision decision = decisions.get(index);
      changes
          .get(index)
          .setBody(decision.body())
          .getReceiptBuilder()
          .setOutcome(decision.outcome());
      contentDecisions.put(contentSubmissions.get(index), decision);
      changes
          .get(index)
          .addAllPayloads(contents.get(index).getPayloads())
          .setErasesData(contents.get(index).erasesData());
      if (changes.get(index).hasAttributes()) {
        changes
            .get(index)
            .getAttributesBuilder()
            .getLastImportBuilder()
            .setIsRejected(decision.status() != WriteDecision.Status.ACCEPTED);
      }
    }
    return decisions.size() == contents.size();
  }

  /** An import is the last accepted write, so no other decision depends on one that is refused. */
  private void updateClientChangedRefs() {
    Attributes current = baseRecord.getAttributes();
    for (AcceptedWrite accepted : List.copyOf(acceptedWrites)) {
      Change.Builder change = accepted.change();
      WriteRequest request = accepted.submission().write().getRequest();
      WriteDecision decision = contentDecisions.get(accepted.submission());
      List<Long> nameHashes = decision == null ? List.of() : decision.changedRefHashes();
      Attributes next = change.hasAttributes() ? change.getAttributes() : current;
      if (current.hasClientChangedRefs()) {
        next = next.toBuilder().setClientChangedRefs(current.getClientChangedRefs()).build();
      }
      next =
          request.hasImportCondition()
              ? ClientChangedRefs.admitImport(next, request.getImportCondition(), nameHashes)
                  .orElse(null)
              : ClientChangedRefs.recordClientWrite(next, nameHashes);
      if (next == null || (decision != null && decision.status() == WriteDecision.Status.FENCED)) {
        acceptedWrites.removeLast();
        verdicts.put(accepted.submission(), new Admission.Refused(AccessResponse.Status.FENCED));
      } else if (change.hasAttributes() || !next.equals(current)) {
        change.setAttributes(next);
        current = next;
      }
    }
  }

  /** The decisions depend on each other, so the other writes are decided again without it. */
  private boolean hasExpiredWrite() {
    for (AcceptedWrite accepted : acceptedWrites) {
      if (accepted.submission().write().getDeadline().isExpired()) {
        return true;
      }
    }
    return false;
  }

  private void completeWithRetry() {
    AccessResponse response =
        AccessResponses.create(AccessResponse.Status.RETRY, replica.getRecord(), "");
    submissions.forEach(submission -> submission.response().complete(response));
  }
}
