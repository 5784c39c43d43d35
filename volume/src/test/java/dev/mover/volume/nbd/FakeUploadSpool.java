package dev.mover.volume.nbd;

import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** Permits each upload {@link #maxUploadBytes}. */
final class FakeUploadSpool implements UploadSpool {
  final AtomicLong usedBytes = new AtomicLong();
  final AtomicInteger refusalCount = new AtomicInteger();
  volatile long maxUploadBytes = Long.MAX_VALUE;

  private final Supplier<Path> directory;

  FakeUploadSpool(Supplier<Path> directory) {
    this.directory = directory;
  }

  @Override
  public Path getDirectory() {
    return directory.get();
  }

  @Override
  public Usage createUploadUsage(String resourceId) {
    return new Usage() {
      private long sizeBytes;

      @Override
      public boolean tryAddBytes(int byteCount) {
        if (sizeBytes + byteCount > maxUploadBytes) {
          refusalCount.incrementAndGet();
          return false;
        }
        sizeBytes += byteCount;
        usedBytes.addAndGet(byteCount);
        return true;
      }

      @Override
      public void close() {
        usedBytes.addAndGet(-sizeBytes);
      }
    };
  }
}
