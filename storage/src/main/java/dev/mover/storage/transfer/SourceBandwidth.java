package dev.mover.storage.transfer;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.BoolValue;
import dev.mover.protocol.CopyId;
import dev.mover.rpc.client.GroupClient;
import dev.mover.runtime.background.BackgroundScheduler;
import dev.mover.runtime.background.BandwidthCeiling;
import dev.mover.storage.peer.BandwidthLimit;
import dev.mover.storage.peer.ChargeBandwidthRequest;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.peer.PeerMethods;
import dev.mover.storage.spi.SnapshotSource;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Charges what this node fetches for a drain to the drain's {@link BandwidthCeiling}. The source's
 * leader keeps that, so all senders and all destinations share one balance. Thread-safe.
 */
final class SourceBandwidth {
  private static final Logger LOG = LoggerFactory.getLogger(SourceBandwidth.class);

  /** Callers repeat the request, so that they renew the writers' limit and follow a new leader. */
  static final Duration ADMISSION_TIMEOUT = Duration.ofSeconds(1);

  private final Function<String, GroupClient> clientsByNamespace;

  /** An operator may change a limit while its transfers run. */
  private final Cache<String, BandwidthLimit> latestLimits =
      CacheBuilder.newBuilder().expireAfterAccess(Duration.ofMinutes(1)).build();

  SourceBandwidth(Function<String, GroupClient> clientsByNamespace) {
    this.clientsByNamespace = clientsByNamespace;
  }

  /** The request's rate may be stale, so it only initializes a ceiling. */
  static BoolValue handleCharge(ChargeBandwidthRequest request) throws InterruptedException {
    BandwidthLimit limit = request.getLimit();
    return BoolValue.of(
        applyCharge(
            BackgroundScheduler.PROCESS.getCeiling(limit.getGroup(), limit.getBytesPerSecond()),
            request));
  }

  void updateLimit(BandwidthLimit limit) {
    latestLimits.put(limit.getGroup(), limit);
  }

  boolean isLimited(BandwidthLimit initialLimit) {
    return new Charge(initialLimit, "").getLimit().getBytesPerSecond() > 0;
  }

  /** Waits until {@code estimatedBytes} of {@code copy} may be fetched. */
  Charge beginCharge(BandwidthLimit limit, CopyId copy, long estimatedBytes) throws IOException {
    Charge charge = new Charge(limit, copy.getResourceId());
    charge.awaitAdmission(estimatedBytes);
    return charge;
  }

  private boolean sendCharge(ChargeBandwidthRequest request) throws IOException {
    return clientsByNamespace
        .apply(request.getLimit().getSourceNamespace())
        .call(PeerMethods.CHARGE_BANDWIDTH, request, NamespaceGroup.CALL_TIMEOUT)
        .getValue();
  }

  private static boolean applyCharge(BandwidthCeiling ceiling, ChargeBandwidthRequest request)
      throws InterruptedException {
    if (request.getIsCorrection()) {
      ceiling.correctCharge(request.getByteCount());
      return true;
    }
    return ceiling.tryCharge(request.getResourceId(), request.getByteCount(), ADMISSION_TIMEOUT);
  }

  /** The cost of one response. Closing it corrects the estimate. Not thread-safe. */
  final class Charge implements AutoCloseable {
    private final BandwidthLimit initialLimit;
    private final String resourceId;

    /** The bytes that were admitted and have not been received. */
    private long creditBytes;

    private Charge(BandwidthLimit initialLimit, String resourceId) {
      this.initialLimit = initialLimit;
      this.resourceId = resourceId;
    }

    void recordBytes(long byteCount) {
      creditBytes -= byteCount;
    }

    /** Waits before a response of unknown length is read further. */
    void awaitCredit() throws IOException {
      while (creditBytes < 0) {
        awaitAdmission(SnapshotSource.PIECE_BYTES);
      }
    }

    @Override
    public void close() {
      BandwidthLimit limit = getLimit();
      long correctionBytes = -creditBytes;
      creditBytes = 0;
      if (correctionBytes != 0 && limit.getBytesPerSecond() > 0) {
        try {
          var _ = sendCharge(createRequest(limit, correctionBytes).setIsCorrection(true).build());
        } catch (IOException e) {
          LOG.debug("A charge of drain {} is left at its estimate", limit.getGroup(), e);
        }
      }
    }

    private void awaitAdmission(long byteCount) throws IOException {
      boolean isAdmitted = false;
      while (!isAdmitted) {
        BandwidthLimit limit = getLimit();
        isAdmitted =
            limit.getBytesPerSecond() == 0 || sendCharge(createRequest(limit, byteCount).build());
      }
      creditBytes += byteCount;
    }

    private BandwidthLimit getLimit() {
      return Objects.requireNonNullElse(
          latestLimits.getIfPresent(initialLimit.getGroup()), initialLimit);
    }

    private ChargeBandwidthRequest.Builder createRequest(BandwidthLimit limit, long byteCount) {
      return ChargeBandwidthRequest.newBuilder()
          .setLimit(limit)
          .setResourceId(resourceId)
          .setByteCount(byteCount);
    }
  }
}
