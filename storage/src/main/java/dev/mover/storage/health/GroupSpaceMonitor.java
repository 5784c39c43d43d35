package dev.mover.storage.health;

import com.google.protobuf.Empty;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.StorageReport;
import dev.mover.replication.LogStatus;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.service.StorageMethods;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.replica.DiskSpace;
import dev.mover.storage.replica.GroupSpace;
import dev.mover.storage.replica.SpacePriority;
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
public final class GroupSpaceMonitor {
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);

  private final NamespaceGroup group;
  private final DiskSpace diskSpace;
  private final GroupSpace groupSpace;

  public GroupSpaceMonitor(NamespaceGroup group, DiskSpace diskSpace) {
    this.group = group;
    this.diskSpace = diskSpace;
    groupSpace = diskSpace.getGroupSpace();
  }

  /** A follower with critical space also checks, to learn whether the others can commit alone. */
  public void checkVoters() throws IOException {
    LogStatus status = group.getStatus();
    if (!status.leader() && diskSpace.hasSpace(SpacePriority.REPLICATION)) {
      groupSpace.setLevel(GroupSpace.Level.AMPLE);
      groupSpace.resetFollowerSpace();
      return;
    }
    long releasedBytes = groupSpace.getTotalReleasedBytes();
    List<StorageReport> reports = fetchVoterReports(status);
    recordFollowerSpace(reports, status, releasedBytes);
    List<StorageReport> reportsWithSpace = selectWithSpace(reports, 0);
    boolean isFull = diskSpace.getFreeBytes() == 0;
    boolean hasMajorityWithSpace = isMajority(reportsWithSpace.size() + (isFull ? 0 : 1), status);
    if (hasMajorityWithSpace || (!isFull && reportsWithSpace.size() == reports.size())) {
      groupSpace.setLevel(GroupSpace.Level.AMPLE);
    } else {
      long appendingCount =
          reports.stream()
              .filter(report -> report.getLeader() || report.getAcceptsEntries())
              .count();
      groupSpace.setLevel(
          isMajority((int) appendingCount, status)
              ? GroupSpace.Level.FULL
              : GroupSpace.Level.BLOCKED);
    }
    if (status.leader() && isFull && hasMajorityWithSpace) {
      transferLeadership(reportsWithSpace);
    }
  }

  private void recordFollowerSpace(
      List<StorageReport> reports, LogStatus status, long releasedBytes) {
    int requiredCount = status.voterIds().size() / 2;
    if (requiredCount == 0 || reports.size() < requiredCount) {
      groupSpace.clearFollowerSpace();
      return;
    }
    long[] freeBytes = reports.stream().mapToLong(StorageReport::getFreeBytes).sorted().toArray();
    groupSpace.setFollowerSpace(freeBytes[freeBytes.length - requiredCount], releasedBytes);
  }

  /**
   * Hands over if the followers are a majority with space for a write of {@code sizeBytes}, for
   * which this member has none. Returns whether it did.
   */
  public boolean handOverForWrite(long sizeBytes) throws IOException {
    LogStatus status = group.getStatus();
    List<StorageReport> reportsWithSpace =
        selectWithSpace(fetchVoterReports(status), Math.max(sizeBytes, diskSpace.getFreeBytes()));
    if (!isMajority(reportsWithSpace.size(), status)) {
      return false;
    }
    transferLeadership(reportsWithSpace);
    return true;
  }

  /** Returns whether so many followers report too little space that no majority remains. */
  public boolean isTooLargeForFollowers(long sizeBytes) {
    LogStatus status = group.getStatus();
    List<StorageReport> reports = fetchVoterReports(status);
    int fullCount = reports.size() - selectWithSpace(reports, sizeBytes).size();
    return !isMajority(status.voterIds().size() - fullCount, status);
  }

  private static boolean isMajority(int voterCount, LogStatus status) {
    return voterCount * 2 > status.voterIds().size();
  }

  private static List<StorageReport> selectWithSpace(List<StorageReport> reports, long sizeBytes) {
    return reports.stream().filter(report -> report.getFreeBytes() > sizeBytes).toList();
  }

  private void transferLeadership(List<StorageReport> candidates) throws IOException {
    StorageReport successor =
        Collections.max(candidates, Comparator.comparingLong(StorageReport::getFreeBytes));
    group.getLog().transferLeadership(successor.getNodeId());
  }

  /** Returns the reports of the other voters that respond. */
  private List<StorageReport> fetchVoterReports(LogStatus status) {
    List<NodeAddress> voters =
        group.getPeers().stream()
            .filter(peer -> status.voterIds().contains(peer.getNodeId()))
            .toList();
    return NamespaceGroup.startCalls(voters, this::fetchReport).stream()
        .flatMap(call -> call.join().stream())
        .toList();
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
