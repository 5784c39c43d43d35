package dev.mover.protocol.directory;

import static dev.mover.protocol.directory.GuardException.require;
import static dev.mover.protocol.directory.GuardException.requireIdentifier;

import dev.mover.protocol.AuditEvent;
import dev.mover.protocol.ChangePosition;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DirectoryConfiguration;
import dev.mover.protocol.DirectoryPage;
import dev.mover.protocol.DirectoryQuery;
import dev.mover.protocol.DirectoryResult;
import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.IncarnationVerdict;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.Reconciliation;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.RouteChanges;
import dev.mover.protocol.SshKey;
import dev.mover.protocol.SweepRecord;
import dev.mover.protocol.TokenRevocation;
import dev.mover.protocol.namespace.SshKeySet;
import java.util.List;
import java.util.Optional;

/**
 * The directory as a deterministic function of its commands. All state is in the {@link
 * KeyValueStore}; an instance is cheap and not thread-safe.
 *
 * <p>The guards are in {@link ResourceTransitions}, {@link RenameTransitions}, {@link
 * MoveTransitions}, {@link DrainTransitions}, {@link NamespaceTransitions}, {@link
 * RemovalTransitions}, {@link PlacementTransitions}, {@link ReplacementTransitions} and {@link
 * IncarnationTransitions}. Each checks all of its guards before its first write, so a rejected
 * command changes no record.
 */
public final class DirectoryStateMachine {
  /** Applies separately to ended moves, to events about old copies, and to all other events. */
  private static final int HISTORY_CAPACITY = 5_000_000;

  private static final int RETAINED_SWEEP_COUNT = 200;
  private static final int MAX_SWEEP_REPORT_BYTES = 256 * 1024;

  private final DirectoryTables tables;
  private final DrainProgress drainProgress;
  private final NamespaceTransitions namespaces;
  private final IncarnationTransitions incarnations;
  private final MoveTransitions moves;
  private final ResourceTransitions resources;
  private final RenameTransitions renames;
  private final DrainTransitions drains;
  private final RebuildTransitions rebuilds;
  private final RemovalTransitions removals;

  private final DirectoryQueries queries;

  public DirectoryStateMachine(KeyValueStore store) {
    this(store, HISTORY_CAPACITY);
  }

  DirectoryStateMachine(KeyValueStore store, long historyCapacity) {
    tables = new DirectoryTables(store, historyCapacity);
    drainProgress = new DrainProgress(tables);
    namespaces = new NamespaceTransitions(tables);
    incarnations = new IncarnationTransitions(tables, drainProgress);
    moves = new MoveTransitions(tables, namespaces, drainProgress);
    resources = new ResourceTransitions(tables, namespaces, moves, drainProgress);
    renames = new RenameTransitions(tables, resources);
    drains = new DrainTransitions(tables, namespaces, moves, drainProgress);
    rebuilds = new RebuildTransitions(tables, incarnations, moves, drainProgress);
    removals = new RemovalTransitions(tables, moves, resources);

    queries = new DirectoryQueries(tables, drainProgress);
  }

  public DirectoryResult apply(DirectoryCommand command) {
    String requestId = command.getRequestId();
    Optional<DirectoryResult> receipt =
        requestId.isEmpty() ? Optional.empty() : tables.receipts.find(requestId);
    DirectoryResult outcome = receipt.orElseGet(() -> execute(command));
    if (receipt.isEmpty() && !requestId.isEmpty()) {
      tables.receipts.put(requestId, outcome);
    }
    return new ResultBuilder(tables, outcome).build(command);
  }

  /**
   * Returns one page of results.
   *
   * @throws IllegalArgumentException if {@code query} is malformed
   */
  public DirectoryPage query(DirectoryQuery query) {
    return queries.query(query);
  }

  /** Returns the current values of up to {@code limit} changes after {@code position}. */
  public RouteChanges listChanges(ChangePosition position, int limit) {
    return queries.listChanges(position, limit);
  }

  public ChangePosition getPosition() {
    return queries.getPosition();
  }

  /** Returns the record of {@code namespace}, even if it is REMOVED. */
  public Optional<NamespaceRecord> findNamespace(String namespace) {
    return tables.namespaces.find(namespace);
  }

  public Optional<ResourceRecord> findResource(String id) {
    return tables.resources.find(id);
  }

  /** Returns whether any namespace has ever registered. */
  public boolean hasNamespaces() {
    return !tables.namespaces.listAfter("", 1).isEmpty();
  }

