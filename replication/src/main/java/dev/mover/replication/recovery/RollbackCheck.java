package dev.mover.replication.recovery;

import com.google.common.base.Stopwatch;
import dev.mover.protocol.GroupPosition;
import dev.mover.replication.GroupWitness;
import dev.mover.replication.History;
import dev.mover.replication.context.MemberContext;
import dev.mover.replication.context.Memberships;
import dev.mover.replication.proto.LogPosition;
import dev.mover.replication.proto.MemberState;
import dev.mover.replication.proto.ProbeResponse;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares the logs of all voters with the last committed entry that a {@link GroupWitness} has
 * seen. A majority stored that entry, so if no voter's log reaches it, several disks have lost it.
 *
 * <p>Only a starting member checks, so a witness never stops a running group. The witnessed
 * position is read once and the voters are asked repeatedly, so an outdated reply only delays.
 */
final class RollbackCheck {
  /** How long a member waits for its witnesses if another voter is running. */
  private static final Duration WITNESS_TIMEOUT = Duration.ofMillis(1500);

  /** A namespace must elect a leader even if it never reaches the directory. */
  private static final Duration COLD_START_TIMEOUT = Duration.ofSeconds(30);

  private final MemberContext context;
  private final LogPosition checkpoint;
  private final GroupWitness witness;
  private final Stopwatch sinceStart = Stopwatch.createStarted();
  private @Nullable List<GroupPosition> positions;

  RollbackCheck(MemberContext context, LogPosition checkpoint, GroupWitness witness) {
    this.checkpoint = checkpoint;
    this.context = context;
    this.witness = witness;
  }

  /** Returns false while the member must wait for its witnesses. */
  boolean tryReadWitness(Collection<ProbeResponse> replies) {
    if (positions == null) {
      GroupWitness.Observation observation = witness.getObservation(context.getGroupId());
      Duration timeout =
          replies.stream().anyMatch(RollbackCheck::isRunningVoter)
              ? WITNESS_TIMEOUT
              : COLD_START_TIMEOUT;
      if (observation.isComplete()
          || findLastPosition(replies).getIndex() == 0
          || sinceStart.elapsed().compareTo(timeout) >= 0) {
        positions = observation.positions();
      }
    }
    return positions != null;
  }

  /** Returns whether a witness has seen a group that was rebuilt from this one. */
  boolean isSuperseded() {
    return streamPositions()
        .anyMatch(position -> position.getFormerGroupIdsList().contains(context.getGroupId()));
  }

  /** Returns the highest term that the witnesses report now, or 0. Thread-safe. */
  int getWitnessedTerm() {
    return findWitnessedPosition(witness.getObservation(context.getGroupId()).positions().stream())
        .getTerm();
  }

  /**
   * Describes the loss that the replies of all other voters show, unless it has been accepted.
   *
   * @param remedy tells the operator how to accept it
   */
  Optional<String> findLoss(Collection<ProbeResponse> replies, String remedy) {
    LogPosition witnessed = findWitnessedPosition(streamPositions());
    LogPosition last = findLastPosition(replies);
    MemberState state =
        RecoveryBarrier.adoptTerms(context.store().getState().toBuilder(), replies).build();
    if (RecoveryBarrier.LOG_ORDER.compare(last, witnessed) >= 0
        || History.fromState(state, state.getTerm()).startedAfter(witnessed.getTerm())) {
      return Optional.empty();
    }
    return Optional.of(
        ("%s committed entry %d in term %d, but its members' logs end at entry %d of term %d:"
                + " their disks were rolled back, erased or damaged. Restore the latest disks, or"
                + " %s")
            .formatted(
                context.options().groupName(),
                witnessed.getIndex(),
                witnessed.getTerm(),
                last.getIndex(),
                last.getTerm(),
                remedy));
  }

  private LogPosition findWitnessedPosition(Stream<GroupPosition> candidates) {
    return candidates
        .filter(position -> position.getGroupId().equals(context.getGroupId()))
        .map(
            position ->
                LogPosition.newBuilder()
                    .setTerm(position.getTerm())
                    .setIndex(position.getIndex())
                    .build())
        .max(RecoveryBarrier.LOG_ORDER)
        .orElse(LogPosition.getDefaultInstance());
  }

  private Stream<GroupPosition> streamPositions() {
    return (positions == null
            ? witness.getObservation(context.getGroupId()).positions()
            : positions)
        .stream();
  }

  LogPosition findLastPosition(Collection<ProbeResponse> replies) {
    return Stream.concat(
            Stream.of(context.store().getLastPosition(), checkpoint),
            replies.stream().map(Prober::findLastPosition))
        .max(RecoveryBarrier.LOG_ORDER)
        .orElseThrow();
  }

  private static boolean isRunningVoter(ProbeResponse reply) {
    return !reply.getRecovering()
        && Memberships.isVoter(reply.getLatestMembership(), reply.getMember().getDiskId());
  }
}
