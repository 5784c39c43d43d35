package dev.mover.storage.transfer;

import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.RpcMethod;
import dev.mover.rpc.bulk.BulkBody;
import dev.mover.rpc.bulk.BulkCall;
import dev.mover.rpc.bulk.BulkExchange;
import dev.mover.rpc.bulk.BulkResponse;
import dev.mover.rpc.client.RpcCall;
import dev.mover.rpc.client.RpcClient;
import dev.mover.rpc.server.RpcExchange;
import dev.mover.runtime.background.BackgroundScheduler;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.peer.PieceHeader;
import dev.mover.storage.peer.TransferPlan;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.LongPredicate;

/**
 * Requests pieces on bulk streams. Below feature level 4, each request is an ordinary call, which
 * is never abandoned.
 *
 * @param pollInterval a wait is counted in intervals of at least this length, so that a pause of
 *     this process is not attributed to the peer
 */
record PieceCalls(RpcClient client, Duration pollInterval) {
  static final Duration DEFAULT_POLL_INTERVAL = Duration.ofMillis(150);

  /** Hundreds of pieces may wait in a sender's queue, and each poll wakes a thread. */
  private static final long MAX_GROWN_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  /** Lets the handler of a bulk call serve an ordinary one. */
  static BulkExchange<PieceHeader> adaptExchange(RpcExchange<PieceHeader> exchange) {
    return (header, body, priority) -> {
      exchange.respond(header);
      UnsafeByteOperations.unsafeWrap(body.asByteBuffer())
          .writeTo(BackgroundScheduler.PROCESS.paceOutput(exchange.getResponseBody(), priority));
    };
  }

  /** Cancels the call and returns empty once {@code isLate} accepts the nanoseconds waited. */
  <Q extends MessageLite> Optional<BulkResponse<PieceHeader>> requestPiece(
      TransferPlan plan,
      String address,
      RpcMethod<Q, PieceHeader> method,
      Q request,
      LongPredicate isLate)
      throws IOException {
    Duration timeout = NamespaceGroup.BULK_CALL_TIMEOUT;
    if (!plan.getUsesBulkStreams()) {
      try (RpcCall<PieceHeader> call = client.open(address, method, request, timeout)) {
        PieceHeader header = call.awaitResponse();
        BulkBody body = PieceContent.collectBytes(call.getResponseBody()::transferTo);
        return Optional.of(new BulkResponse<>(header, body));
      }
    }
    try (BulkCall<PieceHeader> call = client.startBulkCall(address, method, request)) {
      for (long waitedNanos = 0; waitedNanos < timeout.toNanos(); ) {
        long intervalNanos =
            Math.max(pollInterval.toNanos(), Math.min(waitedNanos / 2, MAX_GROWN_INTERVAL_NANOS));
        Optional<BulkResponse<PieceHeader>> response =
            call.pollResponse(Duration.ofNanos(intervalNanos));
        waitedNanos += intervalNanos;
        if (response.isPresent() || isLate.test(waitedNanos)) {
          return response;
        }
      }
    }
    throw RpcException.createTransportError(
        method.name(), address, new SocketTimeoutException("no piece within " + timeout));
  }
}
