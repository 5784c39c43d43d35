package dev.mover.git.store;

import com.google.protobuf.ByteString;
import dev.mover.git.pack.receive.ReceivedPack;
import dev.mover.git.proto.FileChecksums;
import dev.mover.git.proto.RepositoryChange;
import dev.mover.protocol.Payload;
import dev.mover.runtime.RandomIds;
import dev.mover.storage.spi.PayloadFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Puts a validated pack into a change. {@link DecodedChange} takes it out. */
final class ChangePacks {
  private ChangePacks() {}

  /** Returns the payloads that {@code change} now refers to. */
  static List<Payload> addPack(
      ReceivedPack pack, RepositoryChange.Builder change, PayloadFiles files) throws IOException {
    return switch (pack) {
      case ReceivedPack.NoObjects _ -> List.of();
      case ReceivedPack.InMemory(ByteString data, ByteString compactIndex) -> {
        change.setPack(data).setCompactIndex(compactIndex);
        yield List.of();
      }
      case ReceivedPack.InFiles(Path dataFile, Path indexFile, int objectCount) -> {
        // Reading the files after their fsync detects a failed writeback that Linux has forgotten.
        Payload data = files.addPayload(dataFile);
        FileChecksums dataChecksums = ChunkChecksums.computeForFile(files.getPath(data));
        Payload index = files.addPayload(indexFile);
        FileChecksums indexChecksums = ChunkChecksums.computeForFile(files.getPath(index));
        change
            .setPackPayload(data.getId())
            .setIndexPayload(index.getId())
            .setPayloadPack(
                StoredPack.createRecord(
                    RandomIds.generateId(), objectCount, dataChecksums, indexChecksums));
        yield List.of(data, index);
      }
    };
  }
}
