package dev.mover.git.store;

import dev.mover.git.proto.ReflogRecord;
import dev.mover.git.proto.RepositoryChangeOrBuilder;
import dev.mover.git.refs.ClientChanges;
import dev.mover.git.refs.RefState;
import dev.mover.git.refs.RefUpdate;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** The state that each write of a batch leaves to the next. Not thread-safe. */
final class DecisionBatch {
  private record ClientWrite(List<RefUpdate> updates, boolean changesHead) {}

  private final AppliedState applied;
  private final long timeMillis;

  /** Those that the reflog will record. It has none of this batch yet. */
  private final List<ClientWrite> clientWrites = new ArrayList<>();

  private RefState refState;
  private boolean extendsReflog;
  private boolean changesLfsIndex;

  /** No change may be applied to {@code applied} while the batch is in use. */
  DecisionBatch(AppliedState applied, long timeMillis) {
    this.applied = applied;
    this.timeMillis = timeMillis;
    this.refState = applied.getState().refState();
  }

  RefState getRefState() {
    return refState;
  }

  long getPruneVersion() {
    return applied.getState().repacks().getPruneVersion();
  }

  long getTimeMillis() {
    return timeMillis;
  }

  boolean extendsReflog() {
    return extendsReflog;
  }

  boolean changesLfsIndex() {
    return changesLfsIndex;
  }

  void addWrite(RepositoryChangeOrBuilder change, RepositoryOperation.Result result) {
    refState = result.refState();
    extendsReflog |= change.hasReflogRecord() || change.getRestoredRecordsCount() > 0;
    changesLfsIndex |= change.hasLfsObject() || !change.getLfsIndex().isEmpty();
    ReflogRecord record = change.getReflogRecord();
    if (change.hasReflogRecord() && record.getOrigin() == ReflogRecord.Origin.CLIENT) {
      clientWrites.add(new ClientWrite(result.updates(), record.getChangesHead()));
    }
  }

  /** Brings {@code changes} up to the end of the batch. */
  void addClientChanges(ClientChanges changes) throws IOException {
    try (AppliedState.View view = applied.openView()) {
      changes.addRecords(view.openReflog());
    }
    clientWrites.forEach(
        write -> changes.addHashes(ClientChanges.hashNames(write.updates, write.changesHead)));
  }
}
