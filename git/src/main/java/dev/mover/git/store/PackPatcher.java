package dev.mover.git.store;

import com.google.common.collect.Lists;
import com.google.common.io.ByteStreams;
import com.google.protobuf.ByteString;
import dev.mover.git.pack.receive.IndexReconstructor;
import dev.mover.git.pack.verify.EntryPatcher;
import dev.mover.git.store.ChunkedFile.Chunk;
import dev.mover.runtime.file.DurableFiles;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.storage.spi.SnapshotSource;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rewrites the damaged chunks of a pack in place, with those of other replicas that hold an equal
 * pack, or else its damaged entries and its index. It writes only what passes the pack's own
 * checksums, so an interruption leaves no more damage than there was.
 */
final class PackPatcher {
  private static final Logger LOG = LoggerFactory.getLogger(PackPatcher.class);

  private final PackDirectory packs;
  private final List<SnapshotSource> peers;

  PackPatcher(PackDirectory packs, List<SnapshotSource> peers) {
    this.packs = packs;
    this.peers = peers;
  }

  /** Returns whether a file of {@code pack} was modified. */
  boolean patchPack(StoredPack pack) throws IOException {
    ChunkedFile data = pack.getFiles().getFirst();
    boolean isModified = false;
    boolean isDataDamaged = false;
    List<Chunk> damagedIndexChunks = new ArrayList<>();
    for (Chunk chunk : PackDirectory.listChunks(List.of(pack))) {
      Path path = packs.getPath(chunk.file());
      if (!PackFile.isStored(path, chunk)) {
        Optional<byte[]> content = recoverChunk(pack, chunk, path);
        if (content.isPresent()) {
          writeChunk(path, chunk, content.get());
          isModified = true;
        } else if (chunk.file().name().equals(data.name())) {
          isDataDamaged = true;
        } else {
          damagedIndexChunks.add(chunk);
        }
      }
    }
    isModified |= isDataDamaged && patchEntries(packs.openPack(pack.record()));
    return (!damagedIndexChunks.isEmpty() && reconstructIndex(pack, damagedIndexChunks))
        || isModified;
  }

  /** Returns whether a chunk was written. Members that merged differently have no equal index. */
  private boolean reconstructIndex(StoredPack pack, List<Chunk> damagedChunks) throws IOException {
    ChunkedFile data = pack.getFiles().getFirst();
    for (Chunk chunk : data.getChunks()) {
      if (!PackFile.isStored(packs.getPath(data), chunk)) {
        return false;
      }
    }
    ByteString.Output output = ByteString.newOutput();
    try {
      IndexReconstructor.writeIndex(
          packs.getPath(data), data.getSizeBytes(), pack.record().getObjectCount(), output);
    } catch (IOException e) {
      LOG.warn("Cannot reconstruct the index of {}: {}", packs.getPath(data), e.toString());
      return false;
    }
    ByteString index = output.toByteString();
    if (index.size() != pack.record().getIndex().getSizeBytes()) {
      return false;
    }
    boolean isModified = false;
    for (Chunk chunk : damagedChunks) {
      int start = Math.toIntExact(chunk.getOffset());
      byte[] content = index.substring(start, start + chunk.getSizeBytes()).toByteArray();
      if (chunk.matchesChecksum(content)) {
        writeChunk(packs.getPath(chunk.file()), chunk, content);
        isModified = true;
      }
    }
    return isModified;
  }

  /**
   * {@code pack} is newly opened, so that nothing is cached from before its chunks were patched.
   */
  private boolean patchEntries(StoredPack pack) throws IOException {
    Path path = packs.getPath(pack.getFiles().getFirst());
    boolean isModified;
    pack.pack().retain();
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      isModified =
          new EntryPatcher(pack.pack(), file, Lists.transform(peers, EntryExchange::new))
              .patchEntries();
    } catch (CorruptCopyException e) {
      LOG.debug("Cannot patch the entries of {}", path, e);
      return false;
    } finally {
      pack.pack().release();
    }
    DurableFiles.sync(List.of(path, packs.getDirectory()));
    return isModified;
  }

  private Optional<byte[]> recoverChunk(StoredPack pack, Chunk chunk, Path path) {
    List<byte[]> damagedCopies = new ArrayList<>();
    for (SnapshotSource peer : peers) {
      byte[] content = new byte[chunk.getSizeBytes()];
      try (InputStream response =
          peer.fetch(
              RepositorySnapshot.encodeRangeRequest(
                  pack.computeContentId(chunk.file()), chunk, 0, content.length))) {
        ByteStreams.readFully(response, content);
        ByteStreams.exhaust(response);
      } catch (IOException e) {
        LOG.debug("A peer cannot supply chunk {} of {}", chunk.index(), path, e);
        continue;
      }
      if (chunk.matchesChecksum(content)) {
        return Optional.of(content);
      }
      damagedCopies.add(content);
    }
    // Most packs are one chunk, so three damaged replicas usually differ within the same chunk.
    return damagedCopies.size() < 2
        ? Optional.empty()
        : readChunk(path, chunk)
            .map(
                local ->
                    EntryPatcher.computeMajority(local, damagedCopies.get(0), damagedCopies.get(1)))
            .filter(chunk::matchesChecksum);
  }

  private static Optional<byte[]> readChunk(Path path, Chunk chunk) {
    byte[] content = new byte[chunk.getSizeBytes()];
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
      file.seek(chunk.getOffset());
      file.readFully(content);
      return Optional.of(content);
    } catch (IOException e) {
      LOG.debug("Cannot read chunk {} of {}", chunk.index(), path, e);
      return Optional.empty();
    }
  }

  private void writeChunk(Path path, Chunk chunk, byte[] content) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      file.seek(chunk.getOffset());
      file.write(content);
      file.setLength(chunk.file().getSizeBytes());
    }
    DurableFiles.sync(List.of(path, packs.getDirectory()));
  }
}
