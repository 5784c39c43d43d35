package dev.mover.gateway.api.drain;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.mover.directory.ClusterWorkReader;
import dev.mover.directory.DirectoryClient;
import dev.mover.gateway.api.client.UpgradeCheck;
import dev.mover.gateway.api.request.ApiRequest;
import dev.mover.gateway.api.request.ApiRoute;
import dev.mover.gateway.api.request.Parameters;
import dev.mover.gateway.http.HttpError;
import dev.mover.protocol.BusyCopies;
import dev.mover.protocol.DrainRecord;
import dev.mover.protocol.NamespaceStatus;
import dev.mover.protocol.PlanDrainRequest;
import dev.mover.protocol.PlanDrainResponse;
import dev.mover.protocol.directory.Drains;
import dev.mover.protocol.directory.Namespaces;
import dev.mover.protocol.directory.PlacementRules;
import dev.mover.protocol.namespace.Copies;
import dev.mover.protocol.plan.ClusterWork;
import dev.mover.protocol.plan.DrainEstimator;
import dev.mover.protocol.plan.DrainScheduler.Candidate;
import dev.mover.protocol.plan.LoadRebalancePlanner;
import dev.mover.protocol.plan.RebalancePlanner;
import dev.mover.protocol.plan.SpaceClaims;
import dev.mover.runtime.concurrent.ParallelTasks;
import java.io.IOException;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Frees space in one namespace, or lowers its load, by starting a partial drain. */
public final class RebalanceRoutes {
  private static final int LISTED_RESOURCE_COUNT = 100;
  private static final int NAMESPACE_CONCURRENCY = 16;

  enum Criterion {
    SPACE,
    LOAD
  }

  /**
   * The JSON form of a rebalance.
   *
   * @param resources the first of the selected ones
   * @param drain null for a dry run, and if no resource is selected
   */
  record RebalanceView(
      long targetBytes,
      DrainPlanView plan,
      List<SelectedView> resources,
      @Nullable DrainView drain) {}

  record SelectedView(String name, long sizeBytes) {}

  /** The movable resources by id, and the bytes that earlier moves will free. */
  private record Inventory(Map<String, Candidate> resources, long outboundBytes) {}

  /** {@code resources} are in the order of their priority. */
  private record Choice(
      String source,
      Collection<String> destinations,
      long targetBytes,
      List<Candidate> resources) {}

  private final DirectoryClient directory;
  private final NamespaceUsage usage;
  private final DrainStarter starter;
  private final DrainInspector inspector;

  public RebalanceRoutes(DrainStarter starter, DrainInspector inspector) {
    this.directory = starter.directory();
    this.usage = new NamespaceUsage(starter.topology());
    this.starter = starter;
    this.inspector = inspector;
  }

  public List<ApiRoute> getRoutes() {
    return List.of(
        ApiRoute.forPost(
            "/rebalances",
            this::rebalanceNamespace,
            DrainOptions.listFields("namespace", "by", "sizeBytes", "dryRun")));
  }

