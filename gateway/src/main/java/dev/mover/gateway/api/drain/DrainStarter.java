package dev.mover.gateway.api.drain;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.mover.directory.ClusterWorkReader;
import dev.mover.directory.DirectoryCache;
import dev.mover.directory.DirectoryClient;
import dev.mover.directory.Topology;
import dev.mover.gateway.api.client.Coordinators;
import dev.mover.gateway.api.client.DirectoryCalls;
import dev.mover.gateway.api.client.UpgradeCheck;
import dev.mover.gateway.api.request.ApiRequest;
import dev.mover.gateway.api.request.Parameters;
import dev.mover.gateway.http.HttpError;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DrainRecord;
import dev.mover.protocol.PlanDrainRequest;
import dev.mover.protocol.PlanDrainResponse;
import dev.mover.protocol.ResourceRoute;
import dev.mover.protocol.plan.DrainEstimator;
import dev.mover.rpc.service.CoordinatorMethods;
import dev.mover.runtime.RandomIds;
import dev.mover.runtime.concurrent.ParallelTasks;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Plans and starts the drains of one or more namespaces. Thread-safe. */
public record DrainStarter(
    DirectoryClient directory, DirectoryCache cache, Topology topology, Coordinators coordinators) {
  private static final Logger LOGGER = LoggerFactory.getLogger(DrainStarter.class);
  private static final Duration PLAN_TIMEOUT = Duration.ofMinutes(5);
  private static final int MAX_NAME_COUNT = 100_000;
  private static final int LISTED_NAME_COUNT = 100;
  private static final int LOOKUP_CONCURRENCY = 64;

  /**
   * What a request asks to drain.
   *
   * @param idsBySource empty unless the drains are partial
   * @param skipped the named resources that are in none of the sources
   */
  record Selection(
      PlanDrainRequest options,
      ListMultimap<String, String> idsBySource,
      List<ResourceRoute> skipped) {
    /** Returns {@code view}, with the skipped resources if there are any. */
    Object addSkipped(Object view) {
      return skipped.isEmpty()
          ? view
          : new SkippingView(
              view,
              skipped.size(),
              skipped.stream()
                  .map(ResourceRoute::getName)
                  .sorted()
                  .limit(LISTED_NAME_COUNT)
                  .toList(),
              skipped.stream()
                  .map(route -> route.getRoute().getNamespace())
                  .distinct()
                  .sorted()
                  .toList());
    }
  }

  record SkippingView(
      @JsonUnwrapped Object view,
      int skippedCount,
      List<String> skippedNames,
      List<String> skippedNamespaces) {}

  Object planDrains(ApiRequest request) throws IOException {
    Selection selection = parseSelection(request.parameters());
    PlanDrainRequest options = selection.options();
    return selection.addSkipped(
        DrainPlanView.from(
            options.getNamespace(),
            coordinators.callAny(CoordinatorMethods.PLAN_DRAIN, options, PLAN_TIMEOUT)));
  }

  /** Returns the new drains in the order of the request. */
  List<DrainRecord> startDrains(ApiRequest request, Selection selection) throws IOException {
    return recordDrains(request, selection, requireFittingPlan(selection.options()));
  }

  List<DrainRecord> recordDrains(ApiRequest request, Selection selection, PlanDrainResponse plan)
      throws IOException {
    PlanDrainRequest options = selection.options();
    List<String> sources = DrainEstimator.listSources(options);
    DirectoryCommand.StartPlan.Builder start =
        DirectoryCommand.StartPlan.newBuilder().setWindow(options.getWindow());
    for (String source : sources) {
      // A coordinator of version 0.3.0 plans one source, and reports only the total.
      PlanDrainResponse.Source planned =
          plan.getSourcesCount() > 0
              ? plan.getSources(start.getDrainsCount())
              : PlanDrainResponse.Source.newBuilder().setBytes(plan.getTotalBytes()).build();
      start
          .addDrainsBuilder()
          .setDrainId(RandomIds.generateId())
          .setNamespace(source)
          .addAllDestinations(options.getDestinationsList())
          .setConcurrency(options.getConcurrency())
          .setMaxBytesPerSecond(options.getMaxBytesPerSecond())
          .addAllResourceIds(selection.idsBySource().get(source))
          .addAllRestricted(planned.getRestrictedList())
          .setPlannedBytes(planned.getBytes());
    }
    if (!needsPlan(options)) {
      return List.of(
          DirectoryCalls.executeOrThrow(
                  directory, request.createCommand().setStartDrain(start.getDrains(0)))
              .getDrain());
    }
    DirectoryCalls.executeOrThrow(directory, request.createCommand().setStartPlan(start));
    return getDrains(sources);
  }

  /** Returns the latest drain of each of {@code namespaces}. */
  List<DrainRecord> getDrains(List<String> namespaces) throws IOException {
    Map<String, DrainRecord> drainsByName =
        Maps.uniqueIndex(ClusterWorkReader.listDrains(directory), DrainRecord::getNamespace);
    for (String name : namespaces) {
      if (!drainsByName.containsKey(name)) {
        throw HttpError.notFound("namespace '" + name + "' has no drain");
      }
    }
    return namespaces.stream().map(drainsByName::get).toList();
  }

  /** A coordinator of version 0.3.0 would ignore the other sources and the window. */
  void checkUpgraded(PlanDrainRequest options) throws IOException {
    if (needsPlan(options)) {
      UpgradeCheck.checkAllNodesUpgraded(topology, "a drain with a window or several namespaces");
    }
  }

  private static boolean needsPlan(PlanDrainRequest options) {
    return options.getOtherNamespacesCount() > 0 || options.hasWindow();
  }

  /** Without a coordinator the drains are recorded unplanned; each move checks its space again. */
  private PlanDrainResponse requireFittingPlan(PlanDrainRequest options) throws IOException {
    String sources = String.join(", ", DrainEstimator.listSources(options));
    PlanDrainResponse plan;
    try {
      plan =
          coordinators.callAny(
              CoordinatorMethods.PLAN_DRAIN,
              options.toBuilder().setAllowsEstimate(true).build(),
              PLAN_TIMEOUT);
    } catch (HttpError e) {
      LOGGER.warn("Starting the drain of {} without a plan: {}", sources, e.getMessage());
      return PlanDrainResponse.getDefaultInstance();
    }
    if (!plan.getFits()) {
      throw HttpError.refused("cannot drain " + sources + ": " + plan.getDetail());
    }
    return plan;
  }

  Selection parseSelection(Parameters parameters) throws IOException {
    List<String> sources = DrainOptions.parseSources(parameters);
    PlanDrainRequest options = DrainOptions.parseOptions(parameters, sources);
    checkUpgraded(options);
    for (String destination : options.getDestinationsList()) {
      if (sources.contains(destination)) {
        throw HttpError.refused("namespace " + destination + " cannot be drained into itself");
      }
    }
    ListMultimap<String, String> idsBySource = ArrayListMultimap.create();
    if (!parameters.hasField("names")) {
      return new Selection(options, idsBySource, List.of());
    }
    List<ResourceRoute> routes = resolveNames(parameters.getStrings("names", MAX_NAME_COUNT));
    routes.forEach(route -> idsBySource.put(route.getRoute().getNamespace(), route.getId()));
    for (String source : sources) {
      // Without an id the drain would move everything. The directory skips one that is elsewhere.
      if (!idsBySource.containsKey(source)) {
        idsBySource.put(source, routes.getFirst().getId());
      }
    }
    return new Selection(
        options.toBuilder()
            .addAllResourceIds(Lists.transform(routes, ResourceRoute::getId))
            .build(),
        idsBySource,
        routes.stream()
            .filter(route -> !sources.contains(route.getRoute().getNamespace()))
            .toList());
  }

  private List<ResourceRoute> resolveNames(List<String> names) throws IOException {
    if (names.isEmpty()) {
      throw HttpError.invalidArgument("field 'names' is empty; omit it to drain every resource");
    }
    // The cache may hold a former owner of a name, and no storage node would refuse that.
    Map<String, ResourceRoute> routesById = new ConcurrentSkipListMap<>();
    ParallelTasks.runAllCalls(
        names,
        LOOKUP_CONCURRENCY,
        name -> {
          ResourceRoute route =
              cache.refreshByName(name).orElseThrow(() -> DirectoryCalls.createNotFound(name));
          routesById.put(route.getId(), route);
        });
    return List.copyOf(routesById.values());
  }
}
