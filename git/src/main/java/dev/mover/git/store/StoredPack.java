package dev.mover.git.store;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.mover.git.pack.Pack;
import dev.mover.git.pack.write.PackMerger;
import dev.mover.git.proto.FileChecksums;
import dev.mover.git.proto.PackRecord;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;

/** A pack with a git index, and the checksums of both files. */
record StoredPack(PackRecord record, Pack pack) {

  static String getDataFileName(String id) {
    return "pack-" + id + ".pack";
  }

  static String getIndexFileName(String id) {
    return "pack-" + id + ".idx";
  }

  /** Merges {@code inputs} into the two streams and returns the record of the result. */
  static PackRecord writeMerged(String id, List<Pack> inputs, OutputStream data, OutputStream index)
      throws IOException {
    ChunkChecksums dataChecksums = new ChunkChecksums(data);
    ChunkChecksums indexChecksums = new ChunkChecksums(index);
    long inputBytes = inputs.stream().mapToLong(Pack::getSizeBytes).sum();
    OutputStream bufferedData =
        new BufferedOutputStream(dataChecksums, (int) Math.min(inputBytes, 256 << 10));
    int objectCount = PackMerger.mergePacks(inputs, bufferedData, indexChecksums);
    bufferedData.flush();
    return createRecord(id, objectCount, dataChecksums.finish(), indexChecksums.finish());
  }

  static PackRecord createRecord(
      String id, int objectCount, FileChecksums data, FileChecksums index) {
    return PackRecord.newBuilder()
        .setId(id)
        .setObjectCount(objectCount)
        .setData(data)
        .setIndex(index)
        .build();
  }

  /**
   * Returns {@code packs} as the inputs of a merge, which gives whatever it reads a valid checksum.
   * See {@link ChunkedFile#openVerifiedContent}.
   */
  static List<Pack> openVerifiedPacks(List<StoredPack> packs) throws IOException {
    List<Pack> verifiedPacks = new ArrayList<>();
    for (StoredPack pack : packs) {
      verifiedPacks.add(
          Pack.withGitIndex(
              pack.getFiles().getFirst().openVerifiedContent(),
              pack.getFiles().getLast().openVerifiedContent(),
              pack.record.getObjectCount()));
    }
    return verifiedPacks;
  }

  /** Returns the pack file, then the index. Git ignores a pack until its index exists. */
  List<ChunkedFile> getFiles() {
    return List.of(
        new ChunkedFile(getDataFileName(record.getId()), record.getData(), pack.getData()),
        new ChunkedFile(getIndexFileName(record.getId()), record.getIndex(), pack.getIndex()));
  }

  /** Returns an id that {@code file} of this pack shares with that of an equal pack of any name. */
  ByteString computeContentId(ChunkedFile file) {
    return ByteString.copyFrom(
        Hashing.sha256()
            .newHasher()
            .putBytes(record.getData().toByteArray())
            .putBytes(record.getIndex().toByteArray())
            .putBoolean(file.name().equals(getIndexFileName(record.getId())))
            .hash()
            .asBytes());
  }

  long getSizeBytes() {
    return pack.getSizeBytes();
  }
}
