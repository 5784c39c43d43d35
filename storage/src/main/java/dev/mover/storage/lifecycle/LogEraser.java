package dev.mover.storage.lifecycle;

import com.google.common.io.MoreFiles;
import dev.mover.rpc.RpcException;
import dev.mover.runtime.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the files in which a member of a removed namespace still holds written content: log
 * segments, spare ones included, payloads and checkpoints.
 *
 * <p>A marker file is written first. After a crash, the next start finds it, finishes the deletion
 * and opens no log.
 */
public final class LogEraser {
  private static final Logger LOG = LoggerFactory.getLogger(LogEraser.class);
  private static final String MARKER_FILE_NAME = "removed";

  /** Includes the temporary files of these names. */
  private static final Pattern ERASED_NAME =
      Pattern.compile(
          "\\.?(log|payloads|checkpoint|tombstones|trash|rebase|incomplete|upgraded|retention|sync-probe|witness)([.0-9].*)?");

  private final Path dataDirectory;

  public LogEraser(Path dataDirectory) {
    this.dataDirectory = dataDirectory;
  }

  public boolean hasBegun() throws IOException {
    return DurableFiles.exists(dataDirectory.resolve(MARKER_FILE_NAME));
  }

  /** Refuses while there are {@code replicaPaths}, since they are unreadable without the log. */
  public void begin(List<Path> replicaPaths) throws IOException {
    if (!replicaPaths.isEmpty()) {
      throw new RpcException(
          RpcException.Status.INVALID,
          "%s still exists; move it out of the data directory".formatted(replicaPaths.getFirst()));
    }
    DurableFiles.replace(dataDirectory.resolve(MARKER_FILE_NAME), new byte[0]);
  }

  /** The log must be closed. */
  public void eraseFiles() throws IOException {
    for (Path path : MoreFiles.listFiles(dataDirectory)) {
      if (ERASED_NAME.matcher(String.valueOf(path.getFileName())).matches()) {
        DurableFiles.deleteRecursively(path);
      }
    }
    DurableFiles.syncDirectory(dataDirectory);
    LOG.warn(
        "The namespace was removed and its log is erased; to reuse this node, empty {}",
        dataDirectory);
  }
}
