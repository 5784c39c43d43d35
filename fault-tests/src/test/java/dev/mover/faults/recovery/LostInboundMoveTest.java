package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.runtime.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A namespace is rebuilt from a member that lacks a move to it, and the later move from it. */
final class LostInboundMoveTest extends RecoveryTestBase {
  @Test
  void outboundMoveCompletesOnceNoMemberHasFilesOfItsSource() throws IOException {
    TestResource resource = createResource(TestResource.Kind.REPOSITORY, destination, 4096);
    String survivorId = stopCurrentFollower(source);
    String inboundPath = startMove(resource, source);
    awaitMove(inboundPath, "SWITCHED");
    Path lostReplica = locateReplica(resource, source.awaitLeader());
    String outboundPath = moveResource(resource);
    rebuildGroup(source, survivorId);
    Path replica =
        getDataDirectory(survivorId).resolve("copies").resolve(lostReplica.getFileName());
    Path file = Files.writeString(Files.createDirectory(replica).resolve("backup"), "content");

    sweepOldCopy(inboundPath, "COMPLETED");
    waitUntil(
        "the sweep reports the files on " + survivorId,
        () ->
            gateway
                .postJson("/sweeps", Map.of())
                .get("kept")
                .toString()
                .contains("files of it may remain on " + survivorId));
    assertMoveState(outboundPath, "SWITCHED");
    assertThat(file).hasContent("content");

    DurableFiles.deleteRecursively(replica);
    sweepOldCopy(outboundPath, "COMPLETED");
    resource.assertContent();
  }
}
