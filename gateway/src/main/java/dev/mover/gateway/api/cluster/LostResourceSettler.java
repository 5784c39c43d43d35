package dev.mover.gateway.api.cluster;

import dev.mover.directory.DirectoryClient;
import dev.mover.gateway.api.cluster.LossView.Outcome;
import dev.mover.gateway.api.cluster.LossView.ResourceLoss;
import dev.mover.gateway.api.move.MoveView;
import dev.mover.gateway.api.request.LongPoll;
import dev.mover.gateway.http.HttpError;
import dev.mover.protocol.ClusterView;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyLocation;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.DirectoryCommand.DropLostCopies;
import dev.mover.protocol.DirectoryCommand.RecoverResource;
import dev.mover.protocol.InspectRequest;
import dev.mover.protocol.InspectResponse;
import dev.mover.protocol.LiveMovesRequest;
import dev.mover.protocol.MoveRecord;
import dev.mover.protocol.NamespaceStatus;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.Route;
import dev.mover.protocol.directory.Moves;
import dev.mover.protocol.directory.Namespaces;
import dev.mover.protocol.directory.Placement;
import dev.mover.protocol.directory.Resources;
import dev.mover.protocol.namespace.Copies;
import dev.mover.protocol.namespace.ReclaimRules;
import dev.mover.rpc.service.StorageMethods;
import dev.mover.runtime.RandomIds;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Decides the outcome of each resource with a copy in a lost namespace, and brings it about. The
 * coordinators run the moves, and the directory's guards make every step safe to repeat.
 * Thread-safe.
 */
final class LostResourceSettler {
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration INSPECTION_TIMEOUT = Duration.ofHours(1);

  /** Longer than the default drain.stallTimeout, after which a recovery aborts with its cause. */
  private static final Duration PROGRESS_TIMEOUT = Duration.ofMinutes(3);

  private final LossDeclaration declaration;
  private final DirectoryClient directory;
  private final String namespace;
  private final Set<String> survivingNamespaces;
  private final Placement placement;

  LostResourceSettler(LossDeclaration declaration) throws IOException {
    this.declaration = declaration;
    directory = declaration.directory();
    namespace = declaration.namespace().getName();
    ClusterView cluster = declaration.topology().refresh();
    survivingNamespaces =
        cluster.getNamespacesList().stream()
            .map(NamespaceStatus::getRecord)
            .filter(record -> !Namespaces.isFenced(record) && !record.getName().equals(namespace))
            .map(record -> record.getName())
            .collect(Collectors.toUnmodifiableSet());
    placement = new Placement(cluster.getNamespacesList());
  }

  /** Reads the records that decide the outcome, and changes nothing. */
  ResourceLoss predictOutcome(ResourceRecord resource) throws IOException {
    Optional<MoveRecord> move = findOpenMove(resource);
    if (move.isPresent()) {
      Optional<ResourceLoss> decided = predictMove(resource, move.get());
      if (decided.isPresent()) {
        return decided.get();
      }
    }
    if (!isRoutedHere(resource)) {
      return describeSurvivor(resource);
    }
    List<CopyLocation> oldCopies = listOldCopies(resource);
    return oldCopies.isEmpty()
        ? describeLoss(resource)
        : describeRecovery(resource, oldCopies.getFirst());
  }

  /** The namespace must be declared lost. */
  ResourceLoss settleResource(String resourceId, boolean skipUnreadableCopies) throws IOException {
    Optional<MoveRecord> move = findOpenMove(readResource(resourceId));
    if (move.isPresent()) {
      var _ = awaitMove(move.get().getId());
    }
    ResourceRecord resource = readResource(resourceId);
    if (isRoutedHere(resource)) {
      recoverFromOldCopies(resource, skipUnreadableCopies);
      resource = readResource(resourceId);
    }
    ResourceLoss loss =
        isRoutedHere(resource) ? describeLoss(resource) : describeSurvivor(resource);
    DropLostCopies.Builder drop =
        DropLostCopies.newBuilder()
            .setNamespace(namespace)
            .setResourceId(resourceId)
            .setAbandonOldCopies(skipUnreadableCopies)
            .setSettlement(loss.toRecord(resourceId));
    declaration.execute(command -> command.setDropLostCopies(drop));
    return loss;
  }

