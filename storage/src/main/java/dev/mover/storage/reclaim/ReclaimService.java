package dev.mover.storage.reclaim;

import dev.mover.protocol.CommandResult;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.InspectRequest;
import dev.mover.protocol.InspectResponse;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.Route;
import dev.mover.protocol.namespace.Copies;
import dev.mover.protocol.namespace.ReclaimRules;
import dev.mover.protocol.plan.CurrentCopyCheck;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.service.NamespaceLocator;
import dev.mover.rpc.service.StorageMethods;
import dev.mover.storage.peer.NamespaceGroup;
import java.io.IOException;
import dev.mover.protocol.InspectBatchRequest;
import dev.mover.protocol.InspectBatchResponse;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Gathers the evidence for Reclaim on the leader, and proposes it: first each member's report about
 * the old copy, then the read-back of the current copy. Thread-safe.
 */
public final class ReclaimService {
  /** {@code inspection} has the members' reports about the copy of {@code request}. */
  private record CheckedCopy(NamespaceCommand request, InspectResponse inspection) {
    CopyId getId() {
      return request.getCopy();
    }

    Route getCurrentRoute() {
      return request.getReclaim().getCurrent();
    }
  }

  private final NamespaceGroup group;
  private final ReportCollector inspections;
  private final NamespaceLocator namespaces;
  private final SharedCalls<NamespaceCommand, CommandResult> reclaims;

  public ReclaimService(
      NamespaceGroup group, ReportCollector inspections, NamespaceLocator namespaces) {
    this.group = group;
    this.inspections = inspections;
    this.namespaces = namespaces;
    reclaims = new SharedCalls<>(group, this::checkAndPropose);
  }

  /** Concurrent calls with an equal {@code request} share one result. */
  public CommandResult reclaimCopy(NamespaceCommand request) throws IOException {
    return reclaims.awaitResponse(request);
  }

  /**
   * Like {@link #reclaimCopy} for each of {@code requests}, with one call for each step of all. The
   * result omits a copy that is large, or whose current copy is large, has moved on, or cannot be read in
   * {@code currentNamespace}.
   *
   * @param currentNamespace is at feature level 4
   */
  public Map<CopyId, CommandResult> reclaimSmallCopies(
      List<NamespaceCommand> requests, String currentNamespace) throws IOException {
    Map<CopyId, CommandResult> results = new HashMap<>();
    List<CheckedCopy> checkedCopies = new ArrayList<>();
    InspectBatchResponse checks =
        inspections.inspectSmallCopies(
            createBatch(Lists.transform(requests, ReclaimService::createCheck)));
    for (int index = 0; index < requests.size(); index++) {
      CheckedCopy copy = new CheckedCopy(requests.get(index), checks.getResponses(index));
      if (copy.inspection().hasRecord()
          && copy.getCurrentRoute().getNamespace().equals(currentNamespace)) {
        predictRejection(copy)
            .ifPresentOrElse(
                rejection -> results.put(copy.getId(), rejection), () -> checkedCopies.add(copy));
      }
    }
    List<InspectResponse> readBacks = readBackSmallCopies(checkedCopies, currentNamespace);
    List<CheckedCopy> intactCopies = new ArrayList<>();
    for (int index = 0; index < checkedCopies.size(); index++) {
      CheckedCopy copy = checkedCopies.get(index);
      InspectResponse readBack = readBacks.get(index);
      if (readBack.hasRecord() && !readBack.getRecord().hasSuccessor()) {
        findCurrentCopyRejection(copy, _ -> readBack)
            .ifPresentOrElse(
                rejection -> results.put(copy.getId(), rejection), () -> intactCopies.add(copy));
      }
    }
    Streams.forEachPair(
        intactCopies.stream().map(CheckedCopy::getId),
        proposeReclaims(intactCopies).stream(),
        results::put);
    return results;
  }

