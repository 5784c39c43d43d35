package dev.mover.replication;

import com.google.protobuf.ByteString;
import dev.mover.protocol.GroupPosition;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;

/**
 * One member's view of a Raft group. All methods are thread-safe. Blocking methods throw an {@code
 * RpcException} with status NOT_LEADER or UNAVAILABLE if the request had no effect, and any other
 * {@link IOException} if its outcome is unknown.
 *
 * @param <R> the result of applying one command
 */
public interface ReplicatedLog<R> extends Closeable {
  /** Receives commands in log order. */
  @FunctionalInterface
  interface CommandConsumer {
    void acceptCommand(ByteString command) throws IOException;
  }

  /** Appends {@code command} and returns its result once it is committed and applied here. */
  R propose(ByteString command) throws IOException;

  /**
   * Like {@link #propose}, and equally durable, but cheaper: the followers apply {@code command} up
   * to 60 ms later, in a batch with others, unless they call {@link #requestCommits}.
   */
  R proposeDeferrable(ByteString command) throws IOException;

  /**
   * Like {@link #proposeDeferrable}. Runs {@code queueListener} once every later proposal would
   * follow {@code command} in the log, unless the command is refused before.
   */
  R proposeInOrder(ByteString command, Runnable queueListener) throws IOException;

  /**
   * Like {@link #proposeDeferrable}, for a command whose data only the nodes {@code storingNodeIds}
   * have. It waits while a voter is being removed, and is refused if a holder is no longer a voter.
   */
  R proposeStoredOn(Collection<String> storingNodeIds, ByteString command) throws IOException;

  /**
   * Proposes {@code commands} in order and returns their results. They share entries, but are not
   * atomic: after a failure, any prefix of them may have been applied.
   *
   * @param storingNodeIds as in {@link #proposeStoredOn}, or empty if all data is in the commands
   * @param isDeferrable as in {@link #proposeDeferrable}
   */
  List<R> proposeAll(
      Collection<String> storingNodeIds, List<ByteString> commands, boolean isDeferrable)
      throws IOException;

  /**
   * Confirms leadership with a majority (ReadIndex), and waits until every command committed before
   * the call is applied here. Returns that index. Fails with NOT_LEADER if this member loses
   * leadership during a long wait.
   */
  long awaitReadIndex() throws IOException;

  /** Like {@link #awaitReadIndex}, for an index that a client keeps. */
  HistoryPosition awaitHistoryPosition() throws IOException;

  /** Waits until this member has applied {@code index}. Works on any member. */
  void awaitApplied(long index, Duration timeout) throws IOException;

  /**
   * Makes a follower apply what is committed without the delay of {@link #proposeDeferrable}. Does
   * not block. {@link #awaitApplied} calls it.
   */
  void requestCommits();

  /**
   * Waits until this member's own log holds every entry that it has begun to apply. A leader
   * applies an entry as soon as any majority has synced it.
   */
  void flushAppliedEntries();

  /**
   * Passes the applied commands of the entries above {@code afterIndex} to {@code consumer}, in
   * order. Throws if one of them is no longer retained. Works on any member.
   */
  void readAppliedCommands(long afterIndex, CommandConsumer consumer) throws IOException;

  /** Starts a checkpoint soon, unless one is running. */
  void requestCheckpoint();

  /**
   * Removes the bytes of every current and earlier entry from this member's log files, in the
   * background. An entry still stays until a durable checkpoint covers it, and while it is retained
   * for a lagging member. A restart cancels the request.
   */
  void requestErasure();

  /** Hands leadership to the voter {@code nodeId}. */
  void transferLeadership(String nodeId) throws IOException;

  /** Returns the last entry that this member knows to be committed, without blocking. */
  GroupPosition getCommittedPosition();

  /**
   * Returns the history of the last entry that this member knows to be committed, without blocking.
   * On a {@link LogStatus#leader}, and after {@link #awaitReadIndex}, that is the leader's history.
   */
  History getHistory();

  /** Returns the history of {@code term}, which this member has reached. Takes no lock. */
  History getHistory(long term);

  /** Returns local knowledge, which may be stale, without blocking. */
  LogStatus getStatus();

  /**
   * Returns whether this member needs or runs a state transfer, and so acknowledges no entry. One
   * that fell behind while it ran remains {@link LogStatus#ready}, because its files are consistent
   * and its background tasks may have to free space for the transfer.
   */
  boolean isAwaitingState();

  /**
   * Returns whether this member should accept entries and payloads beyond its limit of unapplied
   * ones. That limit waits for the apply thread, which may be blocked in one entry indefinitely.
   */
  boolean waivesBacklogLimit();

  /** Returns the term of the entry whose commands the state machine is applying. */
  int getApplyingTerm();
}
