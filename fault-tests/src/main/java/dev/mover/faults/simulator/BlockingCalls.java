package dev.mover.faults.simulator;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** The calls of one process that waits for each reply. Other events run during the wait. */
record BlockingCalls(SimulatedCluster cluster, BooleanSupplier isRunning) {
  /** Throws after a timeout, or if the process has ended meanwhile. */
  <R> R callGroup(String group, Consumer<Consumer<R>> handler) throws IOException {
    return awaitReply(
        (Consumer<R> onReply, Runnable onTimeout) ->
            cluster.getNetwork().sendRequest(group, handler, onReply, onTimeout));
  }

  /** Starts an operation that ends with exactly one of its two callbacks. */
  @FunctionalInterface
  interface Operation<R> {
    void start(Consumer<R> onReply, Runnable onFailure);
  }

  <R> R awaitReply(Operation<R> operation) throws IOException {
    AtomicReference<R> reply = new AtomicReference<>();
    AtomicBoolean hasFailed = new AtomicBoolean(!isRunning.getAsBoolean());
    if (!hasFailed.get()) {
      operation.start(reply::set, () -> hasFailed.set(true));
    }
    cluster
        .getLoop()
        .runUntil(() -> reply.get() != null || hasFailed.get() || !isRunning.getAsBoolean());
    R result = reply.get();
    if (result == null || !isRunning.getAsBoolean()) {
      throw new IOException("the call has timed out, or the process has ended");
    }
    return result;
  }
}
