package dev.mover.gateway.smarthttp;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import com.google.common.hash.HashCode;
import dev.mover.protocol.CopyId;
import dev.mover.runtime.memory.MemoryReservation;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class ResponseCacheTest {
  private static final byte[] CONTENT = {1, 2, 3, 4, 5};

  private long nowNanos;
  private long reservedBytes;
  private long maxReservedBytes = Long.MAX_VALUE;
  private final ResponseCache cache =
      new ResponseCache(
          new Ticker() {
            @Override
            public long read() {
              return nowNanos;
            }
          });

  @Test
  void repeatedResponseIsKeptLongerThanOneThatWasUsedOnce() throws IOException {
    produceResponse(1, 1).close();
    produceResponse(2, 1).close();
    assertThat(isCached(2)).isTrue();

    advanceTime(Duration.ofMinutes(1));
    assertThat(isCached(1)).isFalse();
    assertThat(isCached(2)).isTrue();
    advanceTime(Duration.ofMinutes(6));
    assertThat(reservedBytes).isZero();
  }

  @Test
  void replacedResponseStaysReadableUntilItsLastLeaseIsClosed() throws IOException {
    try (ResponseCache.Lease first = produceResponse(1, 1)) {
      produceResponse(1, 2).close();
      advanceTime(Duration.ofHours(1));
      assertThat(cache.evictFromMemory()).isFalse();

      ByteArrayOutputStream output = new ByteArrayOutputStream();
      first.getResponse().writeContent(output);
      assertThat(output.toByteArray()).isEqualTo(CONTENT);
      assertThat(reservedBytes).isPositive();
    }
    assertThat(reservedBytes).isZero();
  }

  @Test
  void evictsTheLeastRecentlyUsedResponse() throws IOException {
    produceResponse(1, 1).close();
    produceResponse(2, 1).close();
    assertThat(isCached(1)).isTrue();

    assertThat(cache.evictFromMemory()).isTrue();

    assertThat(isCached(1)).isTrue();
    assertThat(isCached(2)).isFalse();
  }

  @Test
  void responseWithoutAReservationIsNotKept() throws IOException {
    maxReservedBytes = CONTENT.length;
    produceResponse(1, 1).close();

    assertThat(reservedBytes).isZero();
    assertThat(isCached(1)).isFalse();
  }

  private void advanceTime(Duration duration) {
    nowNanos += duration.toNanos();
    cache.evictExpired();
  }

  private boolean isCached(int request) {
    try (ResponseCache.Lease lease = cache.acquireLease(createKey(request), 1, 1)) {
      return !lease.isProducer();
    }
  }

  private ResponseCache.Lease produceResponse(int request, long version) throws IOException {
    ResponseCache.Lease lease = cache.acquireLease(createKey(request), version, version);
    assertThat(lease.isProducer()).isTrue();
    ResponseBuffer content = new ResponseBuffer(new CountingSpace(), /* blockBytes= */ 2);
    content.append(CONTENT, 0, CONTENT.length, OutputStream.nullOutputStream());
    assertThat(lease.getResponse().tryComplete(content)).isTrue();
    return lease;
  }

  private static ResponseCache.Key createKey(int request) {
    return new ResponseCache.Key(CopyId.getDefaultInstance(), 0, HashCode.fromInt(request));
  }

  private final class CountingSpace implements ResponseBuffer.Space {
    private long heldBytes;

    @Override
    public boolean tryReserveMemory(long sizeBytes) {
      if (sizeBytes > maxReservedBytes) {
        return false;
      }
      reservedBytes += sizeBytes - heldBytes;
      heldBytes = sizeBytes;
      return true;
    }

    @Override
    public MemoryReservation tryReserveReadBuffer(int sizeBytes) {
      return null;
    }

    @Override
    public Spool createSpool() {
      throw new AssertionError("the content fits in memory");
    }
  }
}
