package dev.mover.protocol.directory;

import dev.mover.protocol.CopyLocation;
import dev.mover.protocol.CopyLocation.Role;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DirectoryCommand.SetClosed;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.ResourceRoute;
import dev.mover.protocol.Route;
import dev.mover.protocol.namespace.Copies;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Functions on resource records. */
public final class Resources {
  private Resources() {}

  /** Returns the copy with {@code epoch}, unless it is recorded as deleted. */
  public static Optional<CopyLocation> findCopy(ResourceRecord resource, long epoch) {
    return resource.getCopiesList().stream()
        .filter(copy -> copy.getRoute().getEpoch() == epoch)
        .findFirst();
  }

  /** Returns whether {@code copy} is neither current nor the destination of an open move. */
  public static boolean isLeftover(CopyLocation copy) {
    return copy.getRole() != Role.CURRENT && copy.getRole() != Role.STAGING;
  }

  /**
   * Returns whether {@code copy} is the retired source of a committed move, and is not listed. A
   * directory that has lost the move has not routed {@code resource} that far.
   */
  public static boolean canRelist(ResourceRecord resource, CopyRecord copy) {
    return EnumSet.of(CopyState.RETIRED, CopyState.QUARANTINED, CopyState.DIVERGED)
            .contains(copy.getState())
        && copy.getSuccessor().getEpoch() <= resource.getRoute().getEpoch()
        && findCopy(resource, copy.getId().getEpoch()).isEmpty();
  }

  /** Returns the copies that the directory knows to have been activated, in any order. */
  public static List<Route> listActivatedRoutes(ResourceRecord resource) {
    return Stream.concat(
            wasCommitted(resource) ? Stream.of(resource.getRoute()) : Stream.empty(),
            resource.getCopiesList().stream()
                .filter(Resources::isOldCopy)
                .map(CopyLocation::getRoute))
        .toList();
  }

  /** Returns whether {@code moveEpoch} was allocated, and its move is no longer open. */
  public static boolean hasEndedMove(ResourceRecord resource, long moveEpoch) {
    return moveEpoch != 0
        && moveEpoch <= resource.getLastEpoch()
        && findOpenDestination(resource).filter(open -> open.getEpoch() == moveEpoch).isEmpty();
  }

  /** Returns the destination of the open move. */
  public static Optional<Route> findOpenDestination(ResourceRecord resource) {
    return resource.getCopiesList().stream()
        .filter(copy -> copy.getRole() == Role.STAGING)
        .map(CopyLocation::getRoute)
        .findAny();
  }

  public static boolean isOldCopy(CopyLocation copy) {
    return copy.getRole() == Role.OLD || copy.getRole() == Role.DIVERGED;
  }

  /** The directory may not have committed the move yet. {@code epoch} is 0 if it is unknown. */
  public static boolean isSealedBefore(CopyLocation copy, long epoch) {
    return epoch == 0
        ? isOldCopy(copy)
        : copy.getRoute().getEpoch() < epoch && (isOldCopy(copy) || copy.getRole() == Role.CURRENT);
  }

  /**
   * Returns false if {@code timeMillis} of a move may stem from a directory rebuild, which sets the
   * creation time of a resource and of its moves to its own time.
   */
  public static boolean isRecordedTime(ResourceRecord resource, long timeMillis) {
    return timeMillis > resource.getCreatedAtMillis();
  }

  static boolean isLeftByMove(CopyLocation copy) {
    return isLeftover(copy) && copy.getRole() != Role.PURGED;
  }

  public static List<CopyLocation> listCopiesIn(ResourceRecord resource, String namespace) {
    return resource.getCopiesList().stream()
        .filter(copy -> copy.getRoute().getNamespace().equals(namespace))
        .toList();
  }

  /** Returns the copies in the selected namespaces that were once current, newest first. */
  public static List<CopyLocation> listOldCopies(
      ResourceRecord resource, Predicate<String> namespaceFilter) {
    return resource.getCopiesList().reversed().stream()
        .filter(Resources::isOldCopy)
        .filter(copy -> namespaceFilter.test(copy.getRoute().getNamespace()))
        .toList();
  }

