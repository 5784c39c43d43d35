package dev.mover.faults.schedules;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.MoreFiles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.mover.cli.api.ApiClient;
import dev.mover.cli.cluster.LocalNode;
import dev.mover.faults.injection.FaultCluster;
import dev.mover.faults.injection.NodeFailpoints.Action;
import dev.mover.faults.injection.Polling;
import dev.mover.protocol.CopyIds;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.RunSweepRequest;
import dev.mover.protocol.RunSweepResponse;
import dev.mover.protocol.namespace.Copies;
import dev.mover.rpc.client.GroupClient;
import dev.mover.rpc.service.CoordinatorMethods;
import dev.mover.rpc.service.StorageMethods;
import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.runtime.config.NodeRole;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** The operator actions, breakpoints and observations of which schedules consist. Thread-safe. */
final class ScheduleCluster {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final FaultCluster faults;
  private final Queue<Breakpoint> breakpoints = new ConcurrentLinkedQueue<>();

  ScheduleCluster(FaultCluster faults) {
    this.faults = faults;
  }

  static void waitUntil(String description, Polling.Condition condition) throws IOException {
    Polling.waitUntil(description, TIMEOUT, condition);
  }

  List<String> getCoordinatorIds() {
    return faults.getNodeIds(NodeRole.COORDINATOR);
  }

  String getGatewayId(int gatewayIndex) {
    return faults.getNodeIds(NodeRole.GATEWAY).get(gatewayIndex);
  }

  URI getGatewayUrl(int gatewayIndex) {
    return faults.getCluster().getGatewayUrls().get(gatewayIndex);
  }

  String getToken() throws IOException {
    return faults.getCluster().getAdminToken();
  }

  ApiClient getApi(int gatewayIndex) throws IOException {
    return new ApiClient(List.of(getGatewayUrl(gatewayIndex)), getToken());
  }

  @CanIgnoreReturnValue
  JsonNode postRequest(String path, Map<String, ?> fields) throws IOException {
    return getApi(0).post(path, fields);
  }

  @CanIgnoreReturnValue
  Breakpoint armFailpoint(List<String> nodeIds, String name, Action action) throws IOException {
    for (String nodeId : nodeIds) {
      faults.getFailpoints(nodeId).setAction(name, action);
    }
    Breakpoint breakpoint = new Breakpoint(faults, nodeIds, name);
    breakpoints.add(breakpoint);
    return breakpoint;
  }

  /** Blocks the coordinators at {@code step}, such as "before.Seal", of {@code resource}. */
  Breakpoint blockCoordinators(String step, TestResource resource) throws IOException {
    return armFailpoint(
        getCoordinatorIds(), resource.qualifyFailpoint("coordinator." + step), Action.BLOCK);
  }

  Breakpoint blockNamespace(String namespace, String name, TestResource resource)
      throws IOException {
    return armFailpoint(
        faults.getMemberIds(namespace), resource.qualifyFailpoint(name), Action.BLOCK);
  }

  @CanIgnoreReturnValue
  Breakpoint failNamespace(String namespace, String name, TestResource resource)
      throws IOException {
    return armFailpoint(
        faults.getMemberIds(namespace), resource.qualifyFailpoint(name), Action.THROW);
  }

  /** Clears failpoints and link conditions, starts stopped nodes and waits until all are ready. */
  void healFaults() throws IOException {
    while (!breakpoints.isEmpty()) {
      breakpoints.remove().releaseThreads();
    }
    faults.getNetwork().healAllLinks();
    faults.getCluster().start();
  }

  void killNodes(List<String> nodeIds) throws IOException {
    ParallelTasks.runAll(nodeIds, nodeIds.size(), faults::killNode);
  }

  String startMove(TestResource resource, String namespace) throws IOException {
    return postRequest("/moves", Map.of("name", resource.getName(), "to", namespace))
        .get("id")
        .asText();
  }

  /** Returns the move id once the move is HELD. */
  String holdMove(TestResource resource, String namespace) throws IOException {
    String moveId =
        postRequest("/moves", Map.of("name", resource.getName(), "to", namespace, "hold", true))
            .get("id")
            .asText();
    awaitMoveState(moveId, "HELD");
    return moveId;
  }

  void releaseMove(String moveId) throws IOException {
    postRequest("/moves/" + moveId + "/release", Map.of());
    awaitSwitch(moveId);
  }

  void cancelMove(String moveId) throws IOException {
    postRequest("/moves/" + moveId + "/cancel", Map.of());
    awaitMoveState(moveId, "ABORTED");
  }

