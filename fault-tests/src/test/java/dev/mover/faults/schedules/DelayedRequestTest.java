package dev.mover.faults.schedules;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.cli.cluster.ClusterSpec;
import dev.mover.faults.injection.NodeFailpoints.Action;
import dev.mover.faults.schedules.TestResource.Kind;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.runtime.config.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** F1: a request is delayed for 25 s, across a pause that expires after the real 20 s. */
class DelayedRequestTest extends ScheduleTestBase {
  private static final Duration DELAY = Duration.ofSeconds(25);
  private static final int DELAYED_GATEWAY_INDEX = 1;

  /** After the credential is issued, on arrival at storage, and after the leader's validation. */
  private static final List<String> WRITE_FAILPOINTS =
      List.of("gateway.after-credential", "storage.admitWrite", "storage.beforePropose.WRITE");

  private enum RouteChange {
    A_TO_B(DESTINATION, 2),
    A_TO_B_TO_A(SOURCE, 3);

    final String finalNamespace;
    final long finalEpoch;

    RouteChange(String finalNamespace, long finalEpoch) {
      this.finalNamespace = finalNamespace;
      this.finalEpoch = finalEpoch;
    }
  }

  private enum Transport {
    STREAMED_PUSH,
    MULTIPLEXED_PUSH,
    BLOCK_WRITE
  }

  private final Map<TestResource, String> finalNamespaces = new ConcurrentHashMap<>();

  /** Each schedule that holds a link has its own gateway. An election would end a pause early. */
  @Override
  ClusterSpec createSpec(Settings settings) {
    return new ClusterSpec(2, 6, 1, 3, settings.with("log.leaderTimeout", "10s"));
  }

  @TestFactory
  List<DynamicTest> delayedRequestsAreFenced() {
    List<DynamicTest> tests = new ArrayList<>();
    for (Kind kind : Kind.values()) {
      for (String failpoint : WRITE_FAILPOINTS) {
        for (RouteChange change : RouteChange.values()) {
          tests.add(
              Tasks.startTest(
                  "%s write delayed at %s across %s".formatted(kind, failpoint, change),
                  () -> delayWriteInProcess(kind, failpoint, change, /* overwritten= */ false)));
        }
        tests.add(
            Tasks.startTest(
                "%s write delayed at %s past a later write".formatted(kind, failpoint),
                () ->
                    delayWriteInProcess(
                        kind, failpoint, RouteChange.A_TO_B_TO_A, /* overwritten= */ true)));
      }
      tests.add(
          Tasks.startTest(
              kind + " Seal delayed past the expiry and a write",
              () -> delaySeal(kind, /* written= */ true)));
      tests.add(
          Tasks.startTest(
              kind + " Seal delayed past the expiry", () -> delaySeal(kind, /* written= */ false)));
    }
    tests.add(
        Tasks.startTest(
            "push delayed in the network across A_TO_B",
            () -> delayWriteInNetwork(Transport.STREAMED_PUSH, RouteChange.A_TO_B, 2)));
    tests.add(
        Tasks.startTest(
            "push delayed in the network across A_TO_B_TO_A",
            () -> delayWriteInNetwork(Transport.STREAMED_PUSH, RouteChange.A_TO_B_TO_A, 3)));
    tests.add(
        Tasks.startTest(
            "multiplexed push delayed in the network across A_TO_B_TO_A",
            () -> delayWriteInNetwork(Transport.MULTIPLEXED_PUSH, RouteChange.A_TO_B_TO_A, 5)));
    tests.add(
        Tasks.startTest(
            "block write delayed in the network across A_TO_B_TO_A",
            () -> delayWriteInNetwork(Transport.BLOCK_WRITE, RouteChange.A_TO_B_TO_A, 4)));
    tests.add(
        DynamicTest.dynamicTest(
            "every old copy still matches its sealed digest", this::reclaimOldCopies));
    return tests;
  }

