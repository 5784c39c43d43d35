package dev.mover.faults.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.MoreFiles;
import dev.mover.faults.fixture.GitClient;
import dev.mover.faults.fixture.QemuIo;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Divergence, revert and partial drains, through the command line. */
class RecoveryAcceptanceTest extends ClusterTestBase {
  @Test
  void savingKeepsTheRefsAndObjectsOfEachReplica() {
    String name = "recovery/saved";
    GitClient writer = createRepository(name);
    String sealedCommit = writer.pushCommit(100);
    String moveId = cluster.moveResource(name, "ns-2");
    List<Path> replicas = cluster.getReplicaPaths("repo", name, "ns-1");
    GitClient staleWriter = cloneRepository(name);
    String looseCommit = staleWriter.commitRandomFile(100);
    staleWriter.runGit("push", replicas.get(0).toString(), "main");
    String packedCommit = staleWriter.commitRandomFile(6 << 20);
    staleWriter.runGit(
        "push",
        "--receive-pack=git -c receive.unpackLimit=1 receive-pack",
        replicas.get(1).toString(),
        "main:packed");
    String danglingBlob = new GitClient(replicas.get(2)).runGit("hash-object", "-w", "config");
    String currentCommit = writer.pushCommit(100);
    cluster.runMover("sweep", "run");

    JsonNode diff = cluster.runMover("move", "diff", moveId);
    assertThat(listRows(diff.get("refs"), "ref", "actual", "expected"))
        .containsExactlyInAnyOrder(
            "refs/heads/main " + looseCommit + " " + sealedCommit,
            "refs/heads/packed " + packedCommit + " null",
            "dangling/" + danglingBlob + " " + danglingBlob + " null");
    cluster.runMover(
        "move", "resolve", moveId, "--save", "--fingerprint", diff.get("fingerprint").asText());

    GitClient mirror = cloneRepository(name, "--mirror");
    mirror.runGit("fsck", "--full");
    assertThat(mirror.getHead()).isEqualTo(currentCommit);
    assertThat(listSavedIds(mirror))
        .containsExactlyInAnyOrder(looseCommit, packedCommit, danglingBlob);
    assertThat(cluster.getMoveState(moveId)).isEqualTo("COMPLETED");
    assertThat(replicas).noneMatch(Files::exists);
    assertThat(listRows(gateway.getJson("/events").get("items"), "action", "subject"))
        .contains("move.resolve " + name, "copy.delete " + name);
    assertThat(
            listRows(
                cluster.runMover(
                    "audit", "log", "--since=1h", "--action=copy.del", "--subject", name),
                "action",
                "subject"))
        .containsExactly("copy.delete " + name);
    assertThat(cluster.runMover("audit", "log", "--since=0s")).isEmpty();
  }

  @Test
  void withoutAnIntactReplicaTheBaselineIsTheCurrentRepository() {
    String name = "recovery/all-modified";
    String commitId = createRepository(name).pushCommit(100);
    String moveId = cluster.moveResource(name, "ns-2");
    cluster
        .getReplicaPaths("repo", name, "ns-1")
        .forEach(path -> new GitClient(path).runGit("branch", "extra"));
    cluster.runMover("sweep", "run");

    assertThat(listRows(getDiff(moveId).get("refs"), "ref"))
        .hasSize(3)
        .containsOnly("refs/heads/extra");
    gateway.postJson("/repositories/delete", Map.of("name", name));
    assertThat(tryResolve(moveId, "save", getFingerprint(moveId)).body())
        .contains("is deleted; restore it");
    gateway.postJson("/repositories/restore", Map.of("name", name));
    assertThat(tryResolve(moveId, "save", getFingerprint(moveId)).body()).contains("COMPLETED");

    assertThat(listSavedIds(cloneRepository(name, "--mirror"))).hasSize(3).containsOnly(commitId);
  }

