package dev.mover.protocol.transfer;

import dev.mover.protocol.transfer.TransferFailure.Kind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * Repeats a {@link BulkCopyAttempt} with each member of the source as the primary until one
 * succeeds. Not thread-safe.
 *
 * <p>Corruption ends the move only if every primary showed it twice. The first attempts make the
 * members find their damage. In the second, a member that has yet to repair it fails transiently.
 */
public final class BulkCopyProcedure {
  private final List<String> senders;
  private final List<TransferFailure> failures = new ArrayList<>();
  private Optional<BulkCopyOutcome> outcome = Optional.empty();

  /** {@code senders} are in order of preference. */
  public BulkCopyProcedure(List<String> senders) {
    this(senders, "");
  }

  /**
   * Starts with the {@code previousPrimary} of this move, if it is among {@code senders}. Each
   * member merges its own packs, so those of another would be copied in full.
   */
  public BulkCopyProcedure(List<String> senders, String previousPrimary) {
    this.senders = new ArrayList<>(senders);
    if (this.senders.remove(previousPrimary)) {
      this.senders.addFirst(previousPrimary);
    }
    if (senders.isEmpty()) {
      failCopy(Kind.TRANSIENT, "the source's members are unknown");
    }
  }

  /** Returns empty if another attempt is due. */
  public Optional<BulkCopyOutcome> findOutcome() {
    return outcome;
  }

  /** Returns the senders of the next attempt. The first is its primary. */
  public List<String> getSenders() {
    return List.copyOf(senders);
  }

  public void acceptAttempt(BulkCopyOutcome attempt) {
    if (!(attempt instanceof BulkCopyOutcome.Failed(TransferFailure failure))
        || failure.kind() == Kind.PERMANENT) {
      outcome = Optional.of(attempt);
      return;
    }
    failures.add(failure);
    Collections.rotate(senders, -1);
    boolean isAlwaysCorrupt =
        failures.stream().allMatch(each -> each.kind() == Kind.CORRUPT_SOURCE);
    if (failures.size() >= senders.size() * (isAlwaysCorrupt ? 2 : 1)) {
      failCopy(
          isAlwaysCorrupt ? Kind.PERMANENT : Kind.TRANSIENT,
          failures.stream()
              .map(TransferFailure::message)
              .distinct()
              .collect(Collectors.joining("; ")));
    }
  }

  private void failCopy(Kind kind, String message) {
    outcome = Optional.of(new BulkCopyOutcome.Failed(new TransferFailure(kind, message)));
  }
}
