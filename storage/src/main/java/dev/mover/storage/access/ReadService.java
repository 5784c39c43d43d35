package dev.mover.storage.access;

import com.google.common.io.ByteStreams;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import dev.mover.protocol.AccessResponse;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.ReadGrant;
import dev.mover.protocol.ReadRequest;
import dev.mover.protocol.namespace.Admission;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.server.RpcExchange;
import dev.mover.runtime.BulkOutputStream;
import dev.mover.runtime.failure.Failpoints;
import dev.mover.runtime.memory.MemoryAccount;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import dev.mover.runtime.memory.MemoryReservation;
import dev.mover.runtime.time.Conditions;
import dev.mover.runtime.time.Deadline;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.peer.ReadReplicaRequest;
import dev.mover.storage.replica.Replica;
import dev.mover.storage.replica.ReplicaSet;
import dev.mover.storage.replica.ReplicaUnavailableException;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.storage.spi.InvalidRequestException;
import dev.mover.storage.spi.ReadOrigin;
import dev.mover.storage.spi.RetryableException;
import dev.mover.storage.state.NamespaceState;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Serves linearizable reads. The leader admits each, and either serves it or issues a {@link
 * ReadGrant}, with which a follower or the gateway's cache does.
 *
 * <p>A read that finds damage before its first byte is answered with RETRY. The gateway replays it,
 * and until the replica is repaired its reads go to the other members ({@link PeerReads}).
 */
public final class ReadService {
  /** A larger request is not held in memory for the other members. */
  private static final int MAX_FORWARDED_REQUEST_BYTES = 16 << 20;

  private static final int REQUEST_PART_BYTES = 16 << 10;

  /** Above the 5 minutes for which a gateway waits for a client that does not read. */
  private static final Duration INACTIVITY_TIMEOUT = Duration.ofMinutes(6);

  private static final Duration PEER_CATCH_UP_TIMEOUT = Duration.ofSeconds(2);

  /** A follower learns of a commit within milliseconds, and the leader can serve the read. */
  private static final Duration FOLLOWER_CATCH_UP_TIMEOUT = Duration.ofMillis(100);

  private final NamespaceGroup group;
  private final NamespaceState state;
  private final ReplicaSet replicas;
  private final AtomicInteger streamCount = new AtomicInteger();

  public ReadService(NamespaceGroup group, NamespaceState state, ReplicaSet replicas) {
    this.group = group;
    this.state = state;
    this.replicas = replicas;
  }

  public void handleRead(ReadRequest request, RpcExchange<AccessResponse> exchange)
      throws IOException, InterruptedException {
    if (request.hasGrant()) {
      serveGrantedRead(request, exchange);
      return;
    }
    Failpoints.reach("storage.admitRead", request.getCopy().getResourceId());
    awaitReadIndex();
    serveAfterReadIndex(request, exchange);
  }

  /** Serves a read that another member has forwarded. */
  public void handlePeerRead(ReadReplicaRequest request, RpcExchange<Empty> exchange)
      throws IOException, InterruptedException {
    group.checkReady();
    Replica replica = replicas.getReplica(request.getCopy());
    var _ = awaitVersion(replica, request.getMinimumVersion(), PEER_CATCH_UP_TIMEOUT);
    streamCount.incrementAndGet();
    try {
      replica
          .getReader()
          .serveRead(
              exchange.getRequestBody(),
              new ResponseBody<>(Empty.getDefaultInstance(), exchange),
              new PeerReads(group, request));
    } catch (InvalidRequestException | ReplicaUnavailableException | CorruptCopyException e) {
      throw new RpcException(RpcException.Status.UNAVAILABLE, String.valueOf(e.getMessage()), e);
    } finally {
      streamCount.decrementAndGet();
    }
    if (!exchange.hasResponded()) {
      exchange.respond(Empty.getDefaultInstance());
    }
  }

  /**
   * The gateway repeats the read at the leader after any refusal, and after a failure before the
   * first byte of the body. The early response tells it that this member is alive and current.
   */
  private void serveGrantedRead(ReadRequest request, RpcExchange<AccessResponse> exchange)
      throws IOException, InterruptedException {
    group.checkReady();
    Replica replica = replicas.getReplica(request.getCopy());
    CopyRecord record =
        awaitVersion(replica, request.getGrant().getVersion(), FOLLOWER_CATCH_UP_TIMEOUT);
    if (group.getLog().getHistory().getId() != request.getGrant().getHistoryId()) {
      throw new RpcException(
          RpcException.Status.UNAVAILABLE, "the history of the log differs from the grant's");
    }
    AccessResponse.Status status =
        replica.getFault().isPresent()
            ? AccessResponse.Status.RETRY
            : Admission.checkReadRequest(record, request);
    AccessResponse response = AccessResponses.create(status, record, "");
    exchange.respond(response);
    if (status != AccessResponse.Status.OK) {
      return;
    }
    exchange.getResponseBody().flush();
    streamCount.incrementAndGet();
    try {
      streamResponse(response, exchange);
    } catch (InvalidRequestException | RetryableException e) {
      throw new RpcException(RpcException.Status.UNAVAILABLE, String.valueOf(e.getMessage()), e);
    } finally {
      streamCount.decrementAndGet();
    }
  }

  private static CopyRecord awaitVersion(Replica replica, long version, Duration timeout)
      throws RpcException, InterruptedException {
    CopyRecord record = replica.awaitRecord(latest -> latest.getVersion() >= version, timeout);
    if (record.getVersion() < version) {
      throw new RpcException(
          RpcException.Status.UNAVAILABLE, "the replica has not reached version " + version);
    }
    return record;
  }

