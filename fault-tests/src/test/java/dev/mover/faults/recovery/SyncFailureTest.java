package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.faults.injection.NodeFailpoints.Action;
import dev.mover.faults.recovery.TestResource.Kind;
import dev.mover.runtime.config.NodeRole;
import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;

/** A failed fsync outside a flush. */
final class SyncFailureTest extends RecoveryTestBase {
  @Test
  void memberHaltsIfTheFsyncOfAMergeFails() throws IOException {
    TestResource repository = createResource(Kind.REPOSITORY, source, 4096);
    String nodeId = source.awaitLeader();
    cluster.getFailpoints(nodeId).setAction("git.merge.packSynced", Action.BLOCK);
    for (int index = 0; index < 8; index++) {
      repository.writeData(2 * MEBIBYTE);
    }
    awaitFailpoint(nodeId, "git.merge.packSynced");
    awaitCompleteReplicas(repository, source);

    cluster.getFailpoints(nodeId).setAction("file.sync@mover-state", Action.THROW);
    source.clearFailpoint("git.merge.packSynced");

    awaitHalt(nodeId, "file.sync@mover-state");
    source.startMembers();
    awaitCompleteReplicas(repository, source);
    repository.assertContent();
  }

  @Test
  void aStartContinuesPastAFileWhoseWritebackHasFailed() throws IOException {
    TestResource repository = createResource(Kind.REPOSITORY, source, 4096);
    String nodeId = source.awaitFollower();
    cluster.killNode(nodeId);
    Files.createFile(getDataDirectory(nodeId).resolve("unflushed"));
    cluster.getFailpoints(nodeId).setAction("file.sync@unflushed", Action.THROW);

    // On a loaded host, syncfs may end a start's flush before the walk reaches the file.
    waitUntil(
        "a start of " + nodeId + " fails to flush the file",
        () -> {
          cluster.killNode(nodeId);
          source.startMembers();
          return readLog(nodeId).contains("unflushed; discarding its cached content");
        });

    awaitCompleteReplicas(repository, source);
    assertThat(readLog(nodeId))
        .doesNotContain("Halting: cannot flush " + getDataDirectory(nodeId).resolve("unflushed"));
  }

  @Test
  void aGatewayOutlivesAFailedFsyncOfItsWitnessFile() throws IOException {
    String nodeId = cluster.getNodeIds(NodeRole.GATEWAY).getFirst();
    cluster.getFailpoints(nodeId).setAction("file.sync", Action.THROW);

    TestResource repository = createResource(Kind.REPOSITORY, source, 4096);
    awaitLogMessage(nodeId, "file.sync");

    assertThat(readLog(nodeId)).doesNotContain("Halting");
    cluster.getFailpoints(nodeId).clearAction("file.sync");
    repository.assertContent();
  }
}
