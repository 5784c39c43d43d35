package dev.mover.storage.transfer;

import com.google.protobuf.ByteString;
import dev.mover.protocol.transfer.SenderSelector;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.bulk.BulkResponse;
import dev.mover.rpc.client.RpcCall;
import dev.mover.rpc.client.RpcClient;
import dev.mover.storage.peer.CloseSnapshotRequest;
import dev.mover.storage.peer.FetchSnapshotRequest;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.peer.PeerMethods;
import dev.mover.storage.peer.PieceHeader;
import dev.mover.storage.peer.TransferPlan;
import dev.mover.storage.spi.SnapshotSource;
import dev.mover.storage.spi.SnapshotSource.Piece;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;

/** Fetches from the senders of one transfer, and stripes its pieces over them. Thread-safe. */
final class SenderGroup {
  /** The size of a piece with the most scattered data of a volume. */
  private static final int MIN_FULL_PIECE_BYTES = SnapshotSource.PIECE_BYTES / 4;

  private record Stripe(String sender, ByteString stripeId) {}

  private final RpcClient client;
  private final PieceCalls calls;
  private final String nodeAddress;
  private final SenderSelector selector;
  private final SourceBandwidth bandwidth;
  private final TransferPlan plan;

  /** Members merge packs independently, so some files exist only on the primary. */
  private final Set<Stripe> missingStripes = ConcurrentHashMap.newKeySet();

  private volatile boolean isCritical;

  SenderGroup(
      PieceCalls calls,
      String nodeAddress,
      SenderSelector selector,
      SourceBandwidth bandwidth,
      TransferPlan plan) {
    this.bandwidth = bandwidth;
    this.nodeAddress = nodeAddress;
    this.calls = calls;
    client = calls.client();
    this.selector = selector;
    this.plan = plan;
  }

  /** Streams the primary's answer to {@code request}. */
  InputStream openPrimaryStream(ByteString request, long minimumVersion, TransferObserver observer)
      throws IOException {
    SourceBandwidth.Charge charge = beginCharge(SnapshotSource.PIECE_BYTES);
    RpcCall<PieceHeader> call;
    try {
      String primary = plan.getSenders(0);
      call =
          client.open(
              primary,
              PeerMethods.FETCH_SNAPSHOT,
              createRequest(primary, request, minimumVersion).build(),
              NamespaceGroup.BULK_CALL_TIMEOUT);
    } catch (RpcException e) {
      charge.close();
      throw e;
    }
    return new FilterInputStream(call.getResponseBody()) {
      @Override
      public int read(byte[] target, int offset, int length) throws IOException {
        charge.awaitCredit();
        int byteCount = in.read(target, offset, length);
        if (byteCount > 0) {
          charge.recordBytes(byteCount);
          observer.recordReceivedBytes(byteCount);
        }
        return byteCount;
      }

      @Override
      public void close() {
        call.close();
        charge.close();
      }
    };
  }

  /** Tries the senders in the selector's order until one answers. */
  PieceContent fetchPiece(Piece piece) throws IOException {
    try (SourceBandwidth.Charge charge = beginCharge(SnapshotSource.PIECE_BYTES)) {
      return fetchFromAny(piece, charge);
    }
  }

  PieceContent fetchPiece(Piece piece, String sender) throws IOException {
    try (SourceBandwidth.Charge charge = beginCharge(SnapshotSource.PIECE_BYTES)) {
      return requestPiece(piece, sender, charge, _ -> false).orElseThrow();
    }
  }

  /** Returns whether the source's latest answer has marked the move as critical. */
  boolean isCritical() {
    return isCritical;
  }

  /** Returns how long a relay may be waiting for the source. */
  long getSlowestResponseNanos() {
    // Under an operator's limit, a piece may wait for its turn for any time.
    return bandwidth.isLimited(plan.getBandwidthLimit())
        ? NamespaceGroup.BULK_CALL_TIMEOUT.toNanos()
        : selector.getSlowestResponseNanos(plan.getSendersList(), System.nanoTime());
  }

  private PieceContent fetchFromAny(Piece piece, SourceBandwidth.Charge charge) throws IOException {
    List<String> candidates = new ArrayList<>(plan.getSendersList());
    candidates.removeIf(sender -> missingStripes.contains(new Stripe(sender, piece.stripeId())));
    SenderSelector.Search search =
        selector.beginSearch(candidates, !piece.stripeId().isEmpty(), piece.request().hashCode());
    IOException firstFailure = null;
    while (search.hasCandidates()) {
      String sender = search.beginRequest(System.nanoTime());
      try {
        Optional<PieceContent> content =
            requestPiece(
                piece,
                sender,
                charge,
                waitedNanos -> search.isLate(waitedNanos, System.nanoTime()));
        if (content.isPresent()) {
          if (content.get().body().getSizeBytes() >= MIN_FULL_PIECE_BYTES) {
            search.recordFullPiece(System.nanoTime());
          }
          return content.get();
        }
        search.postponeSender(System.nanoTime());
      } catch (RpcException e) {
        firstFailure = firstFailure == null ? e : firstFailure;
        search.removeSender();
        recordFailure(sender, piece, e);
      } finally {
        search.endRequest(System.nanoTime());
      }
    }
    throw firstFailure != null ? firstFailure : new IOException("no sender holds the piece");
  }

  private Optional<PieceContent> requestPiece(
      Piece piece, String sender, SourceBandwidth.Charge charge, LongPredicate isLate)
      throws IOException {
    FetchSnapshotRequest request =
        createRequest(sender, piece.request(), piece.minimumVersion()).setIsPiece(true).build();
    Optional<BulkResponse<PieceHeader>> response =
        calls.requestPiece(plan, sender, PeerMethods.FETCH_SNAPSHOT, request, isLate);
    response.ifPresent(
        answer -> {
          selector.recordRole(sender, answer.header().getSenderIsLeader());
          isCritical = answer.header().getIsCritical();
        });
    Optional<PieceContent> content =
        response.map(answer -> new PieceContent(answer.body(), answer.header().getVersion()));
    content.ifPresent(received -> charge.recordBytes(received.body().getSizeBytes()));
    return content;
  }

  private SourceBandwidth.Charge beginCharge(int estimatedBytes) throws IOException {
    return bandwidth.beginCharge(plan.getBandwidthLimit(), plan.getSourceCopy(), estimatedBytes);
  }

  /** Has every sender verify its replica, since a chunk may have come from several. */
  void reportCorruption() {
    CloseSnapshotRequest request =
        CloseSnapshotRequest.newBuilder().setSuspectCopy(plan.getSourceCopy()).build();
    plan.getSendersList().forEach(sender -> SnapshotSessions.sendClose(client, sender, request));
  }

  private void recordFailure(String sender, Piece piece, RpcException failure) {
    if (failure.getStatus() != RpcException.Status.INVALID) {
      selector.recordFailure(sender, System.nanoTime());
    } else if (!piece.stripeId().isEmpty()) {
      missingStripes.add(new Stripe(sender, piece.stripeId()));
    }
  }

  private FetchSnapshotRequest.Builder createRequest(
      String sender, ByteString request, long minimumVersion) {
    FetchSnapshotRequest.Builder builder =
        FetchSnapshotRequest.newBuilder()
            .setSessionId(plan.getSessionId())
            .setRequest(request)
            .setReceiverAddress(nodeAddress)
            .setMinimumVersion(minimumVersion);
    // A primary that has restarted must not open the session again: its replica may now be older
    // than the version that it promised.
    return sender.equals(plan.getSenders(0)) ? builder : builder.setCopy(plan.getSourceCopy());
  }
}
