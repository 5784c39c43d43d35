package dev.mover.protocol.plan;

import dev.mover.protocol.NamespaceStatus;
import dev.mover.protocol.PlanDrainRequest;
import dev.mover.protocol.PlanDrainResponse;
import dev.mover.protocol.directory.Placement;
import dev.mover.protocol.directory.PlacementRules;
import dev.mover.protocol.directory.Redundancy;
import dev.mover.protocol.plan.DrainScheduler.Candidate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The dry run of a plan of drains: assigns every resource by the drains' rule, in the space that
 * other work leaves, and estimates the time. Plans once; not thread-safe.
 */
public final class DrainEstimator {
  /**
   * Resources that are placed together. The rules treat all like the first, which has {@code name}.
   */
  private record Group(String name, int destinationCount, int resourceCount, long sizeBytes) {}

  /** This many of a source's resources are placed singly, and the rest in this many groups. */
  private static final int GROUP_COUNT = 1_000;

  private final PlanDrainRequest request;
  private final ClusterWork work;
  private final List<NamespaceStatus> permitted;
  private final SpaceClaims claims;
  private final PlacementRules rules;
  private final List<Group> groups = new ArrayList<>();
  private final Map<String, PlanDrainResponse.Source> sourcesByName = new HashMap<>();
  private boolean isExtrapolated;

  public DrainEstimator(PlanDrainRequest request, ClusterWork work) {
    this.request = request;
    this.work = work;
    Set<String> sources = Set.copyOf(listSources(request));
    permitted =
        DrainScheduler.listPermitted(
                work.namespaces(), request.getNamespace(), request.getDestinationsList())
            .stream()
            .filter(status -> !sources.contains(status.getRecord().getName()))
            .toList();
    claims = createClaims();
    rules = new PlacementRules(permitted);
  }

  public static List<String> listSources(PlanDrainRequest request) {
    return Stream.concat(
            Stream.of(request.getNamespace()), request.getOtherNamespacesList().stream())
        .toList();
  }

  /** Returns whether the destinations have space for all that is on the sources' disks. */
  public boolean fitsWholeDisks() {
    List<NamespaceStatus> sources =
        listSources(request).stream().flatMap(name -> work.findNamespace(name).stream()).toList();
    return rules.listPrefixes().isEmpty()
        && sources.stream().allMatch(source -> source.getCapacityBytes() > 0)
        && createPlacement()
            .hasTotalSpace(
                sources.stream()
                    .mapToLong(source -> source.getCapacityBytes() - source.getFreeBytes())
                    .sum(),
                sources.stream().mapToLong(source -> source.getRecord().getResourceCount()).sum());
  }

  /**
   * Returns whether the rules leave some names without a destination, which a sample could miss.
   */
  public boolean hasUnplaceableNames() {
    return rules.listPrefixes().stream().anyMatch(prefix -> countCompliant(prefix) == 0);
  }

  /**
   * Takes the resources that leave {@code namespace}, or a sample if {@code isComplete} is false.
   */
  public void addSource(String namespace, Collection<Candidate> resources, boolean isComplete) {
    Map<String, List<Candidate>> resourcesByPrefix =
        resources.stream()
            .sorted(Comparator.comparingLong(Candidate::sizeBytes).reversed())
            .collect(Collectors.groupingBy(resource -> rules.classifyName(resource.name())));
    resourcesByPrefix.forEach(this::addGroups);
    long resourceCount =
        isComplete
            ? resources.size()
            : work.findNamespace(namespace)
                .map(status -> status.getRecord().getResourceCount())
                .orElse(0L);
    double factor = Math.max(1, (double) resourceCount / Math.max(1, resources.size()));
    isExtrapolated |= !isComplete;
    PlanDrainResponse.Source.Builder source =
        PlanDrainResponse.Source.newBuilder()
            .setNamespace(namespace)
            .setResourceCount(resourceCount)
            .setBytes(Math.round(factor * sumSizes(resources)));
    resourcesByPrefix.forEach(
        (prefix, group) -> {
          if (!prefix.isEmpty()) {
            source
                .addRestrictedBuilder()
                .setPrefix(prefix)
                .setBytes(Math.round(factor * sumSizes(group)));
          }
        });
    sourcesByName.put(namespace, source.build());
  }

  private void addGroups(String prefix, List<Candidate> sorted) {
    int destinationCount = countCompliant(prefix);
    for (int start = 0, count; start < sorted.size(); start += count) {
      count =
          start < GROUP_COUNT ? 1 : Math.min(sorted.size() - start, sorted.size() / GROUP_COUNT);
      groups.add(
          new Group(
              sorted.get(start).name(),
              destinationCount,
              count,
              sumSizes(sorted.subList(start, start + count))));
    }
  }

  private int countCompliant(String name) {
    return DrainScheduler.listCompliant(permitted, name).size();
  }

