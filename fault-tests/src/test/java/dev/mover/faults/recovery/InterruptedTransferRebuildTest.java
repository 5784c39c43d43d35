package dev.mover.faults.recovery;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.faults.injection.NodeFailpoints.Action;
import dev.mover.volume.nbd.NbdClient;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A group is rebuilt from a member whose state transfer has not finished. */
final class InterruptedTransferRebuildTest extends RecoveryTestBase {
  @ParameterizedTest
  @EnumSource
  void replicaThatIsAheadOfTheLogAcceptsWrites(TestResource.Kind kind) throws IOException {
    TestResource resource = createResource(kind, source, 4096);
    String survivorId = stopCurrentFollower(source);
    resource.writeData(4096);
    resource.writeData(4096);

    rebuildDuringTransfer(survivorId, "storage.installCheckpoint");

    resource.assertContent();
    assertThat(resource.tryWrite()).as("the write is acknowledged").isTrue();
    resource.assertContent();
  }

  @Test
  void volumeThatWasBeingCopiedKeepsItsPreviousVersion() throws IOException {
    TestVolume volume = (TestVolume) createResource(TestResource.Kind.VOLUME, source, 4096);
    // The survivor's log no longer holds the volume's first write.
    source.awaitTruncation();
    String survivorId = stopCurrentFollower(source);
    try (NbdClient client = volume.openConnection()) {
      client.write(0, "a write that is lost".repeat(256).substring(0, 4096).getBytes(US_ASCII));
    }

    rebuildDuringTransfer(survivorId, "volume.restore.chunksReceived");

    volume.assertContent();
    assertThat(volume.tryWrite()).as("the write is acknowledged").isTrue();
  }

  @Test
  void repositoryWhoseRefsWereBeingReplacedKeepsItsPreviousVersion() throws IOException {
    TestResource repository = createResource(TestResource.Kind.REPOSITORY, source, 4096);
    // The survivor's log no longer holds the first push.
    source.awaitTruncation();
    String survivorId = stopCurrentFollower(source);
    repository.writeUnrecordedData();

    rebuildDuringTransfer(survivorId, "git.initialize.synced");

    repository.assertContent();
    assertThat(repository.tryWrite()).as("the push is acknowledged").isTrue();
    awaitCompleteReplicas(repository, source);
  }

  private void rebuildDuringTransfer(String survivorId, String failpoint) throws IOException {
    source.awaitTruncation(survivorId);
    cluster.getFailpoints(survivorId).setAction(failpoint, Action.BLOCK);
    cluster.startNode(survivorId);
    awaitFailpoint(survivorId, failpoint);
    cluster.killNode(survivorId);
    cluster.getFailpoints(survivorId).clearAction(failpoint);
    rebuildGroup(source, survivorId);
  }
}
