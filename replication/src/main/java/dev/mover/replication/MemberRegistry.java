package dev.mover.replication;

import dev.mover.protocol.NamespaceRecord;
import dev.mover.rpc.RpcException;
import java.util.Optional;

/** What the cluster records about a group outside it. Only a node with an empty disk asks. */
@FunctionalInterface
public interface MemberRegistry {
  /** For a group that nothing else records: the directory. */
  MemberRegistry NONE = Optional::empty;

  /**
   * Returns the group's record, or nothing if it has none.
   *
   * @throws RpcException LOST if the registry has lost its state
   */
  Optional<NamespaceRecord> fetchRecord() throws RpcException;
}
