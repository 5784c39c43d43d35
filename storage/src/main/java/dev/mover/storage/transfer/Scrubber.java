package dev.mover.storage.transfer;

import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.namespace.Copies;
import dev.mover.runtime.background.BackgroundScheduler;
import dev.mover.runtime.failure.Failpoints;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.replica.FileStamp;
import dev.mover.storage.replica.Replica;
import dev.mover.storage.replica.ReplicaHandle;
import dev.mover.storage.replica.ReplicaSet;
import dev.mover.storage.replica.ReplicaUnavailableException;
import dev.mover.storage.spi.CopyStore;
import dev.mover.storage.spi.CorruptCopyException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rereads this member's current replicas in the background, so that damage is found and repaired.
 */
public final class Scrubber {
  private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);

  private final NamespaceGroup group;
  private final ReplicaSet replicas;

  /** The volumes that {@link #checkVolumesAfterStart} has verified, which the first scrub skips. */
  private final Set<CopyId> checkedIds = ConcurrentHashMap.newKeySet();

  /** Those that it has yet to verify, from its first run on. Runs do not overlap. */
  private @Nullable List<Replica> uncheckedVolumes;

  public Scrubber(NamespaceGroup group, ReplicaSet replicas) {
    this.group = group;
    this.replicas = replicas;
  }

  /** Verifies each current replica once, in random order so that restarts starve none. */
  public void scrubReplicas() {
    List<Replica> candidates = new ArrayList<>(replicas.getReplicas());
    Collections.shuffle(candidates);
    for (Replica replica : candidates) {
      CopyRecord record = replica.getRecord();
      if (group.getStatus().ready() && Copies.isCurrent(record) && record.getVersion() > 0) {
        BackgroundScheduler.PROCESS.awaitMetadataRead();
        if (!checkedIds.remove(replica.getId())) {
          verifyReplica(replica);
        }
        discardOverwrittenData(replica);
      }
    }
  }

  /** Verifies the volumes that were just filled, so that a later move need not reread them. */
  public void checkFilledVolumes() {
    for (Replica replica : replicas.getOpenReplicas()) {
      CopyRecord record = replica.getRecord();
      if (Copies.isCurrent(record)
          && record.getPinEpoch() == 0
          && replica.getVolumeStamp().isEarlyCheckDue()) {
        verifyReplica(replica);
      }
    }
  }

  /**
   * Advances the first scrub of each volume to when it is idle, because a restart loses the stamps
   * that spare a move three of its four reads.
   */
  public void checkVolumesAfterStart() {
    if (uncheckedVolumes == null) {
      uncheckedVolumes = new ArrayList<>(replicas.getReplicas());
    }
    List<Replica> busyVolumes = new ArrayList<>();
    for (Replica replica : uncheckedVolumes) {
      CopyRecord record = replica.getRecord();
      if (!Copies.isCurrent(record) || !replica.getVolumeStamp().isWorthChecking()) {
        continue;
      }
      if (record.getPinEpoch() == 0 && replica.getVolumeStamp().isIdle()) {
        BackgroundScheduler.PROCESS.awaitMetadataRead();
        verifyReplica(replica);
        if (!replica.getVolumeStamp().isWorthChecking()) {
          checkedIds.add(replica.getId());
        }
      } else {
        busyVolumes.add(replica);
      }
    }
    uncheckedVolumes = busyVolumes;
  }

  /**
   * What a change has overwritten is evidence only in an old copy. This member may not have applied
   * Seal yet, so the leader decides whether the copy is one.
   */
  private void discardOverwrittenData(Replica replica) {
    try (ReplicaHandle handle = replica.acquireHandle()) {
      long version = replica.getFlushedVersion();
      if (hasOverwrittenData(handle.getStore())
          && SealCheck.isUnsealedAtLeader(group, replica.getId())) {
        handle.getStore().discardOverwrittenData(version);
        handle.getStore().repairConfiguration(replica.getRewriter().getSavedDataTarget());
      }
    } catch (IOException e) {
      LOG.debug("Overwritten data is left to the next scrub", e);
    }
  }

  private static boolean hasOverwrittenData(CopyStore store) throws IOException {
    try {
      store.verifyOverwrittenData();
      return false;
    } catch (CorruptCopyException e) {
      return true;
    }
  }

  static void verifyReplica(Replica replica) {
    verifyReplica(replica, replica::reportReadFailure);
  }

  /** Verifies a replica from which a restore may have received corrupt data. */
  static void verifySuspectReplica(Replica replica) {
    verifyReplica(replica, replica::reportTransferFailure);
  }

  private static void verifyReplica(Replica replica, Consumer<IOException> failureListener) {
    FileStamp stamp = replica.getVolumeStamp().beginCheck();
    try (ReplicaHandle handle = replica.acquireHandle()) {
      replica.flush();
      long version = handle.getStore().getVersionedDigest().version();
      handle.getStore().verifyInFull();
      replica.getVolumeStamp().finishCheck(stamp, version);
      Failpoints.reach("storage.afterFullCheck", replica.getId().getResourceId());
    } catch (ReplicaUnavailableException e) {
      LOG.debug("Verification is skipped", e);
    } catch (IOException e) {
      failureListener.accept(e);
      LOG.warn("Cannot verify {}: {}", replica.getPath(), e.getMessage());
    }
  }
}
