package dev.mover.storage.replica;

import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.runtime.file.DurableFiles;
import dev.mover.storage.spi.ResourceStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs {@link ResourceStore#upgradeReplica} on every replica before the node opens any, since an
 * idle one may stay closed until its scrub. A marker file spares later starts the work.
 */
final class ReplicaUpgrade {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaUpgrade.class);
  private static final int CONCURRENCY = 16;

  private ReplicaUpgrade() {}

  /** A failure does not stop the node, and the next start repeats the upgrade. */
  static void upgradeReplicas(ReplicaLayout layout, List<ResourceStore> stores) throws IOException {
    Path marker = layout.getRebaseDirectory().resolveSibling("upgraded");
    if (DurableFiles.exists(marker)) {
      return;
    }
    Queue<Path> modifiedPaths = new ConcurrentLinkedQueue<>();
    AtomicBoolean hasFailed = new AtomicBoolean();
    ParallelTasks.runAll(
        layout.listEntries().stream()
            .filter(entry -> ReplicaLayout.parseEntry(entry).isPresent())
            .toList(),
        CONCURRENCY,
        directory -> {
          try {
            for (ResourceStore store : stores) {
              modifiedPaths.addAll(store.upgradeReplica(directory));
            }
          } catch (IOException e) {
            LOG.warn("Cannot upgrade {}: {}", directory, e.toString());
            hasFailed.set(true);
          }
        });
    try {
      DurableFiles.sync(modifiedPaths);
      if (!hasFailed.get()) {
        DurableFiles.replace(marker, new byte[0]);
      }
    } catch (IOException e) {
      LOG.warn("Cannot write {}: {}", marker, e.toString());
    }
  }
}
