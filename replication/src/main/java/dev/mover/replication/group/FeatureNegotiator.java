package dev.mover.replication.group;

import dev.mover.protocol.FeatureLevel;
import dev.mover.replication.context.MemberContext;
import dev.mover.replication.context.Memberships;
import dev.mover.replication.proto.Membership;
import dev.mover.replication.proto.ProbeResponse;
import dev.mover.replication.recovery.Prober;
import java.io.IOException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Raises the group's {@link FeatureLevel} on this member's disk, once every member has reported
 * that it supports the level or one member has already raised it. The level is never lowered, so a
 * member that is down later does not disable a feature.
 *
 * <p>A disk below {@link FeatureLevel#MINIMUM} rises to it without waiting for absent members. The
 * transport excludes one that returns with an unsupported version.
 */
final class FeatureNegotiator {
  private static final Logger LOG = LoggerFactory.getLogger(FeatureNegotiator.class);

  private final MemberContext context;
  private final Prober prober;

  FeatureNegotiator(MemberContext context, Prober prober) {
    this.context = context;
    this.prober = prober;
  }

  /**
   * @throws IOException if the level is below the minimum and a running member does not support
   *     that. The stored level is then unchanged
   */
  void raiseLevelIfSupported() throws IOException {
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
    int negotiatedLevel =
        replies.stream()
            .map(reply -> Math.min(reply.getFeatureLevel(), FeatureLevel.CURRENT))
            .reduce(commonLevel, Math::max);
    if (Math.max(negotiatedLevel, context.getFeatureLevel()) < FeatureLevel.MINIMUM) {
      checkSupported(replies);
    }
    int level = Math.max(negotiatedLevel, FeatureLevel.MINIMUM);
    if (level > context.getFeatureLevel()
        && membership.equals(context.store().getLatestMembership())) {
      context.store().updateState(state -> state.setFeatureLevel(level));
      context.flushLog();
      LOG.info("The group of {} uses feature level {}", context.options().groupName(), level);
    }
  }

  private static void checkSupported(List<ProbeResponse> replies) throws IOException {
    for (ProbeResponse reply : replies) {
      if (reply.getSupportedFeatureLevel() < FeatureLevel.MINIMUM) {
        throw new IOException(
            FeatureLevel.describeUnsupportedPeer(
                "node " + reply.getMember().getNodeId(), reply.getSupportedFeatureLevel()));
      }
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