  private void delayWriteInProcess(
      Kind kind, String failpoint, RouteChange change, boolean overwritten) throws IOException {
    TestResource resource = createResource(kind);
    ScriptedMove move = new ScriptedMove(cluster, resource);
    resource.writeNewKey();
    int key = resource.allocateKey();
    try (ResourceConnection connection = resource.connectWriter(DELAYED_GATEWAY_INDEX)) {
      List<String> nodeIds =
          List.of(
              failpoint.startsWith("gateway.")
                  ? cluster.getGatewayId(DELAYED_GATEWAY_INDEX)
                  : faults.awaitLeader(SOURCE));
      Breakpoint delay =
          cluster.armFailpoint(nodeIds, resource.qualifyFailpoint(failpoint), Action.BLOCK_FIRST);
      CompletableFuture<Optional<IOException>> write =
          Tasks.startCall(() -> resource.tryWriteKey(connection, key));
      delay.awaitReached();
      Stopwatch sinceDelayStart = Stopwatch.createStarted();

      move.pauseSource();
      move.awaitPauseExpiry();
      move.finishMove();
      finishRouteChange(resource, change);
      if (overwritten) {
        overwriteKey(resource, key);
      }
      OldCopy oldCopy = readOldCopy(resource);
      long version = readCurrentVersion(resource, change);
      Uninterruptibles.sleepUninterruptibly(DELAY.minus(sinceDelayStart.elapsed()));
      deliverWrite(resource, delay, failpoint);
      Optional<IOException> failure = write.join();

      if (kind == Kind.VOLUME) {
        assertThat(failure.isPresent())
            .as("the block write fails: %s", failure)
            .isEqualTo(overwritten);
      } else {
        assertThat(failure.orElseThrow()).hasMessageContaining("please retry");
      }
      assertThat(readOldCopy(resource)).isEqualTo(oldCopy);
      assertThat(readCurrentVersion(resource, change))
          .isEqualTo(version + (failure.isEmpty() ? 1 : 0));
      assertThat(resource.assertContent().containsKey(key))
          .isEqualTo(overwritten || failure.isEmpty());
    }
    overwriteKey(resource, key);
  }

  /** Releases the write. One that was already validated must be refused by the log itself. */
  private void deliverWrite(TestResource resource, Breakpoint delay, String failpoint)
      throws IOException {
    if (!failpoint.equals("storage.beforePropose.WRITE")) {
      delay.releaseThreads();
      return;
    }
    Breakpoint commit = cluster.blockNamespace(SOURCE, "storage.afterCommit.WRITE", resource);
    delay.releaseThreads();
    commit.awaitReached();
    commit.releaseThreads();
  }

  /** The request's bytes stay queued in the proxy after the gateway has abandoned the attempt. */
  private void delayWriteInNetwork(Transport transport, RouteChange change, int gatewayIndex)
      throws IOException {
    TestResource resource =
        createResource(transport == Transport.BLOCK_WRITE ? Kind.VOLUME : Kind.REPOSITORY);
    ScriptedMove move = new ScriptedMove(cluster, resource);
    List<String> gatewayIds = List.of(cluster.getGatewayId(gatewayIndex));
    int key = resource.allocateKey();
    Optional<Breakpoint> blockedRead =
        transport == Transport.MULTIPLEXED_PUSH
            ? Optional.of(startBlockedRead(gatewayIndex))
            : Optional.empty();
    try (ResourceConnection connection = resource.connectWriter(gatewayIndex)) {
      // The gateway learns the source's leader and version from this write.
      resource.writeKey(connection, resource.allocateKey());
      if (transport == Transport.STREAMED_PUSH
          && connection instanceof RepositoryConnection repository) {
        repository.enableChunkedPushes();
      }
      Breakpoint send = cluster.armFailpoint(gatewayIds, "gateway.before-send", Action.BLOCK);
      CompletableFuture<Optional<IOException>> write =
          Tasks.startCall(() -> resource.tryWriteKey(connection, key));
      send.awaitReached();
      faults.getNetwork().holdTraffic(gatewayIds, faults.getMemberIds(SOURCE));
      send.releaseThreads();
      Stopwatch sinceDelayStart = Stopwatch.createStarted();

      move.pauseSource();
      move.awaitPauseExpiry();
      move.finishMove();
      write.join().ifPresent(failure -> assertThat(failure).hasMessageContaining("please retry"));
      finishRouteChange(resource, change);
      overwriteKey(resource, key);
      Uninterruptibles.sleepUninterruptibly(DELAY.minus(sinceDelayStart.elapsed()));
    }
    OldCopy oldCopy = readOldCopy(resource);
    long version = readCurrentVersion(resource, change);

    // The client has its answer, so only the delayed bytes can reach this failpoint.
    Breakpoint arrival = cluster.blockNamespace(SOURCE, "storage.admitWrite", resource);
    faults.getNetwork().healLinks(gatewayIds, faults.getMemberIds(SOURCE));
    arrival.awaitReached();
    arrival.releaseThreads();
    if (blockedRead.isPresent()) {
      blockedRead.get().releaseThreads();
    }

    assertThat(readOldCopy(resource)).isEqualTo(oldCopy);
    resource.assertContent();
    assertThat(readCurrentVersion(resource, change)).isEqualTo(version);
  }

