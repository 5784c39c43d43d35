package dev.mover.protocol.recovery;

import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyLocation;
import dev.mover.protocol.CopyLocation.Role;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.DirectoryBackup.Configuration;
import dev.mover.protocol.DirectoryConfiguration;
import dev.mover.protocol.DirectoryPage;
import dev.mover.protocol.DirectoryQuery;
import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.Route;
import dev.mover.protocol.SealCheck;
import dev.mover.protocol.directory.Namespaces;
import dev.mover.protocol.directory.Resources;
import dev.mover.protocol.namespace.Admission;
import dev.mover.protocol.namespace.BackupState;
import dev.mover.protocol.namespace.Copies;
import dev.mover.protocol.namespace.NamespaceStateMachine;
import dev.mover.protocol.namespace.ReclaimRules;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/**
 * What the leader of a namespace does after a recovery may have lost entries of its log, so that no
 * copy serves beside a later one. The directory lists every copy once it has itself read every
 * namespace, so it stands in for them.
 *
 * <pre>
 * the directory lists              steps
 * a later activated copy           Supersede
 * an open move from the copy       SetRecoveryFence, Discard of the destination, Abort or Supersede
 * no move for the copy's pin       Abort
 * no longer a STAGING copy         Discard
 * a STAGING fork as created        FinishFork, or SetRecoveryFence if it lacks the fork point
 * no longer a current copy         SetRecoveryFence
 * a closed copy                    SetRecoveryFence until the directory has the history number
 * nothing: it does not answer      SetRecoveryFence if it is closed, or another namespace has had a later one
 * </pre>
 *
 * <p>The group serves once the log has a {@link SealCheck}, which follows every SetRecoveryFence.
 * An instance is one attempt, and may be abandoned at any call.
 */
public final class NamespaceReconciler {
  private static final int PAGE_SIZE = 1_000;

  /** The leader's log and connections. */
  public interface Environment {
    int getFeatureLevel();

    /** Returns the record after {@code command}. Throws once the leader's term has ended. */
    CopyRecord proposeCommand(NamespaceCommand command) throws IOException;

    void proposeConcurrently(List<NamespaceCommand> commands) throws IOException;

    DirectoryPage queryDirectory(DirectoryQuery query) throws IOException;

    NamespaceLeader connect(NamespaceRecord namespace);

    void logWarning(String message);
  }

  private final String name;
  private final Environment environment;
  private final NamespaceStateMachine state;
  private final Map<String, NamespaceRecord> namespacesByName = new HashMap<>();
  private final Set<String> unreachableNames = new HashSet<>();
  private boolean isHistoryRegistered;

  /** {@code state} has every entry that was committed before this call. */
  public NamespaceReconciler(String name, NamespaceStateMachine state, Environment environment) {
    this.name = name;
    this.environment = environment;
    this.state = state;
  }

  /** Returns whether {@code command} could act on lost entries if it preceded the SealCheck. */
  public static boolean needsSealCheck(NamespaceCommand command) {
    return command.hasCreate()
        || command.hasStageFork()
        || command.hasFinishFork()
        || command.hasSeal()
        || command.hasActivate()
        || command.hasPurge()
        || (command.hasAbort() && !command.getAbort().getLacksDestination());
  }

  /**
   * An abandoned attempt may set a fence after a later one has ended, so this is checked for ever.
   */
  public static boolean hasFences(NamespaceStateMachine state) {
    return state.getRecords().stream().anyMatch(Admission::hasRecoveryFence);
  }

