package dev.mover.protocol.leader;

import dev.mover.protocol.CopyId;
import dev.mover.protocol.NamespaceStatus;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.StorageReport;
import dev.mover.protocol.leader.LeaderPlanner.Group;
import dev.mover.protocol.leader.LeaderPlanner.Handover;
import dev.mover.protocol.leader.LeaderPlanner.Member;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;

/**
 * Turns successive reports of the storage nodes into rounds of the {@link LeaderPlanner}. Not
 * thread-safe.
 *
 * <p>Only a condition that has lasted for the stability period counts: a leader's term, a
 * candidate's health, a member's slowness. Leading can itself make a member slow, so a slow leader
 * that was replaced is no candidate for a hold-down time, which doubles at each replacement.
 *
 * <p>During a drain, a handover also interrupts moves, and a busy host must compile a leader's
 * code. The smallest imbalance, which each election leaves, must then last for several periods.
 */
public final class LeaderTracker {
  /** A report that lists this many unavailable copies may omit others. */
  public static final int MAX_UNAVAILABLE_COPY_COUNT = 64;

  /** A member is slow if its latency exceeds both of these relative to the fastest other member. */
  private static final int SLOW_FACTOR = 4;

  private static final long SLOW_MARGIN_MICROS = 5000;

  private static final int DRAIN_IMBALANCE_PERIOD_COUNT = 6;
  private static final int HOLD_DOWN_PERIOD_COUNT = 30;
  private static final int MAX_HOLD_DOWN_DOUBLINGS = 7;

  /** The directory forgets a report after this time, so none from before a handover is left. */
  private static final long REPORT_TTL_MILLIS = 6000;

  private static final class MemberHistory {
    long lastUnhealthyMillis;
    long lastSlowMillis = Long.MIN_VALUE;
    long lastFastMillis;
    long holdDownEndMillis = Long.MIN_VALUE;
    int holdDownCount;
    long processId;
  }

  private static final class GroupHistory {
    final Map<String, MemberHistory> membersById = new HashMap<>();
    long term = -1;

    /** The start of the term, or the latest attempt to end it. */
    long lastChangeMillis;

    /** The leader's in the previous round. Reports are not simultaneous, so lag refers to it. */
    long appliedIndex;

    /** Until then, or until a later term is reported, the reported leader is outdated. */
    long handoverExpiryMillis = Long.MIN_VALUE;
  }

  private final long stabilityMillis;
  private final Map<String, GroupHistory> groupsByNamespace = new HashMap<>();

  /** Since then, a drain has been running and every round has had a plan. */
  private OptionalLong imbalanceStartMillis = OptionalLong.empty();

  public LeaderTracker(Duration stabilityPeriod) {
    stabilityMillis = stabilityPeriod.toMillis();
  }

  /** Returns whether the sender of {@code report} is fit to lead, apart from its lag and speed. */
  public static boolean isHealthy(StorageReport report) {
    return canLead(report)
        && report.getRepairBacklog() == 0
        && report.getLeadership().getUnavailableCopiesCount() == 0;
  }

  /** Returns whether the sender of {@code report} could serve {@code copy} as the leader. */
  public static boolean canServe(StorageReport report, CopyId copy) {
    List<CopyId> unavailableCopies = report.getLeadership().getUnavailableCopiesList();
    return canLead(report)
        && unavailableCopies.size() < MAX_UNAVAILABLE_COPY_COUNT
        && !unavailableCopies.contains(copy);
  }

  private static boolean canLead(StorageReport report) {
    return report.hasLeadership()
        && !report.getLeadership().getStopping()
        && report.getReady()
        && !report.getLearner()
        && report.getFreeBytes() > 0;
  }

  /** Records the reports in {@code namespaces}, and returns {@link LeaderPlanner#planRound}. */
  public List<List<Handover>> planRound(
      List<NamespaceStatus> namespaces, Set<String> drainingNamespaces, long nowMillis) {
    List<Group> groups = new ArrayList<>();
    Set<String> drainingHosts = new HashSet<>();
    Set<String> names = new HashSet<>();
    for (NamespaceStatus status : namespaces) {
      String name = status.getRecord().getName();
      names.add(name);
      Map<String, Member> members = new HashMap<>();
      for (NodeAddress node : status.getRecord().getMembersList()) {
        String host = node.getAddress().substring(0, node.getAddress().lastIndexOf(':'));
        members.put(node.getNodeId(), new Member(node.getNodeId(), node.getAddress(), host));
        if (drainingNamespaces.contains(name)) {
          drainingHosts.add(host);
        }
      }
      GroupHistory history = groupsByNamespace.computeIfAbsent(name, _ -> new GroupHistory());
      history.membersById.keySet().retainAll(members.keySet());
      members.keySet().forEach(nodeId -> observeMember(history, status, nodeId, nowMillis));
      status.getReportsList().stream()
          .filter(StorageReport::getLeader)
          .max(Comparator.comparingLong(report -> report.getLeadership().getTerm()))
          .ifPresent(
              leader -> groups.add(observeGroup(history, status, leader, members, nowMillis)));
    }
    groupsByNamespace.keySet().retainAll(names);
    return groupsByNamespace.values().stream()
            .anyMatch(history -> nowMillis < history.handoverExpiryMillis)
        ? List.of()
        : planHandovers(groups, drainingHosts, nowMillis);
  }

