package dev.mover.replication;

import com.google.protobuf.ByteString;
import dev.mover.protocol.EntryTerm;
import dev.mover.protocol.NodeAddress;
import java.io.IOException;
import java.util.List;

/**
 * The state behind a {@link ReplicatedLog}. It stores its own checkpoints; the log keeps every
 * entry above {@link #getDurableIndex} and applies them again after a restart.
 *
 * <p>{@link #apply} and {@link #beginCheckpoint} run on one apply thread, which is not the Raft
 * thread, and may block for backpressure. An exception from either halts the process.
 *
 * @param <R> the result of applying one command
 */
public interface ReplicatedStateMachine<R> {
  /** The background part of a checkpoint. One runs at a time; an exception halts the process. */
  @FunctionalInterface
  interface Checkpoint {
    /** Makes the captured state durable, or gives up and leaves the durable index unchanged. */
    void persist() throws IOException;
  }

  /** Returns the index of the latest durable checkpoint, or 0. */
  long getDurableIndex();

  /**
   * Sets the term of the entries that follow. It is part of the state: a checkpoint stores it, and
   * {@link #transferState} replaces it. The first entry of a term has no command.
   */
  void setTerm(EntryTerm term);

  /** Returns the term from {@link #setTerm} or from the checkpoint, which may have an empty one. */
  EntryTerm getTerm();

  /**
   * Applies a committed command. Consecutive commands may share an index, and then their memory.
   */
  R apply(long index, ByteString command) throws IOException;

  /** Captures the state after every command up to {@code index}. */
  Checkpoint beginCheckpoint(long index) throws IOException;

  /**
   * Returns whether every payload that {@code command} refers to is durable on this member. If not,
   * starts fetching them, and the log leaves the entry unacknowledged and asks again later. Called
   * without blocking before a follower appends an entry, and for each retained entry at start-up. A
   * member that has no space for the command also returns false.
   */
  default boolean ensurePayloads(long index, ByteString command) {
    return true;
  }

  /**
   * Returns the lowest index such that the commands after it, through {@code lastIndex}, refer to
   * at most {@code maxBytes} of payloads. Called from any thread; must not block.
   */
  default long findPayloadWindowStart(long lastIndex, long maxBytes) {
    return 0;
  }

  /**
   * Called before each {@link #transferState} for every stored command above the known commit
   * index. The stored commit index lags, so a previous process may have begun to apply the command.
   */
  default void recordUncommitted(ByteString command) throws IOException {}

  /**
   * Replaces the state with that of the member at {@code peer}, so that the durable index is at
   * least {@code minimumIndex}. No apply or checkpoint runs meanwhile. After an {@link IOException}
   * the state is still valid at its previous applied index, and the log tries again.
   */
  void transferState(NodeAddress peer, long minimumIndex) throws IOException;

  /**
   * Names data that applied commands refer to, that does not travel in the log, and that this
   * member has yet to fetch. A learner is promoted, and a voter is removed, only once the new
   * voters lack nothing.
   */
  default List<String> listMissingData() throws IOException {
    return List.of();
  }

  /** Returns whether some missing data is being fetched, and no attempt to do so has failed. */
  default boolean isFetchingData() {
    return false;
  }

  /**
   * Returns whether damage makes some reads fail, so that another member should lead. Never blocks.
   */
  default boolean isDamaged() {
    return false;
  }

  /**
   * Returns whether a later checkpoint would cost less. One that the log's size or a request
   * demands starts anyway. Never blocks.
   */
  default boolean prefersLaterCheckpoint() {
    return false;
  }

  /** Returns whether redo costs so much that a close should end with a checkpoint. */
  default boolean needsCheckpointAtClose() {
    return false;
  }
}
