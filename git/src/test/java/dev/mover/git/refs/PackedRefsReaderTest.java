package dev.mover.git.refs;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.HexFormat;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PackedRefsReaderTest {
  private static final String ID = "1".repeat(40);

  @Test
  void copiesEveryLineExceptTheHeaderAndPeeledValues() throws IOException {
    StringBuilder file = new StringBuilder("# pack-refs with: peeled\n");
    StringBuilder expected = new StringBuilder();
    Random random = new Random(1);
    for (int index = 0; index < 20_000; index++) {
      String line = "#".repeat(index == 19_000 ? 100_000 : random.nextInt(100)) + '\n';
      file.append(line).append(random.nextBoolean() ? "^" + ID + '\n' : "");
      expected.append(line);
    }

    assertThat(copyLines("")).isEmpty();
    assertThat(copyLines(file.toString())).isEqualTo(expected.toString());
    assertThat(copyLines(file + "unterminated")).isEqualTo(expected + "unterminated\n");
  }

  @Test
  void acceptsOnlyHexadecimalDigitsInAnId() {
    for (int index = 0; index < ID.length(); index++) {
      for (int value = 0; value < 256; value++) {
        byte[] line = (ID + " refs/heads/main").getBytes(ISO_8859_1);
        line[index] = (byte) value;
        assertThat(PackedRefsReader.parseLine(line, 0, line.length) != null)
            .isEqualTo(HexFormat.isHexDigit(value));
      }
    }
  }

  private static String copyLines(String file) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (var reader = new PackedRefsReader(new ByteArrayInputStream(file.getBytes(ISO_8859_1)))) {
      while (reader.readRefLine()) {
        reader.copyLine(output);
      }
    }
    return output.toString(ISO_8859_1);
  }
}