  /** Returns the command that ends the creation of a resource whose first copy was activated. */
  public static DirectoryCommand.Builder createCommit(CopyRecord firstCopy) {
    DirectoryCommand.Builder command = DirectoryCommand.newBuilder();
    command.getCommitCreateBuilder().setResourceId(firstCopy.getId().getResourceId());
    if (firstCopy.hasForkPoint()) {
      command.getCommitCreateBuilder().setForkPoint(firstCopy.getForkPoint());
    }
    return command;
  }

  /** Returns the fields that a gateway caches. Only a LIVE resource has a usable route. */
  public static ResourceRoute toRoute(ResourceRecord resource) {
    return ResourceRoute.newBuilder()
        .setId(resource.getId())
        .setName(resource.getName())
        .setSpec(resource.getSpec())
        .setRoute(resource.getRoute())
        .setRevision(resource.getRevision())
        .setRemoved(!isLive(resource))
        .build();
  }

  /** Returns whether {@code resource} has ever been LIVE, which gave it its first revision. */
  public static boolean wasCommitted(ResourceRecord resource) {
    return resource.getRevision() != 0;
  }

  /** Returns the audit log's name of {@code verb}, such as {@code volume.rename}. */
  static String formatAction(ResourceRecord resource, String verb) {
    return ResourceNames.normalize(resource.getSpec().getKind().name()) + "." + verb;
  }

  public static boolean isLive(ResourceRecord resource) {
    return resource.getState() == ResourceRecord.State.LIVE;
  }

  static ResourceRecord.Builder removeCopy(ResourceRecord resource, long epoch) {
    return resource.toBuilder()
        .removeCopies(resource.getCopiesList().indexOf(findCopy(resource, epoch).orElseThrow()));
  }

  /** Sets the role of the copy at {@code route}, and adds the copy if it is new. */
  static void putCopy(ResourceRecord.Builder resource, Route route, Role role, String moveId) {
    CopyLocation copy =
        CopyLocation.newBuilder().setRoute(route).setRole(role).setMoveId(moveId).build();
    for (int index = 0; index < resource.getCopiesCount(); index++) {
      if (resource.getCopies(index).getRoute().equals(route)) {
        resource.setCopies(
            index,
            copy.toBuilder().addAllReservedNames(resource.getCopies(index).getReservedNamesList()));
        return;
      }
    }
    resource.addCopies(copy);
  }

  /**
   * Returns the hint that replaces one whose write the namespace has lost. It has the version of
   * that write, because the directory ignores a lower one.
   *
   * @param copy a record of {@code resource.getRoute()}. The loss is proven only if it was read
   *     after {@code resource}.
   */
  public static Optional<SetClosed> findClosedHintRepair(ResourceRecord resource, CopyRecord copy) {
    boolean closed = copy.getAttributes().getClosed();
    return isLive(resource)
            && Copies.isCurrent(copy)
            && copy.getId().getEpoch() == resource.getRoute().getEpoch()
            && copy.getVersion() < resource.getClosedVersion()
            && closed != resource.getClosed()
        ? Optional.of(
            SetClosed.newBuilder()
                .setResourceId(resource.getId())
                .setClosed(closed)
                .setVersion(resource.getClosedVersion())
                .build())
        : Optional.empty();
  }

  /** A repeated deletion keeps the time of the first, so that it does not extend the retention. */
  public static ResourceRecord.Builder applyClosedHint(
      ResourceRecord resource, SetClosed hint, long timeMillis) {
    long closedAtMillis = resource.getClosed() ? resource.getClosedAtMillis() : timeMillis;
    return resource.toBuilder()
        .setClosed(hint.getClosed())
        .setClosedVersion(hint.getVersion())
        .setClosedAtMillis(hint.getClosed() ? closedAtMillis : 0);
  }
}
