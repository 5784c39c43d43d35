package dev.mover.cli.cluster;

import com.sun.management.OperatingSystemMXBean;
import dev.mover.runtime.config.NodeRole;
import java.lang.management.ManagementFactory;
import java.util.List;

/** Divides the host's memory among the heaps of a local cluster's nodes. */
record HeapSizing(long hostMebibytes, int storageNodeCount) {
  private static final int MEBIBYTES_PER_GIBIBYTE = 1024;
  private static final int HOST_MEMORY_PER_STORAGE_HEAP = 36;

  /** The log's buffers have fixed bounds, and an import exhausted a heap of 355 MiB. */
  private static final int MIN_STORAGE_HEAP_MEBIBYTES = MEBIBYTES_PER_GIBIBYTE;

  /** Four namespaces never count as overcommitting a host. */
  private static final int MIN_STORAGE_BUDGET_MEBIBYTES = 12 * MIN_STORAGE_HEAP_MEBIBYTES;

  static HeapSizing forThisHost(int storageNodeCount) {
    long hostBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return new HeapSizing(hostBytes >> 20, storageNodeCount);
  }

  /** Returns the heap options that precede {@code userOptions}. */
  List<String> getJvmOptions(NodeRole role, List<String> userOptions) {
    String maxHeapOption = "-Xmx" + getMaxHeapMebibytes(role) + "m";
    boolean isOnRequestPath = role == NodeRole.STORAGE || role == NodeRole.GATEWAY;
    if (!isOnRequestPath
        || (role == NodeRole.STORAGE && isOvercommitted())
        || userOptions.stream().anyMatch(option -> option.startsWith("-Xm"))) {
      return List.of("-Xms64m", maxHeapOption);
    }
    // The first access to a page costs a virtual machine more than a request does, and the young
    // generation moves to new pages whenever G1 resizes it or the heap. Unused parts of the initial
    // heap are not resident. Most objects that survive one collection are unflushed pushes, so they
    // are promoted at once instead of being copied again.
    return List.of(
        "-Xmn64m",
        "-XX:MaxTenuringThreshold=0",
        "-XX:+UseTransparentHugePages",
        // A larger heap does not shorten young pauses, so it grows only for live objects.
        "-XX:GCTimeRatio=1",
        "-XX:MinHeapFreeRatio=15",
        role == NodeRole.STORAGE ? "-Xms1g" : "-Xms256m",
        maxHeapOption);
  }

  private int getMaxHeapMebibytes(NodeRole role) {
    return switch (role) {
      case COORDINATOR -> MEBIBYTES_PER_GIBIBYTE;
      case DIRECTORY -> 2 * MEBIBYTES_PER_GIBIBYTE;
      case GATEWAY -> 3 * MEBIBYTES_PER_GIBIBYTE;
      case STORAGE -> computeStorageHeapMebibytes();
    };
  }

  private int computeStorageHeapMebibytes() {
    int maxGibibytes =
        Math.clamp(hostMebibytes / MEBIBYTES_PER_GIBIBYTE / HOST_MEMORY_PER_STORAGE_HEAP, 1, 3);
    return Math.clamp(
        computeStorageShareMebibytes(),
        MIN_STORAGE_HEAP_MEBIBYTES,
        maxGibibytes * MEBIBYTES_PER_GIBIBYTE);
  }

  /**
   * Returns whether the storage heaps cannot all reach their limit, and must therefore start small.
   */
  private boolean isOvercommitted() {
    return computeStorageShareMebibytes() < MIN_STORAGE_HEAP_MEBIBYTES;
  }

  /** Every heap may grow to its limit, so the storage nodes share half of the host's memory. */
  private long computeStorageShareMebibytes() {
    return Math.max(hostMebibytes / 2, MIN_STORAGE_BUDGET_MEBIBYTES) / storageNodeCount;
  }
}