  public boolean isGatewayRegistered(String nodeId) {
    return tables.gateways.contains(nodeId);
  }

  public List<String> listGatewayIds() {
    return tables.gateways.listAll("");
  }

  /** Returns the evidence that this directory has lost its state, until it is rebuilt. */
  public Optional<String> findLoss() {
    return incarnations.findLoss();
  }

  /** Returns the answer to the member that reports {@code report}. */
  public IncarnationVerdict decideVerdict(DirectoryCommand.RegisterNamespace report) {
    return incarnations.decideVerdict(report);
  }

  /** Returns whether applying {@code report} would change any state. */
  public boolean needsRegistration(DirectoryCommand.RegisterNamespace report) {
    return incarnations.needsRegistration(report);
  }

  public long getEpochFloor() {
    return tables.getEpochFloor();
  }

  /** Returns whether a rebuild has begun and not finished. */
  public boolean isRebuilding() {
    return rebuilds.hasBegun();
  }

  /** Returns nothing until the directory has reached feature level 4. */
  public Optional<Reconciliation> findReconciliation() {
    return tables.findReconciliation();
  }

  /** Returns the namespaces that may hold unlisted copies, and are not declared lost. */
  public List<String> listUnreadNamespaces() {
    return tables.listUnreadNamespaces();
  }

  /** Returns what namespaces store for a rebuild, besides the revocations and SSH keys. */
  public DirectoryConfiguration describeConfiguration() {
    return rebuilds.describeConfiguration();
  }

  public List<String> listRevokedTokenIds() {
    return tables.revocations.listAll("").stream().map(TokenRevocation::getTokenId).toList();
  }

  /** Includes the removed keys. */
  public List<SshKey> listSshKeys() {
    return tables.sshKeys.listAll("");
  }

  /** Returns the {@link SshKeySet#getChecksum} of {@link #listSshKeys}. */
  public long getSshKeyChecksum() {
    return tables.getCounter(SshKeyTransitions.CHECKSUM);
  }

  private DirectoryResult execute(DirectoryCommand command) {
    try {
      dispatch(command);
    } catch (GuardException e) {
      return e.toResult();
    }
    drainProgress.updateStates(command.getTimeMillis());
    return DirectoryResult.getDefaultInstance();
  }