  /** Call after {@link #addSource} for every source. */
  public PlanDrainResponse createPlan() {
    Map<String, PlanDrainResponse.Destination.Builder> destinations = new LinkedHashMap<>();
    for (NamespaceStatus status : permitted) {
      destinations.put(
          status.getRecord().getName(),
          PlanDrainResponse.Destination.newBuilder()
              .setNamespace(status.getRecord().getName())
              .setFreeBytes(status.getFreeBytes())
              .setReservedBytes(claims.getClaimedBytes(status)));
    }
    PlanDrainResponse.Destination.Builder unplaced = PlanDrainResponse.Destination.newBuilder();
    Placement placement = createPlacement();
    groups.sort(
        Comparator.comparingInt(Group::destinationCount)
            .thenComparing(Comparator.comparingLong(Group::sizeBytes).reversed()));
    for (Group group : groups) {
      PlanDrainResponse.Destination.Builder destination =
          placement
              .chooseForCopies(group.name(), group.sizeBytes(), group.resourceCount(), _ -> true)
              .map(destinations::get)
              .orElse(unplaced);
      destination
          .setResourceCount(destination.getResourceCount() + group.resourceCount())
          .setBytes(destination.getBytes() + group.sizeBytes());
    }
    List<PlanDrainResponse.Destination> placed =
        destinations.values().stream().map(PlanDrainResponse.Destination.Builder::build).toList();
    Optional<String> obstacle = describeUnplaced(unplaced).or(() -> describeDisplacement(placed));
    List<PlanDrainResponse.Source> sources =
        listSources(request).stream().map(sourcesByName::get).toList();
    DrainDurations durations = new DrainDurations(work.drains(), work.nowMillis());
    return PlanDrainResponse.newBuilder()
        .setResourceCount(
            sources.stream().mapToLong(PlanDrainResponse.Source::getResourceCount).sum())
        .setTotalBytes(sources.stream().mapToLong(PlanDrainResponse.Source::getBytes).sum())
        .setEstimatedMillis(
            durations.estimatePlanMillis(request, sources, DrainAdmission.countSlots(permitted)))
        .setFits(obstacle.isEmpty())
        .setDetail(obstacle.orElseGet(durations::describeAssumptions) + describeShortages())
        .addAllSources(sources)
        .addAllDestinations(isExtrapolated ? List.of() : placed)
        .build();
  }

  /** Drains with more destinations than this plan claim after it, since they can go elsewhere. */
  private SpaceClaims createClaims() {
    List<String> sources = listSources(request);
    SpaceClaims prior =
        new SpaceClaims(
            new ClusterWork(
                work.namespaces().stream()
                    .filter(
                        status ->
                            request.getResourceIdsCount() > 0
                                || !sources.contains(status.getRecord().getName()))
                    .toList(),
                work.drains().stream()
                    .filter(drain -> !sources.contains(drain.getNamespace()))
                    .toList(),
                work.unfinishedMoves(),
                work.nowMillis()));
    prior.addOperatorMoves(work.unfinishedMoves());
    var _ = prior.addDrains(permitted.size());
    return prior;
  }

  private Placement createPlacement() {
    return new Placement(permitted.stream().map(claims::subtractClaim).toList());
  }

  private Optional<String> describeUnplaced(PlanDrainResponse.Destination.Builder unplaced) {
    if (unplaced.getResourceCount() == 0) {
      return Optional.empty();
    }
    if (permitted.stream().noneMatch(NamespaceStatus::getAvailable)) {
      return Optional.of("no destination is available and accepts placement");
    }
    List<Group> forbidden = groups.stream().filter(group -> group.destinationCount() == 0).toList();
    if (!forbidden.isEmpty()) {
      return Optional.of(
          "%s for %d resources, such as %s; see `mover placement list`"
              .formatted(
                  DrainScheduler.NO_LABELS_REASON,
                  forbidden.stream().mapToLong(Group::resourceCount).sum(),
                  forbidden.getFirst().name()));
    }
    long claimedBytes = permitted.stream().mapToLong(claims::getClaimedBytes).sum();
    return Optional.of(
        "%d resources with %d bytes fit no destination"
                .formatted(unplaced.getResourceCount(), unplaced.getBytes())
            + (claimedBytes == 0
                ? ""
                : "; other drains and moves have reserved " + claimedBytes + " bytes there"));
  }

  private Optional<String> describeDisplacement(List<PlanDrainResponse.Destination> placed) {
    placed.forEach(
        destination -> claims.addClaim(destination.getNamespace(), destination.getBytes()));
    long displacedBytes =
        claims.addDrains(Integer.MAX_VALUE) - createClaims().addDrains(Integer.MAX_VALUE);
    return displacedBytes <= 0
        ? Optional.empty()
        : Optional.of(
            displacedBytes + " bytes that other drains have reserved would no longer fit");
  }

  /** Explains each destination that the plan leaves out because it lacks members. */
  private String describeShortages() {
    StringBuilder text = new StringBuilder();
    for (NamespaceStatus status : work.namespaces()) {
      String name = status.getRecord().getName();
      Redundancy redundancy = Redundancy.ofNamespace(status);
      boolean isRequested =
          request.getDestinationsCount() == 0
              ? !sourcesByName.containsKey(name)
              : request.getDestinationsList().contains(name);
      if (isRequested && !redundancy.isFull()) {
        text.append("; ").append(redundancy.describeShortage(name));
      }
    }
    return text.toString();
  }

  private static long sumSizes(Collection<Candidate> resources) {
    return resources.stream().mapToLong(Candidate::sizeBytes).sum();
  }
}
