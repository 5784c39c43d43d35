package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.faults.injection.NodeFailpoints.Action;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A group is rebuilt from a member that has copied a replica, but not its checkpoint. */
final class InterruptedTransferRebuildTest extends RecoveryTestBase {
  private static final String FAILPOINT = "storage.installCheckpoint";

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class, value = "replica-ahead-refuses-writes")
  void replicaThatIsAheadOfTheLogAcceptsWrites() throws IOException {
    TestResource repository = createResource(TestResource.Kind.REPOSITORY, source, 4096);
    String survivorId = stopCurrentFollower(source);
    repository.writeData(4096);
    repository.writeData(4096);
    source.awaitTruncation(survivorId);
    cluster.getFailpoints(survivorId).setAction(FAILPOINT, Action.BLOCK);
    cluster.startNode(survivorId);
    awaitFailpoint(survivorId, FAILPOINT);
    cluster.killNode(survivorId);
    cluster.getFailpoints(survivorId).clearAction(FAILPOINT);

    rebuildGroup(source, survivorId);

    repository.assertContent();
    assertThat(repository.tryWrite()).as("the push is acknowledged").isTrue();
  }
}
