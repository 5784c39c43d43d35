package dev.mover.rpc;

import dev.mover.runtime.WorkerThreads;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks on a bounded number of threads, with a bounded queue. Tasks with one key get a part of
 * the threads and a quarter of the queue, and queued keys take turns, so a hot or blocked key does
 * not starve the others. Thread-safe.
 */
public final class HandlerPool {
  private static final int KEY_SHARE_DIVISOR = 4;

  /** {@code threadCountPerKey} must be positive. */
  public record Limits(
      int threadCount, int threadCountPerKey, int queuedTaskCount, long queuedBytes) {}

  private record Task(KeyState owner, int sizeBytes, Runnable action) {}

  private static final class KeyState {
    final String key;
    final Queue<Task> queuedTasks = new ArrayDeque<>(1);
    long queuedBytes;
    int runningCount;
    boolean ready;

    KeyState(String key) {
      this.key = key;
    }
  }

  private final Limits limits;

  // The monitor guards these fields and every KeyState.
  private final Map<String, KeyState> statesByKey = new HashMap<>();

  /** The keys that have a queued task and are below their share of the threads. */
  private final Queue<KeyState> readyKeys = new ArrayDeque<>();

  private int runningCount;
  private int queuedCount;
  private long queuedBytes;

  public HandlerPool(Limits limits) {
    this.limits = limits;
  }

  /** Returns false if the queue, or the share of {@code key} in it, is full. */
  boolean trySubmit(String key, int sizeBytes, Runnable action) {
    Task next;
    synchronized (this) {
      if (queuedCount >= limits.queuedTaskCount() || queuedBytes >= limits.queuedBytes()) {
        return false;
      }
      KeyState state = statesByKey.computeIfAbsent(key, KeyState::new);
      if (state.queuedTasks.size() >= limits.queuedTaskCount() / KEY_SHARE_DIVISOR
          || state.queuedBytes >= limits.queuedBytes() / KEY_SHARE_DIVISOR) {
        return false;
      }
      state.queuedTasks.add(new Task(state, sizeBytes, action));
      state.queuedBytes += sizeBytes;
      queuedCount++;
      queuedBytes += sizeBytes;
      updateReadiness(state);
      next = takeTask();
    }
    startThread(next);
    return true;
  }

  private void startThread(@Nullable Task firstTask) {
    if (firstTask != null) {
      WorkerThreads.startTask(() -> runTasks(firstTask));
    }
  }

  private void runTasks(Task firstTask) {
    Task task = firstTask;
    try {
      while (task != null) {
        task.action().run();
        task = finishTask(task);
      }
    } finally {
      if (task != null) {
        // The task threw, which ends this thread.
        startThread(finishTask(task));
      }
    }
  }

  /** Returns the next task for the calling thread. */
  private synchronized @Nullable Task finishTask(Task task) {
    KeyState state = task.owner();
    runningCount--;
    state.runningCount--;
    if (state.runningCount == 0 && state.queuedTasks.isEmpty()) {
      statesByKey.remove(state.key);
    }
    updateReadiness(state);
    return takeTask();
  }

  private @Nullable Task takeTask() {
    KeyState state = runningCount < limits.threadCount() ? readyKeys.poll() : null;
    if (state == null) {
      return null;
    }
    Task task = state.queuedTasks.remove();
    state.ready = false;
    state.runningCount++;
    state.queuedBytes -= task.sizeBytes();
    runningCount++;
    queuedCount--;
    queuedBytes -= task.sizeBytes();
    updateReadiness(state);
    return task;
  }

  private void updateReadiness(KeyState state) {
    if (!state.ready
        && !state.queuedTasks.isEmpty()
        && state.runningCount < limits.threadCountPerKey()) {
      state.ready = true;
      readyKeys.add(state);
    }
  }
}
