package dev.mover.git.pack.write;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Random;
import org.eclipse.jgit.lib.Constants;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class TrailerOutputTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void appendsTheHashOfWritesOfAnySize(boolean isParallel) throws IOException {
    Random random = new Random(1);
    byte[] content = new byte[8 * TrailerOutput.PARALLEL_BLOCK_BYTES + 1];
    random.nextBytes(content);
    ByteArrayOutputStream pack = new ByteArrayOutputStream();
    TrailerOutput output = new TrailerOutput(pack, content.length, isParallel);

    for (int offset = 0, length; offset < content.length; offset += length) {
      length = Math.min(content.length - offset, random.nextInt(1 << random.nextInt(22)));
      output.write(content, offset, length);
      if (random.nextInt(32) == 0) {
        output.flush();
      }
    }

    byte[] expected = Constants.newMessageDigest().digest(content);
    assertThat(output.writeTrailer()).isEqualTo(expected);
    assertThat(pack.toByteArray()).isEqualTo(Bytes.concat(content, expected));
  }
}
