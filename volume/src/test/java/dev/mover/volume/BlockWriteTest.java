package dev.mover.volume;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mover.storage.spi.BodyMemory;
import dev.mover.storage.spi.RetryableException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class BlockWriteTest {
  private static final int WRITE_BYTES = 1 << 20;

  /** Has the memory for one write, but not for two. */
  private static final class LimitedBody extends ByteArrayInputStream implements BodyMemory {
    LimitedBody(byte[] content) {
      super(content);
    }

    @Override
    public void reserveBuffers(long totalBytes) throws RetryableException {
      if (totalBytes >= 2 * WRITE_BYTES) {
        throw new RetryableException("injected lack of memory");
      }
    }
  }

  @Test
  void writeIsRefusedBeforeItsDataIsRead() throws IOException {
    BlockWrite write = TestVolume.createWrite(0, WRITE_BYTES, 1);
    LimitedBody body =
        new LimitedBody(
            TestVolume.encodeBody(output -> BlockWrite.writeBatch(List.of(write, write), output)));

    assertThatThrownBy(
            () ->
                BlockWrite.readBatch(
                    body, new VolumeGeometry(WRITE_BYTES), new BlockWrite.BatchSize()))
        .isInstanceOf(RetryableException.class);

    assertThat(body.available()).isEqualTo(WRITE_BYTES);
  }
}
