package dev.mover.storage.replica;

import com.google.common.base.Throwables;
import com.google.common.collect.ImmutableList;
import dev.mover.rpc.RpcException;
import dev.mover.runtime.file.SystemError;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.stream.Stream;

/** Tells the system errors that concern one file from those that concern the node. */
public final class DeviceErrors {
  private static final ImmutableList<SystemError> NODE_ERRORS =
      ImmutableList.of(
          SystemError.ENOSPC,
          SystemError.EDQUOT,
          SystemError.EMFILE,
          SystemError.ENFILE,
          SystemError.EROFS,
          SystemError.ENOMEM);

  private DeviceErrors() {}

  /** Returns whether a local system call failed with EIO. */
  public static boolean isDeviceError(Throwable failure) {
    return streamLocalCauses(failure)
        .anyMatch(
            cause ->
                (cause.getClass() == IOException.class || cause instanceof FileSystemException)
                    && SystemError.EIO.isReportedBy(cause));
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
                    && reportsNodeError(cause));
  }

  private static boolean isPathError(Throwable cause) {
    return (cause instanceof FileSystemException || cause instanceof FileNotFoundException)
        ? !reportsNodeError(cause)
        : SystemError.EISDIR.isReportedBy(cause);
  }

  private static boolean reportsNodeError(Throwable cause) {
    return NODE_ERRORS.stream().anyMatch(error -> error.isReportedBy(cause));
  }

  private static Stream<Throwable> streamLocalCauses(Throwable failure) {
    return Throwables.getCausalChain(failure).stream()
        .takeWhile(
            cause ->
                !(cause instanceof RpcException || cause instanceof ReplicaUnavailableException));
  }
}
