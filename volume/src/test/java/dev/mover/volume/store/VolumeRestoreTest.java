package dev.mover.volume.store;

import static dev.mover.volume.TestVolume.createBytes;
import static dev.mover.volume.TestVolume.createWrite;
import static dev.mover.volume.VolumeGeometry.CHUNK_BYTES;
import static dev.mover.volume.VolumeGeometry.SECTOR_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import dev.mover.protocol.Change;
import dev.mover.runtime.file.DurableFiles;
import dev.mover.storage.spi.CopySnapshot;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.storage.spi.DirectSnapshotSource;
import dev.mover.storage.spi.InsufficientSpaceException;
import dev.mover.storage.spi.SavedDataTarget;
import dev.mover.storage.spi.SnapshotSource;
import dev.mover.storage.spi.UnsyncedReplica;
import dev.mover.volume.BlockWrite;
import dev.mover.volume.TemporaryDirectoryTest;
import dev.mover.volume.TestCommands;
import dev.mover.volume.TestVolume;
import dev.mover.volume.file.SparseFile;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class VolumeRestoreTest extends TemporaryDirectoryTest {
  private static final int MIB = 1 << 20;
  private static final int SIZE_BYTES = 40 * MIB + SECTOR_BYTES;

  /** Serves a snapshot in memory, and counts what it sends. */
  private static class LocalSource extends DirectSnapshotSource {
    final AtomicLong fetchedBytes = new AtomicLong();
    final AtomicInteger requestCount = new AtomicInteger();
    final List<Long> remainders = new ArrayList<>();
    final CopySnapshot snapshot;

    LocalSource(TestVolume volume) throws IOException {
      snapshot = volume.getStore().openSnapshot();
    }

    @Override
    public InputStream fetch(ByteString request) throws IOException {
      byte[] response = TestVolume.encodeBody(output -> snapshot.serve(request, output));
      requestCount.incrementAndGet();
      fetchedBytes.addAndGet(response.length);
      return new ByteArrayInputStream(response);
    }

    @Override
    public void reportRemainder(long remainingBytes) {
      remainders.add(remainingBytes);
    }
  }

  @Property(tries = 8, seed = "4")
  void restoreUnderWritesEqualsSourceAtItsVersion(@ForAll long seed, @ForAll boolean smallTracker)
      throws Exception {
    Random random = new Random(seed);
    VolumeModel model = new VolumeModel(SIZE_BYTES);
    List<List<BlockWrite>> batches =
        Stream.generate(() -> model.generateBatch(random)).limit(400).toList();
    VolumeResourceStore store =
        new VolumeResourceStore(smallTracker ? 16 : ChangeTracker.DEFAULT_CAPACITY);
    try (TestVolume source =
            new TestVolume(
                store.create(directory.resolve("source"), TestVolume.createSpec(SIZE_BYTES)));
        ExecutorService executor = Executors.newSingleThreadExecutor()) {
      List<Change> changes = new ArrayList<>(source.writeBatches(batches.subList(0, 60)));
      Future<?> writer =
          executor.submit(
              () -> {
                for (List<BlockWrite> batch : batches.subList(60, batches.size())) {
                  changes.addAll(source.writeBatches(List.of(batch)));
                }
                return null;
              });
      source.getStore().verify(true);
      try (TestVolume restored = restoreFrom(new LocalSource(source), false)) {
        writer.get();
        int version = (int) restored.getStore().getVersionedDigest().version();
        batches.subList(0, version).forEach(model::applyBatch);
        model.assertMatches(restored);
        for (Change change : changes.subList(version, changes.size())) {
          restored.applyChange(change);
        }
        assertSameContent(restored, source);
      }
    }
  }

  @Property
  void laterPassesCarryOverwritesAndZeroing(@ForAll boolean smallTracker) throws Exception {
    VolumeResourceStore store =
        new VolumeResourceStore(smallTracker ? 2 : ChangeTracker.DEFAULT_CAPACITY);
    try (TestVolume source = createFilledSource(store)) {
      AtomicInteger deltaCount = new AtomicInteger();
      LocalSource connection =
          new LocalSource(source) {
            @Override
            public InputStream fetch(ByteString request) throws IOException {
              int pass =
                  SnapshotRequest.parseFrom(request).getType() == SnapshotRequest.Type.DELTA
                      ? deltaCount.getAndIncrement()
                      : 0;
              for (int index = 0; pass == 1 && index < 9; index++) {
                source.write(createWrite(index % 3 * 4L * MIB, 4 * MIB, 20 + index));
              }
              if (pass == 1 || pass == 2) {
                source.write(
                    BlockWrite.ofZeros(pass * 12L * MIB + 2 * CHUNK_BYTES, 8L * MIB),
                    createWrite(5, 5, pass));
              }
              return super.fetch(request);
            }
          };
      assertRestores(connection, source, false);
      assertThat(connection.remainders).containsExactly((smallTracker ? 32L : 12L) * MIB, 0L);
      assertThat(connection.fetchedBytes.get()).isLessThan(54L * MIB);
      assertThat(TestCommands.getAllocatedBytes(getDestination())).isLessThan(25L * MIB);
    }
  }

  @Example
  void scatteredChunksShareFewPiecesAndSendNoHashesOfHoles() throws IOException {
    try (TestVolume source = createScatteredSource(2, 80)) {
      LocalSource connection = new LocalSource(source);
      assertThat(assertRestores(connection, source, false)).isLessThan(160 * CHUNK_BYTES * 11 / 10);
      // The listing, three pieces and the last delta.
      assertThat(connection.requestCount).hasValueLessThanOrEqualTo(5);
    }
  }

  @Example
  void smallVolumeNeedsOnlyItsFirstRequest() throws IOException {
    try (TestVolume source = createScatteredSource(1, 20)) {
      LocalSource connection = new LocalSource(source);
      assertRestores(connection, source, false);
      assertThat(connection.requestCount).hasValue(1);

      CopySnapshot.FirstRequest first = connection.snapshot.findFirstRequest().orElseThrow();
      assertThat(
              first
                  .completeness()
                  .isComplete(ByteString.readFrom(connection.fetch(first.request()))))
          .isTrue();
    }
  }

  @Example
  void firstAnswerOfASmallVolumeTakesNoConcurrentWriteForDamage() throws Exception {
    try (TestVolume source = createScatteredSource(1, 1);
        ExecutorService executor = Executors.newSingleThreadExecutor()) {
      Future<?> writer =
          executor.submit(
              () -> {
                for (int index = 0; index < 3_000; index++) {
                  source.write(createWrite(CHUNK_BYTES, CHUNK_BYTES, 1 + index % 100));
                }
                return null;
              });
      do {
        try (CopySnapshot snapshot = source.getStore().openSnapshot()) {
          ByteString request = snapshot.findFirstRequest().orElseThrow().request();
          assertThat(TestVolume.encodeBody(output -> snapshot.serve(request, output)))
              .hasSizeGreaterThan(CHUNK_BYTES);
        }
      } while (!writer.isDone());
      writer.get();
    }
  }

  @Example
  void firstAnswerOfALargeVolumeIsIncomplete() throws IOException {
    try (TestVolume source = createFilledSource(new VolumeResourceStore())) {
      LocalSource connection = new LocalSource(source);
      CopySnapshot.FirstRequest first = connection.snapshot.findFirstRequest().orElseThrow();
      assertThat(
              first
                  .completeness()
                  .isComplete(ByteString.readFrom(connection.fetch(first.request()))))
          .isFalse();
    }
  }

  @Example
  void restoreRefusesASourceWhoseDataIsDeallocated() throws IOException {
    try (TestVolume source = createFilledSource(new VolumeResourceStore());
        SparseFile data =
            SparseFile.open(directory.resolve("source/data"), SparseFile.Mode.READ_WRITE)) {
      data.clearRange(MIB, MIB);
      assertThatThrownBy(() -> restoreFrom(new LocalSource(source), false))
          .isInstanceOf(CorruptCopyException.class);
    }
  }

  /** Each of the first {@code groupCount} groups has one extent of {@code chunkCount} chunks. */
  private TestVolume createScatteredSource(int chunkCount, int groupCount) throws IOException {
    TestVolume source =
        new TestVolume(
            new VolumeResourceStore()
                .create(directory.resolve("source"), TestVolume.createSpec(SIZE_BYTES)));
    for (int group = 0; group < groupCount; group++) {
      source.write(
          createWrite(group * (MIB / 2L) + CHUNK_BYTES, chunkCount * CHUNK_BYTES, group + 1));
    }
    return source;
  }

  @Example
  void repeatedRestoreFetchesOnlyTheDifference() throws IOException {
    try (TestVolume source = createFilledSource(new VolumeResourceStore())) {
      assertRestores(new LocalSource(source), source, false);
      source.write(createWrite(MIB, 1, 99), BlockWrite.ofZeros(8L * MIB, MIB));
      assertThat(assertRestores(new LocalSource(source), source, false)).isLessThan(64_000);
    }
  }

  @Example
  void interruptedRestoreResumes() throws IOException {
    try (TestVolume source = createFilledSource(new VolumeResourceStore())) {
      LocalSource failing =
          new LocalSource(source) {
            @Override
            public synchronized InputStream fetch(ByteString request) throws IOException {
              if (fetchedBytes.get() > 20L * MIB) {
                throw new IOException("injected failure");
              }
              return super.fetch(request);
            }
          };
      assertThatThrownBy(() -> restoreFrom(failing, false)).hasMessage("injected failure");
      assertThat(
              new VolumeResourceStore().open(getDestination(), TestVolume.createSpec(SIZE_BYTES)))
          .isEmpty();
      assertThat(
              failing.fetchedBytes.get() + assertRestores(new LocalSource(source), source, false))
          .isLessThan(41L * MIB);
    }
  }

  @Property
  void restoreRepairsDataThatDoesNotMatchItsHashes(@ForAll boolean tornByCrash) throws IOException {
    try (TestVolume source = createFilledSource(new VolumeResourceStore())) {
      try (TestVolume restored = restoreFrom(new LocalSource(source), false)) {
        if (tornByCrash) {
          restored.applyChange(source.write(createWrite(0, CHUNK_BYTES, 50)));
        }
      }
      overwriteBytes(getDestination().resolve("data"), 0, createBytes(SECTOR_BYTES, 99));
      assertThat(assertRestores(new LocalSource(source), source, !tornByCrash)).isLessThan(64_000);
    }
  }

  @Example
  void restoreRefusesDamagedSource() throws IOException {
    for (String name : List.of("data", "hashes", "sums")) {
      try (TestVolume source = createFilledSource(new VolumeResourceStore())) {
        overwriteBytes(directory.resolve("source").resolve(name), 0, new byte[32]);
        DurableFiles.deleteRecursively(getDestination());
        assertThatThrownBy(() -> restoreFrom(new LocalSource(source), false))
            .as(name)
            .isInstanceOf(CorruptCopyException.class);
      }
    }
  }

  @Example
  void patchMergesPeersThatAreDamagedElsewhere() throws IOException {
    VolumeResourceStore store = new VolumeResourceStore();
    try (TestVolume local = createFilledVolume(store, "local");
        TestVolume first = createFilledVolume(store, "first");
        TestVolume second = createFilledVolume(store, "second");
        TestVolume expected = createFilledSource(store)) {
      byte[] damage = createBytes(32, 99);
      overwriteBytes(directory.resolve("local/data"), 0, damage);
      overwriteBytes(directory.resolve("local/data"), CHUNK_BYTES, damage);
      overwriteBytes(directory.resolve("local/hashes"), ChunkHashes.PAGE_BYTES, damage);
      overwriteBytes(directory.resolve("local/sums"), 2 * ChunkHashes.HASH_BYTES, damage);
      overwriteBytes(directory.resolve("first/data"), 0, damage);
      overwriteBytes(directory.resolve("first/hashes"), ChunkHashes.PAGE_BYTES + 64, damage);
      overwriteBytes(directory.resolve("second/data"), CHUNK_BYTES, damage);

      local
          .getStore()
          .patchDamage(
              List.of(new LocalSource(first), new LocalSource(second)), getSavedDataTarget());

      assertSameContent(local, expected);
    }
  }

  @Example
  void patchSavesEachContentThatItOverwrites() throws IOException {
    VolumeResourceStore store = new VolumeResourceStore();
    try (TestVolume local = createFilledVolume(store, "local");
        TestVolume source = createFilledSource(store)) {
      for (int value : List.of(98, 99, 99)) {
        overwriteBytes(directory.resolve("local/data"), 0, createBytes(CHUNK_BYTES, value));
        local.getStore().patchDamage(List.of(new LocalSource(source)), getSavedDataTarget());
        assertSameContent(local, source);
      }
    }

    assertThat(directory.resolve("saved/data")).hasBinaryContent(createBytes(CHUNK_BYTES, 98));
    assertThat(directory.resolve("saved/data.2")).hasBinaryContent(createBytes(CHUNK_BYTES, 99));
    assertThat(directory.resolve("saved/data.3")).doesNotExist();
  }

  @Example
  void copyOfModifiedDataOmitsAWriteThatACrashInterrupted() throws IOException {
    VolumeResourceStore store = new VolumeResourceStore();
    try (TestVolume local = createFilledVolume(store, "local")) {
      local.getStore().flush();
      local.write(createWrite(CHUNK_BYTES, CHUNK_BYTES, 50));
    }
    overwriteBytes(directory.resolve("local/data"), 0, createBytes(2 * CHUNK_BYTES, 99));

    store.saveModifiedData(
        directory.resolve("local"),
        TestVolume.createSpec(SIZE_BYTES),
        false,
        List.of(),
        null,
        getSavedDataTarget());

    assertThat(directory.resolve("saved/data")).hasBinaryContent(createBytes(CHUNK_BYTES, 99));
  }

  /** A power loss drops the write intent, and either the write's hashes or its data. */
  @Property
  void copyOfModifiedDataHasOnlyTheEditOfALoggedWriteWithoutAnIntent(@ForAll boolean losesHashes)
      throws IOException {
    VolumeResourceStore store = new VolumeResourceStore();
    Path lostFile = directory.resolve(losesHashes ? "local/hashes" : "local/data");
    byte[] flushedContent;
    Change change;
    try (TestVolume local = createFilledVolume(store, "local")) {
      local.getStore().flush();
      flushedContent = Files.readAllBytes(lostFile);
      change = local.write(createWrite(CHUNK_BYTES, 2 * MIB, 50));
    }
    Files.write(lostFile, flushedContent);
    Files.write(directory.resolve("local").resolve(DirtyMarker.FILE_NAME), new byte[0]);
    byte[] edit = createBytes(CHUNK_BYTES, 99);
    overwriteBytes(directory.resolve("local/data"), CHUNK_BYTES, edit);

    store.saveModifiedData(
        directory.resolve("local"),
        TestVolume.createSpec(SIZE_BYTES),
        false,
        List.of(change),
        null,
        getSavedDataTarget());

    assertThat(directory.resolve("saved/data"))
        .hasSize(2 * CHUNK_BYTES)
        .hasBinaryContent(Bytes.concat(new byte[CHUNK_BYTES], edit));
  }

  @Example
  void copyOfModifiedDataOmitsIntactChunksWhoseHashesAreLost() throws IOException {
    VolumeResourceStore store = new VolumeResourceStore();
    try (TestVolume local = createFilledVolume(store, "local")) {
      local.getStore().flush();
    }
    for (String name : List.of("local/hashes", "local/sums")) {
      Path file = directory.resolve(name);
      overwriteBytes(file, 0, new byte[(int) Files.size(file)]);
    }
    overwriteBytes(directory.resolve("local/data"), 0, createBytes(CHUNK_BYTES, 99));

    try (TestVolume source = createFilledSource(store)) {
      store.saveModifiedData(
          directory.resolve("local"),
          TestVolume.createSpec(SIZE_BYTES),
          true,
          List.of(),
          new LocalSource(source),
          getSavedDataTarget());
    }

    assertThat(directory.resolve("saved/data")).hasBinaryContent(createBytes(CHUNK_BYTES, 99));
  }

  @Example
  void copyOfModifiedDataHasEveryUnconfirmedChunkIfTheSourceFails() throws IOException {
    VolumeResourceStore store = new VolumeResourceStore();
    try (TestVolume local = createFilledVolume(store, "local")) {
      local.getStore().flush();
    }
    overwriteBytes(directory.resolve("local/data"), 0, createBytes(CHUNK_BYTES, 99));
    // The data of the second chunk is intact, which only the source's hash could show.
    overwriteBytes(
        directory.resolve("local/hashes"),
        ChunkHashes.HASH_BYTES,
        new byte[ChunkHashes.HASH_BYTES]);

    try (TestVolume source = createFilledSource(store)) {
      store.saveModifiedData(
          directory.resolve("local"),
          TestVolume.createSpec(SIZE_BYTES),
          true,
          List.of(),
          new LocalSource(source) {
            @Override
            public InputStream fetch(ByteString request) throws IOException {
              throw new IOException("the source is unavailable");
            }
          },
          getSavedDataTarget());
    }

    assertThat(directory.resolve("saved/data"))
        .hasBinaryContent(
            Arrays.copyOf(Files.readAllBytes(directory.resolve("local/data")), 2 * CHUNK_BYTES));
  }

  @Property
  void repairSavesNothingUnlessAllUnsavedChunksFit(@ForAll boolean isPatch) throws IOException {
    VolumeResourceStore store = new VolumeResourceStore();
    byte[] damage = createBytes(3 * MIB, 99);
    try (TestVolume local = createFilledVolume(store, "local");
        TestVolume source = createFilledSource(store)) {
      local.getStore().flush();
      overwriteBytes(directory.resolve("local/data"), 0, damage);
      Files.createDirectory(directory.resolve("saved"));
      Files.write(directory.resolve("saved/data"), createBytes(MIB, 99));
      SavedDataTarget target =
          new SavedDataTarget(
              directory.resolve("saved"),
              byteCount -> {
                if (byteCount > MIB) {
                  throw new InsufficientSpaceException("needs " + byteCount);
                }
              });

      assertThatThrownBy(
              () -> {
                if (isPatch) {
                  local.getStore().patchDamage(List.of(new LocalSource(source)), target);
                } else {
                  store.saveModifiedData(
                      directory.resolve("local"),
                      TestVolume.createSpec(SIZE_BYTES),
                      true,
                      List.of(),
                      new LocalSource(source),
                      target);
                }
              })
          .hasMessage("needs " + 2 * MIB);
    }

    assertThat(directory.resolve("saved/data")).hasSize(MIB);
    assertThat(Arrays.copyOf(Files.readAllBytes(directory.resolve("local/data")), damage.length))
        .isEqualTo(damage);
  }

  private SavedDataTarget getSavedDataTarget() {
    return new SavedDataTarget(directory.resolve("saved"), _ -> {});
  }

  @Example
  void patchIgnoresChunksOfAnotherVersion() throws IOException {
    VolumeResourceStore store = new VolumeResourceStore();
    try (TestVolume local = createFilledVolume(store, "local");
        TestVolume newer = createFilledVolume(store, "newer")) {
      newer.write(createWrite(0, CHUNK_BYTES, 50));
      overwriteBytes(directory.resolve("local/data"), 0, createBytes(32, 99));
      byte[] expected = Files.readAllBytes(directory.resolve("local/data"));

      local.getStore().patchDamage(List.of(new LocalSource(newer)), getSavedDataTarget());

      assertThat(Files.readAllBytes(directory.resolve("local/data"))).isEqualTo(expected);
    }
  }

  @Property
  void rebaseAddsLaterWritesAndLeavesOlderDamageBehind(@ForAll boolean damagesHashes)
      throws IOException {
    try (TestVolume source = createFilledSource(new VolumeResourceStore())) {
      assertRestores(new LocalSource(source), source, false);
      source.write(createWrite(CHUNK_BYTES, 100, 50), createWrite(8 * MIB, MIB, 0));
      source.getStore().flush();
      byte[] expected = source.read(0, SIZE_BYTES);
      overwriteBytes(
          directory.resolve(damagesHashes ? "source/hashes" : "source/data"),
          0,
          createBytes(8, 99));

      rebaseSource();

      try (TestVolume rebased = TestVolume.open(getDestination(), SIZE_BYTES)) {
        assertThat(rebased.getStore().getVersionedDigest())
            .isEqualTo(source.getStore().getVersionedDigest());
        assertThat(Arrays.mismatch(rebased.read(0, SIZE_BYTES), expected)).isEqualTo(-1);
      }
    }
  }

  @Example
  void rebaseFailsIfALaterWriteIsDamaged() throws IOException {
    try (TestVolume source = createFilledSource(new VolumeResourceStore())) {
      assertRestores(new LocalSource(source), source, false);
      source.write(createWrite(0, CHUNK_BYTES, 50));
      source.getStore().flush();
      overwriteBytes(directory.resolve("source/data"), 0, createBytes(8, 99));

      assertThatThrownBy(this::rebaseSource).isInstanceOf(CorruptCopyException.class);
    }
  }

  private void rebaseSource() throws IOException {
    new VolumeResourceStore()
        .rebaseReplica(
            directory.resolve("source"), getDestination(), TestVolume.createSpec(SIZE_BYTES));
  }

  @Example
  void writtenReplicaOpensAfterARenameAndListsAllItsPaths() throws IOException {
    VolumeResourceStore store = new VolumeResourceStore();
    try (TestVolume source = TestVolume.create(directory.resolve("source"), SIZE_BYTES)) {
      source.write(createWrite(3L * MIB, 64 << 10, 1));
      Path incoming = directory.resolve("incoming");

      UnsyncedReplica written =
          store.writeReplica(incoming, TestVolume.createSpec(SIZE_BYTES), new LocalSource(source));

      try (Stream<Path> paths = Files.walk(incoming)) {
        assertThat(written.paths()).containsExactlyInAnyOrderElementsOf(paths.toList());
      }
      assertThat(written.state()).isEqualTo(source.getStore().getVersionedDigest());
      Files.move(incoming, getDestination());
      try (TestVolume restored = TestVolume.open(getDestination(), SIZE_BYTES)) {
        assertSameContent(restored, source);
      }
    }
  }

  private TestVolume createFilledSource(VolumeResourceStore store) throws IOException {
    return createFilledVolume(store, "source");
  }

  private TestVolume createFilledVolume(VolumeResourceStore store, String name) throws IOException {
    TestVolume source =
        new TestVolume(store.create(directory.resolve(name), TestVolume.createSpec(SIZE_BYTES)));
    for (int index = 0; index < 10; index++) {
      source.write(createWrite(index * 4L * MIB, 4 * MIB, index + 1));
    }
    source.getStore().flush();
    return source;
  }

  /** Restores, reopens the result, compares it with the source, and returns the bytes fetched. */
  private long assertRestores(LocalSource connection, TestVolume source, boolean recheckExisting)
      throws IOException {
    restoreFrom(connection, recheckExisting).close();
    try (TestVolume restored = TestVolume.open(getDestination(), SIZE_BYTES)) {
      assertSameContent(restored, source);
    }
    return connection.fetchedBytes.get();
  }

  private TestVolume restoreFrom(SnapshotSource source, boolean recheckExisting)
      throws IOException {
    return new TestVolume(
        new VolumeResourceStore()
            .restore(getDestination(), TestVolume.createSpec(SIZE_BYTES), source, recheckExisting));
  }

  private Path getDestination() {
    return directory.resolve("destination");
  }

  private static void assertSameContent(TestVolume actual, TestVolume expected) throws IOException {
    assertThat(actual.getStore().getVersionedDigest())
        .isEqualTo(expected.getStore().getVersionedDigest());
    assertThat(Arrays.mismatch(actual.read(0, SIZE_BYTES), expected.read(0, SIZE_BYTES)))
        .isEqualTo(-1);
    actual.getStore().verify(true);
  }
}
