package dev.mover.git.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import dev.mover.git.pack.io.ByteSource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.eclipse.jgit.lib.Constants;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChunkedFileTest {
  @TempDir Path directory;
  private Path file;
  private byte[] content;

  @BeforeEach
  void writeFileWithTrailer() throws IOException {
    byte[] body = new byte[30_000];
    new Random(1).nextBytes(body);
    content = Bytes.concat(body, Constants.newMessageDigest().digest(body));
    file = Files.write(directory.resolve("file"), content);
  }

  @Test
  void verifiedContentRejectsBytesThatChangeAfterVerification() throws IOException {
    ByteSource source =
        new ChunkedFile(
                "file",
                ChunkChecksums.computeForFile(file),
                ByteSource.wrapFile(file, content.length))
            .openVerifiedContent();
    content[10] ^= 1;
    Files.write(file, content);
    byte[] target = new byte[content.length - 9000];

    source.retain();
    try {
      source.readFully(9000, target, target.length);
      assertThat(target).isEqualTo(Arrays.copyOfRange(content, 9000, content.length));
      assertThatThrownBy(() -> source.readFully(5, target, 10))
          .hasMessageContaining("checksum mismatch in the block at offset 0");
    } finally {
      source.release();
    }
  }

  @Test
  void wrongReadOfPushedFileGetsNoChecksum() throws IOException {
    content[10] ^= 1;
    Files.write(file, content);

    assertThatThrownBy(() -> ChunkChecksums.computeForFile(file))
        .hasMessageContaining("does not match its SHA-1 trailer");
  }
}
