package dev.mover.directory;

import static dev.mover.directory.DirectoryCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mover.protocol.BackupReport;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DirectoryQuery;
import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.MoveRecord;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.RebuildReport;
import dev.mover.protocol.RebuildRequest;
import dev.mover.protocol.ResourceKind;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.TokenRevocation;
import dev.mover.protocol.namespace.Copies;
import dev.mover.rpc.RpcException;
import dev.mover.runtime.RandomIds;
import dev.mover.runtime.config.Settings;
import dev.mover.runtime.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The backup and the rebuild, with a real directory and more records than fit one page. */
final class BackupServiceTest {
  private static final int RESOURCE_COUNT = Integer.getInteger("mover.resourceCount", 4_500);
  private static final int NAMESPACE_COUNT = Integer.getInteger("mover.namespaceCount", 2);

  private final List<SyntheticNamespace> namespaces = new ArrayList<>();
  private DirectoryCluster cluster;
  private DirectoryClient client;

  @BeforeEach
  void startCluster(@TempDir Path root) throws IOException {
    cluster = new DirectoryCluster(root, Settings.DEFAULTS);
    client = cluster.client;
    for (int index = 0; index < NAMESPACE_COUNT; index++) {
      namespaces.add(new SyntheticNamespace("ns-" + index, cluster));
    }
    waitUntil(this::isBackupComplete);
  }

  @AfterEach
  void stopCluster() throws IOException {
    for (SyntheticNamespace namespace : namespaces) {
      namespace.close();
    }
    cluster.close();
  }

  @Test
  void backfilledNamesAndRevocationsSurviveAnErasure() throws IOException {
    Map<String, String> namesById = createUnnamedResources();
    List<String> tokenIds = List.of("a", "b", "c", "d", "e");
    client.executeAll(tokenIds.stream().map(BackupReplicator::createRevocation).toList());
    waitUntil(
        () -> namespaces.stream().allMatch(SyntheticNamespace::isNamed), Duration.ofMinutes(10));
    eraseDirectory();

    RebuildReport report = client.rebuildDirectory(RebuildRequest.getDefaultInstance());

    assertThat(report.getFailure()).isEmpty();
    assertThat(report.getResourceCount()).isEqualTo(RESOURCE_COUNT);
    assertThat(readNames().equals(namesById)).as("every name is restored").isTrue();
    assertThat(
            client
                .query(
                    DirectoryQuery.newBuilder().setTable(DirectoryQuery.Table.REVOCATIONS).build())
                .getRevocationsList())
        .extracting(TokenRevocation::getTokenId)
        .isEqualTo(tokenIds);
    assertThat(
            client
                .execute(createReservation(RandomIds.generateId(), "acme/new", 0))
                .getResource()
                .getRoute()
                .getEpoch())
        .isGreaterThan(report.getEpochFloor());
    waitUntil(this::isBackupComplete);
  }

  @Test
  void unknownAndConflictingNamesGetSubstitutesAndALostNamespaceIsFenced() throws IOException {
    List<String> ids = List.of("1".repeat(32), "2".repeat(32), "3".repeat(32));
    namespaces.getFirst().createCopy(ids.get(0), "acme/web");
    namespaces.getFirst().createCopy(ids.get(1), "ACME/web");
    namespaces.getFirst().createCopy(ids.get(2), "");
    namespaces.remove(1).close();
    eraseDirectory();

    RebuildReport report =
        client.rebuildDirectory(RebuildRequest.newBuilder().addLostNamespaces("ns-1").build());

    assertThat(report.getUnnamedCount()).isEqualTo(2);
    assertThat(readNames().values())
        .containsExactlyInAnyOrder(
            "acme/web", "recovered/" + ids.get(1), "recovered/" + ids.get(2));
    NamespaceRecord lost = client.getClusterView().getNamespaces(1).getRecord();
    assertThat(lost.getCondition()).isEqualTo(NamespaceRecord.Condition.DECLARED_LOST);
    assertThat(lost.getFencedIncarnationIdsList()).containsExactly("incarnation-ns-1");
    assertThat(
            client
                .query(
                    DirectoryQuery.newBuilder()
                        .setResourceSubset(DirectoryQuery.Subset.RENAMING)
                        .build())
                .getResourcesList())
        .as("the copy that records a taken name is to be renamed")
        .extracting(ResourceRecord::getPendingName)
        .containsExactly("recovered/" + ids.get(1));
    assertThat(report.getEpochFloor())
        .as("above the epochs that only the lost namespace knew")
        .isGreaterThan(100_000);
  }