  private CommandResult checkAndPropose(NamespaceCommand request) throws IOException {
    CheckedCopy copy = new CheckedCopy(request, inspections.inspectCopy(createCheck(request)));
    Optional<CommandResult> rejection = predictRejection(copy);
    if (rejection.isEmpty()) {
      // After a handover, only the successor could use the read-back.
      group.checkLeader();
      rejection = findCurrentCopyRejection(copy, route -> readBackCopy(request, route));
    }
    return rejection.isPresent() ? rejection.get() : proposeReclaims(List.of(copy)).getFirst();
  }

  /** An entry that its guard will reject is not worth a read-back. */
  private Optional<CommandResult> predictRejection(CheckedCopy copy) {
    CopyRecord record = copy.inspection().getRecord();
    if (record.getState() != CopyState.QUARANTINED) {
      return Optional.of(
          createRejection(record, "Reclaim needs reports that were collected in quarantine"));
    }
    return Optional.of(Copies.predictResult(record, createEntry(copy).build()))
        .filter(prediction -> !prediction.getRejection().isEmpty());
  }

  private static Optional<CommandResult> findCurrentCopyRejection(
      CheckedCopy copy, CurrentCopyCheck.Inspector inspector) {
    return CurrentCopyCheck.findRejection(copy.request().getReclaim(), inspector)
        .map(defect -> createRejection(copy.inspection().getRecord(), defect));
  }

  private List<CommandResult> proposeReclaims(List<CheckedCopy> copies) throws IOException {
    List<CommandResult> results = group.proposeAll(copies.stream().map(this::createEntry).toList());
    for (CommandResult result : results) {
      if (result.getRecord().getState() == CopyState.DIVERGED) {
        // Has each member rename its replica out of quarantine before the caller reports the paths.
        inspections.inspectCopy(
            InspectRequest.newBuilder().setCopy(result.getRecord().getId()).build());
      }
    }
    return results;
  }

  /** The entry names the present members, so its guard rejects it if one has just joined. */
  private NamespaceCommand.Builder createEntry(CheckedCopy copy) {
    return copy.request().toBuilder()
        .setReclaim(
            ReclaimRules.createReclaim(
                copy.inspection().getReportsList(),
                group.getStatus().members().stream().map(NodeAddress::getNodeId).toList()));
  }

  private InspectResponse readBackCopy(NamespaceCommand reclaim, Route route) throws RpcException {
    return namespaces
        .getClient(route.getNamespace())
        .callBulkMethod(
            reclaim.getReclaim().getCurrentIsUpgraded()
                ? StorageMethods.INSPECT.toMultiplexed()
                : StorageMethods.INSPECT,
            createReadBack(reclaim, route));
  }

  private List<InspectResponse> readBackSmallCopies(List<CheckedCopy> copies, String namespace)
      throws IOException {
    if (copies.isEmpty()) {
      return List.of();
    }
    group.checkLeader();
    InspectBatchRequest batch =
        createBatch(
            Lists.transform(copies, copy -> createReadBack(copy.request(), copy.getCurrentRoute())));
    try {
      return namespaces
          .getClient(namespace)
          .callBulkMethod(StorageMethods.INSPECT_BATCH.toMultiplexed(), batch)
          .getResponsesList();
    } catch (RpcException e) {
      // Each copy's own call then names the failure.
      return Collections.nCopies(copies.size(), InspectResponse.getDefaultInstance());
    }
  }

  private static InspectRequest createCheck(NamespaceCommand reclaim) {
    return InspectRequest.newBuilder()
        .setCopy(reclaim.getCopy())
        .setDepth(InspectRequest.Depth.DIGEST)
        .build();
  }

  private static InspectRequest createReadBack(NamespaceCommand reclaim, Route route) {
    return InspectRequest.newBuilder()
        .setCopy(Copies.createId(reclaim.getCopy().getResourceId(), route.getEpoch()))
        .setDepth(InspectRequest.Depth.CONTENT)
        .setAcceptsWalkResults(true)
        .build();
  }

  private static InspectBatchRequest createBatch(List<InspectRequest> requests) {
    return InspectBatchRequest.newBuilder().addAllRequests(requests).build();
  }

  private static CommandResult createRejection(CopyRecord record, String rejection) {
    return CommandResult.newBuilder().setRecord(record).setRejection(rejection).build();
  }
}
