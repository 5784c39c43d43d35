package dev.mover.storage.access;

import dev.mover.protocol.WriteRequest;
import dev.mover.protocol.namespace.ReceiptLog;
import dev.mover.storage.spi.PreparedWrite;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A write request between its arrival at the leader and its response. */
final class PendingWrite {
  /** What is known about the last entry that included the write. */
  enum ProposalState {
    NOT_PROPOSED,
    OUTCOME_UNKNOWN,
    /** This member has applied the entry, whether or not the state machine rejected it. */
    APPLIED
  }

  private final WriteDeadline deadline;
  private volatile ProposalState proposalState = ProposalState.NOT_PROPOSED;
  private volatile WriteRequest request;
  private volatile @Nullable PreparedWrite content;

  PendingWrite(WriteRequest request, WriteDeadline deadline) {
    this.request = request;
    this.deadline = deadline;
  }

  WriteDeadline getDeadline() {
    return deadline;
  }

  WriteRequest getRequest() {
    return request;
  }

  /** Returns the validated body of a CONTENT write. */
  Optional<PreparedWrite> getContent() {
    return Optional.ofNullable(content);
  }

  void setContent(PreparedWrite preparedWrite) {
    content = preparedWrite;
  }

  ProposalState getProposalState() {
    return proposalState;
  }

  void setProposalState(ProposalState state) {
    proposalState = state;
  }

  /** Such a write changes no attribute, so only its store needs to know it before its commit. */
  boolean supportsPipelining() {
    return !request.hasImportCondition()
        && getContent().filter(PreparedWrite::supportsPipelining).isPresent();
  }

  int getMaxBodyBytes() {
    return getContent().map(PreparedWrite::getMaxBodyBytes).orElse(0);
  }

  /**
   * Raises the known version if no attempt of this request was applied up to {@code version}, so
   * that a long upload outlives the eviction of other writes' receipts.
   */
  void raiseKnownVersion(ReceiptLog receipts, long version) {
    if (receipts.findReceipt(request.getRequestId()).isEmpty()
        && receipts.isCompleteAfter(request.getKnownVersion())) {
      request = request.toBuilder().setKnownVersion(version).build();
    }
  }
}
