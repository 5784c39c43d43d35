package dev.mover.storage.access;

import com.google.common.io.CountingOutputStream;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.NodeAddress;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.client.RpcCall;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.peer.PeerMethods;
import dev.mover.storage.peer.ReadReplicaRequest;
import dev.mover.storage.spi.ReadFallback;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has another member serve a read that this member's replica cannot.
 *
 * <p>The read stays linearizable. The leader has confirmed a version with ReadIndex; the other
 * member serves that version or a later one, and holds only committed writes.
 */
final class PeerReads implements ReadFallback {
  private static final Logger LOG = LoggerFactory.getLogger(PeerReads.class);

  private final NamespaceGroup group;
  private final ReadReplicaRequest origin;

  /** Forwards on behalf of the members that {@code origin} lists, and never back to them. */
  PeerReads(NamespaceGroup group, ReadReplicaRequest origin) {
    this.group = group;
    this.origin = origin;
  }

  static PeerReads create(NamespaceGroup group, CopyId id, long minimumVersion) {
    return new PeerReads(
        group,
        ReadReplicaRequest.newBuilder().setCopy(id).setMinimumVersion(minimumVersion).build());
  }

  @Override
  public void readFromPeer(IOException damage, ByteString request, OutputStream response)
      throws IOException {
    if (!tryRead(request, response)) {
      throw damage;
    }
  }

  /** Returns false if no member could serve {@code request}. Nothing was written then. */
  boolean tryRead(ByteString request, OutputStream response) throws IOException {
    ReadReplicaRequest header = origin.toBuilder().addForwardingNodes(group.getNodeId()).build();
    List<NodeAddress> peers = new ArrayList<>(group.getPeers());
    peers.removeIf(peer -> header.getForwardingNodesList().contains(peer.getNodeId()));
    Collections.shuffle(peers);
    for (NodeAddress peer : peers) {
      CountingOutputStream output = new CountingOutputStream(response);
      try (RpcCall<Empty> call =
          group
              .getClient()
              .open(
                  peer.getAddress(),
                  PeerMethods.READ_REPLICA,
                  header,
                  NamespaceGroup.BULK_CALL_TIMEOUT)) {
        request.writeTo(call.getRequestBody());
        relayResponse(call.getResponseBody(), output);
        return true;
      } catch (RpcException e) {
        if (output.getCount() > 0) {
          throw e;
        }
        LOG.debug("Node {} cannot serve a read", peer.getNodeId(), e);
      }
    }
    return false;
  }

  /** Flushes whenever the peer pauses, so that its keepalives reach the client. */
  private static void relayResponse(InputStream input, OutputStream output) throws IOException {
    byte[] buffer = new byte[64 << 10];
    for (int count = input.read(buffer); count >= 0; count = input.read(buffer)) {
      output.write(buffer, 0, count);
      if (count < buffer.length) {
        output.flush();
      }
    }
  }
}
