package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import dev.mover.faults.injection.NodeFailpoints.Action;
import dev.mover.faults.recovery.TestResource.Kind;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class UnsyncedLeaderTest extends RecoveryTestBase {
  /** After a power loss, nothing would explain a write that is in the image but not in the log. */
  @ParameterizedTest
  @ValueSource(ints = {4096, MEBIBYTE})
  void leaderWritesNoImageAheadOfItsOwnLog(int sizeBytes) throws IOException {
    TestResource volume = createResource(Kind.VOLUME, source, sizeBytes);
    awaitCompleteReplicas(volume, source);
    String leaderId = source.awaitLeader();
    Path replica = locateReplica(volume, leaderId);
    byte[] image = readImageStart(replica);
    cluster.getFailpoints(leaderId).setAction("log.sync", Action.BLOCK);

    ((TestVolume) volume).overwriteFirstExtent();
    volume.assertContent();
    for (String followerId : source.getPeerIds(leaderId)) {
      Path followerReplica =
          getDataDirectory(followerId).resolve(getDataDirectory(leaderId).relativize(replica));
      waitUntil(
          followerId + " has written its image", () -> volume.isReplicaComplete(followerReplica));
    }

    assertThat(readImageStart(replica)).isEqualTo(image);
  }

  private static byte[] readImageStart(Path replica) throws IOException {
    return MoreFiles.asByteSource(replica.resolve("data")).slice(0, 4096).read();
  }
}