  @Test
  void revocationIsNotAcknowledgedWithoutABackup() throws IOException {
    while (!namespaces.isEmpty()) {
      namespaces.removeLast().close();
    }
    assertThatThrownBy(
            () ->
                client
                    .withTimeout(Duration.ofSeconds(8))
                    .execute(BackupReplicator.createRevocation("a")))
        .isInstanceOf(RpcException.class);
  }

  @Test
  void gatewayRestoresARevocationThatWasLostWithItsBackup() throws IOException {
    try (DirectoryCache cache = DirectoryCache.start(client)) {
      revokeInLastNamespaceOnly("a");
      waitUntil(() -> cache.isRevoked("a"));

      rebuildWithoutLastNamespace();

      try (DirectoryCache newCache = DirectoryCache.start(client)) {
        waitUntil(() -> newCache.isRevoked("a"));
      }
    }
  }

  @Test
  void revocationIsLostWithEveryNodeThatKnewIt() throws IOException {
    revokeInLastNamespaceOnly("a");

    rebuildWithoutLastNamespace();

    assertThat(
            client
                .query(
                    DirectoryQuery.newBuilder().setTable(DirectoryQuery.Table.REVOCATIONS).build())
                .getRevocationsList())
        .isEmpty();
  }

  @Test
  void releaseAndCancellationSurviveTwoErasures() throws IOException {
    for (String moveId : List.of("released", "cancelled", "held")) {
      beginHeldMove(moveId);
    }
    DirectoryCommand.Builder command = DirectoryCommand.newBuilder();
    command.getReleaseMoveBuilder().setMoveId("released");
    client.execute(command.build());
    command.getCancelMoveBuilder().setMoveId("cancelled");
    client.execute(command.build());

    for (int round = 0; round < 2; round++) {
      eraseDirectory();
      assertThat(client.rebuildDirectory(RebuildRequest.getDefaultInstance()).getFailure())
          .isEmpty();

      assertThat(client.findMove("released").orElseThrow().getHold()).isFalse();
      assertThat(client.findMove("cancelled").orElseThrow().getCancelRequested()).isTrue();
      MoveRecord held = client.findMove("held").orElseThrow();
      assertThat(held.getHold() && !held.getCancelRequested()).isTrue();
      waitUntil(this::isBackupComplete);
    }
  }

  @Test
  void rebuildListsAFormerMemberThatTheBackupStillCounts() throws IOException {
    SyntheticNamespace namespace = namespaces.getFirst();
    cluster.stopAll();
    namespace.membershipIndex = 1;
    eraseDirectory();

    assertThat(client.rebuildDirectory(RebuildRequest.getDefaultInstance()).getFailure()).isEmpty();

    assertThat(client.getClusterView().getNamespaces(0).getRecord().getUncheckedNodesList())
        .extracting(NodeAddress::getNodeId)
        .containsExactly("ns-0");
  }

  @Test
  void recoveryMergesPagesOfListedAndUnlistedResources() throws IOException {
    Set<String> ids = new HashSet<>(createUnnamedResources().keySet());
    for (int index = 0; index < RESOURCE_COUNT / 3; index++) {
      String id = RandomIds.generateId();
      ids.add(id);
      namespaces.get(index % NAMESPACE_COUNT).createCopy(id, "acme/unlisted-" + index);
    }
    DirectoryCommand.Builder incompletePass = DirectoryCommand.newBuilder();
    incompletePass.getRecordReconciliationBuilder();

    client.execute(incompletePass.build());

    assertThat(readNames().keySet().equals(ids)).as("every resource is LIVE").isTrue();
  }

