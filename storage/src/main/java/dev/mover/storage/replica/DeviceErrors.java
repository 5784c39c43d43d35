package dev.mover.storage.replica;

import com.google.common.base.Throwables;
import dev.mover.rpc.RpcException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Recognizes error numbers, which Java reports only as the C library's message. The launcher fixes
 * the locale.
 */
public final class DeviceErrors {
  private static final String EIO_MESSAGE = "Input/output error";
  private static final Pattern NODE_ERROR =
      Pattern.compile(
          "No space left|quota exceeded|Too many open files|Read-only file|allocate memory");

  private DeviceErrors() {}

  /** Returns whether a local system call failed with EIO. */
  public static boolean isDeviceError(Throwable failure) {
    return streamLocalCauses(failure)
        .anyMatch(
            cause ->
                (cause.getClass() == IOException.class || cause instanceof FileSystemException)
                    && String.valueOf(cause.getMessage()).endsWith(EIO_MESSAGE));
  }

  /**
   * Returns whether a local file cannot be used, as after EIO or if its path is a directory. Unlike
   * a lack of space, that ends when the file is deleted.
   */
  public static boolean isUnusableFile(Throwable failure) {
    return isDeviceError(failure) || streamLocalCauses(failure).anyMatch(DeviceErrors::isPathError);
  }

  /** Returns whether the node lacked space, descriptors or memory, which says nothing of a file. */
  static boolean isNodeError(Throwable failure) {
    return streamLocalCauses(failure)
        .anyMatch(
            cause ->
                (cause.getClass() == IOException.class
                        || cause instanceof FileSystemException
                        || cause instanceof FileNotFoundException)
                    && NODE_ERROR.matcher(String.valueOf(cause.getMessage())).find());
  }

  private static boolean isPathError(Throwable cause) {
    String message = String.valueOf(cause.getMessage());
    return (cause instanceof FileSystemException || cause instanceof FileNotFoundException)
        ? !NODE_ERROR.matcher(message).find()
        : message.endsWith("Is a directory");
  }

  private static Stream<Throwable> streamLocalCauses(Throwable failure) {
    return Throwables.getCausalChain(failure).stream()
        .takeWhile(
            cause ->
                !(cause instanceof RpcException || cause instanceof ReplicaUnavailableException));
  }
}