  private RebalanceView rebalanceNamespace(ApiRequest request) throws IOException {
    Parameters parameters = request.parameters();
    boolean dryRun = parameters.getBooleanOrDefault("dryRun", false);
    PlanDrainRequest requested =
        DrainOptions.parseOptions(parameters, List.of(parameters.getStringOrEmpty("namespace")));
    starter.checkUpgraded(requested);
    ClusterWork work =
        ClusterWorkReader.readWork(
            directory, directory.getCompleteClusterView().getNamespacesList());
    for (String destination : requested.getDestinationsList()) {
      getAvailableNamespace(work.namespaces(), destination);
    }
    Choice choice =
        parameters.hasField("by")
                && parameters.getEnum("by", List.of(Criterion.values())) == Criterion.LOAD
            ? chooseByLoad(parameters, requested, work)
            : chooseBySpace(parameters, requested, work);
    String name = choice.source();
    PlanDrainRequest options =
        requested.toBuilder()
            .setNamespace(name)
            .clearDestinations()
            .addAllDestinations(choice.destinations())
            .addAllResourceIds(Lists.transform(choice.resources(), Candidate::resourceId))
            .build();
    DrainEstimator estimator = new DrainEstimator(options, work);
    estimator.addSource(name, choice.resources(), /* isComplete= */ true);
    PlanDrainResponse plan = estimator.createPlan();
    List<SelectedView> resources =
        choice.resources().stream()
            .limit(LISTED_RESOURCE_COUNT)
            .map(resource -> new SelectedView(resource.name(), resource.sizeBytes()))
            .toList();
    DrainView drain = null;
    if (!dryRun && !choice.resources().isEmpty()) {
      if (!plan.getFits()) {
        throw HttpError.refused("cannot rebalance " + name + ": " + plan.getDetail());
      }
      DrainStarter.Selection selection =
          new DrainStarter.Selection(
              options,
              ImmutableListMultimap.<String, String>builder()
                  .putAll(name, options.getResourceIdsList())
                  .build(),
              List.of());
      drain = inspector.describeDrain(starter.recordDrains(request, selection, plan).getFirst());
    }
    return new RebalanceView(
        choice.targetBytes(), DrainPlanView.from(name, plan), resources, drain);
  }

  private Choice chooseBySpace(Parameters parameters, PlanDrainRequest requested, ClusterWork work)
      throws IOException {
    List<NamespaceStatus> cluster = SpaceClaims.subtractAllClaims(work);
    NamespaceStatus source =
        Collections.max(
            listSources(requested, cluster, work.drains()),
            Comparator.comparingDouble(
                status -> RebalancePlanner.computeUtilization(List.of(status))));
    String name = source.getRecord().getName();
    Inventory inventory = readInventory(name);
    List<NamespaceStatus> destinations =
        RebalancePlanner.selectDestinations(source, cluster, requested.getDestinationsList());
    checkDestinations(name, destinations, "open, available and less full");
    NamespaceStatus sweptSource =
        source.toBuilder().setFreeBytes(source.getFreeBytes() + inventory.outboundBytes()).build();
    long targetBytes =
        parameters.getLongOrDefault(
            "sizeBytes",
            1,
            Long.MAX_VALUE,
            RebalancePlanner.computeExcessBytes(sweptSource, destinations));
    Map<String, Candidate> movable =
        Maps.filterValues(
            inventory.resources(),
            resource ->
                destinations.stream()
                    .anyMatch(
                        status -> PlacementRules.permitsName(status.getRecord(), resource.name())));
    Set<String> selectedIds =
        RebalancePlanner.selectResources(
                Maps.transformValues(movable, Candidate::sizeBytes), targetBytes)
            .keySet();
    return new Choice(
        name,
        listNames(destinations),
        targetBytes,
        selectedIds.stream().map(movable::get).toList());
  }

  private Choice chooseByLoad(Parameters parameters, PlanDrainRequest requested, ClusterWork work)
      throws IOException {
    UpgradeCheck.checkAllNodesUpgraded(starter.topology(), "a rebalance by load");
    List<NamespaceStatus> sources = listSources(requested, work.namespaces(), work.drains());
    Map<String, List<BusyCopies.BusyCopy>> copiesByName = readBusyCopies(work.namespaces());
    Function<String, Double> rates =
        name -> LoadRebalancePlanner.sumRates(copiesByName.getOrDefault(name, List.of()));
    NamespaceStatus source =
        Collections.max(
            sources, Comparator.comparing(status -> rates.apply(status.getRecord().getName())));
    String name = source.getRecord().getName();
    List<NamespaceStatus> destinations =
        RebalancePlanner.listAvailable(source, work.namespaces(), requested.getDestinationsList());
    checkDestinations(name, destinations, "open and available");
    Map<String, Double> destinationRates =
        new HashMap<>(Maps.toMap(listNames(destinations), rates::apply));
    // The load that another drain has yet to move is divided among the drain's destinations.
    for (DrainRecord drain : work.drains()) {
      if (Drains.isUnfinished(drain)) {
        double addedRate =
            rates.apply(drain.getNamespace()) / Math.max(1, drain.getDestinationsCount());
        drain
            .getDestinationsList()
            .forEach(
                other -> destinationRates.computeIfPresent(other, (_, rate) -> rate + addedRate));
      }
    }
    LoadRebalancePlanner.Selection selection =
        LoadRebalancePlanner.selectCopies(
            copiesByName.getOrDefault(name, List.of()),
            destinationRates,
            (other, resourceName) ->
                PlacementRules.permitsName(
                    work.findNamespace(other).orElseThrow().getRecord(), resourceName),
            parameters.getLongOrDefault("sizeBytes", 1, Long.MAX_VALUE, Long.MAX_VALUE));
    List<Candidate> resources = selection.copies().stream().map(Candidate::from).toList();
    return new Choice(
        name,
        selection.destinations(),
        resources.stream().mapToLong(Candidate::sizeBytes).sum(),
        resources);
  }

