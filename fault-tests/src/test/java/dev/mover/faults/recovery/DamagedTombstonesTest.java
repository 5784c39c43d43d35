package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A member starts with damage in {@code tombstones} that no scrub has repaired. */
final class DamagedTombstonesTest extends RecoveryTestBase {
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class, value = "damaged-tombstones-not-repaired")
  void startRepairsDamagedTombstonesFromAnotherMember() throws IOException {
    String nodeId = source.awaitFollower();
    Path file = getDataDirectory(nodeId).resolve("tombstones");
    sweepOldCopy(moveResource(createResource(TestResource.Kind.VOLUME, source, 4096)), "COMPLETED");
    waitUntil(nodeId + " has stored the tombstone", () -> Files.size(file) > 0);
    // A later entry forces a checkpoint that requires the tombstone.
    var _ = createResource(TestResource.Kind.VOLUME, source, 4096);
    source.awaitTruncation();
    cluster.killNode(nodeId);

    TestResource.invertByte(file, Files.size(file) - 1);

    assertThatCode(source::startMembers).doesNotThrowAnyException();
  }
}
