package dev.mover.coordinator;

import dev.mover.protocol.TransferRoundRequest;
import dev.mover.protocol.plan.Reply;
import dev.mover.protocol.plan.Step;
import java.time.Duration;

/** What a drain adds to each of its moves. The move's threads call it without holding a lock. */
interface MoveObserver {
  /** For a move that belongs to no running drain. */
  MoveObserver NONE =
      new MoveObserver() {
        @Override
        public TransferRoundRequest getBandwidth() {
          return TransferRoundRequest.getDefaultInstance();
        }

        @Override
        public void recordStep(String moveId, Step step, Reply reply, Duration latency) {}
      };

  /** Returns the bandwidth fields of a TransferRound request. */
  TransferRoundRequest getBandwidth();

  void recordStep(String moveId, Step step, Reply reply, Duration latency);
}
