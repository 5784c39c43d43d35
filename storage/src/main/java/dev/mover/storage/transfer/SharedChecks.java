package dev.mover.storage.transfer;

import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.Set;

/**
 * The checks that one receiver of a transfer has passed, for which the others wait. Thread-safe.
 */
final class SharedChecks {
  private final Set<ByteString> passedIds = new HashSet<>();
  private boolean isRestoring;

  synchronized void setRestoring(boolean isRestoring) {
    this.isRestoring = isRestoring;
    notifyAll();
  }

  synchronized void recordPassed(ByteString checkId) {
    passedIds.add(checkId);
    notifyAll();
  }

  /** Returns false if the local restore is not running and has not passed the check. */
  synchronized boolean awaitPassed(ByteString checkId) throws InterruptedException {
    while (isRestoring && !passedIds.contains(checkId)) {
      wait();
    }
    return passedIds.contains(checkId);
  }
}
