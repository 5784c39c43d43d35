package dev.mover.protocol.namespace;

import dev.mover.protocol.Attributes;
import dev.mover.protocol.Change;
import dev.mover.protocol.CommandResult;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.ImportRecord;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.NamespaceCommandOrBuilder;
import dev.mover.protocol.Route;
import java.util.Comparator;
import java.util.List;

/** Facts that follow from one {@link CopyRecord}. */
public final class Copies {
  public static final Comparator<CopyId> ID_ORDER =
      Comparator.comparing(CopyId::getResourceId).thenComparingLong(CopyId::getEpoch);

  private Copies() {}

  public static CopyId createId(String resourceId, long epoch) {
    return CopyId.newBuilder().setResourceId(resourceId).setEpoch(epoch).build();
  }

  /** Returns the id of the source of the move that created {@code copy}. */
  public static CopyId getPredecessorId(CopyRecord copy) {
    return createId(copy.getId().getResourceId(), copy.getPredecessor().getEpoch());
  }

  /** Returns {@code RESOURCE_ID-EPOCH}. */
  public static String formatId(CopyId id) {
    return id.getResourceId() + "-" + id.getEpoch();
  }

  /** Returns whether the copy owns the resource. At most one copy of a resource does. */
  public static boolean isCurrent(CopyRecord copy) {
    return copy.getState() == CopyState.ACTIVE || copy.getState() == CopyState.PAUSED;
  }

  /** Returns whether the copy has owned the resource at some time. Stays true. */
  public static boolean wasActivated(CopyRecord copy) {
    return isCurrent(copy) || copy.hasSuccessor() || copy.getPurged();
  }

  /** Returns whether the copy exists, and is neither retired nor deleted. */
  public static boolean precedesRetirement(CopyRecord copy) {
    return isCurrent(copy)
        || copy.getState() == CopyState.STAGING
        || copy.getState() == CopyState.SEALED;
  }

  /** Returns the command that retires {@code copy}, given that {@code successor} was activated. */
  public static NamespaceCommand createSupersession(CopyRecord copy, Route successor) {
    return NamespaceCommand.newBuilder()
        .setCopy(copy.getId())
        .setSupersede(NamespaceCommand.Supersede.newBuilder().setSuccessor(successor))
        .build();
  }

  /** Returns the Abort of a move whose destination is discarded, or was never staged. */
  public static NamespaceCommand createAbortWithoutDestination(CopyRecord source, long moveEpoch) {
    return NamespaceCommand.newBuilder()
        .setCopy(source.getId())
        .setAbort(
            NamespaceCommand.Abort.newBuilder().setMoveEpoch(moveEpoch).setLacksDestination(true))
        .build();
  }

  public static NamespaceCommand createDiscard(CopyId id) {
    return NamespaceCommand.newBuilder()
        .setCopy(id)
        .setDiscard(NamespaceCommand.Discard.getDefaultInstance())
        .build();
  }

  /** Returns whether the copy has data but no name, so that a rebuild could not name it. */
  public static boolean needsName(CopyRecord copy) {
    return copy.getState() != CopyState.ABSENT
        && copy.getState() != CopyState.DELETED
        && copy.getAttributes().getName().isEmpty();
  }

  /**
   * Returns whether a log that has lost entries may lack a reopening of {@code copy}, and the copy
   * does not record that yet. A STAGING copy may lack its Activate too.
   */
  public static boolean needsRecoveryMark(CopyRecord copy) {
    return (isCurrent(copy) || copy.getState() == CopyState.STAGING)
        && copy.getAttributes().getClosed()
        && !copy.getAttributes().getClosedBeforeRecovery();
  }

  /** Returns the highest epoch that the record refers to. */
  public static long getHighestEpoch(CopyRecord copy) {
    return Math.max(
        Math.max(copy.getId().getEpoch(), copy.getSuccessor().getEpoch()),
        Math.max(copy.getPinEpoch(), copy.getAbortedEpoch()));
  }

