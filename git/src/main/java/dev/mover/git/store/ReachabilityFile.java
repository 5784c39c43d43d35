package dev.mover.git.store;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.mover.git.pack.ReachabilityFormat;
import dev.mover.git.pack.ReachabilityIndex;
import dev.mover.git.pack.WorkingMemory;
import dev.mover.git.proto.SnapshotRequest;
import dev.mover.runtime.file.DurableFiles;
import dev.mover.storage.spi.InvalidRequestException;
import dev.mover.storage.spi.SnapshotSource;
import java.io.DataInputStream;
import java.io.FileInputStream;
import java.io.FileNotFoundException;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The file with a replica's {@link ReachabilityIndex}, after the number of objects that the replica
 * then had. It is derived data: it is never synced, no check of the replica covers it, and no
 * method fails because of it.
 */
record ReachabilityFile(Path path) {
  private static final Logger LOG = LoggerFactory.getLogger(ReachabilityFile.class);

  @FunctionalInterface
  private interface Content {
    void writeTo(OutputStream output) throws IOException;
  }

  /** Git ignores this name, and {@link ForeignFiles} of every version takes it for git's cache. */
  static ReachabilityFile locate(Path replicaDirectory) {
    return new ReachabilityFile(replicaDirectory.resolve("objects/info/commit-graph.mover"));
  }

  /** Returns 0 if the file is absent. */
  long getSizeBytes() {
    return path.toFile().length();
  }

  /** Returns 0 if the file is absent or unreadable. */
  long readObjectCount() {
    try (DataInputStream input = new DataInputStream(new FileInputStream(path.toFile()))) {
      return input.readLong();
    } catch (IOException _) {
      return 0;
    }
  }

  /** Returns null if the file is absent or damaged. Throws only if {@code memory} does. */
  @Nullable ReachabilityIndex readIndex(WorkingMemory memory) throws IOException {
    try (FileInputStream input = new FileInputStream(path.toFile())) {
      input.skipNBytes(Long.BYTES);
      return ReachabilityFormat.readIndex(input, input.getChannel().size(), memory);
    } catch (WorkingMemory.ShortageException | InvalidRequestException e) {
      throw e;
    } catch (FileNotFoundException _) {
      return null;
    } catch (IOException e) {
      LOG.warn("{} will be rebuilt: {}", path, e.toString());
      return null;
    }
  }

  void writeIndex(ReachabilityIndex index, long objectCount) {
    replaceContent(
        output -> {
          output.write(Longs.toByteArray(objectCount));
          ReachabilityFormat.writeIndex(index, output);
        });
  }

  void deleteFile() {
    var _ = path.toFile().delete();
  }

  /** An index of any replica of the repository is valid for the packs that this one shares. */
  void fetchIfAbsent(SnapshotSource source) {
    if (getSizeBytes() == 0) {
      ByteString request =
          SnapshotRequest.newBuilder().setReachabilityIndex(true).build().toByteString();
      replaceContent(
          output -> {
            try (InputStream input = source.fetch(request)) {
              input.transferTo(output);
            }
          });
    }
  }

  /** Writes nothing if the file is absent. */
  void copyTo(OutputStream output) throws IOException {
    try (InputStream input = new FileInputStream(path.toFile())) {
      input.transferTo(output);
    } catch (FileNotFoundException _) {
      // The receiver builds its own.
    }
  }

  private void replaceContent(Content content) {
    Path temporaryFile = path.resolveSibling(path.getFileName() + ".tmp");
    try {
      if (!Files.isDirectory(DurableFiles.getParent(path))) {
        Files.createDirectory(DurableFiles.getParent(path));
      }
      try (OutputStream output = new FileOutputStream(temporaryFile.toFile())) {
        content.writeTo(output);
      }
      Files.move(temporaryFile, path, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      LOG.warn("Cannot write {}: {}", path, e.toString());
      var _ = temporaryFile.toFile().delete();
    }
  }
}
