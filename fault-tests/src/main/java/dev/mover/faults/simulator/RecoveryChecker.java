package dev.mover.faults.simulator;

import static dev.mover.faults.simulator.InvariantViolation.checkInvariant;

import dev.mover.protocol.Change;
import dev.mover.protocol.CopyLocation;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.DirectoryResult;
import dev.mover.protocol.MoveRecord;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.Route;
import dev.mover.protocol.WriteRequest;
import dev.mover.protocol.directory.Resources;
import dev.mover.protocol.namespace.Admission;
import dev.mover.protocol.namespace.Copies;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The invariants that hold although groups lose committed entries. They compare only what the
 * groups still have: a write may vanish with its own log entry, but not because another group has
 * lost one.
 */
final class RecoveryChecker implements Checker {
  private record Copy(Route route, CopyRecord record, List<Change> changes) {
    boolean hasActivatedData() {
      return Copies.wasActivated(record) && record.getState() != CopyState.DELETED;
    }
  }

  private final Supplier<SimulatedCluster> cluster;
  private final Set<String> purgedResourceIds = new HashSet<>();

  RecoveryChecker(Supplier<SimulatedCluster> cluster) {
    this.cluster = cluster;
  }

  @Override
  public void recordRequest(WriteRequest request) {}

  @Override
  public long getCommittedVersion(String resourceId) {
    return 0;
  }

  @Override
  public void checkEntry(NamespaceCommand command, CopyRecord record, CopyFiles files) {
    List<Copy> copies = listCopies(record.getId().getResourceId());
    long epoch = record.getId().getEpoch();
    if (command.hasPurge()) {
      purgedResourceIds.add(record.getId().getResourceId());
    }
    for (Copy other : copies) {
      long otherEpoch = other.route().getEpoch();
      checkInvariant(
          !command.hasWrite() || otherEpoch <= epoch || !other.hasActivatedData(),
          "a copy accepted a write although a later one was activated",
          other.record());
      checkInvariant(
          !command.hasActivate()
              || otherEpoch >= epoch
              || !Copies.isCurrent(other.record())
              || isPrefix(other.changes(), files.getChanges()),
          "an activated copy lacks a write of an earlier current one",
          other.record());
      checkInvariant(
          !command.hasDiscard()
              || other.record().getState() != CopyState.SEALED
              || !Copies.isSealedFor(other.record(), epoch)
              || !other.record().getSuccessor().equals(findRoute(copies, record))
              || purgedResourceIds.contains(record.getId().getResourceId())
              || copies.stream().anyMatch(later -> later.route().getEpoch() > epoch),
          "the successor of a sealed copy was discarded",
          other.record());
    }
    checkInvariant(
        !command.hasPurge()
            || copies.stream()
                .noneMatch(other -> other.route().getEpoch() > epoch && other.hasActivatedData()),
        "a copy was purged although a later one was activated",
        record);
  }

  @Override
  public void checkDirectoryResult(DirectoryResult result) {
    checkInvariant(
        result.getDrain().getActiveCount() >= 0, "a drain's active count is negative", result);
  }

  @Override
  public void checkAcknowledged(String resourceId, WriteRequest request) {}

  @Override
  public void checkRefused(String resourceId, WriteRequest request) {}

  /** Returns empty once each resource is served, and listed, where its latest writes are. */
  Optional<String> findUnfinishedWork() {
    return cluster.get().getNamespaces().stream()
        .flatMap(namespace -> namespace.getLog().getState().getRecords().stream())
        .map(record -> record.getId().getResourceId())
        .distinct()
        .flatMap(
            id ->
                findViolation(id)
                    .map(violation -> violation + ": " + describeResource(id))
                    .stream())
        .findFirst();
  }

  private String describeResource(String id) {
    return Stream.concat(
            cluster.get().readDirectory(Queries.findById(id)).getResourcesList().stream(),
            listCopies(id).stream().map(Copy::record))
        .map(Trace::formatValue)
        .collect(Collectors.joining("\n", id + "\n", ""));
  }

  private Optional<String> findViolation(String resourceId) {
    List<Copy> copies = listCopies(resourceId);
    ResourceRecord resource = readResource(resourceId);
    Copy latest =
        copies.stream()
            .filter(copy -> Copies.wasActivated(copy.record()))
            .max(Comparator.comparingLong(copy -> copy.route().getEpoch()))
            .orElse(null);
    if (latest == null
        || latest.record().hasSuccessor()
        || resource.getRoute().getEpoch() > latest.route().getEpoch()) {
      // The namespace of the latest copy has itself lost that copy's activation.
      return Optional.empty();
    }
    if (!Copies.isCurrent(latest.record())) {
      return Optional.of("a purged resource is listed")
          .filter(_ -> Resources.isLive(resource) && resource.getRoute().equals(latest.route()));
    }
    if (!Resources.isLive(resource)
        && purgedResourceIds.contains(resourceId)
        && Admission.hasRecoveryFence(latest.record())) {
      // The directory has recorded a Purge that the namespace has lost since.
      return Optional.empty();
    }
    if (!Resources.isLive(resource) || !resource.getRoute().equals(latest.route())) {
      return Optional.of("the directory does not route to the latest copy");
    }
    if (latest.record().getUnconfirmedMoveEpoch() != 0 || latest.record().getPinEpoch() != 0) {
      return Optional.of("the latest copy is fenced or pinned");
    }
    for (Copy copy : copies) {
      if (!copy.equals(latest) && Copies.isCurrent(copy.record())) {
        return Optional.of("two copies are current");
      }
    }
    return cluster.get().readDirectory(Queries.ALL_MOVES).getMovesList().stream()
        .filter(move -> move.getResourceId().equals(resourceId) && !hasEnded(move))
        .map(move -> "a move did not end: " + Trace.formatValue(move))
        .findFirst()
        .or(
            () ->
                resource.getCopiesList().stream()
                    .filter(copy -> copy.getRole() == CopyLocation.Role.ABORTED)
                    .map(copy -> "an aborted copy remains: " + Trace.formatValue(copy))
                    .findFirst());
  }

  private static boolean hasEnded(MoveRecord move) {
    return Stream.of(
            MoveRecord.State.COMPLETED, MoveRecord.State.ABORTED, MoveRecord.State.DIVERGED)
        .anyMatch(move.getState()::equals);
  }

  private static boolean isPrefix(List<Change> prefix, List<Change> changes) {
    return prefix.size() <= changes.size() && changes.subList(0, prefix.size()).equals(prefix);
  }

  @SuppressWarnings("ReferenceEquality") // Two namespaces can have equal records.
  private static Route findRoute(List<Copy> copies, CopyRecord record) {
    return copies.stream().filter(copy -> copy.record() == record).findAny().orElseThrow().route();
  }

  private ResourceRecord readResource(String id) {
    return cluster
        .get()
        .getDirectory()
        .findResource(id)
        .orElse(ResourceRecord.getDefaultInstance());
  }

  private List<Copy> listCopies(String resourceId) {
    List<Copy> copies = new ArrayList<>();
    for (SimulatedNamespace namespace : cluster.get().getNamespaces()) {
      NamespaceLog log = namespace.getLog();
      for (CopyRecord record :
          log.listRecords(copy -> copy.getId().getResourceId().equals(resourceId))) {
        Route.Builder route =
            Route.newBuilder().setNamespace(log.getName()).setEpoch(record.getId().getEpoch());
        copies.add(new Copy(route.build(), record, log.getFiles(record.getId()).getChanges()));
      }
    }
    return copies;
  }
}
