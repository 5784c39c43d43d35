package dev.mover.volume.store;

import static dev.mover.volume.VolumeGeometry.CHUNK_BYTES;
import static dev.mover.volume.VolumeGeometry.GROUP_CHUNKS;

import com.google.protobuf.ByteString;
import dev.mover.protocol.Digest;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.storage.spi.PieceWindow;
import dev.mover.storage.spi.SnapshotSource;
import dev.mover.storage.spi.SnapshotSource.Piece;
import dev.mover.volume.VolumeGeometry;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Makes a replica's files equal to a source that is being written.
 *
 * <p>The first pass into empty files fetches the chunks that the source lists as allocated. Any
 * other compares group sums, then the hashes of the groups that differ, and fetches the chunks that
 * differ. Each later pass fetches the chunks written since the previous one began, or compares
 * again if the source has lost track of them. After any pass, only chunks modified since its start
 * can differ. The source captures the last pass at one version, so the result is exact.
 */
final class VolumeRestore {
  private static final int PIECE_CHUNKS = PieceRanges.PIECE_CHUNKS;

  private static final int PIECE_GROUPS = PIECE_CHUNKS / GROUP_CHUNKS;

  /** Below this size, opening the replica on other members costs more than it gains. */
  private static final int MIN_STRIPED_CHUNKS = 8 * PIECE_CHUNKS;

  private static final ByteString STRIPE_ID = ByteString.copyFromUtf8(VolumeFiles.DATA_FILE);

  private final VolumeFiles files;
  private final VolumeGeometry defaultGeometry;
  private final SnapshotSource source;
  private final UndoLog undoLog;

  /**
   * The hashes and sums in {@code files} must describe their data.
   *
   * @param defaultGeometry that of a source before version 0.4.0, which sends no size
   */
  VolumeRestore(
      VolumeFiles files, VolumeGeometry defaultGeometry, SnapshotSource source, UndoLog undoLog) {
    this.defaultGeometry = defaultGeometry;
    this.files = files;
    this.source = source;
    this.undoLog = undoLog;
  }

  /**
   * Returns the source's state at the version that the files now hold. They are not yet durable.
   */
  VolumeState copyFromSource() throws IOException {
    SnapshotDelta delta =
        fetchDelta(
            files.findSumPages().isEmpty() ? encodeListingRequest() : encodeDeltaRequest(-1));
    while (delta.getCoverage() != SnapshotDelta.Coverage.CAPTURED) {
      copyPass(delta);
      SnapshotDelta previous = delta;
      delta = fetchDelta(encodeDeltaRequest(previous.getVersion()));
      source.reportRemainder(countRemainingChunks(previous, delta) * CHUNK_BYTES);
    }
    return new VolumeState(
        delta.getVersion(), Digest.fromBytes(delta.getDigest()), delta.getAllocatedChunkCount());
  }

  private void copyPass(SnapshotDelta delta) throws IOException {
    if (delta.getCoverage() == SnapshotDelta.Coverage.LISTED) {
      new PieceWindow(countWrittenChunks(delta) / PIECE_CHUNKS, source::isCritical)
          .fetchAll(new PieceRanges(delta.getWritten()), ranges -> fetchChunks(ranges, delta));
      return;
    }
    // Pieces are aligned, so that receivers that lack different groups still request equal ones.
    BitSet groups = findDifferentGroups();
    if (!files.findSumPages().isEmpty()) {
      source.reportResumption(piece -> canSupply(piece, delta.getVersion(), groups));
    }
    new PieceWindow(groups.cardinality() / PIECE_GROUPS, source::isCritical)
        .fetchAll(
            groups.stream().map(group -> group - group % PIECE_GROUPS).distinct().iterator(),
            firstGroup ->
                fetchChunks(
                    findDifferentChunks(
                        IntStream.range(firstGroup, firstGroup + PIECE_GROUPS)
                            .filter(groups::get)
                            .boxed()
                            .toList()),
                    delta));
  }

  /** The other groups were equal to the source's at {@code comparedVersion} or a later one. */
  private static boolean canSupply(Piece piece, long comparedVersion, BitSet differentGroups) {
    try {
      return piece.minimumVersion() <= comparedVersion
          && ChunkRange.decodeAll(SnapshotRequest.parseFrom(piece.request()).getRanges()).stream()
              .allMatch(
                  range ->
                      differentGroups
                          .get(range.getFirstGroup(), range.getLastGroup() + 1)
                          .isEmpty());
    } catch (IOException e) {
      return false; // The source refuses the malformed request.
    }
  }

