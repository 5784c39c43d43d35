package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.collect.Iterables;
import com.google.common.io.Closer;
import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.Futures;
import dev.mover.faults.fixture.Processes;
import dev.mover.faults.injection.FaultCluster;
import dev.mover.faults.injection.NodeFailpoints.Action;
import dev.mover.faults.recovery.TestResource.Kind;
import dev.mover.runtime.config.Settings;
import dev.mover.volume.nbd.NbdClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Writes that exceed the free space, and disks without a free block. The reserve is 16 MiB. */
final class DiskSpaceLimitTest extends RecoveryTestBase {
  private static final int ENOSPC = 28;

  private final Map<String, SmallFileSystem> fileSystems = new HashMap<>();
  private final Set<Path> earlierPayloads = new HashSet<>();
  private Closer mounts = Closer.create();

  @Override
  Settings createSettings() {
    // The hold is shorter than the timeout of a proposal, which would also end a wait at a full
    // leader.
    return super.createSettings()
        .with("leaders.stabilityPeriod", "0s")
        .with("gateway.volumeHoldTimeout", "25s");
  }

  @BeforeEach
  void requireMounts(@TempDir Path mountPoint) {
    assumeTrue(SmallFileSystem.isSupported(mountPoint), "requires root and Linux 6.6 or later");
  }

  @BeforeEach
  void recordEarlierPayloads() throws IOException {
    for (String nodeId : destination.getMemberIds()) {
      earlierPayloads.addAll(listPayloads(nodeId));
    }
  }

  @AfterEach
  void unmountFileSystems() throws IOException {
    try (var _ = mounts) {
      mounts = Closer.create();
      fileSystems.clear();
    }
  }

  @Test
  void memberWhoseLogCannotGrowWaitsForSpace() throws IOException {
    TestVolume volume = (TestVolume) createResource(Kind.VOLUME, destination, 4096);
    String nodeId = destination.awaitFollower();
    // A new log has no preallocated segment.
    destination.awaitTruncation();
    cluster.killNode(nodeId);
    cluster.getDisk(nodeId).wipeData();
    destination.startMembers();
    mountFileSystems(destination, List.of(nodeId));

    getFileSystem(nodeId).exhaustSpace();
    waitUntil(
        nodeId + " waits for space or halts",
        () -> {
          volume.attachAgain(gateway);
          getFileSystem(nodeId).exhaustSpace();
          return !cluster.isRunning(nodeId) || readLog(nodeId).contains(".segment: No space left");
        });
    assertThat(readLog(nodeId)).doesNotContain("Halting");
    volume.completeWrite();
    getFileSystem(nodeId).releaseSpace();

    awaitCompleteReplicas(volume, destination);
    assertThat(readLog(nodeId)).doesNotContain("Halting");
  }

  @Test
  void writesReachTheSuccessorOfALeaderWhoseLogCannotGrow() throws IOException {
    // A new log has no preallocated segment.
    String nodeId = destination.awaitFollower();
    destination.awaitTruncation();
    cluster.killNode(nodeId);
    cluster.getDisk(nodeId).wipeData();
    destination.startMembers();
    mountFileSystems(destination, List.of(nodeId));
    TestVolume volume = (TestVolume) createResource(Kind.VOLUME, destination, 512);
    try (var _ = new WriteLoad(List.of(createRepository()))) {
      destination.electLeader(nodeId);
    }
    try (NbdClient client = volume.openConnection()) {
      // The leader accepts this write before it is full, and cannot store its entry.
      cluster.getFailpoints(nodeId).setAction("storage.beforePropose.WRITE", Action.BLOCK);
      FutureTask<Boolean> write =
          new FutureTask<>(
              () -> {
                byte[] data = new byte[MEBIBYTE];
                Arrays.fill(data, (byte) 1);
                client.write(MEBIBYTE, data);
                return true;
              });
      Thread.startVirtualThread(write);
      awaitFailpoint(nodeId, "storage.beforePropose.WRITE");
      getFileSystem(nodeId).exhaustSpace();
      cluster.getFailpoints(nodeId).clearAction("storage.beforePropose.WRITE");
      assertThat(Futures.getUnchecked(write)).isTrue();

      client.write(2 * MEBIBYTE, new byte[] {1});
      awaitLogMessage(nodeId, "No space left");
    }
    volume.attachAgain(gateway);

    getFileSystem(nodeId).releaseSpace();
    awaitCompleteReplicas(volume, destination);
    assertThat(readLog(nodeId)).doesNotContain("Halting");
  }

