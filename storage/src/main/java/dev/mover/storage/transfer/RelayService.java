package dev.mover.storage.transfer;

import com.google.protobuf.BoolValue;
import dev.mover.protocol.transfer.LateRelay;
import dev.mover.protocol.transfer.SenderSelector;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.bulk.BulkExchange;
import dev.mover.rpc.client.RpcClient;
import dev.mover.rpc.server.RpcServer;
import dev.mover.rpc.service.NamespaceLocator;
import dev.mover.runtime.failure.Failpoints;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.storage.peer.PeerMethods;
import dev.mover.storage.peer.PieceHeader;
import dev.mover.storage.peer.RelayPieceRequest;
import dev.mover.storage.peer.TransferPlan;
import dev.mover.storage.replica.ReplicaSet;
import dev.mover.storage.spi.ResourceStore;
import dev.mover.storage.spi.SnapshotSource.Piece;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The {@link PieceRelay} of each transfer that this node receives. A relay is created by its first
 * user, which may be another receiver, and outlives the local restore for those that are slower.
 */
public final class RelayService {
  private static final long IDLE_TIMEOUT_NANOS = Duration.ofSeconds(15).toNanos();

  private record Transfer(PieceRelay relay, int userCount, long lastUseNanos) {}

  @FunctionalInterface
  interface RelayAction {
    void run(PieceRelay relay) throws IOException;
  }

  private final PieceCalls calls;
  private final String nodeAddress;
  private final DelayProbes probes;
  private final PieceRelay.StoredPieceReader storedPieces;
  private final SenderSelector selector = new SenderSelector();
  private final LateRelay lateRelay = new LateRelay();
  private final SourceBandwidth bandwidth;
  private final PieceCache cache;
  private final Map<String, Transfer> transfers = new ConcurrentHashMap<>();

  public RelayService(
      RpcClient client,
      String nodeAddress,
      ReplicaSet replicas,
      List<ResourceStore> formats,
      DelayProbes probes,
      NamespaceLocator namespaces) {
    this(
        new PieceCalls(client, PieceCalls.DEFAULT_POLL_INTERVAL),
        nodeAddress,
        new StoredPieces(replicas, formats),
        probes,
        new SourceBandwidth(namespaces::getClient),
        MemoryBudget.PROCESS);
  }

  RelayService(
      PieceCalls calls,
      String nodeAddress,
      PieceRelay.StoredPieceReader storedPieces,
      DelayProbes probes,
      SourceBandwidth bandwidth,
      MemoryBudget budget) {
    this.bandwidth = bandwidth;
    this.nodeAddress = nodeAddress;
    this.probes = probes;
    this.calls = calls;
    this.storedPieces = storedPieces;
    cache = new PieceCache(budget);
  }

  public void registerMethods(RpcServer server) {
    server.registerBulk(PeerMethods.RELAY_PIECE, this::servePiece);
    server.registerStreaming(
        PeerMethods.RELAY_PIECE,
        (request, exchange) -> servePiece(request, PieceCalls.adaptExchange(exchange)));
    server.register(
        PeerMethods.AWAIT_CHECK,
        request ->
            BoolValue.of(
                addUsers(request.getPlan(), 0).getChecks().awaitPassed(request.getCheckId())));
  }

  public void closeIdleRelays() {
    transfers.forEach(
        (sessionId, transfer) -> {
          if (transfer.userCount() == 0
              && System.nanoTime() - transfer.lastUseNanos() > IDLE_TIMEOUT_NANOS
              && transfers.remove(sessionId, transfer)) {
            cache.removeSession(sessionId);
          }
        });
  }

  String getNodeAddress() {
    return nodeAddress;
  }

  RpcClient getClient() {
    return calls.client();
  }

  SourceBandwidth getBandwidth() {
    return bandwidth;
  }

  SenderSelector getSelector() {
    return selector;
  }

  LateRelay getLateRelay() {
    return lateRelay;
  }

  /** Runs this node's restore for a transfer with several receivers. */
  void runRestore(TransferPlan plan, RelayAction restore) throws IOException {
    useRelay(
        plan,
        relay -> {
          relay.getChecks().setRestoring(true);
          try {
            restore.run(relay);
          } finally {
            relay.getChecks().setRestoring(false);
            relay.recordRestoreEnd();
          }
        });
  }

  private void useRelay(TransferPlan plan, RelayAction action) throws IOException {
    PieceRelay relay = addUsers(plan, 1);
    try {
      action.run(relay);
    } finally {
      var _ = addUsers(plan, -1);
    }
  }

  private PieceRelay addUsers(TransferPlan plan, int count) {
    return transfers
        .compute(
            plan.getSessionId(),
            (_, transfer) ->
                transfer == null
                    ? new Transfer(createRelay(plan), count, System.nanoTime())
                    : new Transfer(
                        transfer.relay(), transfer.userCount() + count, System.nanoTime()))
        .relay();
  }

  /** Returns a relay that no other node can reach, for a plan without receivers. */
  PieceRelay createRelay(TransferPlan plan) {
    return new PieceRelay(
        calls,
        plan,
        nodeAddress,
        new SenderGroup(calls, nodeAddress, selector, bandwidth, plan),
        lateRelay,
        cache,
        storedPieces);
  }

  private void servePiece(RelayPieceRequest request, BulkExchange<PieceHeader> exchange)
      throws IOException {
    Failpoints.reach("storage.relayPiece");
    probes.recordReceiver(request.getReceiverAddress());
    lateRelay.mergeVerdict(request.getVerdict(), System.nanoTime());
    exchange.checkNotCancelled();
    Piece piece =
        new Piece(request.getRequest(), request.getMinimumVersion(), request.getStripeId());
    useRelay(
        request.getPlan(),
        relay -> {
          try (PieceContent content = findPiece(relay, piece, request)) {
            PieceHeader header =
                PieceHeader.newBuilder()
                    .setVersion(content.version())
                    .setVerdict(lateRelay.getVerdict(System.nanoTime()))
                    .build();
            exchange.sendResponse(header, content.body(), System.nanoTime());
          }
        });
  }

  private static PieceContent findPiece(PieceRelay relay, Piece piece, RelayPieceRequest request)
      throws RpcException {
    if (request.getIsResumed()) {
      var _ = relay.awaitResumption();
    }
    Optional<PieceContent> content;
    try {
      content =
          request.getStoredOnly()
              ? relay.findStoredPiece(piece)
              : relay.getPiece(
                  piece, request.getReceiverAddress(), !request.getForbidsForwarding());
    } catch (IOException e) {
      throw new RpcException(RpcException.Status.UNAVAILABLE, String.valueOf(e.getMessage()), e);
    }
    return content.orElseThrow(
        () -> new RpcException(RpcException.Status.INVALID, "the piece is absent"));
  }
}
