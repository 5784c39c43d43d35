package dev.mover.storage;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyIds;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.DirectoryQuery;
import dev.mover.protocol.MoveRecord;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.Route;
import dev.mover.protocol.namespace.Admission;
import dev.mover.protocol.namespace.Copies;
import dev.mover.protocol.plan.LostSealPlanner;
import dev.mover.replication.History;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.RpcMethod;
import dev.mover.rpc.client.GroupClient;
import dev.mover.rpc.service.NamespaceLocator;
import dev.mover.rpc.service.StorageMethods;
import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.state.NamespaceState;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Seals the copies whose Seal was lost in a rebuild of the group or a forced recovery, so that no
 * resource keeps two current copies. Each leader of such a group compares its records with the
 * directory once.
 *
 * <p>The survivor of a rebuild serves no client until then; its start needs the directory anyway.
 * The source of an open move also waits for its destination, under a hold in the log that binds
 * later leaders too.
 *
 * <p>Any other leader waits until the log has a SealCheck. It must serve during an outage of the
 * directory, so after one failed query it holds only its pinned copies.
 */
final class LostSealRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(LostSealRecovery.class);
  private static final int PAGE_SIZE = 1_000;

  /** Clients wait for the marks, and concurrent proposals share a commit. */
  private static final int MAX_CONCURRENT_MARK_COUNT = 512;

  private final NamespaceGroup group;
  private final NamespaceState state;
  private final NamespaceLocator namespaces;
  private final StorageNode.DirectoryReader directory;
  private final LostWriteRecovery lostWrites;
  private volatile boolean holdsClients;
  private long checkedHistoryId;

  /** The log has started. */
  LostSealRecovery(
      NamespaceGroup group,
      NamespaceState state,
      NamespaceLocator namespaces,
      StorageNode.DirectoryReader directory) {
    this.group = group;
    this.state = state;
    this.namespaces = namespaces;
    this.directory = directory;
    lostWrites = new LostWriteRecovery(group, state.getReplicas());
    holdsClients =
        getRebuildCount() > 0 && group.getStatus().voterIds().equals(Set.of(group.getNodeId()));
  }

  void checkCall(RpcMethod<?, ?> method) throws RpcException {
    if (!method.equals(StorageMethods.READ) && !method.equals(StorageMethods.WRITE)) {
      return;
    }
    state.requireSealCheck();
    if (holdsClients) {
      throw new RpcException(
          RpcException.Status.UNAVAILABLE,
          "the rebuilt group of node %s has yet to compare its copies with the directory"
              .formatted(group.getNodeId()));
    }
  }

  /**
   * Returns the id of the log's history, if this member leads a group that was rebuilt or forced.
   */
  static OptionalLong findLossyHistoryId(NamespaceGroup group) {
    boolean isLeader = group.getStatus().leader();
    History history = group.getLog().getHistory();
    return isLeader && !history.isOriginal()
        ? OptionalLong.of(history.getId())
        : OptionalLong.empty();
  }

  /**
   * One thread calls this periodically. {@link LostWriteRecovery} follows, so that it skips the
   * copies that are sealed again.
   */
  void recoverSeals() throws IOException {
    compareWithDirectory();
    lostWrites.advanceRecords();
  }

  private void compareWithDirectory() throws IOException {
    OptionalLong historyId = findLossyHistoryId(group);
    if (historyId.isEmpty() || historyId.getAsLong() == checkedHistoryId) {
      return;
    }
    int term = Math.toIntExact(group.getStatus().term());
    // An earlier leader's holds must be applied, or this pass would not end them.
    group.getLog().awaitReadIndex();
    if (state.isAwaitingSealCheck()) {
      markClosedCopies();
    }
    boolean needsSealCheck =
        state.isAwaitingSealCheck() || !state.getRecords().getSealCheck().getHasReadDirectory();
    boolean addsHolds = needsSealCheck || holdsClients;
    boolean isComplete;
    try {
      isComplete = compareCopies(addsHolds);
    } catch (RpcException e) {
      if (needsSealCheck && state.isAwaitingSealCheck() && group.getStatus().term() == term) {
        for (CopyRecord copy : state.getRecords().getRecords()) {
          holdIfPinned(copy);
        }
        proposeSealCheck(term, false);
      }
      throw e;
    }
    if (needsSealCheck) {
      proposeSealCheck(term, true);
    }
    if (isComplete || (addsHolds && compareCopies(/* addsHolds= */ false))) {
      checkedHistoryId = historyId.getAsLong();
    }
  }

  /** No client is served before the SealCheck, so each marked close precedes the recovery. */
  private void markClosedCopies() throws IOException {
    ParallelTasks.runAllCalls(
        ImmutableList.copyOf(
            Iterables.filter(state.getRecords().getRecords(), Copies::needsRecoveryMark)),
        MAX_CONCURRENT_MARK_COUNT,
        copy -> {
          var _ =
              group.propose(
                  NamespaceCommand.newBuilder()
                      .setCopy(copy.getId())
                      .setMarkClosedBeforeRecovery(
                          NamespaceCommand.MarkClosedBeforeRecovery.getDefaultInstance()));
        });
  }

  /**
   * Returns false if the pass must be repeated.
   *
   * @param addsHolds holds the source of each open move, and leaves its destination to the next
   *     pass, so that a silent one delays no other copy's hold or client
   */
  private boolean compareCopies(boolean addsHolds) throws IOException {
    boolean hasUnlistedHold = false;
    Set<String> silentNamespaces = new HashSet<>();
    boolean isSettled = true;
    for (List<CopyRecord> page :
        Iterables.partition(
            Iterables.filter(state.getRecords().getRecords(), LostSealPlanner::isCandidate),
            PAGE_SIZE)) {
      DirectoryQuery.Builder query = DirectoryQuery.newBuilder().setLimit(PAGE_SIZE);
      page.forEach(copy -> query.getResourceIdsBuilder().addIds(copy.getId().getResourceId()));
      Map<String, ResourceRecord> resourcesById = new HashMap<>();
      directory
          .query(query.build())
          .getResourcesList()
          .forEach(resource -> resourcesById.put(resource.getId(), resource));
      for (CopyRecord copy : page) {
        ResourceRecord resource = resourcesById.get(copy.getId().getResourceId());
        if (resource != null) {
          isSettled &= recoverSeal(copy, resource, addsHolds, silentNamespaces);
        } else {
          // A directory that has lost the resource may be rebuilt.
          if (addsHolds) {
            holdIfPinned(copy);
          }
          hasUnlistedHold |= isHeld(copy.getId());
        }
      }
    }
    // Each copy that is unsettled has a hold of its own by now.
    holdsClients = false;
    return isSettled && silentNamespaces.isEmpty() && !hasUnlistedHold;
  }

  /** Returns false if the copy needs another pass for a reason other than a silent namespace. */
  private boolean recoverSeal(
      CopyRecord listed, ResourceRecord resource, boolean addsHolds, Set<String> silentNamespaces)
      throws IOException {
    Optional<Route> successor = LostSealPlanner.findCommittedSuccessor(listed, resource);
    Optional<Route> destination =
        successor.isPresent() ? Optional.empty() : findOpenDestination(listed, resource);
    if (destination.isPresent()) {
      Route route = destination.get();
      if (addsHolds) {
        LOG.info(
            "{} serves no client until namespace {} shows whether its move was sealed",
            resource.getName(),
            route.getNamespace());
        setHold(listed.getId(), route.getEpoch());
        return false;
      }
      if (isHeld(listed.getId())) {
        // The hold may be for an earlier move.
        setHold(listed.getId(), route.getEpoch());
      }
      // The hold refuses a Seal, so the destination is not needed unless it was activated. A sender
      // that saw a lost Seal could activate it later, and it may have copied lost entries.
      group.getLog().awaitReadIndex();
      CopyRecord source = state.getRecords().getRecord(listed.getId());
      boolean discards =
          Copies.isCurrent(source) && source.getUnconfirmedMoveEpoch() == route.getEpoch();
      CopyRecord staged = callDestination(listed, route, discards, silentNamespaces).orElse(null);
      if (staged == null) {
        return true;
      }
      if (Copies.wasActivated(staged) && Copies.getPredecessorId(staged).equals(listed.getId())) {
        successor = destination;
      } else if (discards) {
        LOG.warn(
            "The move of {} is aborted, because its source may have lost entries",
            resource.getName());
        NamespaceCommand.Abort.Builder abort =
            NamespaceCommand.Abort.newBuilder()
                .setMoveEpoch(route.getEpoch())
                .setLacksDestination(true);
        if (!proposeAbort(listed.getId(), abort)) {
          return false;
        }
      }
    }
    if (successor.isEmpty()) {
      setHold(listed.getId(), 0);
      return !hasPinOfEndedMove(listed, resource, destination)
          || proposeAbort(
              listed.getId(),
              NamespaceCommand.Abort.newBuilder().setMoveEpoch(listed.getPinEpoch()));
    }
    // In an ordinary move, the Seal has been applied by now.
    group.getLog().awaitReadIndex();
    CopyRecord copy = state.getRecords().getRecord(listed.getId());
    if (Copies.isCurrent(copy)) {
      LOG.warn(
          "Copy {} of {} has lost the Seal of its move to {}; it is sealed again and kept as DIVERGED",
          Copies.formatId(copy.getId()),
          resource.getName(),
          successor.get().getNamespace());
      // A hold for an earlier move would reject the Abort that releases that move's pin.
      if (addsHolds || isHeld(copy.getId())) {
        setHold(copy.getId(), successor.get().getEpoch());
      }
    }
    for (NamespaceCommand command : LostSealPlanner.planCommands(copy, resource, successor.get())) {
      if (!group.propose(command.toBuilder()).getRejection().isEmpty()) {
        return false;
      }
    }
    return true;
  }

  /** {@code resource} was read after {@code source}, and has no committed successor of it. */
  private static boolean hasPinOfEndedMove(
      CopyRecord source, ResourceRecord resource, Optional<Route> openDestination) {
    long pinEpoch = source.getPinEpoch();
    return Copies.isCurrent(source)
        && pinEpoch != 0
        && pinEpoch <= resource.getLastEpoch()
        && openDestination.stream().noneMatch(route -> route.getEpoch() == pinEpoch);
  }

  private boolean proposeAbort(CopyId id, NamespaceCommand.Abort.Builder abort) throws IOException {
    return group
        .propose(NamespaceCommand.newBuilder().setCopy(id).setAbort(abort))
        .getRejection()
        .isEmpty();
  }

  /** Returns the destination of the open move, unless it can never be, or stay, activated. */
  private Optional<Route> findOpenDestination(CopyRecord source, ResourceRecord resource)
      throws IOException {
    if (resource.getOpenMoveId().isEmpty() || !Copies.isCurrent(source)) {
      return Optional.empty();
    }
    DirectoryQuery.Builder query = DirectoryQuery.newBuilder();
    query.getMoveIdsBuilder().addIds(resource.getOpenMoveId());
    return directory.query(query.build()).getMovesList().stream()
        .filter(move -> !move.getDestinationLost())
        .map(MoveRecord::getDestination)
        .filter(route -> route.getEpoch() > source.getId().getEpoch())
        .filter(route -> !Copies.isAbortedFor(source, route.getEpoch()))
        .findAny();
  }

  /**
   * Returns the destination's record, or nothing if its namespace is silent. The coordinator may
   * have stopped between Activate and CommitMove; an activated copy rejects the Discard.
   */
  private Optional<CopyRecord> callDestination(
      CopyRecord source, Route route, boolean discards, Set<String> silentNamespaces) {
    if (silentNamespaces.contains(route.getNamespace())) {
      return Optional.empty();
    }
    CopyId id = Copies.createId(source.getId().getResourceId(), route.getEpoch());
    try {
      GroupClient client = namespaces.getClient(route.getNamespace());
      if (discards) {
        NamespaceCommand.Builder discard =
            NamespaceCommand.newBuilder()
                .setCopy(id)
                .setDiscard(NamespaceCommand.Discard.getDefaultInstance());
        return Optional.of(
            client
                .call(StorageMethods.EXECUTE, discard.build(), NamespaceGroup.CALL_TIMEOUT)
                .getRecord());
      }
      CopyIds ids = CopyIds.newBuilder().addIds(id).build();
      return Optional.of(
          client.call(StorageMethods.GET_COPIES, ids, NamespaceGroup.CALL_TIMEOUT).getRecords(0));
    } catch (RpcException e) {
      LOG.debug("Namespace {} did not answer", route.getNamespace(), e);
      silentNamespaces.add(route.getNamespace());
      return Optional.empty();
    }
  }

  /** Without the directory, the pin is the only evidence of an open move. */
  private void holdIfPinned(CopyRecord copy) throws IOException {
    if (Copies.isCurrent(copy) && copy.getPinEpoch() != 0 && !isHeld(copy.getId())) {
      LOG.warn(
          "Copy {} serves no client until the directory names the destination of its move",
          Copies.formatId(copy.getId()));
      setHold(copy.getId(), copy.getPinEpoch());
    }
  }

  private void proposeSealCheck(int term, boolean hasReadDirectory) throws IOException {
    NamespaceCommand.Builder command = NamespaceCommand.newBuilder();
    command
        .getRecordSealCheckBuilder()
        .setTerm(term)
        .setHasReadDirectory(hasReadDirectory)
        .setRebuildCount(getRebuildCount());
    var _ = group.propose(command);
  }

  private boolean isHeld(CopyId id) {
    return Admission.isHeld(state.getRecords().getRecord(id));
  }

  /** A {@code moveEpoch} of 0 ends the hold. */
  private void setHold(CopyId id, long moveEpoch) throws IOException {
    if (state.getRecords().getRecord(id).getUnconfirmedMoveEpoch() != moveEpoch) {
      NamespaceCommand.Builder command = NamespaceCommand.newBuilder().setCopy(id);
      command.getHoldClientsBuilder().setMoveEpoch(moveEpoch);
      var _ = group.propose(command);
    }
  }

  private int getRebuildCount() {
    return group.getLog().getCommittedPosition().getFormerGroupIdsCount();
  }
}
