package dev.mover.protocol.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.protocol.NamespaceStatus;
import dev.mover.protocol.StorageReport;
import dev.mover.protocol.leader.LeaderPlanner.Handover;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs the tracker and the planner on seeded models of clusters. */
class LeaderBalancingTest {
  private static final Duration STABILITY_PERIOD = Duration.ofSeconds(20);
  private static final long ROUND_MILLIS = 2000;
  private static final long FAST_MICROS = 1000;
  private static final long SLOW_MICROS = 30_000;
  private static final List<Consumer<StorageReport.Builder>> FAULTS =
      List.of(
          report -> report.setReady(false),
          report -> report.setLearner(true),
          report -> report.setFreeBytes(0),
          report -> report.setRepairBacklog(1),
          report -> report.clearLeadership(),
          report -> report.getLeadershipBuilder().setStopping(true),
          report -> report.getLeadershipBuilder().setProcessId(-1),
          report -> report.getLeadershipBuilder().setLatencyMicros(SLOW_MICROS));

  /** A namespace, whose member i runs on {@code hosts[i]}. */
  private static final class Namespace {
    final List<Integer> hosts;
    int leaderIndex;
    long term = 1;
    long termStartMillis;

    Namespace(List<Integer> hosts) {
      this.hosts = List.copyOf(hosts);
    }
  }

  private final LeaderTracker tracker = new LeaderTracker(STABILITY_PERIOD);
  private final List<Namespace> namespaces = new ArrayList<>();
  private final Set<String> drainingNamespaces = new HashSet<>();
  private Consumer<StorageReport.Builder> reportEditor = _ -> {};
  private boolean areReportsDelayed;
  private List<NamespaceStatus> previousStatuses = List.of();
  private long nowMillis;