  /** Creates a resource in ns-0, and pins and stages its move to ns-1. */
  private void beginHeldMove(String moveId) throws IOException {
    String id = RandomIds.generateId();
    ResourceRecord resource =
        client.execute(createReservation(id, "acme/" + moveId, 0)).getResource();
    namespaces.getFirst().createCopy(id, resource.getName());
    DirectoryCommand.Builder command = DirectoryCommand.newBuilder();
    command.getCommitCreateBuilder().setResourceId(id);
    client.execute(command.build());
    command
        .getBeginMoveBuilder()
        .setMoveId(moveId)
        .setResourceId(id)
        .setDestination("ns-1")
        .setHold(true);
    assertThat(client.execute(command.build()).getRejection()).isEmpty();

    NamespaceCommand.Builder step =
        NamespaceCommand.newBuilder().setFeatureLevel(FeatureLevel.CURRENT);
    step.setCopy(Copies.createId(id, 1)).getPinBuilder().setMoveEpoch(2);
    namespaces.getFirst().executeCommand(step.build());
    step.setCopy(Copies.createId(id, 2))
        .getStageBuilder()
        .setSpec(resource.getSpec())
        .setSource(resource.getRoute())
        .getOriginBuilder()
        .setMoveId(moveId)
        .setHold(true);
    namespaces.get(1).executeCommand(step.build());
  }

  private void revokeInLastNamespaceOnly(String tokenId) throws IOException {
    namespaces.forEach(namespace -> namespace.refusesBackups = true);
    namespaces.getLast().refusesBackups = false;
    client.execute(BackupReplicator.createRevocation(tokenId));
  }

  private void rebuildWithoutLastNamespace() throws IOException {
    namespaces.removeLast().close();
    eraseDirectory();
    namespaces.forEach(namespace -> namespace.refusesBackups = false);
    RebuildRequest.Builder request =
        RebuildRequest.newBuilder().addLostNamespaces("ns-" + namespaces.size());
    assertThat(client.rebuildDirectory(request.build()).getFailure()).isEmpty();
  }

  private Map<String, String> createUnnamedResources() throws IOException {
    Map<String, String> namesById = new HashMap<>();
    List<DirectoryCommand> commands = new ArrayList<>();
    for (int index = 0; index < RESOURCE_COUNT; index++) {
      String id = RandomIds.generateId();
      namesById.put(id, "acme/repository-" + index);
      commands.add(createReservation(id, "acme/repository-" + index, index % NAMESPACE_COUNT));
    }
    client.executeAll(commands);
    for (int index = 0; index < RESOURCE_COUNT; index++) {
      namespaces
          .get(index % NAMESPACE_COUNT)
          .createCopy(commands.get(index).getReserveName().getResourceId(), "");
    }
    return namesById;
  }

  private static DirectoryCommand createReservation(String id, String name, int namespaceIndex) {
    DirectoryCommand.Builder command = DirectoryCommand.newBuilder();
    command
        .getReserveNameBuilder()
        .setResourceId(id)
        .setName(name)
        .setNamespace("ns-" + namespaceIndex)
        .getSpecBuilder()
        .setKind(ResourceKind.REPOSITORY);
    return command.build();
  }

  private void eraseDirectory() throws IOException {
    cluster.stopAll();
    for (int index = 0; index < DirectoryCluster.MEMBER_COUNT; index++) {
      DurableFiles.deleteRecursively(cluster.getDataDirectory(index));
      Files.createDirectories(cluster.getDataDirectory(index));
    }
    cluster.startAll();
  }

  private Map<String, String> readNames() throws IOException {
    Map<String, String> namesById = new HashMap<>();
    client.forEachPage(
        DirectoryQuery.newBuilder()
            .setResources(DirectoryQuery.ListResources.getDefaultInstance())
            .build(),
        page ->
            page.getResourcesList()
                .forEach(resource -> namesById.put(resource.getId(), resource.getName())));
    return namesById;
  }

  private boolean isBackupComplete() {
    BackupReport report = describeBackups();
    return report.getNamespacesCount() == NAMESPACE_COUNT
        && report.getNamespacesList().stream().allMatch(BackupReport.Namespace::getCurrent);
  }

  private BackupReport describeBackups() {
    try {
      return client.describeBackups();
    } catch (RpcException e) {
      throw new AssertionError(e);
    }
  }
}
