package dev.mover.gateway.api.client;

import dev.mover.directory.AuditQueue;
import dev.mover.directory.Topology;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.NamespaceStatus;
import dev.mover.protocol.NodeAddress;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.client.RpcClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Queues an audit event on storage nodes, so that it survives the loss of the gateway's disk. */
public final class AuditReplicator implements AuditRecorder.Replicator {
  private static final int MAX_REPLICA_COUNT = 3;

  private final RpcClient client;
  private final Topology topology;

  public AuditReplicator(RpcClient client, Topology topology) {
    this.client = client;
    this.topology = topology;
  }

  @Override
  public void replicateEvent(DirectoryCommand command, String namespace) throws IOException {
    List<NodeAddress> nodes = selectNodes(namespace);
    List<CompletableFuture<Optional<RpcException>>> calls;
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      calls =
          nodes.stream()
              .map(node -> CompletableFuture.supplyAsync(() -> sendEvent(node, command), executor))
              .toList();
    }
    List<RpcException> failures = calls.stream().flatMap(call -> call.join().stream()).toList();
    if (!nodes.isEmpty() && failures.size() == nodes.size()) {
      throw failures.getFirst();
    }
  }

  private List<NodeAddress> selectNodes(String namespace) {
    if (!namespace.isEmpty()) {
      return topology.getMembers(namespace);
    }
    List<NodeAddress> nodes = new ArrayList<>();
    topology.getNamespaces().stream()
        .filter(NamespaceStatus::getAvailable)
        .forEach(status -> nodes.addAll(status.getRecord().getMembersList()));
    Collections.shuffle(nodes);
    return nodes.stream().limit(MAX_REPLICA_COUNT).toList();
  }

  private Optional<RpcException> sendEvent(NodeAddress node, DirectoryCommand command) {
    try {
      client.call(node.getAddress(), AuditQueue.QUEUE_EVENT, command, AuditQueue.CALL_TIMEOUT);
      return Optional.empty();
    } catch (RpcException e) {
      return Optional.of(e);
    }
  }
}
