package dev.mover.volume.store;

import static dev.mover.volume.TestVolume.createBytes;
import static dev.mover.volume.TestVolume.createWrite;
import static dev.mover.volume.VolumeGeometry.CHUNK_BYTES;
import static dev.mover.volume.VolumeGeometry.GROUP_BYTES;
import static dev.mover.volume.VolumeGeometry.MAX_SIZE_BYTES;
import static dev.mover.volume.VolumeGeometry.SECTOR_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.mover.protocol.Change;
import dev.mover.protocol.Digest;
import dev.mover.protocol.ResourceSpec;
import dev.mover.runtime.file.FileTree;
import dev.mover.storage.spi.CopySnapshot;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.storage.spi.InvalidRequestException;
import dev.mover.storage.spi.PreparedWrite;
import dev.mover.storage.spi.VersionedDigest;
import dev.mover.volume.BlockRead;
import dev.mover.volume.BlockWrite;
import dev.mover.volume.ByteMutator;
import dev.mover.volume.Extent;
import dev.mover.volume.TemporaryDirectoryTest;
import dev.mover.volume.TestCommands;
import dev.mover.volume.TestVolume;
import dev.mover.volume.file.SparseFile;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Assume;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class VolumeCopyStoreTest extends TemporaryDirectoryTest {
  private static final int SIZE_BYTES = 5 * GROUP_BYTES + 3 * CHUNK_BYTES + SECTOR_BYTES;
  private static final List<String> SPARSE_FILES = List.of("data", "hashes", "sums");

  enum Damage {
    DATA_MODIFIED,
    HOLE_FILLED,
    DATA_TRUNCATED,
    DATA_DELETED,
    HASH_ZEROED,
    SUM_MODIFIED,
    GROUP_ERASED,
    STATE_MODIFIED
  }

  @Example
  void oldCopyCheckReadsOnlyWhatItsMoveHasNotCachedAndFindsAWriteThere() throws IOException {
    Assume.that(!Files.getFileStore(directory).type().equals("tmpfs"));
    try (TestVolume volume = TestVolume.create(directory, SIZE_BYTES)) {
      volume.write(createWrite(0, 4 * GROUP_BYTES, 1));
      volume.getStore().flush();
      try (CopySnapshot snapshot = volume.getStore().openSnapshot()) {
        snapshot.setRereadCondition(() -> true);
        SnapshotRequest request =
            SnapshotRequest.parseFrom(VolumeRestore.encodeListingRequest()).toBuilder()
                .setType(SnapshotRequest.Type.CHUNKS)
                .setRanges(
                    ChunkRange.encodeAll(ChunkRange.ofBytes(0, 3L * GROUP_BYTES).splitByGroup()))
                .build();
        snapshot.serve(request.toByteString(), OutputStream.nullOutputStream());
      }
      FileTree tree = FileTree.read(directory);
      var _ = volume.getStore().verifyOldCopy(tree, false);

      long startBytes = countDeviceReadBytes();
      var _ = volume.getStore().verifyOldCopy(tree, false);
      assertThat(countDeviceReadBytes() - startBytes)
          .isBetween((long) GROUP_BYTES, 2L * GROUP_BYTES - 1);

      startBytes = countDeviceReadBytes();
      volume.getStore().verify(true);
      assertThat(countDeviceReadBytes() - startBytes).isGreaterThanOrEqualTo(4L * GROUP_BYTES);

      for (SparseFile.Mode mode : List.of(SparseFile.Mode.READ_WRITE, SparseFile.Mode.DIRECT)) {
        try (SparseFile data = SparseFile.open(directory.resolve("data"), mode)) {
          assertThat(data.isRangeCached(0, GROUP_BYTES)).isTrue();
          data.write(0, ByteString.copyFrom(createBytes(CHUNK_BYTES, 9)));
          assertThatThrownBy(() -> volume.getStore().verifyOldCopy(tree, false))
              .isInstanceOf(CorruptCopyException.class);
          data.write(0, ByteString.copyFrom(createBytes(CHUNK_BYTES, 1)));
          var _ = volume.getStore().verifyOldCopy(tree, false);
        }
      }
    }
  }

  @Example
  void contentCheckReadsTheHashesSumsAndStateFromTheDevice() throws IOException {
    Assume.that(!Files.getFileStore(directory).type().equals("tmpfs"));
    try (TestVolume volume = TestVolume.create(directory, SIZE_BYTES)) {
      volume.write(createWrite(0, GROUP_BYTES, 1), createWrite(GROUP_BYTES, GROUP_BYTES, 2));
      volume.getStore().flush();
      volume.getStore().verify(true);
      long startBytes = countDeviceReadBytes();

      volume.getStore().verify(true);

      assertThat(countDeviceReadBytes() - startBytes)
          .isGreaterThanOrEqualTo(2L * GROUP_BYTES + 4 * ChunkHashes.PAGE_BYTES);
    }
  }

  @Property(tries = 40, seed = "1")
  void matchesByteArrayModel(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    VolumeModel model = new VolumeModel(SIZE_BYTES);
    try (TestVolume volume = TestVolume.create(directory, SIZE_BYTES)) {
      for (int round = 0; round < 6; round++) {
        model.writeRandomBatches(volume, random, 1 + random.nextInt(5));
        int offset = random.nextInt(SIZE_BYTES);
        model.assertRangeMatches(volume, offset, 1 + random.nextInt(SIZE_BYTES - offset));
      }
      model.assertMatches(volume);
    }
  }

  /** A later write at a higher offset extends a truncated file again. */
  @Property
  void truncatedFilesOfAnOpenReplicaAreNeverServedAsZeros(
      @ForAll boolean isReopened, @ForAll boolean isExtended) throws IOException {
    try (TestVolume volume = TestVolume.create(directory, SIZE_BYTES)) {
      volume.write(createWrite(GROUP_BYTES, CHUNK_BYTES, 1));
      volume.getStore().flush();
      if (!isReopened) {
        assertTruncationIsDetected(volume, isExtended);
        return;
      }
    }
    try (TestVolume volume = TestVolume.open(directory, SIZE_BYTES)) {
      assertThat(volume.read(0, CHUNK_BYTES)).containsOnly(0);
      assertTruncationIsDetected(volume, isExtended);
    }
  }

  private void assertTruncationIsDetected(TestVolume volume, boolean isExtended)
      throws IOException {
    for (String name : SPARSE_FILES) {
      try (RandomAccessFile file = new RandomAccessFile(directory.resolve(name).toFile(), "rw")) {
        long sizeBytes = file.length();
        file.setLength(0);
        file.setLength(isExtended ? sizeBytes : 0);
      }
    }
    assertThatThrownBy(() -> volume.readExtents(0, SIZE_BYTES))
        .isInstanceOf(CorruptCopyException.class);
    assertThatThrownBy(() -> volume.read(GROUP_BYTES, CHUNK_BYTES))
        .isInstanceOf(CorruptCopyException.class);
    assertThatThrownBy(() -> volume.write(BlockWrite.ofZeros(0, 3 * GROUP_BYTES)))
        .isInstanceOf(CorruptCopyException.class);
  }

  @Property
  void longestAtomicRequestIsOneChangeAtAnyOffset(@ForAll boolean isTrim) throws IOException {
    BlockWrite write =
        isTrim
            ? BlockWrite.ofZeros(SECTOR_BYTES, BlockWrite.MAX_ZERO_BYTES)
            : createWrite(SECTOR_BYTES, BlockWrite.MAX_DATA_BYTES, 1);

    assertThat(write.splitToFit()).hasSize(1);
    try (TestVolume volume = TestVolume.create(directory, 2 * BlockWrite.MAX_ZERO_BYTES)) {
      assertThat(volume.write(write).getBody().size())
          .isLessThanOrEqualTo(PreparedWrite.MAX_BODY_BYTES);
    }
  }

  @Property(tries = 30, seed = "7")
  void decisionOnTopOfUncommittedChangesEqualsThatAfterTheirCommit(@ForAll long seed)
      throws IOException {
    Random random = new Random(seed);
    VolumeModel model = new VolumeModel(SIZE_BYTES);
    try (TestVolume current = TestVolume.create(directory.resolve("current"), SIZE_BYTES);
        TestVolume lagging = TestVolume.create(directory.resolve("lagging"), SIZE_BYTES)) {
      List<Change> uncommitted = new ArrayList<>();
      for (int round = 0; round < 20; round++) {
        List<BlockWrite> batch = model.generateBatch(random);
        PreparedWrite prepared =
            lagging.prepareWrite(TestVolume.encodeBody(body -> BlockWrite.writeBatch(batch, body)));
        ByteString body =
            lagging.getStore().decideWritesAfter(uncommitted, List.of(prepared)).getFirst().body();

        uncommitted.addAll(current.writeBatches(List.of(batch)));

        assertThat(body).isEqualTo(uncommitted.getLast().getBody());
        while (uncommitted.size() > random.nextInt(8)) {
          lagging.applyChange(uncommitted.removeFirst());
        }
      }
    }
  }

  @Example
  void onlyTheFirstChangeToANewReplicaNeedsASync() throws IOException {
    try (TestVolume volume = TestVolume.create(directory, SIZE_BYTES)) {
      for (int round = 1; round <= 2; round++) {
        assertThat(volume.getStore().needsSyncToApply()).isEqualTo(round == 1);
        volume.write(TestVolume.createWrite(0, CHUNK_BYTES, round));
        assertThat(volume.getStore().needsSyncToApply()).isFalse();
        volume.getStore().flush();
        volume.getStore().runMaintenance(false);
      }
    }
  }

  @Property(tries = 30, seed = "2")
  void redoConvergesFromTornFilesAndKeepsEveryDigestExact(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    VolumeModel model = new VolumeModel(SIZE_BYTES);
    List<Change> changes = new ArrayList<>();
    List<VersionedDigest> digests = new ArrayList<>();
    List<List<byte[]>> images = new ArrayList<>();
    try (TestVolume volume = TestVolume.create(directory, SIZE_BYTES)) {
      model.writeRandomBatches(volume, random, 6);
      volume.getStore().flush();
      images.add(readSparseFiles());
      for (int index = 0; index < 8; index++) {
        changes.addAll(model.writeRandomBatches(volume, random, 1));
        digests.add(volume.getStore().getVersionedDigest());
        images.add(readSparseFiles());
      }
    }
    writeTornFiles(images, random);
    int secondCrashIndex = random.nextInt(changes.size());
    try (TestVolume volume = TestVolume.open(directory, SIZE_BYTES)) {
      for (Change change : changes.subList(0, secondCrashIndex)) {
        volume.applyChange(change);
      }
      volume.getStore().flush();
    }
    assertThat(DirtyMarker.isPresent(directory)).isTrue();
    try (TestVolume volume = TestVolume.open(directory, SIZE_BYTES)) {
      for (int index = secondCrashIndex; index < changes.size(); index++) {
        volume.applyChange(changes.get(index));
        assertThat(volume.getStore().getVersionedDigest()).isEqualTo(digests.get(index));
      }
      model.assertMatches(volume);
      volume.getStore().flush();
    }
    assertThat(DirtyMarker.isPresent(directory)).isFalse();
  }

  @Property
  void verifyReportsDamageEvenAfterLaterChanges(@ForAll Damage damage) throws IOException {
    try (TestVolume volume = TestVolume.create(directory, SIZE_BYTES)) {
      volume.write(createWrite(0, CHUNK_BYTES, 1));
      volume.getStore().flush();
      injectDamage(damage);
      volume.write(createWrite(GROUP_BYTES, CHUNK_BYTES, 2));
      assertThatThrownBy(() -> volume.getStore().verify(false))
          .isInstanceOf(CorruptCopyException.class);
    }
  }

  @Example
  void damagedChunkIsNeitherServedNorMergedNorHiddenByRedo() throws IOException {
    Change unflushed;
    try (TestVolume volume = TestVolume.create(directory, SIZE_BYTES)) {
      volume.write(createWrite(0, CHUNK_BYTES, 1));
      volume.getStore().flush();
      unflushed = volume.write(createWrite(CHUNK_BYTES, 10, 2));
    }
    injectDamage(Damage.DATA_MODIFIED);
    try (TestVolume volume = TestVolume.open(directory, SIZE_BYTES)) {
      volume.applyChange(unflushed);
      volume.getStore().flush();
      assertThatThrownBy(() -> volume.read(0, 1)).isInstanceOf(CorruptCopyException.class);
      assertThatThrownBy(() -> volume.write(createWrite(0, 1, 3)))
          .isInstanceOf(CorruptCopyException.class);
      assertThatThrownBy(() -> volume.getStore().verify(false))
          .hasMessageContaining("bytes 0-4095");
      assertThat(volume.read(CHUNK_BYTES, 10)).isEqualTo(createBytes(10, 2));
    }
  }

  @Property
  void leaderDerivesNoDigestFromDamagedHashes(@ForAll boolean eraseGroup) throws IOException {
    try (TestVolume volume = TestVolume.create(directory, SIZE_BYTES)) {
      volume.write(createWrite(0, CHUNK_BYTES, 1));
      volume.getStore().flush();
    }
    injectDamage(eraseGroup ? Damage.GROUP_ERASED : Damage.HASH_ZEROED);
    try (TestVolume volume = TestVolume.open(directory, SIZE_BYTES)) {
      assertThatThrownBy(() -> volume.write(createWrite(0, CHUNK_BYTES, 2)))
          .isInstanceOf(CorruptCopyException.class);
      assertThatThrownBy(() -> volume.read(0, CHUNK_BYTES))
          .isInstanceOf(CorruptCopyException.class);
    }
  }

  @Example
  void largestVolumeUsesSpaceOnlyForItsDataAndTrimFreesIt() throws Exception {
    int length = BlockWrite.MAX_DATA_BYTES;
    long offset = MAX_SIZE_BYTES - length;
    try (TestVolume volume = TestVolume.create(directory, MAX_SIZE_BYTES)) {
      volume.write(createWrite(offset, length, 1));
      volume.write(createWrite(0, length, 0));
      volume.getStore().verify(true);
      assertThat(volume.readExtents(0, MAX_SIZE_BYTES))
          .containsExactly(new Extent(offset, false), new Extent(length, true));
      assertThat(TestCommands.getAllocatedBytes(directory)).isLessThan(length + 100_000L);
      volume.write(BlockWrite.ofZeros(offset, length));
      volume.getStore().flush();
      assertThat(TestCommands.getAllocatedBytes(directory)).isLessThan(100_000);
      assertThat(volume.getStore().getVersionedDigest().digest()).isEqualTo(Digest.EMPTY);
    }
  }

  @Property
  void fullBatchOfUnalignedWritesFitsOneChange(@ForAll boolean zeroing) throws IOException {
    List<BlockWrite> batch = new ArrayList<>();
    BlockWrite.BatchSize size = new BlockWrite.BatchSize();
    try (TestVolume volume = TestVolume.create(directory, MAX_SIZE_BYTES)) {
      for (long offset = MAX_SIZE_BYTES / 2 - 1; ; offset += 2L * GROUP_BYTES) {
        BlockWrite write =
            zeroing ? BlockWrite.ofZeros(offset, CHUNK_BYTES + 2) : createWrite(offset, 2, 2);
        if (!size.tryAdd(write)) {
          break;
        }
        volume.write(createWrite(offset - 1, 2 * CHUNK_BYTES, 1));
        batch.add(write);
      }
      assertThat(volume.writeBatches(List.of(batch)).getFirst().getBody().size())
          .isBetween(BlockWrite.MAX_DATA_BYTES, PreparedWrite.MAX_BODY_BYTES);
    }
  }

  @Example
  void opensOnlyCompleteReplicasOfKnownFormat() throws IOException {
    ResourceSpec spec = TestVolume.createSpec(SIZE_BYTES);
    TestVolume.create(directory, SIZE_BYTES).close();
    assertThat(new VolumeResourceStore().open(directory, spec)).isEmpty();
    try (TestVolume volume = TestVolume.create(directory, SIZE_BYTES)) {
      volume.getStore().flush();
    }
    byte[] state = Files.readAllBytes(directory.resolve("state"));
    ByteBuffer buffer = ByteBuffer.wrap(state).putInt(8, 2);
    buffer.putInt(state.length - 4, Hashing.crc32c().hashBytes(state, 0, state.length - 4).asInt());
    Files.write(directory.resolve("state"), state);
    assertThatThrownBy(() -> new VolumeResourceStore().open(directory, spec))
        .isNotInstanceOf(CorruptCopyException.class)
        .hasMessageContaining("format version 2");
  }

  @Example
  void mutatedRequestsAreRefusedOrValid() throws IOException {
    Random random = new Random(3);
    List<BlockWrite> batch = List.of(createWrite(5, 9, 1), BlockWrite.ofZeros(4000, 9000));
    byte[] write = TestVolume.encodeBody(output -> BlockWrite.writeBatch(batch, output));
    byte[] read = TestVolume.encodeBody(new BlockRead(BlockRead.Type.DATA, 5, 9)::writeTo);
    int refusedCount = 0;
    try (TestVolume volume = TestVolume.create(directory, SIZE_BYTES)) {
      for (int index = 0; index < 4000; index++) {
        try {
          if (index % 2 == 0) {
            volume.commitWrites(
                List.of(volume.prepareWrite(ByteMutator.mutateBytes(write, random))));
          } else {
            volume.serveRead(output -> output.write(ByteMutator.mutateBytes(read, random)));
          }
        } catch (InvalidRequestException e) {
          refusedCount++;
        }
      }
      volume.getStore().verify(true);
    }
    assertThat(refusedCount).isBetween(1, 3999);
  }

  /** A collision search needs the hashes of chosen chunks. */
  @Example
  void digestCannotBeComputedFromContentAlone() throws IOException {
    List<Digest> digests = new ArrayList<>();
    for (int keyByte : List.of(1, 1, 2)) {
      ResourceSpec spec =
          TestVolume.createSpec(SIZE_BYTES).toBuilder()
              .setVolumeHashKey(ByteString.copyFrom(createBytes(Digest.HASH_KEY_BYTES, keyByte)))
              .build();
      try (TestVolume volume = new TestVolume(new VolumeResourceStore().create(directory, spec))) {
        volume.write(createWrite(0, CHUNK_BYTES, 1));
        digests.add(volume.getStore().getVersionedDigest().digest());
      }
    }

    assertThat(digests.get(0)).isEqualTo(digests.get(1)).isNotEqualTo(digests.get(2));
  }

  @Property
  void verifyBeforeRedoDistinguishesTornWritesFromModifications(
      @ForAll boolean fillsHole, @ForAll boolean losesIntents) throws IOException {
    Change firstUnflushed;
    Change lastUnflushed;
    try (TestVolume volume = TestVolume.create(directory, SIZE_BYTES)) {
      volume.write(createWrite(0, 4 * CHUNK_BYTES, 1));
      volume.getStore().flush();
      firstUnflushed = volume.write(createWrite(CHUNK_BYTES, 10, 2));
      lastUnflushed =
          volume.write(
              createWrite(2 * CHUNK_BYTES, 10, 3),
              BlockWrite.ofZeros(3 * CHUNK_BYTES, GROUP_BYTES));
    }
    overwriteBytes(directory.resolve("data"), 2 * CHUNK_BYTES, createBytes(2 * CHUNK_BYTES, 1));
    if (losesIntents) {
      Files.write(directory.resolve(DirtyMarker.FILE_NAME), new byte[0]);
    }
    List<Change> uncommittedChanges = losesIntents ? List.of(lastUnflushed) : List.of();
    try (TestVolume volume = TestVolume.open(directory, SIZE_BYTES)) {
      volume.applyChange(firstUnflushed);
      volume.getStore().flush();
    }

    try (TestVolume volume = TestVolume.open(directory, SIZE_BYTES)) {
      volume.getStore().verifyBeforeRedo(uncommittedChanges);
      injectDamage(fillsHole ? Damage.HOLE_FILLED : Damage.DATA_MODIFIED);
      assertThatThrownBy(() -> volume.getStore().verifyBeforeRedo(uncommittedChanges))
          .isInstanceOf(CorruptCopyException.class);
    }
  }

  private void injectDamage(Damage damage) throws IOException {
    switch (damage) {
      case DATA_MODIFIED -> overwriteBytes(directory.resolve("data"), 100, createBytes(1, 9));
      case HOLE_FILLED ->
          overwriteBytes(directory.resolve("data"), 3L * GROUP_BYTES, createBytes(1, 9));
      case DATA_TRUNCATED -> Files.write(directory.resolve("data"), createBytes(CHUNK_BYTES, 1));
      case DATA_DELETED -> Files.delete(directory.resolve("data"));
      case HASH_ZEROED -> overwriteBytes(directory.resolve("hashes"), 0, new byte[32]);
      case SUM_MODIFIED -> overwriteBytes(directory.resolve("sums"), 0, new byte[8]);
      case STATE_MODIFIED -> overwriteBytes(directory.resolve("state"), 25, createBytes(1, 9));
      case GROUP_ERASED -> {
        for (String name : SPARSE_FILES) {
          overwriteBytes(directory.resolve(name), 0, new byte[CHUNK_BYTES]);
        }
      }
    }
  }

  private List<byte[]> readSparseFiles() throws IOException {
    List<byte[]> contents = new ArrayList<>();
    for (String name : SPARSE_FILES) {
      contents.add(Files.readAllBytes(directory.resolve(name)));
    }
    return contents;
  }

  /** Gives each sector of each file the content that it had in a random one of {@code images}. */
  private void writeTornFiles(List<List<byte[]>> images, Random random) throws IOException {
    for (int file = 0; file < SPARSE_FILES.size(); file++) {
      byte[] torn = new byte[images.getFirst().get(file).length];
      for (int offset = 0; offset < torn.length; offset += SECTOR_BYTES) {
        System.arraycopy(
            images.get(random.nextInt(images.size())).get(file),
            offset,
            torn,
            offset,
            SECTOR_BYTES);
      }
      Files.write(directory.resolve(SPARSE_FILES.get(file)), torn);
    }
  }

  /** Returns the bytes that this process has read from block devices. */
  private static long countDeviceReadBytes() throws IOException {
    return Files.readAllLines(Path.of("/proc/self/io")).stream()
        .filter(line -> line.startsWith("read_bytes: "))
        .mapToLong(line -> Long.parseLong(line.substring("read_bytes: ".length())))
        .sum();
  }
}
