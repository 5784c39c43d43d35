package dev.mover.gateway.api.resource;

import dev.mover.gateway.api.resource.ResourceView.CopyView;
import dev.mover.gateway.api.resource.ResourceView.ReplicaView;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyIds;
import dev.mover.protocol.CopyLocation;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyRecords;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.InspectRequest;
import dev.mover.protocol.InspectResponse;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.Route;
import dev.mover.protocol.namespace.Admission;
import dev.mover.protocol.namespace.Copies;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.client.GroupClient;
import dev.mover.rpc.service.NamespaceLocator;
import dev.mover.rpc.service.StorageMethods;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Describes a resource's copies as their namespaces record them. */
final class CopyInspector {
  private static final Duration RECORD_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration FLUSH_TIMEOUT = Duration.ofSeconds(60);

  private final NamespaceLocator namespaces;

  CopyInspector(NamespaceLocator namespaces) {
    this.namespaces = namespaces;
  }

  /**
   * Leaves out deleted copies. A copy whose namespace does not answer has state UNKNOWN. Later
   * epochs are read first: a source is sealed before its successor is activated, so at most one
   * copy shows as current.
   */
  ResourceView describeResource(ResourceRecord resource, boolean includeReplicas) {
    List<CopyView> copies = new ArrayList<>();
    boolean closed = resource.getClosed();
    boolean isClosedKnown = false;
    ResourceRecord.Builder described = resource.toBuilder();
    long recoveryEpoch = resource.getClosedEpoch();
    for (CopyLocation location : resource.getCopiesList().reversed()) {
      Route route = location.getRoute();
      CopyId id =
          CopyId.newBuilder().setResourceId(resource.getId()).setEpoch(route.getEpoch()).build();
      CopyRecords records;
      InspectResponse response;
      try {
        records =
            namespaces
                .getClient(route.getNamespace())
                .call(
                    StorageMethods.GET_COPIES,
                    CopyIds.newBuilder().addIds(id).build(),
                    RECORD_TIMEOUT);
        response = inspectCopy(id, records.getRecords(0), location, includeReplicas);
      } catch (RpcException e) {
        copies.add(
            new CopyView(route.getNamespace(), route.getEpoch(), "UNKNOWN", 0, 0, null, List.of()));
        continue;
      }
      CopyRecord copy = response.getRecord();
      // Between Seal and Activate no copy is current, and the sealed one has the latest attributes.
      if (!isClosedKnown
          && (Copies.isCurrent(copy)
              || (copy.getState() == CopyState.SEALED && route.equals(resource.getRoute())))) {
        isClosedKnown = true;
        closed = copy.getAttributes().getClosed();
        described.setSpec(copy.getSpec());
      }
      if (hasFiles(copy)) {
        // A rebuild sets the directory's value whether or not the copy was recovered.
        if (route.getEpoch() == recoveryEpoch && !copy.getRecovered()) {
          recoveryEpoch = 0;
        }
        List<ReplicaView> replicas =
            response.getReportsList().stream().map(ReplicaView::from).toList();
        copies.add(
            new CopyView(
                route.getNamespace(),
                route.getEpoch(),
                copy.getState().name(),
                copy.getVersion(),
                getContentVersion(copy),
                records.hasHistoryId() ? Long.toHexString(records.getHistoryId()) : null,
                replicas));
      }
    }
    return ResourceView.from(described.build(), closed, recoveryEpoch, copies.reversed());
  }

  /** An attach and a new session each raise the version by 1. */
  private static long getContentVersion(CopyRecord copy) {
    return copy.getVersion() - Admission.countFenceChanges(copy.getAttributes());
  }

  private InspectResponse inspectCopy(
      CopyId id, CopyRecord copy, CopyLocation location, boolean includeReplicas)
      throws RpcException {
    GroupClient namespace = namespaces.getClient(location.getRoute().getNamespace());
    // Only an inspection shows a replica that its member has kept of a DELETED copy.
    return (hasFiles(copy) ? includeReplicas : location.getRole() == CopyLocation.Role.DIVERGED)
        ? namespace.call(
            StorageMethods.INSPECT, InspectRequest.newBuilder().setCopy(id).build(), FLUSH_TIMEOUT)
        : InspectResponse.newBuilder().setRecord(copy).build();
  }

  private static boolean hasFiles(CopyRecord copy) {
    return copy.getState() != CopyState.ABSENT && copy.getState() != CopyState.DELETED;
  }
}
