package dev.mover.volume.nbd;

import dev.mover.runtime.concurrent.WorkerThreads;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;

/**
 * Threads for the calls to storage. The kernel wakes a platform thread itself when the response
 * arrives, whereas a virtual thread needs the poller and then a carrier for each part of it. Calls
 * that a pause or an outage holds are unbounded in number, so the further ones get virtual threads.
 */
final class CallThreads {
  static final int MAX_PLATFORM_COUNT = 64;

  private static final Semaphore PLATFORM_PERMITS = new Semaphore(MAX_PLATFORM_COUNT);

  private CallThreads() {}

  static void startCall(String name, Runnable call) {
    if (PLATFORM_PERMITS.tryAcquire()) {
      try {
        WorkerThreads.startOptionalTask(() -> runAndRelease(call));
        return;
      } catch (RejectedExecutionException _) {
        PLATFORM_PERMITS.release();
      }
    }
    Thread.ofVirtual().name(name).start(call);
  }

  private static void runAndRelease(Runnable call) {
    try {
      call.run();
    } finally {
      PLATFORM_PERMITS.release();
    }
  }
}
