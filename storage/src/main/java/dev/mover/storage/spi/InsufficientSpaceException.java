package dev.mover.storage.spi;

import java.io.IOException;

/** A request does not fit in the disk space above {@code storage.reservedSpace}. */
public final class InsufficientSpaceException extends IOException {
  private static final long serialVersionUID = 1;

  public InsufficientSpaceException(String message) {
    super(message);
  }
}
