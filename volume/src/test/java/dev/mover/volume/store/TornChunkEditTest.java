package dev.mover.volume.store;

import static dev.mover.volume.TestVolume.createBytes;
import static dev.mover.volume.TestVolume.createWrite;
import static dev.mover.volume.VolumeGeometry.CHUNK_BYTES;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mover.protocol.Change;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.volume.BlockWrite;
import dev.mover.volume.TestVolume;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class TornChunkEditTest {
  @Test
  void editOfAChunkThatAPowerLossMayHaveTornIsFound(@TempDir Path directory) throws IOException {
    assertEditIsFound(directory, createWrite(0, CHUNK_BYTES, 2));
  }

  @Test
  @ExpectedToFail(value = "old-copy-edit-undetected", withExceptions = AssertionError.class)
  void editOfAChunkUnderAnUnflushedTrimIsFound(@TempDir Path directory) throws IOException {
    assertEditIsFound(directory, BlockWrite.ofZeros(0, CHUNK_BYTES));
  }

  @Test
  @ExpectedToFail(value = "torn-chunk-diverges-move", withExceptions = CorruptCopyException.class)
  void chunkThatAPowerLossToreIsNoModification(@TempDir Path directory) throws IOException {
    Path replica = directory.resolve("replica");
    Change unflushed;
    try (TestVolume volume = TestVolume.create(replica, CHUNK_BYTES)) {
      volume.write(createWrite(0, CHUNK_BYTES, 1));
      volume.getStore().flush();
      unflushed = volume.write(createWrite(0, CHUNK_BYTES, 2));
    }
    Files.setLastModifiedTime(replica.resolve(DirtyMarker.FILE_NAME), FileTime.fromMillis(0));
    Files.write(replica.resolve("data"), createBytes(512, 1), StandardOpenOption.WRITE);

    try (TestVolume volume = TestVolume.open(replica, CHUNK_BYTES)) {
      volume.applyChange(unflushed);

      volume.getStore().verifyOverwrittenData();
    }
  }

  private static void assertEditIsFound(Path directory, BlockWrite write) throws IOException {
    Path replica = directory.resolve("replica");
    Change unflushed;
    try (TestVolume volume = TestVolume.create(replica, CHUNK_BYTES)) {
      volume.write(createWrite(0, CHUNK_BYTES, 1));
      volume.getStore().flush();
      unflushed = volume.write(write);
    }
    Files.setLastModifiedTime(replica.resolve(DirtyMarker.FILE_NAME), FileTime.fromMillis(0));
    Files.write(replica.resolve("data"), createBytes(1, 9), StandardOpenOption.WRITE);

    try (TestVolume volume = TestVolume.open(replica, CHUNK_BYTES)) {
      volume.applyChange(unflushed);

      assertThatThrownBy(volume.getStore()::verifyOverwrittenData)
          .isInstanceOf(CorruptCopyException.class);
    }
  }
}
