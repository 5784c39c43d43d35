package dev.mover.storage.transfer;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.NodeAddress;
import dev.mover.rpc.RpcCall;
import dev.mover.rpc.RpcClient;
import dev.mover.rpc.RpcException;
import dev.mover.runtime.PeriodicTask;
import dev.mover.storage.peer.CloseSnapshotRequest;
import dev.mover.storage.peer.FetchSnapshotRequest;
import dev.mover.storage.peer.InlineFetch;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.peer.OpenSnapshotRequest;
import dev.mover.storage.peer.OpenSnapshotResponse;
import dev.mover.storage.peer.PeerMethods;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.storage.spi.SnapshotSource;
import java.io.Closeable;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The client side of a {@link SnapshotService} session on one member. */
final class SnapshotSession implements SnapshotSource, Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotSession.class);
  private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(3);

  private final RpcClient client;
  private final String address;
  private final TransferObserver observer;
  private final OpenSnapshotRequest request;
  private final OpenSnapshotResponse response;
  private final @Nullable PeriodicTask renewal;
  private CopyId suspectCopy = CopyId.getDefaultInstance();

  private SnapshotSession(
      RpcClient client, NodeAddress member, OpenSnapshotRequest request, TransferObserver observer)
      throws IOException {
    this.client = client;
    this.address = member.getAddress();
    this.observer = observer;
    this.request = request;
    response = sendOpen(request);
    if (response.getStatus() == OpenSnapshotResponse.Status.DAMAGED) {
      throw new CorruptCopyException("the replica on node " + member.getNodeId() + " is damaged");
    }
    if (response.getStatus() != OpenSnapshotResponse.Status.OPEN) {
      throw new RemoteSnapshot.NoReplicaException(member.getNodeId());
    }
    renewal =
        response.hasInline()
            ? null
            : PeriodicTask.start(
                "snapshot-renewal", RENEWAL_INTERVAL, RENEWAL_INTERVAL, this::renewSession);
  }

  static SnapshotSession open(
      RpcClient client,
      NodeAddress member,
      OpenSnapshotRequest.Builder request,
      TransferObserver observer)
      throws IOException {
    return new SnapshotSession(
        client, member, request.setSessionId(UUID.randomUUID().toString()).build(), observer);
  }

  OpenSnapshotResponse getResponse() {
    return response;
  }

  /** Has the member verify its replica when the session is closed. */
  void markSuspect() {
    suspectCopy = request.getCopy();
  }

  @Override
  public InputStream fetch(ByteString storeRequest) throws IOException {
    InlineFetch inline = response.getInline();
    if (response.hasInline() && inline.getRequest().equals(storeRequest)) {
      observer.recordReceivedBytes(inline.getResponse().size());
      return inline.getResponse().newInput();
    }
    RpcCall<Empty> call =
        client.open(
            address,
            PeerMethods.FETCH_SNAPSHOT,
            FetchSnapshotRequest.newBuilder()
                .setSessionId(request.getSessionId())
                .setRequest(storeRequest)
                .build(),
            NamespaceGroup.BULK_CALL_TIMEOUT);
    return new FilterInputStream(call.getResponseBody()) {
      @Override
      public int read(byte[] target, int offset, int length) throws IOException {
        int byteCount = in.read(target, offset, length);
        if (byteCount > 0) {
          observer.recordReceivedBytes(byteCount);
        }
        return byteCount;
      }

      @Override
      public void close() {
        call.close();
      }
    };
  }

  @Override
  public void reportRemainder(long remainingBytes) {
    observer.recordRemainder(remainingBytes);
  }

  @Override
  public void close() {
    if (renewal != null) {
      renewal.close();
    } else if (suspectCopy.getResourceId().isEmpty()) {
      return;
    }
    try {
      client.call(
          address,
          PeerMethods.CLOSE_SNAPSHOT,
          CloseSnapshotRequest.newBuilder()
              .setSessionId(request.getSessionId())
              .setSuspectCopy(suspectCopy)
              .build(),
          NamespaceGroup.BULK_CALL_TIMEOUT);
    } catch (RpcException e) {
      LOG.debug("Snapshot session {} is left to expire", request.getSessionId(), e);
    }
  }

  private void renewSession() throws RpcException {
    var _ = sendOpen(request.toBuilder().setRenewal(true).build());
  }

  private OpenSnapshotResponse sendOpen(OpenSnapshotRequest openRequest) throws RpcException {
    return client.call(
        address, PeerMethods.OPEN_SNAPSHOT, openRequest, NamespaceGroup.BULK_CALL_TIMEOUT);
  }
}
