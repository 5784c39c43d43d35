package dev.mover.bench.resource;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.random.RandomGenerator;

/** Generates file contents by the size that they occupy in a pack. */
final class FileContents {
  /** Approximately how much deflate's fastest level shrinks the generated text. */
  static final double TEXT_COMPRESSION_RATIO = 2.8;

  private static final List<String> WORDS =
      List.of(
          "return ", "value", "index", " = ", "if (", ") {\n", "}\n", ";\n", "    ", "count",
          "final ", "name", ", ", "result", ".get(", "null");

  private FileContents() {}

  static byte[] generateIncompressible(RandomGenerator random, int packedBytes) {
    byte[] content = new byte[packedBytes];
    random.nextBytes(content);
    return content;
  }

  static byte[] generateText(RandomGenerator random, int packedBytes) {
    int length = (int) (packedBytes * TEXT_COMPRESSION_RATIO);
    StringBuilder text = new StringBuilder(length + 16);
    while (text.length() < length) {
      text.append(WORDS.get(random.nextInt(WORDS.size())));
      if (random.nextInt(8) == 0) {
        text.append(random.nextInt(10_000));
      }
    }
    return text.toString().getBytes(UTF_8);
  }
}
