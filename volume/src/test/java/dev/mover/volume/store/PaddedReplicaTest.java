package dev.mover.volume.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mover.protocol.Digest;
import dev.mover.volume.VolumeGeometry;
import dev.mover.volume.nbd.RawImages;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The padding of a replica's last chunk belongs to an image only if a program has written to it.
 */
final class PaddedReplicaTest {
  private static final VolumeGeometry GEOMETRY = new VolumeGeometry(8704);
  private static final int PADDING_OFFSET = 10_000;

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"0,8704", "1,12288"})
  void importOfTheDataFileOmitsUnmodifiedPadding(byte paddingValue, long expectedBytes)
      throws IOException {
    assertThat(RawImages.getVolumeSizeBytes(writeReplica(paddingValue))).isEqualTo(expectedBytes);
  }

  @ParameterizedTest
  @CsvSource({"0,8704", "1,12288"})
  void savedDivergenceIncludesModifiedPadding(byte paddingValue, int expectedBytes)
      throws IOException {
    byte[] data = Files.readAllBytes(writeReplica(paddingValue));
    ByteArrayOutputStream output = new ByteArrayOutputStream();

    new DivergedVolume(
            directory,
            GEOMETRY,
            new ChunkHasher(ByteString.copyFrom(new byte[Digest.HASH_KEY_BYTES])))
        .exportContent(output);

    ByteBuffer expected = ByteBuffer.allocate(28 + expectedBytes).putLong(expectedBytes);
    expected.putLong(0).putInt(expectedBytes).put(data, 0, expectedBytes).putLong(-1);
    assertThat(output.toByteArray()).isEqualTo(expected.array());
  }

  private Path writeReplica(byte paddingValue) throws IOException {
    byte[] data = new byte[12_288];
    data[0] = 1;
    data[PADDING_OFFSET] = paddingValue;
    Files.write(directory.resolve(VolumeState.FILE_NAME), VolumeState.EMPTY.toBytes(GEOMETRY));
    return Files.write(directory.resolve(VolumeFiles.DATA_FILE), data);
  }
}
