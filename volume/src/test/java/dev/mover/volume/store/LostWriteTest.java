package dev.mover.volume.store;

import static dev.mover.volume.TestVolume.createWrite;
import static dev.mover.volume.VolumeGeometry.CHUNK_BYTES;
import static dev.mover.volume.VolumeGeometry.GROUP_BYTES;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.volume.BlockWrite;
import dev.mover.volume.TemporaryDirectoryTest;
import dev.mover.volume.TestVolume;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** A disk that loses writes of the leader's hashes and sums does not make it log a wrong digest. */
class LostWriteTest extends TemporaryDirectoryTest {
  private static final int SIZE_BYTES = 300 * GROUP_BYTES;

  @Property
  void writeIsRefusedAfterHashesAndTheirSumHaveReverted(@ForAll boolean isTrim) throws IOException {
    Path path = directory.resolve("leader");
    try (TestVolume leader = TestVolume.create(path, SIZE_BYTES)) {
      leader.write(createWrite(0, CHUNK_BYTES, 1));
      leader.writeBack();
      byte[] hashes = Files.readAllBytes(path.resolve("hashes"));
      byte[] sums = Files.readAllBytes(path.resolve("sums"));
      leader.write(createWrite(CHUNK_BYTES, CHUNK_BYTES, 2));
      leader.writeBack();
      overwriteBytes(path.resolve("hashes"), 0, hashes);
      overwriteBytes(path.resolve("sums"), 0, sums);

      BlockWrite write =
          isTrim ? BlockWrite.ofZeros(0, SIZE_BYTES) : createWrite(0, CHUNK_BYTES, 3);
      assertThatThrownBy(() -> leader.write(write)).isInstanceOf(CorruptCopyException.class);
      assertThatThrownBy(() -> leader.read(0, CHUNK_BYTES))
          .isInstanceOf(CorruptCopyException.class);
    }
  }
}
