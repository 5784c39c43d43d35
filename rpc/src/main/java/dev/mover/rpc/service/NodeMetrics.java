package dev.mover.rpc.service;

import com.google.common.base.Ascii;
import com.google.protobuf.Empty;
import com.sun.management.UnixOperatingSystemMXBean;
import dev.mover.protocol.MetricSamples;
import dev.mover.rpc.RpcMethod;
import dev.mover.rpc.server.RpcServer;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryUsage;
import java.nio.file.Files;
import java.nio.file.Path;

/** One collection of a node's metrics: those of its process, and those that its role adds. */
public final class NodeMetrics {
  public static final RpcMethod<Empty, MetricSamples> GET_METRICS =
      new RpcMethod<>("node.getMetrics", Empty.parser(), MetricSamples.parser());

  /** Adds the metrics of a role. */
  @FunctionalInterface
  public interface Source {
    void addMetrics(NodeMetrics metrics) throws IOException;
  }

  private final MetricSamples.Builder samples = MetricSamples.newBuilder();

  private NodeMetrics() {}

  public static void registerMethod(RpcServer server, Source source) {
    server.register(GET_METRICS, _ -> collectSamples(source));
  }

  public static MetricSamples collectSamples(Source source) throws IOException {
    NodeMetrics metrics = new NodeMetrics();
    metrics.addProcessMetrics();
    metrics.addBudgetMetrics(MemoryBudget.PROCESS);
    source.addMetrics(metrics);
    return metrics.samples.build();
  }

  /** {@code name} is dot-separated, and ends in ".total" if the metric is a counter. */
  public void addSample(String name, String description, Number value) {
    samples
        .addSamplesBuilder()
        .setName(name)
        .setDescription(description)
        .setValue(value.doubleValue());
  }

  private void addBudgetMetrics(MemoryBudget budget) {
    addSample("memory.capacity.bytes", "What all pools may use", budget.getCapacityBytes());
    for (MemoryPool pool : MemoryPool.values()) {
      int firstIndex = samples.getSamplesCount();
      addSample("memory.used.bytes", "Memory that the pool holds", budget.getUsedBytes(pool));
      addSample("memory.waiters", "Requests that wait for the pool", budget.getWaiterCount(pool));
      addSample(
          "memory.refusals.total",
          "Requests that timed out or did not fit",
          budget.getRefusalCount(pool));
      for (int index = firstIndex; index < samples.getSamplesCount(); index++) {
        samples.getSamplesBuilder(index).setPool(Ascii.toLowerCase(pool.name()));
      }
    }
  }

  private void addProcessMetrics() throws IOException {
    UnixOperatingSystemMXBean system =
        (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    MemoryUsage heap = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage();
    long collectionMillis =
        ManagementFactory.getGarbageCollectorMXBeans().stream()
            .mapToLong(GarbageCollectorMXBean::getCollectionTime)
            .sum();
    addSample("node.resident.bytes", "Resident set size", readResidentBytes());
    addSample("node.heap.used.bytes", "Heap in use, garbage included", heap.getUsed());
    addSample("node.heap.max.bytes", "The heap limit", heap.getMax());
    addSample("node.gc.seconds.total", "Garbage collection time", collectionMillis / 1e3);
    addSample("node.cpu.seconds.total", "User and system time", system.getProcessCpuTime() / 1e9);
    addSample("node.open.files", "Open file descriptors", system.getOpenFileDescriptorCount());
    addSample(
        "node.uptime.seconds",
        "Age of the process",
        ManagementFactory.getRuntimeMXBean().getUptime() / 1e3);
  }

  private static long readResidentBytes() throws IOException {
    return Files.readAllLines(Path.of("/proc/self/status")).stream()
        .filter(line -> line.startsWith("VmRSS:"))
        .mapToLong(line -> 1024 * Long.parseLong(line.replaceAll("\\D", "")))
        .sum();
  }
}
