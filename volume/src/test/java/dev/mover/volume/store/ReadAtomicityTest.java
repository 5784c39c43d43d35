package dev.mover.volume.store;

import static dev.mover.volume.TestVolume.createWrite;
import static dev.mover.volume.VolumeGeometry.CHUNK_BYTES;
import static dev.mover.volume.VolumeGeometry.GROUP_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.storage.spi.ReadFallback;
import dev.mover.volume.BlockRead;
import dev.mover.volume.BlockWrite;
import dev.mover.volume.Extent;
import dev.mover.volume.TemporaryDirectoryTest;
import dev.mover.volume.TestVolume;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import net.jqwik.api.Example;

/** A read of any length shows one version of the replica. */
class ReadAtomicityTest extends TemporaryDirectoryTest {
  private static final int SIZE_BYTES = BlockRead.MAX_BATCH_BYTES;
  private static final int STRADDLING_OFFSET = GROUP_BYTES - CHUNK_BYTES;

  @FunctionalInterface
  private interface ReadCheck {
    void checkRead(TestVolume volume) throws IOException;
  }

  @Example
  void readAcrossGroupsShowsAllOrNoneOfAWrite() throws Exception {
    checkReadsDuringWrites(
        3000,
        value -> List.of(createWrite(STRADDLING_OFFSET, 2 * CHUNK_BYTES, value)),
        volume -> {
          byte[] data = volume.read(STRADDLING_OFFSET, 2 * CHUNK_BYTES);
          assertThat(data[CHUNK_BYTES]).isEqualTo(data[0]);
        });
  }

  @Example
  void longestReadShowsOneVersionWhileEveryGroupChanges() throws Exception {
    int[] offsets =
        IntStream.range(0, SIZE_BYTES / GROUP_BYTES).map(i -> i * GROUP_BYTES).toArray();
    checkReadsDuringWrites(
        10,
        value -> IntStream.of(offsets).mapToObj(at -> createWrite(at, CHUNK_BYTES, value)).toList(),
        volume -> {
          byte[] data = volume.read(0, SIZE_BYTES);
          assertThat(IntStream.of(offsets).map(offset -> data[offset]).distinct()).hasSize(1);
        });
  }

  @Example
  void extentsAcrossGroupsShowAllOrNoneOfAWrite() throws Exception {
    checkReadsDuringWrites(
        10_000,
        value -> List.of(createWrite(STRADDLING_OFFSET, 2 * CHUNK_BYTES, value % 2)),
        volume ->
            assertThat(volume.readExtents(STRADDLING_OFFSET, 2 * CHUNK_BYTES))
                .singleElement()
                .extracting(Extent::lengthBytes)
                .isIn((long) CHUNK_BYTES, 2L * CHUNK_BYTES));
  }

  @Example
  void damageInTheLastChunkOfABatchFailsItBeforeAnyOutput() throws IOException {
    try (TestVolume volume = TestVolume.create(directory, SIZE_BYTES)) {
      volume.write(createWrite(0, 3 * GROUP_BYTES, 1));
      volume.getStore().flush();
      overwriteBytes(directory.resolve("data"), 3L * GROUP_BYTES - 1, new byte[1]);
      ByteArrayOutputStream request = new ByteArrayOutputStream();
      new BlockRead(BlockRead.Type.DATA, 0, 1).writeTo(request);
      new BlockRead(BlockRead.Type.DATA, 0, 3L * GROUP_BYTES).writeTo(request);
      ByteArrayOutputStream response = new ByteArrayOutputStream();

      assertThatThrownBy(
              () ->
                  volume
                      .getStore()
                      .read(
                          new ByteArrayInputStream(request.toByteArray()),
                          response,
                          ReadFallback.NONE))
          .isInstanceOf(CorruptCopyException.class);
      assertThat(response.size()).isZero();
    }
  }

  private void checkReadsDuringWrites(
      int readCount, IntFunction<List<BlockWrite>> createBatch, ReadCheck check) throws Exception {
    AtomicBoolean isFinished = new AtomicBoolean();
    try (TestVolume volume = TestVolume.create(directory, SIZE_BYTES);
        ExecutorService executor = Executors.newSingleThreadExecutor()) {
      volume.writeBatches(List.of(createBatch.apply(1)));
      Future<?> writer =
          executor.submit(
              () -> {
                for (int value = 2; !isFinished.get(); value++) {
                  volume.writeBatches(List.of(createBatch.apply(value)));
                }
                return null;
              });
      try {
        for (int index = 0; index < readCount; index++) {
          check.checkRead(volume);
        }
      } finally {
        isFinished.set(true);
      }
      writer.get();
    }
  }
}
