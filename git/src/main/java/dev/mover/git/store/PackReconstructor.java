package dev.mover.git.store;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.io.ByteStreams;
import com.google.protobuf.ByteString;
import dev.mover.git.pack.ObjectReader;
import dev.mover.git.pack.Pack;
import dev.mover.git.pack.io.ByteCursor;
import dev.mover.git.pack.io.ByteSource;
import dev.mover.git.pack.receive.IndexReconstructor;
import dev.mover.git.pack.verify.EntryCollector;
import dev.mover.git.pack.verify.EntryPatcher;
import dev.mover.git.pack.verify.ReconstructedPack;
import dev.mover.git.pack.verify.StoredEntry;
import dev.mover.git.pack.verify.UnindexedEntries;
import dev.mover.git.proto.Manifest;
import dev.mover.git.proto.PackRecord;
import dev.mover.git.proto.SnapshotHeader;
import dev.mover.git.proto.SnapshotRequest;
import dev.mover.git.refs.Ref;
import dev.mover.git.store.ChunkedFile.Chunk;
import dev.mover.protocol.namespace.PruneRules;
import dev.mover.runtime.file.DurableFiles;
import dev.mover.runtime.memory.MemoryAccount;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.storage.spi.SnapshotSource;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds one pack to replace those that {@link PackPatcher} cannot repair. It holds every object
 * that some member lists and has intact, unless an intact local pack has it, and every intact
 * object of the {@link UnindexedPacks} that it is given. Only a connectivity check shows whether
 * that is complete.
 */
final class PackReconstructor {
  private static final Logger LOG = LoggerFactory.getLogger(PackReconstructor.class);

  /** The header and the fan-out table of git's idx format, version 2. */
  private static final int ID_TABLE_OFFSET = 8 + 256 * Integer.BYTES;

  /** An id, its entries in two sets, and its object in a {@link ReconstructedPack}. */
  private static final int BYTES_PER_OBJECT = 320;

  private final PackDirectory packs;
  private final List<StoredPack> localPacks;
  private final List<StoredPack> damagedPacks = new ArrayList<>();
  private final List<SnapshotSource> peers;
  private final Set<ObjectId> ids = new LinkedHashSet<>();
  private final List<Pack> intactPacks = new ArrayList<>();
  private final ByteCursor cursor = new ByteCursor();

  /** The caller retains {@code localPacks} until {@link #writePack} returns. */
  PackReconstructor(PackDirectory packs, List<StoredPack> localPacks, List<SnapshotSource> peers)
      throws IOException {
    this.packs = packs;
    this.localPacks = localPacks;
    this.peers = peers;
    for (StoredPack pack : localPacks) {
      try {
        packs.verifySizes(List.of(pack));
        packs.verifyChecksums(List.of(pack), 1);
        intactPacks.add(pack.pack());
      } catch (CorruptCopyException _) {
        damagedPacks.add(pack);
      }
    }
  }

  List<StoredPack> getDamagedPacks() {
    return damagedPacks;
  }

  /** Adds every member's packs to {@code unindexed}, which copies those with a damaged index. */
  void copyUnindexedPacks(UnindexedPacks unindexed) throws IOException {
    for (StoredPack pack : damagedPacks) {
      unindexed.copyIfIndexIsDamaged(pack, Chunk::copyRange);
    }
    for (SnapshotSource peer : peers) {
      for (PackRecord record : listPacks(peer)) {
        StoredPack pack = packs.openPack(record);
        unindexed.copyIfIndexIsDamaged(
            pack,
            (chunk, offsetBytes, lengthBytes, output) -> {
              try (InputStream response = fetchRange(peer, pack, chunk, offsetBytes, lengthBytes)) {
                response.transferTo(output);
              }
            });
      }
    }
  }

  /** Writes the pack {@code packId} for {@code state}. The caller deletes it after a failure. */
  StoredPack writePack(
      String packId, RepositoryState state, List<ByteSource> unindexedPacks, MemoryAccount account)
      throws IOException {
    Path dataFile = packs.getDirectory().resolve(StoredPack.getDataFileName(packId));
    Path indexFile = packs.getDirectory().resolve(StoredPack.getIndexFileName(packId));
    List<Pack> otherPacks = new ArrayList<>(intactPacks);
    otherPacks.addAll(state.listMemoryPacks());
    Iterable<ObjectId> roots = Iterables.transform(state.refState().refs(), Ref::getId);
    int objectCount;
    try (ObjectReader reader = new ObjectReader(otherPacks, List.of(), account)) {
      objectCount = reader.runRestartable(() -> writeData(dataFile, unindexedPacks, roots, reader));
    }
    if (objectCount == 0) {
      throw new CorruptCopyException("no member has an object of the damaged packs");
    }
    ByteArrayOutputStream index = new ByteArrayOutputStream();
    IndexReconstructor.writeIndex(dataFile, Files.size(dataFile), objectCount, index);
    Files.write(indexFile, index.toByteArray());
    StoredPack pack =
        packs.openPack(
            StoredPack.createRecord(
                packId,
                objectCount,
                ChunkChecksums.computeForFile(dataFile),
                ChunkChecksums.computeForFile(indexFile)));
    packs.markKept(List.of(pack));
    return pack;
  }

  /** Links the damaged files into {@code directory}: they may hold an object that nothing lists. */
  void saveDamagedPacks(Path directory) throws IOException {
    DurableFiles.createDirectories(directory);
    for (ChunkedFile file : PackDirectory.listFiles(damagedPacks)) {
      Path savedFile = directory.resolve(file.name());
      if (DurableFiles.exists(packs.getPath(file)) && !DurableFiles.exists(savedFile)) {
        Files.createLink(savedFile, packs.getPath(file));
      }
    }
    DurableFiles.syncDirectory(directory);
  }

