package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.faults.injection.NodeFailpoints.Action;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** All members of a namespace start with empty disks. The last test leaves it fenced. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
final class ErasedNamespaceTest extends RecoveryTestBase {
  @Test
  @Order(1)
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

  @Test
  @Order(2)
  void onlyAnOldCopyThatNoMemberCanReadIsGivenUp() throws IOException {
    TestResource intact = createResource(TestResource.Kind.VOLUME, destination, 4096);
    TestResource damaged = createResource(TestResource.Kind.VOLUME, destination, 4096);
    List<Path> oldReplicas = new ArrayList<>();
    for (String nodeId : destination.getMemberIds()) {
      oldReplicas.add(locateReplica(damaged, nodeId));
    }
    awaitMove(startMove(intact, source), "SWITCHED");
    awaitMove(startMove(damaged, source), "SWITCHED");
    for (Path replica : oldReplicas) {
      damaged.corruptReplica(replica);
    }
    eraseDisks(source);
    destination.setFailpoint("storage.serveSnapshot", Action.BLOCK);

    Map<String, Boolean> fields = Map.of("acceptDataLoss", true, "skipUnreadableCopies", true);
    CompletableFuture<JsonNode> report =
        CompletableFuture.supplyAsync(
            () -> gateway.postJson("/namespaces/ns-1/declare-lost", fields));
    waitUntil(
        "both recoveries are cancelled",
        () -> {
          for (JsonNode move : gateway.getJson("/moves").get("items")) {
            var _ = gateway.tryPostJson("/moves/" + move.get("id").asText() + "/cancel", Map.of());
          }
          return report.isDone();
        });

    assertOutcome(report.join(), "PENDING", intact);
    assertOutcome(report.join(), "LOST", damaged);
    destination.forEachMember(id -> cluster.getFailpoints(id).clearAction("storage.serveSnapshot"));
    JsonNode repeatedReport = runMover("namespace declare-lost ns-1 --accept-data-loss");
    assertOutcome(repeatedReport, "RECOVERED", intact);
    assertOutcome(repeatedReport, "LOST", damaged);
    ((TestVolume) intact).attachAgain(gateway);
    intact.assertContent();
    awaitState(source, "CLOSED");
    runMover("namespace open ns-1");
    // A second inversion undoes the first, so that the next test's sweep keeps no copy.
    for (Path replica : oldReplicas) {
      damaged.corruptReplica(replica);
    }
  }

  @Test
  @Order(3)
  void declarationRecoversWhatOtherNamespacesHoldAndFreesTheOtherNames() throws IOException {
    List<TestResource> movedIn = createResources(destination, 4096);
    for (TestResource resource : movedIn) {
      awaitMove(startMove(resource, source), "SWITCHED");
    }
    TestResource movedOut = createResource(TestResource.Kind.REPOSITORY, source, 4096);
    moveResource(movedOut);
    TestResource leaving = createResource(TestResource.Kind.REPOSITORY, source, 4096);
    String outboundMove = holdMove(leaving);
    TestResource arriving = createResource(TestResource.Kind.VOLUME, destination, 4096);
    JsonNode inboundMove =
        runMover("move start " + arriving.getName() + " --to ns-1 --hold --wait");
    TestResource lost = createResource(TestResource.Kind.REPOSITORY, source, MEBIBYTE);
    // A partial drain, which waits for the held move and so moves nothing.
    gateway.postJson("/drains", Map.of("namespace", "ns-1", "names", List.of(leaving.getName())));
    assertRefused("namespace declare-lost ns-1 --accept-data-loss", "ns-1 is not lost");

    eraseDisks(source);

    assertThat(runMover("drain show ns-1").get("failureReason").asText()).contains("ns-1 is LOST");
    assertRefused("namespace declare-lost ns-1", "--accept-data-loss");
    for (String option : List.of("--dry-run", "--accept-data-loss")) {
      JsonNode report = runMover("namespace declare-lost ns-1 " + option);
      assertOutcome(report, "RECOVERED", movedIn.getFirst(), movedIn.getLast(), leaving);
      assertOutcome(report, "INTACT", movedOut, arriving);
      assertOutcome(report, "LOST", lost);
    }
    assertThat(runMover("drain show ns-1").get("state").asText()).isEqualTo("CANCELLED");
    assertMoveState(outboundMove, "COMPLETED");
    assertMoveState("/moves/" + inboundMove.get("id").asText(), "ABORTED");
    TestVolume volume = (TestVolume) movedIn.getLast();
    assertThat(volume.tryWrite()).as("a write through the attachment of the lost copy").isFalse();
    volume.attachAgain(gateway);
    for (TestResource resource : List.of(movedIn.getFirst(), volume, movedOut, leaving, arriving)) {
      resource.assertContent();
      resource.completeWrite();
    }
    awaitState(source, "CLOSED");
    runMover("namespace open ns-1");
    runMover("repo create " + lost.getName() + " --namespace ns-1");
    assertThat(runMover("sweep run").get("errors")).isEmpty();
    assertThat(runMover("audit").get("kept")).isEmpty();
    volume.assertContent();

    restoreDisks(source);

    for (String nodeId : source.getMemberIds()) {
      awaitLogMessage(nodeId, "never serves again");
    }
    assertRefused("repo create test/fenced --namespace ns-1", "ns-1");
    movedIn.getFirst().assertContent();
  }

  private static void assertOutcome(
      JsonNode report, String expectedOutcome, TestResource... resources) {
    for (TestResource resource : resources) {
      assertThat(report.get("resources"))
          .filteredOn(item -> item.get("name").asText().equals(resource.getName()))
          .singleElement()
          .satisfies(
              item -> {
                assertThat(item.get("outcome").asText()).as("%s", item).isEqualTo(expectedOutcome);
                assertThat(item.hasNonNull("ageMillis"))
                    .isEqualTo(expectedOutcome.equals("RECOVERED"));
              });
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
}
