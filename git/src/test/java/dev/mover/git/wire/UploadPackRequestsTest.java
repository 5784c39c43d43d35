package dev.mover.git.wire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.git.wire.UploadPackRequests.Kind;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class UploadPackRequestsTest {
  private static final List<String> ID_LINES =
      List.of("command=fetch", "want 1 deepen-not", "have 2", "deepen 1", "include-tag", "done");

  @Test
  void findsARefInAnySectionAndDistrustsATruncatedRequest() throws IOException {
    Random random = new Random(1);
    for (int round = 0; round < 1000; round++) {
      ByteArrayOutputStream request = new ByteArrayOutputStream();
      int lineCount = 1 + random.nextInt(8);
      int refIndex = random.nextInt(2 * lineCount);
      for (int index = 0; index < lineCount; index++) {
        if (random.nextInt(4) == 0) {
          PacketLines.writeFlush(request);
        }
        PacketLines.writeLine(
            request,
            index == refIndex ? "deepen-not main" : ID_LINES.get(random.nextInt(ID_LINES.size())));
      }
      byte[] bytes = request.toByteArray();

      assertThat(classify(bytes))
          .isEqualTo(refIndex < lineCount ? Kind.FETCH_BY_REFS : Kind.FETCH_BY_IDS);
      assertThat(classify(Arrays.copyOf(bytes, bytes.length - 1 - random.nextInt(7))))
          .isEqualTo(Kind.FETCH_BY_REFS);
    }
  }

  private static Kind classify(byte[] request) throws IOException {
    return UploadPackRequests.classify(new ByteArrayInputStream(request));
  }
}
