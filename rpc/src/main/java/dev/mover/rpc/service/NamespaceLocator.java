package dev.mover.rpc.service;

import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyIds;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.NodeAddress;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.client.GroupClient;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Resolves a namespace name to its storage nodes. */
public interface NamespaceLocator {
  /** Returns the members of {@code namespace}, or an empty list if it is unknown. */
  List<NodeAddress> getMembers(String namespace);

  /** Returns the shared client that tracks the leader of {@code namespace}. */
  GroupClient getClient(String namespace);

  /** Reads the record of one copy from the leader of {@code namespace}. */
  default CopyRecord readCopy(String namespace, CopyId id, Duration timeout) throws RpcException {
    CopyIds ids = CopyIds.newBuilder().addIds(id).build();
    return getClient(namespace).call(StorageMethods.GET_COPIES, ids, timeout).getRecords(0);
  }

  /**
   * Reads the current record of {@code namespace} from the directory.
   *
   * @throws RpcException LOST if the directory has lost its state
   */
  default Optional<NamespaceRecord> fetchRecord(String namespace) throws RpcException {
    return Optional.empty();
  }

  /** Returns whether the members of {@code namespace} must get no client request. Never blocks. */
  default boolean isDeclaredLost(String namespace) {
    return false;
  }
}
