package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.faults.injection.Subprocesses;
import dev.mover.faults.recovery.TestResource.Kind;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** A storage node whose every open fails with EMFILE for a while. */
final class DescriptorShortageTest extends RecoveryTestBase {
  private static final String SEGMENT_FAILURE = ".segment: Too many open files";

  @Test
  void memberWaitsForTheDescriptorOfItsNextSegment() throws IOException {
    TestResource volume = createResource(Kind.VOLUME, source, 4096);
    String nodeId = source.awaitFollower();
    String pid = "--pid=" + cluster.getCluster().getNode(nodeId).findProcess().orElseThrow().pid();
    String softLimit =
        Subprocesses.runCommand("prlimit", pid, "--nofile", "--output=SOFT", "--noheadings")
            .strip();

    // A round reaches no new segment if the member has a spare, or has lost its connection.
    waitUntil(
        "the member needs a new segment",
        () -> {
          awaitCompleteReplicas(volume, source);
          Subprocesses.runCommand("prlimit", pid, "--nofile=3:");
          for (int index = 0; index < 8 && !readLog(nodeId).contains(SEGMENT_FAILURE); index++) {
            volume.writeData(4 * MEBIBYTE);
          }
          assertThat(readLog(nodeId)).doesNotContain("Halting");
          Subprocesses.runCommand("prlimit", pid, "--nofile=" + softLimit + ":");
          return readLog(nodeId).contains(SEGMENT_FAILURE);
        });

    awaitCompleteReplicas(volume, source);
    assertThat(readLog(nodeId)).doesNotContain("Halting");
    volume.assertContent();
  }
}