  /** Returns the number of objects. */
  private int writeData(
      Path dataFile, List<ByteSource> unindexedPacks, Iterable<ObjectId> roots, ObjectReader reader)
      throws IOException {
    List<EntryPatcher.Peer> sources = new ArrayList<>(Lists.transform(peers, EntryExchange::new));
    sources.addFirst(new LocalSource(Lists.transform(localPacks, StoredPack::pack)));
    long idBytes =
        BYTES_PER_OBJECT
            * damagedPacks.stream().mapToLong(pack -> pack.record().getObjectCount()).sum();
    // The other half remains for decoded objects.
    long maxIdBytes = reader.getMemory().getAccount().getMaxReservationBytes() / 2;
    reader.getMemory().reserveBytes(Math.min(idBytes, maxIdBytes));
    try (ReconstructedPack output = new ReconstructedPack(dataFile, reader)) {
      collectIds();
      EntryCollector collector = new EntryCollector(output, sources);
      collector.addObjects(ids);
      if (!unindexedPacks.isEmpty()) {
        new UnindexedEntries(output, reader).addEntries(unindexedPacks, roots);
        // The scan may have found the base of a listed delta.
        collector.addObjects(ids);
      }
      output.finishFile();
      return output.getObjectCount();
    } finally {
      ids.clear();
    }
  }

  /** A damaged row adds a wrong id. */
  private void collectIds() {
    for (StoredPack pack : damagedPacks) {
      try {
        for (int position = 0; position < pack.record().getObjectCount(); position++) {
          addId(pack.pack().getId(position, cursor));
        }
      } catch (IOException e) {
        LOG.debug("Cannot list the objects of pack {}", pack.record().getId(), e);
      }
    }
    for (SnapshotSource peer : peers) {
      for (PackRecord record : listPacks(peer)) {
        try {
          fetchIds(peer, packs.openPack(record));
        } catch (IOException e) {
          LOG.debug("A peer cannot list the objects of pack {}", record.getId(), e);
        }
      }
    }
  }

  /** Leaves out the peers that may still have what the prune at {@code pruneVersion} dropped. */
  static List<SnapshotSource> selectPrunedPeers(List<SnapshotSource> peers, long pruneVersion) {
    return peers.stream()
        .filter(
            peer ->
                pruneVersion == 0
                    || PruneRules.mayCopyAllObjects(
                        fetchManifest(peer).getRepacks().getPruneVersion(), pruneVersion))
        .toList();
  }

  private static List<PackRecord> listPacks(SnapshotSource peer) {
    return fetchManifest(peer).getPacksList();
  }

  /** Returns an empty manifest if the peer fails. */
  private static Manifest fetchManifest(SnapshotSource peer) {
    ByteString request =
        SnapshotRequest.newBuilder()
            .setOverview(SnapshotRequest.Overview.newBuilder().setOmitsInlinePacks(true))
            .build()
            .toByteString();
    try (InputStream response = new BufferedInputStream(peer.fetch(request))) {
      SnapshotHeader header = SnapshotHeader.parseDelimitedFrom(response);
      if (header == null) {
        throw new EOFException("snapshot response is empty");
      }
      return header.getManifest();
    } catch (IOException e) {
      LOG.debug("A peer cannot list its packs", e);
      return Manifest.getDefaultInstance();
    }
  }

  private void fetchIds(SnapshotSource peer, StoredPack pack) throws IOException {
    ChunkedFile index = pack.getFiles().getLast();
    long tableEnd =
        ID_TABLE_OFFSET + (long) pack.record().getObjectCount() * Constants.OBJECT_ID_LENGTH;
    // An id can span two chunks.
    ByteBuffer rawId = ByteBuffer.allocate(Constants.OBJECT_ID_LENGTH);
    for (Chunk chunk : index.getChunks()) {
      int start = Math.clamp(ID_TABLE_OFFSET - chunk.getOffset(), 0, chunk.getSizeBytes());
      int end = Math.clamp(tableEnd - chunk.getOffset(), 0, chunk.getSizeBytes());
      if (start >= end) {
        continue;
      }
      byte[] content = new byte[end - start];
      try (InputStream response = fetchRange(peer, pack, chunk, start, content.length)) {
        ByteStreams.readFully(response, content);
        ByteStreams.exhaust(response);
      }
      for (byte value : content) {
        if (!rawId.put(value).hasRemaining()) {
          addId(ObjectId.fromRaw(rawId.clear().array()));
        }
      }
    }
  }

  private static InputStream fetchRange(
      SnapshotSource peer, StoredPack pack, Chunk chunk, int offsetBytes, int lengthBytes)
      throws IOException {
    return peer.fetch(
        RepositorySnapshot.encodeRangeRequest(
            pack.computeContentId(chunk.file()), chunk, offsetBytes, lengthBytes));
  }

  private void addId(ObjectId id) throws IOException {
    for (Pack pack : intactPacks) {
      if (pack.findPosition(id, cursor) >= 0) {
        return;
      }
    }
    ids.add(id);
  }

  private record LocalSource(List<Pack> packs) implements EntryPatcher.Peer {
    @Override
    public List<StoredEntry> listEntries(ObjectId id) throws IOException {
      return StoredEntry.listEntries(packs, id);
    }

    @Override
    public byte[] readData(ObjectId id, int entryIndex, long offset, int length)
        throws IOException {
      ByteArrayOutputStream data = new ByteArrayOutputStream();
      StoredEntry.copyData(packs, id, entryIndex, offset, length, data);
      return data.toByteArray();
    }
  }
}
