package dev.mover.runtime.memory;

import java.io.IOException;

/** A refused reservation. The message is suitable for a client. */
public final class MemoryUnavailableException extends IOException {
  private static final long serialVersionUID = 1;

  private final boolean permanent;

  MemoryUnavailableException(String message, boolean permanent) {
    super(message);
    this.permanent = permanent;
  }

  /** Returns true if the reservation can never fit, and false if its deadline passed. */
  public boolean isPermanent() {
    return permanent;
  }
}
