package dev.mover.git.wire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.storage.spi.InvalidRequestException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PushRequestTest {
  private static final String SIGNIFICANT_CHARACTERS = "01459af -+\n\0";

  @Test
  void mutatedCommandsAreRefusedOrCanBeReported() throws IOException {
    byte[] valid = encodeCommands();
    assertThat(PushRequest.parse(() -> new ByteArrayInputStream(valid)).commandCount())
        .isEqualTo(2);
    Random random = new Random(1);
    for (int round = 0; round < Integer.getInteger("mover.fuzzCount", 10_000); round++) {
      PushRequest request;
      try {
        byte[] mutated = mutateBytes(valid, random);
        request = PushRequest.parse(() -> new ByteArrayInputStream(mutated));
      } catch (InvalidRequestException e) {
        assertThat(e.getMessage()).isNotBlank();
        continue;
      }
      ByteArrayOutputStream report = new ByteArrayOutputStream();
      PushReport.writeRefusal(request, "reason", report);
      if (request.expectsReport()) {
        assertThat(report.toString(UTF_8)).contains("reason");
      }
    }
  }

  private static byte[] encodeCommands() throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    String ids = "0".repeat(40) + " " + "a".repeat(40);
    PacketLines.writeLine(output, "shallow " + "b".repeat(40));
    PacketLines.writeLine(
        output,
        ids + " refs/heads/a\0report-status side-band-64k atomic push-options object-format=sha1");
    PacketLines.writeLine(output, ids + " refs/tags/b");
    output.write("0000000bci.skip0000".getBytes(UTF_8));
    return output.toByteArray();
  }

  private static byte[] mutateBytes(byte[] valid, Random random) {
    byte[] bytes = valid.clone();
    for (int count = random.nextInt(1, 5); count > 0; count--) {
      int character =
          SIGNIFICANT_CHARACTERS.charAt(random.nextInt(SIGNIFICANT_CHARACTERS.length()));
      bytes[random.nextInt(bytes.length)] =
          (byte) (random.nextBoolean() ? character : random.nextInt());
    }
    return random.nextInt(8) == 0 ? Arrays.copyOf(bytes, random.nextInt(bytes.length)) : bytes;
  }
}
