package dev.mover.protocol.plan;

import dev.mover.protocol.CopyLocation;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.Digest;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.Route;
import dev.mover.protocol.namespace.Copies;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Repeats the end of a move in a source whose log has lost it.
 *
 * <p>The sealed digest was lost too, and the source may have accepted writes since. So the new Seal
 * has a digest that no replica matches, and the sweep keeps the old copy as DIVERGED.
 */
public final class LostSealPlanner {
  private LostSealPlanner() {}

  /** Returns whether {@code copy} may lack a Seal or a Retire. */
  public static boolean isCandidate(CopyRecord copy) {
    return Copies.isCurrent(copy) || copy.getState() == CopyState.SEALED;
  }

  /** Returns the first later copy that the directory has routed {@code resource} to. */
  public static Optional<Route> findCommittedSuccessor(CopyRecord copy, ResourceRecord resource) {
    return Stream.concat(
            Stream.of(resource.getRoute()),
            resource.getCopiesList().stream()
                .filter(
                    location ->
                        location.getRole() == CopyLocation.Role.OLD
                            || location.getRole() == CopyLocation.Role.DIVERGED)
                .map(CopyLocation::getRoute))
        .filter(route -> route.getEpoch() > copy.getId().getEpoch())
        .min(Comparator.comparingLong(Route::getEpoch));
  }

  /** Returns the commands that {@code copy} lacks, given that {@code successor} was activated. */
  public static List<NamespaceCommand> planCommands(
      CopyRecord copy, ResourceRecord resource, Route successor) {
    if (!isCandidate(copy)) {
      return List.of();
    }
    List<NamespaceCommand.Builder> commands = new ArrayList<>();
    long epoch = (copy.hasSuccessor() ? copy.getSuccessor() : successor).getEpoch();
    if (Copies.isCurrent(copy)) {
      if (copy.getPinEpoch() != epoch) {
        if (copy.getPinEpoch() != 0) {
          addCommand(commands, copy).getAbortBuilder().setMoveEpoch(copy.getPinEpoch());
        }
        addCommand(commands, copy).getPinBuilder().setMoveEpoch(epoch);
      }
      addCommand(commands, copy)
          .getSealBuilder()
          .setDestination(successor)
          .setVersion(copy.getVersion())
          .setDigest(Digest.UNKNOWN.toBytes())
          .setSourceDigest(Digest.UNKNOWN.toBytes());
    }
    // A coordinator finishes a move that the directory has not committed.
    if (resource.getRoute().getEpoch() >= epoch) {
      addCommand(commands, copy).getRetireBuilder().setMoveEpoch(epoch);
    }
    return commands.stream().map(NamespaceCommand.Builder::build).toList();
  }

  private static NamespaceCommand.Builder addCommand(
      List<NamespaceCommand.Builder> commands, CopyRecord copy) {
    commands.add(NamespaceCommand.newBuilder().setCopy(copy.getId()));
    return commands.getLast();
  }
}