  /**
   * Returns whether no further attempt is needed in this history, unless {@link #hasFences}.
   *
   * @param check names the present history
   * @param isServing the log has a SealCheck of that history
   */
  public boolean reconcileCopies(SealCheck.Builder check, boolean isServing) throws IOException {
    if (isServing) {
      check.setHistoryNumber(state.getSealCheck().getHistoryNumber());
    } else {
      // No client has been served, so each marked close precedes the recovery.
      environment.proposeConcurrently(
          listCopies(Copies::needsRecoveryMark).stream()
              .map(NamespaceReconciler::createRecoveryMark)
              .toList());
    }
    DirectoryPage page;
    try {
      page =
          environment.queryDirectory(
              createQuery().setTable(DirectoryQuery.Table.NAMESPACES).build());
    } catch (IOException e) {
      if (!isServing) {
        compareWithNamespaces();
        proposeCheck(check.setHasReadDirectory(false));
      }
      throw e;
    }
    page.getNamespacesList().forEach(record -> namespacesByName.put(record.getName(), record));
    long registeredNumber =
        namespacesByName
            .getOrDefault(name, NamespaceRecord.getDefaultInstance())
            .getHistoryNumber();
    isHistoryRegistered = registeredNumber == check.getHistoryNumber();
    if (!isServing || !state.getSealCheck().getHasReadDirectory()) {
      raiseEpochFloor(page);
      // An unreachable destination must not delay the other copies.
      compareCopies(listCopies(Copies::precedesRetirement), /* callsDestinations= */ false);
      proposeCheck(check.setHasReadDirectory(true));
    }
    compareCopies(listCopies(Admission::hasRecoveryFence), /* callsDestinations= */ true);
    return !hasFences(state);
  }

  /** The directory may have lost a move or a create, whose commands only its floor rejects. */
  private void raiseEpochFloor(DirectoryPage page) throws IOException {
    Configuration stored = state.getBackup().getConfiguration();
    if (page.getEpochFloor() > stored.getEpochFloor()) {
      NamespaceCommand.Builder command = NamespaceCommand.newBuilder();
      // The content is outdated, so it must rank below every configuration with this floor.
      command
          .getStoreBackupBuilder()
          .setConfiguration(
              stored.toBuilder()
                  .setDirectoryId(page.getPosition().getDirectoryId())
                  .setEpochFloor(page.getEpochFloor())
                  .setLogIndex(-1));
      environment.proposeCommand(command.build());
    }
  }

  private void compareCopies(List<CopyRecord> copies, boolean callsDestinations)
      throws IOException {
    for (List<CopyRecord> page :
        copies.stream().gather(Gatherers.windowFixed(PAGE_SIZE)).toList()) {
      DirectoryQuery.Builder query = createQuery();
      page.forEach(copy -> query.getResourceIdsBuilder().addIds(copy.getId().getResourceId()));
      DirectoryPage listing = environment.queryDirectory(query.build());
      if (listing.getUnreadNamespacesCount() > 0) {
        throw new IOException(Namespaces.describeUnread(listing.getUnreadNamespacesList()));
      }
      Map<String, ResourceRecord> resourcesById = new HashMap<>();
      listing.getResourcesList().forEach(resource -> resourcesById.put(resource.getId(), resource));
      for (CopyRecord copy : page) {
        ResourceRecord resource =
            resourcesById.getOrDefault(
                copy.getId().getResourceId(), ResourceRecord.getDefaultInstance());
        compareCopy(repeatFinishFork(copy, resource), resource, callsDestinations);
      }
    }
  }

  /** {@code resource} was read after {@code copy}, so it knows of every move that the copy does. */
  private void compareCopy(CopyRecord copy, ResourceRecord resource, boolean callsDestinations)
      throws IOException {
    long epoch = copy.getId().getEpoch();
    Optional<Route> successor =
        Resources.listActivatedRoutes(resource).stream()
            .filter(route -> route.getEpoch() > epoch)
            .min(Comparator.comparingLong(Route::getEpoch));
    Optional<Route> destination =
        Resources.findOpenDestination(resource)
            .filter(_ -> resource.getRoute().getEpoch() == epoch)
            .filter(route -> route.getEpoch() > copy.getAbortedEpoch());
    if (copy.getState() == CopyState.STAGING
        && epoch <= resource.getLastEpoch()
        && findRole(copy, resource).orElse(Role.ABORTED) == Role.ABORTED) {
      environment.proposeCommand(Copies.createDiscard(copy.getId()));
    } else if (successor.isPresent()) {
      supersedeCopy(copy, resource, successor.get());
    } else if (!copy.hasSuccessor() && destination.isPresent()) {
      CopyRecord fenced = setFence(copy, destination.get().getEpoch());
      if (!callsDestinations) {
        environment.logWarning(
            "%s serves no client until namespace %s shows whether its move was sealed"
                .formatted(resource.getName(), destination.get().getNamespace()));
      } else if (fenced.getUnconfirmedMoveEpoch() == destination.get().getEpoch()) {
        endMove(fenced, resource, destination.get());
      }
    } else if (Copies.isUnfinishedFork(copy) && Resources.wasCommitted(resource)) {
      fenceCopy(copy);
    } else if (!copy.hasSuccessor()) {
      releaseCopy(copy, resource, copy.getPinEpoch());
    }
  }

