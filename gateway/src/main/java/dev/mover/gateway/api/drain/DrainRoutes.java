package dev.mover.gateway.api.drain;

import dev.mover.directory.DirectoryCache;
import dev.mover.directory.DirectoryClient;
import dev.mover.gateway.api.client.Coordinators;
import dev.mover.gateway.api.client.DirectoryCalls;
import dev.mover.gateway.api.request.ApiRequest;
import dev.mover.gateway.api.request.ApiRoute;
import dev.mover.gateway.api.request.LongPoll;
import dev.mover.gateway.api.request.Page;
import dev.mover.gateway.api.request.Parameters;
import dev.mover.gateway.http.HttpError;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DirectoryCommand.UpdateDrain;
import dev.mover.protocol.DirectoryPage;
import dev.mover.protocol.DirectoryQuery;
import dev.mover.protocol.DrainRecord;
import dev.mover.protocol.LiveMove;
import dev.mover.protocol.LiveMovesRequest;
import dev.mover.protocol.PlanDrainRequest;
import dev.mover.protocol.PlanDrainResponse;
import dev.mover.rpc.service.CoordinatorMethods;
import dev.mover.runtime.RandomIds;
import dev.mover.runtime.concurrent.ParallelTasks;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Planning, starting, steering and watching drains. */
public final class DrainRoutes {
  private static final Logger LOGGER = LoggerFactory.getLogger(DrainRoutes.class);
  private static final Duration PLAN_TIMEOUT = Duration.ofMinutes(5);

  /** Coordinators list the unfinished moves every second. */
  private static final int MAX_CONCURRENCY = 8_192;

  private static final int MAX_DESTINATION_COUNT = 1000;
  private static final int MAX_NAME_COUNT = 100_000;
  private static final int LOOKUP_CONCURRENCY = 64;

  record ChangeView(boolean changed) {}

  private final DirectoryClient directory;
  private final DirectoryCache cache;
  private final Coordinators coordinators;
  private final DrainInspector inspector;

  public DrainRoutes(
      DirectoryClient directory,
      DirectoryCache cache,
      Coordinators coordinators,
      DrainInspector inspector) {
    this.directory = directory;
    this.cache = cache;
    this.coordinators = coordinators;
    this.inspector = inspector;
  }

  public List<ApiRoute> getRoutes() {
    return List.of(
        ApiRoute.forPost(
            "/drains",
            this::startDrain,
            "namespace",
            "to",
            "concurrency",
            "maxBytesPerSecond",
            "names"),
        ApiRoute.forPost(
            "/drains/plan",
            this::planDrain,
            "namespace",
            "to",
            "concurrency",
            "maxBytesPerSecond",
            "names"),
        ApiRoute.forGet("/drains", this::listDrains, "limit", "cursor"),
        ApiRoute.forGet("/drains/{namespace}", this::showDrain, "waitMillis"),
        ApiRoute.forGet("/drains/{namespace}/changed", this::checkForChange, "changeToken"),
        ApiRoute.forGet("/drains/{namespace}/failures", this::listFailures, "limit", "cursor"),
        ApiRoute.forPost(
            "/drains/{namespace}/pause", request -> updateDrain(request, UpdateDrain.Action.PAUSE)),
        ApiRoute.forPost(
            "/drains/{namespace}/resume",
            request -> updateDrain(request, UpdateDrain.Action.RESUME)),
        ApiRoute.forPost(
            "/drains/{namespace}/cancel",
            request -> updateDrain(request, UpdateDrain.Action.CANCEL)),
        ApiRoute.forPost(
            "/drains/{namespace}/update",
            request -> updateDrain(request, UpdateDrain.Action.NONE),
            "to",
            "concurrency",
            "maxBytesPerSecond"));
  }

  private DrainPlanView planDrain(ApiRequest request) throws IOException {
    PlanDrainRequest options = parsePlanRequest(request.parameters());
    return DrainPlanView.from(
        options.getNamespace(),
        coordinators.callAny(CoordinatorMethods.PLAN_DRAIN, options, PLAN_TIMEOUT));
  }

  private DrainView startDrain(ApiRequest request) throws IOException {
    PlanDrainRequest options = parsePlanRequest(request.parameters());
    DirectoryCommand.StartDrain.Builder start =
        createStart(options)
            .addAllResourceIds(options.getResourceIdsList())
            .setPlannedBytes(
                requireFittingPlan(options.toBuilder().setAllowsEstimate(true).build())
                    .getTotalBytes());
    return inspector.describeDrain(
        DirectoryCalls.executeOrThrow(directory, request.createCommand().setStartDrain(start))
            .getDrain());
  }

  /** Without a coordinator the drain is recorded unplanned; each move checks its space again. */
  private PlanDrainResponse requireFittingPlan(PlanDrainRequest options) throws IOException {
    PlanDrainResponse plan;
    try {
      plan = coordinators.callAny(CoordinatorMethods.PLAN_DRAIN, options, PLAN_TIMEOUT);
    } catch (HttpError e) {
      LOGGER.warn(
          "Starting the drain of {} without a plan: {}", options.getNamespace(), e.getMessage());
      return PlanDrainResponse.getDefaultInstance();
    }
    if (!plan.getFits()) {
      throw HttpError.refused("cannot drain " + options.getNamespace() + ": " + plan.getDetail());
    }
    return plan;
  }

