package dev.mover.volume.store;

import com.google.common.base.Throwables;
import dev.mover.runtime.concurrent.WorkerThreads;
import dev.mover.runtime.memory.MemoryAccount;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import dev.mover.runtime.memory.MemoryReservation;
import dev.mover.runtime.time.Deadline;
import dev.mover.volume.VolumeGeometry;
import dev.mover.volume.file.SparseFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Writes the data of a replica's changes on worker threads, so that the next change waits neither
 * for the disk nor for the file's lock, which a direct read holds. Long runs are written directly.
 * Short ones go to the page cache, whose writeback starts early, so that neither a flush nor
 * another replica's {@code syncfs} finds much to write.
 *
 * <p>One thread at a time calls {@link #startWrites}. Every other access to a range of the file
 * must follow {@link #awaitWrites}, which any thread may call. A failure is permanent.
 */
final class BackgroundWriter {
  /** Makes the memory budget also bound the number of tasks, and covers what a task reads. */
  private static final int MIN_TASK_BYTES = 256 << 10;

  /** The hash prefixes of the longest trim, and the groups that its check reads together. */
  private static final int LONG_TRIM_BYTES = 4 << 20;

  private static final int MAX_BACKLOG_TASK_COUNT = 32;

  /** Each scattered page is a request to the device, behind which the log's next sync waits. */
  private static final int WRITEBACK_BYTES = 64 << 10;

  /** Writes the data of one run. */
  @FunctionalInterface
  interface RunWriter {
    void writeData(Caching caching) throws IOException;
  }

  record Write(ChunkRun run, RunWriter writer) {}

  private record Task(
      List<Write> writes,
      Caching caching,
      boolean hasLongTrim,
      CompletableFuture<Void> completion) {
    boolean overlapsRange(ChunkRange range) {
      for (Write write : writes) {
        ChunkRun run = write.run;
        if (run.getStartChunk() < range.end()
            && range.start() < run.getStartChunk() + run.getChunkCount()) {
          return true;
        }
      }
      return false;
    }
  }

  private final SparseFile file;
  private final MemoryAccount account;
  private final List<Task> tasks = new CopyOnWriteArrayList<>();
  private final AtomicLong dirtyBytes = new AtomicLong();
  private volatile CompletableFuture<Void> writeback = CompletableFuture.completedFuture(null);
  private volatile @Nullable Throwable failure;

  BackgroundWriter(SparseFile file) {
    this.file = file;
    account = MemoryBudget.PROCESS.getAccount(MemoryPool.VOLUME_WRITEBACK, file.toString());
  }

  /** Such a trim reads more than one group of old data. */
  static boolean isLongTrim(ChunkRun run) {
    return run.getData().isEmpty()
        && run.getChunkCount() > VolumeGeometry.GROUP_CHUNKS
        && !run.hasPreviousHashes();
  }

  /** The result is that of running {@code writes} in order, after those of earlier calls. */
  void startWrites(List<Write> writes) throws IOException {
    checkFailure();
    int startIndex = 0;
    for (int index = 0; index < writes.size(); index++) {
      ChunkRun run = writes.get(index).run;
      if (!run.getData().isEmpty()
          && Caching.forClientAccess(ChunkRange.ofRun(run)) == Caching.DIRECT) {
        startTask(writes.subList(startIndex, index), Caching.BUFFERED);
        startTask(List.of(writes.get(index)), Caching.DIRECT);
        startIndex = index + 1;
      }
    }
    startTask(writes.subList(startIndex, writes.size()), Caching.BUFFERED);
  }

  /** Waits for the writes started so far that overlap {@code range}. */
  void awaitWrites(ChunkRange range) throws IOException {
    for (Task task : tasks) {
      if (task.overlapsRange(range)) {
        task.completion.join();
      }
    }
    checkFailure();
  }

  /**
   * Waits for long trims and for all but the latest tasks. A leader does this before it accepts a
   * write, so that a slow volume delays its own client and not the log's apply thread.
   */
  void awaitBacklog() {
    List<Task> pending = List.copyOf(tasks);
    for (int index = 0; index < pending.size(); index++) {
      Task task = pending.get(index);
      if (index < pending.size() - MAX_BACKLOG_TASK_COUNT || task.hasLongTrim) {
        task.completion.join();
      }
    }
  }

  /** Waits until no worker thread uses the file. */
  void awaitIdle() {
    tasks.forEach(task -> task.completion.join());
    writeback.join();
  }

  private void startTask(List<Write> writes, Caching caching) throws IOException {
    if (writes.isEmpty()) {
      return;
    }
    int dataBytes = writes.stream().mapToInt(write -> write.run.getData().size()).sum();
    boolean hasLongTrim = writes.stream().anyMatch(write -> isLongTrim(write.run));
    long memoryBytes = Math.max(dataBytes, MIN_TASK_BYTES) + (hasLongTrim ? LONG_TRIM_BYTES : 0L);
    // Started tasks wait for no memory, so they always release theirs.
    MemoryReservation memory =
        account.reserve(Math.min(memoryBytes, account.getMaxReservationBytes()), Deadline.NONE);
    // Only disjoint direct writes run together: a direct write cannot invalidate a large folio that
    // a buffered one dirties meanwhile.
    CompletableFuture<?>[] predecessors =
        tasks.stream()
            .filter(
                other ->
                    caching == Caching.BUFFERED
                        || other.caching == Caching.BUFFERED
                        || other.overlapsRange(ChunkRange.ofRun(writes.getFirst().run)))
            .map(Task::completion)
            .toArray(CompletableFuture<?>[]::new);
    Task task = new Task(writes, caching, hasLongTrim, new CompletableFuture<>());
    tasks.add(task);
    var _ =
        CompletableFuture.allOf(predecessors)
            .thenRunAsync(() -> runTask(task, dataBytes), WorkerThreads::startTask)
            .whenComplete(
                (_, error) -> {
                  if (error != null) {
                    failure = Throwables.getRootCause(error);
                  }
                  memory.close();
                  task.completion.complete(null);
                  tasks.removeIf(other -> other.completion.isDone());
                });
  }

  private void runTask(Task task, int dataBytes) {
    try {
      // Each write first reads what it replaces. The device serves these cache misses together.
      for (Write write : task.writes.subList(1, task.writes.size())) {
        if (!write.run.getPreviousHashes().isEmpty()) {
          file.prefetchRange(
              ChunkRange.ofRun(write.run).getOffsetBytes(), write.run.getData().size());
        }
      }
      for (Write write : task.writes) {
        write.writer.writeData(task.caching);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (task.caching == Caching.BUFFERED
        && dirtyBytes.addAndGet(dataBytes) >= WRITEBACK_BYTES
        && writeback.isDone()) {
      dirtyBytes.set(0);
      writeback = CompletableFuture.runAsync(this::startWriteback, WorkerThreads::startTask);
    }
  }

  private void checkFailure() throws IOException {
    if (failure != null) {
      throw new IOException("an earlier write to " + file + " failed: " + failure, failure);
    }
  }

  private void startWriteback() {
    try {
      file.startWriteback();
    } catch (IOException e) {
      failure = e;
    }
  }
}
