package dev.mover.storage;

import com.google.protobuf.Empty;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.StorageReport;
import dev.mover.replication.LogStatus;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.service.StorageMethods;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.replica.DiskSpace;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Keeps a namespace writable exactly while a majority has disk space. A full leader hands over to
 * such a majority. Without one, the leader refuses content: an entry that the followers withhold
 * would also block the moves and deletions that free their space.
 */
final class GroupSpaceMonitor {
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);

  private final NamespaceGroup group;
  private final DiskSpace diskSpace;

  GroupSpaceMonitor(NamespaceGroup group, DiskSpace diskSpace) {
    this.group = group;
    this.diskSpace = diskSpace;
  }

  void checkVoters() throws IOException {
    LogStatus status = group.getStatus();
    if (!status.leader()) {
      diskSpace.setMajorityFull(false);
      return;
    }
    List<NodeAddress> followers =
        group.getPeers().stream()
            .filter(peer -> status.voterIds().contains(peer.getNodeId()))
            .toList();
    List<StorageReport> reports =
        NamespaceGroup.startCalls(followers, this::fetchReport).stream()
            .flatMap(call -> call.join().stream())
            .toList();
    List<StorageReport> reportsWithSpace =
        reports.stream().filter(report -> report.getFreeBytes() > 0).toList();
    boolean isLeaderFull = diskSpace.getFreeBytes() == 0;
    boolean hasMajorityWithSpace =
        (reportsWithSpace.size() + (isLeaderFull ? 0 : 1)) * 2 > status.voterIds().size();
    diskSpace.setMajorityFull(!hasMajorityWithSpace && reportsWithSpace.size() < reports.size());
    if (isLeaderFull && hasMajorityWithSpace) {
      group
          .getLog()
          .transferLeadership(
              Collections.max(
                      reportsWithSpace, Comparator.comparingLong(StorageReport::getFreeBytes))
                  .getNodeId());
    }
  }

  private Optional<StorageReport> fetchReport(NodeAddress member) {
    try {
      return Optional.of(
          group
              .getClient()
              .call(
                  member.getAddress(),
                  StorageMethods.GET_STATUS,
                  Empty.getDefaultInstance(),
                  STATUS_TIMEOUT));
    } catch (RpcException e) {
      return Optional.empty();
    }
  }
}
