package dev.mover.protocol.plan;

import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.ResourceRecord;
import java.time.Instant;
import java.util.Optional;

/**
 * Decides what keeps an old copy, as far as that needs no file's content. The sweep, its dry run
 * and a drain's status all use this decision.
 */
record ReclaimPreconditions(SweepPolicy policy, ClusterHealth health, long nowMillis) {
  /** {@code copy} is the record of an old copy of {@code resource} in {@code namespace}. */
  Optional<Blocker> findBlocker(ResourceRecord resource, String namespace, CopyRecord copy) {
    return findRetention(copy).or(() -> findHealthBlocker(resource, namespace));
  }

  /** Returns what keeps the old copies of {@code resource} once their retention has passed. */
  Optional<Blocker> findHealthBlocker(ResourceRecord resource, String namespace) {
    Optional<Blocker> sourceBlocker = health.findMissingReport(namespace);
    if (sourceBlocker.isPresent() || resource.getState() == ResourceRecord.State.PURGED) {
      return sourceBlocker;
    }
    String current = resource.getRoute().getNamespace();
    return health.findMissingReport(current).or(() -> health.findShortage(current));
  }

  long getExpiryMillis(CopyRecord copy) {
    return copy.getRetiredAtMillis() + policy.oldCopyRetention().toMillis();
  }

  /** A retention of zero has always passed, whatever the skew between the two clocks. */
  Optional<Blocker> findRetention(CopyRecord copy) {
    long expiryMillis = getExpiryMillis(copy);
    return copy.getState() != CopyState.RETIRED
            || policy.oldCopyRetention().isZero()
            || nowMillis >= expiryMillis
        ? Optional.empty()
        : Optional.of(
            new Blocker(
                Blocker.Kind.RETENTION,
                "retained until " + Instant.ofEpochMilli(expiryMillis),
                null));
  }
}