  /** Fetches a delta, and applies its zeroed ranges and any content that it carries. */
  private SnapshotDelta fetchDelta(ByteString request) throws IOException {
    try (DataInputStream response = new DataInputStream(source.fetch(request))) {
      SnapshotDelta delta = SnapshotDelta.parseDelimitedFrom(response);
      if (delta == null) {
        throw new EOFException("the source sent no delta");
      }
      resizeFiles(
          delta.getVolumeSizeBytes() == 0
              ? defaultGeometry
              : new VolumeGeometry(delta.getVolumeSizeBytes()));
      writeZeros(ChunkRange.decodeAll(delta.getZeroed()));
      if (delta.getCoverage() == SnapshotDelta.Coverage.CAPTURED) {
        writeChunks(
            ChunkRange.decodeAll(delta.getWritten()), ByteBuffer.wrap(response.readAllBytes()));
      }
      requireEnd(response);
      return delta;
    }
  }

  /** The files may have the size of a later version, or of a resize that a recovery has lost. */
  private void resizeFiles(VolumeGeometry geometry) throws IOException {
    long chunkCount = files.getGeometry().getChunkCount();
    if (geometry.getChunkCount() < chunkCount) {
      writeZeros(List.of(new ChunkRange(geometry.getChunkCount(), chunkCount)));
    }
    if (!geometry.equals(files.getGeometry())) {
      files.resizeFiles(geometry);
    }
  }

  private void writeZeros(List<ChunkRange> ranges) throws IOException {
    undoLog.saveChunks(ranges);
    for (ChunkRange range : ranges) {
      files.writeRun(range.toZeroRun(), Caching.BUFFERED);
      files.recomputeSum(range.getFirstGroup());
      files.recomputeSum(range.getLastGroup());
    }
  }

  private BitSet findDifferentGroups() throws IOException {
    BitSet groups = new BitSet();
    BitSet localPages = files.findSumPages();
    try (DataInputStream response = sendRequest(createRequest(SnapshotRequest.Type.SUMS))) {
      for (int pageIndex = response.readInt(); pageIndex >= 0; pageIndex = response.readInt()) {
        byte[] page = readPage(response);
        // The next pass covers a source that has grown since the delta.
        if (pageIndex * VolumeFiles.SUMS_PER_PAGE < files.getGeometry().getGroupCount()) {
          files.markDifferentSums(pageIndex, page, groups);
        }
        localPages.clear(pageIndex);
      }
      requireEnd(response);
    }
    for (int pageIndex : localPages.stream().toArray()) {
      files.markDifferentSums(pageIndex, new byte[ChunkHashes.PAGE_BYTES], groups);
    }
    return groups;
  }

  private List<ChunkRange> findDifferentChunks(List<Integer> groups) throws IOException {
    List<ChunkRange> ranges = new ArrayList<>();
    Map<Integer, byte[]> localPages = new LinkedHashMap<>();
    for (int group : groups) {
      byte[] page = files.readHashPage(group);
      if (ChunkHashes.countAllocated(page) == 0) {
        ranges.add(ChunkRange.ofGroup(group, files.getGeometry()));
      } else {
        localPages.put(group, page);
      }
    }
    if (localPages.isEmpty()) {
      return ranges;
    }
    try (DataInputStream response =
        sendRequest(createRequest(SnapshotRequest.Type.HASHES).addAllGroups(localPages.keySet()))) {
      for (Map.Entry<Integer, byte[]> local : localPages.entrySet()) {
        byte[] sourcePage = readPage(response);
        ChunkRange group = ChunkRange.ofGroup(local.getKey(), files.getGeometry());
        ranges.addAll(
            group.selectChunks(
                index -> ChunkHashes.differsAt(local.getValue(), sourcePage, index)));
      }
      requireEnd(response);
    }
    return ranges;
  }

  /** The content must be no older than {@code delta}, since the next lists only later writes. */
  private void fetchChunks(List<ChunkRange> ranges, SnapshotDelta delta) throws IOException {
    Piece piece =
        new Piece(
            encodeChunksRequest(ranges),
            delta.getVersion(),
            delta.getAllocatedChunkCount() < MIN_STRIPED_CHUNKS ? ByteString.EMPTY : STRIPE_ID);
    SnapshotSource.VerifiedTransfer transfer =
        sender -> sender.receivePiece(piece, content -> writeChunks(ranges, content.duplicate()));
    try {
      transfer.runTransfer(source);
    } catch (CorruptCopyException e) {
      source.retryWithEachSender(e, transfer);
    }
  }

