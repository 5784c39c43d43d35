package dev.mover.gateway.api.cluster;

import dev.mover.gateway.api.request.LongPoll;
import dev.mover.gateway.http.HttpError;
import dev.mover.protocol.ClusterView;
import dev.mover.protocol.DirectoryCommand.FenceNamespace;
import dev.mover.protocol.DirectoryCommand.SuspendNamespace;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.NodeHeartbeat;
import dev.mover.protocol.directory.Namespaces;
import dev.mover.runtime.RandomIds;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Keeps clients away from a namespace that is declared lost. Its members may be running behind a
 * partition and never learn of the declaration, so every gateway must learn of it instead. The
 * declaration is irreversible, so it follows a suspension that every gateway has confirmed.
 */
record GatewayFence(LossDeclaration declaration, NamespaceRecord namespace) {
  /** Covers a gateway's next refresh of its topology and the heartbeat after it, several times. */
  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  /** Throws unless every registered gateway can confirm a declaration. */
  void checkGateways() throws IOException {
    List<String> silentIds = awaitConfirmations(_ -> true);
    if (!silentIds.isEmpty()) {
      throw createRefusal(silentIds);
    }
  }

  /** Declares the loss, and returns once no gateway accepts an answer of the namespace. */
  void fenceNamespace() throws IOException {
    FenceNamespace.Builder fence =
        FenceNamespace.newBuilder()
            .setNamespace(namespace.getName())
            .setIncarnationId(namespace.getIncarnationId());
    if (!Namespaces.isFenced(namespace)) {
      fence.setSuspensionId(suspendNamespace());
    }
    declaration.execute(command -> command.setDeclareLost(fence));
    List<String> gatewayIds = awaitConfirmations(this::hasConfirmedLoss);
    if (!gatewayIds.isEmpty()) {
      throw HttpError.unavailable(
          "gateways %s have not confirmed the loss of namespace %s; repeat the command"
              .formatted(gatewayIds, namespace.getName()));
    }
  }

  /** Returns the id of a new suspension that every gateway has confirmed. */
  private String suspendNamespace() throws IOException {
    String suspensionId = RandomIds.generateId();
    SuspendNamespace.Builder suspension =
        SuspendNamespace.newBuilder()
            .setNamespace(namespace.getName())
            .setSuspensionId(suspensionId);
    declaration.execute(command -> command.setSuspendNamespace(suspension));
    List<String> gatewayIds =
        awaitConfirmations(
            gateway ->
                gateway.getSuspensionIdsList().contains(suspensionId) || hasConfirmedLoss(gateway));
    if (!gatewayIds.isEmpty()) {
      declaration.execute(command -> command.setSuspendNamespace(suspension.setCancel(true)));
      List<String> silentIds =
          declaration.directory().getCompleteClusterView().getSilentGatewayIdsList();
      throw silentIds.isEmpty()
          ? HttpError.refused(
              "namespace %s is not declared lost: a member has reported, or gateways %s have not confirmed; repeat the command"
                  .formatted(namespace.getName(), gatewayIds))
          : createRefusal(silentIds);
    }
    return suspensionId;
  }

  private boolean hasConfirmedLoss(NodeHeartbeat gateway) {
    return gateway.getDeclaredLostNamespacesList().contains(namespace.getName());
  }

  /** Returns the gateways that have not confirmed within the timeout. */
  private List<String> awaitConfirmations(Predicate<NodeHeartbeat> hasConfirmed)
      throws IOException {
    return LongPoll.waitUntil(TIMEOUT, () -> listUnconfirmedIds(hasConfirmed), List::isEmpty);
  }

  private List<String> listUnconfirmedIds(Predicate<NodeHeartbeat> hasConfirmed)
      throws IOException {
    ClusterView view = declaration.directory().getCompleteClusterView();
    return Stream.concat(
            view.getSilentGatewayIdsList().stream(),
            view.getGatewaysList().stream()
                .filter(hasConfirmed.negate())
                .map(gateway -> gateway.getNode().getNodeId()))
        .toList();
  }

  private HttpError createRefusal(List<String> silentIds) {
    return HttpError.refused(
        "gateways %s send no heartbeat and may still serve namespace %s. Reconnect each, or stop it and run `mover node remove %s`"
            .formatted(silentIds, namespace.getName(), silentIds.getFirst()));
  }
}
