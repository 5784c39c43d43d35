package dev.mover.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.cli.api.ApiClient;
import dev.mover.cli.api.ApiException;
import dev.mover.cli.output.Output;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One {@code drain finish}: waits for the verdict EMPTY, and sweeps whenever that would help. */
final class DrainFinisher {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  /** The interval between sweeps that retry a copy that the previous one kept. */
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(30);

  /** These blockers end only by an operator's decision. */
  private static final Set<String> FINAL_KINDS =
      Set.of("DRAIN_FAILED", "DIVERGED", "NAMESPACE_LOST", "REMOVAL_UNFINISHED");

  private final ApiClient client;
  private final Output output;
  private final @Nullable Duration timeout;
  private final Stopwatch sinceStart = Stopwatch.createStarted();
  private final Stopwatch sinceSweep = Stopwatch.createUnstarted();
  private @Nullable List<String> reportedKinds;
  private @Nullable Thread sweepThread;

  /** The latest status was requested during a sweep, so its counts may already be outdated. */
  private boolean wasSweeping;

  DrainFinisher(ApiClient client, Output output, @Nullable Duration timeout) {
    this.client = client;
    this.output = output;
    this.timeout = timeout;
  }

  void finishDrain(String path) throws IOException {
    var _ = client.get(path); // Reports a missing drain or gateway without a retry.
    JsonNode drain = StatusPoller.pollUntil(client, path, this::isFinal, this::advanceDrain);
    DrainReport.printDrain(output, drain);
    if (!drain.has("verdict")) {
      throw new IOException("the gateway reports no status; finish the upgrade first");
    }
    if (!drain.path("safeToSwitchOff").asBoolean()) {
      throw new IOException(
          (isTimedOut() ? "--timeout has passed; " : "") + drain.path("summary").asText());
    }
  }

  private boolean isFinal(JsonNode drain) {
    List<String> kinds = listKinds(drain);
    boolean hasAutomaticWork =
        drain.path("state").asText().equals("RUNNING")
            || kinds.contains("SWEEP_PENDING")
            || wasSweeping;
    return !drain.has("verdict")
        || drain.path("safeToSwitchOff").asBoolean()
        || drain.path("staysInUse").asBoolean()
        || (!hasAutomaticWork && kinds.stream().anyMatch(FINAL_KINDS::contains))
        || isTimedOut();
  }

  private boolean isTimedOut() {
    return timeout != null && sinceStart.elapsed().compareTo(timeout) >= 0;
  }

  private void advanceDrain(JsonNode drain) {
    List<String> kinds = listKinds(drain);
    if (!kinds.equals(reportedKinds)) {
      output.printNotice(drain.path("verdict").asText() + ": " + drain.path("summary").asText());
      DrainReport.formatBlockers(drain).forEach(output::printNotice);
      reportedKinds = kinds;
    }
    boolean isSweepDue =
        kinds.contains("KEPT_BY_SWEEP")
            ? sweepThread == null || sinceSweep.elapsed().compareTo(RETRY_INTERVAL) > 0
            : kinds.contains("SWEEP_PENDING");
    if (isSweepDue
        && !kinds.contains("NO_COORDINATOR")
        && (sweepThread == null || !sweepThread.isAlive())) {
      sinceSweep.reset().start();
      // A sweep can take hours, during which the timeout must still apply.
      sweepThread = Thread.startVirtualThread(this::runSweep);
    }
    Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    wasSweeping = sweepThread != null && sweepThread.isAlive();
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
