package dev.mover.git.pack.io;

import java.io.IOException;

/** The operating system failed a read of a pack or an index, as it does for a bad sector. */
public final class DeviceReadException extends IOException {
  private static final long serialVersionUID = 1;

  DeviceReadException(IOException cause) {
    super(cause.getMessage(), cause);
  }
}
