package dev.mover.replication.microraft;

import dev.mover.replication.context.Lifecycle;
import io.microraft.RaftNodeStatus;
import io.microraft.exception.RaftException;
import io.microraft.impl.task.RaftNodeStatusAwareTask;
import io.microraft.report.RaftNodeReport;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Halts the member on the failures that MicroRaft only logs. A task that throws has broken an
 * invariant, and may have left the Raft state half updated.
 */
final class RaftFailureGuard {
  /** The body of every timer and message handler. Their final {@code run} catches all it throws. */
  private static final Method TASK_BODY = findTaskBody();

  private final Lifecycle lifecycle;
  private final Supplier<RaftNodeStatus> nodeStatus;

  RaftFailureGuard(Lifecycle lifecycle, Supplier<RaftNodeStatus> nodeStatus) {
    this.lifecycle = lifecycle;
    this.nodeStatus = nodeStatus;
  }

  /** Does not throw, because the library's frames below this one would catch that too. */
  void runTask(Runnable task) {
    try {
      if (task instanceof RaftNodeStatusAwareTask && isNodeRunning()) {
        TASK_BODY.invoke(task);
      } else {
        task.run();
      }
    } catch (IllegalAccessException | InvocationTargetException | RuntimeException | Error e) {
      lifecycle.halt("a Raft task failed", e);
    }
  }

  /**
   * Returns {@code result}. An operation that threw completes it with a plain {@link RaftException}
   * that has a cause; a refusal has a subclass.
   */
  <T> CompletableFuture<T> watchOperation(CompletableFuture<T> result) {
    var _ =
        result.whenComplete(
            (_, failure) -> {
              if (failure != null
                  && failure.getClass() == RaftException.class
                  && failure.getCause() != null) {
                lifecycle.halt("a Raft operation failed", failure);
              }
            });
    return result;
  }

  /** After a failure that it considers fatal, the library stops without ending the process. */
  void checkReport(RaftNodeReport report) {
    if (report.getReason() == RaftNodeReport.RaftNodeReportReason.FATAL_FAILURE) {
      lifecycle.halt("the Raft node has terminated", new IllegalStateException(report.toString()));
    }
  }

  private boolean isNodeRunning() {
    RaftNodeStatus status = nodeStatus.get();
    return status != RaftNodeStatus.INITIAL && !RaftNodeStatus.isTerminal(status);
  }

  private static Method findTaskBody() {
    try {
      Method body = RaftNodeStatusAwareTask.class.getDeclaredMethod("doRun");
      body.setAccessible(true);
      return body;
    } catch (NoSuchMethodException e) {
      throw new LinkageError("MicroRaft's tasks have no method doRun", e);
    }
  }
}