  void moveResource(TestResource resource, String namespace) throws IOException {
    awaitSwitch(startMove(resource, namespace));
  }

  void awaitSwitch(String moveId) throws IOException {
    awaitMoveState(moveId, "SWITCHED", "COMPLETED");
  }

  void awaitMoveState(String moveId, String... expectedStates) throws IOException {
    waitUntil(
        "move " + moveId + " is in " + List.of(expectedStates),
        () -> {
          JsonNode move = getApi(0).get("/moves/" + moveId, Map.of("waitMillis", 5000));
          if (List.of(expectedStates).contains(move.get("state").asText())) {
            return true;
          }
          assertThat(move.get("state").asText())
              .as("%s", move)
              .isNotIn("ABORTED", "DIVERGED", "COMPLETED");
          throw new IOException("the move is " + move);
        });
  }

  /** Reads a record from the namespace's log, without a gateway or the directory. */
  CopyRecord readCopy(TestResource resource, String namespace, long epoch) throws IOException {
    List<String> addresses =
        faults.getCluster().getNamespaceNodes(namespace).stream()
            .map(node -> node.getConfig().listenAddress())
            .toList();
    CopyIds ids = CopyIds.newBuilder().addIds(Copies.createId(resource.getId(), epoch)).build();
    return new GroupClient(faults.getRpcClient(), () -> addresses)
        .call(StorageMethods.GET_COPIES, ids, TIMEOUT)
        .getRecords(0);
  }

  void assertCopyState(TestResource resource, String namespace, long epoch, CopyState expectedState)
      throws IOException {
    CopyRecord copy = readCopy(resource, namespace, epoch);
    assertThat(copy.getState()).as("%s in %s", copy, namespace).isEqualTo(expectedState);
  }

  void awaitCopyState(TestResource resource, String namespace, long epoch, CopyState expectedState)
      throws IOException {
    waitUntil(
        "%s is %s in %s".formatted(resource.getId(), expectedState, namespace),
        () -> readCopy(resource, namespace, epoch).getState() == expectedState);
  }

  @CanIgnoreReturnValue
  RunSweepResponse runSweep(int coordinatorIndex) throws IOException {
    String address =
        faults
            .getCluster()
            .getNode(getCoordinatorIds().get(coordinatorIndex))
            .getConfig()
            .listenAddress();
    return faults
        .getRpcClient()
        .call(address, CoordinatorMethods.RUN_SWEEP, RunSweepRequest.getDefaultInstance(), TIMEOUT);
  }

  /** Lists the replica directories on every storage node, including those awaiting deletion. */
  List<Path> listReplicas() throws IOException {
    List<Path> replicas = new ArrayList<>();
    for (LocalNode node : faults.getCluster().getNodes(NodeRole.STORAGE)) {
      for (String subdirectory : List.of("copies", "quarantine", "trash")) {
        replicas.addAll(
            MoreFiles.listFiles(node.getConfig().dataDirectory().resolve(subdirectory)));
      }
    }
    return replicas;
  }

  List<Path> listReplicas(TestResource resource, long epoch) throws IOException {
    return listReplicas().stream()
        .filter(path -> path.endsWith(resource.getId() + "-" + epoch))
        .toList();
  }

  /** Sweeps until {@code expectedCount} replica directories of {@code resource} remain. */
  void sweepUntilReplicaCount(TestResource resource, int expectedCount) throws IOException {
    waitUntil(
        resource.getId() + " has " + expectedCount + " replicas",
        () -> {
          if (listReplicas().stream()
                  .filter(path -> path.toString().contains(resource.getId()))
                  .count()
              == expectedCount) {
            return true;
          }
          throw new IOException("the last sweep returned " + runSweep(0));
        });
  }

  /**
   * Asserts that sweeps leave one unpinned, writable copy, in {@code namespace}, and that it has
   * every acknowledged write.
   */
  void assertConverges(TestResource resource, String namespace) throws IOException {
    sweepUntilReplicaCount(resource, 3);
    JsonNode route = resource.showResource();
    assertThat(route.get("namespace").asText()).isEqualTo(namespace);
    assertThat(route.hasNonNull("moveId")).as("%s has an open move", route).isFalse();
    CopyRecord copy = readCopy(resource, namespace, route.get("epoch").asLong());
    assertThat(copy.getState()).isEqualTo(CopyState.ACTIVE);
    assertThat(copy.getPinEpoch()).isZero();
    resource.writeNewKey();
    resource.assertContent();
  }
}