  private void recoverFromOldCopies(ResourceRecord resource, boolean skipUnreadableCopies)
      throws IOException {
    for (CopyLocation oldCopy : listOldCopies(resource)) {
      // Fails at once if that namespace is down too, which does not make its copy unreadable.
      var _ = readCopy(resource, oldCopy.getRoute());
      RecoverResource.Builder recovery =
          RecoverResource.newBuilder()
              .setMoveId(RandomIds.generateId())
              .setResourceId(resource.getId())
              .setOldEpoch(oldCopy.getRoute().getEpoch())
              .setDestination(chooseDestination(resource.getName(), getMove(oldCopy.getMoveId())));
      declaration.execute(command -> command.setRecoverResource(recovery));
      MoveRecord move = awaitMove(recovery.getMoveId());
      if (move.getCommitted()) {
        return;
      }
      // The destination or a cancellation may be the cause. A sweep deletes a copy that is given
      // up.
      if (!isUnreadable(resource, oldCopy.getRoute())) {
        throw HttpError.refused(
            "the recovery from %s failed (%s), but its copy may be intact; start every member there and repeat the command"
                .formatted(oldCopy.getRoute().getNamespace(), move.getFailureReason()));
      }
      if (!skipUnreadableCopies) {
        throw HttpError.refused(
            "cannot recover the copy in %s: %s. --skip-unreadable-copies gives it up"
                .formatted(oldCopy.getRoute().getNamespace(), move.getFailureReason()));
      }
    }
  }

  private boolean isUnreadable(ResourceRecord resource, Route route) throws IOException {
    InspectRequest inspection =
        InspectRequest.newBuilder()
            .setCopy(Copies.createId(resource.getId(), route.getEpoch()))
            .setDepth(InspectRequest.Depth.CONTENT)
            .build();
    InspectResponse response =
        declaration
            .topology()
            .getClient(route.getNamespace())
            .call(StorageMethods.INSPECT, inspection, INSPECTION_TIMEOUT);
    return ReclaimRules.isUnreadable(response.getRecord(), response.getReportsList());
  }

  private Optional<ResourceLoss> predictMove(ResourceRecord resource, MoveRecord move)
      throws IOException {
    Route source = move.getSource();
    Route destination = move.getDestination();
    if (survivingNamespaces.contains(source.getNamespace())) {
      return Copies.isSealedFor(readCopy(resource, source), destination.getEpoch())
          ? Optional.of(
              ResourceLoss.ofRecovered(resource, source, Moves.getSealTimeBoundMillis(move)))
          : Optional.empty();
    }
    if (!survivingNamespaces.contains(destination.getNamespace())) {
      return Optional.empty();
    }
    CopyRecord copy = readCopy(resource, destination);
    if (copy.getRecovered() || Copies.isVerified(copy)) {
      return Optional.of(describeRecovery(resource, move));
    }
    return Copies.wasActivated(copy)
        ? Optional.of(describeIntact(resource, destination))
        : Optional.empty();
  }

  /** Describes a resource whose current copy is not in the lost namespace, or is purged. */
  private ResourceLoss describeSurvivor(ResourceRecord resource) throws IOException {
    if (!Resources.isLive(resource)) {
      return ResourceLoss.of(resource, Outcome.LOST, "it was already purged");
    }
    for (CopyLocation copy : Resources.listCopiesIn(resource, namespace)) {
      if (copy.getRole() == CopyLocation.Role.OLD) {
        MoveRecord move = getMove(copy.getMoveId());
        if (move.getSourceLost()
            && survivingNamespaces.contains(move.getDestination().getNamespace())) {
          CopyRecord destination = readCopy(resource, move.getDestination());
          if (destination.getRecovered()) {
            ResourceLoss loss = describeRecovery(resource, move);
            return destination.getAttributes().getClosed()
                ? loss.appendDetail(
                    "; it is deleted or closed, and is kept until that command is repeated")
                : loss;
          }
        }
      }
    }
    return survivingNamespaces.contains(resource.getRoute().getNamespace())
        ? describeIntact(resource, resource.getRoute())
        : ResourceLoss.of(
            resource,
            Outcome.LOST,
            "see `namespace declare-lost " + resource.getRoute().getNamespace() + "`");
  }