  private PlanDrainRequest parsePlanRequest(Parameters parameters) throws IOException {
    PlanDrainRequest.Builder options = parseOptions(parameters).toBuilder();
    if (parameters.hasField("names")) {
      options.addAllResourceIds(resolveNames(parameters.getStrings("names", MAX_NAME_COUNT)));
    }
    return options.build();
  }

  private Set<String> resolveNames(List<String> names) throws IOException {
    if (names.isEmpty()) {
      throw HttpError.invalidArgument("field 'names' is empty; omit it to drain every resource");
    }
    // The cache may hold a former owner of a name, and no storage node would refuse that.
    Set<String> resourceIds = new ConcurrentSkipListSet<>();
    ParallelTasks.runAllCalls(
        names,
        LOOKUP_CONCURRENCY,
        name ->
            resourceIds.add(
                cache
                    .refreshByName(name)
                    .orElseThrow(() -> DirectoryCalls.createNotFound(name))
                    .getId()));
    return resourceIds;
  }

  private DrainView updateDrain(ApiRequest request, UpdateDrain.Action action) throws IOException {
    Parameters parameters = request.parameters();
    UpdateDrain.Builder update =
        UpdateDrain.newBuilder().setNamespace(request.pathVariable()).setAction(action);
    if (parameters.hasField("concurrency")) {
      update.setConcurrency(parseConcurrency(parameters));
    }
    if (parameters.hasField("maxBytesPerSecond")) {
      update.setMaxBytesPerSecond(parseBandwidth(parameters));
    }
    update
        .setActiveBytes(DrainView.sumTransferredBytes(fetchLiveMoves(update.getNamespace())))
        .setReplaceDestinations(parameters.hasField("to"))
        .addAllDestinations(parameters.getStrings("to", MAX_DESTINATION_COUNT));
    return inspector.describeDrain(
        DirectoryCalls.executeOrThrow(directory, request.createCommand().setUpdateDrain(update))
            .getDrain());
  }

  private DrainView showDrain(ApiRequest request) throws IOException {
    return inspector.describeDrain(
        LongPoll.waitUntil(
            LongPoll.parseTimeout(request),
            () -> getDrain(request.pathVariable()),
            drain -> drain.getState() != DrainRecord.State.RUNNING));
  }

  private ChangeView checkForChange(ApiRequest request) throws IOException {
    String changeToken = request.parameters().getStringOrEmpty("changeToken");
    return new ChangeView(inspector.hasChanged(getDrain(request.pathVariable()), changeToken));
  }

  private Page<DrainView> listDrains(ApiRequest request) throws IOException {
    DirectoryPage page =
        directory.query(request.createPageQuery().setTable(DirectoryQuery.Table.DRAINS).build());
    return Page.of(inspector.describeDrains(page.getDrainsList()).stream(), page);
  }

  private Page<DrainView.FailureView> listFailures(ApiRequest request) throws IOException {
    String namespace = getDrain(request.pathVariable()).getNamespace();
    DirectoryPage page =
        directory.query(request.createPageQuery().setDrainFailures(namespace).build());
    return Page.of(page.getDrainFailuresList().stream().map(DrainView.FailureView::from), page);
  }

  private DrainRecord getDrain(String namespace) throws IOException {
    return directory
        .findDrain(namespace)
        .orElseThrow(() -> HttpError.notFound("namespace '" + namespace + "' has no drain"));
  }

  private Collection<LiveMove> fetchLiveMoves(String namespace) throws IOException {
    return coordinators
        .fetchLiveMoves(LiveMovesRequest.newBuilder().setSourceNamespace(namespace).build())
        .values();
  }

  static DirectoryCommand.StartDrain.Builder createStart(PlanDrainRequest options) {
    return DirectoryCommand.StartDrain.newBuilder()
        .setDrainId(RandomIds.generateId())
        .setNamespace(options.getNamespace())
        .addAllDestinations(options.getDestinationsList())
        .setConcurrency(options.getConcurrency())
        .setMaxBytesPerSecond(options.getMaxBytesPerSecond());
  }

  static PlanDrainRequest parseOptions(Parameters parameters) throws HttpError {
    return PlanDrainRequest.newBuilder()
        .setNamespace(parameters.getString("namespace"))
        .addAllDestinations(parameters.getStrings("to", MAX_DESTINATION_COUNT))
        .setConcurrency(parseConcurrency(parameters))
        .setMaxBytesPerSecond(parseBandwidth(parameters))
        .build();
  }

  private static int parseConcurrency(Parameters parameters) throws HttpError {
    return (int) parameters.getLongOrDefault("concurrency", 1, MAX_CONCURRENCY, 0);
  }

  private static long parseBandwidth(Parameters parameters) throws HttpError {
    return parameters.getLongOrDefault("maxBytesPerSecond", 0, Long.MAX_VALUE, 0);
  }
}
