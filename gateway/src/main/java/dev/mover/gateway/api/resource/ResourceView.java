package dev.mover.gateway.api.resource;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.base.Ascii;
import dev.mover.protocol.ReplicaReport;
import dev.mover.protocol.ResourceKind;
import dev.mover.protocol.ResourceRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The JSON form of a repository or volume. Only "show" includes {@code copies}.
 *
 * @param recoveryEpoch the epoch of the latest recovery, or 0. A rebuilt directory knows no earlier
 *     recoveries, and reports the epoch at the time of the rebuild, unless "show" finds that its
 *     copy was not recovered
 */
public record ResourceView(
    String id,
    String name,
    String kind,
    ResourceRecord.State state,
    String namespace,
    long epoch,
    long recoveryEpoch,
    boolean closed,
    boolean readOnly,
    @Nullable Long sizeBytes,
    @Nullable String moveId,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<CopyView> copies) {

  record CopyView(
      String namespace,
      long epoch,
      String state,
      long version,
      long contentVersion,
      @Nullable String historyId,
      List<ReplicaView> replicas) {}

  record ReplicaView(
      String node, String path, ReplicaReport.Condition condition, long sizeBytes, String detail) {
    static ReplicaView from(ReplicaReport report) {
      return new ReplicaView(
          report.getNodeId(),
          report.getPath(),
          report.getCondition(),
          report.getSizeBytes(),
          report.getDetail());
    }
  }

  public static ResourceView from(ResourceRecord resource) {
    return from(resource, resource.getClosed(), resource.getClosedEpoch(), null);
  }

  static ResourceView from(
      ResourceRecord resource,
      boolean closed,
      long recoveryEpoch,
      @Nullable List<CopyView> copies) {
    return new ResourceView(
        resource.getId(),
        resource.getName(),
        formatKind(resource.getSpec().getKind()),
        resource.getState(),
        resource.getRoute().getNamespace(),
        resource.getRoute().getEpoch(),
        recoveryEpoch,
        closed,
        resource.getSpec().getReadOnly(),
        findSizeBytes(resource, copies == null ? List.of() : copies),
        resource.getOpenMoveId().isEmpty() ? null : resource.getOpenMoveId(),
        copies);
  }

  /** The directory does not record a repository's size, so it is null without replica reports. */
  private static @Nullable Long findSizeBytes(ResourceRecord resource, List<CopyView> copies) {
    if (resource.getSpec().getKind() == ResourceKind.VOLUME) {
      return resource.getSpec().getVolumeSizeBytes();
    }
    return copies.stream()
        .filter(copy -> copy.epoch() == resource.getRoute().getEpoch())
        .flatMap(copy -> copy.replicas().stream())
        .map(ReplicaView::sizeBytes)
        .max(Long::compare)
        .orElse(null);
  }

  public static String formatKind(ResourceKind kind) {
    return Ascii.toLowerCase(kind.name());
  }
}
