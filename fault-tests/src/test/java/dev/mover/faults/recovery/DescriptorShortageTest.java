package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.faults.injection.FaultCluster;
import dev.mover.faults.injection.Subprocesses;
import dev.mover.faults.recovery.TestResource.Kind;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** A member whose every open fails with EMFILE for a while. */
final class DescriptorShortageTest extends RecoveryTestBase {
  private static final String SEGMENT_FAILURE = ".segment: Too many open files";
  private static final String FLUSH_FAILURE = "The database is reopened";

  @Test
  void memberWaitsForTheDescriptorOfItsNextSegment() throws IOException {
    TestResource volume = createResource(Kind.VOLUME, source, 4096);
    String nodeId = source.awaitFollower();
    String softLimit = readSoftLimit(nodeId);

    // A round reaches no new segment if the member has a spare, or has lost its connection.
    waitUntil(
        "the member needs a new segment",
        () -> {
          awaitCompleteReplicas(volume, source);
          setSoftLimit(nodeId, "3");
          try {
            for (int index = 0; index < 8 && !readLog(nodeId).contains(SEGMENT_FAILURE); index++) {
              volume.writeData(4 * MEBIBYTE);
            }
            assertThat(readLog(nodeId)).doesNotContain("Halting");
          } finally {
            setSoftLimit(nodeId, softLimit);
          }
          return readLog(nodeId).contains(SEGMENT_FAILURE);
        });

    awaitCompleteReplicas(volume, source);
    assertThat(readLog(nodeId)).doesNotContain("Halting");
    volume.assertContent();
  }

  @Test
  void directoryMemberReopensItsDatabase() throws IOException {
    TestGroup directory = new TestGroup(cluster, FaultCluster.DIRECTORY_GROUP);
    String nodeId = directory.awaitFollower();
    String softLimit = readSoftLimit(nodeId);

    // A round reaches no flush if the member has lost its connection.
    waitUntil(
        "the member fails to flush its database",
        () -> {
          createResource(Kind.VOLUME, source, 4096);
          setSoftLimit(nodeId, "3");
          try {
            for (int index = 0; index < 100 && !readLog(nodeId).contains(FLUSH_FAILURE); index++) {
              createResource(Kind.VOLUME, source, 4096);
              assertThat(readLog(nodeId)).doesNotContain("Halting");
            }
          } finally {
            setSoftLimit(nodeId, softLimit);
          }
          return readLog(nodeId).contains(FLUSH_FAILURE);
        });

    try (WriteLoad load = new WriteLoad(createClients(directory))) {
      directory.electLeader(nodeId);
      load.completeWrites();
    }
    assertThat(readLog(nodeId)).doesNotContain("Halting");
  }

  private String readSoftLimit(String nodeId) throws IOException {
    return Subprocesses.runCommand(
            "prlimit", formatPidOption(nodeId), "--nofile", "--output=SOFT", "--noheadings")
        .strip();
  }

  private void setSoftLimit(String nodeId, String limit) throws IOException {
    Subprocesses.runCommand("prlimit", formatPidOption(nodeId), "--nofile=" + limit + ":");
  }

  private String formatPidOption(String nodeId) throws IOException {
    return "--pid=" + cluster.getCluster().getNode(nodeId).findProcess().orElseThrow().pid();
  }
}
