package dev.mover.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.mover.protocol.GroupMember;
import dev.mover.protocol.GroupStatus;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.ReplaceMemberRequest;
import dev.mover.rpc.ClusterSecret;
import dev.mover.rpc.client.GroupClient;
import dev.mover.rpc.client.RpcClient;
import dev.mover.rpc.service.GroupMethods;
import dev.mover.runtime.config.Settings;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;

/** A group in one process. Each ordered pair of nodes communicates through its own proxy. */
final class TestGroup implements Closeable {
  static final Duration TIMEOUT = Duration.ofSeconds(60);

  interface Condition {
    boolean isMet() throws IOException;
  }

  final ClusterSecret secret = ClusterSecret.generate();
  final RpcClient client = new RpcClient(secret);
  final Settings settings;
  final List<TestNode> members;

  /** A node that is not started and is not among the configured peers. */
  final TestNode spare;

  /** Applies to the nodes that start after an assignment. */
  MemberRegistry registry = MemberRegistry.NONE;

  /** Applies to the nodes that start after an assignment. */
  GroupWitness witness = GroupWitness.NONE;

  /** Applies to the nodes that start after an assignment. */
  Duration deferralInterval = RaftOptions.DEFERRAL_INTERVAL;

  private final List<TestNode> nodes = new ArrayList<>();
  private final Map<List<TestNode>, TestLink> links = new HashMap<>();
  private final Set<List<TestNode>> cutLinks = ConcurrentHashMap.newKeySet();

  TestGroup(Path directory, int memberCount, Map<String, String> overrides) throws IOException {
    settings = Settings.parse(overrides);
    for (int i = 0; i <= memberCount; i++) {
      nodes.add(new TestNode(this, "n" + i, directory.resolve("n" + i)));
    }
    members = List.copyOf(nodes.subList(0, memberCount));
    spare = nodes.getLast();
    for (TestNode source : nodes) {
      for (TestNode target : nodes) {
        links.put(
            List.of(source, target),
            new TestLink(
                target::getPort,
                () ->
                    cutLinks.contains(List.of(source, target))
                        || (!source.equals(target) && (source.partitioned || target.partitioned))));
      }
    }
  }

  static TestGroup start(Path directory, int memberCount, Map<String, String> overrides)
      throws IOException {
    TestGroup group = new TestGroup(directory, memberCount, overrides);
    for (TestNode node : group.members) {
      node.start();
    }
    group.waitForNames(List.of());
    return group;
  }

  static TestGroup start(Path directory) throws IOException {
    return start(directory, 3, Map.of());
  }

  static ByteString encodeCommand(String name, int paddingBytes) {
    return ByteString.copyFromUtf8(name + " ".repeat(paddingBytes));
  }

  NodeAddress getAddress(TestNode node) {
    return NodeAddress.newBuilder()
        .setNodeId(node.id)
        .setAddress(links.get(List.of(node, node)).getAddress())
        .build();
  }

  /** Holds all traffic of the connections that {@code source} opens to {@code target}. */
  void cutLink(TestNode source, TestNode target) {
    cutLinks.add(List.of(source, target));
  }

  List<NodeAddress> getPeers() {
    return members.stream().map(this::getAddress).toList();
  }

  Map<String, String> getAddressOverrides(TestNode source) {
    return nodes.stream()
        .collect(
            Collectors.toMap(
                target -> getAddress(target).getAddress(),
                target -> links.get(List.of(source, target)).getAddress()));
  }

  /** Adds {@link #spare} as a learner in place of {@code oldNodeId}, which may be empty. */
  void addSpare(String oldNodeId) throws IOException {
    createGroupClient()
        .call(
            GroupMethods.REPLACE_MEMBER,
            ReplaceMemberRequest.newBuilder()
                .setOldNodeId(oldNodeId)
                .setNewNode(getAddress(spare))
                .build(),
            TIMEOUT);
  }

  GroupClient createGroupClient() {
    return new GroupClient(
        client,
        () -> getRunningNodes().stream().map(node -> getAddress(node).getAddress()).toList());
  }