  /** Another transfer would give the fork the content of a later instant. */
  private CopyRecord repeatFinishFork(CopyRecord copy, ResourceRecord resource) throws IOException {
    if (!Copies.isUnfinishedFork(copy)
        || !resource.getFork().hasPoint()
        || findRole(copy, resource).isEmpty()) {
      return copy;
    }
    setFence(copy, 0);
    return environment.proposeCommand(
        NamespaceCommand.newBuilder()
            .setCopy(copy.getId())
            .setFinishFork(resource.getFork().getPoint())
            .build());
  }

  /**
   * The fence refuses a Seal, so the destination is not needed unless it was activated. It may have
   * copied lost entries, and a sender that saw a lost Seal could still activate it.
   */
  private void endMove(CopyRecord fenced, ResourceRecord resource, Route route) throws IOException {
    NamespaceRecord namespace = namespacesByName.get(route.getNamespace());
    if (namespace == null || unreachableNames.contains(namespace.getName())) {
      return;
    }
    CopyRecord staged = CopyRecord.getDefaultInstance();
    try {
      if (!Namespaces.isFenced(namespace)) {
        CopyId id = Copies.createId(resource.getId(), route.getEpoch());
        staged = environment.connect(namespace).executeCommand(Copies.createDiscard(id));
      }
    } catch (IOException _) {
      unreachableNames.add(namespace.getName());
      return;
    }
    if (Copies.wasActivated(staged)) {
      supersedeCopy(fenced, resource, route);
    } else {
      environment.logWarning(
          "The move of %s is aborted, because its source may have lost entries"
              .formatted(resource.getName()));
      releaseCopy(fenced, resource, route.getEpoch());
    }
  }

  private void supersedeCopy(CopyRecord copy, ResourceRecord resource, Route successor)
      throws IOException {
    if (environment.getFeatureLevel() < FeatureLevel.RELEASE_0_4) {
      // A later attempt finds a fenced copy again.
      NamespaceCommand.Builder retire = NamespaceCommand.newBuilder().setCopy(copy.getId());
      retire.getRetireBuilder().setMoveEpoch(copy.getSuccessor().getEpoch());
      if (copy.hasSuccessor()) {
        environment.proposeCommand(retire.build());
      } else {
        fenceCopy(copy);
      }
      return;
    }
    CopyRecord retired = environment.proposeCommand(Copies.createSupersession(copy, successor));
    if (ReclaimRules.hasUnknownDigest(retired)) {
      environment.logWarning(
          "Copy %s of %s has lost the Seal of its move to %s; it is sealed again and kept as DIVERGED"
              .formatted(
                  Copies.formatId(copy.getId()), resource.getName(), successor.getNamespace()));
    }
  }

  /**
   * Aborts every move up to {@code moveEpoch}, and then ends the fence if the copy stays listed.
   */
  private void releaseCopy(CopyRecord copy, ResourceRecord resource, long moveEpoch)
      throws IOException {
    CopyRecord record = copy;
    for (long epoch : new long[] {copy.getPinEpoch(), moveEpoch}) {
      if (epoch != 0 && (record.getPinEpoch() == epoch || record.getAbortedEpoch() < epoch)) {
        record = environment.proposeCommand(Copies.createAbortWithoutDestination(copy, epoch));
      }
    }
    if (findRole(copy, resource).orElse(Role.PURGED) == Role.PURGED
        || (resource.getClosed() && !isHistoryRegistered)) {
      // A gateway that is cut off could write to it, or the report of a lost Purge could unlist it.
      fenceCopy(record);
    } else {
      setFence(record, 0);
    }
  }

  private static Optional<Role> findRole(CopyRecord copy, ResourceRecord resource) {
    return Resources.findCopy(resource, copy.getId().getEpoch()).map(CopyLocation::getRole);
  }

