package dev.mover.storage.transfer;

import com.google.common.hash.Hashing;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.transfer.LateRelay;
import dev.mover.protocol.transfer.PieceRouter;
import dev.mover.protocol.transfer.PieceRouter.Origin;
import dev.mover.protocol.transfer.RelayRouter;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.bulk.BulkResponse;
import dev.mover.storage.peer.AwaitCheckRequest;
import dev.mover.storage.peer.PeerMethods;
import dev.mover.storage.peer.PieceHeader;
import dev.mover.storage.peer.RelayPieceRequest;
import dev.mover.storage.peer.TransferPlan;
import dev.mover.storage.spi.SnapshotSource.Piece;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One receiver's part in a transfer: it gets each piece for the local restore and for the other
 * receivers so that the source sends it once. Thread-safe.
 *
 * <p>A piece comes from the {@link PieceCache}, or from the origins that the {@link PieceRouter}
 * selects. No receiver trusts another: each verifies the source's checksums.
 */
final class PieceRelay {
  private static final Logger LOG = LoggerFactory.getLogger(PieceRelay.class);

  /** After this time, a receiver runs the check that another has not finished. */
  private static final Duration CHECK_TIMEOUT = Duration.ofMinutes(10);

  /** After this time, a relay whose own restore has not started ignores its files. */
  private static final Duration RESTORE_START_TIMEOUT = Duration.ofSeconds(5);

  /** Reads back a piece that the local restore has written. */
  @FunctionalInterface
  interface StoredPieceReader {
    PieceContent readPiece(CopyId copy, Piece piece) throws IOException;
  }

  private final PieceCalls calls;
  private final TransferPlan plan;
  private final String localAddress;
  private final SenderGroup senders;
  private final PieceCache cache;
  private final StoredPieceReader storedPieces;
  private final LateRelay lateRelay;
  private final RelayRouter router;
  private final PieceRouter<Piece> origins;
  private final SharedChecks checks = new SharedChecks();
  private final AtomicLong newestVersion = new AtomicLong();
  private final long creationNanos = System.nanoTime();
  private final CountDownLatch restoreStarted = new CountDownLatch(1);
  private volatile Predicate<Piece> wasStoredBefore = _ -> false;

  PieceRelay(
      PieceCalls calls,
      TransferPlan plan,
      String localAddress,
      SenderGroup senders,
      LateRelay lateRelay,
      PieceCache cache,
      StoredPieceReader storedPieces) {
    this.calls = calls;
    this.plan = plan;
    this.localAddress = localAddress;
    this.senders = senders;
    this.cache = cache;
    this.storedPieces = storedPieces;
    this.lateRelay = lateRelay;
    router = new RelayRouter(plan.getReceiversList(), localAddress, lateRelay);
    origins = new PieceRouter<>(router, localAddress);
  }

  SenderGroup getSenders() {
    return senders;
  }

  SharedChecks getChecks() {
    return checks;
  }

  /** Returns true if a check is another receiver's to run, and has passed there. */
  boolean awaitCheckOfPeer(ByteString checkId) {
    Optional<String> peer = router.findRelay(plan.getSessionId().hashCode(), System.nanoTime());
    AwaitCheckRequest request =
        AwaitCheckRequest.newBuilder().setPlan(plan).setCheckId(checkId).build();
    try {
      return peer.isPresent()
          && calls
              .client()
              .call(peer.get(), PeerMethods.AWAIT_CHECK, request, CHECK_TIMEOUT)
              .getValue();
    } catch (RpcException e) {
      LOG.debug("Transfer {} runs its own check", plan.getSessionId(), e);
      return false;
    }
  }

  /** Returns a piece for the local restore. */
  PieceContent fetchPiece(Piece piece) throws IOException {
    restoreStarted.countDown();
    return getPiece(piece, localAddress, /* allowsRelays= */ true).orElseThrow();
  }

  /**
   * Returns a piece for the receiver at the address {@code reader}. Unless {@code allowsRelays},
   * the result is empty if this receiver is waiting for a relay.
   */
  Optional<PieceContent> getPiece(Piece piece, String reader, boolean allowsRelays)
      throws IOException {
    markIfStoredBefore(piece);
    List<String> readers = origins.listReaders(piece, hashPiece(piece), System.nanoTime());
    return cache.getPiece(
        new PieceCache.Key(plan.getSessionId(), piece),
        reader,
        allowsRelays,
        readers,
        onLastRelay -> loadPiece(piece, allowsRelays, onLastRelay));
  }

  void markStored(Piece piece) {
    origins.markStored(piece);
  }

