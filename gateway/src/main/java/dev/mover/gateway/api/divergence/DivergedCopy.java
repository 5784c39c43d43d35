package dev.mover.gateway.api.divergence;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import dev.mover.gateway.http.HttpError;
import dev.mover.protocol.CommandResult;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyIds;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.DivergedEntry;
import dev.mover.protocol.ExportSelection;
import dev.mover.protocol.InspectRequest;
import dev.mover.protocol.InspectResponse;
import dev.mover.protocol.MoveRecord;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.ReplicaReport;
import dev.mover.protocol.namespace.Copies;
import dev.mover.protocol.namespace.ReclaimRules;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.RpcMethod;
import dev.mover.rpc.client.GroupClient;
import dev.mover.rpc.client.RpcCall;
import dev.mover.rpc.service.NamespaceLocator;
import dev.mover.rpc.service.StorageMethods;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The old copy of a DIVERGED move, as one inspection of all its replicas found it. */
record DivergedCopy(MoveRecord move, InspectResponse inspection, NamespaceLocator namespaces) {
  /** For calls that read whole replicas. Keepalives detect a failed node sooner. */
  private static final Duration BULK_TIMEOUT = Duration.ofHours(12);

  private static final int FINGERPRINT_LENGTH = 16;

  /** A sweep stores the failure reason as "... its sealed digest: NODE (DETAIL), NODE (DETAIL)". */
  private static final Pattern REASON_NODE_ID =
      Pattern.compile("(?:its sealed digest: |\\), )(\\S+) \\(");

  static DivergedCopy inspectSource(MoveRecord move, NamespaceLocator namespaces)
      throws IOException {
    InspectResponse inspection =
        inspectCopy(
            namespaces.getClient(move.getSource().getNamespace()),
            Copies.createId(move.getResourceId(), move.getSource().getEpoch()),
            InspectRequest.Depth.DIGEST);
    return new DivergedCopy(move, inspection, namespaces);
  }

  static InspectResponse inspectCopy(GroupClient namespace, CopyId id, InspectRequest.Depth depth)
      throws IOException {
    // Allows more time for an election than a bulk call does.
    namespace.call(
        StorageMethods.GET_COPIES, CopyIds.newBuilder().addIds(id).build(), Duration.ofSeconds(15));
    InspectRequest request = InspectRequest.newBuilder().setCopy(id).setDepth(depth).build();
    return namespace.callBulkMethod(StorageMethods.INSPECT, request);
  }

  CopyId getId() {
    return inspection.getRecord().getId();
  }

  List<ReplicaReport> getReports() {
    return inspection.getReportsList().stream()
        .sorted(Comparator.comparing(ReplicaReport::getNodeId))
        .toList();
  }

  /**
   * Returns the reports that made the copy DIVERGED and whose files no member has now, because the
   * node was removed or its disk was replaced.
   */
  List<ReplicaReport> listAbsentMismatches() {
    Set<String> storingNodeIds =
        getReports().stream()
            .filter(
                report ->
                    hasFiles(report)
                        || report.getCondition() == ReplicaReport.Condition.UNREACHABLE)
            .map(ReplicaReport::getNodeId)
            .collect(Collectors.toSet());
    return listMismatches().stream()
        .filter(mismatch -> mismatch.getCondition() != ReplicaReport.Condition.UNREACHABLE)
        .filter(mismatch -> !storingNodeIds.contains(mismatch.getNodeId()))
        .toList();
  }

  /**
   * The record omits a replica that was kept after Reclaim once no member reports it. Then only the
   * move's failure reason, or the last Resolve, names its node.
   */
  private List<ReplicaReport> listMismatches() {
    CopyRecord record = inspection.getRecord();
    List<ReplicaReport> mismatches = new ArrayList<>(record.getMismatchesList());
    for (ReplicaReport resolved : ReclaimRules.listUnconfirmedUnlinks(record, getReports())) {
      mismatches.add(
          resolved.toBuilder()
              .setDetail(
                  "its node has left since the last 'move resolve', and may have kept a later modification")
              .build());
    }
    if (record.getState() != CopyState.DIVERGED || record.getResolvedReportsCount() > 0) {
      return mismatches;
    }
    for (Matcher matcher = REASON_NODE_ID.matcher(move.getFailureReason()); matcher.find(); ) {
      String nodeId = matcher.group(1);
      if (mismatches.stream().noneMatch(mismatch -> mismatch.getNodeId().equals(nodeId))) {
        mismatches.add(
            ReplicaReport.newBuilder()
                .setNodeId(nodeId)
                .setCondition(ReplicaReport.Condition.MODIFIED)
                .setPath("copies/" + Copies.formatId(getId()))
                .setDetail(move.getFailureReason())
                .build());
      }
    }
    return mismatches;
  }

