package dev.mover.faults.simulator;

import static dev.mover.faults.simulator.InvariantViolation.checkInvariant;

import com.google.protobuf.ByteString;
import dev.mover.faults.simulator.CopyFiles.Damage;
import dev.mover.protocol.AccessResponse;
import dev.mover.protocol.Attributes;
import dev.mover.protocol.Change;
import dev.mover.protocol.ChangeRange;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.MoveRecord;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.WriteRequest;
import dev.mover.protocol.namespace.Admission;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * The history that one resource must have, and the invariants over all of its copies. It compares
 * states itself, so that a defect in the production predicates cannot hide a violation.
 */
final class ResourceModel {
  private record Copy(CopyRecord record, CopyFiles files) {
    boolean hasState(CopyState state) {
      return record.getState() == state;
    }

    boolean isServing() {
      return hasState(CopyState.ACTIVE) || hasState(CopyState.PAUSED);
    }
  }

  private final NavigableMap<Long, Copy> copiesByEpoch = new TreeMap<>();
  private final List<Change> history = new ArrayList<>();
  private final Set<ByteString> appliedRequestIds = new HashSet<>();
  private final Set<Long> heldEpochs = new HashSet<>();
  private final Map<Long, ChangeRange> remaindersBySuccessorEpoch = new HashMap<>();
  private Attributes attributes = Attributes.getDefaultInstance();
  private boolean purged;
  private boolean nameReleased;

  long getVersion() {
    return history.size();
  }

  boolean isApplied(ByteString requestId) {
    return appliedRequestIds.contains(requestId);
  }

  /** Call before {@link #checkEntry}, while the model has the copy's previous state. */
  void checkWrite(CopyId id, Change change, WriteRequest request) {
    checkInvariant(
        getCopy(id.getEpoch()).hasState(CopyState.ACTIVE),
        "a copy that is not ACTIVE accepted a write",
        id);
    checkInvariant(
        appliedRequestIds.add(request.getRequestId()), "a request was applied twice", request);
    if (request.getOperation() == WriteRequest.Operation.CONTENT) {
      checkInvariant(!attributes.getClosed(), "a closed resource accepted a write", request);
      checkInvariant(
          attributes.getFence().equals(request.getFence()),
          "a fenced writer's request was applied",
          request);
    }
    history.add(change);
    attributes = change.hasAttributes() ? change.getAttributes() : attributes;
  }

  void checkEntry(NamespaceCommand command, CopyRecord record, CopyFiles files) {
    Copy copy = new Copy(record, files);
    copiesByEpoch.put(record.getId().getEpoch(), copy);
    if (command.getSeal().hasRemainder()) {
      remaindersBySuccessorEpoch.put(
          record.getSuccessor().getEpoch(), command.getSeal().getRemainder());
    } else if (command.hasRetire()) {
      remaindersBySuccessorEpoch.remove(record.getSuccessor().getEpoch());
    }
    if (command.hasCreate() && command.getFeatureLevel() > FeatureLevel.BASELINE) {
      attributes = attributes.toBuilder().setName(command.getCreate().getName()).build();
    } else if (command.hasPurge()) {
      checkInvariant(attributes.getClosed(), "an open resource was purged", record);
      purged = true;
    } else if (command.hasReclaim()) {
      checkReclaim(copy);
    } else if (command.hasSeal() || command.hasPause()) {
      checkInvariant(
          !heldEpochs.contains(record.getPinEpoch()), "a held move began its cutover", record);
    }
    checkInvariant(
        !copy.hasState(CopyState.DELETED) || record.getPinEpoch() == 0,
        "a pinned copy was deleted",
        record);
    checkInvariant(
        !copy.hasState(CopyState.STAGING)
            || record.getDigest().isEmpty()
            || (files.isComplete() && files.getChanges().size() >= record.getVersion()),
        "a verified copy has no replica at its version",
        record);
    checkOwnership();
    checkNameRelease();
  }

  void checkResource(ResourceRecord resource) {
    if (resource.getState() == ResourceRecord.State.RELEASED) {
      recordNameRelease();
    }
    checkInvariant(
        resource.getState() != ResourceRecord.State.PURGED || purged,
        "the directory recorded a purge that did not happen",
        resource);
    for (Copy copy : copiesByEpoch.values()) {
      long epoch = copy.record().getId().getEpoch();
      checkInvariant(
          copy.hasState(CopyState.DELETED)
              || resource.getCopiesList().stream()
                  .anyMatch(location -> location.getRoute().getEpoch() == epoch),
          "the directory does not list an existing copy",
          copy.record());
    }
  }

