package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.primitives.Bytes;
import dev.mover.faults.injection.NodeFailpoints.Action;
import dev.mover.faults.recovery.TestResource.Kind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Faults that every member has, so that no member's replica can replace the others. */
final class CommonFaultTest extends RecoveryTestBase {
  @Test
  void destinationDamagedBeforeSealIsRebasedAfterItsLogIsTruncated() throws IOException {
    List<TestResource> resources = new ArrayList<>(createResources(source, 8 * MEBIBYTE));
    resources.add(createResource(Kind.REPOSITORY, source, 4096));
    List<String> movePaths = new ArrayList<>();
    for (TestResource resource : resources) {
      movePaths.add(holdMove(resource));
      awaitCompleteReplicas(resource, destination);
      for (String nodeId : destination.getMemberIds()) {
        resource.corruptReplica(locateReplica(resource, nodeId));
      }
    }
    source.setFailpoint("storage.serveSnapshot", Action.THROW);
    for (String movePath : movePaths) {
      gateway.postJson(movePath + "/release", Map.of());
      waitUntil(
          movePath + " has switched",
          () -> gateway.getJson(movePath).get("state").asText().equals("SWITCHED"));
    }
    for (TestResource resource : resources) {
      resource.writeData(4096);
    }
    destination.awaitTruncation();
    destination.forEachMember(cluster::killNode);
    source.clearFailpoint("storage.serveSnapshot");
    destination.startMembers();

    for (String movePath : movePaths) {
      sweepOldCopy(movePath, "COMPLETED");
    }
    for (TestResource resource : resources) {
      resource.assertContent();
      awaitCompleteReplicas(resource, destination);
    }
  }

  @ParameterizedTest
  @EnumSource
  void differentDamageOnEachMemberIsPatched(Kind kind) throws IOException {
    TestResource resource = createResource(kind, source, 8 * MEBIBYTE);
    String movePath = moveResource(resource);
    awaitCompleteReplicas(resource, destination);
    source.setFailpoint("storage.serveSnapshot", Action.THROW);
    List<Path> replicas = new ArrayList<>();
    for (String nodeId : destination.getMemberIds()) {
      replicas.add(locateReplica(resource, nodeId));
    }
    for (int index = 0; index < replicas.size(); index++) {
      resource.corruptReplica(replicas.get(index), (2L * index + 1) * MEBIBYTE);
    }

    sweepOldCopy(movePath, "COMPLETED");

    resource.assertContent();
    awaitCompleteReplicas(resource, destination);
  }

  @Test
  void equalDamageToAPackWithOldAndNewObjectsIsPatchedFromTheOldCopy() throws IOException {
    TestResource repository = createResource(Kind.REPOSITORY, source, 20_000);
    Path oldPack = TestRepository.findLargestPack(locateReplica(repository, source.awaitLeader()));
    byte[] oldBytes = Arrays.copyOfRange(Files.readAllBytes(oldPack), 10_000, 10_032);
    String movePath = moveResource(repository);
    awaitCompleteReplicas(repository, destination);
    List<Path> replicas = new ArrayList<>();
    for (String nodeId : destination.getMemberIds()) {
      replicas.add(locateReplica(repository, nodeId));
      waitUntil(
          nodeId + " has merged the moved pack",
          () -> {
            repository.writeData(20_000);
            Path pack = findPackContaining(locateReplica(repository, nodeId), oldBytes);
            return Files.size(pack) > 2 * 20_000;
          });
    }
    destination.awaitTruncation();
    destination.forEachMember(cluster::killNode);
    for (Path replica : replicas) {
      Path pack = findPackContaining(replica, oldBytes);
      TestResource.invertByte(pack, Bytes.indexOf(Files.readAllBytes(pack), oldBytes));
    }
    destination.startMembers();

    sweepOldCopy(movePath, "COMPLETED");

    repository.assertContent();
  }

  private static Path findPackContaining(Path replica, byte[] content) throws IOException {
    for (Path file : MoreFiles.listFiles(replica.resolve("objects/pack"))) {
      if (Bytes.indexOf(Files.readAllBytes(file), content) >= 0) {
        return file;
      }
    }
    throw new IOException("no pack of " + replica + " has the content");
  }

