package dev.mover.volume.store;

import static dev.mover.volume.TestVolume.createWrite;
import static dev.mover.volume.VolumeGeometry.CHUNK_BYTES;
import static dev.mover.volume.VolumeGeometry.GROUP_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mover.protocol.Change;
import dev.mover.runtime.file.FileTree;
import dev.mover.runtime.file.OpenFiles;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import dev.mover.runtime.time.Conditions;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.storage.spi.InsufficientSpaceException;
import dev.mover.storage.spi.WriteBackGate;
import dev.mover.volume.BlockWrite;
import dev.mover.volume.TestVolume;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A replica answers alike whether a change is in memory, being written, or in the files. */
final class WriteBackTest {
  private static final int SIZE_BYTES = 4 * GROUP_BYTES + 512;
  private static final MemoryPool POOL = MemoryPool.VOLUME_WRITEBACK;

  private static final class FakeGate implements WriteBackGate {
    final AtomicLong pendingBytes = new AtomicLong();
    volatile boolean isFull;

    @Override
    public void addPendingBytes(long byteCount) {
      pendingBytes.addAndGet(byteCount);
    }

    @Override
    public void admitWrite(long allocationBytes) throws InsufficientSpaceException {
      if (isFull && allocationBytes > 0) {
        throw new InsufficientSpaceException("the disk is full");
      }
    }
  }

  private final FakeGate gate = new FakeGate();
  private final VolumeModel model = new VolumeModel(SIZE_BYTES);
  private Path directory;
  private TestVolume volume;
  private long otherUsageBytes;

  @BeforeEach
  void createReplica(@TempDir Path parent) throws IOException {
    directory = parent.resolve("copy");
    volume = TestVolume.create(directory, SIZE_BYTES);
    volume.getStore().flush();
    volume.getStore().setWriteBackGate(gate);
  }

  @AfterEach
  void closeReplica() {
    addOtherUsage(-otherUsageBytes);
    volume.getStore().close();
    assertThat(gate.pendingBytes).hasValue(0);
  }

  @Test
  void shortWritesTouchNoFileBeforeAFlush() throws IOException {
    for (int value = 1; value <= 100; value++) {
      volume.write(createWrite(CHUNK_BYTES, CHUNK_BYTES, value));
    }

    assertThat(volume.read(CHUNK_BYTES, CHUNK_BYTES)).containsOnly(100);
    for (String name : List.of("data", "hashes", "sums")) {
      assertThat(Files.readAllBytes(directory.resolve(name))).containsOnly(0);
    }
    assertThat(DirtyMarker.isPresent(directory)).isFalse();
    assertThat(gate.pendingBytes).hasValue(2L * CHUNK_BYTES);

    volume.getStore().flush();

    assertThat(readStoredByte(CHUNK_BYTES)).isEqualTo(100);
    assertThat(gate.pendingBytes).hasValue(0);
  }

  @Test
  void longWriteReachesTheImageWithoutAFlush() throws Exception {
    volume.write(createWrite(0, GROUP_BYTES, 7));

    awaitWriteBack();
    assertThat(readStoredByte(GROUP_BYTES - 1)).isEqualTo(7);
  }