  void checkMove(MoveRecord move) {
    long epoch = move.getDestination().getEpoch();
    if (move.getHold()) {
      heldEpochs.add(epoch);
    } else {
      heldEpochs.remove(epoch);
    }
    Copy source = getCopy(move.getSource().getEpoch());
    boolean sealed = source.record().getSuccessor().getEpoch() == epoch;
    checkInvariant(
        !move.getCommitted() || (sealed && !getCopy(epoch).hasState(CopyState.STAGING)),
        "the route was switched before Seal and Activate",
        move);
    boolean isConsistent =
        switch (move.getState()) {
          case ABORTED -> !sealed && source.record().getAbortedEpoch() >= epoch;
          case SWITCHED -> sealed && !source.hasState(CopyState.SEALED);
          case COMPLETED -> source.hasState(CopyState.DELETED);
          case DIVERGED -> source.files().getDamage() == Damage.MODIFIED;
          case QUEUED, COPYING, HELD, CUTOVER -> true;
          case STATE_UNSPECIFIED, UNRECOGNIZED -> false;
        };
    checkInvariant(isConsistent, "a move's state contradicts its source", move);
  }

  void recordNameRelease() {
    nameReleased = true;
    checkNameRelease();
  }

  private void checkOwnership() {
    long servingCount = copiesByEpoch.values().stream().filter(Copy::isServing).count();
    checkInvariant(
        servingCount <= 1,
        "two copies own the resource",
        getCopy(1).record().getId().getResourceId());
    for (Copy copy : copiesByEpoch.values()) {
      if (copy.isServing() || Admission.checkRead(copy.record(), 0) == AccessResponse.Status.OK) {
        checkInvariant(isComplete(copy), "a readable copy lacks a committed write", copy.record());
      }
    }
    Copy owner = getCopy(1);
    while (owner.record().hasSuccessor()) {
      owner = getCopy(owner.record().getSuccessor().getEpoch());
    }
    // The tombstone of an aborted create has no spec.
    if (getCopy(1).record().hasSpec() && !purged) {
      checkInvariant(
          !owner.hasState(CopyState.DELETED), "the owning copy was deleted", owner.record());
      checkInvariant(
          isComplete(owner) || isCompleteWithRemainder(owner),
          "the owning copy lacks a committed write",
          owner.record());
    }
  }

  private void checkReclaim(Copy copy) {
    boolean modified = copy.files().getDamage() == Damage.MODIFIED;
    if (copy.hasState(CopyState.DIVERGED)) {
      checkInvariant(modified, "an unmodified copy was marked DIVERGED", copy.record());
      return;
    }
    checkInvariant(!modified, "a diverged copy was deleted", copy.record());
    boolean hasIntactSuccessor = false;
    for (Copy later = copy; later.record().hasSuccessor(); ) {
      later = getCopy(later.record().getSuccessor().getEpoch());
      hasIntactSuccessor |= later.files().getDamage() != Damage.CORRUPT;
    }
    checkInvariant(
        purged || hasIntactSuccessor,
        "an old copy was deleted while every later copy is corrupt",
        copy.record());
  }

  private void checkNameRelease() {
    for (Copy copy : copiesByEpoch.values()) {
      checkInvariant(
          !nameReleased || copy.hasState(CopyState.DELETED),
          "the name was released while a copy exists",
          copy.record());
    }
  }

  private boolean isComplete(Copy copy) {
    return copy.record().getVersion() == history.size()
        && copy.files().getChanges().equals(history)
        && copy.record().getAttributes().equals(attributes);
  }

  /** Returns whether the verified copy and the Seal of its source together hold every write. */
  private boolean isCompleteWithRemainder(Copy copy) {
    ChangeRange remainder = remaindersBySuccessorEpoch.get(copy.record().getId().getEpoch());
    List<Change> changes = copy.files().getChanges();
    return remainder != null
        && copy.hasState(CopyState.STAGING)
        && !copy.record().getDigest().isEmpty()
        && copy.record().getVersion() >= remainder.getBaseVersion()
        && changes.equals(history.subList(0, changes.size()))
        && remainder
            .getChangesList()
            .equals(history.subList((int) remainder.getBaseVersion(), history.size()))
        && remainder.getAttributes().equals(attributes);
  }

  private Copy getCopy(long epoch) {
    Copy copy = copiesByEpoch.get(epoch);
    return copy != null ? copy : new Copy(CopyRecord.getDefaultInstance(), new CopyFiles());
  }
}
