package dev.mover.volume.store;

import static dev.mover.volume.VolumeGeometry.CHUNK_BYTES;
import static dev.mover.volume.VolumeGeometry.GROUP_CHUNKS;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.mover.protocol.Digest;
import dev.mover.volume.BlockWrite;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Turns consecutive batches into redo records without modifying the replica. It verifies every
 * stored hash and chunk that it uses, so damage to the leader's files does not reach the log.
 */
final class ChangePlanner {
  /** Stands for the page of a group that is entirely zeroed, so a long trim holds no pages. */
  private static final byte[] ZEROED_PAGE = new byte[0];

  private final VolumeFiles files;

  /** The pages of hashes as the batches so far leave them. */
  private final NavigableMap<Integer, byte[]> hashPages = new TreeMap<>();

  private final List<ChunkRun> plannedRuns = new ArrayList<>();

  /** The first of {@link #plannedRuns}, which {@link #hashPages} shows only where it has pages. */
  private final List<ChunkRun> uncommittedRuns = new ArrayList<>();

  private Digest digest;
  private long allocatedChunkCount;

  ChangePlanner(VolumeFiles files, VolumeState state) {
    this.files = files;
    digest = state.digest();
    allocatedChunkCount = state.allocatedChunkCount();
  }

  /** Takes a change that the replica has not applied. Precedes {@link #planChange}. */
  void addUncommittedChange(VolumeChange change) {
    uncommittedRuns.addAll(change.getRunsList());
    plannedRuns.addAll(change.getRunsList());
    digest = Digest.fromBytes(change.getDigest());
    allocatedChunkCount = change.getAllocatedChunkCount();
  }

  /** Returns the body of the change, which is empty for an empty batch. */
  ByteString planChange(PreparedBatch batch) throws IOException {
    if (batch.steps().isEmpty()) {
      return ByteString.EMPTY;
    }
    VolumeChange.Builder change =
        VolumeChange.newBuilder().setFormatVersion(VolumeState.FORMAT_VERSION);
    Set<Integer> groupsWithNewSum = new TreeSet<>();
    for (PreparedBatch.Step step : batch.steps()) {
      ChunkRun run =
          switch (step) {
            case PreparedBatch.WholeChunks whole -> whole.run();
            case PreparedBatch.PartialChunk partial -> mergeChunk(partial.write());
          };
      change.addRuns(planRun(run, groupsWithNewSum));
    }
    for (int group : groupsWithNewSum) {
      change.addSums(ChunkHashes.computeGroupSum(group, getHashPage(group)));
    }
    return change
        .setDigest(digest.toBytes())
        .setAllocatedChunkCount(allocatedChunkCount)
        .build()
        .toByteString();
  }

  /** Returns {@code run} with its previous hashes. */
  private ChunkRun planRun(ChunkRun run, Set<Integer> groupsWithNewSum) throws IOException {
    plannedRuns.add(run);
    ChunkRange range = ChunkRange.ofRun(run);
    boolean zeroing = run.getData().isEmpty();
    boolean replacesData = false;
    ByteString previousHashes = ByteString.EMPTY;
    int group = range.getFirstGroup();
    while (group <= range.getLastGroup()) {
      ChunkRange part = range.intersectGroup(group);
      byte[] oldHashes = replaceHashes(part, getNewHashes(run, part));
      replacesData |= ChunkHashes.countAllocated(oldHashes) > 0;
      if (!zeroing) {
        previousHashes = previousHashes.concat(ChunkHashes.toPrefixes(oldHashes));
      }
      if (zeroing && part.getCount() == GROUP_CHUNKS) {
        hashPages.put(group, ZEROED_PAGE);
      } else {
        groupsWithNewSum.add(group);
      }
      group = zeroing ? findNextGroup(group + 1) : group + 1;
    }
    // The previous hashes of a long trim would not fit a change.
    return zeroing && replacesData
        ? run
        : run.toBuilder()
            .setPreviousHashes(replacesData ? previousHashes : ByteString.EMPTY)
            .build();
  }

  /** Returns the hashes that {@code part} had. */
  private byte[] replaceHashes(ChunkRange part, byte[] newHashes) throws IOException {
    byte[] page = getHashPage(part.getFirstGroup());
    int offset = ChunkHashes.getPageOffset(part.start());
    byte[] oldHashes = Arrays.copyOfRange(page, offset, offset + newHashes.length);
    digest = digest.minus(Digest.fromHashes(oldHashes)).plus(Digest.fromHashes(newHashes));
    allocatedChunkCount +=
        ChunkHashes.countAllocated(newHashes) - ChunkHashes.countAllocated(oldHashes);
    System.arraycopy(newHashes, 0, page, offset, newHashes.length);
    hashPages.put(part.getFirstGroup(), page);
    return oldHashes;
  }

  private byte[] getHashPage(int group) throws IOException {
    byte[] page = hashPages.get(group);
    if (page == null) {
      return readUncommittedPage(group);
    }
    return page.length == 0 ? new byte[ChunkHashes.PAGE_BYTES] : page;
  }

  private byte[] readUncommittedPage(int group) throws IOException {
    byte[] page = files.readHashPage(group);
    for (ChunkRun run : uncommittedRuns) {
      ChunkRange part = ChunkRange.ofRun(run).intersectGroup(group);
      if (part.getCount() > 0) {
        byte[] hashes = getNewHashes(run, part);
        System.arraycopy(hashes, 0, page, ChunkHashes.getPageOffset(part.start()), hashes.length);
      }
    }
    return page;
  }

  private static byte[] getNewHashes(ChunkRun run, ChunkRange part) {
    byte[] hashes = new byte[(int) part.getCount() * ChunkHashes.HASH_BYTES];
    if (!run.getData().isEmpty()) {
      int offset = (int) (part.start() - run.getStartChunk()) * ChunkHashes.HASH_BYTES;
      run.getHashes().substring(offset, offset + hashes.length).copyTo(hashes, 0);
    }
    return hashes;
  }

  private int findNextGroup(int group) throws IOException {
    int next =
        Math.min(
            files.findNextGroup(group),
            Objects.requireNonNullElse(hashPages.ceilingKey(group), Integer.MAX_VALUE));
    for (ChunkRun run : uncommittedRuns) {
      ChunkRange range = ChunkRange.ofRun(run);
      if (!run.getData().isEmpty() && range.getLastGroup() >= group) {
        next = Math.min(next, Math.max(group, range.getFirstGroup()));
      }
    }
    return next;
  }

  private ChunkRun mergeChunk(BlockWrite write) throws IOException {
    long chunk = write.offset() / CHUNK_BYTES;
    int offset = (int) (write.offset() % CHUNK_BYTES);
    byte[] data = readChunk(chunk);
    Arrays.fill(data, offset, offset + (int) write.length(), (byte) 0);
    write.data().copyTo(data, offset);
    return ChunkContent.ofData(files.getHasher(), chunk, UnsafeByteOperations.unsafeWrap(data))
        .toRuns()
        .getFirst();
  }

  private byte[] readChunk(long chunk) throws IOException {
    for (ChunkRun run : plannedRuns.reversed()) {
      long index = chunk - run.getStartChunk();
      if (index >= 0 && index < run.getChunkCount()) {
        return ChunkContent.getChunkData(run, chunk).toByteArray();
      }
    }
    return files
        .readContent(new ChunkRange(chunk, chunk + 1), Caching.BUFFERED)
        .getVerifiedData(files.getHasher(), files.getDirectory())
        .toByteArray();
  }
}
