package dev.mover.storage.spi;

import dev.mover.protocol.routing.FailureReason;
import java.io.IOException;

/** A request through {@link ResourceAccess} failed. The message is for the user. */
public final class AccessException extends IOException {
  private static final long serialVersionUID = 1;

  private final FailureReason reason;

  public AccessException(FailureReason reason, String message) {
    super(message);
    this.reason = reason;
  }

  public FailureReason getReason() {
    return reason;
  }

  /** Returns whether the cluster failed to answer, as opposed to refusing the request. */
  public boolean isTimeout() {
    return reason == FailureReason.UNAVAILABLE
        || reason == FailureReason.NO_SPACE
        || reason == FailureReason.UNKNOWN_OUTCOME;
  }
}
