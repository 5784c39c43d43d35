package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.MoreFiles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.mover.faults.injection.NodeFailpoints;
import dev.mover.faults.recovery.TestResource.Kind;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.UUID;

/** Starts and awaits `repo copy` and `volume copy`. */
abstract class ForkTestBase extends RecoveryTestBase {
  static String createName() {
    return "copy/" + UUID.randomUUID();
  }

  /** Returns the API path of the job. */
  @CanIgnoreReturnValue
  String startCopy(TestResource original, String name, TestGroup namespace, boolean isReadOnly) {
    Map<String, ?> fields =
        Map.of(
            "name",
            original.getName(),
            "newName",
            name,
            "namespace",
            namespace.name(),
            "readOnly",
            isReadOnly);
    return "/copy-jobs/"
        + gateway.postJson(original.getKind().apiPath + "/copy", fields).get("id").asText();
  }

  @CanIgnoreReturnValue
  JsonNode awaitCopy(String jobPath, String expectedState) throws IOException {
    waitUntil(
        jobPath + " has ended",
        () -> !gateway.getJson(jobPath).get("state").asText().equals("COPYING"));
    JsonNode job = gateway.getJson(jobPath);
    assertThat(job.get("state").asText()).as("state of %s", job).isEqualTo(expectedState);
    return job;
  }

  /** {@code original} must not be written meanwhile. */
  TestResource copyResource(TestResource original, TestGroup namespace, boolean isReadOnly)
      throws IOException {
    String name = createName();
    awaitCopy(startCopy(original, name, namespace, isReadOnly), "COMPLETED");
    return original.openCopy(gateway, name);
  }

  /** Returns the API path of a job whose members wait before their restore. */
  String startBlockedCopy(TestResource original, String name) throws IOException {
    destination.setFailpoint("storage.beforeRestore", NodeFailpoints.Action.BLOCK);
    destination.forEachMember(
        id -> cluster.getFailpoints(id).resetReached("storage.beforeRestore"));
    String jobPath = startCopy(original, name, destination, false);
    destination.forEachMember(id -> awaitFailpoint(id, "storage.beforeRestore"));
    return jobPath;
  }

  void awaitNoFiles(String jobPath) throws IOException {
    String resourceId = jobPath.substring(jobPath.lastIndexOf('/') + 1);
    for (String nodeId : destination.getMemberIds()) {
      Path copies = getDataDirectory(nodeId).resolve("copies");
      waitUntil(
          nodeId + " has no replica of " + resourceId,
          () ->
              MoreFiles.listFiles(copies).stream()
                  .noneMatch(path -> path.getFileName().toString().startsWith(resourceId)));
    }
  }

  static String getCommand(Kind kind) {
    return kind == Kind.VOLUME ? "volume" : "repo";
  }
}
