package dev.mover.replication.append;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.replication.context.MemberContext;
import dev.mover.replication.microraft.RaftCore;
import dev.mover.replication.microraft.RaftExecutor;
import dev.mover.replication.proto.LogPosition;
import dev.mover.runtime.config.Settings;
import java.io.Closeable;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Flushes the leader's entries on a separate thread, so that reads, heartbeats and commits by the
 * two followers continue during a slow fsync. Called on the Raft executor.
 */
public final class LeaderFlusher implements Closeable {
  private static final long MAX_UNFLUSHED_BYTES = 32 << 20;

  private final MemberContext context;
  private final RaftCore core;
  private final RaftExecutor raftExecutor;
  private final ExecutorService executor;
  private final long stallTimeoutNanos;
  private boolean flushing;
  private boolean blockingFlushQueued;
  private long flushStartNanos;

  public LeaderFlusher(MemberContext context, RaftCore core, RaftExecutor raftExecutor) {
    this.context = context;
    this.core = core;
    this.raftExecutor = raftExecutor;
    executor =
        Executors.newSingleThreadExecutor(context.lifecycle().createThreadFactory("raft-flush"));
    stallTimeoutNanos = context.getSetting(Settings.LOG_LEADER_TIMEOUT).toNanos();
  }

  public void flushIfNeeded() {
    if (flushing) {
      if (!blockingFlushQueued
          && (context.store().getPendingBytes() > MAX_UNFLUSHED_BYTES
              || System.nanoTime() - flushStartNanos > stallTimeoutNanos)) {
        // A separate task, because the current one may run on a proposer's thread.
        blockingFlushQueued = true;
        raftExecutor.submit(this::flushBlocking);
      }
    } else if (core.hasUnflushedEntries()) {
      flushing = true;
      flushStartNanos = System.nanoTime();
      executor.execute(this::flushEntries);
    }
  }

  @Override
  public void close() {
    executor.shutdown();
    var _ = Uninterruptibles.awaitTerminationUninterruptibly(executor, Duration.ofSeconds(30));
  }

  /** Bounds memory, and stops the heartbeats of a leader whose disk hangs. */
  private void flushBlocking() {
    context.flushLog();
  }

  private void flushEntries() {
    LogPosition position = context.store().getLastPosition();
    context.flushLog();
    raftExecutor.execute(
        () -> {
          flushing = false;
          blockingFlushQueued = false;
          core.reportFlushed(position);
        });
  }
}
