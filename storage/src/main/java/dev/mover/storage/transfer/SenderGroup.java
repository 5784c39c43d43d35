package dev.mover.storage.transfer;

import com.google.protobuf.ByteString;
import dev.mover.protocol.transfer.SenderSelector;
import dev.mover.rpc.RpcCall;
import dev.mover.rpc.RpcClient;
import dev.mover.rpc.RpcException;
import dev.mover.storage.peer.CloseSnapshotRequest;
import dev.mover.storage.peer.FetchSnapshotRequest;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.peer.PeerMethods;
import dev.mover.storage.peer.PieceHeader;
import dev.mover.storage.peer.TransferPlan;
import dev.mover.storage.spi.SnapshotSource.Piece;
import java.io.IOException;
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
  private final TransferPlan plan;

  /** Members merge packs independently, so some files exist only on the primary. */
  private final Set<Stripe> missingStripes = ConcurrentHashMap.newKeySet();

  SenderGroup(RpcClient client, String nodeAddress, SenderSelector selector, TransferPlan plan) {
    this.nodeAddress = nodeAddress;
    this.client = client;
    this.selector = selector;
    this.plan = plan;
  }

  /** Starts a request to the primary, whose answer is streamed. */
  RpcCall<PieceHeader> openPrimaryCall(ByteString request, long minimumVersion)
      throws RpcException {
    return openCall(plan.getSenders(0), createRequest(request, minimumVersion));
  }

  /** Tries the senders in the selector's order until one answers. */
  PieceContent fetchPiece(Piece piece) throws IOException {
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
        return fetchPiece(piece, sender);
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

  PieceContent fetchPiece(Piece piece, String sender) throws IOException {
    return PieceContent.receive(
        openCall(sender, createRequest(piece.request(), piece.minimumVersion()).setIsPiece(true)));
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
        .setCopy(plan.getSourceCopy())
        .setRequest(request)
        .setReceiverAddress(nodeAddress)
        .setMinimumVersion(minimumVersion);
  }

  private RpcCall<PieceHeader> openCall(String sender, FetchSnapshotRequest.Builder request)
      throws RpcException {
    return client.open(
        sender, PeerMethods.FETCH_SNAPSHOT, request.build(), NamespaceGroup.BULK_CALL_TIMEOUT);
  }
}
