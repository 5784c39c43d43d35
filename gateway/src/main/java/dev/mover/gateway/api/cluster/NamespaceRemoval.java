package dev.mover.gateway.api.cluster;

import com.google.protobuf.StringValue;
import dev.mover.directory.DirectoryClient;
import dev.mover.gateway.api.client.DirectoryCalls;
import dev.mover.gateway.api.request.ApiRequest;
import dev.mover.gateway.http.HttpError;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.ListCopiesRequest;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.NamespaceStatus;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.ReconcileRequest;
import dev.mover.protocol.directory.Namespaces;
import dev.mover.protocol.plan.NamespaceContents;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.client.GroupClient;
import dev.mover.rpc.service.NamespaceLocator;
import dev.mover.rpc.service.StorageMethods;
import dev.mover.runtime.concurrent.ParallelTasks;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * One {@code namespace remove}: checks that the namespace is empty, fences it, has its members
 * erase their logs, and frees its name. A repeat continues an interrupted one.
 */
record NamespaceRemoval(
    DirectoryClient directory,
    NamespaceLocator locator,
    ApiRequest request,
    NamespaceStatus status) {
  private static final Duration LISTING_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration UNLINK_TIMEOUT = Duration.ofMinutes(5);

  void removeNamespace() throws IOException {
    NamespaceRecord namespace = status.getRecord();
    if (namespace.getCondition() != NamespaceRecord.Condition.REMOVING) {
      checkEmpty(namespace);
    }
    DirectoryCommand.FenceNamespace.Builder fence =
        DirectoryCommand.FenceNamespace.newBuilder()
            .setNamespace(namespace.getName())
            .setIncarnationId(namespace.getIncarnationId());
    List<NodeAddress> members =
        DirectoryCalls.executeOrThrow(directory, request.createCommand().setBeginRemoval(fence))
            .getNamespace()
            .getMembersList();
    ParallelTasks.runAll(members, members.size(), member -> eraseLog(namespace, member));
    DirectoryCalls.executeOrThrow(
        directory,
        request
            .createCommand()
            .setFinishRemoval(
                DirectoryCommand.FinishRemoval.newBuilder().setNamespace(namespace.getName())));
  }

  private void checkEmpty(NamespaceRecord namespace) throws IOException {
    String name = namespace.getName();
    if (status.getLost()) {
      throw HttpError.refused(Namespaces.describeLoss(name));
    }
    if (namespace.getCopyCount() > 0) {
      throw HttpError.refused(Namespaces.describeCopies(namespace));
    }
    GroupClient group = locator.getClient(name);
    NamespaceContents contents = NamespaceContents.forRemoval();
    try {
      // Any record is an obstacle, so the first page decides.
      contents.addRecords(
          group.call(
              StorageMethods.LIST_COPIES, ListCopiesRequest.getDefaultInstance(), LISTING_TIMEOUT));
    } catch (RpcException e) {
      throw HttpError.refused(
          "namespace %s cannot show that it is empty (%s); start its nodes or, if they are gone, use `namespace declare-lost`"
              .formatted(name, e.getMessage()));
    }
    ReconcileRequest scan = ReconcileRequest.newBuilder().setScanDirectories(true).build();
    contents.addScan(group.call(StorageMethods.RECONCILE, scan, UNLINK_TIMEOUT));
    Optional<String> obstacle = contents.findObstacle();
    if (obstacle.isPresent()) {
      throw HttpError.refused("cannot remove " + name + ": " + obstacle.get());
    }
  }

  private void eraseLog(NamespaceRecord namespace, NodeAddress member) throws HttpError {
    try {
      locator
          .getClient(namespace.getName())
          .getRpcClient()
          .call(
              member.getAddress(),
              StorageMethods.ERASE_LOG,
              StringValue.of(namespace.getIncarnationId()),
              UNLINK_TIMEOUT);
    } catch (RpcException e) {
      throw HttpError.refused(
          "node %s has not erased its log (%s); correct that and repeat the command"
              .formatted(member.getNodeId(), e.getMessage()));
    }
  }
}
