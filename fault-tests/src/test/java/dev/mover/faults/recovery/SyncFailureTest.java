package dev.mover.faults.recovery;

import dev.mover.faults.injection.NodeFailpoints.Action;
import dev.mover.faults.recovery.TestResource.Kind;
import java.io.IOException;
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
}
