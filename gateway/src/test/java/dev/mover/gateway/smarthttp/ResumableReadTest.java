package dev.mover.gateway.smarthttp;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.mover.gateway.auth.SharedLimit;
import dev.mover.rpc.RpcException;
import dev.mover.runtime.memory.MemoryAccount;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import dev.mover.runtime.memory.MemoryReservation;
import dev.mover.runtime.time.Conditions;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class ResumableReadTest {
  private static final String KEEPALIVE = "0005\1";
  private static final String PREAMBLE = "0008NAK\n";

  /** Both have the bytes of a keepalive as content. */
  private static final String FRAMED_PACK = "0009\1PACK000a\1" + KEEPALIVE + "0006\1\3770000";

  private static final String RAW_PACK = "PACK" + KEEPALIVE + "\377";

  private static final String OTHER_PACK = "000e\1PACKother0000";
  private static final String OTHER_RESPONSE = PREAMBLE + OTHER_PACK;
  private static final int SPOOL_BYTES = 1024;
  private static final Duration LONG_INTERVAL = Duration.ofDays(1);

  private int memoryBytes;
  private int blockBytes = 1;
  private ResumableRead.Admission admission = () -> {};
  private final ByteArrayOutputStream client = new ByteArrayOutputStream();
  @TempDir Path directory;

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
            () -> createStreamedRead().sendResponse(createFailingStream(PREAMBLE, status), source))
        .isInstanceOf(RpcException.class);

    assertThat(requestCount).hasValue(expectedCount);
    assertThat(client.toString(ISO_8859_1)).isEqualTo(PREAMBLE);
  }

  @Test
  void replacesASpooledPackAtEveryOffset() throws IOException {
    String first = PREAMBLE + "0009\2text" + FRAMED_PACK;
    for (int offset = 0; offset <= first.length(); offset++) {
      ResumableRead read = createRead(SPOOL_BYTES, LONG_INTERVAL, /* largeRequest= */ null);

      assertThat(resumeRead(read, first.substring(0, offset), OTHER_RESPONSE))
          .isEqualTo(OTHER_RESPONSE);
    }
  }

  @Test
  void replacesASpooledRefListingAtEveryOffset() throws IOException {
    String first = "0008old\n00010008end\n0000";
    String second = "0009next\n0000";
    for (int offset = 0; offset <= first.length(); offset++) {
      ResumableRead read = createRead(SPOOL_BYTES, LONG_INTERVAL, /* largeRequest= */ null);

      assertThat(resumeRead(read, first.substring(0, offset), second)).isEqualTo(second);
    }
  }

  @Test
  void onlyALongResponseNeedsAdmission() throws IOException {
    admission =
        () -> {
          throw new IOException("no memory");
        };
    String listing = "0009next\n".repeat(2000) + "0000";

    assertThatThrownBy(() -> resumeRead(createRead(1 << 20, LONG_INTERVAL, null), "", listing))
        .hasMessage("no memory");
    assertThat(client.size()).isZero();
    assertThat(resumeRead("", OTHER_RESPONSE)).isEqualTo(OTHER_RESPONSE);
  }

  @Test
  void overflowingResponseIsReadAsFastAsItIsSent() throws IOException {
    byte[] listing =
        IntStream.range(0, 500)
            .mapToObj("0008%04d"::formatted)
            .collect(Collectors.joining())
            .getBytes(ISO_8859_1);
    ResponseSpool spool = createSpool(client, /* spoolBytes= */ 1000, LONG_INTERVAL);

    for (int offset = 0; offset < listing.length; offset += 8) {
      int sentBytes = client.size();
      spool.write(listing, offset, 8);
      assertThat(client.size() - sentBytes).isLessThanOrEqualTo(8);
    }
    assertThat(client.size()).isEqualTo(listing.length - 1000);
    Objects.requireNonNull(spool.finishContent()).writeTo(client);

    assertThat(client.toByteArray()).isEqualTo(listing);
  }

  @Test
  void sendsKeepalivesWhileAPackIsSpooled() throws IOException {
    ResumableRead read = createRead(SPOOL_BYTES, Duration.ofNanos(-1), /* largeRequest= */ null);

    assertThat(resumeRead(read, PREAMBLE + FRAMED_PACK, OTHER_RESPONSE))
        .matches(PREAMBLE + "(?:" + KEEPALIVE + "){1600,}" + OTHER_PACK);
  }

  @ParameterizedTest
  @ValueSource(strings = {FRAMED_PACK, RAW_PACK})
  void resumesAtEveryOffsetWithEverySpoolSize(String pack) throws IOException {
    String response = PREAMBLE + pack;
    for (int spoolBytes = 0; spoolBytes <= response.length(); spoolBytes++) {
      for (int offset = 0; offset <= response.length(); offset++) {
        ResumableRead read = createRead(spoolBytes, LONG_INTERVAL, /* largeRequest= */ null);

        assertThat(resumeRead(read, response.substring(0, offset), response)).isEqualTo(response);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"1,0,7", "3,0,7", "3,9,0", "3,9,4", "3,9,12", "4,100,0", "1,15,17", "1,15,100"})
  void resumesAtEveryOffsetWithBlocksInMemory(int blockBytes, int memoryBytes, int spoolBytes)
      throws IOException {
    this.blockBytes = blockBytes;
    this.memoryBytes = memoryBytes;
    String response = PREAMBLE + FRAMED_PACK;
    for (int offset = 0; offset <= response.length(); offset++) {
      ResumableRead read = createRead(spoolBytes, LONG_INTERVAL, /* largeRequest= */ null);

      assertThat(resumeRead(read, response.substring(0, offset), response)).isEqualTo(response);
    }
  }

  @Test
  void waitingRequestContinuesAloneIfTheSharedResponseIsAbandoned() throws Exception {
    SharedResponse shared = new SharedResponse();
    shared.publishLines(ByteString.copyFrom(PREAMBLE, ISO_8859_1));
    ResumableRead read = createRead(SPOOL_BYTES, Duration.ofNanos(-1), /* largeRequest= */ null);
    Thread.startVirtualThread(
        () -> {
          Conditions.waitUntil(() -> client.size() > PREAMBLE.length(), Duration.ofMinutes(1));
          shared.abandon();
        });

    assertThat(read.awaitSharedResponse(shared)).isFalse();
    SharedResponse different = new SharedResponse();
    ResumableRead producer = createRead(SPOOL_BYTES, LONG_INTERVAL, /* largeRequest= */ null);
    producer.shareAs(different);
    byte[] sent = client.toByteArray();
    var _ = resumeRead(producer, "", "0008ACK\n" + OTHER_PACK);
    assertThat(different.isComplete()).isTrue();
    assertThat(read.awaitSharedResponse(different)).isFalse();
    different.closeContent();

    assertThat(new String(sent, ISO_8859_1) + resumeRead(read, PREAMBLE, OTHER_RESPONSE))
        .matches(PREAMBLE + "(?:" + KEEPALIVE + "){800,}" + OTHER_PACK);
  }

  @Test
  void retainsALargeRequestOnlyWhileTheResponseIsSpooled() throws IOException {
    AtomicInteger closeCount = new AtomicInteger();
    ResumableRead spooled = createRead(SPOOL_BYTES, LONG_INTERVAL, closeCount::incrementAndGet);

    spooled.sendResponse(
        createFailingStream(PREAMBLE + FRAMED_PACK, RpcException.Status.DISCONNECTED),
        () -> {
          assertThat(closeCount).hasValue(0);
          return new ByteArrayInputStream(OTHER_RESPONSE.getBytes(ISO_8859_1));
        });

    assertThat(closeCount).hasPositiveValue();
    ResumableRead streamed = createRead(0, LONG_INTERVAL, closeCount::incrementAndGet);
    assertThatThrownBy(() -> resumeRead(streamed, PREAMBLE, OTHER_RESPONSE))
        .isInstanceOf(RpcException.class);
  }

  private String resumeRead(String truncatedResponse, String secondResponse) throws IOException {
    return resumeRead(createStreamedRead(), truncatedResponse, secondResponse);
  }

  private String resumeRead(ResumableRead read, String truncatedResponse, String secondResponse)
      throws IOException {
    client.reset();
    read.sendResponse(
        createFailingStream(truncatedResponse, RpcException.Status.DISCONNECTED),
        () -> new ByteArrayInputStream(secondResponse.getBytes(ISO_8859_1)));
    return client.toString(ISO_8859_1);
  }

  private ResumableRead createStreamedRead() {
    return createRead(0, LONG_INTERVAL, /* largeRequest= */ null);
  }

  private ResumableRead createRead(
      long spoolBytes, Duration keepaliveInterval, @Nullable Closeable largeRequest) {
    return new ResumableRead(
        client,
        "test",
        () -> admission.admitLongResponse(),
        output -> createSpool(output, spoolBytes, keepaliveInterval),
        largeRequest);
  }

  private ResponseSpool createSpool(
      OutputStream output, long spoolBytes, Duration keepaliveInterval) {
    MemoryAccount memory = new MemoryBudget(0).getAccount(MemoryPool.HTTP_BODIES, "ns-1", "web");
    ResponseBuffer.Space space =
        new ResponseBuffer.Space() {
          @Override
          public boolean tryReserveMemory(long sizeBytes) {
            return sizeBytes <= memoryBytes;
          }

          @Override
          public MemoryReservation tryReserveReadBuffer(int sizeBytes) {
            return null;
          }

          @Override
          public Spool createSpool() {
            return new Spool(
                directory, memory, new SharedLimit(spoolBytes).createUsage(List.of()), _ -> true);
          }
        };
    return new ResponseSpool(
        output,
        () -> new ResponseBuffer(space, blockBytes),
        /* isRefListing= */ false,
        keepaliveInterval);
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