  /** Returns whether the copy is a fork that has no content of its own yet. */
  public static boolean isUnfinishedFork(CopyRecord copy) {
    return copy.getState() == CopyState.STAGING && copy.hasForkPoint();
  }

  /** Returns whether a majority durably holds this STAGING copy at its recorded version. */
  public static boolean isVerified(CopyRecord copy) {
    return copy.getState() == CopyState.STAGING && !copy.getDigest().isEmpty();
  }

  /**
   * Returns whether a bulk copy must keep a complete replica at {@code replicaVersion}. A restore
   * invalidates the replica until it ends, so Verify counts only the replicas that are kept. A
   * stale {@code copy} keeps more, so a delayed restore or a lagging member cannot undo a Verify.
   */
  public static boolean retainsReplica(CopyRecord copy, long replicaVersion) {
    return replicaVersion >= copy.getMinimumReplicaVersion();
  }

  /** Returns whether the move with {@code moveEpoch} has passed its commit point. Stays true. */
  public static boolean isSealedFor(CopyRecord source, long moveEpoch) {
    return source.hasSuccessor() && source.getSuccessor().getEpoch() == moveEpoch;
  }

  /** Returns whether the move with {@code moveEpoch} can never seal. Stays true. */
  public static boolean isAbortedFor(CopyRecord source, long moveEpoch) {
    return source.getAbortedEpoch() >= moveEpoch && !isSealedFor(source, moveEpoch);
  }

  /** Returns whether a move that is later than its successor may copy this old copy. */
  public static boolean canRecoverFrom(CopyRecord oldCopy, long moveEpoch) {
    return oldCopy.hasSuccessor()
        && oldCopy.getSuccessor().getEpoch() < moveEpoch
        && oldCopy.getState() != CopyState.DELETED;
  }

  public static boolean isPinnedBy(CopyRecord source, long moveEpoch) {
    return isCurrent(source)
        && source.getPinEpoch() == moveEpoch
        && !isAbortedFor(source, moveEpoch);
  }

  /** Returns the command that activates the successor of a sealed copy. Anyone may send it. */
  public static NamespaceCommand createActivation(CopyRecord sealedSource) {
    return NamespaceCommand.newBuilder()
        .setCopy(
            createId(sealedSource.getId().getResourceId(), sealedSource.getSuccessor().getEpoch()))
        .setActivate(
            NamespaceCommand.Activate.newBuilder()
                .setVersion(sealedSource.getVersion())
                .setDigest(sealedSource.getDigest()))
        .build();
  }

  /**
   * Returns the attributes of {@code copy} for its content at another {@code version}, whose last
   * import is unknown. No importer has the resulting write id, so none trusts its baseline.
   */
  public static Attributes invalidateLastImport(CopyRecord copy, long version) {
    Attributes attributes = copy.getAttributes();
    String writeId = "unknown-%d-%d".formatted(copy.getId().getEpoch(), version);
    return attributes.hasLastImport()
        ? attributes.toBuilder()
            .setLastImport(ImportRecord.newBuilder().setWriteId(writeId))
            .build()
        : attributes;
  }

  /** Returns the result that {@code command} has if it is the next entry for {@code copy}. */
  public static CommandResult predictResult(CopyRecord copy, NamespaceCommand command) {
    return new CopyTransitions(copy).applyCommand(command);
  }

  /** Returns whether {@code command} is a step of a move that needs no pause. */
  public static boolean isBatchable(NamespaceCommandOrBuilder command) {
    return command.hasPin()
        || command.hasStage()
        || command.hasSeal()
        || command.hasActivate()
        || command.hasRetire();
  }

  /** Returns the changes that {@code command} adds to its copy if its guard holds. */
  public static List<Change> getChanges(NamespaceCommand command) {
    if (command.hasWrite()) {
      return command.getWrite().getChangesList();
    }
    return (command.hasVerify() ? command.getVerify().getRange() : command.getAppend())
        .getChangesList();
  }
}
