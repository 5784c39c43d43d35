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
    addSchedulerMetrics(metrics, BackgroundScheduler.PROCESS);
  }

  private static void addSchedulerMetrics(NodeMetrics metrics, BackgroundScheduler scheduler) {
    metrics.addSample(
        "storage.background.clients.backlog.ratio",
        "The part of the last second in which background work waited because clients were slow",
        scheduler.getWorkRate().getBacklogFraction());
    metrics.addSample(
        "storage.background.clients.target.seconds",
        "The latency of clients' commits above which this node, as leader, slows background work",
        scheduler.getClientLatency().getTargetSeconds());
    addDiskMetrics(metrics, "read", scheduler.getDiskReads());
    addDiskMetrics(metrics, "write", scheduler.getDiskWrites());
    metrics.addSample(
        "storage.background.uplink.rate.bytes",
        "Bytes per second on the uplink above which background work waits",
        addQueueMetrics(metrics, "uplink", "the uplink", scheduler.getUplink()).limit());
    metrics.addSample(
        "storage.background.processors.rate.cores",
        "Processors in use by this node above which background work waits",
        addQueueMetrics(metrics, "processors", "the processors", scheduler.getProcessors()).limit()
            / 1e9);
  }

  private static void addDiskMetrics(NodeMetrics metrics, String direction, PacedQueue queue) {
    String resource = "disk." + direction;
    String description = "the disk's " + direction + "s";
    metrics.addSample(
        "storage.background." + resource + ".rate.bytes",
        "Bytes per second of " + description + " above which background work waits",
        addQueueMetrics(metrics, resource, description, queue).limit());
    metrics.addSample(
        "storage.background." + resource + ".rate.operations",
        "Operations per second of " + description + " above which background work waits",
        queue.getOperationLimit());
  }

  private static PacedQueue.Status addQueueMetrics(
      NodeMetrics metrics, String resource, String description, PacedQueue queue) {
    PacedQueue.Status status = queue.getStatus();
    metrics.addSample(
        "storage.background." + resource + ".delay.seconds",
        "Measured queueing delay of " + description,
        status.delaySeconds());
    metrics.addSample(
        "storage.background." + resource + ".backlog.ratio",
        "Part of the last second during which background work waited for " + description,
        status.backlogFraction());
    return status;
  }
}
