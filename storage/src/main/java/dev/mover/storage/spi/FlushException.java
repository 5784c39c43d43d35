package dev.mover.storage.spi;

import java.io.IOException;

/** A flush that {@link CopyStore#apply} started has failed, possibly in an fsync. */
public final class FlushException extends IOException {
  private static final long serialVersionUID = 1;

  public FlushException(IOException cause) {
    super(cause.getMessage(), cause);
  }
}
