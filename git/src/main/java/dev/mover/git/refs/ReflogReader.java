package dev.mover.git.refs;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.mover.git.proto.ReflogRecord;
import dev.mover.git.proto.ReflogSegment;
import dev.mover.storage.spi.CorruptCopyException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/** Reads the records of a {@link Reflog}, newest first. Not thread-safe. */
public final class ReflogReader {
  /** Reads a blob of the repository, and throws if it is missing. */
  @FunctionalInterface
  public interface BlobReader {
    byte[] readBlob(ObjectId id) throws IOException;
  }

  private final BlobReader blobs;
  private ReflogSegment segment;
  private int remainingRecordCount;
  private long position;

  public ReflogReader(Reflog reflog, BlobReader blobs) throws IOException {
    this.blobs = blobs;
    enterSegment(ReflogSegment.parseFrom(reflog.toBytes()));
  }

  /** Returns the ids of all blobs of {@code reflog}, after reading each. No ref reaches them. */
  @CanIgnoreReturnValue
  public static List<ObjectId> listBlobIds(Reflog reflog, BlobReader blobs) throws IOException {
    return listBlobIds(reflog, 0, blobs);
  }

  /** Leaves out blobs that existed when the reflog had {@code startPosition} entries. */
  @CanIgnoreReturnValue
  public static List<ObjectId> listBlobIds(Reflog reflog, long startPosition, BlobReader blobs)
      throws IOException {
    List<ObjectId> ids = new ArrayList<>();
    ReflogReader reader = new ReflogReader(reflog, blobs);
    while (reader.segment.getLinksCount() > 0
        && reader.segment.getFirstPosition() >= startPosition) {
      ids.add(getBlobId(reader.segment.getLinks(0)));
      reader.followLink(reader.segment.getLinks(0));
    }
    return ids;
  }

  /** Skips the segments that have no entry below {@code endPosition}, in logarithmic time. */
  public void skipSegmentsFrom(long endPosition) throws IOException {
    while (segment.getLinksCount() > 0 && segment.getFirstPosition() >= endPosition) {
      followLink(
          segment.getLinksList().reversed().stream()
              .filter(link -> link.getFirstPosition() >= endPosition)
              .findFirst()
              .orElse(segment.getLinks(0)));
    }
  }

  /** Returns the next older record, or null after the oldest. */
  public @Nullable ReflogRecord readRecord() throws IOException {
    while (remainingRecordCount == 0) {
      if (segment.getLinksCount() == 0) {
        return null;
      }
      followLink(segment.getLinks(0));
    }
    ReflogRecord record = segment.getRecords(--remainingRecordCount);
    position -= record.getUpdateCount();
    return record;
  }

  /** Returns the number of entries that precede the record that was read last. */
  public long getPosition() {
    return position;
  }

  private void followLink(ReflogSegment.Link link) throws IOException {
    ObjectId id = getBlobId(link);
    byte[] content = blobs.readBlob(id);
    if (!Reflog.hashBlob(content).equals(id)) {
      throw new CorruptCopyException("the reflog's blob " + id.name() + " does not match its id");
    }
    enterSegment(ReflogSegment.parseFrom(content));
  }

  private void enterSegment(ReflogSegment next) {
    segment = next;
    remainingRecordCount = next.getRecordsCount();
    position = Reflog.computeEndPosition(next);
  }

  private static ObjectId getBlobId(ReflogSegment.Link link) {
    return ObjectId.fromRaw(link.getBlobId().toByteArray());
  }
}
