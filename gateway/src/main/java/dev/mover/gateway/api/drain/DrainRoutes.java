package dev.mover.gateway.api.drain;

import com.google.common.base.Splitter;
import dev.mover.directory.ClusterWorkReader;
import dev.mover.directory.DirectoryClient;
import dev.mover.directory.Topology;
import dev.mover.gateway.api.client.Coordinators;
import dev.mover.gateway.api.client.DirectoryCalls;
import dev.mover.gateway.api.client.UpgradeCheck;
import dev.mover.gateway.api.request.ApiRequest;
import dev.mover.gateway.api.request.ApiRoute;
import dev.mover.gateway.api.request.LongPoll;
import dev.mover.gateway.api.request.Page;
import dev.mover.gateway.api.request.Parameters;
import dev.mover.gateway.http.HttpError;
import dev.mover.protocol.ClusterView;
import dev.mover.protocol.DirectoryCommand.UpdateDrain;
import dev.mover.protocol.DirectoryPage;
import dev.mover.protocol.DirectoryQuery;
import dev.mover.protocol.DrainRecord;
import dev.mover.protocol.LiveMove;
import dev.mover.protocol.LiveMovesRequest;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.NamespaceStatus;
import dev.mover.protocol.directory.Drains;
import dev.mover.protocol.plan.ClusterWork;
import dev.mover.protocol.plan.DrainDurations;
import java.io.IOException;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Planning, starting, steering and watching drains. */
public final class DrainRoutes {
  private static final int MAX_LIST_LENGTH = 65_536;

  record ChangeView(boolean changed) {}

  private final DirectoryClient directory;
  private final Topology topology;
  private final Coordinators coordinators;
  private final DrainStarter starter;
  private final DrainInspector inspector;

  public DrainRoutes(DrainStarter starter, DrainInspector inspector) {
    this.directory = starter.directory();
    this.topology = starter.topology();
    this.coordinators = starter.coordinators();
    this.starter = starter;
    this.inspector = inspector;
  }

  public List<ApiRoute> getRoutes() {
    return List.of(
        ApiRoute.forPost(
            "/drains", this::startDrain, DrainOptions.listFields("namespace", "names")),
        ApiRoute.forPost(
            "/drains/plan",
            starter::planDrains,
            DrainOptions.listFields("namespace", "namespaces", "names")),
        ApiRoute.forPost(
            "/drain-plans", this::startPlan, DrainOptions.listFields("namespaces", "names")),
        ApiRoute.forGet("/drain-plans", this::showPlan, "namespaces"),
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
            DrainOptions.listFields()));
  }

  private Object startDrain(ApiRequest request) throws IOException {
    DrainStarter.Selection selection = starter.parseSelection(request.parameters());
    return selection.addSkipped(
        inspector.describeDrain(starter.startDrains(request, selection).getFirst()));
  }

  private Object startPlan(ApiRequest request) throws IOException {
    DrainStarter.Selection selection = starter.parseSelection(request.parameters());
    return selection.addSkipped(describePlan(starter.startDrains(request, selection)));
  }

  /** Without names, it shows every namespace that is being retired and is not yet removed. */
  private PlanStatusView showPlan(ApiRequest request) throws IOException {
    String names = request.parameters().getStringOrEmpty("namespaces", MAX_LIST_LENGTH);
    if (!names.isEmpty()) {
      return describePlan(
          starter.getDrains(Splitter.on(',').splitToStream(names).distinct().toList()));
    }
    Set<String> closedNames =
        topology.refreshCompleteView().getNamespacesList().stream()
            .map(NamespaceStatus::getRecord)
            .filter(namespace -> namespace.getState() == NamespaceRecord.State.CLOSED)
            .map(NamespaceRecord::getName)
            .collect(Collectors.toSet());
    return describePlan(
        ClusterWorkReader.listDrains(directory).stream()
            .filter(
                drain -> Drains.isRetirement(drain) && closedNames.contains(drain.getNamespace()))
            .sorted(
                Comparator.comparingLong(DrainRecord::getStartedAtMillis)
                    .thenComparingInt(DrainRecord::getPlanIndex))
            .toList());
  }

  private PlanStatusView describePlan(List<DrainRecord> drains) throws IOException {
    List<DrainView> views = inspector.describeDrains(drains);
    ClusterView cluster = topology.refreshCompleteView();
    ClusterWork work =
        new ClusterWork(
            cluster.getNamespacesList(),
            ClusterWorkReader.listDrains(directory),
            List.of(),
            System.currentTimeMillis());
    return PlanStatusView.from(
        views,
        cluster,
        DirectoryCalls.listUncheckedNamespaces(directory, cluster),
        DrainDurations.estimateRemainingMillis(work, drains).orElse(0L));
  }

  private DrainView updateDrain(ApiRequest request, UpdateDrain.Action action) throws IOException {
    Parameters parameters = request.parameters();
    UpdateDrain.Builder update =
        UpdateDrain.newBuilder().setNamespace(request.pathVariable()).setAction(action);
    if (parameters.hasField("concurrency")) {
      update.setConcurrency(DrainOptions.parseConcurrency(parameters));
    }
    if (parameters.hasField("maxBytesPerSecond")) {
      update.setMaxBytesPerSecond(DrainOptions.parseBandwidth(parameters));
    }
    if (parameters.hasField("window")) {
      update.setWindow(DrainOptions.parseWindow(parameters));
      UpgradeCheck.checkAllNodesUpgraded(topology, "a drain's window");
    }
    update
        .setActiveBytes(DrainView.sumTransferredBytes(fetchLiveMoves(update.getNamespace())))
        .setReplaceDestinations(parameters.hasField("to"))
        .addAllDestinations(parameters.getStrings("to", DrainOptions.MAX_NAMESPACE_COUNT));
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
}
