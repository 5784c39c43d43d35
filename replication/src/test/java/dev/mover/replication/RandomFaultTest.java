package dev.mover.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import dev.mover.rpc.RpcException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Checks every client result while members crash, lose disks and are partitioned under load. The
 * properties {@code mover.faultSeed} and {@code mover.faultCount} select other and longer runs.
 */
class RandomFaultTest {
  private enum Fault {
    CRASH,
    SHUTDOWN,
    PARTITION,
    ROLLBACK,
    WIPE,
    CRASH_ALL
  }

  @TempDir Path directory;
  private final Map<String, Integer> acknowledgedIndexes = new ConcurrentHashMap<>();
  private final Set<String> refusedNames = ConcurrentHashMap.newKeySet();
  private final AtomicInteger observedCount = new AtomicInteger();
  private final Map<TestNode, Path> backups = new HashMap<>();
  private volatile boolean finished;

  @Test
  void noWriteIsLostAndNoReadIsStale() throws Exception {
    Random random = new Random(Long.getLong("mover.faultSeed", 1));
    Map<String, String> settings =
        Map.of(
            "log.checkpointInterval",
            "300ms",
            "log.retentionSize",
            "64KiB",
            "log.leaderTimeout",
            "1s");
    try (TestGroup group = TestGroup.start(directory, 3, settings);
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<?>> clients = new ArrayList<>();
      for (int i = 0; i < 8; i++) {
        int clientId = i;
        clients.add(executor.submit(() -> runClient(group, clientId)));
      }
      try {
        for (int i = 0; i < Integer.getInteger("mover.faultCount", 18); i++) {
          TestNode target =
              random.nextBoolean() ? group.waitForLeader() : group.members.get(random.nextInt(3));
          injectFault(group, Fault.values()[i % Fault.values().length], target);
          group.waitForVoters(group.members);
          group.waitUntil(
              "all members are ready",
              () -> group.members.stream().allMatch(node -> node.getLog().getStatus().ready()));
        }
      } finally {
        finished = true;
      }
      for (Future<?> client : clients) {
        client.get();
      }
      verifyHistory(group);
    }
  }

  private void injectFault(TestGroup group, Fault fault, TestNode target) throws IOException {
    switch (fault) {
      case CRASH -> {
        target.crash();
        backups.put(target, target.backUpDisk());
      }
      case SHUTDOWN -> target.shutDown();
      case PARTITION -> target.partitioned = true;
      case ROLLBACK -> {
        target.crash();
        Path backup = backups.containsKey(target) ? backups.remove(target) : target.backUpDisk();
        target.start();
        waitForWrites(group);
        group.waitUntil("the target is ready", () -> target.getLog().getStatus().ready());
        target.crash();
        target.restoreDisk(backup);
      }
      case WIPE -> {
        target.crash();
        target.wipeDisk();
      }
      case CRASH_ALL -> {
        for (TestNode node : group.members) {
          node.crash();
        }
        for (TestNode node : group.members) {
          node.start();
        }
      }
    }
    waitForWrites(group);
    target.partitioned = false;
    if (!target.isRunning()) {
      target.start();
    }
  }

  private void waitForWrites(TestGroup group) throws IOException {
    int expectedCount = acknowledgedIndexes.size() + 300;
    group.waitUntil("writes are acknowledged", () -> acknowledgedIndexes.size() >= expectedCount);
  }

  /** Sends to every node, so that a partitioned or deposed leader is used too. */
  private void runClient(TestGroup group, int clientId) {
    Random random = new Random(clientId);
    for (int sequence = 0; !finished; sequence++) {
      TestNode.Instance node = group.members.get(random.nextInt(3)).getInstance();
      String name = clientId + "-" + sequence;
      int minimumCount = observedCount.get();
      try {
        int count;
        if (random.nextBoolean()) {
          ByteString command = TestGroup.encodeCommand(name, 1000);
          int index =
              clientId == 0 ? node.log().propose(command) : node.log().proposeDeferrable(command);
          assertThat(index).isGreaterThanOrEqualTo(minimumCount);
          acknowledgedIndexes.put(name, index);
          count = index + 1;
        } else {
          node.log().awaitReadIndex();
          count = node.state().getNameCount();
          assertThat(count).isGreaterThanOrEqualTo(minimumCount);
        }
        observedCount.accumulateAndGet(count, Math::max);
      } catch (IOException e) {
        if (e instanceof RpcException failure && !failure.isOutcomeUnknown()) {
          refusedNames.add(name);
        }
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1));
      }
    }
  }

  private void verifyHistory(TestGroup group) throws IOException {
    TestNode leader = group.waitForLeader();
    leader.getLog().propose(TestGroup.encodeCommand("last", 0));
    List<String> names = leader.getState().getNames();
    group.waitForNames(names);
    assertThat(new HashSet<>(names)).hasSameSizeAs(names);
    assertThat(names.stream().filter(refusedNames::contains)).isEmpty();
    acknowledgedIndexes.forEach((name, index) -> assertThat(names.get(index)).isEqualTo(name));
  }
}
