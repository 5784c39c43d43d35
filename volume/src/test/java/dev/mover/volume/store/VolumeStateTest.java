package dev.mover.volume.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import dev.mover.protocol.Digest;
import dev.mover.volume.ByteMutator;
import dev.mover.volume.VolumeGeometry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VolumeStateTest {
  @TempDir Path directory;

  @Test
  void mutationWithValidChecksumIsRefusedOrReadExactly() throws IOException {
    VolumeGeometry geometry = new VolumeGeometry(1 << 20);
    Path file = directory.resolve(VolumeState.FILE_NAME);
    Files.write(file, new VolumeState(7, Digest.EMPTY, 3).toBytes(geometry));
    byte[] valid = Files.readAllBytes(file);
    byte[] validBody = Arrays.copyOf(valid, valid.length - Integer.BYTES);
    Random random = new Random(1);
    for (int round = 0; round < Integer.getInteger("mover.fuzzCount", 2000); round++) {
      byte[] body = ByteMutator.mutateBytes(validBody, random);
      Files.delete(file);
      Files.write(
          file, Bytes.concat(body, Ints.toByteArray(Hashing.crc32c().hashBytes(body).asInt())));
      try {
        VolumeState state = VolumeState.readFile(directory, geometry).orElseThrow();
        assertThat(body)
            .endsWith(
                Bytes.concat(
                    Longs.toByteArray(state.version()),
                    Longs.toByteArray(state.allocatedChunkCount()),
                    state.digest().toBytes().toByteArray()));
      } catch (IOException e) {
        assertThat(body).isNotEqualTo(validBody);
        assertThat(e).hasMessageContaining(file.toString());
      }
    }
  }
}