  /**
   * Verifies and writes {@code content}, which {@link ChunkContent#writeTo} has encoded, without a
   * copy on the heap. The sweep reads the chunks back from the disk before it deletes the source.
   */
  private void writeChunks(List<ChunkRange> ranges, ByteBuffer content) throws IOException {
    List<ChunkRange> holes = new ArrayList<>();
    List<ReceivedRun> runs = new ArrayList<>();
    for (ChunkRange range : ranges) {
      byte[] hashes = new byte[(int) range.getCount() * ChunkHashes.HASH_BYTES];
      takeBytes(content, hashes.length).get(hashes);
      holes.addAll(range.selectChunks(index -> !ChunkHashes.isAllocated(hashes, index)));
      for (ChunkRange run : range.selectChunks(index -> ChunkHashes.isAllocated(hashes, index))) {
        ByteBuffer data = takeBytes(content, (int) run.getLengthBytes());
        ByteBuffer actual = ByteBuffer.wrap(files.getHasher().computeHashes(run.start(), data));
        int hashOffset = (int) (run.start() - range.start()) * ChunkHashes.HASH_BYTES;
        if (!actual.equals(ByteBuffer.wrap(hashes, hashOffset, actual.limit()))) {
          throw new CorruptCopyException(
              "the source replica: data does not match its hash at " + run);
        }
        runs.add(new ReceivedRun(run, actual, data));
      }
    }
    if (content.hasRemaining()) {
      throw new IOException("the snapshot's response has trailing bytes");
    }
    undoLog.saveChunks(ranges);
    for (ChunkRange hole : holes) {
      files.writeRun(hole.toZeroRun(), Caching.BUFFERED);
    }
    files.writeChunks(runs);
    for (int group : ranges.stream().mapToInt(ChunkRange::getFirstGroup).distinct().toArray()) {
      files.recomputeSum(group);
    }
  }

  private static ByteBuffer takeBytes(ByteBuffer input, int length) throws EOFException {
    if (length > input.remaining()) {
      throw new EOFException("expected " + length + " bytes, but " + input.remaining() + " remain");
    }
    input.position(input.position() + length);
    return input.slice(input.position() - length, length);
  }

  private DataInputStream sendRequest(SnapshotRequest.Builder request) throws IOException {
    return new DataInputStream(source.fetch(request.build().toByteString()));
  }

  static long fetchSizeBytes(SnapshotSource source) throws IOException {
    try (InputStream response = source.fetch(encodeDeltaRequest(-1))) {
      SnapshotDelta delta = SnapshotDelta.parseDelimitedFrom(response);
      if (delta == null) {
        throw new EOFException("the source sent no delta");
      }
      return delta.getAllocatedChunkCount() * CHUNK_BYTES;
    }
  }

  static byte[] fetchHashPage(SnapshotSource source, int group) throws IOException {
    ByteString request =
        createRequest(SnapshotRequest.Type.HASHES).addGroups(group).build().toByteString();
    try (DataInputStream response = new DataInputStream(source.fetch(request))) {
      byte[] page = readPage(response);
      requireEnd(response);
      return page;
    }
  }

  static ByteString encodeChunksRequest(List<ChunkRange> ranges) {
    return createRequest(SnapshotRequest.Type.CHUNKS)
        .setRanges(ChunkRange.encodeAll(ranges))
        .build()
        .toByteString();
  }

  static ByteString encodeListingRequest() {
    return createRequest(SnapshotRequest.Type.DELTA)
        .setSinceVersion(-1)
        .setIsEmpty(true)
        .build()
        .toByteString();
  }

  private static ByteString encodeDeltaRequest(long sinceVersion) {
    return createRequest(SnapshotRequest.Type.DELTA)
        .setSinceVersion(sinceVersion)
        .build()
        .toByteString();
  }

  private static SnapshotRequest.Builder createRequest(SnapshotRequest.Type type) {
    return SnapshotRequest.newBuilder().setFormatVersion(VolumeState.FORMAT_VERSION).setType(type);
  }

  private static long countRemainingChunks(SnapshotDelta previous, SnapshotDelta delta) {
    return switch (delta.getCoverage()) {
      case CAPTURED -> 0;
      case LISTED -> countWrittenChunks(delta);
      case UNTRACKED, UNRECOGNIZED ->
          Math.min(
              delta.getAllocatedChunkCount(),
              delta.getWrittenChunkTotal() - previous.getWrittenChunkTotal());
    };
  }

  private static long countWrittenChunks(SnapshotDelta delta) {
    return delta.getWritten().getChunkCountsList().stream().mapToLong(Long::longValue).sum();
  }

  private static byte[] readPage(DataInputStream response) throws IOException {
    byte[] page = new byte[ChunkHashes.PAGE_BYTES];
    response.readFully(page);
    return page;
  }

  static void requireEnd(InputStream response) throws IOException {
    if (response.read() >= 0) {
      throw new IOException("the snapshot's response has trailing bytes");
    }
  }
}
