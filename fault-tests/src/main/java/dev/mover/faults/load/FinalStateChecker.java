package dev.mover.faults.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.common.io.MoreFiles;
import dev.mover.cli.api.ApiClient;
import dev.mover.faults.history.StateChecker;
import dev.mover.faults.history.Violation;
import dev.mover.faults.history.Violation.Promise;
import dev.mover.faults.injection.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Checks a healed, idle cluster: its moves, what it serves, and the files on its disks. */
record FinalStateChecker(
    ClientContext context,
    Path scratchDirectory,
    List<Path> dataDirectories,
    Consumer<Violation> violations) {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Set<String> FINAL_MOVE_STATES = Set.of("COMPLETED", "ABORTED", "DIVERGED");

  /** Sweeps until every move has ended, and returns the number of moves in each state. */
  Map<String, Long> checkMovesEnd(OperatorClient operator) throws IOException {
    awaitPromise(
        Promise.MOVES_END,
        "every move has ended and a sweep keeps no copy",
        () -> {
          operator.resetOperations();
          JsonNode sweep = context.postRequest("/sweeps", Map.of());
          if (sweep.path("keptCount").asLong()
                  + sweep.path("unexplainedCount").asLong()
                  + sweep.path("errors").size()
              > 0) {
            throw new IOException("the last sweep returned " + sweep);
          }
          return sweep.path("reclaimedCount").asLong() == 0
              && getApi().list("/moves", Map.of()).stream()
                  .allMatch(move -> FINAL_MOVE_STATES.contains(getState(move)));
        });
    List<JsonNode> moves = getApi().list("/moves", Map.of());
    moves.forEach(
        move -> StateChecker.checkMove(getState(move), move.toString()).ifPresent(violations));
    return moves.stream()
        .collect(
            Collectors.groupingBy(
                FinalStateChecker::getState, TreeMap::new, Collectors.counting()));
  }

  void checkCopyEnds(ForkClient client) {
    awaitPromise(
        Promise.RECOVERY,
        "the last copy has ended",
        () -> {
          client.finishCopy();
          return true;
        });
  }

  void checkImportEnds(ImportClient importer) {
    awaitPromise(
        Promise.RECOVERY,
        "the last import is finalized",
        () -> {
          importer.finalizeImport();
          return true;
        });
  }

  void readFinalPolicy(PolicyClient client) {
    awaitPromise(
        Promise.RECOVERY,
        client.getResource().name() + " has a readable policy and reflog",
        () -> {
          client.readFinalState();
          return true;
        });
  }

  void checkResource(ResourceClient client) {
    Resource resource = client.getResource();
    awaitPromise(
        Promise.RECOVERY,
        resource.name() + " is writable and readable",
        () -> {
          String servedContent = client.readFinalContent(scratchDirectory);
          JsonNode copies =
              getApi()
                  .get(resource.kind().path + "/show", Map.of("name", resource.name()))
                  .path("copies");
          StateChecker.checkCopies(resource.name(), copies.findValuesAsText("state"))
              .ifPresent(violations);
          if (!dataDirectories.isEmpty()) {
            Map<String, String> replicaContents = new TreeMap<>();
            copies
                .findValuesAsText("path")
                .forEach(path -> replicaContents.put(path, readReplica(client, path)));
            StateChecker.checkReplicas(resource.name(), servedContent, replicaContents)
                .ifPresent(violations);
          }
          return true;
        });
  }

  /** Checks that the disks hold the replicas of each resource's current copy and nothing else. */
  void checkNoLeftovers() {
    if (dataDirectories.isEmpty()) {
      return;
    }
    awaitPromise(
        Promise.MOVES_END,
        "only the current copies are on disk",
        () -> {
          context.postRequest("/sweeps", Map.of());
          Multiset<String> expected = listExpectedReplicas();
          Multiset<String> actual = listStoredReplicas();
          if (!actual.equals(expected)) {
            throw new IOException(
                "missing replicas: %s; extra replicas: %s"
                    .formatted(
                        Multisets.difference(expected, actual),
                        Multisets.difference(actual, expected)));
          }
          return true;
        });
  }

  private Multiset<String> listExpectedReplicas() throws IOException {
    Multiset<String> replicas = HashMultiset.create();
    for (Resource.Kind kind : Resource.Kind.values()) {
      for (JsonNode resource : getApi().list(kind.path, Map.of())) {
        // A copy that was never written has no files until it is flushed, which this request does.
        getApi().get(kind.path + "/show", Map.of("name", resource.path("name").asText()));
        replicas.add(
            resource.path("id").asText() + "-" + resource.path("epoch").asText(),
            StateChecker.REPLICA_COUNT);
      }
    }
    return replicas;
  }

  private Multiset<String> listStoredReplicas() throws IOException {
    Multiset<String> replicas = HashMultiset.create();
    for (Path dataDirectory : dataDirectories) {
      for (String subdirectory : List.of("copies", "quarantine", "trash")) {
        MoreFiles.listFiles(dataDirectory.resolve(subdirectory))
            .forEach(path -> replicas.add(String.valueOf(path.getFileName())));
      }
    }
    return replicas;
  }

  private String readReplica(ResourceClient client, String path) {
    try {
      return client.readReplica(Path.of(path), scratchDirectory);
    } catch (IOException e) {
      return e.toString();
    }
  }

  private void awaitPromise(Promise promise, String description, Polling.Condition condition) {
    try {
      Polling.waitUntil(description, TIMEOUT, condition);
    } catch (IOException e) {
      violations.accept(new Violation(promise, e.getMessage() + "; last failure: " + e.getCause()));
    }
  }

  private ApiClient getApi() {
    return context.selectGateway().api();
  }

  private static String getState(JsonNode item) {
    return item.path("state").asText();
  }
}
