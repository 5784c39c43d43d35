package dev.mover.storage.spi;

import java.io.IOException;

/** A request was abandoned without any effect, and its gateway may replay it. */
public class RetryableException extends IOException {
  private static final long serialVersionUID = 1;

  public RetryableException(String message) {
    super(message);
  }
}
