package dev.mover.faults.load;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.faults.history.Operation;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Starts, holds, cancels and reverts moves of {@code names}, and runs drains. */
record OperatorClient(
    ClientContext context,
    List<String> names,
    Set<String> deletableNames,
    List<String> namespaces,
    CorruptedReplicas corruptedReplicas) {
  private static final int WAIT_MILLIS = 3000;

  void runMove() throws IOException {
    boolean hold = context.random().nextInt(4) == 0;
    String name = context.selectItem(names);
    String destination = context.selectItem(namespaces);
    JsonNode move =
        context.postRequest(
            "",
            "/moves",
            Map.of("name", name, "to", destination, "hold", hold),
            _ -> new Operation.StartMove(name, destination, hold, deletableNames.contains(name)));
    String path = "/moves/" + move.path("id").asText();
    if (hold) {
      awaitProgress(path);
      context.sleepUpTo(Duration.ofSeconds(1));
      context.postRequest(path + "/release", Map.of());
    }
    if (context.random().nextInt(4) == 0) {
      context.sleepUpTo(Duration.ofMillis(hold ? 100 : 1000));
      context.postRequest(path + "/cancel", Map.of());
    }
    awaitProgress(path);
    if (context.random().nextInt(3) == 0) {
      context.postRequest(path + "/revert", Map.of());
    }
  }

  void runDrain() throws IOException {
    resetOperations();
    context.sleepUpTo(Duration.ofSeconds(10));
    String namespace = context.selectItem(namespaces);
    String path = "/drains/" + namespace;
    context.postRequest("/drains", Map.of("namespace", namespace));
    awaitProgress(path);
    if (context.random().nextInt(3) == 0) {
      context.postRequest(path + "/pause", Map.of());
      context.postRequest(path + "/resume", Map.of());
    }
    for (int count = context.random().nextInt(10); count > 0; count--) {
      awaitProgress(path);
    }
    resetOperations();
  }

  /** Cancels drains, opens the namespaces, and releases the moves whose release request failed. */
  void resetOperations() throws IOException {
    for (JsonNode drain : context.selectGateway().api().list("/drains", Map.of())) {
      if (Set.of("RUNNING", "PAUSED").contains(drain.path("state").asText())) {
        context.postRequest("/drains/" + drain.path("namespace").asText() + "/cancel", Map.of());
      }
    }
    for (String namespace : namespaces) {
      context.postRequest("/namespaces/" + namespace + "/open", Map.of());
    }
    for (JsonNode move : context.selectGateway().api().list("/moves", Map.of("state", "HELD"))) {
      context.postRequest("/moves/" + move.path("id").asText() + "/release", Map.of());
    }
    discardCorruptedCopies();
  }

  /** Any other DIVERGED move remains, so the final check reports it. */
  private void discardCorruptedCopies() throws IOException {
    for (JsonNode move :
        context.selectGateway().api().list("/moves", Map.of("state", "DIVERGED"))) {
      String path = "/moves/" + move.path("id").asText();
      JsonNode diff = context.selectGateway().api().get(path + "/diff");
      if (corruptedReplicas.explainsDiff(diff)) {
        context.postRequest(
            path + "/resolve",
            Map.of("action", "discard", "fingerprint", diff.path("fingerprint").asText()));
      }
    }
  }

  private void awaitProgress(String path) throws IOException {
    context.selectGateway().api().get(path, Map.of("waitMillis", WAIT_MILLIS));
  }
}