  List<TestNode> getRunningNodes() {
    return nodes.stream().filter(TestNode::isRunning).toList();
  }

  List<TestNode> getOtherMembers(TestNode node) {
    return members.stream().filter(other -> !other.equals(node)).toList();
  }

  GroupStatus getStatus(TestNode node) throws IOException {
    // Retries, because a pooled connection may lead to the previous run of the node.
    return new GroupClient(client, () -> List.of(getAddress(node).getAddress()))
        .call(GroupMethods.GET_STATUS, Empty.getDefaultInstance(), TIMEOUT);
  }

  void requestForcedRecovery(TestNode node) throws IOException {
    client.call(
        getAddress(node).getAddress(),
        GroupMethods.FORCE_RECOVERY,
        Empty.getDefaultInstance(),
        TIMEOUT);
  }

  void assertNoLeaderIsElected() {
    Uninterruptibles.sleepUninterruptibly(
        settings.get(Settings.LOG_LEADER_TIMEOUT).multipliedBy(2));
    assertThat(findLeader()).isEmpty();
  }

  Optional<TestNode> findLeader() {
    return getRunningNodes().stream()
        .filter(node -> !node.partitioned && node.getLog().getStatus().leader())
        .findFirst();
  }

  TestNode waitForLeader() throws IOException {
    AtomicReference<Optional<TestNode>> leader = new AtomicReference<>();
    waitUntil("a leader exists", () -> leader.updateAndGet(_ -> findLeader()).isPresent());
    return leader.get().orElseThrow();
  }

  /** Proposes {@code count} commands, one entry each, and returns their names. */
  List<String> proposeNames(String prefix, int count) throws IOException {
    List<String> names = new ArrayList<>();
    TestNode leader = waitForLeader();
    for (int i = 0; i < count; i++) {
      names.add(prefix + i);
      leader.getLog().propose(encodeCommand(names.getLast(), 100));
    }
    return names;
  }

  /** Waits until every running node is ready and has applied exactly {@code expected}. */
  void waitForNames(List<String> expected) throws IOException {
    for (TestNode node : getRunningNodes()) {
      waitUntil(
          node.id + " has caught up",
          () ->
              node.getLog().getStatus().ready()
                  && node.getState().getNameCount() >= expected.size());
      assertThat(node.getState().getNames()).as("the state of %s", node.id).isEqualTo(expected);
    }
  }

  /**
   * Waits until every running node knows that the current disks of {@code expected} are the only
   * members, and voters.
   */
  void waitForVoters(List<TestNode> expected) throws IOException {
    for (TestNode observer : expected) {
      waitUntil(
          observer.id + " knows the expected voters",
          () -> {
            Map<String, Boolean> voterByDiskId = new HashMap<>();
            for (TestNode node : expected) {
              voterByDiskId.put(getStatus(node).getDiskId(), true);
            }
            return voterByDiskId.equals(
                getStatus(observer).getMembersList().stream()
                    .collect(Collectors.toMap(GroupMember::getDiskId, GroupMember::getVoter)));
          });
    }
  }

  void waitUntil(String description, Condition condition) throws IOException {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.isMet()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        StringBuilder message = new StringBuilder("timed out waiting until " + description);
        for (TestNode node : getRunningNodes()) {
          message
              .append('\n')
              .append(
                  node.haltCauses.isEmpty()
                      ? getStatus(node).toString().replaceAll("\\s+", " ")
                      : node.haltCauses.peek());
        }
        // A test that is expected to fail with an AssertionError must not pass by a timeout.
        throw new IllegalStateException(message.toString());
      }
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
    }
  }

  /** Fails if a node has halted and the test has not consumed the cause. */
  @Override
  public void close() throws IOException {
    for (TestNode node : getRunningNodes()) {
      node.crash();
    }
    client.close();
    for (TestLink link : links.values()) {
      link.close();
    }
    for (TestNode node : nodes) {
      if (!node.haltCauses.isEmpty()) {
        throw new AssertionError(node.id + " halted", node.haltCauses.peek());
      }
    }
  }
}
