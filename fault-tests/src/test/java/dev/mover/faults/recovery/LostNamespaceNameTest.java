package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.faults.injection.FaultCluster;
import dev.mover.faults.recovery.TestResource.Kind;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The directory is rebuilt without a namespace whose routes a running gateway has cached. */
final class LostNamespaceNameTest extends RecoveryTestBase {
  @Test
  void nameInALostNamespaceIsUnknown() throws IOException {
    TestResource lost = createResource(Kind.REPOSITORY, destination, 4096);
    waitUntil(
        "the backup is current",
        () -> gateway.getJson("/directory").get("rebuildable").asBoolean());
    destination.forEachMember(cluster::killNode);
    new TestGroup(cluster, FaultCluster.DIRECTORY_GROUP).eraseMembers();

    gateway.postJson(
        "/directory/rebuild", Map.of("lostNamespaces", List.of("ns-2"), "acceptDataLoss", true));

    String refsPath = "/" + lost.getName() + ".git/info/refs?service=git-upload-pack";
    assertThat(gateway.sendRequest("GET", refsPath, "").statusCode()).isEqualTo(404);
  }
}
