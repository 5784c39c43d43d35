package dev.mover.faults.simulator;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.mover.protocol.Change;
import dev.mover.protocol.Digest;
import dev.mover.protocol.InspectRequest;
import dev.mover.protocol.ReplicaReport;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The files of one copy: the changes that they hold, and any damage to one of the replicas. */
final class CopyFiles {
  static final List<String> MEMBERS = List.of("a", "b", "c");

  enum Damage {
    NONE,
    /** A replica of a current copy is corrupt. Repair may overwrite it. */
    CORRUPT,
    /** A replica of an old copy was written outside the log, so it holds data that no other has. */
    MODIFIED
  }

  private final List<Change> changes = new ArrayList<>();
  private Digest digest = Digest.EMPTY;
  private Damage damage = Damage.NONE;
  private boolean isComplete = true;

  /** Applies the changes above the files' version, if the files can be opened. */
  void applyChanges(List<Change> committed) {
    if (isComplete) {
      appendChanges(
          committed.stream()
              .filter(change -> change.getReceipt().getVersion() > changes.size())
              .toList());
    }
  }

  CopyFiles createCopy() {
    CopyFiles copy = new CopyFiles();
    copy.changes.addAll(changes);
    copy.digest = digest;
    copy.isComplete = isComplete;
    return copy;
  }

  /** Leaves the files as before the first restore, or after an interrupted one. */
  void invalidateFiles() {
    restoreSnapshot(List.of());
    isComplete = false;
  }

  boolean isComplete() {
    return isComplete;
  }

  private void appendChanges(List<Change> appended) {
    for (Change change : appended) {
      changes.add(change);
      // Attaching and closing change the version but not the digest, as in a real store.
      if (!change.getBody().isEmpty()) {
        byte[] hash = Hashing.sha256().hashBytes(change.getBody().toByteArray()).asBytes();
        digest = digest.plus(Digest.fromHash(hash, 0));
      }
    }
  }

  void restoreSnapshot(List<Change> snapshot) {
    isComplete = true;
    changes.clear();
    digest = Digest.EMPTY;
    appendChanges(snapshot);
  }

  List<Change> getChanges() {
    return Collections.unmodifiableList(changes);
  }

  ByteString getDigest() {
    return digest.toBytes();
  }

  Damage getDamage() {
    return damage;
  }

  void setDamage(Damage damage) {
    this.damage = damage;
  }

  void repairCorruption() {
    if (damage == Damage.CORRUPT) {
      damage = Damage.NONE;
    }
  }

  /** Returns each member's report. Only a check of the content detects corruption. */
  List<ReplicaReport> inspectReplicas(InspectRequest.Depth depth) {
    boolean isDamageVisible =
        damage == Damage.MODIFIED
            || (damage == Damage.CORRUPT && depth == InspectRequest.Depth.CONTENT);
    return MEMBERS.stream()
        .map(
            member ->
                ReplicaReport.newBuilder()
                    .setNodeId(member)
                    .setVersion(changes.size())
                    .setDigest(getDigest())
                    .setCondition(
                        isDamageVisible && member.equals(MEMBERS.getLast())
                            ? ReplicaReport.Condition.MODIFIED
                            : ReplicaReport.Condition.INTACT)
                    .build())
        .toList();
  }
}
