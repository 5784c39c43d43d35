package dev.mover.protocol.plan;

import dev.mover.protocol.DrainRecord;
import dev.mover.protocol.MoveRecord;
import dev.mover.protocol.NamespaceStatus;
import java.util.List;
import java.util.Optional;

/**
 * The namespaces, with the work that will copy data into them.
 *
 * @param drains the latest drain of each namespace
 */
public record ClusterWork(
    List<NamespaceStatus> namespaces,
    List<DrainRecord> drains,
    List<MoveRecord> unfinishedMoves,
    long nowMillis) {
  public Optional<NamespaceStatus> findNamespace(String name) {
    return namespaces.stream()
        .filter(status -> status.getRecord().getName().equals(name))
        .findAny();
  }

  List<NamespaceStatus> listDestinations(DrainRecord drain) {
    return DrainScheduler.listPermitted(
        namespaces, drain.getNamespace(), drain.getDestinationsList());
  }
}