  @Test
  void differentDamageIsPatchedBetweenMembersThatMergedDifferently() throws IOException {
    TestResource repository = createResource(Kind.REPOSITORY, source, 100);
    String movePath = moveResource(repository);
    awaitCompleteReplicas(repository, destination);
    List<Path> replicas = new ArrayList<>();
    for (String nodeId : destination.getMemberIds()) {
      replicas.add(locateReplica(repository, nodeId));
    }
    // Each member flushes after another number of pushes, and merges what it has by then.
    destination.setFailpoint("storage.flush", Action.BLOCK);
    for (String nodeId : destination.getMemberIds()) {
      // The flush may precede the large push's arrival in the store, but includes the small one.
      repository.writeData(4096);
      repository.writeData(600_000);
      Path replica = replicas.get(destination.getMemberIds().indexOf(nodeId));
      long commitIndex = destination.getCommitIndex();
      waitUntil(
          nodeId + " has applied the push",
          () -> cluster.getGroupStatus(nodeId).getAppliedIndex() >= commitIndex);
      cluster.getFailpoints(nodeId).clearAction("storage.flush");
      waitUntil(nodeId + " has flushed", () -> repository.isReplicaComplete(replica));
    }
    awaitCompleteReplicas(repository, destination);
    // Neither the log nor the old copy may repair a replica, and no member is intact.
    destination.awaitTruncation();
    source.setFailpoint("storage.serveSnapshot", Action.THROW);
    List<Long> packSizes = new ArrayList<>();
    for (int index = 0; index < replicas.size(); index++) {
      packSizes.add(Files.size(TestRepository.findLargestPack(replicas.get(index))));
      repository.corruptReplica(replicas.get(index), (index + 1) * 100_000L);
    }
    assertThat(packSizes).doesNotHaveDuplicates();

    sweepOldCopy(movePath, "COMPLETED");

    repository.assertContent();
    StringBuilder logs = new StringBuilder();
    for (String nodeId : destination.getMemberIds()) {
      logs.append(readLog(nodeId));
    }
    assertThat(logs).contains("from the other members");
  }

  @ParameterizedTest
  @EnumSource
  void changeThatNoMemberCanApplyFaultsOnlyItsResource(Kind kind) throws IOException {
    TestResource resource = createResource(kind, source, 4096);
    TestResource neighbor = createResource(kind, source, 4096);
    String resourceId =
        gateway.getJson(kind.apiPath + "/show?name=" + resource.getName()).get("id").asText();
    String failpoint = "storage.applyContent@" + resourceId;
    source.setFailpoint(failpoint, Action.THROW);

    resource.writeData(4096);

    source.forEachMember(id -> awaitLogMessage(id, "The log is not truncated"));
    waitUntil(
        "the pinned log is reported",
        () ->
            gateway
                .sendRequest("GET", "/api/v1/metrics/nodes", "")
                .body()
                .matches("(?s).*log_pinning_replicas\\{[^}]*} 1.*"));
    if (kind == Kind.VOLUME) {
      source.forEachMember(cluster::killNode);
      source.startMembers();
    }
    neighbor.writeData(4096);
    neighbor.assertContent();

    source.clearFailpoint(failpoint);

    resource.assertContent();
    awaitCompleteReplicas(resource, source);
    source.awaitTruncation();
    source.forEachMember(id -> assertThat(readLog(id)).doesNotContain("Halting"));
  }

  @Test
  void changeThatNoMemberCanFlushIsRedoneOnceItsPathIsUsable() throws IOException {
    TestResource repository = createResource(Kind.REPOSITORY, source, 4096);
    awaitCompleteReplicas(repository, source);
    source.setFailpoint("storage.flush", Action.BLOCK);
    List<Path> packDirectories = new ArrayList<>();
    for (String nodeId : source.getMemberIds()) {
      packDirectories.add(locateReplica(repository, nodeId).resolve("objects/pack"));
    }
    repository.writeData(100);
    for (Path packs : packDirectories) {
      Files.move(packs, packs.resolveSibling("moved"));
      Files.createFile(packs);
    }
    source.clearFailpoint("storage.flush");

    source.forEachMember(id -> awaitLogMessage(id, "The log is not truncated"));
    createResource(Kind.REPOSITORY, source, 4096).assertContent();
    for (Path packs : packDirectories) {
      Files.delete(packs);
      Files.move(packs.resolveSibling("moved"), packs);
    }

    repository.assertContent();
    awaitCompleteReplicas(repository, source);
    source.forEachMember(id -> assertThat(readLog(id)).doesNotContain("Halting"));
  }
}