  private List<List<Handover>> planHandovers(
      List<Group> groups, Set<String> drainingHosts, long nowMillis) {
    List<List<Handover>> chains =
        LeaderPlanner.planRound(groups, drainingHosts, LeaderPlanner.MIN_LOAD_DIFFERENCE);
    if (chains.isEmpty() || drainingHosts.isEmpty()) {
      imbalanceStartMillis = OptionalLong.empty();
      return chains;
    }
    long startMillis = imbalanceStartMillis.orElse(nowMillis);
    imbalanceStartMillis = OptionalLong.of(startMillis);
    return nowMillis - startMillis >= stabilityMillis * DRAIN_IMBALANCE_PERIOD_COUNT
        ? chains
        : LeaderPlanner.planRound(groups, drainingHosts, LeaderPlanner.MIN_LOAD_DIFFERENCE + 1);
  }

  /** Records an attempt of a handover of the latest round. */
  public void recordAttempt(Handover handover, boolean succeeded, long nowMillis) {
    Group group = handover.group();
    GroupHistory history = groupsByNamespace.get(group.namespace());
    if (history == null) {
      return;
    }
    history.lastChangeMillis = nowMillis;
    if (succeeded) {
      history.handoverExpiryMillis = nowMillis + REPORT_TTL_MILLIS;
      MemberHistory leader = history.membersById.get(group.leader().nodeId());
      if (leader != null && group.isLeaderSlow()) {
        int doublings = Math.min(leader.holdDownCount++, MAX_HOLD_DOWN_DOUBLINGS);
        leader.holdDownEndMillis =
            nowMillis + ((stabilityMillis * HOLD_DOWN_PERIOD_COUNT) << doublings);
      }
    }
  }

  private static void observeMember(
      GroupHistory group, NamespaceStatus status, String nodeId, long nowMillis) {
    StorageReport report =
        status.getReportsList().stream()
            .filter(candidate -> candidate.getNodeId().equals(nodeId))
            .findFirst()
            .orElse(StorageReport.getDefaultInstance());
    boolean isNew = !group.membersById.containsKey(nodeId);
    MemberHistory history = group.membersById.computeIfAbsent(nodeId, _ -> new MemberHistory());
    long processId = report.getLeadership().getProcessId();
    if (isNew || !isHealthy(report) || processId != history.processId) {
      history.lastUnhealthyMillis = nowMillis;
    }
    history.processId = processId;
    if (!isNew && isSlow(report, status)) {
      history.lastSlowMillis = nowMillis;
    } else {
      history.lastFastMillis = nowMillis;
    }
  }

  private static boolean isSlow(StorageReport report, NamespaceStatus status) {
    long latencyMicros = report.getLeadership().getLatencyMicros();
    return status.getReportsList().stream()
        .mapToLong(other -> other.getLeadership().getLatencyMicros())
        .anyMatch(
            otherMicros ->
                otherMicros > 0
                    && latencyMicros > otherMicros * SLOW_FACTOR
                    && latencyMicros > otherMicros + SLOW_MARGIN_MICROS);
  }

  private Group observeGroup(
      GroupHistory history,
      NamespaceStatus status,
      StorageReport leader,
      Map<String, Member> members,
      long nowMillis) {
    if (leader.getLeadership().getTerm() != history.term) {
      history.term = leader.getLeadership().getTerm();
      history.lastChangeMillis = nowMillis;
      history.handoverExpiryMillis = Long.MIN_VALUE;
    }
    long stableSinceMillis = nowMillis - stabilityMillis;
    List<Member> candidates = new ArrayList<>();
    if (leader.hasLeadership() && history.lastChangeMillis <= stableSinceMillis) {
      for (StorageReport report : status.getReportsList()) {
        MemberHistory member = getMember(history.membersById, report);
        if (!report.equals(leader)
            && member.lastUnhealthyMillis <= stableSinceMillis
            && member.lastSlowMillis <= stableSinceMillis
            && member.holdDownEndMillis <= nowMillis
            && report.getLeadership().getAppliedIndex() >= history.appliedIndex) {
          candidates.add(getMember(members, report));
        }
      }
    }
    history.appliedIndex = leader.getLeadership().getAppliedIndex();
    return new Group(
        status.getRecord().getName(),
        history.term,
        getMember(members, leader),
        getMember(history.membersById, leader).lastFastMillis <= stableSinceMillis,
        List.copyOf(candidates));
  }

  private static <T> T getMember(Map<String, T> valuesByNodeId, StorageReport report) {
    return Objects.requireNonNull(
        valuesByNodeId.get(report.getNodeId()), "a status holds only its members' reports");
  }
}
