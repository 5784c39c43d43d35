package dev.mover.protocol.namespace;

import dev.mover.protocol.ChangeRange;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.GetChangesResponse;
import dev.mover.protocol.NamespaceCommand;
import java.util.Optional;

/**
 * The remainder of a move is the source's changes after the destination's version. A Seal may store
 * it, so that its commit need not wait for that of the last Append. The source then keeps it until
 * Retire, and the destination appends it before Activate.
 */
public final class Remainders {
  /** A larger remainder is appended before Seal. */
  public static final int MAX_BYTES = 4 << 20;

  private Remainders() {}

  /** Returns whether a Seal of {@code source} may store the changes after {@code baseVersion}. */
  public static boolean isAllowed(CopyRecord source, long baseVersion) {
    return source.hasMinimumRemainderVersion()
        && baseVersion >= source.getMinimumRemainderVersion();
  }

  public static long getEndVersion(ChangeRange range) {
    return range.getBaseVersion() + range.getChangesCount();
  }

  /** Returns the part of {@code range} after {@code baseVersion}, unless it starts later. */
  public static Optional<ChangeRange> selectChanges(ChangeRange range, long baseVersion) {
    long skipCount = baseVersion - range.getBaseVersion();
    if (skipCount < 0 || skipCount > range.getChangesCount()) {
      return Optional.empty();
    }
    return Optional.of(
        range.toBuilder()
            .setBaseVersion(baseVersion)
            .clearChanges()
            .addAllChanges(range.getChangesList().subList((int) skipCount, range.getChangesCount()))
            .build());
  }

  /** Returns the Append that takes {@code destination} to the end of {@code range}, if any. */
  public static Optional<NamespaceCommand> createAppend(CopyRecord destination, ChangeRange range) {
    return selectChanges(range, destination.getVersion())
        .filter(selected -> Copies.isVerified(destination) && selected.getChangesCount() > 0)
        .map(
            selected ->
                NamespaceCommand.newBuilder()
                    .setCopy(destination.getId())
                    .setAppend(selected)
                    .build());
  }

  /** Returns whether {@code destination} must append changes before {@code activate} applies. */
  public static boolean isLacking(CopyRecord destination, NamespaceCommand.Activate activate) {
    return Copies.isVerified(destination) && destination.getVersion() < activate.getVersion();
  }

  /**
   * Returns the entry that {@code source} must commit before it sends {@code response}. One without
   * a range leads to a Restage, which must not reach the destination of a sealed copy.
   */
  public static Optional<NamespaceCommand> planExpiry(
      CopyRecord source, GetChangesResponse response) {
    if (response.hasRange()
        || response.getDeferred()
        || !isAllowed(source, response.getVersion() - 1)) {
      return Optional.empty();
    }
    NamespaceCommand.Builder command = NamespaceCommand.newBuilder().setCopy(source.getId());
    command.getExpireChangesBuilder().setMoveEpoch(source.getPinEpoch());
    return Optional.of(command.build());
  }
}
