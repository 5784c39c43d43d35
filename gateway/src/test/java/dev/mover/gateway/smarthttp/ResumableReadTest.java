package dev.mover.gateway.smarthttp;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mover.rpc.RpcException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class ResumableReadTest {
  private static final String KEEPALIVE = "0005\1";
  private static final String PREAMBLE = "0008NAK\n";

  /** Both have the bytes of a keepalive as content. */
  private static final String FRAMED_PACK = "0009\1PACK000a\1" + KEEPALIVE + "0006\1\3770000";

  private static final String RAW_PACK = "PACK" + KEEPALIVE + "\377";

  private final ByteArrayOutputStream client = new ByteArrayOutputStream();

  @ParameterizedTest
  @ValueSource(strings = {FRAMED_PACK, RAW_PACK})
  void resumesAtEveryOffset(String pack) throws IOException {
    String response = PREAMBLE + pack;
    for (int offset = 0; offset <= response.length(); offset++) {
      assertThat(resumeRead(response.substring(0, offset), response)).isEqualTo(response);
    }
  }

  @ParameterizedTest
  @CsvSource({"0,2", "2,0", "1,3"})
  void ignoresTheNumberOfKeepalives(int firstCount, int secondCount) throws IOException {
    String first = PREAMBLE + KEEPALIVE.repeat(firstCount);
    String second = PREAMBLE + KEEPALIVE.repeat(secondCount) + FRAMED_PACK;
    for (int offset = 0; offset <= FRAMED_PACK.length(); offset++) {
      assertThat(resumeRead(first + FRAMED_PACK.substring(0, offset), second))
          .matches(PREAMBLE + "(" + KEEPALIVE + ")*" + FRAMED_PACK);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {FRAMED_PACK, RAW_PACK})
  void sendsNoByteOfADifferentOrShorterResponse(String pack) {
    String sent = PREAMBLE + pack;
    for (int offset = 0; offset < sent.length(); offset++) {
      String prefix = sent.substring(0, offset);
      String modified = prefix + "f" + sent.substring(offset + 1) + "more";
      for (String second : new String[] {prefix, modified}) {
        assertThatThrownBy(() -> resumeRead(sent, second)).hasMessageContaining("differs");
        assertThat(client.toString(ISO_8859_1)).isEqualTo(sent);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"DISCONNECTED,4", "TIMEOUT,4", "CORRUPT,0", "INTERNAL,0"})
  void repeatsOnlyAfterNodeFailuresAndNotForever(RpcException.Status status, int expectedCount) {
    AtomicInteger requestCount = new AtomicInteger();
    ResumableRead.Source source =
        () -> {
          requestCount.incrementAndGet();
          return createFailingStream(PREAMBLE, status);
        };

    assertThatThrownBy(
            () ->
                new ResumableRead(client, "test")
                    .sendRemainder(createFailingStream(PREAMBLE, status), source))
        .isInstanceOf(RpcException.class);

    assertThat(requestCount).hasValue(expectedCount);
    assertThat(client.toString(ISO_8859_1)).isEqualTo(PREAMBLE);
  }

  private String resumeRead(String truncatedResponse, String secondResponse) throws IOException {
    client.reset();
    new ResumableRead(client, "test")
        .sendRemainder(
            createFailingStream(truncatedResponse, RpcException.Status.DISCONNECTED),
            () -> new ByteArrayInputStream(secondResponse.getBytes(ISO_8859_1)));
    return client.toString(ISO_8859_1);
  }

  private static InputStream createFailingStream(String content, RpcException.Status status) {
    return new SequenceInputStream(
        new ByteArrayInputStream(content.getBytes(ISO_8859_1)),
        new InputStream() {
          @Override
          public int read() throws IOException {
            throw new RpcException(status, "scripted failure");
          }

          @Override
          public int read(byte[] target, int offset, int length) throws IOException {
            return read();
          }
        });
  }
}
