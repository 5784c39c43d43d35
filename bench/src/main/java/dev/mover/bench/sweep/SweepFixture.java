package dev.mover.bench.sweep;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.mover.bench.resource.TrackedResource;
import dev.mover.bench.resource.TrackedVolume;
import dev.mover.cli.api.ApiClient;
import dev.mover.cli.api.ApiException;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Takes one resource through its {@link SweepCase}. A violation throws. Not thread-safe. */
final class SweepFixture {
  private final ApiClient api;
  private final TrackedResource resource;
  private final SweepCase sweepCase;
  private final String name;
  private final boolean volume;
  private String movePath = "";
  private boolean restored;
  private boolean nameReused;

  SweepFixture(ApiClient api, TrackedResource resource) throws IOException {
    this.api = api;
    this.resource = resource;
    sweepCase = SweepCase.fromResource(resource);
    name = resource.getIdentity().name();
    volume = resource instanceof TrackedVolume;
  }

  TrackedResource getResource() {
    return resource;
  }

  SweepCase getCase() {
    return sweepCase;
  }

  boolean isNameReused() {
    return nameReused;
  }

  /** Runs at least the deleted retention before the first sweep. */
  void prepareState(String destination) throws IOException {
    switch (sweepCase) {
      case EXPIRED, DIVERGED -> startMove(destination, /* hold= */ false);
      case HELD, ABORTED -> startMove(destination, /* hold= */ true);
      case RETAINED, RESTORED -> {}
    }
    if (sweepCase != SweepCase.RETAINED && sweepCase != SweepCase.ABORTED) {
      deleteResource();
    }
  }

  /** Runs once, while the sweeps run. */
  void changeState() throws IOException {
    switch (sweepCase) {
      case RETAINED -> deleteResource();
      case RESTORED -> tryRestore();
      case ABORTED -> api.post(movePath + "/cancel");
      case EXPIRED, HELD, DIVERGED -> {}
    }
  }

  /** Tries to create a repository whose name differs only in letter case. */
  void attemptNameReuse() throws IOException {
    if (nameReused || !tryPost("/repositories", name.toUpperCase(Locale.ROOT))) {
      return;
    }
    nameReused = true;
    requireCondition(isReclaimable(), "its name was reused");
    if (sweepCase == SweepCase.EXPIRED) {
      requireMoveState("COMPLETED");
    }
  }

  /** Checks the outcome after the last sweep, and restores the resource if it must be readable. */
  void checkOutcome() throws IOException {
    attemptNameReuse();
    requireCondition(nameReused == isReclaimable(), "nameReused is " + nameReused);
    switch (sweepCase) {
      case RETAINED -> requireCondition(tryRestore(), "the restore was refused");
      case HELD -> {
        requireMoveState("HELD");
        requireCopyStates(List.of("ACTIVE", "STAGING"));
        requireCondition(tryRestore(), "the restore was refused");
        api.post(movePath + "/release");
        requireMoveState("SWITCHED");
      }
      case ABORTED -> {
        requireMoveState("ABORTED");
        requireCopyStates(List.of("ACTIVE"));
      }
      case DIVERGED -> {
        requireMoveState("DIVERGED");
        requireCondition(
            !api.get(movePath + "/diff").path("refs").isEmpty(), "the modified ref is gone");
      }
      case EXPIRED, RESTORED -> {}
    }
  }

  /** Returns the path of one replica of the oldest copy. */
  String getOldReplicaPath() throws IOException {
    return getCopies().requiredAt("/0/replicas/0/path").asText();
  }

  private boolean isReclaimable() {
    return sweepCase == SweepCase.EXPIRED || (sweepCase == SweepCase.RESTORED && !restored);
  }

  private void startMove(String destination, boolean hold) throws IOException {
    JsonNode move = api.post("/moves", Map.of("name", name, "to", destination, "hold", hold));
    movePath = "/moves/" + move.required("id").asText();
    requireMoveState(hold ? "HELD" : "SWITCHED");
  }

  private void deleteResource() throws IOException {
    api.post(volume ? "/volumes/close" : "/repositories/delete", Map.of("name", name));
  }

  @CanIgnoreReturnValue
  private boolean tryRestore() throws IOException {
    restored = tryPost(volume ? "/volumes/reopen" : "/repositories/restore", name);
    return restored;
  }

  private boolean tryPost(String path, String resourceName) throws IOException {
    try {
      api.post(path, Map.of("name", resourceName));
      return true;
    } catch (ApiException e) {
      if (e.getStatus() == HttpURLConnection.HTTP_CONFLICT
          || e.getStatus() == HttpURLConnection.HTTP_NOT_FOUND) {
        return false;
      }
      throw e;
    }
  }

  private JsonNode getCopies() throws IOException {
    return api.get(volume ? "/volumes/show" : "/repositories/show", Map.of("name", name))
        .path("copies");
  }

  private void requireCopyStates(List<String> expected) throws IOException {
    List<String> actual = getCopies().findValuesAsText("state");
    requireCondition(
        actual.equals(expected), "its copies are " + actual + "; expected " + expected);
  }

  private void requireMoveState(String expected) throws IOException {
    String actual = api.get(movePath, Map.of("waitMillis", 60_000)).path("state").asText();
    requireCondition(actual.equals(expected), "its move is " + actual + "; expected " + expected);
  }

  private void requireCondition(boolean condition, String violation) throws IOException {
    if (!condition) {
      throw new IOException("%s (%s): %s".formatted(name, sweepCase, violation));
    }
  }
}
