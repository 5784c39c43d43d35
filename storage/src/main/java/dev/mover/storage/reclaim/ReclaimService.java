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
import java.util.Optional;

/**
 * Gathers the evidence for Reclaim on the leader, and proposes it: first each member's report about
 * the old copy, then the read-back of the current copy. Thread-safe.
 */
public final class ReclaimService {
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

  private CommandResult checkAndPropose(NamespaceCommand request) throws IOException {
    CopyId id = request.getCopy();
    InspectResponse inspection =
        inspections.inspectCopy(
            InspectRequest.newBuilder().setCopy(id).setDepth(InspectRequest.Depth.DIGEST).build());
    CopyRecord record = inspection.getRecord();
    if (record.getState() != CopyState.QUARANTINED) {
      return createRejection(record, "Reclaim needs reports that were collected in quarantine");
    }
    // An entry that its guard will reject is not worth a read-back.
    CommandResult prediction =
        Copies.predictResult(record, createEntry(request, inspection).build());
    if (!prediction.getRejection().isEmpty()) {
      return prediction;
    }
    // After a handover, only the successor could use the read-back.
    group.checkLeader();
    Optional<String> defect =
        CurrentCopyCheck.findRejection(request.getReclaim(), route -> readBackCopy(request, route));
    if (defect.isPresent()) {
      return createRejection(record, defect.get());
    }
    CommandResult result = group.propose(createEntry(request, inspection));
    if (result.getRecord().getState() == CopyState.DIVERGED) {
      // Has each member rename its replica out of quarantine before the caller reports the paths.
      inspections.inspectCopy(InspectRequest.newBuilder().setCopy(id).build());
    }
    return result;
  }

  /** The entry names the present members, so its guard rejects it if one has just joined. */
  private NamespaceCommand.Builder createEntry(
      NamespaceCommand request, InspectResponse inspection) {
    return request.toBuilder()
        .setReclaim(
            ReclaimRules.createReclaim(
                inspection.getReportsList(),
                group.getStatus().members().stream().map(NodeAddress::getNodeId).toList()));
  }

  private InspectResponse readBackCopy(NamespaceCommand reclaim, Route route) throws RpcException {
    InspectRequest request =
        InspectRequest.newBuilder()
            .setCopy(Copies.createId(reclaim.getCopy().getResourceId(), route.getEpoch()))
            .setDepth(InspectRequest.Depth.CONTENT)
            .setAcceptsWalkResults(true)
            .build();
    return namespaces
        .getClient(route.getNamespace())
        .callBulkMethod(
            reclaim.getReclaim().getCurrentIsUpgraded()
                ? StorageMethods.INSPECT.toMultiplexed()
                : StorageMethods.INSPECT,
            request);
  }

  private static CommandResult createRejection(CopyRecord record, String rejection) {
    return CommandResult.newBuilder().setRecord(record).setRejection(rejection).build();
  }
}