  @Test
  void shortWriteReachesTheImageOnceThePoolIsHalfFull() throws Exception {
    volume.write(createWrite(0, CHUNK_BYTES, 7));

    addOtherUsage(MemoryBudget.PROCESS.getLimitBytes(POOL) / 2);

    awaitWriteBack();
    assertThat(readStoredByte(0)).isEqualTo(7);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void readsAreRightWhileTheDiskIsFullAtRandomTimes(int seed) throws IOException {
    Random random = new Random(seed);
    for (int round = 0; round < 60; round++) {
      gate.isFull = random.nextInt(3) > 0;
      model.writeRandomBatches(volume, random, 2);
      int offset = random.nextInt(SIZE_BYTES);
      model.assertRangeMatches(volume, offset, 1 + random.nextInt(SIZE_BYTES - offset));
      if (round % 10 == 0) {
        model.assertMatches(volume);
      }
    }
    gate.isFull = false;
    volume.getStore().flush();
    volume.getStore().close();

    volume = TestVolume.open(directory, SIZE_BYTES);
    model.assertMatches(volume);
    volume.getStore().verifyOverwrittenData();
  }

  @Test
  void readsAreRightDuringConcurrentFlushes() throws Exception {
    AtomicBoolean isFinished = new AtomicBoolean();
    CompletableFuture<Void> flushes =
        CompletableFuture.runAsync(
            () -> {
              while (!isFinished.get()) {
                assertThatCode(volume::writeBack).doesNotThrowAnyException();
              }
            });
    Random random = new Random(5);
    try {
      for (int round = 0; round < 200; round++) {
        model.writeRandomBatches(volume, random, 1);
        model.assertRangeMatches(volume, 0, SIZE_BYTES);
      }
    } finally {
      isFinished.set(true);
    }
    flushes.get();
    model.assertMatches(volume);
    volume.getStore().verifyOverwrittenData();
  }

  @Test
  void fullDiskFailsAFlushOnlyUntilSpaceReturns() throws IOException {
    gate.isFull = true;
    volume.write(createWrite(0, CHUNK_BYTES, 1));
    assertThatThrownBy(volume.getStore()::flush).isInstanceOf(InsufficientSpaceException.class);
    volume.write(createWrite(1, 1, 2));

    gate.isFull = false;
    volume.getStore().flush();

    assertThat(Files.readAllBytes(directory.resolve("data"))).startsWith(1, 2, 1);
  }

  @Test
  void changeIsRefusedWhileAFullDiskKeepsThePoolOverItsLimit() throws IOException {
    gate.isFull = true;
    volume.write(createWrite(0, CHUNK_BYTES, 1));
    addOtherUsage(MemoryBudget.PROCESS.getLimitBytes(POOL));

    assertThatThrownBy(() -> volume.write(createWrite(0, CHUNK_BYTES, 2)))
        .isInstanceOf(InsufficientSpaceException.class);
    assertThat(volume.read(0, 1)).containsExactly(1);
  }

  @Test
  @ExpectedToFail(
      withExceptions = InsufficientSpaceException.class,
      value = "trim-blocks-reads-of-full-volume")
  void committedWriteIsReadWhileAFullDiskKeepsThePoolOverItsLimit() throws IOException {
    gate.isFull = true;
    addOtherUsage(2 * MemoryBudget.PROCESS.getLimitBytes(POOL));

    volume.write(createWrite(0, CHUNK_BYTES, 2));

    assertThat(volume.read(0, 1)).containsExactly(2);
  }

  @Test
  void replicaIsRedoneAndReadOnAFullDiskAfterACrash() throws IOException {
    List<Change> changes = new ArrayList<>(model.writeRandomBatches(volume, new Random(6), 8));
    volume.close();
    gate.isFull = true;

    volume = TestVolume.open(directory, SIZE_BYTES);
    volume.getStore().setWriteBackGate(gate);
    for (Change change : changes) {
      volume.applyChange(change);
    }

    model.assertRangeMatches(volume, 0, SIZE_BYTES);
  }

  @Test
  void crashAfterAChangeThatRedoMergesIntoALaterOneIsNoModification() throws IOException {
    List<Change> changes = new ArrayList<>();
    changes.add(volume.write(createWrite(0, CHUNK_BYTES, 1)));
    volume.writeBack();
    changes.add(volume.write(createWrite(0, CHUNK_BYTES, 2)));
    changes.add(volume.write(BlockWrite.ofZeros(0, CHUNK_BYTES)));
    volume.getStore().close();

    volume = TestVolume.open(directory, SIZE_BYTES);
    for (Change change : changes) {
      volume.applyChange(change);
    }

    volume.getStore().verifyOverwrittenData();
    assertThat(readStoredByte(0)).isZero();
  }

  @Test
  void failedWriteFailsEveryLaterChangeAndFlush() throws IOException {
    volume.write(createWrite(0, CHUNK_BYTES, 1));
    Files.createDirectory(directory.resolve(DirtyMarker.FILE_NAME));
    assertThatThrownBy(volume.getStore()::flush).isInstanceOf(IOException.class);
    Files.delete(directory.resolve(DirtyMarker.FILE_NAME));

    assertThatThrownBy(volume.getStore()::flush).hasMessageContaining("an earlier write");
    assertThatThrownBy(() -> volume.write(createWrite(0, CHUNK_BYTES, 2)))
        .hasMessageContaining("an earlier write");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void renamedReplicaIsVerifiedWithoutAWrite(boolean hasFailedWrite) throws IOException {
    Random random = new Random(8);
    model.writeRandomBatches(volume, random, 8);
    volume.getStore().flush();
    for (int round = 0; round < 2; round++) {
      gate.isFull = true;
      List<BlockWrite> batch =
          List.of(
              createWrite(round, 3 * CHUNK_BYTES, 1),
              BlockWrite.ofZeros(GROUP_BYTES, CHUNK_BYTES),
              createWrite(4L * GROUP_BYTES, 1, 2));
      model.applyBatch(batch);
      volume.writeBatches(List.of(batch));
      if (hasFailedWrite) {
        assertThatThrownBy(volume.getStore()::flush).isInstanceOf(IOException.class);
      }
    }
    gate.isFull = false;
    renameReplica();
    byte[] image = Files.readAllBytes(directory.resolve("data"));

    model.assertMatches(volume);
    volume.getStore().verifyOverwrittenData();

    assertThat(OpenFiles.findWriters(directory.resolve("data")))
        .isNotEqualTo(OpenFiles.Writers.SOME);
    assertThat(Files.readAllBytes(directory.resolve("data"))).isEqualTo(image);
    volume.getStore().flush();
    assertThat(readStoredByte(0)).isOne();
    assertThat(volume.getStore().needsRedo()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, CHUNK_BYTES, GROUP_BYTES})
  void modificationUnderAPendingChangeOfARenamedReplicaIsSaved(int offset) throws IOException {
    volume.write(createWrite(0, 2 * CHUNK_BYTES, 1));
    volume.getStore().flush();
    volume.write(
        createWrite(0, CHUNK_BYTES, 2),
        BlockWrite.ofZeros(CHUNK_BYTES, CHUNK_BYTES),
        createWrite(GROUP_BYTES, 1, 2));
    renameReplica();
    try (FileChannel image =
        FileChannel.open(directory.resolve("data"), StandardOpenOption.WRITE)) {
      image.write(ByteBuffer.wrap(new byte[] {9}), offset);
    }

    assertThatThrownBy(() -> volume.getStore().verifyOldCopy(FileTree.read(directory), false))
        .isInstanceOf(CorruptCopyException.class);
    volume.getStore().flush();
    assertThat(directory.resolve(OverwrittenChunks.FILE_NAME)).exists();
  }

  private void renameReplica() throws IOException {
    directory = Files.move(directory, directory.resolveSibling("quarantined"));
    volume =
        new TestVolume(
            volume.getStore().findWriteBuffer().orElseThrow().reopenAfterRename(directory));
  }

  private void awaitWriteBack() {
    Conditions.waitUntil(() -> gate.pendingBytes.get() == 0, Duration.ofMinutes(1));
  }

  private void addOtherUsage(long byteCount) {
    otherUsageBytes += byteCount;
    MemoryBudget.PROCESS.addUsage(POOL, byteCount);
  }

  private int readStoredByte(int offset) throws IOException {
    return Files.readAllBytes(directory.resolve("data"))[offset];
  }
}
