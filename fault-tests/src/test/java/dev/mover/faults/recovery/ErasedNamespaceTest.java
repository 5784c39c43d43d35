package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.faults.fixture.TestCluster;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** All members of a namespace start with empty disks. */
final class ErasedNamespaceTest extends RecoveryTestBase {
  @Test
  void erasedNamespaceIsLostUntilItsDisksReturn() throws IOException {
    List<TestResource> resources = createResources(source, 4096);
    TestResource other = createResource(TestResource.Kind.REPOSITORY, destination, 4096);

    eraseDisks(source);

    assertRefused("repo create test/new --namespace ns-1", "ns-1 is LOST");
    assertRefused("move start " + other.getName() + " --to ns-1", "ns-1 is LOST");
    assertRefused("drain start ns-1", "ns-1 is LOST");
    assertRefused("namespace remove ns-1", "ns-1 is LOST");
    assertRefused("cluster up", "ns-1 is LOST");
    assertThat(runMover("repo create test/placed").get("namespace").asText()).isEqualTo("ns-2");
    assertThat(runMover("audit").get("errors").toString()).contains("ns-1 is LOST");
    assertThat(readMetrics()).contains("mover_namespace_lost{namespace=\"ns-1\"} 1");

    restoreDisks(source);

    awaitState(source, "OPEN");
    for (TestResource resource : resources) {
      resource.completeWrite();
      resource.assertContent();
    }
  }

  private void eraseDisks(TestGroup namespace) throws IOException {
    namespace.forEachMember(cluster::killNode);
    namespace.forEachMember(
        nodeId -> {
          cluster.getDisk(nodeId).saveSnapshot();
          cluster.getDisk(nodeId).wipeData();
        });
    namespace.startMembers();
    awaitState(namespace, "LOST");
  }

  private void restoreDisks(TestGroup namespace) throws IOException {
    namespace.forEachMember(cluster::killNode);
    namespace.forEachMember(nodeId -> cluster.getDisk(nodeId).restoreSnapshot());
    namespace.startMembers();
  }

  private void awaitState(TestGroup namespace, String expectedState) throws IOException {
    waitUntil(
        namespace.name() + " is " + expectedState,
        () ->
            gateway
                .getJson("/namespaces")
                .get("items")
                .valueStream()
                .filter(item -> item.get("name").asText().equals(namespace.name()))
                .anyMatch(item -> item.get("state").asText().equals(expectedState)));
  }

  private JsonNode runMover(String command) {
    return getCommands().runMover(command.split(" ", -1));
  }

  private void assertRefused(String command, String expectedMessage) {
    assertThat(getCommands().tryMover(command.split(" ", -1)).assertFailure())
        .as(command)
        .contains(expectedMessage);
  }

  private TestCluster getCommands() {
    return TestCluster.attach(cluster.getCluster().getDirectory());
  }
}
