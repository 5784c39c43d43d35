package dev.mover.volume.nbd;

import static dev.mover.volume.TestVolume.createBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class HoleCheckTest extends AbstractNbdTest {
  private static final int LENGTH_BYTES = 32 << 20;

  @Test
  void zerosOverHolesAreNotCommitted() throws IOException {
    NbdClient client = connectClient(server);
    client.write(LENGTH_BYTES, createBytes(1, 1));

    client.writeZeroes(0, LENGTH_BYTES);
    client.writeZeroes(2L * LENGTH_BYTES + 512, LENGTH_BYTES);
    client.trim(2L * LENGTH_BYTES, 3L << 30);

    assertThat(volume.getStore().getVersionedDigest().version()).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5 << 20, LENGTH_BYTES - 1})
  void zerosOverOneByteOfDataAreCommitted(int offset) throws IOException {
    NbdClient client = connectClient(server);
    client.write(offset, createBytes(1, 1));

    client.writeZeroes(0, LENGTH_BYTES);

    assertThat(volume.read(offset, 1)).containsExactly(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void zerosOverHolesFailOnceTheWriterIsFenced(boolean isAttachedAgain) throws IOException {
    NbdClient client = connectClient(server);
    if (isAttachedAgain) {
      access.attachAgain();
    } else {
      var _ = connectClient(otherServer);
    }

    assertThatThrownBy(() -> client.writeZeroes(0, LENGTH_BYTES)).isInstanceOf(IOException.class);
  }
}