  /**
   * Reads every namespace that the latest backup of the directory lists. Throws unless all answer.
   */
  private void compareWithNamespaces() throws IOException {
    // The directory may yet accept the report of a Purge that the log has lost.
    for (CopyRecord copy :
        listCopies(copy -> Copies.isCurrent(copy) && copy.getAttributes().getClosed())) {
      fenceCopy(copy);
    }
    Map<String, List<CopyRecord>> copiesByResourceId =
        listCopies(copy -> Copies.precedesRetirement(copy) && !copy.hasSuccessor()).stream()
            .collect(Collectors.groupingBy(copy -> copy.getId().getResourceId()));
    for (NamespaceRecord namespace : listOtherNamespaces(findLatestConfiguration())) {
      for (CopyRecord other :
          environment.connect(namespace).findCopies(copiesByResourceId.keySet())) {
        for (CopyRecord copy :
            copiesByResourceId.getOrDefault(other.getId().getResourceId(), List.of())) {
          compareWithOtherCopy(copy, other);
        }
      }
    }
  }

  /** A later copy that was purged, or has moved on since, has left only its tombstone. */
  private void compareWithOtherCopy(CopyRecord copy, CopyRecord other) throws IOException {
    if (copy.getId().getEpoch() < other.getId().getEpoch()
        && (other.getState() != CopyState.DELETED || Copies.wasActivated(other))) {
      environment.logWarning(
          "Copy %s serves no client until the directory answers, because %s exists"
              .formatted(Copies.formatId(copy.getId()), Copies.formatId(other.getId())));
      fenceCopy(copy);
    } else if (Copies.isCurrent(other) && Copies.isAbortedFor(other, copy.getId().getEpoch())) {
      environment.proposeCommand(Copies.createDiscard(copy.getId()));
    }
  }

  /** This namespace may have lost the backup that adds or removes another. */
  private Configuration findLatestConfiguration() throws IOException {
    Configuration latest = state.getBackup().getConfiguration();
    if (latest.getDirectoryId().isEmpty()) {
      throw new IOException("the directory does not answer, and no backup lists the namespaces");
    }
    for (NamespaceRecord namespace : listOtherNamespaces(latest)) {
      try {
        Configuration other =
            environment.connect(namespace).readBackup().getBackup().getConfiguration();
        latest = BackupState.CONFIGURATION_ORDER.compare(other, latest) > 0 ? other : latest;
      } catch (IOException _) {
        // Its listing fails too, unless the latest configuration omits it.
      }
    }
    return latest;
  }

  private List<NamespaceRecord> listOtherNamespaces(Configuration configuration)
      throws IOException {
    return DirectoryConfiguration.parseFrom(configuration.getContent()).getNamespacesList().stream()
        .filter(namespace -> Namespaces.isInUse(namespace) && !namespace.getName().equals(name))
        .toList();
  }

  private static DirectoryQuery.Builder createQuery() {
    return DirectoryQuery.newBuilder().setLimit(PAGE_SIZE);
  }

  /** Fences a copy for no particular move, and so refuses the Abort of each. */
  private void fenceCopy(CopyRecord copy) throws IOException {
    setFence(copy, Math.max(copy.getId().getEpoch(), copy.getAbortedEpoch()) + 1);
  }

  private CopyRecord setFence(CopyRecord copy, long moveEpoch) throws IOException {
    NamespaceCommand.Builder command = NamespaceCommand.newBuilder().setCopy(copy.getId());
    command.getSetRecoveryFenceBuilder().setMoveEpoch(moveEpoch);
    return copy.getUnconfirmedMoveEpoch() == moveEpoch
        ? copy
        : environment.proposeCommand(command.build());
  }

  private void proposeCheck(SealCheck.Builder check) throws IOException {
    environment.proposeCommand(NamespaceCommand.newBuilder().setRecordSealCheck(check).build());
  }

  private List<CopyRecord> listCopies(Predicate<CopyRecord> filter) {
    return state.getRecords().stream().filter(filter).toList();
  }

  private static NamespaceCommand createRecoveryMark(CopyRecord copy) {
    NamespaceCommand.Builder command = NamespaceCommand.newBuilder().setCopy(copy.getId());
    command.getMarkClosedBeforeRecoveryBuilder();
    return command.build();
  }
}