  /**
   * Makes the source's leader send keepalives on the gateway's multiplexed connection. Without them
   * the gateway would not send a push on a silent link, or would close the connection behind it.
   */
  private Breakpoint startBlockedRead(int gatewayIndex) throws IOException {
    TestResource resource = createResource(Kind.REPOSITORY);
    Breakpoint read = cluster.blockNamespace(SOURCE, "storage.admitRead", resource);
    var _ =
        Tasks.startCall(
            () -> {
              try (ResourceConnection connection = resource.connectReader(gatewayIndex)) {
                return connection.readValues(0);
              }
            });
    read.awaitReached();
    return read;
  }

  /**
   * The Seal is delayed after the leader has compared the digests, so only its guard can refuse it.
   */
  private void delaySeal(Kind kind, boolean written) throws IOException {
    TestResource resource = createResource(kind);
    ScriptedMove move = new ScriptedMove(cluster, resource);
    resource.writeNewKey();
    move.pauseSource();
    move.advanceTo(cluster.blockNamespace(SOURCE, "storage.beforePropose.SEAL", resource));
    Stopwatch sinceDelayStart = Stopwatch.createStarted();
    Breakpoint retry = cluster.blockCoordinators("before.Seal", resource);
    cluster.assertCopyState(resource, SOURCE, 1, CopyState.PAUSED);

    move.awaitPauseExpiry();
    if (written) {
      resource.writeNewKey();
    }
    Uninterruptibles.sleepUninterruptibly(DELAY.minus(sinceDelayStart.elapsed()));
    move.advanceTo(cluster.blockNamespace(SOURCE, "storage.afterCommit.SEAL", resource));

    cluster.assertCopyState(resource, SOURCE, 1, written ? CopyState.ACTIVE : CopyState.SEALED);
    retry.releaseThreads();
    move.finishMove();
    resource.assertContent();
    finalNamespaces.put(resource, DESTINATION);
  }

  private void reclaimOldCopies() throws IOException {
    assertThat(finalNamespaces).isNotEmpty();
    for (Map.Entry<TestResource, String> entry : finalNamespaces.entrySet()) {
      cluster.assertConverges(entry.getKey(), entry.getValue());
    }
  }

  private void finishRouteChange(TestResource resource, RouteChange change) throws IOException {
    if (change == RouteChange.A_TO_B_TO_A) {
      cluster.moveResource(resource, SOURCE);
    }
    cluster.assertCopyState(resource, change.finalNamespace, change.finalEpoch, CopyState.ACTIVE);
    finalNamespaces.put(resource, change.finalNamespace);
  }

  private static void overwriteKey(TestResource resource, int key) throws IOException {
    try (ResourceConnection connection = resource.connectWriter(0)) {
      resource.assertContent(connection);
      resource.writeKey(connection, key);
    }
  }

  private long readCurrentVersion(TestResource resource, RouteChange change) throws IOException {
    return cluster.readCopy(resource, change.finalNamespace, change.finalEpoch).getVersion();
  }

  private record OldCopy(CopyRecord record, Map<Path, HashCode> fileHashes) {}

  private OldCopy readOldCopy(TestResource resource) throws IOException {
    resource.showResource();
    List<Path> replicas = cluster.listReplicas(resource, 1);
    assertThat(replicas).hasSize(3);
    Map<Path, HashCode> fileHashes = new TreeMap<>();
    for (Path path : MoreFiles.fileTraverser().breadthFirst(replicas)) {
      if (Files.isRegularFile(path)) {
        fileHashes.put(path, MoreFiles.asByteSource(path).hash(Hashing.sha256()));
      }
    }
    cluster.assertCopyState(resource, SOURCE, 1, CopyState.RETIRED);
    return new OldCopy(cluster.readCopy(resource, SOURCE, 1), fileHashes);
  }
}