  /**
   * Returns the requested source, or else every available namespace without an unfinished drain.
   */
  private static List<NamespaceStatus> listSources(
      PlanDrainRequest requested, List<NamespaceStatus> cluster, List<DrainRecord> drains)
      throws HttpError {
    if (!requested.getNamespace().isEmpty()) {
      return List.of(getAvailableNamespace(cluster, requested.getNamespace()));
    }
    Set<String> excludedNames = new HashSet<>(requested.getDestinationsList());
    drains.stream()
        .filter(Drains::isUnfinished)
        .forEach(drain -> excludedNames.add(drain.getNamespace()));
    List<NamespaceStatus> sources =
        cluster.stream()
            .filter(status -> status.getAvailable() && !Namespaces.isVacated(status.getRecord()))
            .filter(status -> !excludedNames.contains(status.getRecord().getName()))
            .toList();
    if (sources.isEmpty()) {
      throw HttpError.refused("cannot rebalance: no available namespace can be the source");
    }
    return sources;
  }

  private static void checkDestinations(
      String source, List<NamespaceStatus> destinations, String condition) throws HttpError {
    if (destinations.isEmpty()) {
      throw HttpError.refused(
          "cannot rebalance %s: no destination is %s, with all its replicas"
              .formatted(source, condition));
    }
  }

  private static List<String> listNames(List<NamespaceStatus> statuses) {
    return statuses.stream().map(status -> status.getRecord().getName()).toList();
  }

  @CanIgnoreReturnValue
  private static NamespaceStatus getAvailableNamespace(List<NamespaceStatus> cluster, String name)
      throws HttpError {
    NamespaceStatus namespace =
        cluster.stream()
            .filter(status -> status.getRecord().getName().equals(name))
            .findAny()
            .orElseThrow(() -> HttpError.notFound("namespace '" + name + "' does not exist"));
    if (!namespace.getAvailable()) {
      throw HttpError.unavailable("namespace " + name + " has no leader");
    }
    return namespace;
  }

  private Map<String, List<BusyCopies.BusyCopy>> readBusyCopies(List<NamespaceStatus> cluster)
      throws IOException {
    Map<String, List<BusyCopies.BusyCopy>> copiesByName = new ConcurrentHashMap<>();
    ParallelTasks.runAllCalls(
        listNames(cluster.stream().filter(NamespaceStatus::getAvailable).toList()),
        NAMESPACE_CONCURRENCY,
        name -> copiesByName.put(name, usage.listBusyCopies(name)));
    return copiesByName;
  }

  private Inventory readInventory(String namespace) throws IOException {
    LongSummaryStatistics outbound = new LongSummaryStatistics();
    Map<String, Candidate> resources = new HashMap<>();
    usage.forEachCopy(
        namespace,
        (copy, sizeBytes) -> {
          if (Copies.isCurrent(copy) && copy.getPinEpoch() == 0) {
            resources.put(copy.getId().getResourceId(), Candidate.from(copy, sizeBytes));
          } else if (copy.hasSuccessor() || copy.getPinEpoch() != 0) {
            outbound.accept(sizeBytes);
          }
        });
    return new Inventory(resources, outbound.getSum());
  }
}