  /** Identifies the copy, its members, and every file of every replica. */
  String computeFingerprint() {
    Hasher hasher = Hashing.sha256().newHasher().putString(Copies.formatId(getId()), UTF_8);
    for (ReplicaReport report : getReports()) {
      hasher
          .putString("\0" + report.getNodeId() + "\0", UTF_8)
          .putBoolean(report.getCondition() == ReplicaReport.Condition.UNREACHABLE)
          .putBytes(report.getFingerprint().toByteArray());
    }
    return hasher.hash().toString().substring(0, FINGERPRINT_LENGTH);
  }

  boolean matchesSeal(ReplicaReport report) {
    return report.getCondition() == ReplicaReport.Condition.INTACT
        && report.getVersion() == inspection.getRecord().getVersion()
        && report.getDigest().equals(inspection.getRecord().getDigest());
  }

  static boolean hasFiles(ReplicaReport report) {
    return !report.getFingerprint().isEmpty();
  }

  void listEntries(ReplicaReport replica, Consumer<DivergedEntry> consumer) throws IOException {
    try (RpcCall<Empty> call = openCall(replica, StorageMethods.LIST_DIVERGED, getId())) {
      InputStream body = new BufferedInputStream(call.getResponseBody());
      for (DivergedEntry entry; (entry = DivergedEntry.parseDelimitedFrom(body)) != null; ) {
        consumer.accept(entry);
      }
    } catch (InvalidProtocolBufferException e) {
      throw e.unwrapIOException();
    }
  }

  /** Returns a call whose response body is the replica's export. The caller closes it. */
  RpcCall<Empty> openExport(ReplicaReport replica) throws IOException {
    return openCall(replica, StorageMethods.EXPORT_DIVERGED, getId());
  }

  RpcCall<Empty> openExport(ReplicaReport replica, ByteString selection) throws IOException {
    return openCall(
        replica,
        StorageMethods.EXPORT_DIVERGED_SELECTION,
        ExportSelection.newBuilder().setCopy(getId()).setSelection(selection).build());
  }

  /** Deletes and unlinks the copy, unless a replica has changed since the inspection. */
  void deleteIfUnchanged() throws IOException {
    NamespaceCommand command =
        NamespaceCommand.newBuilder()
            .setCopy(getId())
            .setResolve(NamespaceCommand.Resolve.newBuilder().addAllExpectedReports(getReports()))
            .build();
    CommandResult result = getSourceClient().callBulkMethod(StorageMethods.EXECUTE, command);
    if (!result.getRejection().isEmpty() || !unlinkReplicas()) {
      throw HttpError.refused(
          "a replica changed or became unreachable during the operation, so it is kept; run 'move diff' again");
    }
  }

  /** Returns whether every member has unlinked its replica. Each checks its files first. */
  private boolean unlinkReplicas() throws IOException {
    InspectRequest request = InspectRequest.newBuilder().setCopy(getId()).build();
    return ReclaimRules.isUnlinked(
        getSourceClient().callBulkMethod(StorageMethods.INSPECT, request).getReportsList());
  }

  private GroupClient getSourceClient() {
    return namespaces.getClient(move.getSource().getNamespace());
  }

  private <Q extends MessageLite> RpcCall<Empty> openCall(
      ReplicaReport replica, RpcMethod<Q, Empty> method, Q request) throws IOException {
    NodeAddress member =
        namespaces.getMembers(move.getSource().getNamespace()).stream()
            .filter(node -> node.getNodeId().equals(replica.getNodeId()))
            .findAny()
            .orElseThrow(
                () ->
                    HttpError.unavailable(
                        "the address of node " + replica.getNodeId() + " is not known yet"));
    RpcCall<Empty> call =
        getSourceClient().getRpcClient().open(member.getAddress(), method, request, BULK_TIMEOUT);
    try {
      call.awaitResponse();
      return call;
    } catch (RpcException e) {
      call.close();
      throw e;
    }
  }
}
