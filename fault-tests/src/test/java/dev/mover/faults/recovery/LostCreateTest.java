package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.faults.injection.FaultCluster;
import dev.mover.faults.injection.NodeFailpoints.Action;
import dev.mover.faults.recovery.TestResource.Kind;
import dev.mover.runtime.config.Settings;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A create precedes or overlaps a recovery. */
final class LostCreateTest extends RecoveryTestBase {
  private static final String GATEWAY_ID = "gateway-1";

  private TestGroup directory;

  @Override
  Settings createSettings() {
    return super.createSettings().with("gateway.holdTimeout", "2m");
  }

  @BeforeEach
  void selectDirectory() {
    directory = new TestGroup(cluster, FaultCluster.DIRECTORY_GROUP);
  }

  @Test
  void createThatWasReservedBeforeTheRecoveryOfItsNamespaceSucceeds() throws IOException {
    cluster.getFailpoints(GATEWAY_ID).setAction("gateway.after-reserve", Action.BLOCK);
    FutureTask<TestResource> create =
        new FutureTask<>(() -> createResource(Kind.REPOSITORY, source, 4096));
    Thread.startVirtualThread(create);
    awaitFailpoint(GATEWAY_ID, "gateway.after-reserve");
    rebuildGroup(source, stopCurrentFollower(source));

    cluster.getFailpoints(GATEWAY_ID).clearAction("gateway.after-reserve");

    assertThat(create).succeedsWithin(Duration.ofMinutes(2));
    create.resultNow().assertContent();
  }

  @Test
  @ExpectedToFail(value = "lost-create-loses-name", withExceptions = AssertionError.class)
  void resourceWhoseCreateTheDirectoryLostKeepsItsName() throws IOException {
    String survivorId = stopCurrentFollower(directory);
    TestResource resource = createResource(Kind.REPOSITORY, source, 4096);

    rebuildGroup(directory, survivorId);

    assertThat(listNames()).contains(resource.getName());
  }

  /** Like a disk of version 0.3.0, the survivor's has no record of a reconciliation. */
  @Test
  @ExpectedToFail(value = "old-directory-disk-skips-pass", withExceptions = AssertionError.class)
  void directoryThatIsRecoveredFromBeforeItsUpgradeListsALostCreate() throws IOException {
    String failpoint = "directory.beforePropose.RECORD_RECONCILIATION";
    waitUntil(
        "the directory is rebuildable",
        () -> gateway.getJson("/directory").get("rebuildable").asBoolean());
    directory.setFailpoint(failpoint, Action.THROW);
    directory.eraseMembers();
    runMover("directory rebuild");
    String survivorId = stopCurrentFollower(directory);
    directory.clearFailpoint(failpoint);
    TestResource resource = createResource(Kind.REPOSITORY, source, 4096);

    rebuildGroup(directory, survivorId);

    assertThat(listNames()).anyMatch(name -> name.endsWith(resource.getName()));
  }

  private List<String> listNames() {
    return gateway.getJson("/repositories").get("items").findValuesAsText("name");
  }
}
