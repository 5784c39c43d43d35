package dev.mover.replication.microraft;

import com.google.protobuf.ByteString;
import dev.mover.replication.context.Lifecycle;
import dev.mover.replication.proto.SnapshotMarker;
import dev.mover.replication.store.LogStore;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import io.microraft.statemachine.StateMachine;
import java.util.List;
import java.util.function.Consumer;

/**
 * MicroRaft's store and state machine, on a {@link LogStore}. MicroRaft's own snapshots only trim
 * its in-memory log: they are not stored, and they discard nothing from the {@code LogStore}.
 */
public final class StoreAdapter implements RaftStore, StateMachine {
  private final LogStore store;
  private final Lifecycle lifecycle;

  /** MicroRaft flushes after each snapshot chunk, for which nothing was written. */
  private boolean skipNextFlush;

  public StoreAdapter(LogStore store, Lifecycle lifecycle) {
    this.store = store;
    this.lifecycle = lifecycle;
  }

  @Override
  public void persistAndFlushTerm(RaftTermPersistentState term) {
    String votedDiskId =
        term.getVotedFor() instanceof Endpoint endpoint ? endpoint.member().getDiskId() : "";
    store.updateState(state -> state.setTerm(term.getTerm()).setVotedDiskId(votedDiskId));
    lifecycle.writeLog(store::flush);
  }

  @Override
  public void persistLogEntries(List<LogEntry> entries) {
    for (LogEntry entry : entries) {
      lifecycle.writeLog(() -> store.appendEntry(entry.getIndex(), RaftModels.takeEntry(entry)));
    }
  }

  @Override
  public void persistSnapshotChunk(SnapshotChunk chunk) {
    skipNextFlush = true;
  }

  @Override
  public void flush() {
    if (!skipNextFlush) {
      lifecycle.writeLog(store::flush);
    }
    skipNextFlush = false;
  }

  @Override
  public void installSnapshot(long index, List<Object> chunks) {
    if (index > store.getCommitIndex()) {
      lifecycle.writeLog(() -> store.resetTo((SnapshotMarker) chunks.getFirst()));
    }
  }

  @Override
  public void takeSnapshot(long index, Consumer<Object> chunkConsumer) {
    chunkConsumer.accept(index);
  }

  @Override
  public Object runOperation(long index, Object operation) {
    return index;
  }

  @Override
  public Object getNewTermOperation() {
    return new RaftModels.BatchOperation(ByteString.EMPTY);
  }

  /** The append or snapshot that always follows a truncation replaces the entries. */
  @Override
  public void truncateLogEntriesFrom(long index) {}

  @Override
  public void truncateLogEntriesUntil(long index) {}

  @Override
  public void deleteSnapshotChunks(long index, int chunkCount) {}

  /** The role is derived from the stored membership. */
  @Override
  public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState endpoint) {}

  /** {@code GroupBootstrap} has stored the initial members. */
  @Override
  public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}
}
