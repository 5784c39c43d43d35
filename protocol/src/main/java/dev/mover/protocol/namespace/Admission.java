package dev.mover.protocol.namespace;

import dev.mover.protocol.AccessResponse.Status;
import dev.mover.protocol.Attributes;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.ImportRecord;
import dev.mover.protocol.ReadRequest;
import dev.mover.protocol.Receipt;
import dev.mover.protocol.ResourceKind;
import dev.mover.protocol.WriteRequest;
import dev.mover.protocol.WriterFence;
import dev.mover.protocol.directory.ResourceNames;
import java.util.Optional;

/**
 * Decides whether a copy serves a client's request.
 *
 * <p>The leader evaluates a write against one version of the copy and proposes it with that
 * version. The Write guard rejects the entry unless the copy is still ACTIVE at that version, so
 * these checks hold when the entry is applied.
 */
public final class Admission {
  /** What the leader does with one write request. */
  public sealed interface Verdict {}

  /** The request is new and allowed, and leaves the resource with {@code attributes}. */
  public record Accepted(Attributes attributes) implements Verdict {}

  /** An earlier attempt of the request was applied. */
  public record Replayed(Receipt receipt) implements Verdict {}

  public record Refused(Status status) implements Verdict {}

  private Admission() {}

  /** Returns OK if the copy owns the resource, and otherwise where the client should turn. */
  public static Status checkOwnership(CopyRecord copy) {
    if (Copies.isCurrent(copy)) {
      return Status.OK;
    }
    if (copy.hasSuccessor()) {
      return Status.MOVED;
    }
    return copy.getPurged() ? Status.CLOSED : Status.NOT_ACTIVE;
  }

  /** Checks a gateway's read against a record that was read after ReadIndex. */
  public static Status checkReadRequest(CopyRecord copy, ReadRequest request) {
    return Copies.isCurrent(copy)
            && !hasRecoveryFence(copy)
            && isFormerName(
                copy.getAttributes(), request.hasExpectedName(), request.getExpectedName())
        ? Status.CLOSED
        : checkRead(copy, request.getAttachment());
  }

  /** Checks a read against a record that was read after ReadIndex. */
  public static Status checkRead(CopyRecord copy, long attachment) {
    if (!Copies.isCurrent(copy)) {
      return checkOwnership(copy);
    }
    if (hasRecoveryFence(copy)) {
      return Status.RETRY;
    }
    if (copy.getAttributes().getClosed()) {
      return Status.CLOSED;
    }
    boolean isFenced =
        attachment != 0 && attachment != copy.getAttributes().getFence().getAttachment();
    return isFenced ? Status.FENCED : Status.OK;
  }

  /**
   * Checks a write. Within a batch, {@code copy} carries the attributes that the earlier writes
   * produce, and no two writes have the same request id.
   */
  public static Verdict checkWrite(
      CopyRecord copy, ReceiptLog receipts, WriteRequest request, long nowMillis) {
    if (!Copies.isCurrent(copy)) {
      return new Refused(checkOwnership(copy));
    }
    if (hasRecoveryFence(copy)) {
      return new Refused(Status.RETRY);
    }
    Optional<Receipt> receipt = receipts.findReceipt(request.getRequestId());
    if (receipt.isPresent()) {
      return new Replayed(receipt.get());
    }
    // After a recovery has lowered the version, the request's receipt would precede the one that
    // it names, and could be evicted unnoticed.
    if (!receipts.isCompleteAfter(request.getKnownVersion())
        || request.getKnownVersion() > copy.getVersion()) {
      return new Refused(Status.RECEIPT_EVICTED);
    }
    if (copy.getState() == CopyState.PAUSED) {
      return new Refused(Status.RETRY);
    }
    Status status = checkAttributes(copy.getAttributes(), request);
    if (status == Status.OK && findViolation(copy, request).isPresent()) {
      status = Status.INVALID;
    }
    return status == Status.OK
        ? new Accepted(computeAttributes(copy, request, nowMillis))
        : new Refused(status);
  }

  /** Returns the user's message if {@code request} is INVALID, now and at every later version. */
  public static Optional<String> findViolation(CopyRecord copy, WriteRequest request) {
    boolean changesContent =
        switch (request.getOperation()) {
          case CLOSE, REOPEN, RENAME -> false;
          case CONTENT, ATTACH, OPEN_SESSION, RESIZE, UNRECOGNIZED -> true;
        };
    String name = copy.getAttributes().getName();
    if (changesContent && copy.getSpec().getReadOnly()) {
      return Optional.of(name + " is a read-only copy; write to a copy of it");
    }
    // An earlier write of the same batch has changed only the attributes.
    long sizeBytes =
        Math.max(copy.getSpec().getVolumeSizeBytes(), copy.getAttributes().getVolumeSizeBytes());
    if (request.getOperation() == WriteRequest.Operation.RESIZE
        && request.getVolumeSizeBytes() < sizeBytes) {
      return Optional.of(
          "%s has %d bytes, and cannot shrink to %d"
              .formatted(name, sizeBytes, request.getVolumeSizeBytes()));
    }
    return Optional.empty();
  }

  /** Returns whether the destination of a move may own the resource. See SetRecoveryFence. */
  public static boolean hasRecoveryFence(CopyRecord copy) {
    return copy.getUnconfirmedMoveEpoch() != 0;
  }

