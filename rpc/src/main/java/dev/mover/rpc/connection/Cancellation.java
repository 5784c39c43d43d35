package dev.mover.rpc.connection;

import org.jspecify.annotations.Nullable;

/** Lets another thread end a call, whichever step the call is waiting in. Thread-safe. */
public final class Cancellation {
  private @Nullable Runnable action;
  private boolean isCancelled;

  /** Sets what ends the current step, and runs it if the call is cancelled. It must not block. */
  public void setAction(Runnable newAction) {
    synchronized (this) {
      if (!isCancelled) {
        action = newAction;
        return;
      }
    }
    newAction.run();
  }

  public synchronized boolean isCancelled() {
    return isCancelled;
  }

  public void cancel() {
    Runnable current;
    synchronized (this) {
      isCancelled = true;
      current = action;
      action = null;
    }
    if (current != null) {
      current.run();
    }
  }
}