  static IntStream generateSeeds() {
    return IntStream.range(0, 40);
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void convergesToTheLowestMaximumAndStaysThere(int seed) {
    Random random = new Random(seed);
    int hostCount = 3 + random.nextInt(4);
    addRandomNamespaces(random, hostCount, 1 + random.nextInt(8));
    areReportsDelayed = random.nextBoolean();

    assertThat(runRounds(200).size()).isLessThanOrEqualTo(2 * namespaces.size());

    assertThat(runRounds(200)).isEmpty();
    assertThat(getMaxLeaderCount(hostCount)).isEqualTo(searchLowestMaximum(0, new int[hostCount]));
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void neverSelectsAMemberThatWasRecentlyUnfitAndConvergesOnceFaultsEnd(int seed) {
    Random random = new Random(seed);
    addRandomNamespaces(random, 6, 12);
    long[][] lastFaultMillis = new long[namespaces.size()][3];
    for (int round = 0; round < 300; round++) {
      int namespaceIndex = random.nextInt(namespaces.size());
      int memberIndex = random.nextInt(3);
      String faultyId = formatNodeId(namespaceIndex, memberIndex);
      String laggingId = formatNodeId(random.nextInt(namespaces.size()), random.nextInt(3));
      Consumer<StorageReport.Builder> fault = FAULTS.get(random.nextInt(FAULTS.size()));
      reportEditor =
          report -> {
            if (report.getNodeId().equals(faultyId)) {
              fault.accept(report);
            } else if (report.getNodeId().equals(laggingId) && !report.getLeader()) {
              report.getLeadershipBuilder().setAppliedIndex(-1);
            }
          };
      lastFaultMillis[namespaceIndex][memberIndex] = nowMillis + ROUND_MILLIS;
      if (round % 5 == 0) {
        setLeader(namespaces.get(random.nextInt(namespaces.size())), 0);
      }
      for (Handover handover : runRounds(1)) {
        String targetId = handover.target().nodeId();
        assertThat(targetId).isNotEqualTo(laggingId);
        assertThat(nowMillis - lastFaultMillis[getNamespaceIndex(handover)][getIndex(targetId)])
            .isGreaterThanOrEqualTo(STABILITY_PERIOD.toMillis());
      }
    }
    reportEditor = _ -> {};
    var _ = runRounds(200);
    assertThat(runRounds(200)).isEmpty();
  }

  @Test
  void balancesSixtyNamespacesOnRotatedHosts() {
    for (int index = 0; index < 60; index++) {
      List<Integer> hosts = new ArrayList<>(List.of(index, (index + 1) % 60, (index + 2) % 60));
      Collections.shuffle(hosts, new Random(index * 7919L));
      namespaces.add(new Namespace(hosts));
    }
    assertThat(getMaxLeaderCount(60)).isGreaterThan(1);
    var _ = runRounds(200);
    assertThat(getMaxLeaderCount(60)).isEqualTo(1);
  }

  @Test
  void movesNothingBetweenMembersOfOneHost() {
    IntStream.range(0, 5).forEach(_ -> namespaces.add(new Namespace(List.of(0, 0, 0))));
    drainingNamespaces.add("0");
    reportEditor = LeaderBalancingTest::slowDownLeader;
    assertThat(runRounds(100)).isEmpty();
  }

  @Test
  void movesOtherLeadersOffTheHostsOfADrainingNamespace() {
    namespaces.add(new Namespace(List.of(0, 1, 2)));
    namespaces.add(new Namespace(List.of(1, 2, 3)));
    namespaces.add(new Namespace(List.of(2, 3, 4)));
    assertThat(runRounds(100)).isEmpty();

    drainingNamespaces.add("0");

    assertThat(runRounds(100)).isNotEmpty();
    assertThat(List.of(getLeaderHost(1), getLeaderHost(2))).containsExactly(3, 4);
  }

  @Test
  void drainPostponesOnlyTheSmallestImbalance() {
    namespaces.add(new Namespace(List.of(0, 1, 2)));
    IntStream.range(0, 3).forEach(_ -> namespaces.add(new Namespace(List.of(3, 4, 5))));
    drainingNamespaces.add("0");

    // The loads 3, 0, 0 become 2, 1, 0 after one period, and 1, 1, 1 after six more.
    assertThat(runRounds(11)).hasSize(1);
    assertThat(runRounds(59)).isEmpty();
    assertThat(runRounds(1)).hasSize(1);
  }

  @Test
  void replacesASlowLeaderOfADrainingNamespaceButNotForABriefSpike() {
    namespaces.add(new Namespace(List.of(0, 1, 2)));
    drainingNamespaces.add("0");
    assertThat(runRounds(100)).isEmpty();
    reportEditor = LeaderBalancingTest::slowDownLeader;
    assertThat(runRounds(9)).isEmpty();
    assertThat(runRounds(1)).hasSize(1);
  }

  @Test
  void backsOffIfEveryLeaderBecomesSlow() {
    namespaces.add(new Namespace(List.of(0, 1, 2)));
    reportEditor = LeaderBalancingTest::slowDownLeader;
    int roundsPerDay = (int) (Duration.ofDays(1).toMillis() / ROUND_MILLIS);
    assertThat(runRounds(roundsPerDay).size()).isBetween(3, 24);
    assertThat(runRounds(roundsPerDay).size()).isLessThanOrEqualTo(6);
  }

  private static void slowDownLeader(StorageReport.Builder report) {
    if (report.getLeader()) {
      report.getLeadershipBuilder().setLatencyMicros(SLOW_MICROS);
    }
  }

  /** Starts each namespace with its leader on its lowest host. */
  private void addRandomNamespaces(Random random, int hostCount, int namespaceCount) {
    for (int index = 0; index < namespaceCount; index++) {
      namespaces.add(
          new Namespace(random.ints(0, hostCount).distinct().limit(3).sorted().boxed().toList()));
    }
  }

  private List<Handover> runRounds(int roundCount) {
    List<Handover> performed = new ArrayList<>();
    for (int round = 0; round < roundCount; round++) {
      nowMillis += ROUND_MILLIS;
      List<NamespaceStatus> statuses =
          IntStream.range(0, namespaces.size()).mapToObj(this::createStatus).toList();
      List<Handover> handovers =
          tracker
              .planRound(
                  areReportsDelayed ? previousStatuses : statuses, drainingNamespaces, nowMillis)
              .stream()
              .flatMap(List::stream)
              .toList();
      previousStatuses = statuses;
      assertThat(handovers.size()).isLessThanOrEqualTo(LeaderPlanner.MAX_HANDOVER_COUNT);
      for (Handover handover : handovers) {
        Namespace namespace = namespaces.get(getNamespaceIndex(handover));
        assertThat(handover.group().term()).isEqualTo(namespace.term);
        assertThat(nowMillis - namespace.termStartMillis)
            .isGreaterThanOrEqualTo(STABILITY_PERIOD.toMillis());
        setLeader(namespace, getIndex(handover.target().nodeId()));
        tracker.recordAttempt(handover, true, nowMillis);
      }
      performed.addAll(handovers);
    }
    return performed;
  }

  private void setLeader(Namespace namespace, int memberIndex) {
    namespace.leaderIndex = memberIndex;
    namespace.term++;
    namespace.termStartMillis = nowMillis;
  }

  private NamespaceStatus createStatus(int namespaceIndex) {
    Namespace namespace = namespaces.get(namespaceIndex);
    NamespaceStatus.Builder status = NamespaceStatus.newBuilder();
    status.getRecordBuilder().setName(String.valueOf(namespaceIndex));
    for (int index = 0; index < namespace.hosts.size(); index++) {
      String nodeId = formatNodeId(namespaceIndex, index);
      status
          .getRecordBuilder()
          .addMembersBuilder()
          .setNodeId(nodeId)
          .setAddress("host-" + namespace.hosts.get(index) + ":" + (7000 + index));
      StorageReport.Builder report =
          status
              .addReportsBuilder()
              .setNodeId(nodeId)
              .setReady(true)
              .setFreeBytes(1)
              .setLeader(index == namespace.leaderIndex);
      report
          .getLeadershipBuilder()
          .setTerm(namespace.term)
          .setAppliedIndex(nowMillis)
          .setLatencyMicros(FAST_MICROS);
      reportEditor.accept(report);
    }
    return status.build();
  }

  private int getLeaderHost(int namespaceIndex) {
    Namespace namespace = namespaces.get(namespaceIndex);
    return namespace.hosts.get(namespace.leaderIndex);
  }

  private int getMaxLeaderCount(int hostCount) {
    int[] leaderCounts = new int[hostCount];
    IntStream.range(0, namespaces.size()).forEach(index -> leaderCounts[getLeaderHost(index)]++);
    return IntStream.of(leaderCounts).max().orElseThrow();
  }

  /** Tries every choice of leaders for the namespaces from {@code namespaceIndex} on. */
  private int searchLowestMaximum(int namespaceIndex, int[] leaderCounts) {
    if (namespaceIndex == namespaces.size()) {
      return IntStream.of(leaderCounts).max().orElseThrow();
    }
    int lowest = Integer.MAX_VALUE;
    for (int host : namespaces.get(namespaceIndex).hosts) {
      leaderCounts[host]++;
      lowest = Math.min(lowest, searchLowestMaximum(namespaceIndex + 1, leaderCounts));
      leaderCounts[host]--;
    }
    return lowest;
  }

  private static String formatNodeId(int namespaceIndex, int memberIndex) {
    return namespaceIndex + "-" + memberIndex;
  }

  private static int getIndex(String nodeId) {
    return Integer.parseInt(nodeId.substring(nodeId.indexOf('-') + 1));
  }

  private static int getNamespaceIndex(Handover handover) {
    return Integer.parseInt(handover.group().namespace());
  }
}
