package dev.mover.cli.exporter;

import com.google.common.hash.Hashing;
import com.google.common.hash.HashingInputStream;
import com.google.protobuf.ByteString;
import dev.mover.cli.lfs.LfsClient;
import dev.mover.git.lfs.LfsOids;
import dev.mover.git.proto.LfsObject;
import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.runtime.file.DurableFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/**
 * The LFS objects of an export, at lfs/objects as git-lfs stores them. A file is complete and
 * durable once it has its name, and is never deleted.
 */
record LfsExport(Path directory, TemporaryFiles temporaryFiles) {
  private static final String OBJECTS_PATH = "lfs/objects";

  /** Returns the number of bytes received. */
  long downloadMissing(LfsClient source) throws IOException {
    LongAdder receivedBytes = new LongAdder();
    ParallelTasks.runAll(
        source.listObjects().stream().filter(object -> !hasObject(object)).toList(),
        LfsClient.TRANSFER_CONCURRENCY,
        object -> {
          try (InputStream content = source.openDownload(object)) {
            storeObject(object.getOid(), content);
          }
          receivedBytes.add(object.getSizeBytes());
        });
    return receivedBytes.sum();
  }

  /** Copies the objects of the export in {@code sourceDirectory}. */
  void copyFrom(Path sourceDirectory) throws IOException {
    Path root = sourceDirectory.resolve(OBJECTS_PATH);
    if (!DurableFiles.isDirectory(root)) {
      return;
    }
    try (Stream<Path> paths = Files.walk(root)) {
      ParallelTasks.runAll(
          paths.filter(Files::isRegularFile).toList(),
          LfsClient.TRANSFER_CONCURRENCY,
          file -> {
            ByteString oid = LfsOids.parseOid(String.valueOf(file.getFileName())).orElse(null);
            if (oid != null) {
              try (InputStream content = Files.newInputStream(file)) {
                storeObject(oid, content);
              }
            }
          });
    }
  }

  private boolean hasObject(LfsObject object) {
    Path file = getPath(object.getOid());
    return Files.isRegularFile(file) && file.toFile().length() == object.getSizeBytes();
  }

  private void storeObject(ByteString oid, InputStream content) throws IOException {
    Path temporaryPath = temporaryFiles.allocatePath();
    try {
      HashingInputStream hashed = new HashingInputStream(Hashing.sha256(), content);
      Files.copy(hashed, temporaryPath);
      if (!oid.equals(ByteString.copyFrom(hashed.hash().asBytes()))) {
        throw new IOException("LFS object " + LfsOids.formatOid(oid) + " is truncated or damaged");
      }
      DurableFiles.createDirectories(DurableFiles.getParent(getPath(oid)));
      temporaryFiles.commitFile(temporaryPath, getPath(oid));
    } finally {
      Files.deleteIfExists(temporaryPath);
    }
  }

  private Path getPath(ByteString oid) {
    String name = LfsOids.formatOid(oid);
    return directory.resolve(OBJECTS_PATH, name.substring(0, 2), name.substring(2, 4), name);
  }
}
