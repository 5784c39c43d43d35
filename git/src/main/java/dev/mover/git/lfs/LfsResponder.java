package dev.mover.git.lfs;

import static dev.mover.git.lfs.LfsChunks.CHUNK_BYTES;
import static dev.mover.git.lfs.LfsChunks.PREFIX_BYTES;

import com.google.common.io.CountingOutputStream;
import com.google.protobuf.ByteString;
import dev.mover.git.pack.ObjectReader;
import dev.mover.git.pack.io.DeviceReadException;
import dev.mover.git.proto.LfsIndexHead;
import dev.mover.git.proto.LfsObject;
import dev.mover.git.proto.LfsQuery;
import dev.mover.git.proto.LfsResponse;
import dev.mover.git.wire.GitRequests;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.storage.spi.InvalidRequestException;
import dev.mover.storage.spi.ReadFallback;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.eclipse.jgit.lib.ObjectId;

/** Answers an {@link LfsQuery} from one state of a repository. */
public record LfsResponder(
    LfsCatalog catalog, LfsIndexHead index, boolean isReadOnly, ObjectReader reader) {
  /** Bounds the chunk ids that a response holds for a slow client. */
  public static final int MAX_RANGE_BYTES = 128 << 20;

  private static final int SEGMENTS_PER_PAGE = 64;

  public void sendResponse(LfsQuery query, OutputStream output, ReadFallback fallback)
      throws IOException {
    LfsResponse.Builder response = LfsResponse.newBuilder().setIsReadOnly(isReadOnly);
    if (query.hasFirstSegment()) {
      addPage(query.getFirstSegment(), response);
    }
    for (ByteString oid : query.getOidsList()) {
      if (oid.size() != LfsOids.OID_BYTES) {
        throw new InvalidRequestException("an LFS oid has " + oid.size() + " bytes");
      }
      catalog.findObject(index, oid, reader).ifPresent(response::addObjects);
    }
    if (query.hasRange() && response.getObjectsCount() == 1) {
      sendContent(response.build(), query.getRange(), output, fallback);
    } else if (query.getRange().getIsContinuation()) {
      throw new InvalidRequestException("the LFS object to continue does not exist");
    } else {
      reader.beginResponse();
      response.build().writeDelimitedTo(output);
    }
  }

  /** Returns every object. One may be repeated. */
  public List<LfsObject> listAllObjects() throws IOException {
    LfsResponse.Builder all = LfsResponse.newBuilder();
    do {
      int firstSegment = all.getNextSegment();
      addPage(firstSegment, all.clearNextSegment());
    } while (all.getNextSegment() > 0);
    return all.getObjectsList();
  }

  /** {@code object} is a result of {@link #listAllObjects}. */
  public void copyContent(LfsObject object, OutputStream output) throws IOException {
    long sizeBytes = object.getSizeBytes();
    writeChunks(object, listChunkIds(object, 0, sizeBytes), 0, sizeBytes, output);
  }

  private void addPage(int firstSegment, LfsResponse.Builder response) throws IOException {
    int start = Math.clamp(firstSegment, 0, index.getSegmentCount());
    int end = Math.min(start + SEGMENTS_PER_PAGE, index.getSegmentCount());
    for (int segmentIndex = start; segmentIndex < end; segmentIndex++) {
      response.addAllObjects(catalog.readSegment(index, segmentIndex, reader));
    }
    if (end < index.getSegmentCount()) {
      response.setNextSegment(end);
    } else {
      response.addAllObjects(index.getNewestObjectsList());
    }
  }

  /** After damage, another member supplies the rest. */
  private void sendContent(
      LfsResponse response, LfsQuery.Range range, OutputStream output, ReadFallback fallback)
      throws IOException {
    LfsObject object = response.getObjects(0);
    long start = Math.clamp(range.getOffsetBytes(), 0, object.getSizeBytes());
    long end =
        Math.min(
            start + Math.clamp(range.getMaxLengthBytes(), 0, MAX_RANGE_BYTES),
            object.getSizeBytes());
    List<ObjectId> chunkIds = start == end ? List.of() : listChunkIds(object, start, end);
    reader.beginResponse();
    if (!range.getIsContinuation()) {
      response.writeDelimitedTo(output);
    }
    CountingOutputStream content = new CountingOutputStream(output);
    try {
      writeChunks(object, chunkIds, start, end, content);
    } catch (CorruptCopyException | DeviceReadException e) {
      reader.releaseMemory();
      LfsQuery.Builder remainder = LfsQuery.newBuilder().addOids(object.getOid());
      remainder
          .getRangeBuilder()
          .setOffsetBytes(start + content.getCount())
          .setMaxLengthBytes(end - start - content.getCount())
          .setIsContinuation(true);
      fallback.readFromPeer(e, GitRequests.encodeLfsQuery(remainder.build()), output);
    }
  }

  /** {@code chunkIds} are those of the range. Writes no byte of a chunk that is damaged. */
  private void writeChunks(
      LfsObject object, List<ObjectId> chunkIds, long start, long end, OutputStream output)
      throws IOException {
    long position = start;
    for (ObjectId chunkId : chunkIds) {
      byte[] blob = readChunk(object, (int) (position / CHUNK_BYTES), chunkId);
      int offset = PREFIX_BYTES + (int) (position % CHUNK_BYTES);
      int length = (int) Math.min(blob.length - offset, end - position);
      output.write(blob, offset, length);
      position += length;
    }
  }

  private List<ObjectId> listChunkIds(LfsObject object, long start, long end) throws IOException {
    ObjectId contentId = LfsSegments.decodeId(object.getContentId());
    if (!LfsChunks.hasTree(object)) {
      return List.of(contentId);
    }
    byte[] tree = LfsCatalog.readVerifiedObject(contentId, reader);
    List<ObjectId> chunkIds = new ArrayList<>();
    for (long chunk = start / CHUNK_BYTES; chunk < Math.ceilDiv(end, CHUNK_BYTES); chunk++) {
      chunkIds.add(LfsChunks.getChunkId(tree, (int) chunk));
    }
    return chunkIds;
  }

  private byte[] readChunk(LfsObject object, int chunkIndex, ObjectId id) throws IOException {
    byte[] blob = reader.readObject(id).content();
    byte[] prefix = LfsChunks.encodePrefix(object, chunkIndex);
    if (blob.length != PREFIX_BYTES + LfsChunks.getContentBytes(object, chunkIndex)
        || !Arrays.equals(blob, 0, PREFIX_BYTES, prefix, 0, PREFIX_BYTES)) {
      throw new CorruptCopyException(
          "object %s is not chunk %d of LFS object %s"
              .formatted(id.name(), chunkIndex, LfsOids.formatOid(object.getOid())));
    }
    return blob;
  }
}
