package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.faults.injection.FaultCluster;
import dev.mover.faults.recovery.TestResource.Kind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Several namespaces are retired with one command. */
final class DrainPlanTest extends RecoveryTestBase {
  @Override
  int getNamespaceCount() {
    return 3;
  }

  @BeforeEach
  void openNamespaces() {
    List.of("ns-1", "ns-2", "ns-3")
        .forEach(name -> gateway.postJson("/namespaces/" + name + "/open", Map.of()));
  }

  @Test
  void planKeepsToItsWindowAndMovesEachResourceOnceWhileNodesFail() throws IOException {
    List<TestResource> resources = new ArrayList<>();
    for (TestGroup group : List.of(source, destination, source, destination)) {
      resources.addAll(createResources(group, MEBIBYTE));
    }
    int hour = LocalTime.now(ZoneOffset.UTC).getHour();
    String window = "%02d:00-%02d:00".formatted((hour + 3) % 24, (hour + 4) % 24);
    JsonNode plan = runMover("drain start ns-1 ns-2 --dry-run --window " + window);
    assertThat(plan.get("sources").findValuesAsText("namespace")).containsExactly("ns-1", "ns-2");
    assertThat(plan.get("destinations").findValuesAsText("namespace")).containsExactly("ns-3");
    assertThat(plan.get("estimatedMillis").asLong()).isGreaterThan(Duration.ofHours(1).toMillis());
    assertRefused("drain start ns-1 ns-2 --to ns-2", "ns-2 cannot be drained into itself");
    assertRefused("drain start ns-1 ns-2 ns-3", "no destination");
    int earlierMoveCount = listMoves().size();

    try (WriteLoad load = new WriteLoad(resources)) {
      runMover("drain start ns-1 ns-2 --concurrency 1 --window " + window);
      waitUntil(
          "the coordinator applies the window",
          () ->
              gateway
                  .getJson("/drain-plans")
                  .findValuesAsText("limitedBy")
                  .equals(List.of("WINDOW", "WINDOW")));
      load.completeWrites();
      assertThat(runMover("drain show").findValuesAsText("kind"))
          .containsExactly("WINDOW_CLOSED", "WINDOW_CLOSED");
      assertThat(listMoves()).hasSize(earlierMoveCount);

      runMover("drain update ns-1 ns-2 --window 00:00-24:00");
      cluster.killNode(COORDINATOR_ID);
      String directoryLeaderId = new TestGroup(cluster, FaultCluster.DIRECTORY_GROUP).awaitLeader();
      cluster.killNode(directoryLeaderId);
      cluster.startNode(COORDINATOR_ID);
      cluster.startNode(directoryLeaderId);
      JsonNode status = runMover("drain finish ns-1 ns-2");

      assertThat(status.get("safeToSwitchOff").asBoolean()).isTrue();
      assertThat(status.get("emptyNodes")).hasSize(6);
      assertThat(status.get("emptyHosts")).as("the host also runs other nodes").isEmpty();
      load.completeWrites();
    }
    assertThat(
            listMoves().stream()
                .skip(earlierMoveCount)
                .filter(move -> !move.get("state").asText().equals("ABORTED")))
        .extracting(move -> move.get("name").asText())
        .doesNotHaveDuplicates()
        .containsAll(resources.stream().map(TestResource::getName).toList());
    for (TestResource resource : resources) {
      resource.assertContent();
    }
  }

  @Test
  void namesInOtherNamespacesAreReportedUnlessThoseAreDrainedToo(@TempDir Path directory)
      throws IOException {
    TestResource first = createResource(Kind.REPOSITORY, source, 4096);
    TestResource second = createResource(Kind.VOLUME, destination, 4096);
    Path namesFile =
        Files.write(directory.resolve("names"), List.of(first.getName(), second.getName()));

    JsonNode plan = runMover("drain start ns-1 --to ns-3 --dry-run --names-file " + namesFile);
    assertThat(plan.get("resourceCount").asInt()).isEqualTo(1);
    assertThat(plan.at("/skippedNames/0").asText()).isEqualTo(second.getName());
    JsonNode status = runMover("drain start ns-1 ns-2 --to ns-3 --wait --names-file " + namesFile);

    assertThat(status.get("movedCount").asInt()).isEqualTo(2);
    JsonNode repeat = runMover("drain start ns-2 --wait --names-file " + namesFile);
    assertThat(repeat.get("skippedCount").asInt()).isEqualTo(2);
    assertThat(gateway.getJson("/namespaces/ns-2").get("open").asBoolean()).isTrue();
  }

  @Test
  void rebalanceByLoadSeparatesBusyResources() throws IOException {
    List<TestResource> busy = new ArrayList<>();
    for (int index = 0; index < 4; index++) {
      busy.add(createResource(Kind.VOLUME, source, 4096));
    }

    try (WriteLoad load = new WriteLoad(busy)) {
      waitUntil(
          "the busy volumes dominate the load",
          () -> {
            load.completeWrites();
            JsonNode plan = runMover("rebalance --by load --dry-run");
            return plan.get("namespace").asText().equals("ns-1")
                && plan.get("resourceCount").asInt() > 0;
          });
      assertThat(runMover("rebalance --by load --wait").get("movedCount").asInt()).isPositive();
      load.completeWrites();
    }

    assertThat(busy)
        .extracting(
            volume ->
                gateway.getJson("/volumes/show?name=" + volume.getName()).get("namespace").asText())
        .contains("ns-1")
        .containsAnyOf("ns-2", "ns-3");
    for (TestResource volume : busy) {
      volume.assertContent();
    }
  }

  private List<JsonNode> listMoves() {
    return gateway.getJson("/moves").get("items").valueStream().toList();
  }
}
