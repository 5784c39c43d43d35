package dev.mover.volume.store;

import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.storage.spi.SnapshotSource;
import dev.mover.volume.BulkTasks;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rewrites the damaged chunks, hashes and sums of an open replica with those of other replicas,
 * which may be damaged elsewhere or at another version. It writes only what this replica's own
 * hashes and sums confirm, so an interruption leaves no more damage than there was.
 */
final class VolumePatcher {
  private static final Logger LOG = LoggerFactory.getLogger(VolumePatcher.class);

  private final VolumeReplica replica;
  private final VolumeFiles files;
  private final List<SnapshotSource> peers;
  private final SavedImages savedImages;

  VolumePatcher(VolumeReplica replica, List<SnapshotSource> peers, SavedImages savedImages) {
    this.savedImages = savedImages;
    this.replica = replica;
    this.files = replica.getFiles();
    this.peers = peers;
  }

  void patchGroups() throws IOException {
    BulkTasks.runAll(files.findOccupiedGroups().stream().iterator(), this::patchGroup);
    files.syncFiles(List.of());
  }

  private void patchGroup(int group) throws IOException {
    ChunkRange range = ChunkRange.ofGroup(group, files.getGeometry());
    for (SnapshotSource peer : peers) {
      if (isIntact(range)) {
        return;
      }
      ChunkContent offered;
      try (DataInputStream response =
          new DataInputStream(peer.fetch(VolumeRestore.encodeChunksRequest(List.of(range))))) {
        offered = ChunkContent.readFrom(response, range);
        VolumeRestore.requireEnd(response);
      } catch (IOException e) {
        LOG.debug("A peer cannot supply {} of {}", range, files.getDirectory(), e);
        continue;
      }
      // The lock excludes changes. A concurrent read finds the chunk either damaged or intact.
      var _ = replica.readLocked(() -> mergeGroup(range, offered));
    }
  }

  private boolean isIntact(ChunkRange range) throws IOException {
    try {
      return replica
          .readContent(files, range, Caching.BULK)
          .findMismatches(files.getHasher())
          .isEmpty();
    } catch (CorruptCopyException e) {
      return false;
    }
  }

  /** Returns false if the hashes that the group should have are unknown. */
  private boolean mergeGroup(ChunkRange range, ChunkContent offered) throws IOException {
    if (!files.patchHashPage(
        range.getFirstGroup(), Arrays.copyOf(offered.getHashes(), ChunkHashes.PAGE_BYTES))) {
      return false;
    }
    ChunkContent stored = files.readContent(range, Caching.BUFFERED);
    List<ChunkRun> runs = new ArrayList<>();
    for (ChunkRange damaged : stored.findMismatches(files.getHasher())) {
      ChunkContent replacement = stored.withData(offered.getData()).getSlice(damaged);
      for (ChunkRange confirmed : replacement.findMatches(files.getHasher())) {
        savedImages.addChunks(confirmed.start(), stored.getSlice(confirmed).getData());
        runs.addAll(replacement.getSlice(confirmed).toRuns());
      }
    }
    savedImages.syncImages();
    for (ChunkRun run : runs) {
      files.writeRun(run, Caching.BUFFERED);
    }
    return true;
  }
}
