package dev.mover.rpc.client;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.runtime.concurrent.WorkerThreads;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Runs the periodic checks of one client's calls on one thread, so that its wake-ups do not grow
 * with the number of peers. The thread exists only while there is a task. Thread-safe.
 */
final class CallTimer {
  static final Duration TICK = Duration.ofMillis(50);

  interface Task {
    /** Must not block. Returns false to end the task. */
    boolean runTick(long nowNanos);
  }

  private final Queue<Task> tasks = new ConcurrentLinkedQueue<>();
  private boolean isRunning;

  synchronized void addTask(Task task) {
    tasks.add(task);
    if (!isRunning) {
      isRunning = true;
      WorkerThreads.startTask(this::runTasks);
    }
  }

  private void runTasks() {
    do {
      Uninterruptibles.sleepUninterruptibly(TICK);
      long nowNanos = System.nanoTime();
      tasks.removeIf(task -> !task.runTick(nowNanos));
    } while (!stopIfIdle());
  }

  private synchronized boolean stopIfIdle() {
    isRunning = !tasks.isEmpty();
    return !isRunning;
  }
}
