package dev.mover.protocol.transfer;

import dev.mover.protocol.ForkPoint;
import dev.mover.protocol.RestoreProgress;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The replicas that the voters have restored for a fork. Each has one version of the source, but
 * those of a volume that is being written have different ones. The fork gets the latest, which the
 * other members copy from their peer. That replica does not change, so one pass suffices.
 *
 * @param members the result of each voter that holds a checked, durable replica, by node id
 */
public record ForkReplicas(Map<String, RestoreProgress> members, int voterCount) {
  /** Returns the member with the highest version. */
  public String findLatestMember() {
    return Collections.max(
            members.entrySet(),
            Map.Entry.comparingByValue(Comparator.comparingLong(RestoreProgress::getVersion)))
        .getKey();
  }

  public ForkPoint getLatestPoint() {
    return createPoint(Objects.requireNonNull(members.get(findLatestMember())));
  }

  /** Returns the members whose replica is not at {@link #getLatestPoint}. */
  public List<String> listOtherMembers() {
    ForkPoint latest = getLatestPoint();
    return members.entrySet().stream()
        .filter(member -> !createPoint(member.getValue()).equals(latest))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns whether a majority has {@link #getLatestPoint}. */
  public boolean canFinish() {
    return (members.size() - listOtherMembers().size()) * 2 > voterCount;
  }

  private static ForkPoint createPoint(RestoreProgress replica) {
    return ForkPoint.newBuilder()
        .setVersion(replica.getVersion())
        .setDigest(replica.getDigest())
        .setVolumeSizeBytes(replica.getVolumeSizeBytes())
        .build();
  }
}
