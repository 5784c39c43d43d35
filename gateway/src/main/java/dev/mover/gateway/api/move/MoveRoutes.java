package dev.mover.gateway.api.move;

import dev.mover.directory.DirectoryClient;
import dev.mover.directory.Topology;
import dev.mover.gateway.api.client.Coordinators;
import dev.mover.gateway.api.client.DirectoryCalls;
import dev.mover.gateway.api.request.ApiRequest;
import dev.mover.gateway.api.request.ApiRoute;
import dev.mover.gateway.api.request.LongPoll;
import dev.mover.gateway.api.request.Page;
import dev.mover.gateway.api.request.Parameters;
import dev.mover.gateway.http.HttpError;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DirectoryPage;
import dev.mover.protocol.DirectoryQuery;
import dev.mover.protocol.LiveMovesRequest;
import dev.mover.protocol.MoveRecord;
import dev.mover.protocol.directory.Moves;
import dev.mover.runtime.RandomIds;
import java.io.IOException;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Moves. Each operation is a directory command; coordinators watch the directory. */
public final class MoveRoutes {
  private static final Set<MoveRecord.State> STATES =
      EnumSet.range(MoveRecord.State.QUEUED, MoveRecord.State.DIVERGED);

  private final DirectoryClient directory;
  private final Topology topology;
  private final Coordinators coordinators;

  public MoveRoutes(DirectoryClient directory, Topology topology, Coordinators coordinators) {
    this.directory = directory;
    this.topology = topology;
    this.coordinators = coordinators;
  }

  public List<ApiRoute> getRoutes() {
    return List.of(
        ApiRoute.forPost("/moves", this::startMove, "name", "to", "hold"),
        ApiRoute.forGet(
            "/moves", this::listMoves, "state", "namespace", "name", "latest", "limit", "cursor"),
        ApiRoute.forGet("/moves/{id}", this::showMove, "waitMillis"),
        ApiRoute.forPost("/moves/{id}/release", this::releaseMove),
        ApiRoute.forPost("/moves/{id}/cancel", this::cancelMove, "waitMillis"),
        ApiRoute.forPost("/moves/{id}/revert", this::revertMove));
  }

  private MoveView startMove(ApiRequest request) throws IOException {
    Parameters parameters = request.parameters();
    return beginMove(
        request,
        DirectoryCommand.BeginMove.newBuilder()
            .setDestination(parameters.getString("to"))
            .setHold(parameters.getBooleanOrDefault("hold", false))
            .setResourceId(
                DirectoryCalls.getResource(directory, parameters.getString("name")).getId()));
  }

  /** Starts a new move back to the source, unless the resource has moved again. */
  private MoveView revertMove(ApiRequest request) throws IOException {
    MoveRecord move = getMove(request);
    if (!move.getCommitted()) {
      throw HttpError.refused(
          "move %s is %s and has not switched the route".formatted(move.getId(), move.getState()));
    }
    return beginMove(
        request,
        DirectoryCommand.BeginMove.newBuilder()
            .setResourceId(move.getResourceId())
            .setDestination(move.getSource().getNamespace())
            .setExpectedSourceEpoch(move.getDestination().getEpoch()));
  }

  private MoveView beginMove(ApiRequest request, DirectoryCommand.BeginMove.Builder move)
      throws IOException {
    move.setMoveId(RandomIds.generateId());
    return MoveView.of(
        DirectoryCalls.executeOrThrow(directory, request.createCommand().setBeginMove(move))
            .getMove(),
        Map.of());
  }

  private MoveView releaseMove(ApiRequest request) throws IOException {
    DirectoryCommand.Builder command =
        request
            .createCommand()
            .setReleaseMove(
                DirectoryCommand.ReleaseMove.newBuilder().setMoveId(request.pathVariable()));
    return MoveView.of(DirectoryCalls.executeOrThrow(directory, command).getMove(), Map.of());
  }

  private MoveView cancelMove(ApiRequest request) throws IOException {
    Duration timeout = LongPoll.parseTimeout(request);
    DirectoryCommand.Builder command =
        request
            .createCommand()
            .setCancelMove(
                DirectoryCommand.CancelMove.newBuilder().setMoveId(request.pathVariable()));
    DirectoryCalls.executeOrThrow(directory, command);
    return describeMove(
        LongPoll.waitUntil(timeout, () -> getMove(request), move -> !Moves.isUnfinished(move)));
  }

  private MoveView showMove(ApiRequest request) throws IOException {
    return describeMove(
        LongPoll.waitUntil(
            LongPoll.parseTimeout(request),
            () -> getMove(request),
            move -> !Moves.isUnfinished(move) || isWaitingForRelease(move)));
  }

  private Page<MoveView> listMoves(ApiRequest request) throws IOException {
    String namespace = request.parameters().getStringOrEmpty("namespace");
    DirectoryQuery.ListMoves.Builder filter =
        DirectoryQuery.ListMoves.newBuilder().setSourceNamespace(namespace);
    MoveRecord.State state =
        request.parameters().hasField("state")
            ? request.parameters().getEnum("state", STATES)
            : null;
    if (state != null && Moves.isUnfinished(MoveRecord.newBuilder().setState(state).build())) {
      filter.setUnfinished(true); // A coordinator may report a later state than the directory.
    } else if (state != null) {
      filter.setState(state);
    }
    filter.setLatest(request.parameters().getBooleanOrDefault("latest", false));
    if (filter.getLatest()
        && (state != null || !namespace.isEmpty() || request.parameters().hasField("name"))) {
      throw HttpError.invalidArgument(
          "field 'latest' cannot be combined with 'name', 'state' or 'namespace'");
    }
    String resourceId =
        request.parameters().hasField("name")
            ? DirectoryCalls.getResource(directory, request.parameters().getString("name")).getId()
            : null;
    DirectoryPage page = directory.query(request.createPageQuery().setMoves(filter).build());
    if (page.getMovesCount() == 0) {
      DirectoryCalls.checkNamespaceFilter(topology, namespace);
    }
    Coordinators.Survey survey =
        page.getMovesList().stream().anyMatch(Moves::isUnfinished)
            ? coordinators.surveyMoves(
                LiveMovesRequest.newBuilder().setSourceNamespace(namespace).build())
            : Coordinators.Survey.SKIPPED;
    return Page.of(
        page.getMovesList().stream()
            .filter(move -> resourceId == null || move.getResourceId().equals(resourceId))
            .map(move -> describeMove(move, survey))
            .filter(move -> state == null || move.state() == state),
        page);
  }

  private MoveView describeMove(MoveRecord move) throws IOException {
    LiveMovesRequest request =
        LiveMovesRequest.newBuilder().setResourceId(move.getResourceId()).build();
    return describeMove(
        move,
        Moves.isUnfinished(move) ? coordinators.surveyMoves(request) : Coordinators.Survey.SKIPPED);
  }

  private static MoveView describeMove(MoveRecord move, Coordinators.Survey survey) {
    MoveRecord.Builder described = move.toBuilder();
    if (Moves.isUnfinished(move) && !survey.hasCoordinator()) {
      described.getProgressBuilder().setDetail("no coordinator is running; start one");
    }
    return MoveView.of(described.build(), survey.moves());
  }

  private MoveRecord getMove(ApiRequest request) throws IOException {
    String id = request.pathVariable();
    return directory
        .findMove(id)
        .orElseThrow(() -> HttpError.notFound("move '" + id + "' does not exist"));
  }

  private static boolean isWaitingForRelease(MoveRecord move) {
    return move.getState() == MoveRecord.State.HELD && move.getHold() && !move.getCancelRequested();
  }
}
