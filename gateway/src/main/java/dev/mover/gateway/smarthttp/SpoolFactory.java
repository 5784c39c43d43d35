package dev.mover.gateway.smarthttp;

import dev.mover.protocol.ResourceRoute;
import dev.mover.runtime.memory.MemoryAccount;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;

/** Creates spools, which use memory while their repository's share lasts and then the disk. */
public final class SpoolFactory {
  private final Path directory;
  private final MemoryBudget budget;
  private final AtomicLong availableDiskBytes;

  public SpoolFactory(Path directory, MemoryBudget budget, long maxDiskBytes) {
    this.directory = directory;
    this.budget = budget;
    this.availableDiskBytes = new AtomicLong(maxDiskBytes);
  }

  MemoryAccount getMemoryAccount(ResourceRoute repository) {
    return budget.getAccount(
        MemoryPool.HTTP_BODIES, repository.getRoute().getNamespace(), repository.getId());
  }

  Spool createSpool(ResourceRoute repository) {
    return new Spool(directory, getMemoryAccount(repository), new DiskUsage());
  }

  /** One spool's part of the disk limit. Not thread-safe. */
  final class DiskUsage implements AutoCloseable {
    private long usedBytes;

    boolean tryAddBytes(long byteCount) {
      long previousBytes =
          availableDiskBytes.getAndUpdate(bytes -> bytes >= byteCount ? bytes - byteCount : bytes);
      if (previousBytes < byteCount) {
        return false;
      }
      usedBytes += byteCount;
      return true;
    }

    @Override
    public void close() {
      availableDiskBytes.addAndGet(usedBytes);
      usedBytes = 0;
    }
  }
}
