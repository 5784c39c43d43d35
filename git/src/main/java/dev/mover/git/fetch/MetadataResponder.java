package dev.mover.git.fetch;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import dev.mover.git.pack.ObjectReader;
import dev.mover.git.proto.MetadataQuery;
import dev.mover.git.proto.MetadataResponse;
import dev.mover.git.proto.ReflogEntry;
import dev.mover.git.proto.ReflogRecord;
import dev.mover.git.refs.ClientChanges;
import dev.mover.git.refs.RefState;
import dev.mover.git.refs.RefUpdate;
import dev.mover.git.refs.ReflogReader;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;

/** Answers a {@link MetadataQuery} from one state of a repository. */
record MetadataResponder(RefState state, ObjectReader reader, boolean showsHiddenRefs) {
  /** Bounds the time of a page whose entries are hidden. */
  private static final int MAX_SCANNED_ENTRY_COUNT = 100_000;

  private static final int MAX_PAGE_BYTES = 256 << 10;

  void sendResponse(MetadataQuery query, OutputStream output) throws IOException {
    MetadataResponse.Builder response =
        MetadataResponse.newBuilder().setPolicy(state.policy().toMessage());
    if (query.getLimit() > 0) {
      addEntries(query, response);
    }
    if (query.getListsClientChanges()) {
      ClientChanges changes = new ClientChanges();
      changes.addRecords(openReflog());
      response.setClientChangedRefs(changes.toRefSet().toByteString());
    }
    reader.beginResponse();
    response.build().writeTo(output);
  }

  private void addEntries(MetadataQuery query, MetadataResponse.Builder response)
      throws IOException {
    long endPosition = query.hasBeforePosition() ? query.getBeforePosition() : Long.MAX_VALUE;
    ReflogReader reflog = openReflog();
    reflog.skipSegmentsFrom(endPosition);
    int scannedCount = 0;
    int sizeBytes = 0;
    for (ReflogRecord record;
        (record = reflog.readRecord()) != null && record.getVersion() > query.getAfterVersion(); ) {
      List<RefUpdate> updates = RefUpdate.readAll(record.getRefUpdates().newInput());
      int count = Math.clamp(endPosition - reflog.getPosition(), 0, updates.size());
      for (int index = count - 1; index >= 0; index--) {
        long position = reflog.getPosition() + index;
        if (response.getEntriesCount() == query.getLimit()
            || sizeBytes >= MAX_PAGE_BYTES
            || ++scannedCount > MAX_SCANNED_ENTRY_COUNT) {
          response.setNextPosition(position + 1);
          return;
        }
        RefUpdate update = updates.get(index);
        if (showsHiddenRefs || !state.policy().getHiddenRefs().matches(update.name())) {
          ReflogEntry entry = createEntry(position, record, update);
          response.addEntries(entry);
          sizeBytes += entry.getSerializedSize();
        }
      }
    }
  }

  private ReflogReader openReflog() throws IOException {
    return new ReflogReader(state.reflog(), id -> reader.readObject(id).content());
  }

  private static ReflogEntry createEntry(long position, ReflogRecord record, RefUpdate update) {
    return ReflogEntry.newBuilder()
        .setPosition(position)
        .setVersion(record.getVersion())
        .setTimeMillis(record.getTimeMillis())
        .setSubject(record.getSubject())
        .setOrigin(record.getOrigin())
        .setRefName(ByteString.copyFrom(update.name(), ISO_8859_1))
        .setOldId(update.oldId().name())
        .setNewId(update.newId().name())
        .build();
  }
}
