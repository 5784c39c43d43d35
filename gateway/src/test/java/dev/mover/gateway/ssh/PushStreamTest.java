package dev.mover.gateway.ssh;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.git.wire.PacketLines;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Random;
import org.eclipse.jgit.lib.Constants;
import org.junit.jupiter.api.Test;

final class PushStreamTest {
  private final Random random = new Random(1);

  @Test
  void everyRequestEndsWithoutAReadPastItsLastByte() throws IOException {
    for (int index = 0; index < 2000; index++) {
      byte[] request = generateRequest();
      int maxReadBytes = 1 + random.nextInt(64);
      InputStream client =
          new FilterInputStream(new ByteArrayInputStream(request)) {
            @Override
            public int read(byte[] target, int offset, int length) throws IOException {
              assertThat(length == 0 || available() > 0).as("the read does not block").isTrue();
              return super.read(target, offset, Math.min(length, 1 + random.nextInt(maxReadBytes)));
            }
          };

      assertThat(new PushStream(client).readAllBytes()).isEqualTo(request);
    }
  }

  private byte[] generateRequest() throws IOException {
    ByteArrayOutputStream request = new ByteArrayOutputStream();
    if (random.nextBoolean()) {
      PacketLines.writeLine(request, "shallow " + "2".repeat(40));
    }
    boolean hasOptions = random.nextBoolean();
    boolean hasPack = false;
    String suffix = "\0 report-status" + (hasOptions ? " push-options" : "");
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      boolean isDeletion = random.nextBoolean();
      hasPack |= !isDeletion;
      String newId = "0".repeat(39) + (isDeletion ? "0" : "1");
      PacketLines.writeLine(request, "3".repeat(40) + " " + newId + " refs/push-options" + suffix);
      suffix = "";
    }
    PacketLines.writeFlush(request);
    if (hasOptions) {
      PacketLines.writeLine(request, "4".repeat(40) + " option");
      PacketLines.writeFlush(request);
    }
    if (hasPack) {
      byte[] content = new byte[12 + random.nextInt(300)];
      random.nextBytes(content);
      request.write(content);
      request.write(Constants.newMessageDigest().digest(content));
    }
    return request.toByteArray();
  }
}
