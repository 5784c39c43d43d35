package dev.mover.faults.recovery;

import com.google.common.io.MoreFiles;
import dev.mover.faults.recovery.TestResource.Kind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Damage to a source replica that the bulk copy does not read. */
final class SourceDamageTest extends RecoveryTestBase {
  @Test
  @ExpectedToFail(value = "unread-damage-diverges-move", withExceptions = AssertionError.class)
  void packThatWasTruncatedBeforeTheCutoverIsNoModification() throws IOException {
    TestResource repository = createResource(Kind.REPOSITORY, source, 2 * MEBIBYTE);
    Path replica = locateReplica(repository, source.awaitFollower());
    String movePath = holdMove(repository);
    for (Path file : MoreFiles.listFiles(replica.resolve("objects/pack"))) {
      if (file.toString().endsWith(".pack")) {
        Files.write(file, new byte[100]);
      }
    }

    gateway.postJson(movePath + "/release", Map.of());
    waitUntil(
        "the move has switched",
        () -> gateway.getJson(movePath).get("state").asText().equals("SWITCHED"));

    sweepOldCopy(movePath, "COMPLETED");
  }
}
