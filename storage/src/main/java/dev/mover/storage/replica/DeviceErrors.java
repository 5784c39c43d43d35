package dev.mover.storage.replica;

import com.google.common.base.Throwables;
import dev.mover.rpc.RpcException;
import java.io.IOException;
import java.nio.file.FileSystemException;

/**
 * Recognizes EIO, which Java reports only as the C library's message. The launcher fixes the
 * locale.
 */
public final class DeviceErrors {
  private static final String EIO_MESSAGE = "Input/output error";

  private DeviceErrors() {}

  /** Returns whether a local system call failed with EIO. */
  public static boolean isDeviceError(Throwable failure) {
    return Throwables.getCausalChain(failure).stream()
        .takeWhile(
            cause ->
                !(cause instanceof RpcException || cause instanceof ReplicaUnavailableException))
        .anyMatch(
            cause ->
                (cause.getClass() == IOException.class || cause instanceof FileSystemException)
                    && String.valueOf(cause.getMessage()).endsWith(EIO_MESSAGE));
  }
}
