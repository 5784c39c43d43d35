package dev.mover.storage.replica;

import dev.mover.rpc.service.NodeMetrics;
import dev.mover.runtime.background.BackgroundScheduler;
import dev.mover.runtime.background.PacedQueue;
import dev.mover.storage.payload.PayloadStore;
import java.io.IOException;
import java.util.Collection;
import java.util.function.IntSupplier;

/** Measures the open replicas and the deferred work of a storage node. */
public record StorageMetrics(
    ReplicaSet replicas, ReplicaLayout layout, PayloadStore payloads, IntSupplier logPinningCount)
    implements NodeMetrics.Source {
  @Override
  public void addMetrics(NodeMetrics metrics) throws IOException {
    Collection<Replica> openReplicas = replicas.getOpenReplicas();
    metrics.addSample("storage.open.replicas", "Replicas with an open store", openReplicas.size());
    metrics.addSample(
        "storage.unflushed.replicas",
        "Replicas whose latest changes are durable only in the log",
        openReplicas.stream()
            .filter(replica -> replica.getFlushedVersion() < replica.getRecord().getVersion())
            .count());
    metrics.addSample(
        "storage.log.pinning.replicas",
        "Faulty replicas that kept the last checkpoint from truncating the log",
        logPinningCount.getAsInt());
    metrics.addSample(
        "storage.trash.replicas",
        "Deleted replicas that await unlinking",
        layout.countTrashEntries());
    metrics.addSample(
        "storage.payload.bytes", "Payload files of the log's entries", payloads.measureFileBytes());
    addQueueMetrics(metrics, "disk", BackgroundScheduler.PROCESS.getDisk());
    addQueueMetrics(metrics, "uplink", BackgroundScheduler.PROCESS.getUplink());
  }

  private static void addQueueMetrics(NodeMetrics metrics, String resource, PacedQueue queue) {
    String prefix = "storage.background." + resource;
    metrics.addSample(
        prefix + ".rate.bytes",
        "Bytes per second that background work may use of the " + resource,
        queue.getBytesPerSecond());
    metrics.addSample(
        prefix + ".delay.seconds",
        "Measured queueing delay of the " + resource,
        queue.getDelayNanos() / 1e9);
  }
}
