package dev.mover.git.refs;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.mover.git.pack.object.GitObject;
import dev.mover.git.proto.ReflogRecord;
import dev.mover.git.proto.ReflogSegment;
import dev.mover.protocol.Digest;
import java.io.IOException;
import java.util.List;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;

/**
 * Every ref update of a repository since its reflog began. Immutable.
 *
 * <p>Only the newest segment is in memory and in the manifest. A full one becomes a blob that no
 * ref reaches, and that its successor links to. The code that stores, moves, verifies and repairs
 * packs therefore does the same for the reflog, which needs no file of its own. Every member
 * derives the same blobs from the same changes.
 */
public final class Reflog {
  public static final Reflog EMPTY = new Reflog(ByteString.EMPTY);

  /** Every flush writes the newest segment, and every push hashes it. */
  private static final int MAX_NEWEST_SEGMENT_BYTES = 2048;

  /** A larger write is split into several records. */
  private static final int MAX_RECORD_UPDATE_BYTES = 64 << 10;

  private static final int LINK_COUNT = 3;
  private static final int LINK_DISTANCE_BITS = 6;

  /** Stores the blobs of full segments. */
  @FunctionalInterface
  public interface BlobWriter {
    void writeBlob(ObjectId id, byte[] content) throws IOException;
  }

  private final ByteString newestSegment;
  private final Digest digest;

  private Reflog(ByteString newestSegment) {
    this.newestSegment = newestSegment;
    this.digest = RefDigests.hashMetadata("reflog", newestSegment);
  }

  public static Reflog fromBytes(ByteString newestSegment) {
    return newestSegment.isEmpty() ? EMPTY : new Reflog(newestSegment);
  }

  public ByteString toBytes() {
    return newestSegment;
  }

  public boolean isStarted() {
    return !newestSegment.isEmpty();
  }

  /** Returns the reflog with {@code record}, which takes {@code updates} as its entries. */
  public Reflog withRecord(ReflogRecord record, List<RefUpdate> updates, BlobWriter blobs)
      throws IOException {
    byte[] segment = newestSegment.toByteArray();
    int start = 0;
    do {
      int end = findRecordEnd(updates, start);
      ReflogRecord.Builder part =
          record.toBuilder()
              .setUpdateCount(end - start)
              .setRefUpdates(RefUpdate.encodeAll(updates.subList(start, end)));
      // Concatenating two encoded messages appends to their repeated field.
      segment =
          Bytes.concat(segment, ReflogSegment.newBuilder().addRecords(part).build().toByteArray());
      if (segment.length >= MAX_NEWEST_SEGMENT_BYTES) {
        ObjectId blobId = hashBlob(segment);
        blobs.writeBlob(blobId, segment);
        segment = createSuccessor(ReflogSegment.parseFrom(segment), blobId);
      }
      start = end;
    } while (start < updates.size());
    return new Reflog(UnsafeByteOperations.unsafeWrap(segment));
  }

  public long countEntries() throws IOException {
    return computeEndPosition(ReflogSegment.parseFrom(newestSegment));
  }

  Digest getDigest() {
    return digest;
  }

  static ObjectId hashBlob(byte[] content) {
    return new GitObject(Constants.OBJ_BLOB, content).computeId();
  }

  static long computeEndPosition(ReflogSegment segment) {
    return segment.getFirstPosition()
        + segment.getRecordsList().stream().mapToLong(ReflogRecord::getUpdateCount).sum();
  }

  private static int findRecordEnd(List<RefUpdate> updates, int start) {
    int end = start;
    for (int sizeBytes = 0; end < updates.size() && sizeBytes < MAX_RECORD_UPDATE_BYTES; end++) {
      sizeBytes += updates.get(end).getEncodedBytes();
    }
    return end;
  }

  private static byte[] createSuccessor(ReflogSegment full, ObjectId blobId) {
    byte[] rawId = new byte[Constants.OBJECT_ID_LENGTH];
    blobId.copyRawTo(rawId, 0);
    ReflogSegment.Link link =
        ReflogSegment.Link.newBuilder()
            .setBlobId(ByteString.copyFrom(rawId))
            .setFirstPosition(full.getFirstPosition())
            .build();
    ReflogSegment.Builder successor =
        ReflogSegment.newBuilder()
            .setNumber(full.getNumber() + 1)
            .setFirstPosition(computeEndPosition(full));
    for (int level = 0; level < LINK_COUNT; level++) {
      boolean isMultiple =
          Long.numberOfTrailingZeros(full.getNumber()) >= level * LINK_DISTANCE_BITS;
      successor.addLinks(isMultiple ? link : full.getLinks(level));
    }
    return successor.build().toByteArray();
  }
}
