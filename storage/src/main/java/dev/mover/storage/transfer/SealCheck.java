package dev.mover.storage.transfer;

import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyIds;
import dev.mover.protocol.CopyRecords;
import dev.mover.protocol.NodeAddress;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.service.StorageMethods;
import dev.mover.storage.peer.NamespaceGroup;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the leader whether a copy is sealed. A member's own record does not tell: one that is cut
 * off, frozen or behind has not applied a committed Seal.
 */
final class SealCheck {
  private static final Logger LOG = LoggerFactory.getLogger(SealCheck.class);

  private SealCheck() {}

  /** Returns true only if a linearizable read shows that the copy was not sealed at this call. */
  static boolean isUnsealedAtLeader(NamespaceGroup group, CopyId id) {
    CompletableFuture<Boolean> isUnsealed = new CompletableFuture<>();
    List<CompletableFuture<Boolean>> calls =
        NamespaceGroup.startCalls(
            group.getStatus().members(),
            member -> {
              try {
                return isUnsealed.complete(
                    !readCopy(group, member, id).getRecords(0).hasSuccessor());
              } catch (RpcException e) {
                LOG.debug("Node {} did not answer as the leader", member.getNodeId(), e);
                return false;
              }
            });
    var _ =
        CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
            .whenComplete((_, _) -> isUnsealed.complete(false));
    return isUnsealed.join();
  }

  private static CopyRecords readCopy(NamespaceGroup group, NodeAddress member, CopyId id)
      throws RpcException {
    return group
        .getClient()
        .call(
            member.getAddress(),
            StorageMethods.GET_COPIES,
            CopyIds.newBuilder().addIds(id).build(),
            NamespaceGroup.CALL_TIMEOUT);
  }
}
