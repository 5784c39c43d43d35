package dev.mover.storage.state;

import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.namespace.Copies;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The holds of this process on copies that may have lost a Seal. They stand in for HoldClients
 * where the log does not accept it, as below feature level 3. Thread-safe.
 */
public final class LocalHolds {
  private final Map<CopyId, Long> moveEpochsByCopyId = new ConcurrentHashMap<>();

  /** A {@code moveEpoch} of 0 ends the hold. */
  public void setHold(CopyId id, long moveEpoch) {
    if (moveEpoch == 0) {
      moveEpochsByCopyId.remove(id);
    } else {
      moveEpochsByCopyId.put(id, moveEpoch);
    }
  }

  public boolean hasHold(CopyId id) {
    return !moveEpochsByCopyId.isEmpty() && moveEpochsByCopyId.containsKey(id);
  }

  /** Returns {@code record} as if the log had its hold. */
  public CopyRecord applyHold(CopyRecord record) {
    Long moveEpoch = moveEpochsByCopyId.isEmpty() ? null : moveEpochsByCopyId.get(record.getId());
    return moveEpoch == null || !Copies.isCurrent(record)
        ? record
        : record.toBuilder().setUnconfirmedMoveEpoch(moveEpoch).build();
  }
}
