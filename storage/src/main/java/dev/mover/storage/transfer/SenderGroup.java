package dev.mover.storage.transfer;

import com.google.protobuf.ByteString;
import dev.mover.protocol.transfer.SenderSelector;
import dev.mover.rpc.RpcException;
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
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Fetches from the senders of one transfer, and stripes its pieces over them. Thread-safe. */
final class SenderGroup {
  private record Stripe(String sender, ByteString stripeId) {}

  private final RpcClient client;
  private final String nodeAddress;
  private final SenderSelector selector;
  private final SourceBandwidth bandwidth;
  private final TransferPlan plan;

  /** Members merge packs independently, so some files exist only on the primary. */
  private final Set<Stripe> missingStripes = ConcurrentHashMap.newKeySet();

  SenderGroup(
      RpcClient client,
      String nodeAddress,
      SenderSelector selector,
      SourceBandwidth bandwidth,
      TransferPlan plan) {
    this.bandwidth = bandwidth;
    this.nodeAddress = nodeAddress;
    this.client = client;
    this.selector = selector;
    this.plan = plan;
  }

  /** Streams the primary's answer to {@code request}. */
  InputStream openPrimaryStream(ByteString request, long minimumVersion, TransferObserver observer)
      throws IOException {
    SourceBandwidth.Charge charge = beginCharge(SnapshotSource.PIECE_BYTES);
    RpcCall<PieceHeader> call;
    try {
      call = openCall(plan.getSenders(0), createRequest(request, minimumVersion));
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
      return requestPiece(piece, sender, charge);
    }
  }

  private PieceContent fetchFromAny(Piece piece, SourceBandwidth.Charge charge) throws IOException {
    List<String> candidates = new ArrayList<>(plan.getSendersList());
    candidates.removeIf(sender -> missingStripes.contains(new Stripe(sender, piece.stripeId())));
    IOException firstFailure = null;
    while (!candidates.isEmpty()) {
      long startNanos = System.nanoTime();
      String sender =
          selector.beginRequest(
              piece.stripeId().isEmpty() ? candidates.subList(0, 1) : candidates,
              piece.request().hashCode(),
              startNanos);
      try {
        return requestPiece(piece, sender, charge);
      } catch (RpcException e) {
        firstFailure = firstFailure == null ? e : firstFailure;
        candidates.remove(sender);
        recordFailure(sender, piece, e);
      } finally {
        selector.endRequest(sender, startNanos, System.nanoTime());
      }
    }
    throw firstFailure != null ? firstFailure : new IOException("no sender holds the piece");
  }

  private PieceContent requestPiece(Piece piece, String sender, SourceBandwidth.Charge charge)
      throws IOException {
    PieceContent content =
        PieceContent.receive(
            openCall(
                sender, createRequest(piece.request(), piece.minimumVersion()).setIsPiece(true)));
    charge.recordBytes(content.bytes().size());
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

  private FetchSnapshotRequest.Builder createRequest(ByteString request, long minimumVersion) {
    return FetchSnapshotRequest.newBuilder()
        .setSessionId(plan.getSessionId())
        .setRequest(request)
        .setReceiverAddress(nodeAddress)
        .setMinimumVersion(minimumVersion);
  }

  private RpcCall<PieceHeader> openCall(String sender, FetchSnapshotRequest.Builder request)
      throws RpcException {
    // A primary that has restarted must not open the session again: its replica may now be older
    // than the version that it promised.
    if (!sender.equals(plan.getSenders(0))) {
      request.setCopy(plan.getSourceCopy());
    }
    return client.open(
        sender, PeerMethods.FETCH_SNAPSHOT, request.build(), NamespaceGroup.BULK_CALL_TIMEOUT);
  }
}
