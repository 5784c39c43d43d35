package dev.mover.volume.store;

import static dev.mover.volume.TestVolume.createWrite;
import static dev.mover.volume.TestVolume.encodeBody;
import static dev.mover.volume.VolumeGeometry.GROUP_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mover.protocol.Change;
import dev.mover.storage.spi.RetryableException;
import dev.mover.volume.BlockRead;
import dev.mover.volume.TestVolume;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A replica that has not applied some changes answers like one that has. */
final class ChangeOverlayTest {
  private static final int SIZE_BYTES = 4 * GROUP_BYTES + 512;

  @TempDir Path directory;
  private TestVolume current;
  private TestVolume lagging;

  @BeforeEach
  void createReplicas() throws IOException {
    current = TestVolume.create(directory.resolve("current"), SIZE_BYTES);
    lagging = TestVolume.create(directory.resolve("lagging"), SIZE_BYTES);
    lagging.applyChange(current.write(createWrite(GROUP_BYTES / 2, 2 * GROUP_BYTES, 9)));
  }

  @AfterEach
  void closeReplicas() {
    current.close();
    lagging.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void readShowsTheLastChangeWhicheverHaveBeenApplied(int seed) throws IOException {
    Random random = new Random(seed);
    List<Change> changes = new ArrayList<>();
    changes.add(current.write(createWrite(SIZE_BYTES - 100, 100, 1)));
    for (int index = 0; index < 12; index++) {
      int length = 1 + random.nextInt(random.nextBoolean() ? 9000 : 2 * GROUP_BYTES);
      changes.add(
          current.write(createWrite(random.nextInt(SIZE_BYTES - length), length, index % 3)));
    }
    changes.add(current.write());

    for (Change change : changes) {
      int offset = random.nextInt(SIZE_BYTES);
      for (BlockRead.Type type : BlockRead.Type.values()) {
        assertSameResponse(changes, new BlockRead(type, 0, SIZE_BYTES));
        assertSameResponse(
            changes, new BlockRead(type, offset, 1 + random.nextInt(SIZE_BYTES - offset)));
      }
      lagging.applyChange(change);
    }
  }

  @Test
  void readIsRefusedOnceALaterChangeHasBeenApplied() throws IOException {
    Change first = current.write(createWrite(0, 4096, 1));
    lagging.applyChange(first);
    lagging.applyChange(current.write(createWrite(0, 8192, 2)));

    assertThatThrownBy(
            () -> readWithChanges(List.of(first), new BlockRead(BlockRead.Type.DATA, 0, 8192)))
        .isInstanceOf(RetryableException.class);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class, value = "trim-blocks-reads-of-full-volume")
  void replicaIsReadWithoutRedoAfterACrash() throws IOException {
    Change change = crashAfterUnflushedChange();

    assertSameResponse(List.of(change), new BlockRead(BlockRead.Type.DATA, 0, SIZE_BYTES));
  }

  @Test
  void replicaIsReadAfterACrashOnceItHasServedARequest() throws IOException {
    Change interrupted = crashAfterUnflushedChange();
    assertThat(lagging.getStore().findOverlayReader()).isEmpty();
    lagging.applyChange(interrupted);
    assertThat(lagging.read(0, 1)).containsExactly(1);

    assertSameResponse(
        List.of(current.write(createWrite(1, 1, 2))),
        new BlockRead(BlockRead.Type.DATA, 0, SIZE_BYTES));
  }

  private Change crashAfterUnflushedChange() throws IOException {
    lagging.getStore().flush();
    Change change = current.write(createWrite(0, 4096, 1));
    lagging.applyChange(change);
    lagging.close();
    lagging = TestVolume.open(directory.resolve("lagging"), SIZE_BYTES);
    return change;
  }

  private void assertSameResponse(List<Change> changes, BlockRead read) throws IOException {
    assertThat(Arrays.mismatch(readWithChanges(changes, read), current.serveRead(read::writeTo)))
        .as("first mismatch in %s", read)
        .isNegative();
  }

  private byte[] readWithChanges(List<Change> changes, BlockRead read) throws IOException {
    assertThat(lagging.getStore().findOverlayReader()).isPresent();
    return encodeBody(
        response ->
            lagging
                .getStore()
                .findOverlayReader()
                .orElseThrow()
                .readWithChanges(
                    changes, new ByteArrayInputStream(encodeBody(read::writeTo)), response));
  }
}
