package dev.mover.runtime.file;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.runtime.concurrent.ProgressMonitor;
import dev.mover.runtime.failure.Failpoints;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;

/**
 * The process's reads of packs and volumes that have not returned. A blocked read cannot be
 * interrupted, so only another thread can detect it. Thread-safe.
 */
public final class PendingReads {
  private static final Set<CountDownLatch> COMPLETIONS = ConcurrentHashMap.newKeySet();

  /** One read system call. It must not wait for a lock, a scheduler or the network. */
  @FunctionalInterface
  public interface Read {
    long readBytes() throws IOException;
  }

  private PendingReads() {}

  /** Returns the result of {@code read}. */
  public static long runRead(Read read) throws IOException {
    CountDownLatch completion = new CountDownLatch(1);
    COMPLETIONS.add(completion);
    try {
      Failpoints.reach("file.read");
      return read.readBytes();
    } finally {
      COMPLETIONS.remove(completion);
      completion.countDown();
      ProgressMonitor.recordProgress();
    }
  }

  /** Waits until the reads that are pending now have returned. Later ones do not delay it. */
  public static void awaitReads() {
    List.copyOf(COMPLETIONS).forEach(Uninterruptibles::awaitUninterruptibly);
  }
}