  @Test
  void fullDirectoryLeaderHandsOverAndCatchesUp() throws IOException {
    TestGroup directory = new TestGroup(cluster, FaultCluster.DIRECTORY_GROUP);
    mountFileSystems(directory, directory.getMemberIds());
    try (WriteLoad load = new WriteLoad(createClients(directory))) {
      String nodeId = directory.awaitLeader();

      getFileSystem(nodeId).reduceSpace(2 * MEBIBYTE);
      awaitLogMessage(nodeId, "No space left on device for a flush");
      load.completeWrites();
      assertThat(readLog(nodeId)).doesNotContain("Halting");
      getFileSystem(nodeId).releaseSpace();

      // A member discards an entry only after its database has flushed it.
      directory.awaitTruncation();
      assertThat(readLog(nodeId)).doesNotContain("Halting");
      cluster.killNode(nodeId);
      directory.startMembers();
      directory.electLeader(nodeId);
    }
  }

  @Test
  void pushThatFitsOnNoMemberIsRefusedAndFreesItsSpace() throws IOException {
    TestRepository large = createRepository();
    TestRepository small = createRepository();
    mountFileSystems(destination, destination.getMemberIds());
    destination.forEachMember(id -> getFileSystem(id).reduceSpace(32 * MEBIBYTE));

    assertRefusedForSize(large.pushCommit(24 * MEBIBYTE));

    for (String nodeId : destination.getMemberIds()) {
      assertThat(listNewPayloads(nodeId)).isEmpty();
    }
    small.writeData(2 * MEBIBYTE);
    assertRefusedForSize(large.pushCommit(16 * MEBIBYTE));
    destination.forEachMember(
        id -> assertThat(readLog(id)).doesNotContain("Halting", "No space left"));
  }

  @Test
  void pushThatFitsOnlyOnTheFollowersSucceeds() throws IOException {
    TestRepository repository = createRepository();
    mountFileSystems(destination, destination.getMemberIds());
    String leaderId = destination.awaitLeader();
    getFileSystem(leaderId).reduceSpace(24 * MEBIBYTE);

    repository.writeData(32 * MEBIBYTE);

    repository.assertContent();
    assertThat(readLog(leaderId)).doesNotContain("Halting", "No space left");
  }

  @Test
  void pushThatFitsOnlyOnOneMemberIsRefusedAndFreesItsSpace() throws IOException {
    TestRepository repository = createRepository();
    mountFileSystems(destination, destination.getMemberIds());
    String leaderId = destination.awaitLeader();
    for (String nodeId : destination.getPeerIds(leaderId)) {
      getFileSystem(nodeId).reduceSpace(24 * MEBIBYTE);
    }

    assertRefusedForSize(repository.pushCommit(32 * MEBIBYTE));

    assertThat(listNewPayloads(leaderId)).isEmpty();
  }

  @Test
  void followersDeleteThePayloadsOfAnAttemptThatWasNotProposed() throws IOException {
    TestRepository repository = createRepository();
    destination.setFailpoint("storage.fetchPayload", Action.BLOCK);
    CompletableFuture<Processes.Result> push =
        CompletableFuture.supplyAsync(
            () -> repository.pushCommit(4 * MEBIBYTE), Thread::startVirtualThread);
    for (String nodeId : destination.getPeerIds(destination.awaitLeader())) {
      awaitFailpoint(nodeId, "storage.fetchPayload");
    }
    awaitMove(startMove(repository, source), "SWITCHED");

    destination.clearFailpoint("storage.fetchPayload");
    push.join().assertSuccess();

    destination.forEachMember(
        id -> waitUntil(id + " has no payload", () -> listNewPayloads(id).isEmpty()));
  }