  /** Returns whether a volume was attached after its last close or import. */
  public static boolean hasClient(Attributes attributes) {
    return attributes.getFence().getAttachment() != attributes.getReleasedAttachment();
  }

  /** Returns the number of writes that have raised the fence, plus what Recover has added. */
  public static long countFenceChanges(Attributes attributes) {
    WriterFence fence = attributes.getFence();
    return fence.getAttachment() + fence.getSession() - attributes.getFenceSkipTotal();
  }

  /** A gateway with a stale cache would otherwise serve the name's next owner from this copy. */
  private static boolean isFormerName(
      Attributes attributes, boolean knowsRenames, String expectedName) {
    return attributes.getNameVersion() > 0
        && (!knowsRenames
            || (!expectedName.isEmpty()
                && !ResourceNames.isSameName(attributes.getName(), expectedName)));
  }

  private static Status checkAttributes(Attributes attributes, WriteRequest request) {
    if (isFormerName(attributes, request.hasExpectedName(), request.getExpectedName())) {
      return Status.CLOSED;
    }
    WriterFence fence = attributes.getFence();
    return switch (request.getOperation()) {
      case CLOSE, REOPEN, RENAME -> Status.OK;
      case RESIZE -> checkWriter(attributes, true);
      case ATTACH ->
          checkWriter(
              attributes,
              !request.getIsImport() || request.getIsForced() || !hasClient(attributes));
      case OPEN_SESSION -> checkWriter(attributes, canOpenSession(fence, request));
      case CONTENT ->
          checkWriter(
              attributes,
              fence.equals(request.getFence()) && followsLastImport(attributes, request));
      case UNRECOGNIZED -> Status.INVALID;
    };
  }

  private static boolean followsLastImport(Attributes attributes, WriteRequest request) {
    return !request.hasImportCondition()
        || request
            .getImportCondition()
            .getExpectedWriteId()
            .equals(attributes.getLastImport().getWriteId());
  }

  private static boolean canOpenSession(WriterFence current, WriteRequest request) {
    WriterFence requested = request.getFence();
    boolean isUnconditional = requested.getSession() == 0 && !request.getChecksSession();
    return current.getAttachment() == requested.getAttachment()
        && (isUnconditional || requested.getSession() == current.getSession());
  }

  private static Status checkWriter(Attributes attributes, boolean isCurrentWriter) {
    if (attributes.getClosed()) {
      return Status.CLOSED;
    }
    return isCurrentWriter ? Status.OK : Status.FENCED;
  }

  private static Attributes computeAttributes(
      CopyRecord copy, WriteRequest request, long nowMillis) {
    Attributes current = copy.getAttributes();
    long skipCount = Integer.toUnsignedLong(request.getFenceSkipCount());
    return switch (request.getOperation()) {
      case UNRECOGNIZED -> current;
      case CONTENT ->
          request.hasImportCondition()
              ? current.toBuilder()
                  .setLastImport(
                      ImportRecord.newBuilder()
                          .setWriteId(request.getImportCondition().getWriteId()))
                  .build()
              : current;
      case ATTACH ->
          request.getIsImport()
              ? detachClient(current, skipCount)
              : raiseAttachment(current, skipCount);
      case RESIZE -> current.toBuilder().setVolumeSizeBytes(request.getVolumeSizeBytes()).build();
      case OPEN_SESSION -> raiseSession(current, skipCount);
      case RENAME ->
          request.getNameVersion() > current.getNameVersion()
              ? current.toBuilder()
                  .setName(request.getNewName())
                  .setNameVersion(request.getNameVersion())
                  .build()
              : current;
      case REOPEN ->
          current.toBuilder()
              .clearClosed()
              .clearClosedAtMillis()
              .clearCloseUnconfirmed()
              .clearClosedBeforeRecovery()
              .build();
      case CLOSE -> {
        Attributes detached =
            copy.getSpec().getKind() == ResourceKind.VOLUME ? detachClient(current, 0) : current;
        yield current.getClosed()
                && !current.getCloseUnconfirmed()
                && !current.getClosedBeforeRecovery()
            ? current
            : detached.toBuilder()
                .setClosed(true)
                .setClosedAtMillis(nowMillis)
                .setVersionBeforeClose(copy.getVersion())
                .clearCloseUnconfirmed()
                .clearClosedBeforeRecovery()
                .build();
      }
    };
  }

  private static Attributes detachClient(Attributes attributes, long skipCount) {
    Attributes raised = raiseAttachment(attributes, skipCount);
    return raised.toBuilder().setReleasedAttachment(raised.getFence().getAttachment()).build();
  }

  private static Attributes raiseAttachment(Attributes attributes, long skipCount) {
    WriterFence fence = attributes.getFence();
    return attributes.toBuilder()
        .setFence(fence.toBuilder().setAttachment(fence.getAttachment() + skipCount + 1))
        .setFenceSkipTotal(attributes.getFenceSkipTotal() + skipCount)
        .build();
  }

  private static Attributes raiseSession(Attributes attributes, long skipCount) {
    WriterFence fence = attributes.getFence();
    return attributes.toBuilder()
        .setFence(fence.toBuilder().setSession(fence.getSession() + skipCount + 1))
        .setFenceSkipTotal(attributes.getFenceSkipTotal() + skipCount)
        .build();
  }
}
