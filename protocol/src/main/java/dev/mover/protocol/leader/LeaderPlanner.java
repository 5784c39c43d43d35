package dev.mover.protocol.leader;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Selects the next handovers of leadership between hosts.
 *
 * <p>A host's load is the number of namespaces that it leads, plus {@link #DRAIN_LOAD} if it has a
 * member of a namespace that is being drained. A plan either replaces a slow leader, or is a chain
 * of handovers that takes one leader from a host and adds one to a host whose load is lower by at
 * least two. Each plan therefore lowers the pair (slow leaders, sum of the squared loads), so a
 * cluster whose members do not change reaches a state without a plan and never repeats one.
 */
public final class LeaderPlanner {
  /** The most handovers in one round. */
  public static final int MAX_HANDOVER_COUNT = 4;

  /** A handover between hosts with a smaller difference would only exchange their loads. */
  static final int MIN_LOAD_DIFFERENCE = 2;

  /** A draining host loses even its only leader to a host that has one. */
  static final int DRAIN_LOAD = 2;

  /** A namespace whose leader is {@code leader}. It may hand over to any of {@code candidates}. */
  public record Group(
      String namespace, long term, Member leader, boolean isLeaderSlow, List<Member> candidates) {}

  /** A storage node. */
  public record Member(String nodeId, String address, String host) {}

  /** A transfer of the leadership of {@code group} to {@code target}. */
  public record Handover(Group group, Member target) {}

  private final Map<String, Integer> loadsByHost = new HashMap<>();

  /** The groups that have no handover in this round yet. */
  private final Map<String, List<Group>> groupsByLeaderHost = new TreeMap<>();

  private final Set<String> drainingHosts;
  private final int minLoadDifference;

  private LeaderPlanner(List<Group> groups, Set<String> drainingHosts, int minLoadDifference) {
    this.drainingHosts = drainingHosts;
    this.minLoadDifference = minLoadDifference;
    drainingHosts.forEach(host -> loadsByHost.put(host, DRAIN_LOAD));
    for (Group group : groups) {
      loadsByHost.merge(group.leader().host(), 1, Integer::sum);
      groupsByLeaderHost.computeIfAbsent(group.leader().host(), _ -> new ArrayList<>()).add(group);
    }
  }

  /**
   * Returns the chains of one round. The caller performs their handovers in order, and ends the
   * round at the first failure.
   *
   * @param minLoadDifference at least {@link #MIN_LOAD_DIFFERENCE}; it does not apply to a chain
   *     that takes a leader from one of {@code drainingHosts}
   */
  public static List<List<Handover>> planRound(
      List<Group> groups, Set<String> drainingHosts, int minLoadDifference) {
    LeaderPlanner planner = new LeaderPlanner(groups, drainingHosts, minLoadDifference);
    List<List<Handover>> chains = new ArrayList<>();
    for (int remainingCount = MAX_HANDOVER_COUNT; remainingCount > 0; ) {
      int maxLength = remainingCount;
      List<Handover> chain =
          planner.findSlowLeader().map(List::of).orElseGet(() -> planner.findChain(maxLength));
      if (chain.isEmpty()) {
        break;
      }
      chain.forEach(planner::applyHandover);
      chains.add(chain);
      remainingCount -= chain.size();
    }
    return chains;
  }

  private Optional<Handover> findSlowLeader() {
    return groupsByLeaderHost.values().stream()
        .flatMap(List::stream)
        .filter(Group::isLeaderSlow)
        .flatMap(LeaderPlanner::streamHandovers)
        .min(Comparator.comparingInt(handover -> getLoad(handover.target().host())));
  }

  /** Returns a chain for the most loaded host that has one, or an empty list. */
  private List<Handover> findChain(int maxLength) {
    return groupsByLeaderHost.keySet().stream()
        .sorted(Comparator.comparingInt(this::getLoad).reversed())
        .map(host -> searchChain(host, maxLength))
        .filter(chain -> !chain.isEmpty())
        .findFirst()
        .orElse(List.of());
  }

  /** Searches breadth-first. The handover that leaves {@code sourceHost} is the chain's last. */
  private List<Handover> searchChain(String sourceHost, int maxLength) {
    int maxTargetLoad =
        getLoad(sourceHost)
            - (drainingHosts.contains(sourceHost) ? MIN_LOAD_DIFFERENCE : minLoadDifference);
    Set<String> visitedHosts = new HashSet<>(Set.of(sourceHost));
    Deque<List<Handover>> chains = new ArrayDeque<>(List.of(List.of()));
    while (!chains.isEmpty() && chains.element().size() < maxLength) {
      List<Handover> chain = chains.remove();
      String host = chain.isEmpty() ? sourceHost : chain.getFirst().target().host();
      for (Handover handover : listHandovers(host)) {
        if (visitedHosts.add(handover.target().host())) {
          List<Handover> extended = Stream.concat(Stream.of(handover), chain.stream()).toList();
          if (getLoad(handover.target().host()) <= maxTargetLoad) {
            return extended;
          }
          chains.add(extended);
        }
      }
    }
    return List.of();
  }

  /** Returns the possible handovers from {@code host}, the least loaded target first. */
  private List<Handover> listHandovers(String host) {
    return groupsByLeaderHost.getOrDefault(host, List.of()).stream()
        .flatMap(LeaderPlanner::streamHandovers)
        .sorted(Comparator.comparingInt(handover -> getLoad(handover.target().host())))
        .toList();
  }

  private static Stream<Handover> streamHandovers(Group group) {
    return group.candidates().stream()
        .filter(candidate -> !candidate.host().equals(group.leader().host()))
        .map(candidate -> new Handover(group, candidate));
  }

  private void applyHandover(Handover handover) {
    String sourceHost = handover.group().leader().host();
    groupsByLeaderHost.getOrDefault(sourceHost, new ArrayList<>()).remove(handover.group());
    loadsByHost.merge(sourceHost, -1, Integer::sum);
    loadsByHost.merge(handover.target().host(), 1, Integer::sum);
  }

  private int getLoad(String host) {
    return loadsByHost.getOrDefault(host, 0);
  }
}
