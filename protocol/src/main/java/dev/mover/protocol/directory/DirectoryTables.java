package dev.mover.protocol.directory;

import dev.mover.protocol.AuditEvent;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DirectoryResult;
import dev.mover.protocol.DrainFailure;
import dev.mover.protocol.DrainRecord;
import dev.mover.protocol.MoveRecord;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.PlacementPolicy;
import dev.mover.protocol.Reconciliation;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.SettledResource;
import dev.mover.protocol.SshKey;
import dev.mover.protocol.SweepRecord;
import dev.mover.protocol.TokenRevocation;
import java.util.List;
import java.util.Optional;

/**
 * The directory's schema. Resources and moves are written only through {@link #putResource} and
 * {@link #putMove}, which derive the indexes, the namespace counts and the change stream from the
 * difference between the old and the new record.
 */
final class DirectoryTables {
  static final String COPY_DELETE_ACTION = "copy.delete";
  static final String DIRECTORY_ID = "directory-id";
  static final String EPOCH_FLOOR = "epoch-floor";
  static final String MOVE_SEQUENCE = "move-sequence";
  static final String REVISION = "revision";
  static final String REVOCATION_CHANGE_PREFIX = "token ";
  static final String SSH_KEY_CHANGE_PREFIX = "ssh-key ";
  static final long RETAINED_CHANGE_COUNT = 1_000_000;

  final Table<ResourceRecord> resources;
  final Table<String> resourceIndex;
  final Table<MoveRecord> moves;
  final Table<String> moveIndex;
  final Table<NamespaceRecord> namespaces;

  /** By namespace. */
  final Table<DrainRecord> drains;

  /** The namespace of every drain ever started, by drain id. */
  final Table<String> drainNamespaces;

  /** The resource ids that a partial drain has yet to move, by namespace and resource id. */
  final Table<String> drainTargets;

  /** By namespace and resource id. */
  final Table<DrainFailure> drainFailures;

  /** The node id of each gateway that has sent a heartbeat and was not removed, by node id. */
  final Table<String> gateways;

  /** By namespace and resource id, until a later incarnation of the namespace is fenced. */
  final Table<SettledResource> settledResources;

  final Table<TokenRevocation> revocations;

  /** By fingerprint. */
  final Table<SshKey> sshKeys;

  /** The fingerprint of each record of {@link #sshKeys}, by its id. */
  final Table<String> sshKeyIds;

  final Table<AuditEvent> events;
  final Table<SweepRecord> sweeps;

  /** The outcome of each command that had a request id. */
  final Table<DirectoryResult> receipts;

  /** A resource id, or a prefixed token id or fingerprint, by revision. */
  final Table<String> changes;

  final Table<String> metadata;

  private final Table<Reconciliation> reconciliations;
  private final Table<PlacementPolicy> placementPolicies;

  /**
   * The ids of pruned ABORTED moves. A delayed BeginMove of a pruned COMPLETED move needs no entry:
   * it has either a receipt or an outdated source epoch.
   */
  final Table<String> prunedMoveIds;

  private final RetentionQueue endedMoves;

  /** Separate from {@link #otherEvents}, so that no drain displaces an operator's action. */
  private final RetentionQueue copyDeletionEvents;

  private final RetentionQueue otherEvents;

  DirectoryTables(KeyValueStore store, long historyCapacity) {
    prunedMoveIds = Table.ofStrings(store, "pruned-move");
    endedMoves = new RetentionQueue(store, "retained-move", historyCapacity);
    copyDeletionEvents = new RetentionQueue(store, "retained-deletion", historyCapacity);
    otherEvents = new RetentionQueue(store, "retained-event", historyCapacity);
    resources = Table.ofMessages(store, "resource", ResourceRecord.parser());
    resourceIndex = Table.ofStrings(store, "resource-index");
    moves = Table.ofMessages(store, "move", MoveRecord.parser());
    moveIndex = Table.ofStrings(store, "move-index");
    namespaces = Table.ofMessages(store, "namespace", NamespaceRecord.parser());
    drains = Table.ofMessages(store, "drain", DrainRecord.parser());
    drainNamespaces = Table.ofStrings(store, "drain-namespace");
    drainTargets = Table.ofStrings(store, "drain-target");
    drainFailures = Table.ofMessages(store, "drain-failure", DrainFailure.parser());
    gateways = Table.ofStrings(store, "gateway");
    settledResources = Table.ofMessages(store, "settled-resource", SettledResource.parser());
    revocations = Table.ofMessages(store, "revocation", TokenRevocation.parser());
    sshKeys = Table.ofMessages(store, "ssh-key", SshKey.parser());
    sshKeyIds = Table.ofStrings(store, "ssh-key-id");
    events = Table.ofMessages(store, "event", AuditEvent.parser());
    sweeps = Table.ofMessages(store, "sweep", SweepRecord.parser());
    receipts = Table.ofMessages(store, "receipt", DirectoryResult.parser());
    changes = Table.ofStrings(store, "change");
    metadata = Table.ofStrings(store, "metadata");
    reconciliations = Table.ofMessages(store, "reconciliation", Reconciliation.parser());
    placementPolicies = Table.ofMessages(store, "placement-policy", PlacementPolicy.parser());
  }

