package dev.mover.replication.group;

import dev.mover.protocol.FeatureLevel;
import dev.mover.replication.context.MemberContext;
import dev.mover.replication.context.Memberships;
import dev.mover.replication.proto.Membership;
import dev.mover.replication.proto.ProbeResponse;
import dev.mover.replication.recovery.Prober;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Raises the group's {@link FeatureLevel} on this member's disk, once every member has reported
 * that it supports the level or one member has already raised it. The level is never lowered, so a
 * member that is down later does not disable a feature.
 */
final class FeatureNegotiator {
  private static final Logger LOG = LoggerFactory.getLogger(FeatureNegotiator.class);

  private final MemberContext context;
  private final Prober prober;

  FeatureNegotiator(MemberContext context, Prober prober) {
    this.context = context;
    this.prober = prober;
  }

  void raiseLevelIfSupported() {
    if (context.getFeatureLevel() == FeatureLevel.CURRENT) {
      return;
    }
    Membership membership = context.store().getLatestMembership();
    List<ProbeResponse> replies =
        prober.probeRunningNodes(
            Memberships.streamMembers(membership).map(Memberships::toNodeAddress));
    List<Integer> supportedLevels =
        Memberships.streamMembers(membership)
            .filter(member -> !member.getNodeId().equals(context.getNodeId()))
            .map(member -> findSupportedLevel(replies, member.getNodeId()))
            .toList();
    // An erased, new or lagging disk knows an outdated membership, which may omit an older build.
    boolean knowsAllMembers =
        Memberships.findMember(membership, context.getDiskId()).isPresent()
            && replies.stream()
                .allMatch(reply -> reply.getLatestMembership().getIndex() <= membership.getIndex());
    int commonLevel =
        knowsAllMembers ? FeatureLevel.findCommonLevel(supportedLevels) : FeatureLevel.BASELINE;
    int level =
        replies.stream()
            .map(reply -> Math.min(reply.getFeatureLevel(), FeatureLevel.CURRENT))
            .reduce(commonLevel, Math::max);
    if (level > context.getFeatureLevel()
        && membership.equals(context.store().getLatestMembership())) {
      context.store().updateState(state -> state.setFeatureLevel(level));
      context.flushLog();
      LOG.info("The group of {} uses feature level {}", context.options().groupName(), level);
    }
  }

  private static int findSupportedLevel(List<ProbeResponse> replies, String nodeId) {
    return replies.stream()
        .filter(reply -> reply.getMember().getNodeId().equals(nodeId))
        .map(ProbeResponse::getSupportedFeatureLevel)
        .findFirst()
        .orElse(FeatureLevel.BASELINE);
  }
}
