package dev.mover.replication;

import dev.mover.protocol.NodeAddress;
import java.util.List;
import java.util.Set;

/**
 * What one member knows about its group.
 *
 * @param ready the member has passed the recovery barrier and has caught up since it started
 * @param leader the member is ready and leads {@code term}
 * @param members the voters and learners, each node once
 * @param voterIds the node ids of the voters
 * @param membershipIndex the log index of this membership
 * @param lastIndex includes uncommitted entries
 * @param firstRetainedIndex entries below it will not be applied again here or sent to any member
 * @param incarnationId identifies the group since its formation from empty disks; empty before that
 * @param featureLevel the {@link dev.mover.protocol.FeatureLevel} that every member supports
 * @param voterCount includes an erased disk until its successor votes, unlike {@code voterIds}
 * @param configuredReplicaCount the number of voters that the group should have
 */
public record LogStatus(
    boolean ready,
    boolean leader,
    long term,
    List<NodeAddress> members,
    Set<String> voterIds,
    long membershipIndex,
    long appliedIndex,
    long lastIndex,
    long firstRetainedIndex,
    String incarnationId,
    int featureLevel,
    int voterCount,
    int configuredReplicaCount) {}
