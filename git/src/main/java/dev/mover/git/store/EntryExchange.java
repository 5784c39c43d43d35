package dev.mover.git.store;

import com.google.common.io.ByteStreams;
import com.google.protobuf.ByteString;
import dev.mover.git.pack.Pack;
import dev.mover.git.pack.verify.EntryPatcher;
import dev.mover.git.pack.verify.StoredEntry;
import dev.mover.git.proto.EntryList;
import dev.mover.git.proto.SnapshotRequest;
import dev.mover.storage.spi.SnapshotSource;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import org.eclipse.jgit.lib.ObjectId;

/** Both sides of the snapshot requests that an {@link EntryPatcher} sends to {@code source}. */
record EntryExchange(SnapshotSource source) implements EntryPatcher.Peer {
  static void serveRequest(List<Pack> packs, SnapshotRequest.Entry request, OutputStream response)
      throws IOException {
    ObjectId id = ObjectId.fromString(request.getObjectId());
    if (request.getLengthBytes() > 0) {
      StoredEntry.copyData(
          packs,
          id,
          request.getEntryIndex(),
          request.getOffsetBytes(),
          request.getLengthBytes(),
          response);
      return;
    }
    EntryList.Builder list = EntryList.newBuilder();
    for (StoredEntry entry : StoredEntry.listEntries(packs, id)) {
      ObjectId baseId = entry.baseId();
      list.addEntriesBuilder()
          .setType(entry.type())
          .setSizeBytes(entry.sizeBytes())
          .setBaseId(baseId == null ? "" : baseId.name())
          .setDataBytes(entry.dataBytes());
    }
    list.build().writeTo(response);
  }

  @Override
  public List<StoredEntry> listEntries(ObjectId id) throws IOException {
    List<StoredEntry> entries = new ArrayList<>();
    try (InputStream response = source.fetch(encodeRequest(id, 0, 0, 0))) {
      for (EntryList.Entry entry : EntryList.parseFrom(response).getEntriesList()) {
        ObjectId baseId =
            entry.getBaseId().isEmpty() ? null : ObjectId.fromString(entry.getBaseId());
        entries.add(
            new StoredEntry(entry.getType(), entry.getSizeBytes(), baseId, entry.getDataBytes()));
      }
    }
    return entries;
  }

  @Override
  public byte[] readData(ObjectId id, int entryIndex, long offset, int length) throws IOException {
    byte[] data = new byte[length];
    try (InputStream response = source.fetch(encodeRequest(id, entryIndex, offset, length))) {
      ByteStreams.readFully(response, data);
      ByteStreams.exhaust(response);
    }
    return data;
  }

  private static ByteString encodeRequest(ObjectId id, int entryIndex, long offset, int length) {
    return SnapshotRequest.newBuilder()
        .setEntry(
            SnapshotRequest.Entry.newBuilder()
                .setObjectId(id.name())
                .setEntryIndex(entryIndex)
                .setOffsetBytes(offset)
                .setLengthBytes(length))
        .build()
        .toByteString();
  }
}
