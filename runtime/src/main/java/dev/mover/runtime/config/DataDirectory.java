package dev.mover.runtime.config;

import dev.mover.runtime.file.DurableFiles;
import dev.mover.runtime.file.JsonFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Exclusive ownership of a node's data directory. A file lock excludes a second running process; an
 * identity file excludes a different node even while the owner is stopped.
 */
public final class DataDirectory implements Closeable {
  public static final String IDENTITY_FILE_NAME = "identity.json";
  public static final String LOCK_FILE_NAME = "node.lock";
  private static final Logger LOG = LoggerFactory.getLogger(DataDirectory.class);
  private static final int FORMAT_VERSION = 1;

  // Closing any descriptor of a file releases the process's POSIX lock on it, so a second open in
  // this process must be refused before it opens the lock file.
  private static final Set<Path> OPEN_DIRECTORIES = ConcurrentHashMap.newKeySet();

  private final Path path;
  private final FileChannel lockChannel;

  record Identity(int formatVersion, String nodeId, String role, String namespace) {
    String describe() {
      return role + " node " + nodeId + ("".equals(namespace) ? "" : " of namespace " + namespace);
    }
  }

  private DataDirectory(Path path, FileChannel lockChannel) {
    this.path = path;
    this.lockChannel = lockChannel;
  }

  /**
   * Creates the directory if necessary, locks it, and verifies or records its identity. The first
   * use makes it owner-only.
   */
  public static DataDirectory open(NodeConfig config) throws IOException {
    DurableFiles.createDirectories(config.dataDirectory());
    Path path = config.dataDirectory().toRealPath();
    if (!OPEN_DIRECTORIES.add(path)) {
      throw createInUseException(path);
    }
    FileChannel channel = null;
    try {
      channel =
          FileChannel.open(
              path.resolve(LOCK_FILE_NAME), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
      if (channel.tryLock() == null) {
        throw createInUseException(path);
      }
      verifyIdentity(
          path,
          new Identity(
              FORMAT_VERSION,
              config.id(),
              config.role().toString(),
              config.spare() ? "" : config.namespace()));
      return new DataDirectory(path, channel);
    } catch (IOException e) {
      if (channel != null) {
        channel.close();
      }
      OPEN_DIRECTORIES.remove(path);
      throw e;
    }
  }

  public Path getPath() {
    return path;
  }

  @Override
  public synchronized void close() throws IOException {
    if (lockChannel.isOpen()) {
      lockChannel.close();
      OPEN_DIRECTORIES.remove(path);
    }
  }

  private static IOException createInUseException(Path path) {
    return new IOException("dataDirectory " + path + " is in use by another running node");
  }

  private static void verifyIdentity(Path path, Identity expected) throws IOException {
    Path file = path.resolve(IDENTITY_FILE_NAME);
    if (Files.notExists(file)) {
      restrictToOwner(path);
      JsonFiles.write(file, expected);
      return;
    }
    Identity actual = JsonFiles.read(file, Identity.class);
    if (actual.formatVersion() != FORMAT_VERSION) {
      throw new IOException(
          "dataDirectory "
              + path
              + " has format version "
              + actual.formatVersion()
              + "; this release supports version "
              + FORMAT_VERSION);
    }
    if (!actual.equals(expected)) {
      throw new IOException(
          "dataDirectory "
              + path
              + " belongs to "
              + actual.describe()
              + ", not to "
              + expected.describe());
    }
  }

  /** Under the usual umask, every local user could otherwise read every resource. */
  private static void restrictToOwner(Path path) {
    try {
      Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwx------"));
    } catch (IOException e) {
      // Another user owns it, as with a container's volume, and has chosen its mode.
      LOG.warn("Cannot set the mode of dataDirectory {} to 0700: {}", path, e.toString());
    }
  }
}
