package dev.mover.replication.apply;

import com.google.common.base.Preconditions;
import com.google.protobuf.ByteString;
import dev.mover.replication.microraft.RaftCore;
import dev.mover.replication.microraft.RaftExecutor;
import dev.mover.replication.store.LogStore;
import dev.mover.replication.store.StoredEntry;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.RpcException.Status;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Holds commands from their proposal until they are applied, and combines them into entries. While
 * an entry is uncommitted, the next follows it after {@link #ENTRY_INTERVAL}. On a fast network
 * each member therefore syncs once per round trip, and on a slow one a command does not wait for
 * the previous round trip. Thread-safe.
 */
public final class ProposalQueue<R> {
  public static final int MAX_COMMAND_BYTES = 32 << 20;

  /** Commands are combined up to this size. A larger entry holds a single command. */
  private static final int MAX_COMBINED_BYTES = 4 << 20;

  /** Added to each command's size, so that the byte limit also bounds their number. */
  private static final int OVERHEAD_BYTES = 1024;

  /** Each entry costs the members messages and a sync, which a shorter interval would multiply. */
  private static final Duration ENTRY_INTERVAL = Duration.ofMillis(2);

  private static final int MAX_UNCOMMITTED_ENTRIES = 16;
  private static final long MAX_UNCOMMITTED_BYTES = 8 << 20;

  private record Proposal<R>(ByteString command, boolean urgent, CompletableFuture<R> result) {}

  private record AppendedBatch<R>(int term, List<CompletableFuture<R>> results) {}

  private final Queue<Proposal<R>> queued = new ConcurrentLinkedQueue<>();
  private final Map<Long, AppendedBatch<R>> appended = new ConcurrentHashMap<>();

  /** Set while the Raft executor will call {@link #appendQueued} without being woken. */
  private volatile boolean appendScheduled;

  // Confined to the Raft executor.
  private long urgentIndex;
  private long nextEntryNanos = System.nanoTime();
  private boolean timerScheduled;

  public boolean isAppendScheduled() {
    return appendScheduled;
  }

  /** Returns the index of the last entry with an urgent command. */
  public long getUrgentIndex() {
    return urgentIndex;
  }

  public CompletableFuture<R> addCommand(ByteString command, boolean urgent) throws RpcException {
    if (command.size() > MAX_COMMAND_BYTES) {
      throw new RpcException(
          Status.INVALID,
          "a command of %d bytes exceeds the limit of %d"
              .formatted(command.size(), MAX_COMMAND_BYTES));
    }
    int weightBytes = command.size() + OVERHEAD_BYTES;
    if (!MemoryBudget.PROCESS.tryAddUsage(MemoryPool.PROPOSALS, weightBytes)) {
      throw new RpcException(Status.UNAVAILABLE, "the memory for pending commands is exhausted");
    }
    CompletableFuture<R> result = new CompletableFuture<>();
    queued.add(new Proposal<>(command, urgent, result));
    return result.whenComplete(
        (_, _) -> MemoryBudget.PROCESS.addUsage(MemoryPool.PROPOSALS, -weightBytes));
  }

  /** Appends the queued commands, or refuses them on a follower. Called on the Raft executor. */
  public void appendQueued(RaftCore core, LogStore store, RaftExecutor executor) {
    while (true) {
      long lastIndex = store.getLastIndex();
      long uncommittedCount = core.isLeader() ? lastIndex - core.getCommitIndex() : 0;
      appendScheduled =
          uncommittedCount > 0
              && (timerScheduled
                  || uncommittedCount >= MAX_UNCOMMITTED_ENTRIES
                  || store.getSizeBytes(core.getCommitIndex(), lastIndex) >= MAX_UNCOMMITTED_BYTES);
      if (appendScheduled || queued.isEmpty()) {
        return;
      }
      long nowNanos = System.nanoTime();
      if (!core.isLeader()) {
        failQueued(core.createNotLeaderException());
      } else if (uncommittedCount > 0 && nowNanos - nextEntryNanos < 0) {
        timerScheduled = true;
        executor.schedule(
            () -> timerScheduled = false, Duration.ofNanos(nextEntryNanos - nowNanos));
      } else {
        nextEntryNanos = nowNanos + ENTRY_INTERVAL.toNanos();
        appendBatch(core, lastIndex + 1);
      }
    }
  }

  /** Hands {@code results} to the proposers of {@code entry}, if this process proposed it. */
  void completeEntry(StoredEntry entry, List<R> results) {
    AppendedBatch<R> batch = appended.remove(entry.getIndex());
    if (batch != null) {
      Preconditions.checkState(
          batch.term() == entry.getTerm(),
          "entry %s was replaced without failing its proposals",
          entry.getIndex());
      for (int i = 0; i < results.size(); i++) {
        batch.results().get(i).complete(results.get(i));
      }
    }
  }

  /** Fails every command after the Raft executor has stopped. */
  public void failAll() {
    failQueued(new RpcException(Status.UNAVAILABLE, "the member has stopped"));
    appended.keySet().forEach(index -> failAppended(index, "the member stopped"));
  }

  private void appendBatch(RaftCore core, long index) {
    List<ByteString> commands = new ArrayList<>();
    long sizeBytes = 0;
    List<CompletableFuture<R>> results = new ArrayList<>();
    for (Proposal<R> next = queued.peek(); next != null; next = queued.peek()) {
      sizeBytes += next.command().size();
      if (!results.isEmpty() && sizeBytes > MAX_COMBINED_BYTES) {
        break;
      }
      queued.remove();
      if (next.urgent()) {
        urgentIndex = index;
      }
      commands.add(next.command());
      results.add(next.result());
    }
    appended.put(index, new AppendedBatch<>(core.getTerm(), results));
    var _ =
        core.replicateBatch(Batches.encodeCommands(commands))
            .whenComplete(
                (_, failure) -> {
                  if (failure != null) {
                    failAppended(index, "the member lost leadership");
                  }
                });
  }

  private void failQueued(RpcException failure) {
    for (Proposal<R> next = queued.poll(); next != null; next = queued.poll()) {
      next.result().completeExceptionally(failure);
    }
  }

  private void failAppended(long index, String reason) {
    AppendedBatch<R> batch = appended.remove(index);
    if (batch != null) {
      RpcException failure =
          new RpcException(
              Status.DISCONNECTED, "the outcome of entry " + index + " is unknown: " + reason);
      batch.results().forEach(result -> result.completeExceptionally(failure));
    }
  }
}