  @Test
  void theOldCopyIsKeptUnlessItIsSavedOrDiscardedExactlyAsShown() throws IOException {
    String name = "recovery/discarded";
    createRepository(name).pushCommit(100);
    String moveId = cluster.moveResource(name, "ns-2");
    Path replica = cluster.getReplicaPaths("repo", name, "ns-1").getFirst();
    Files.writeString(replica.resolve("refs/missing-object"), "1".repeat(40) + "\n");
    assertThat(cluster.tryMover("move", "diff", moveId).assertFailure()).contains("not DIVERGED");
    cluster.runMover("sweep", "run");
    String fingerprint = getFingerprint(moveId);

    assertThat(tryResolve(moveId, "save", fingerprint).body()).contains("cannot be saved");
    assertThat(cluster.tryMover("move", "resolve", moveId, "--discard").assertFailure())
        .contains("--fingerprint");
    new GitClient(replica).runGit("hash-object", "-w", "config");
    assertThat(tryResolve(moveId, "discard", fingerprint).body())
        .contains("do not have fingerprint");
    Files.writeString(replica.resolve("objects/pack/foreign.pack"), "not a pack");
    Files.writeString(replica.resolve("objects/pack/foreign.idx"), "not an index");
    assertThat(getDiff(moveId).at("/problems/0/detail").asText()).contains("foreign.idx");
    assertThat(tryResolve(moveId, "save", getFingerprint(moveId)).statusCode()).isEqualTo(409);
    assertThat(replica).exists();

    cluster.runMover(
        "move", "resolve", moveId, "--discard", "--fingerprint", getFingerprint(moveId));
    assertThat(replica).doesNotExist();
    assertThat(listSavedIds(cloneRepository(name, "--mirror"))).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "symbolic, refs/heads/alias, ref: refs/heads/main",
    "head, HEAD, ref: refs/heads/extra",
    "corrupt, objects/11/11111111111111111111111111111111111111, not an object"
  })
  void savingKeepsTheOldCopyIfADifferenceCannotBeSaved(String suffix, String path, String content)
      throws IOException {
    String name = "recovery/unsavable-" + suffix;
    String commitId = createRepository(name).pushCommit(100);
    String moveId = cluster.moveResource(name, "ns-2");
    Path replica = cluster.getReplicaPaths("repo", name, "ns-1").getFirst();
    new GitClient(replica).runGit("branch", "extra");
    Path file = replica.resolve(path);
    MoreFiles.createParentDirectories(file);
    Files.writeString(file, content + "\n");
    cluster.runMover("sweep", "run");
    String fingerprint = getFingerprint(moveId);

    assertThat(tryResolve(moveId, "save", fingerprint).body())
        .contains("some differences cannot be saved");

    assertThat(file).hasContent(content);
    assertThat(cluster.getMoveState(moveId)).isEqualTo("DIVERGED");
    assertThat(tryResolve(moveId, "discard", fingerprint).body()).contains("COMPLETED");
    assertThat(listSavedIds(cloneRepository(name, "--mirror"))).containsExactly(commitId);
  }

  @Test
  void aModifiedVolumeIsSavedAsANewVolumeOnceEveryMemberReports() {
    String name = "recovery/volume";
    QemuIo volume = createVolume(name);
    volume.runCommands("write -P 7 0 2M");
    String moveId = cluster.moveResource(name, "ns-2");
    new QemuIo(
            cluster.getReplicaPaths("volume", name, "ns-1").getFirst().resolve("data").toString())
        .runCommands("write -P 8 508k 8k", "write -P 9 512M 512");
    cluster.runMover("sweep", "run");

    JsonNode diff = getDiff(moveId);
    assertThat(listRows(diff.get("ranges"), "offset", "length"))
        .containsExactly("520192 8192", "536870912 4096");
    String fingerprint = diff.get("fingerprint").asText();
    String nodeId = diff.at("/ranges/0/node").asText();
    cluster.runMover("cluster", "stop-node", nodeId);
    try {
      assertThat(tryResolve(moveId, "discard", getFingerprint(moveId)).body())
          .contains(nodeId + " did not report");
    } finally {
      cluster.runMover("cluster", "up");
    }
    JsonNode saved =
        cluster
            .runMover("move", "resolve", moveId, "--save", "--fingerprint", fingerprint)
            .get("saved");

    assertThat(saved).hasSize(1);
    gateway
        .attachVolume(saved.at("/0/savedAs").asText())
        .runCommands(
            "read -P 7 0 508k",
            "read -P 8 508k 8k",
            "read -P 7 516k 1532k",
            "read -P 0 2M 1M",
            "read -P 9 512M 512");
    volume.runCommands("read -P 7 0 2M", "read -P 0 512M 512");
  }

  @Test
  void partialDrainsMoveOnlyTheirSelectionAndAMoveCanBeReverted() throws IOException {
    GitClient large = createRepository("partial/large");
    large.pushCommit(3 << 20);
    assertThat(gateway.getJson("/repositories/show?name=partial/large").get("sizeBytes").asLong())
        .isBetween(3L << 20, 4L << 20);
    createRepository("partial/medium").pushCommit(2 << 20);
    createRepository("partial/listed").pushCommit(2 << 20);

    assertThat(
            cluster
                .runMover("rebalance", "ns-1", "--size=4MiB", "--dry-run")
                .get("resourceCount")
                .asInt())
        .isOne();
    assertThat(listNames("ns-2")).isEmpty();
    cluster.runMover("rebalance", "ns-1", "--size=4MiB", "--wait");
    assertThat(listNames("ns-2")).containsExactly("partial/large");

    Path namesFile =
        Files.writeString(
            directory.resolve("names.txt"),
            "\uFEFF# comment\r\n\r\n Partial/Listed \r\npartial/large\r\n");
    assertThat(
            cluster
                .runMover(
                    "drain", "start", "ns-1", "--names-file", namesFile.toString(), "--dry-run")
                .path("resourceCount")
                .asInt())
        .isEqualTo(1);
    cluster.runMover("drain", "start", "ns-1", "--names-file", namesFile.toString(), "--wait");
    assertThat(listNames("ns-1")).containsExactly("partial/medium");

    String laterCommit = large.pushCommit(100);
    String moveId =
        cluster
            .runMover("move", "list")
            .valueStream()
            .filter(move -> move.get("name").asText().equals("partial/large"))
            .findAny()
            .orElseThrow()
            .get("id")
            .asText();
    cluster.runMover("move", "revert", moveId, "--wait");
    assertThat(listNames("ns-1")).containsExactly("partial/large", "partial/medium");
    assertThat(cloneRepository("partial/large").getHead()).isEqualTo(laterCommit);
    cluster.tryMover("move", "revert", moveId).assertFailure();
  }

  private List<String> listNames(String namespace) {
    return listRows(
        gateway.getJson("/repositories?prefix=partial/&namespace=" + namespace).get("items"),
        "name");
  }

  private JsonNode getDiff(String moveId) {
    return gateway.getJson("/moves/" + moveId + "/diff");
  }

  private String getFingerprint(String moveId) {
    return getDiff(moveId).get("fingerprint").asText();
  }

  private HttpResponse<String> tryResolve(String moveId, String action, String fingerprint) {
    return gateway.tryPostJson(
        "/moves/" + moveId + "/resolve", Map.of("action", action, "fingerprint", fingerprint));
  }

  private static List<String> listSavedIds(GitClient mirror) {
    return mirror
        .runGit("for-each-ref", "--format=%(objectname)", "refs/diverged")
        .lines()
        .toList();
  }

  private static List<String> listRows(JsonNode array, String... fields) {
    return array
        .valueStream()
        .map(
            row ->
                Arrays.stream(fields)
                    .map(field -> row.get(field).asText())
                    .collect(Collectors.joining(" ")))
        .toList();
  }
}
