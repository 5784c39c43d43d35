package dev.mover.replication;

import dev.mover.protocol.GroupPosition;
import java.util.List;
import java.util.function.Supplier;

/** What nodes outside a group have seen it commit. Only a starting or forced member asks. */
@FunctionalInterface
public interface GroupWitness {
  /** For a group that nothing observes. */
  GroupWitness NONE = _ -> new Observation(List.of(), true);

  /**
   * The positions that the witnesses have reported.
   *
   * @param positions may include those of other groups
   * @param isComplete false while the witnesses have yet to answer
   */
  record Observation(List<GroupPosition> positions, boolean isComplete) {}

  /** Returns what is known so far, without blocking. */
  Observation getObservation(String groupId);

  /** Called once, with the source of the local member's last committed entry. */
  default void observePosition(Supplier<GroupPosition> position) {}

  /** Ends the exchange with other nodes, and all writes to the data directory. */
  default void stopObserving() {}
}
