package dev.mover.coordinator;

import dev.mover.protocol.RunSweepResponse;
import dev.mover.protocol.plan.SweepProcedure;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Runs the procedures of consecutive sweeps and of {@link DrainReclaimer}, one for each resource at
 * a time. A procedure may outlast the sweep that began it, and is then part of the next sweep's
 * report. Thread-safe.
 */
final class SweepQueue {
  /** Returns the procedure that it has run to its end, if a sweep is to report it. */
  @FunctionalInterface
  interface Task {
    Optional<SweepProcedure> runTask() throws IOException;
  }

  private final SweepLanes lanes = new SweepLanes();
  private final Map<String, CompletableFuture<Void>> lastTasksByResourceId = new HashMap<>();
  private SweepReport report = new SweepReport();
  private boolean isRescanRequested;

  /** Asks a running sweep to search for candidates again. */
  synchronized void requestRescan() {
    isRescanRequested = true;
  }

  synchronized boolean takeRescanRequest() {
    boolean wasRequested = isRescanRequested;
    isRescanRequested = false;
    return wasRequested;
  }

  /** Returns the report that receives the procedures that end before {@link #finishReport}. */
  synchronized SweepReport beginReport(boolean dryRun) {
    isRescanRequested = false;
    report.begin(dryRun);
    return report;
  }

  synchronized RunSweepResponse finishReport() {
    RunSweepResponse response = report.buildResponse();
    report = new SweepReport();
    return response;
  }

  synchronized boolean hasTask(String resourceId) {
    return lastTasksByResourceId.containsKey(resourceId);
  }

  /** Runs {@code task} after the resource's earlier tasks, whether or not they fail. */
  synchronized CompletableFuture<Void> submitTask(
      String resourceId, SweepLanes.Demand demand, Task task) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    CompletableFuture<Void> previous = lastTasksByResourceId.put(resourceId, result);
    Runnable action = () -> runTask(resourceId, task, result);
    if (previous == null) {
      lanes.submitTask(demand, action);
    } else {
      var _ = previous.whenComplete((_, _) -> lanes.submitTask(demand, action));
    }
    return result;
  }

  private void runTask(String resourceId, Task task, CompletableFuture<Void> result) {
    try {
      task.runTask().ifPresent(this::addProcedure);
      result.complete(null);
    } catch (IOException e) {
      result.completeExceptionally(new UncheckedIOException(e));
    } catch (RuntimeException e) {
      result.completeExceptionally(e);
    }
    synchronized (this) {
      lastTasksByResourceId.remove(resourceId, result);
    }
  }

  private synchronized void addProcedure(SweepProcedure procedure) {
    report.addProcedure(procedure);
  }
}