  /** Admits a read of {@code record}, which was read after {@link #awaitReadIndex}. */
  AccessResponse grantRead(CopyRecord record) {
    long version = record.getVersion();
    ReadGrant.Builder grant =
        ReadGrant.newBuilder()
            .setHistoryId(group.getLog().getHistory().getId())
            .setVersion(version)
            .setResponseBaseVersion(
                replicas
                    .findReplica(record.getId())
                    .map(replica -> replica.getReader().findResponseBaseVersion(version))
                    .orElse(version))
            .setLeaderReadCount(streamCount.get());
    Set<String> voterIds = group.getStatus().voterIds();
    for (NodeAddress peer : group.getPeers()) {
      if (voterIds.contains(peer.getNodeId())) {
        grant.addFollowerAddresses(peer.getAddress());
      }
    }
    return AccessResponses.create(AccessResponse.Status.OK, record, "").toBuilder()
        .setGrant(grant)
        .build();
  }

  static boolean hasFailpoint() {
    return Failpoints.isConfigured("storage.admitRead") || Failpoints.isConfigured("storage.read");
  }

  /** Returns once this member has applied every write that was committed before the call. */
  void awaitReadIndex() throws IOException {
    group.getLog().awaitReadIndex();
    group.checkReady();
  }

  /** Requires a call of {@link #awaitReadIndex} that started after {@code request} arrived. */
  void serveAfterReadIndex(ReadRequest request, RpcExchange<AccessResponse> exchange)
      throws IOException, InterruptedException {
dev.mover.runtime.Trace.add(request.getCopy().getResourceId(), request.getCopy().getEpoch() == 1 ? "s.readIn" : "d.readIn");
    CopyRecord record = CopyLookup.awaitActivation(state, replicas, request.getCopy());
dev.mover.runtime.Trace.add(request.getCopy().getResourceId(), request.getCopy().getEpoch() == 1 ? "s.readOk" : "d.readOk");
    AccessResponse response =
        AccessResponses.create(Admission.checkReadRequest(record, request), record, "");
    if (response.getStatus() == AccessResponse.Status.OK && request.getNeedsGrant()) {
      response = grantRead(record);
    } else if (response.getStatus() == AccessResponse.Status.OK && !request.getOmitsContent()) {
      try {
        streamCount.incrementAndGet();
        AccessResponse admission = response;
        ScopedValue.where(ReadOrigin.GATEWAY_ID, Long.toHexString(request.getGatewayInstanceId()))
            .call(
                () -> {
                  streamResponse(admission, exchange);
                  return admission;
                });
      } catch (InvalidRequestException
          | ReplicaUnavailableException
          | CorruptCopyException
          | RetryableException e) {
        if (exchange.hasResponded()) {
          throw e;
        }
        AccessResponse.Status status =
            e instanceof InvalidRequestException
                ? AccessResponse.Status.INVALID
                : AccessResponse.Status.RETRY;
        response = AccessResponses.create(status, record, e.getMessage());
      } finally {
        streamCount.decrementAndGet();
      }
    }
    if (!exchange.hasResponded()) {
      exchange.respond(response);
    }
  }

  /** Waits up to {@code timeout} for the reads that are sending their responses. */
  public void awaitStreams(Duration timeout) {
    Conditions.waitUntil(() -> streamCount.get() == 0, timeout);
  }

  private void streamResponse(AccessResponse response, RpcExchange<AccessResponse> exchange)
      throws IOException {
    Replica replica = replicas.getReplica(response.getRecord().getId());
    InputStream request = exchange.getRequestBody();
    OutputStream body = new ResponseBody<>(response, exchange);
    PeerReads peers = PeerReads.create(group, replica.getId(), response.getRecord().getVersion());
    if (replica.getFault().isPresent()) {
      MemoryAccount account =
          MemoryBudget.PROCESS.getAccount(
              MemoryPool.FETCH_REQUESTS, replica.getId().getResourceId());
      try (MemoryReservation reservation = account.reserve(0, Deadline.NONE)) {
        ByteString prefix = readPrefix(request, reservation);
        if (prefix.size() == MAX_FORWARDED_REQUEST_BYTES || !peers.tryRead(prefix, body)) {
          replica
              .getReader()
              .serveRead(new SequenceInputStream(prefix.newInput(), request), body, peers);
        }
      }
    } else {
      replica.getReader().serveRead(request, body, peers);
    }
  }

  /** Reads up to {@link #MAX_FORWARDED_REQUEST_BYTES}, and reserves all but the first part. */
  static ByteString readPrefix(InputStream request, MemoryReservation reservation)
      throws IOException {
    ByteString prefix = ByteString.EMPTY;
    while (prefix.size() < MAX_FORWARDED_REQUEST_BYTES) {
      ByteString part = ByteString.readFrom(ByteStreams.limit(request, REQUEST_PART_BYTES));
      if (part.isEmpty()) {
        break;
      }
      if (!reservation.tryResize(prefix.size())) {
        throw new RetryableException("the storage node's memory is in use by other requests");
      }
      prefix = prefix.concat(part);
    }
    return prefix;
  }

  /** Sends the response with the first byte of its body, so that a read can still be refused. */
  static final class ResponseBody<R extends MessageLite> extends BulkOutputStream {
    private final R response;
    private final RpcExchange<R> exchange;
    private final OutputStream body;

    ResponseBody(R response, RpcExchange<R> exchange) {
      this.response = response;
      this.exchange = exchange;
      this.body = exchange.getResponseBody();
      exchange.setInactivityTimeout(INACTIVITY_TIMEOUT);
    }

    @Override
    public void write(byte[] source, int offset, int length) throws IOException {
      if (!exchange.hasResponded()) {
        exchange.respond(response);
      }
      body.write(source, offset, length);
    }

    @Override
    public void flush() throws IOException {
      if (exchange.hasResponded()) {
        body.flush();
      }
    }
  }
}