  private void dispatch(DirectoryCommand command) throws GuardException {
    switch (command.getOperationCase()) {
      case RESERVE_NAME -> resources.reserveName(command);
      case COMMIT_CREATE -> resources.commitCreate(command.getCommitCreate());
      case ABORT_CREATE ->
          resources.abortCreate(
              command.getAbortCreate().getResourceId(), command.getAbortCreate().getReason());
      case SET_CLOSED -> resources.setClosed(command);
      case RENEW_LEASE -> resources.renewLease(command);
      case SET_VOLUME_SIZE -> resources.setVolumeSize(command.getSetVolumeSize());
      case BEGIN_RENAME -> renames.beginRename(command);
      case COMMIT_RENAME -> renames.commitRename(command);
      case ROTATE_NAMES -> renames.rotateNames(command);
      case RELIST_COPY -> rebuilds.relistCopy(command);
      case BEGIN_MOVE -> moves.beginMove(command, /* isRecovery= */ false);
      case UPDATE_MOVE -> moves.updateMove(command.getUpdateMove());
      case RELEASE_MOVE -> moves.releaseMove(command);
      case CANCEL_MOVE -> moves.cancelMove(command);
      case COMMIT_MOVE -> moves.commitMove(command.getCommitMove(), command.getTimeMillis());
      case RECORD_RETIRED ->
          moves.recordRetired(command.getRecordRetired().getMoveId(), command.getTimeMillis());
      case ABORT_MOVE -> abortMove(command);
      case RECORD_DELETED -> resources.recordDeleted(command);
      case RECORD_DIVERGED -> resources.recordDiverged(command);
      case START_DRAIN -> drains.startDrain(command);
      case START_PLAN -> drains.startPlan(command);
      case UPDATE_DRAIN -> drains.updateDrain(command);
      case FAIL_DRAIN_RESOURCE -> drains.failResource(command.getFailDrainResource());
      case REGISTER_NAMESPACE -> incarnations.registerNamespace(command);
      case SET_NAMESPACE_STATE -> namespaces.setState(command);
      case SET_PLACEMENT_RULE -> new PlacementTransitions(tables).setRule(command);
      case LABEL_NAMESPACE -> new PlacementTransitions(tables).labelNamespace(command);
      case BEGIN_REPLACEMENT -> new ReplacementTransitions(tables).beginReplacement(command);
      case END_REPLACEMENT -> new ReplacementTransitions(tables).endReplacement(command);
      case FORGET_NODE -> new ReplacementTransitions(tables).forgetNode(command);
      case CONFIRM_DRAIN -> drains.confirmDrain(command.getConfirmDrain(), command.getTimeMillis());
      case BEGIN_REMOVAL -> removals.beginRemoval(command);
      case SUSPEND_NAMESPACE -> removals.suspendNamespace(command.getSuspendNamespace());
      case DECLARE_LOST -> removals.declareLost(command);
      case RECOVER_RESOURCE -> removals.recoverResource(command);
      case DROP_LOST_COPIES -> removals.dropLostCopies(command);
      case FINISH_REMOVAL -> removals.finishRemoval(command);
      case REGISTER_GATEWAY -> {
        String nodeId = command.getRegisterGateway().getNodeId();
        tables.gateways.put(nodeId, nodeId);
      }
      case REMOVE_GATEWAY -> {
        String nodeId = command.getRemoveGateway().getNodeId();
        tables.gateways.delete(nodeId);
        tables.appendEvent(command, "node.remove", nodeId, "");
      }
      case REVOKE_TOKEN -> revokeToken(command);
      case ADD_SSH_KEY -> new SshKeyTransitions(tables).addKey(command);
      case MERGE_SSH_KEY -> new SshKeyTransitions(tables).mergeKey(command.getMergeSshKey());
      case RECORD_EVENT -> {
        AuditEvent event = command.getRecordEvent();
        tables.appendEvent(command, event.getAction(), event.getSubject(), event.getDetail());
      }
      case RECORD_SWEEP -> recordSweep(command.getRecordSweep());
      case BEGIN_REBUILD -> rebuilds.beginRebuild(command.getBeginRebuild());
      case RECONCILE_RESOURCE -> rebuilds.reconcileResource(command);
      case RECORD_RECONCILIATION ->
          rebuilds.recordReconciliation(command.getRecordReconciliation(), command.getTimeMillis());
      case FINISH_REBUILD -> rebuilds.finishRebuild(command);
      case INITIALIZE -> {
        if (!tables.metadata.contains(DirectoryTables.DIRECTORY_ID)) {
          tables.metadata.put(
              DirectoryTables.DIRECTORY_ID, command.getInitialize().getDirectoryId());
        }
      }
      // A newer version may have applied this entry, so skipping it would make replicas differ.
      case OPERATION_NOT_SET ->
          throw new IllegalStateException("the command has an unknown operation");
    }
  }

  private void abortMove(DirectoryCommand command) throws GuardException {
    DirectoryCommand.AbortMove abort = command.getAbortMove();
    if (command.getFeatureLevel() < FeatureLevel.RELEASE_0_4) {
      abort = abort.toBuilder().clearIsRelocation().build();
    }
    moves.abortMove(abort, command.getTimeMillis());
    if (abort.getDestinationDiscarded()) {
      resources.recordDiscarded(command, tables.moves.get(abort.getMoveId()));
    }
  }

  private void revokeToken(DirectoryCommand command) throws GuardException {
    String tokenId = command.getRevokeToken().getTokenId();
    requireIdentifier("token id", tokenId);
    if (!tables.revocations.contains(tokenId)) {
      tables.revocations.put(tokenId, command.getRevokeToken());
      tables.appendChange(DirectoryTables.REVOCATION_CHANGE_PREFIX + tokenId);
      Optional<String> fingerprint = tables.sshKeyIds.find(tokenId);
      tables.appendEvent(
          command,
          fingerprint.isPresent() ? "ssh-key.remove" : "token.revoke",
          tokenId,
          fingerprint.orElse(""));
    }
  }

  private void recordSweep(SweepRecord sweep) throws GuardException {
    require(
        sweep.getReport().size() <= MAX_SWEEP_REPORT_BYTES,
        "the sweep report has %d bytes; the limit is %d",
        sweep.getReport().size(),
        MAX_SWEEP_REPORT_BYTES);
    long sequence = tables.incrementCounter("sweep-sequence");
    tables.sweeps.put(Table.formatKey(Long.MAX_VALUE - sequence), sweep);
    if (sequence > RETAINED_SWEEP_COUNT) {
      tables.sweeps.delete(Table.formatKey(Long.MAX_VALUE - (sequence - RETAINED_SWEEP_COUNT)));
    }
  }
}
