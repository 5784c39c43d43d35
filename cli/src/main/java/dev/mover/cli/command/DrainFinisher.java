package dev.mover.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.cli.api.ApiClient;
import dev.mover.cli.api.ApiException;
import dev.mover.cli.output.Output;
import dev.mover.runtime.time.Deadline;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One {@code drain finish}: waits for the verdict EMPTY, and sweeps if old copies remain that the
 * drain itself does not reclaim. A status lists every old copy, so it is read only after a sweep or
 * a change.
 */
final class DrainFinisher {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  /** The interval between sweeps that retry a copy that the previous one kept. */
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(30);

  /** A drain reclaims its own old copies, so a sweep starts only once their count is constant. */
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(1);

  /** These blockers end only by an operator's decision. */
  private static final Set<String> FINAL_KINDS =
      Set.of("DRAIN_FAILED", "DIVERGED", "NAMESPACE_LOST", "REMOVAL_UNFINISHED");

  private final ApiClient client;
  private final Output output;
  private final Deadline deadline;
  private final Stopwatch sinceSweep = Stopwatch.createUnstarted();
  private final Stopwatch sinceProgress = Stopwatch.createStarted();
  private long oldCopyCount;

  /** As of the previous status. */
  private boolean neededOperator;

  private @Nullable Thread sweepThread;
  private @Nullable List<String> reportedKinds;

  DrainFinisher(ApiClient client, Output output, Deadline deadline) {
    this.client = client;
    this.output = output;
    this.deadline = deadline;
  }

  /** Returns the last status: the namespace is empty, needs an operator, or the time is over. */
  JsonNode finishDrain(String path) throws IOException {
    return StatusPoller.pollUntil(
        client, path, this::isFinal, status -> advanceDrain(path, status));
  }

  private boolean isFinal(JsonNode drain) {
    return !drain.has("verdict")
        || drain.path("safeToSwitchOff").asBoolean()
        || drain.path("staysInUse").asBoolean()
        || (needsOperator(drain) && (neededOperator || drain.path("oldCopyCount").asLong() == 0))
        || deadline.isExpired();
  }

  private static boolean needsOperator(JsonNode drain) {
    List<String> kinds = listKinds(drain);
    boolean hasAutomaticWork =
        drain.path("state").asText().equals("RUNNING") || kinds.contains("SWEEP_PENDING");
    return !hasAutomaticWork && kinds.stream().anyMatch(FINAL_KINDS::contains);
  }

  private void advanceDrain(String path, JsonNode drain) {
    neededOperator = needsOperator(drain);
    if (neededOperator) {
      // A status counts the old copies before it lists them, so the next one may count fewer.
      return;
    }
    List<String> kinds = listKinds(drain);
    if (!kinds.equals(reportedKinds)) {
      output.printNotice(drain.path("verdict").asText() + ": " + drain.path("summary").asText());
      DrainReport.formatBlockers(drain).forEach(output::printNotice);
      reportedKinds = kinds;
    }
    if (drain.path("oldCopyCount").asLong() != oldCopyCount) {
      oldCopyCount = drain.path("oldCopyCount").asLong();
      sinceProgress.reset().start();
    } else if (isSweepDue(kinds)) {
      sinceSweep.reset().start();
      // A sweep can take hours, and the namespace may be empty long before it ends.
      sweepThread = Thread.startVirtualThread(this::runSweep);
    }
    do {
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    } while (!deadline.isExpired()
        && !isSweepDue(kinds)
        && !mayHaveChanged(path, drain.path("changeToken")));
  }

  private boolean isSweepDue(List<String> kinds) {
    if (kinds.contains("NO_COORDINATOR")
        || (sweepThread != null && sweepThread.isAlive())
        || sinceProgress.elapsed().compareTo(PROGRESS_TIMEOUT) < 0) {
      return false;
    }
    return kinds.contains("KEPT_BY_SWEEP")
        ? !sinceSweep.isRunning() || sinceSweep.elapsed().compareTo(RETRY_INTERVAL) > 0
        : kinds.contains("SWEEP_PENDING");
  }

  private boolean mayHaveChanged(String path, JsonNode changeToken) {
    try {
      return !changeToken.isTextual()
          || client
              .get(path + "/changed", Map.of("changeToken", changeToken.asText()))
              .path("changed")
              .asBoolean();
    } catch (IOException e) {
      return true; // The request for the status handles an outage.
    }
  }

  private void runSweep() {
    try {
      client.post("/sweeps", Map.of());
    } catch (IOException e) {
      output.printNotice("warning: the sweep failed: " + e.getMessage());
      Uninterruptibles.sleepUninterruptibly(
          ApiException.isTransient(e) ? POLL_INTERVAL : RETRY_INTERVAL);
    }
  }

  private static List<String> listKinds(JsonNode drain) {
    return drain.path("blockers").findValuesAsText("kind");
  }
}
