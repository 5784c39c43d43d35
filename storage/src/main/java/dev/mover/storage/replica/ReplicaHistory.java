package dev.mover.storage.replica;

import dev.mover.protocol.ForkPoint;
import dev.mover.protocol.replica.ReplicaFault;
import dev.mover.protocol.replica.ReplicaState;
import dev.mover.storage.spi.CopyStore;
import dev.mover.storage.spi.VersionedDigest;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects that a replica holds writes that a forced recovery has lost; see {@link RestoreMarkers}.
 * It keeps them until the new history needs their versions, since its member may yet lead and
 * advance the record to them. Thread-safe.
 */
public final class ReplicaHistory {
  static final String INVALID_REASON = "it may hold writes that its log lacks";
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaHistory.class);

  private final RestoreMarkers markers;
  private final Replica replica;
  private final ReplicaStateHolder state;

  ReplicaHistory(RestoreMarkers markers, Replica replica, ReplicaStateHolder state) {
    this.markers = markers;
    this.replica = replica;
    this.state = state;
  }

  /**
   * Returns {@code restore} with the updates of the marker around it.
   *
   * @param isFromPeer whether it copies another member's replica of the same copy
   */
  public ReplicaRewriter.Restore trackRestore(boolean isFromPeer, ReplicaRewriter.Restore restore) {
    int term = markers.getCurrentTerm();
    return (format, directory, recheckExisting) -> {
      if (isFromPeer) {
        markers.addMarker(replica.getId(), term);
      }
      CopyStore store = restore.run(format, directory, recheckExisting);
      try {
        // A rebase, which uses another directory, keeps the replica's later writes.
        if (directory.equals(replica.getPath())
            && !markers.getCurrentHistory().startedAfter(term)) {
          markers.updateMarker(replica.getId(), term);
        }
        return store;
      } catch (IOException e) {
        store.close();
        throw e;
      }
    };
  }

  /** Like {@link #trackRestore}, for content that the fork's log has not confirmed. */
  public ReplicaRewriter.Restore trackForkRestore(ReplicaRewriter.Restore restore) {
    return (format, directory, recheckExisting) -> {
      markers.addMarker(replica.getId(), RestoreMarkers.FORK_TERM);
      markers.updateMarker(replica.getId(), RestoreMarkers.FORK_TERM);
      return restore.run(format, directory, recheckExisting);
    };
  }

  /** Returns whether the files may hold writes of a fork's source that the fork lacks. */
  boolean isUnconfirmed() {
    return needsForkCheck() || isInvalid();
  }

  private boolean needsForkCheck() {
    return markers.hasForkMarker(replica.getId());
  }

  /**
   * Makes the replica of a finished fork unusable until its next restore, unless it is at the fork
   * point. A member that the leader left out may have copied a later version of the source, and
   * would skip the fork's first writes as a redo. Must precede each change and each read.
   */
  void checkForkPoint(CopyStore store) throws ReplicaUnavailableException {
    ForkPoint point = replica.getRecord().getForkPoint();
    if (point.getDigest().isEmpty() || !needsForkCheck()) {
      return;
    }
    VersionedDigest stored = store.getVersionedDigest();
    try {
      // The source's files grow before its version does, and the digest ignores zeros.
      if (stored.version() == point.getVersion()
          && stored.digest().toBytes().equals(point.getDigest())
          && store.getVolumeSizeBytes() == point.getVolumeSizeBytes()) {
        markers.removeMarkerDurably(replica.getId());
        return;
      }
      markers.updateMarker(replica.getId(), RestoreMarkers.INVALID_TERM);
    } catch (IOException e) {
      throw state.handleFlushFailure(e);
    }
    LOG.info(
        "Replica {} is copied again, because its version {} differs from the fork point at {}",
        replica.getPath(),
        stored.version(),
        point.getVersion());
    recordFaultIfInvalid();
    state.checkUsable();
  }

  /** Throws if files at {@code version} are ahead of the record and from an earlier history. */
  public void checkNoLostWrites(long version) throws ReplicaUnavailableException {
    if (version > replica.getRecord().getVersion()
        && markers.isFromEarlierHistory(replica.getId(), markers.getCurrentTerm())) {
      throw state.createUnavailable(INVALID_REASON);
    }
  }

  /**
   * Makes the replica unusable until its next restore, if it may hold lost writes. Must precede
   * each change and each state transfer of {@code term}.
   */
  public void invalidateLostWrites(int term) throws IOException {
    if (markers.isFromEarlierHistory(replica.getId(), term)) {
      try (ReplicaHandle handle = replica.acquireHandle()) {
        if (handle.getStore().getVersionedDigest().version() <= replica.getRecord().getVersion()) {
          markers.removeMarkerDurably(replica.getId());
          return;
        }
      } catch (ReplicaUnavailableException e) {
        LOG.debug("The version of the replica is unknown", e);
      }
      LOG.warn("Replica {} is copied again, because {}", replica.getPath(), INVALID_REASON);
      markers.updateMarker(replica.getId(), RestoreMarkers.INVALID_TERM);
      recordFaultIfInvalid();
    }
  }

  /** Removes the marker if the log explains every write in the files. */
  void removeMarkerIfReached() {
    try {
      markers.removeMarkerIf(
          replica.getId(),
          () -> {
            ReplicaState current = replica.getState();
            return current.flushedVersion() != ReplicaState.NO_VERSION
                && current.flushedVersion() <= current.record().getVersion()
                && !isUnconfirmed();
          });
    } catch (IOException e) {
      LOG.warn("Cannot delete the restore marker of {}: {}", replica.getPath(), e.toString());
    }
  }

  boolean isInvalid() {
    return markers.isInvalid(replica.getId());
  }

  void recordFaultIfInvalid() {
    if (isInvalid()) {
      state.recordFault(ReplicaFault.Kind.INCOMPLETE, INVALID_REASON);
      state.applyTransition(ReplicaState::invalidateFiles);
    }
  }
}
