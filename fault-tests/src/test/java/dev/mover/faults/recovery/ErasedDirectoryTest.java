package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import dev.mover.faults.fixture.TestCluster;
import dev.mover.faults.injection.FaultCluster;
import dev.mover.runtime.config.Settings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** All members of the directory start with empty disks. */
final class ErasedDirectoryTest extends RecoveryTestBase {
  @Override
  Settings createSettings() {
    // A sweep that ran would purge the deleted repository at once.
    return super.createSettings().with("sweep.deletedRetention", "0s");
  }

  @Test
  void erasedDirectoryRefusesEveryOperationWhileGatewaysKeepServing() throws IOException {
    List<TestResource> resources = createResources(source, 4096);
    moveResource(resources.getFirst());
    holdMove(resources.getLast());
    String deletedName = "test/deleted";
    gateway.postJson("/repositories", Map.of("name", deletedName));
    TestCluster commands = TestCluster.attach(cluster.getCluster().getDirectory());
    commands.tryMover("repo", "delete", deletedName).assertSuccess();
    List<Path> replicas = listReplicas();

    TestGroup directory = new TestGroup(cluster, FaultCluster.DIRECTORY_GROUP);
    directory.forEachMember(cluster::killNode);
    directory.forEachMember(nodeId -> cluster.getDisk(nodeId).wipeData());
    directory.startMembers();

    for (String command :
        List.of(
            "repo create " + resources.getFirst().getName(),
            "repo list",
            "drain start ns-1",
            "namespace remove ns-1",
            "namespace list",
            "sweep run",
            "audit",
            "token create --scope admin --resource *",
            "token revoke 0123456789abcdef0123456789abcdef")) {
      assertThat(commands.tryMover(command.split(" ", -1)).assertFailure())
          .as(command)
          .contains("mover directory rebuild");
    }
    assertThat(readMetrics()).contains("mover_directory_lost 1");
    assertThat(listReplicas()).containsAll(replicas);
    for (TestResource resource : resources) {
      resource.completeWrite();
      resource.assertContent();
    }
  }

  private List<Path> listReplicas() throws IOException {
    List<Path> replicas = new ArrayList<>();
    for (TestGroup namespace : List.of(source, destination)) {
      for (String nodeId : namespace.getMemberIds()) {
        replicas.addAll(MoreFiles.listFiles(getDataDirectory(nodeId).resolve("copies")));
      }
    }
    return replicas;
  }
}