  @Test
  void entryProposedBeforeBothFollowersFilledDoesNotBlockAnOutboundMove() throws IOException {
    TestRepository repository = createRepository();
    TestRepository moved = createRepository();
    mountFileSystems(destination, destination.getMemberIds());
    String leaderId = destination.awaitLeader();
    destination.setFailpoint("storage.beforePropose.WRITE", Action.BLOCK);
    CompletableFuture<Boolean> write =
        CompletableFuture.supplyAsync(repository::tryWrite, Thread::startVirtualThread);
    awaitFailpoint(leaderId, "storage.beforePropose.WRITE");
    for (String nodeId : destination.getPeerIds(leaderId)) {
      getFileSystem(nodeId).reduceSpace(6 * MEBIBYTE);
      awaitLogMessage(nodeId, "bytes of disk space are free");
    }

    destination.clearFailpoint("storage.beforePropose.WRITE");
    var _ = write.join();

    awaitMove(startMove(moved, source), "SWITCHED");
    moved.assertContent();
  }

  @Test
  void logIsNotRetainedForAFullFollowerAtTheExpenseOfTheReserve() throws IOException {
    TestVolume volume = (TestVolume) createResource(Kind.VOLUME, destination, MEBIBYTE);
    mountFileSystems(destination, destination.getMemberIds());
    String followerId = destination.awaitFollower();
    getFileSystem(followerId).reduceSpace(4 * MEBIBYTE);
    awaitLogMessage(followerId, "bytes of disk space are free");

    // More than the 256 MiB of a file system.
    for (int count = 0; count < 272; count++) {
      volume.overwriteFirstExtent();
    }

    getFileSystem(followerId).releaseSpace();
    awaitCompleteReplicas(volume, destination);
  }

  @Test
  void fullNamespaceAcceptsASecondConnectionAndATrim() throws IOException {
    TestVolume volume = (TestVolume) createResource(Kind.VOLUME, destination, MEBIBYTE);
    mountFileSystems(destination, destination.getMemberIds());
    try (NbdClient first = volume.openConnection()) {
      destination.forEachMember(id -> getFileSystem(id).reduceSpace(7 * MEBIBYTE));
      destination.forEachMember(id -> awaitLogMessage(id, "bytes of disk space are free"));

      volume.assertContent();

      first.trim(0, MEBIBYTE);
      assertThat(first.read(0, 4096)).containsOnly(0);
    }
  }

  @Test
  void volumeStaysReadableAfterATrimAndAConnectionThatNoMemberCanStore() throws IOException {
    TestVolume volume = (TestVolume) createResource(Kind.VOLUME, destination, MEBIBYTE);
    mountFileSystems(destination, destination.getMemberIds());
    try (NbdClient client = volume.openConnection()) {
      client.write(0, new byte[] {1});
      destination.forEachMember(id -> getFileSystem(id).reduceSpace(MEBIBYTE));
      destination.forEachMember(id -> awaitLogMessage(id, "bytes of disk space are free"));

      assertThatThrownBy(() -> client.trim(0, MEBIBYTE))
          .isInstanceOfSatisfying(
              NbdClient.ErrorReplyException.class,
              reply -> assertThat(reply.getErrorCode()).isEqualTo(ENOSPC));

      assertThat(client.read(0, 1)).containsOnly(1);
    }
    volume.attachAgain(gateway);
    try (NbdClient client = volume.openConnection()) {
      assertThat(client.read(0, 1)).containsOnly(1);
    }
  }