  private ResourceLoss describeRecovery(ResourceRecord resource, CopyLocation oldCopy)
      throws IOException {
    return ResourceLoss.ofRecovered(
        resource, oldCopy.getRoute(), Moves.getSealTimeBoundMillis(getMove(oldCopy.getMoveId())));
  }

  private static ResourceLoss describeRecovery(ResourceRecord resource, MoveRecord move) {
    return move.hasRecoverySource()
        ? ResourceLoss.ofRecovered(
            resource, move.getRecoverySource(), move.getRecoveredAsOfMillis())
        : ResourceLoss.ofRecovered(resource, move.getDestination(), move.getCreatedAtMillis());
  }

  private static ResourceLoss describeIntact(ResourceRecord resource, Route current) {
    return ResourceLoss.of(
        resource, Outcome.INTACT, "its current copy is in " + current.getNamespace());
  }

  private ResourceLoss describeLoss(ResourceRecord resource) {
    return ResourceLoss.of(
        resource,
        Outcome.LOST,
        Resources.listCopiesIn(resource, namespace).size() == resource.getCopiesCount()
            ? "the directory lists no copy in another namespace"
            : "its other copies are incomplete or unreadable, and hold its name until a sweep");
  }

  /** Returns the move once it is committed or aborted. Throws if it stops making progress. */
  private MoveRecord awaitMove(String moveId) throws IOException {
    long transferredBytes = 0;
    while (true) {
      MoveRecord move =
          LongPoll.waitUntil(PROGRESS_TIMEOUT, () -> getMove(moveId), next -> !Moves.isOpen(next));
      if (!Moves.isOpen(move)) {
        return move;
      }
      LiveMovesRequest.Builder filter =
          LiveMovesRequest.newBuilder().setSourceNamespace(move.getSource().getNamespace());
      MoveView progress =
          MoveView.of(move, declaration.coordinators().fetchLiveMoves(filter.build()));
      if (progress.transferredBytes() <= transferredBytes) {
        throw HttpError.unavailable(
            "move %s makes no progress: %s"
                .formatted(
                    moveId,
                    progress.detail().isEmpty() ? "no coordinator drives it" : progress.detail()));
      }
      transferredBytes = progress.transferredBytes();
    }
  }

  private synchronized String chooseDestination(String name, MoveRecord previousMove)
      throws HttpError {
    return placement
        .chooseNamespace(
            name, previousMove.getProgress().getTotalBytes(), survivingNamespaces::contains)
        .orElseThrow(
            () ->
                HttpError.refused(
                    "no open namespace has space for the recovered copy, and the labels that placement rules require; open, label or add one"));
  }

  private boolean isRoutedHere(ResourceRecord resource) {
    return Resources.listCopiesIn(resource, namespace).stream()
        .anyMatch(copy -> copy.getRole() == CopyLocation.Role.CURRENT);
  }

  private List<CopyLocation> listOldCopies(ResourceRecord resource) {
    return Resources.listOldCopies(resource, survivingNamespaces::contains);
  }

  /** Returns the open move into or out of the lost namespace. */
  private Optional<MoveRecord> findOpenMove(ResourceRecord resource) throws IOException {
    return Resources.listCopiesIn(resource, namespace).stream().allMatch(Resources::isLeftover)
            || resource.getOpenMoveId().isEmpty()
        ? Optional.empty()
        : directory.findMove(resource.getOpenMoveId());
  }

  private MoveRecord getMove(String id) throws IOException {
    return directory.findMove(id).orElseThrow();
  }

  private ResourceRecord readResource(String id) throws IOException {
    return directory.findResource(id).orElseThrow();
  }

  private CopyRecord readCopy(ResourceRecord resource, Route route) throws IOException {
    CopyId id = Copies.createId(resource.getId(), route.getEpoch());
    return declaration.topology().readCopy(route.getNamespace(), id, READ_TIMEOUT);
  }
}