  Optional<ResourceRecord> findResourceByName(String name) {
    return resourceIndex.find(IndexKeys.getNameKey(name)).map(resources::get);
  }

  void putResource(ResourceRecord.Builder builder) {
    ResourceRecord before =
        resources.find(builder.getId()).orElse(ResourceRecord.getDefaultInstance());
    boolean live = builder.getState() == ResourceRecord.State.LIVE;
    if (live != Resources.isLive(before)
        || (live && !builder.getRoute().equals(before.getRoute()))
        || (live && !builder.getName().equals(before.getName()))) {
      builder.setRevision(appendChange(builder.getId()));
    }
    ResourceRecord after = builder.build();
    resources.put(after.getId(), after);
    resourceIndex.replaceKeys(IndexKeys.listKeys(before), IndexKeys.listKeys(after), after.getId());
    NamespaceCounts counts = new NamespaceCounts();
    counts.addResource(before, -1);
    counts.addResource(after, 1);
    counts.applyTo(namespaces);
  }

  void putMove(MoveRecord.Builder builder) {
    MoveRecord before = moves.find(builder.getId()).orElse(MoveRecord.getDefaultInstance());
    MoveRecord after = builder.build();
    moves.put(after.getId(), after);
    moveIndex.replaceKeys(IndexKeys.listKeys(before), IndexKeys.listKeys(after), after.getId());
    NamespaceCounts counts = new NamespaceCounts();
    counts.addMove(before, -1);
    counts.addMove(after, 1);
    counts.applyTo(namespaces);
  }

  /** Call once per move, when no copy refers to it any longer. Prunes the oldest such move. */
  void archiveMove(String moveId) {
    endedMoves.appendKey(moveId).map(moves::get).ifPresent(this::pruneMove);
  }

  private void pruneMove(MoveRecord move) {
    moves.delete(move.getId());
    IndexKeys.listKeys(move).forEach(moveIndex::delete);
    if (!move.getCommitted()) {
      prunedMoveIds.put(move.getId(), "");
    }
  }

  /** Appends to the change stream and returns the new revision. */
  long appendChange(String change) {
    long revision = incrementCounter(REVISION);
    changes.put(Table.formatKey(revision), change);
    if (revision > RETAINED_CHANGE_COUNT) {
      changes.delete(Table.formatKey(revision - RETAINED_CHANGE_COUNT));
    }
    return revision;
  }

  void appendEvent(DirectoryCommand command, String action, String subject, String detail) {
    long sequence = incrementCounter("event-sequence");
    String key = Table.formatKey(Long.MAX_VALUE - sequence);
    RetentionQueue queue = action.equals(COPY_DELETE_ACTION) ? copyDeletionEvents : otherEvents;
    queue.appendKey(key).ifPresent(events::delete);
    events.put(
        key,
        AuditEvent.newBuilder()
            .setSequence(sequence)
            .setTimeMillis(command.getTimeMillis())
            .setActor(command.getActor())
            .setAction(action)
            .setSubject(subject)
            .setDetail(detail)
            .build());
  }

  /** An erased directory may have allocated every epoch up to this one, for any resource. */
  long getEpochFloor() {
    return getCounter(EPOCH_FLOOR);
  }

  PlacementPolicy getPlacementPolicy() {
    return placementPolicies.find("current").orElse(PlacementPolicy.getDefaultInstance());
  }

  void putPlacementPolicy(PlacementPolicy policy) {
    placementPolicies.put("current", policy);
  }

  Optional<Reconciliation> findReconciliation() {
    return reconciliations.find("latest");
  }

  void putReconciliation(Reconciliation pass) {
    reconciliations.put("latest", pass);
  }

  boolean isReconciling() {
    return findReconciliation().filter(pass -> !pass.getIsComplete()).isPresent();
  }

  /** Returns the namespaces that may hold unlisted copies, and are not declared lost. */
  List<String> listUnreadNamespaces() {
    return findReconciliation().stream()
        .flatMap(pass -> pass.getUnreadNamespacesList().stream())
        .filter(name -> !Namespaces.isFenced(namespaces.get(name)))
        .toList();
  }

  long getCounter(String name) {
    return metadata.find(name).map(Long::parseLong).orElse(0L);
  }

  long incrementCounter(String name) {
    long value = getCounter(name) + 1;
    metadata.put(name, Long.toString(value));
    return value;
  }
}