  /** {@code isStored} selects the pieces that an interrupted restore has left in the files. */
  void recordResumption(Predicate<Piece> isStored) {
    wasStoredBefore = isStored;
    origins.markResumed();
    restoreStarted.countDown();
  }

  /** Releases the peers that wait for a restore which has ended before its first piece. */
  void recordRestoreEnd() {
    restoreStarted.countDown();
  }

  /**
   * Records that a peer resumes, and waits until the local restore has reported its files or ended.
   * Returns false after {@link #RESTORE_START_TIMEOUT}.
   */
  boolean awaitResumption() {
    origins.markResumed();
    return Uninterruptibles.awaitUninterruptibly(
        restoreStarted, RESTORE_START_TIMEOUT.minusNanos(System.nanoTime() - creationNanos));
  }

  private void markIfStoredBefore(Piece piece) {
    if (wasStoredBefore.test(piece)) {
      origins.markStored(piece);
    }
  }

  /** The files may since have received newer content for the same range. */
  Optional<PieceContent> findStoredPiece(Piece piece) {
    markIfStoredBefore(piece);
    if (!origins.isStored(piece)) {
      return Optional.empty();
    }
    try {
      PieceContent stored = storedPieces.readPiece(plan.getDestinationCopy(), piece);
      return Optional.of(
          new PieceContent(stored.body(), Math.max(stored.version(), newestVersion.get())));
    } catch (IOException e) {
      LOG.debug("A stored piece of transfer {} is unreadable", plan.getSessionId(), e);
      return Optional.empty();
    }
  }

  /** Must precede the write of content from {@code version}. */
  void recordVersion(long version) {
    newestVersion.accumulateAndGet(version, Math::max);
  }

  /** Returns the newest version that any received piece may reflect. */
  long getNewestVersion() {
    return newestVersion.get();
  }

  private PieceContent loadPiece(Piece piece, boolean allowsRelays, Runnable onLastRelay)
      throws IOException {
    PieceRouter<Piece>.Search search =
        origins.beginSearch(piece, hashPiece(piece), allowsRelays, System.nanoTime());
    Optional<PieceContent> content = Optional.empty();
    while (content.isEmpty()) {
      content =
          switch (search.selectOrigin(System.nanoTime())) {
            case Origin.LocalFiles _ -> findStoredPiece(piece);
            case Origin.Relay(String peer, boolean allowsForwarding) ->
                requestPiece(
                    peer,
                    createRequest(piece).setForbidsForwarding(!allowsForwarding).build(),
                    waitedNanos -> abandonIfLate(peer, waitedNanos));
            case Origin.PeerFiles(String peer) -> {
              onLastRelay.run();
              yield requestPiece(
                  peer,
                  createRequest(piece).setStoredOnly(true).build(),
                  waitedNanos -> abandonIfLate(peer, waitedNanos));
            }
            case Origin.Source _ -> {
              onLastRelay.run();
              yield Optional.of(senders.fetchPiece(piece));
            }
          };
    }
    return content.get();
  }

  private boolean abandonIfLate(String peer, long waitedNanos) {
    return router.abandonIfLate(
        peer, waitedNanos, senders.getSlowestResponseNanos(), System.nanoTime());
  }

  private RelayPieceRequest.Builder createRequest(Piece piece) {
    return RelayPieceRequest.newBuilder()
        .setPlan(plan)
        .setReceiverAddress(localAddress)
        .setRequest(piece.request())
        .setMinimumVersion(piece.minimumVersion())
        .setStripeId(piece.stripeId())
        .setIsResumed(origins.isResumed())
        .setVerdict(lateRelay.getVerdict(System.nanoTime()));
  }

  private Optional<PieceContent> requestPiece(
      String peer, RelayPieceRequest request, LongPredicate isLate) {
    try {
      Optional<BulkResponse<PieceHeader>> response =
          calls.requestPiece(plan, peer, PeerMethods.RELAY_PIECE, request, isLate);
      response.ifPresent(
          answer -> lateRelay.mergeVerdict(answer.header().getVerdict(), System.nanoTime()));
      return response.map(answer -> new PieceContent(answer.body(), answer.header().getVersion()));
    } catch (IOException e) {
      boolean isAbsent =
          e instanceof RpcException error && error.getStatus() == RpcException.Status.INVALID;
      if (!isAbsent) {
        LOG.debug("Transfer {} bypasses the relay {}", plan.getSessionId(), peer, e);
        router.recordFailure(peer, System.nanoTime());
      }
      return Optional.empty();
    }
  }

  private static int hashPiece(Piece piece) {
    return Hashing.murmur3_32_fixed().hashBytes(piece.request().asReadOnlyByteBuffer()).asInt();
  }
}
