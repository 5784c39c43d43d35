package dev.mover.gateway.api.divergence;

import com.google.common.base.Ascii;
import dev.mover.directory.DirectoryClient;
import dev.mover.gateway.api.client.DirectoryCalls;
import dev.mover.gateway.api.request.ApiRequest;
import dev.mover.gateway.api.request.ApiRoute;
import dev.mover.gateway.api.resource.ResourceCreator;
import dev.mover.gateway.http.HttpError;
import dev.mover.gateway.routing.Router;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.MoveRecord;
import dev.mover.protocol.ReplicaReport;
import dev.mover.protocol.ResourceKind;
import dev.mover.protocol.namespace.ReclaimRules;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.service.NamespaceLocator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Shows and resolves DIVERGED moves. Resolving saves first and deletes last, so a crash at any step
 * loses nothing, and the operator repeats the request.
 */
public final class DivergenceRoutes {
  private enum Action {
    SAVE,
    DISCARD
  }

  record ResolutionView(
      String moveId, String name, MoveRecord.State state, List<ReplicaRecovery.SavedView> saved) {}

  private final DirectoryClient directory;
  private final NamespaceLocator namespaces;
  private final Router router;

  public DivergenceRoutes(DirectoryClient directory, NamespaceLocator namespaces, Router router) {
    this.directory = directory;
    this.namespaces = namespaces;
    this.router = router;
  }

  public List<ApiRoute> getRoutes() {
    return List.of(
        ApiRoute.forGet("/moves/{id}/diff", this::showDiff),
        ApiRoute.forPost("/moves/{id}/resolve", this::resolveMove, "action", "fingerprint"));
  }

  private DiffView showDiff(ApiRequest request) throws IOException {
    DivergedCopy copy = inspectCopy(request);
    ReplicaRecovery recovery = createRecovery(copy, request);
    return compareReplicas(copy, recovery).build(copy, recovery.describeBaseline());
  }

  private static DiffView.Builder compareReplicas(DivergedCopy copy, ReplicaRecovery recovery)
      throws IOException {
    DiffView.Builder diff = new DiffView.Builder();
    copy.listAbsentMismatches().forEach(diff::addAbsentReplica);
    if (isKeptReplicaAbsent(copy) && copy.listAbsentMismatches().isEmpty()) {
      diff.addAbsentKeptReplica(copy);
    }
    for (ReplicaReport replica : copy.getReports()) {
      try {
        if (DivergedCopy.hasFiles(replica)) {
          recovery.compareReplica(replica, diff);
        }
      } catch (RpcException e) {
        // The operator still needs the fingerprint in order to discard an unreadable replica.
        diff.addProblem(replica, "the comparison failed: " + e.getMessage());
      }
      diff.finishReplica(replica);
    }
    return diff;
  }

  private ResolutionView resolveMove(ApiRequest request) throws IOException {
    Action action = request.parameters().getEnum("action", List.of(Action.values()));
    String fingerprint = Ascii.toLowerCase(request.parameters().getString("fingerprint").strip());
    DivergedCopy copy = inspectCopy(request);
    checkUnchanged(copy, fingerprint);
    List<ReplicaRecovery.SavedView> saved =
        action == Action.SAVE ? saveReplicas(copy, request) : List.of();
    MoveRecord move = copy.move();
    new CurrentCopyGuard(directory, namespaces).checkCurrentCopy(move.getResourceId());
    String detail =
        "%s move %s with fingerprint %s; saved as %s"
            .formatted(action, move.getId(), fingerprint, listSavedNames(saved));
    DirectoryCalls.recordEvent(directory, request, "move.resolve", move.getResourceName(), detail);
    copy.deleteIfUnchanged();
    recordDeletion(copy, request);
    return new ResolutionView(
        move.getId(), move.getResourceName(), MoveRecord.State.COMPLETED, saved);
  }

  private List<ReplicaRecovery.SavedView> saveReplicas(DivergedCopy copy, ApiRequest request)
      throws IOException {
    ReplicaRecovery recovery = createRecovery(copy, request);
    List<ReplicaRecovery.SavedView> saved = new ArrayList<>();
    for (ReplicaReport replica : copy.getReports()) {
      if (DivergedCopy.hasFiles(replica)) {
        recovery.saveReplica(replica).ifPresent(saved::add);
      }
    }
    List<String> unsaved = compareReplicas(copy, recovery).getUnsavableExamples();
    if (!unsaved.isEmpty()) {
      String detail =
          "some differences cannot be saved, so the old copy is kept: %s%s"
              .formatted(
                  String.join("; ", unsaved),
                  saved.isEmpty() ? "" : ". The others are saved as " + listSavedNames(saved));
      DirectoryCalls.recordEvent(
          directory, request, "move.save", copy.move().getResourceName(), detail);
      throw HttpError.refused(
          detail
              + ". Copy what you need from the paths in 'move diff', then resolve with --discard");
    }
    return saved;
  }

  private static List<String> listSavedNames(List<ReplicaRecovery.SavedView> saved) {
    return saved.stream().map(ReplicaRecovery.SavedView::savedAs).toList();
  }

  private static void checkUnchanged(DivergedCopy copy, String fingerprint) throws HttpError {
    for (ReplicaReport replica : copy.getReports()) {
      if (replica.getCondition() == ReplicaReport.Condition.UNREACHABLE) {
        throw HttpError.refused(
            "node "
                + replica.getNodeId()
                + " did not report its replica; start or replace it first");
      }
    }
    if (!copy.computeFingerprint().equals(fingerprint)) {
      throw HttpError.refused(
          "the old copy's files do not have fingerprint '"
              + fingerprint
              + "'; run 'move diff' again");
    }
  }

  private DivergedCopy inspectCopy(ApiRequest request) throws IOException {
    String id = request.pathVariable();
    MoveRecord move =
        directory
            .findMove(id)
            .orElseThrow(() -> HttpError.notFound("move '" + id + "' does not exist"));
    if (move.getState() != MoveRecord.State.DIVERGED) {
      throw HttpError.refused("move %s is %s, not DIVERGED".formatted(id, move.getState()));
    }
    DivergedCopy copy = DivergedCopy.inspectSource(move, namespaces);
    if (copy.inspection().getRecord().getState() == CopyState.DELETED
        && !isKeptReplicaAbsent(copy)) {
      throw HttpError.refused(
          ReclaimRules.isUnlinked(copy.getReports())
              ? "move " + id + " is already resolved; the next sweep marks it COMPLETED"
              : "move %s has no modified replica on the nodes that answer; start or replace the others, then run 'sweep run'"
                  .formatted(id));
    }
    return copy;
  }

  private static boolean isKeptReplicaAbsent(DivergedCopy copy) {
    return ReclaimRules.isKeptReplicaAbsent(copy.inspection().getRecord(), copy.getReports());
  }

  private void recordDeletion(DivergedCopy copy, ApiRequest request) throws IOException {
    DirectoryCalls.executeOrThrow(
        directory,
        request
            .createCommand()
            .setRecordDeleted(
                DirectoryCommand.RecordDeleted.newBuilder()
                    .setCopy(copy.getId())
                    .setDetail("divergence resolved")));
  }

  private ReplicaRecovery createRecovery(DivergedCopy copy, ApiRequest request) throws IOException {
    return copy.move().getSpec().getKind() == ResourceKind.VOLUME
        ? new VolumeRecovery(
            copy, directory, router, new ResourceCreator(directory, namespaces), request)
        : RepositoryRecovery.loadBaseline(copy, router);
  }
}
