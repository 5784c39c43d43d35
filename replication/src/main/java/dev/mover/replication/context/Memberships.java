package dev.mover.replication.context;

import dev.mover.protocol.NodeAddress;
import dev.mover.replication.proto.Member;
import dev.mover.replication.proto.Membership;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Queries on memberships. Members are compared by disk id. */
public final class Memberships {
  private Memberships() {}

  /** Returns the voters, then the learners. */
  public static Stream<Member> streamMembers(Membership membership) {
    return Stream.concat(
        membership.getVotersList().stream(), membership.getLearnersList().stream());
  }

  public static Optional<Member> findMember(Membership membership, String diskId) {
    return streamMembers(membership)
        .filter(member -> member.getDiskId().equals(diskId))
        .findFirst();
  }

  /** Returns the members of a node: two while a new disk replaces its old one. */
  public static List<Member> findByNodeId(Membership membership, String nodeId) {
    return streamMembers(membership).filter(member -> member.getNodeId().equals(nodeId)).toList();
  }

  public static boolean isVoter(Membership membership, String diskId) {
    return membership.getVotersList().stream()
        .anyMatch(member -> member.getDiskId().equals(diskId));
  }

  public static boolean isSoleVoter(Membership membership, String diskId) {
    return membership.getVotersCount() == 1 && isVoter(membership, diskId);
  }

  public static Member createMember(NodeAddress node, String diskId) {
    return Member.newBuilder()
        .setNodeId(node.getNodeId())
        .setAddress(node.getAddress())
        .setDiskId(diskId)
        .build();
  }

  public static NodeAddress toNodeAddress(Member member) {
    return NodeAddress.newBuilder()
        .setNodeId(member.getNodeId())
        .setAddress(member.getAddress())
        .build();
  }
}
