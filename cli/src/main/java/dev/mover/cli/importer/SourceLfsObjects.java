package dev.mover.cli.importer;

import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import dev.mover.cli.lfs.LfsClient;
import dev.mover.git.lfs.LfsOids;
import dev.mover.git.proto.LfsObject;
import dev.mover.git.store.ReplicaLfsObjects;
import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.runtime.file.DurableFiles;
import dev.mover.storage.spi.ResourceAccess.RequestBody;
import java.io.IOException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongConsumer;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.Repository;

/**
 * The LFS objects of a source: the files of git-lfs, or those in the packs of a replica. A client
 * uploads before it pushes, so a listing covers the refs that were read before it.
 *
 * @param otherFileCount the files among the objects whose name is no oid
 */
record SourceLfsObjects(
    Repository repository, Map<LfsObject, RequestBody> contents, int otherFileCount) {
  private static final int MAX_LISTED_MISSING_COUNT = 100;

  static SourceLfsObjects list(Repository repository) throws IOException {
    Path directory = repository.getDirectory().toPath();
    Map<LfsObject, RequestBody> contents =
        new LinkedHashMap<>(ReplicaLfsObjects.listObjects(directory));
    String storage = repository.getConfig().getString("lfs", null, "storage");
    Path root = directory.resolve(Objects.requireNonNullElse(storage, "lfs")).resolve("objects");
    int otherFileCount = 0;
    for (Path file : DurableFiles.isDirectory(root) ? LiveFiles.listFiles(root) : List.<Path>of()) {
      Optional<ByteString> oid = LfsOids.parseOid(String.valueOf(file.getFileName()));
      Optional<BasicFileAttributes> attributes = DurableFiles.findAttributes(file);
      if (oid.isEmpty()) {
        otherFileCount++;
      } else if (attributes.isPresent()) {
        contents.put(
            LfsObject.newBuilder().setOid(oid.get()).setSizeBytes(attributes.get().size()).build(),
            output -> MoreFiles.asByteSource(file).copyTo(output));
      }
    }
    return new SourceLfsObjects(repository, contents, otherFileCount);
  }

  /** Names the objects that the history from {@code knownRoots} to {@code roots} lacks. */
  List<String> collectWarnings(Collection<ObjectId> roots, Collection<ObjectId> knownRoots)
      throws IOException {
    List<String> warnings = new ArrayList<>();
    if (otherFileCount > 0) {
      warnings.add(
          "files among the LFS objects whose name is no oid are not imported: " + otherFileCount);
    }
    Map<ByteString, String> missing = LfsPointers.findPointers(repository, roots, knownRoots);
    contents.keySet().forEach(object -> missing.remove(object.getOid()));
    if (!missing.isEmpty()) {
      warnings.add(
          "the history has LFS pointers, such as %s, whose objects the source lacks (%d), so their checkout fails unless another LFS server has them; run 'git lfs fetch --all' in the source and repeat the import"
              .formatted(missing.values().iterator().next(), missing.size()));
    }
    missing.entrySet().stream()
        .limit(MAX_LISTED_MISSING_COUNT)
        .map(
            entry ->
                "LFS object %s of %s is missing"
                    .formatted(LfsOids.formatOid(entry.getKey()), entry.getValue()))
        .forEach(warnings::add);
    return warnings;
  }

  /**
   * Returns whether the destination lacked an object. {@code progress} receives each one's size.
   */
  boolean uploadMissing(RemoteRepository remote, LfsClient server, LongConsumer progress)
      throws IOException {
    List<LfsObject> missing = server.selectMissing(contents.keySet());
    ParallelTasks.runAll(
        missing,
        LfsClient.TRANSFER_CONCURRENCY,
        object -> {
          remote
              .sendUpload(server.openUpload(object), Objects.requireNonNull(contents.get(object)))
              .close();
          progress.accept(object.getSizeBytes());
        });
    return !missing.isEmpty();
  }
}
