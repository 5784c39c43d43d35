package dev.mover.storage.recovery;

import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.namespace.Copies;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.replica.Replica;
import dev.mover.storage.replica.ReplicaHandle;
import dev.mover.storage.replica.ReplicaSet;
import dev.mover.storage.replica.ReplicaUnavailableException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Advances the records of the replicas that are ahead of a log that has lost entries. A restore
 * from another member can end at a version whose entries this member never received. The replica
 * would skip the next writes as a redo, so the leader accepts none until the record has its
 * version. Each leader of such a group checks its replicas once. Confined to one thread.
 */
final class ReplicaVersionCheck {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaVersionCheck.class);

  private final NamespaceGroup group;
  private final ReplicaSet replicas;
  private final Queue<Replica> uncheckedReplicas = new ArrayDeque<>();
  private long listedHistoryId;

  ReplicaVersionCheck(NamespaceGroup group, ReplicaSet replicas) {
    this.group = group;
    this.replicas = replicas;
  }

  /** Called periodically. A replica that is unavailable is checked again by the next call. */
  void advanceRecords(long historyId) throws IOException {
    if (historyId != listedHistoryId) {
      uncheckedReplicas.clear();
      uncheckedReplicas.addAll(replicas.getReplicas());
      listedHistoryId = historyId;
    }
    for (int count = uncheckedReplicas.size(); count > 0 && group.getStatus().leader(); count--) {
      boolean isChecked = advanceRecord(uncheckedReplicas.element());
      Replica replica = uncheckedReplicas.remove();
      if (!isChecked) {
        uncheckedReplicas.add(replica);
      }
    }
  }

  /** Returns false if the check must be repeated. */
  private boolean advanceRecord(Replica replica) throws IOException {
    if (!Copies.isCurrent(replica.getRecord())
        || (replica.getRecord().getVersion() == 0 && !replica.hasDirectory())) {
      return true;
    }
    long version;
    try (ReplicaHandle handle = replica.acquireHandle()) {
      version = handle.getStore().getVersionedDigest().version();
    } catch (ReplicaUnavailableException e) {
      return false;
    }
    if (version <= replica.getRecord().getVersion()) {
      return true;
    }
    // The replica holds only committed writes, so the record reaches them now unless they are lost.
    group.getLog().awaitReadIndex();
    CopyRecord record = replica.getRecord();
    if (version <= record.getVersion()) {
      return true;
    }
    LOG.warn(
        "The log has lost the entries of copy {} from version {} to {}; its record advances to the replica",
        Copies.formatId(record.getId()),
        record.getVersion(),
        version);
    NamespaceCommand.Builder command = NamespaceCommand.newBuilder().setCopy(record.getId());
    command.getFastForwardBuilder().setBaseVersion(record.getVersion()).setVersion(version);
    return group.propose(command).getRejection().isEmpty();
  }
}
