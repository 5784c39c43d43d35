package dev.mover.gateway.api.resource;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.mover.directory.DirectoryClient;
import dev.mover.directory.Topology;
import dev.mover.gateway.api.client.AuditRecorder;
import dev.mover.gateway.api.client.UpgradeCheck;
import dev.mover.gateway.api.request.ApiRequest;
import dev.mover.gateway.api.request.ApiRoute;
import dev.mover.gateway.auth.Authorizer;
import dev.mover.gateway.http.HttpError;
import dev.mover.gateway.routing.Router;
import dev.mover.git.lfs.LfsOids;
import dev.mover.git.proto.PushOutcome;
import dev.mover.git.proto.RepackOutcome;
import dev.mover.git.proto.RepackRequest;
import dev.mover.git.wire.GitRequests;
import dev.mover.protocol.CopyLocation;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.InspectRequest;
import dev.mover.protocol.InspectResponse;
import dev.mover.protocol.ReplicaReport;
import dev.mover.protocol.ResourceKind;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.ResourceRoute;
import dev.mover.protocol.Route;
import dev.mover.protocol.directory.Resources;
import dev.mover.protocol.namespace.Copies;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.service.StorageMethods;
import dev.mover.runtime.text.Durations;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Repacks and prunes a repository, and reports which replicas have deleted the replaced packs. */
public record RepackRoutes(
    DirectoryClient directory,
    Topology topology,
    AuditRecorder audit,
    Authorizer authorizer,
    Router router) {
  private static final Duration INSPECTION_TIMEOUT = Duration.ofSeconds(60);
  private static final int MAX_ERASED_OID_COUNT = 100;
  private static final Duration MAX_AGE = Duration.ofDays(365_000);

  /** {@code version} is what {@link #getStatus} takes. */
  record RepackView(
      String id,
      String name,
      long version,
      long oldSizeBytes,
      long newSizeBytes,
      boolean keptObjectsForPush,
      long unreferencedLfsObjectCount,
      List<LfsObjectView> unreferencedLfsObjects) {}

  record LfsObjectView(String oid, long sizeBytes) {}

  /**
   * {@code pendingReplicas} are those of the current copy, and {@code remainingCopies} all else.
   */
  record StatusView(
      boolean complete, List<String> pendingReplicas, List<RemainingCopies.View> remainingCopies) {}

  public List<ApiRoute> getRoutes() {
    return List.of(
        ApiRoute.forPost(
            "/repositories/gc", this::repackRepository, "name", "pruneMillis", "eraseLfsOids"),
        ApiRoute.forGet("/repositories/gc", this::getStatus, "id", "version", "remainingCopies"));
  }

  private RepackView repackRepository(ApiRequest request) throws IOException {
    RepackRequest.Builder repack = RepackRequest.newBuilder();
    if (request.parameters().hasField("pruneMillis")) {
      repack
          .getPruneBuilder()
          .setMinAgeMillis(request.parameters().getLong("pruneMillis", 0, MAX_AGE.toMillis()))
          .setTimeMillis(System.currentTimeMillis());
    }
    List<ByteString> erasedOids = parseErasedOids(request, repack.hasPrune());
    UpgradeCheck.checkAllNodesUpgraded(topology, "a repack");
    return authorizer.callByName(
        request.claims(),
        ResourceKind.REPOSITORY,
        request.parameters().getString("name"),
        repository ->
            audit.runRecorded(
                request,
                repack.hasPrune()
                    ? AuditRecorder.createEvent(
                        "repository.prune",
                        repository.getName(),
                        describePrune(repack.getPrune(), erasedOids))
                    : AuditRecorder.createEvent("repository.gc", repository.getName(), ""),
                repository.getRoute().getNamespace(),
                AuditRecorder.Durability.REQUIRED,
                () -> commitRepack(repository, repack.build(), erasedOids)));
  }

  private static List<ByteString> parseErasedOids(ApiRequest request, boolean prunes)
      throws HttpError {
    List<ByteString> oids = new ArrayList<>();
    for (String text : request.parameters().getStrings("eraseLfsOids", MAX_ERASED_OID_COUNT)) {
      oids.add(
          LfsOids.parseOid(text)
              .orElseThrow(
                  () ->
                      HttpError.invalidArgument(
                          "an LFS oid has 64 lowercase hexadecimal digits, but got '%s'; 'git lfs ls-files --all --long' lists them"
                              .formatted(text))));
    }
    if (!oids.isEmpty() && !prunes) {
      throw HttpError.invalidArgument(
          "eraseLfsOids (--erase-lfs) needs pruneMillis (--prune), which drops their content");
    }
    return oids;
  }

  private static String describePrune(RepackRequest.Prune prune, List<ByteString> erasedOids) {
    String age = Durations.format(Duration.ofMillis(prune.getMinAgeMillis()));
    return erasedOids.isEmpty()
        ? age
        : "%s, erasing %d LFS objects: %s"
            .formatted(age, erasedOids.size(), Lists.transform(erasedOids, LfsOids::formatOid));
  }

  private RepackView commitRepack(
      ResourceRoute repository, RepackRequest repack, List<ByteString> erasedOids)
      throws IOException {
    if (!erasedOids.isEmpty()) {
      PushOutcome removal =
          PushOutcome.parseFrom(
              router.writeWithAllowance(
                  repository, GitRequests.encodeLfsRemoval(erasedOids), Duration.ZERO));
      if (removal.getRejectionsCount() > 0) {
        throw HttpError.refused(removal.getRejections(0).getReason());
      }
    }
    RepackOutcome outcome =
        RepackOutcome.parseFrom(
            router.writeWithAllowance(repository, GitRequests.encodeRepack(repack), Duration.ZERO));
    if (!outcome.getRejection().isEmpty()) {
      throw HttpError.refused(outcome.getRejection());
    }
    return new RepackView(
        repository.getId(),
        repository.getName(),
        outcome.getRequiredVersion(),
        outcome.getOldSizeBytes(),
        outcome.getNewSizeBytes(),
        outcome.getKeptObjectsForPush(),
        outcome.getUnreferencedLfsObjectCount(),
        outcome.getUnreferencedLfsObjectsList().stream()
            .map(
                object ->
                    new LfsObjectView(LfsOids.formatOid(object.getOid()), object.getSizeBytes()))
            .toList());
  }

  private StatusView getStatus(ApiRequest request) throws IOException {
    String id = request.parameters().getString("id");
    long version = request.parameters().getLong("version", 0, Long.MAX_VALUE);
    boolean listsCopies = request.parameters().getBooleanOrDefault("remainingCopies", false);
    ResourceRecord resource =
        directory
            .findResource(id)
            .filter(Resources::isLive)
            .orElseThrow(() -> HttpError.notFound("no repository has the id " + id));
    InspectResponse current = inspectCopy(id, resource.getRoute());
    List<String> pendingReplicas =
        Copies.isCurrent(current.getRecord())
            ? describeReplicas(current, report -> report.getRepackedVersion() < version)
            : List.of("the destination of a cutover");
    List<RemainingCopies.View> remaining = new ArrayList<>();
    if (listsCopies) {
      for (CopyLocation copy : resource.getCopiesList()) {
        if (!copy.getRoute().equals(resource.getRoute())) {
          describeOtherCopy(id, copy.getRoute(), version).ifPresent(remaining::add);
        }
      }
      remaining.addAll(RemainingCopies.listSavedData(topology, id));
    }
    return new StatusView(pendingReplicas.isEmpty(), pendingReplicas, remaining);
  }

  /** Returns empty if no replica of the copy has a pack from before {@code version}. */
  private Optional<RemainingCopies.View> describeOtherCopy(String id, Route route, long version) {
    String state = "UNKNOWN";
    String detail;
    try {
      InspectResponse copy = inspectCopy(id, route);
      state = copy.getRecord().getState().name();
      boolean isStaging = copy.getRecord().getState() == CopyState.STAGING;
      // An incomplete restore reports its replica as missing.
      detail =
          String.join(
              ", ",
              describeReplicas(
                  copy,
                  report ->
                      report.getRepackedVersion() < version
                          && (isStaging
                              || report.getCondition() != ReplicaReport.Condition.MISSING)));
    } catch (RpcException e) {
      detail = String.valueOf(e.getMessage());
    }
    return detail.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new RemainingCopies.View(route.getNamespace(), route.getEpoch(), state, detail));
  }

  private static List<String> describeReplicas(
      InspectResponse copy, Predicate<ReplicaReport> condition) {
    return copy.getReportsList().stream()
        .filter(condition)
        .map(
            report ->
                report.getCondition() == ReplicaReport.Condition.INTACT
                    ? report.getNodeId()
                    : "%s (%s)".formatted(report.getNodeId(), report.getCondition()))
        .toList();
  }

  private InspectResponse inspectCopy(String id, Route route) throws RpcException {
    return topology
        .getClient(route.getNamespace())
        .call(
            StorageMethods.INSPECT,
            InspectRequest.newBuilder().setCopy(Copies.createId(id, route.getEpoch())).build(),
            INSPECTION_TIMEOUT);
  }
}
