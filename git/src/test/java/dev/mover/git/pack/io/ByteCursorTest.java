package dev.mover.git.pack.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ByteCursorTest {
  @TempDir Path directory;

  @Test
  void randomAndSequentialReadsMatchTheFile() throws IOException {
    Random random = new Random(1);
    byte[] content = new byte[2_000_001];
    random.nextBytes(content);
    ByteSource source =
        ByteSource.wrapFile(Files.write(directory.resolve("file"), content), content.length);
    source.retain();
    ByteCursor cursor = new ByteCursor();
    for (int round = 0; round < 4000; round++) {
      int start =
          Math.clamp(random.nextInt(-10_000, content.length + 10_000), 0, content.length - 1);
      int end = Math.min(content.length, start + (1 << random.nextInt(19)));
      ByteArrayOutputStream actual = new ByteArrayOutputStream();
      cursor.seek(source, start);
      cursor.copyTo(actual, end);
      assertThat(Arrays.mismatch(actual.toByteArray(), Arrays.copyOfRange(content, start, end)))
          .isNegative();
    }
    source.release();
  }
}
