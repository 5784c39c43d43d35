package dev.mover.storage.transfer;

import com.google.common.collect.Lists;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.namespace.Copies;
import dev.mover.replication.LogStatus;
import dev.mover.rpc.NamespaceLocator;
import dev.mover.rpc.RpcException;
import dev.mover.storage.peer.GetChangesResponse;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.peer.OpenSnapshotRequest;
import dev.mover.storage.peer.RestoreProgress;
import dev.mover.storage.replica.Replica;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Runs a {@link BulkCopy} on the destination's leader, with each member of the source as the
 * primary until one succeeds. A later attempt reuses the bytes that an earlier one has verified.
 */
final class BulkCopyService implements CatchUpRound.BulkCopier {
  private final NamespaceGroup group;
  private final NamespaceLocator namespaces;
  private final RelayService relays;

  BulkCopyService(NamespaceGroup group, NamespaceLocator namespaces, RelayService relays) {
    this.group = group;
    this.namespaces = namespaces;
    this.relays = relays;
  }

  @Override
  public Map<String, RestoreProgress> restoreMembers(
      Replica replica, InboundMove move, LogStatus status)
      throws IOException, InterruptedException {
    GetChangesResponse source = move.fetchSourceState();
    if (move.getTransferredBytes() == 0) {
      move.getConvergence().reset();
      move.getConvergence().recordRemainder(source.getSizeBytes(), System.nanoTime());
    }
    List<String> senders = rankSenders(replica.getRecord());
    List<IOException> failures = new ArrayList<>();
    while (failures.size() < senders.size()) {
      OpenSnapshotRequest.Builder request =
          OpenSnapshotRequest.newBuilder()
              .setCopy(Copies.getPredecessorId(replica.getRecord()))
              .setMinimumVersion(source.getVersion())
              .setAcceptsInline(
                  move.getRequest().getMaxBytesPerSecond() == 0
                      && Files.notExists(replica.getPath()));
      try (SnapshotSessions sessions = openSnapshot(senders, request)) {
        return new BulkCopy(group, move, status).run(replica.getId(), source, sessions);
      } catch (PermanentTransferException e) {
        throw e;
      } catch (IOException e) {
        failures.add(e);
        Collections.rotate(senders, -1);
      }
    }
    String message =
        failures.stream().map(IOException::getMessage).distinct().collect(Collectors.joining("; "));
    throw !failures.isEmpty() && failures.stream().allMatch(RemoteSnapshot::isCorruption)
        ? new PermanentTransferException(message)
        : new IOException(failures.isEmpty() ? "the source's members are unknown" : message);
  }

  private List<String> rankSenders(CopyRecord record) {
    List<NodeAddress> members = namespaces.getMembers(record.getPredecessor().getNamespace());
    return relays
        .getSelector()
        .rankSenders(
            Lists.transform(members, NodeAddress::getAddress),
            record.getId().getResourceId().hashCode(),
            System.nanoTime());
  }

  private SnapshotSessions openSnapshot(List<String> senders, OpenSnapshotRequest.Builder request)
      throws IOException {
    try {
      return SnapshotSessions.open(group.getClient(), senders, request);
    } catch (RpcException e) {
      relays.getSelector().recordFailure(senders.getFirst(), System.nanoTime());
      throw e;
    }
  }
}
