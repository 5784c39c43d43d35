package dev.mover.storage.transfer;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.namespace.Copies;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.replica.Replica;
import dev.mover.storage.replica.ReplicaHandle;
import dev.mover.storage.replica.ReplicaSet;
import dev.mover.storage.replica.ReplicaUnavailableException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rereads this member's current replicas at a limited rate, so that damage is found and repaired.
 */
public final class Scrubber {
  private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);

  /** Opening a replica costs about as much as reading this many bytes. */
  private static final long REPLICA_OVERHEAD_BYTES = 256 << 10;

  private final NamespaceGroup group;
  private final ReplicaSet replicas;
  private final long maxBytesPerSecond;

  public Scrubber(NamespaceGroup group, ReplicaSet replicas, long maxBytesPerSecond) {
    this.group = group;
    this.replicas = replicas;
    this.maxBytesPerSecond = maxBytesPerSecond;
  }

  /** Verifies each current replica once, in random order so that restarts starve none. */
  public void scrubReplicas() {
    List<Replica> candidates = new ArrayList<>(replicas.getReplicas());
    Collections.shuffle(candidates);
    for (Replica replica : candidates) {
      CopyRecord record = replica.getRecord();
      if (group.getStatus().ready() && Copies.isCurrent(record) && record.getVersion() > 0) {
        verifyReplica(replica);
        if (maxBytesPerSecond > 0) {
          double seconds =
              (double) (replica.getSizeBytes() + REPLICA_OVERHEAD_BYTES) / maxBytesPerSecond;
          Uninterruptibles.sleepUninterruptibly(Duration.ofNanos((long) (seconds * 1e9)));
        }
      }
    }
  }

  static void verifyReplica(Replica replica) {
    try (ReplicaHandle handle = replica.acquireHandle()) {
      replica.flush();
      handle.getStore().verify(true);
    } catch (ReplicaUnavailableException e) {
      LOG.debug("Verification is skipped", e);
    } catch (IOException e) {
      replica.reportReadFailure(e);
      LOG.warn("Cannot verify {}: {}", replica.getPath(), e.getMessage());
    }
  }
}
