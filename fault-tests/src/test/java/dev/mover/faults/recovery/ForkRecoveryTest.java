package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.faults.injection.FaultCluster;
import dev.mover.faults.injection.NodeFailpoints.Action;
import dev.mover.faults.recovery.TestResource.Kind;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The directory, or the namespace of a copy, loses entries. */
final class ForkRecoveryTest extends ForkTestBase {
  private TestGroup directory;

  @BeforeEach
  void selectDirectory() {
    directory = new TestGroup(cluster, FaultCluster.DIRECTORY_GROUP);
  }

  @Test
  void rebuiltDirectoryListsASnapshotAndDiscardsAnUnfinishedCopy() throws IOException {
    TestResource original = createResource(Kind.VOLUME, source, 4096);
    TestResource snapshot = copyResource(original, destination, true);
    String name = createName();
    String jobPath = startUnfinishedCopy(original, name);
    waitUntil(
        "the directory is rebuildable",
        () -> gateway.getJson("/directory").get("rebuildable").asBoolean());

    directory.eraseMembers();
    runMover("directory rebuild");
    destination.clearFailpoint("storage.beforeFinishFork");

    assertThat(runMover("volume show " + snapshot.getName()).get("readOnly").asBoolean()).isTrue();
    snapshot.openCopy(gateway, snapshot.getName()).assertContent();
    awaitNoFiles(jobPath);
    awaitCopy(startCopy(original, name, destination, false), "COMPLETED");
  }

  @Test
  void recoveredDirectoryListsALostCopyAndAVolumeGetsItsNameBack() throws IOException {
    TestResource original = createResource(Kind.VOLUME, source, 4096);
    String survivorId = stopCurrentFollower(directory);
    TestResource copy = copyResource(original, destination, false);
    String jobPath = startUnfinishedCopy(original, createName());

    rebuildGroup(directory, survivorId);
    runMover("volume rename recovered/" + copy.getName() + " " + copy.getName());
    destination.clearFailpoint("storage.beforeFinishFork");

    copy.openCopy(gateway, copy.getName()).assertContent();
    awaitNoFiles(jobPath);
  }

  @ParameterizedTest
  @EnumSource
  void namespaceThatLostFinishForkKeepsTheInstant(Kind kind) throws IOException {
    TestResource original = createResource(kind, source, 4096);
    String name = createName();
    String jobPath = startUnfinishedCopy(original, name);
    String survivorId = stopCurrentFollower(destination);
    destination.clearFailpoint("storage.beforeFinishFork");
    long version = awaitCopy(jobPath, "COMPLETED").get("sourceVersion").asLong();
    original.writeUnrecordedData();

    rebuildGroup(destination, survivorId);

    String showPath = kind.apiPath + "/show?replicas=false&name=" + name;
    waitUntil(
        name + " is active",
        () -> gateway.getJson(showPath).at("/copies/0/state").asText().equals("ACTIVE"));
    assertThat(gateway.getJson(showPath).at("/copies/0/version").asLong()).isEqualTo(version);
    TestResource copy = original.openCopy(gateway, name);
    copy.completeWrite();
    copy.assertContent();
  }

  /** Returns the API path of a job whose replicas are complete. */
  private String startUnfinishedCopy(TestResource original, String name) throws IOException {
    String failpoint = "storage.beforeFinishFork";
    destination.setFailpoint(failpoint, Action.BLOCK);
    destination.forEachMember(id -> cluster.getFailpoints(id).resetReached(failpoint));
    String jobPath = startCopy(original, name, destination, false);
    awaitFailpoint(destination.awaitLeader(), failpoint);
    return jobPath;
  }
}
