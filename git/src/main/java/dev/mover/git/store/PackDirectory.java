package dev.mover.git.store;

import com.google.common.base.Preconditions;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.mover.git.pack.Pack;
import dev.mover.git.pack.verify.MergeProof;
import dev.mover.git.proto.PackRecord;
import dev.mover.runtime.RandomIds;
import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.runtime.file.DurableFiles;
import dev.mover.storage.spi.CorruptCopyException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The files in objects/pack. Nothing here is durable until {@link RepositoryFiles} commits it. */
final class PackDirectory {
  private static final Logger LOG = LoggerFactory.getLogger(PackDirectory.class);
  static final int CHUNK_CONCURRENCY = 4;

  private static final Pattern OWN_FILE_NAME =
      Pattern.compile("pack-([0-9a-f]{32})\\.(pack|idx|keep)");

  private final Path directory;

  PackDirectory(Path repositoryDirectory) {
    this.directory = repositoryDirectory.resolve("objects/pack");
  }

  Path getDirectory() {
    return directory;
  }

  Path getPath(ChunkedFile file) {
    return directory.resolve(file.name());
  }

  /** Creates the repository directory, objects and objects/pack, where they are absent. */
  void createDirectories() throws IOException {
    Path objectDirectory = DurableFiles.getParent(directory);
    Path repositoryDirectory = DurableFiles.getParent(objectDirectory);
    if (!Files.isDirectory(DurableFiles.getParent(repositoryDirectory))) {
      DurableFiles.createDirectories(DurableFiles.getParent(repositoryDirectory));
    }
    for (Path path : List.of(repositoryDirectory, objectDirectory, directory)) {
      if (!Files.isDirectory(path)) {
        Files.createDirectories(path);
      }
    }
  }

  /** Returns a pack whose files are opened on demand. */
  StoredPack openPack(PackRecord record) {
    return locatePack(record.getId()).openPack(record);
  }

  PackPaths locatePack(String id) {
    String dataName = StoredPack.getDataFileName(id);
    Preconditions.checkArgument(
        OWN_FILE_NAME.matcher(dataName).matches(), "invalid pack id %s", id);
    return new PackPaths(
        id, directory.resolve(dataName), directory.resolve(StoredPack.getIndexFileName(id)));
  }

  /** Hard-links a pushed pack, replacing the links of an attempt before a crash. */
  StoredPack linkPack(PackRecord record, Path dataPayload, Path indexPayload) throws IOException {
    createDirectories();
    StoredPack pack = openPack(record);
    deletePack(pack);
    markKept(record.getId());
    Files.createLink(getPath(pack.getFiles().getFirst()), dataPayload);
    Files.createLink(getPath(pack.getFiles().getLast()), indexPayload);
    return pack;
  }

  /** Writes a pack with all objects of the inputs. See {@link StoredPack#openVerifiedPacks}. */
  StoredPack writeMergedPack(List<Pack> inputs) throws IOException {
    String id = RandomIds.generateId();
    Path dataFile = directory.resolve(StoredPack.getDataFileName(id));
    Path indexFile = directory.resolve(StoredPack.getIndexFileName(id));
    // The index is written last and at once, because stock git uses a pack as soon as it has one.
    ByteArrayOutputStream index = new ByteArrayOutputStream();
    try (OutputStream data = Files.newOutputStream(dataFile)) {
      PackRecord record = StoredPack.writeMerged(id, inputs, data, index);
      markKept(id);
      Files.write(indexFile, index.toByteArray());
      StoredPack merged = openPack(record);
      MergeProof.checkMerge(inputs, merged.pack());
      return merged;
    } catch (IOException e) {
      Files.deleteIfExists(indexFile);
      Files.deleteIfExists(dataFile);
      Files.deleteIfExists(getKeepFile(id));
      throw e;
    }
  }

  void deletePack(StoredPack pack) throws IOException {
    // Stock git may have written this cache, and fails `git fsck` if it lists an absent pack.
    Files.deleteIfExists(directory.resolve("multi-pack-index"));
    for (ChunkedFile file : pack.getFiles().reversed()) {
      file.content().deleteFile();
    }
    Files.deleteIfExists(getKeepFile(pack.record().getId()));
  }

  /** `git multi-pack-index expire` ignores preciousObjects, but spares a pack with a .keep file. */
  void markKept(List<StoredPack> packs) throws IOException {
    for (StoredPack pack : packs) {
      markKept(pack.record().getId());
    }
  }

  /** Marks each pack that this store wrote, and returns whether any lacked its .keep file. */
  boolean markAllKept() throws IOException {
    boolean isModified = false;
    for (String id : listPackIds()) {
      isModified |= markKept(id);
    }
    return isModified;
  }

  @CanIgnoreReturnValue
  private boolean markKept(String packId) throws IOException {
    boolean isMissing = !Files.exists(getKeepFile(packId));
    if (isMissing) {
      Files.write(getKeepFile(packId), new byte[0]);
    }
    return isMissing;
  }

  private Path getKeepFile(String packId) {
    return directory.resolve("pack-" + packId + ".keep");
  }

  /** Returns the ids of the packs that this store wrote, complete or not. */
  Set<String> listPackIds() throws IOException {
    Set<String> ids = new HashSet<>();
    if (DurableFiles.isDirectory(directory)) {
      try (DirectoryStream<Path> files = Files.newDirectoryStream(directory)) {
        for (Path file : files) {
          Matcher matcher = OWN_FILE_NAME.matcher(file.getFileName().toString());
          if (matcher.matches()) {
            ids.add(matcher.group(1));
          }
        }
      }
    }
    return ids;
  }

  /** Deletes what crashes left behind. Packs that git wrote have other names and are kept. */
  void deletePacksExcept(List<StoredPack> retainedPacks) throws IOException {
    Set<String> ids = listPackIds();
    retainedPacks.forEach(pack -> ids.remove(pack.record().getId()));
    for (String id : ids) {
      deletePack(openPack(PackRecord.newBuilder().setId(id).build()));
    }
  }

  void verifySizes(List<StoredPack> packs) throws CorruptCopyException {
    for (ChunkedFile file : listFiles(packs)) {
      long sizeBytes = getPath(file).toFile().length();
      if (sizeBytes != file.getSizeBytes()) {
        throw new CorruptCopyException(
            sizeBytes == 0
                ? file.name() + " is missing or empty"
                : file.name() + " has " + sizeBytes + " bytes; expected " + file.getSizeBytes());
      }
    }
  }

  void verifyChecksums(List<StoredPack> packs, int maxConcurrency) throws IOException {
    long sizeBytes = packs.stream().mapToLong(StoredPack::getSizeBytes).sum();
    ParallelTasks.runAll(
        listChunks(packs),
        sizeBytes > ChunkedFile.CHUNK_BYTES ? maxConcurrency : 1,
        chunk -> PackFile.verifyChunk(getPath(chunk.file()), chunk));
  }

  /** Opens the files for their current readers, who then no longer depend on the paths. */
  static void openRetainedFiles(List<StoredPack> packs) {
    for (ChunkedFile file : listFiles(packs)) {
      try {
        file.content().openIfRetained();
      } catch (IOException e) {
        LOG.debug("A reader of {} will find it damaged", file.name(), e);
      }
    }
  }

  static List<ChunkedFile> listFiles(List<StoredPack> packs) {
    return packs.stream().flatMap(pack -> pack.getFiles().stream()).toList();
  }

  static List<ChunkedFile.Chunk> listChunks(List<StoredPack> packs) {
    return listFiles(packs).stream().flatMap(file -> file.getChunks().stream()).toList();
  }
}
