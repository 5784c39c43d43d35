package dev.mover.storage.reclaim;

import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.ReplicaReport;
import dev.mover.protocol.namespace.Copies;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.service.NamespaceLocator;
import dev.mover.rpc.service.StorageMethods;
import dev.mover.storage.peer.NamespaceGroup;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records in the log of {@code namespace} that this member has kept a modified replica of a DELETED
 * copy, so that its move diverges even if the member is removed while it is down.
 */
public record KeptReplicaLog(String namespace, NamespaceGroup group, NamespaceLocator namespaces) {
  private static final Logger LOG = LoggerFactory.getLogger(KeptReplicaLog.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** The caller repeats this call for as long as it keeps the replica. */
  void logIfAbsent(CopyRecord deleted, String detail) {
    NamespaceCommand.Builder builder = NamespaceCommand.newBuilder().setCopy(deleted.getId());
    builder
        .getKeepReplicaBuilder()
        .setNodeId(group.getNodeId())
        .setCondition(ReplicaReport.Condition.MODIFIED)
        .setDetail(detail);
    NamespaceCommand command = builder.build();
    if (group.getStatus().featureLevel() < FeatureLevel.RELEASE_0_4
        || !Copies.predictResult(deleted, command).getRejection().isEmpty()) {
      return;
    }
    try {
      var _ = namespaces.getClient(namespace).call(StorageMethods.EXECUTE, command, TIMEOUT);
    } catch (RpcException e) {
      LOG.debug("The kept replica of {} is not logged yet", Copies.formatId(deleted.getId()), e);
    }
  }
}