  @Test
  void volumeServesACommittedWriteThatNoMemberCanApply() throws IOException {
    TestVolume volume = (TestVolume) createResource(Kind.VOLUME, destination, MEBIBYTE);
    mountFileSystems(destination, destination.getMemberIds());
    String leaderId = destination.awaitLeader();
    try (NbdClient client = volume.openConnection()) {
      client.write(2 * MEBIBYTE, new byte[] {1});
      destination.setFailpoint("storage.beforePropose.WRITE", Action.BLOCK);
      FutureTask<Boolean> write =
          new FutureTask<>(
              () -> {
                client.write(2 * MEBIBYTE + 1, new byte[] {2});
                return true;
              });
      Thread.startVirtualThread(write);
      awaitFailpoint(leaderId, "storage.beforePropose.WRITE");
      // A leader that is full before its followers hands over, and its successor refuses the write.
      for (String nodeId : Iterables.concat(destination.getPeerIds(leaderId), List.of(leaderId))) {
        getFileSystem(nodeId).reduceSpace(MEBIBYTE);
        awaitLogMessage(nodeId, "bytes of disk space are free");
      }
      destination.clearFailpoint("storage.beforePropose.WRITE");
      assertThat(Futures.getUnchecked(write)).isTrue();

      assertThat(client.read(2 * MEBIBYTE, 3)).containsExactly(1, 2, 0);
    }
    volume.attachAgain(gateway);
    volume.assertContent();
  }

  @Test
  void unflushedRepositoriesAreReadAndMovedAfterARestartOnFullDisks() throws IOException {
    mountFileSystems(destination, destination.getMemberIds());
    TestResource flushed = createResource(Kind.VOLUME, destination, 4 * MEBIBYTE);
    TestRepository partlyFlushed = createRepository();
    destination.awaitTruncation();
    destination.setFailpoint("storage.flush", Action.BLOCK);
    partlyFlushed.writeData(4096);
    List<TestResource> unflushed =
        List.of(
            partlyFlushed,
            createRepository(),
            createResource(Kind.REPOSITORY, destination, 2 * MEBIBYTE));
    destination.forEachMember(id -> awaitFailpoint(id, "storage.flush"));
    long commitIndex = destination.getCommitIndex();
    destination.forEachMember(
        id ->
            waitUntil(
                id + " has every entry",
                () -> cluster.getGroupStatus(id).getCommitIndex() >= commitIndex));
    destination.forEachMember(cluster::killNode);
    destination.clearFailpoint("storage.flush");
    // Replica writes wait below 2 MiB.
    destination.forEachMember(id -> getFileSystem(id).reduceSpace(1900 << 10));

    destination.startMembers();

    List<String> movePaths = new ArrayList<>();
    for (TestResource resource : unflushed) {
      resource.assertContent();
      movePaths.add(startMove(resource, source));
      awaitMove(movePaths.getLast(), "SWITCHED");
    }
    // This deletion frees the space that the other old copies need for their flush.
    movePaths.addFirst(startMove(flushed, source));
    awaitMove(movePaths.getFirst(), "SWITCHED");
    for (String movePath : movePaths) {
      sweepOldCopy(movePath, "COMPLETED");
    }
  }

  private TestRepository createRepository() throws IOException {
    return (TestRepository) createResource(Kind.REPOSITORY, destination, 4096);
  }

  private void mountFileSystems(TestGroup group, List<String> nodeIds) throws IOException {
    for (String nodeId : nodeIds) {
      fileSystems.put(nodeId, mounts.register(new SmallFileSystem(cluster, nodeId)));
    }
    group.startMembers();
  }

  private SmallFileSystem getFileSystem(String nodeId) {
    return Objects.requireNonNull(fileSystems.get(nodeId));
  }

  /** A member that an earlier test restarted keeps that test's payloads for five minutes. */
  private List<Path> listNewPayloads(String nodeId) throws IOException {
    return listPayloads(nodeId).stream().filter(file -> !earlierPayloads.contains(file)).toList();
  }

  private List<Path> listPayloads(String nodeId) throws IOException {
    return MoreFiles.listFiles(getDataDirectory(nodeId).resolve("payloads"));
  }

  /** A refusal that the gateway has replayed ends in a timeout instead. */
  private static void assertRefusedForSize(Processes.Result push) {
    assertThat(push.assertFailure())
        .contains("out of disk space for a write of at least")
        .doesNotContain("timed out");
  }
}
