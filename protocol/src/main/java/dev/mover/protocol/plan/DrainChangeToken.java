package dev.mover.protocol.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.NamespaceStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/**
 * Tells, without a listing of the copies, whether a status that needed one may be outdated. A token
 * is "HASH_EXPIRY": a hash of the other inputs, and the time at which the last retention ends. It
 * only schedules the next status, and never justifies a verdict.
 */
public final class DrainChangeToken {
  private static final String SEPARATOR = "_";

  private DrainChangeToken() {}

  /** Returns empty if the status needed no listing, and so can be polled itself. */
  public static Optional<String> createToken(DrainObservation observation, String latestSweepId) {
    if (!(observation.evidence() instanceof DrainEvidence.Listing listing)) {
      return Optional.empty();
    }
    ReclaimPreconditions preconditions =
        new ReclaimPreconditions(
            observation.policy(), ClusterHealth.UNKNOWN, observation.nowMillis());
    long expiryMillis =
        listing.records().values().stream()
            .filter(copy -> preconditions.findRetention(copy).isPresent())
            .mapToLong(preconditions::getExpiryMillis)
            .max()
            .orElse(Long.MAX_VALUE);
    return Optional.of(hashInputs(observation, latestSweepId) + SEPARATOR + expiryMillis);
  }

  /** Ignores the evidence of {@code observation}. A malformed token is outdated. */
  public static boolean isOutdated(
      String token, DrainObservation observation, String latestSweepId) {
    String prefix = hashInputs(observation, latestSweepId) + SEPARATOR;
    try {
      return !token.startsWith(prefix)
          || observation.nowMillis() >= Long.parseLong(token.substring(prefix.length()));
    } catch (NumberFormatException e) {
      return true;
    }
  }

  private static String hashInputs(DrainObservation observation, String latestSweepId) {
    List<Object> inputs = new ArrayList<>();
    inputs.add(latestSweepId);
    inputs.add(observation.drain().getState());
    inputs.add(observation.hasCoordinator());
    inputs.add(observation.policy());
    observation.moves().forEach(move -> inputs.add(move.getId() + move.getState()));
    ClusterHealth health = new ClusterHealth(observation.namespaces());
    for (NamespaceStatus status : observation.namespaces()) {
      NamespaceRecord namespace = status.getRecord();
      inputs.add(health.findMissingReport(namespace.getName()));
      inputs.add(health.findShortage(namespace.getName()));
      inputs.add(namespace.getState());
      if (namespace.getName().equals(observation.drain().getNamespace())) {
        inputs.add(
            List.of(
                namespace.getResourceCount(),
                namespace.getInboundMoveCount(),
                namespace.getCopyCount()));
      }
    }
    return UUID.nameUUIDFromBytes(inputs.toString().getBytes(UTF_8)).toString();
  }
}
