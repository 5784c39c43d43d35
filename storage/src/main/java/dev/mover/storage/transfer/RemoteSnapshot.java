package dev.mover.storage.transfer;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.NodeAddress;
import dev.mover.rpc.RpcCall;
import dev.mover.rpc.RpcClient;
import dev.mover.rpc.RpcException;
import dev.mover.runtime.Failpoints;
import dev.mover.runtime.PeriodicTask;
import dev.mover.storage.peer.CloseSnapshotRequest;
import dev.mover.storage.peer.FetchSnapshotRequest;
import dev.mover.storage.peer.InlineFetch;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.peer.OpenSnapshotRequest;
import dev.mover.storage.peer.OpenSnapshotResponse;
import dev.mover.storage.peer.PeerMethods;
import dev.mover.storage.replica.Replica;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.storage.spi.SnapshotSource;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.time.Duration;
import java.util.UUID;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The client side of a {@link SnapshotService} session. */
final class RemoteSnapshot implements SnapshotSource {
  private static final Logger LOG = LoggerFactory.getLogger(RemoteSnapshot.class);
  private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(3);

  /** The member answered that it has no complete replica. */
  static final class NoReplicaException extends IOException {
    private static final long serialVersionUID = 1;

    NoReplicaException(String nodeId) {
      super("node " + nodeId + " has no complete replica");
    }
  }

  private final RpcClient client;
  private final String address;
  private final TransferObserver observer;
  private final String sessionId = UUID.randomUUID().toString();
  private @Nullable InlineFetch inlineFetch;

  private RemoteSnapshot(RpcClient client, String address, TransferObserver observer) {
    this.client = client;
    this.address = address;
    this.observer = observer;
  }

  /**
   * Restores {@code replica} from the replica of {@code sourceCopy} on {@code member}. The local
   * files are not touched unless that member has an undamaged replica at {@code minimumVersion}.
   *
   * @param isSufficient selects the versions at which an undamaged local replica is kept
   */
  static void restoreReplica(
      RpcClient client,
      Replica replica,
      NodeAddress member,
      CopyId sourceCopy,
      long minimumVersion,
      LongPredicate isSufficient,
      TransferObserver observer)
      throws IOException {
    RemoteSnapshot snapshot = new RemoteSnapshot(client, member.getAddress(), observer);
    OpenSnapshotResponse response =
        snapshot.sendOpen(
            OpenSnapshotRequest.newBuilder()
                .setCopy(sourceCopy)
                .setMinimumVersion(minimumVersion)
                .setAcceptsInline(!observer.limitsBandwidth() && !Files.exists(replica.getPath())));
    OpenSnapshotResponse.Status status = response.getStatus();
    if (status == OpenSnapshotResponse.Status.DAMAGED) {
      throw new CorruptCopyException("the replica on node " + member.getNodeId() + " is damaged");
    }
    if (status != OpenSnapshotResponse.Status.OPEN) {
      throw new NoReplicaException(member.getNodeId());
    }
    snapshot.inlineFetch = response.hasInline() ? response.getInline() : null;
    boolean isSuspect = false;
    try (var _ =
        response.hasInline()
            ? null
            : PeriodicTask.start(
                "snapshot-renewal",
                RENEWAL_INTERVAL,
                RENEWAL_INTERVAL,
                () -> snapshot.sendOpen(OpenSnapshotRequest.newBuilder().setRenewal(true)))) {
      boolean isSameCopy = sourceCopy.equals(replica.getId());
      if (detectDivergence(replica, isSameCopy ? response.getRecord() : replica.getRecord())) {
        throw new RpcException(
            RpcException.Status.CORRUPT, "the local replica is a modified old copy");
      }
      Failpoints.reach("storage.beforeRestore");
      replica.restore(
          isSufficient,
          response.getVersion(),
          (format, directory, recheckExisting) ->
              format.restore(directory, replica.getRecord().getSpec(), snapshot, recheckExisting));
    } catch (CorruptCopyException e) {
      isSuspect = true;
      throw e;
    } finally {
      if (isSuspect) {
        snapshot.sendClose(CloseSnapshotRequest.newBuilder().setSuspectCopy(sourceCopy));
      } else if (!response.hasInline()) {
        snapshot.sendClose(CloseSnapshotRequest.newBuilder());
      }
    }
  }

  /**
   * Returns whether a restore of {@code replica} would overwrite a modified old copy. Either member
   * may be the only one of the two that has applied Seal.
   */
  private static boolean detectDivergence(Replica replica, CopyRecord peerRecord)
      throws IOException {
    CopyRecord record = peerRecord.hasSuccessor() ? peerRecord : replica.getRecord();
    if (record.hasSuccessor()) {
      replica.verifyFlushedVersion();
    }
    return replica.getFault().filter(fault -> fault.isDivergence(record)).isPresent();
  }

  /** Returns whether {@code failure} says that the source's data is corrupt. */
  static boolean isCorruption(IOException failure) {
    return failure instanceof CorruptCopyException
        || (failure instanceof RpcException error
            && error.getStatus() == RpcException.Status.CORRUPT);
  }

  @Override
  public InputStream fetch(ByteString request) throws IOException {
    if (inlineFetch != null && inlineFetch.getRequest().equals(request)) {
      observer.recordReceivedBytes(inlineFetch.getResponse().size());
      return inlineFetch.getResponse().newInput();
    }
    RpcCall<Empty> call =
        client.open(
            address,
            PeerMethods.FETCH_SNAPSHOT,
            FetchSnapshotRequest.newBuilder().setSessionId(sessionId).setRequest(request).build(),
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

  @CanIgnoreReturnValue
  private OpenSnapshotResponse sendOpen(OpenSnapshotRequest.Builder request) throws RpcException {
    return client.call(
        address,
        PeerMethods.OPEN_SNAPSHOT,
        request.setSessionId(sessionId).build(),
        NamespaceGroup.BULK_CALL_TIMEOUT);
  }

  private void sendClose(CloseSnapshotRequest.Builder request) {
    try {
      client.call(
          address,
          PeerMethods.CLOSE_SNAPSHOT,
          request.setSessionId(sessionId).build(),
          NamespaceGroup.BULK_CALL_TIMEOUT);
    } catch (RpcException e) {
      LOG.debug("Snapshot session {} is left to expire", sessionId, e);
    }
  }
}
