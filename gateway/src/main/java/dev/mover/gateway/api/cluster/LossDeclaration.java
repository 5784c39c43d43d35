package dev.mover.gateway.api.cluster;

import dev.mover.directory.DirectoryClient;
import dev.mover.directory.MemberProbe;
import dev.mover.directory.Topology;
import dev.mover.gateway.api.client.Coordinators;
import dev.mover.gateway.api.client.DirectoryCalls;
import dev.mover.gateway.api.cluster.LossView.Outcome;
import dev.mover.gateway.api.cluster.LossView.ResourceLoss;
import dev.mover.gateway.api.request.ApiRequest;
import dev.mover.gateway.http.HttpError;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DirectoryCommand.FinishRemoval;
import dev.mover.protocol.DirectoryQuery;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.directory.Moves;
import dev.mover.protocol.directory.Namespaces;
import dev.mover.protocol.directory.Resources;
import dev.mover.rpc.RpcException;
import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.runtime.failure.Failpoints;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;

/**
 * One {@code namespace declare-lost}: fences the namespace, settles each resource that has a copy
 * in it, and frees its name. A repeat continues an interrupted one, and also reports what that one
 * has settled.
 */
record LossDeclaration(
    DirectoryClient directory,
    Topology topology,
    Coordinators coordinators,
    ApiRequest request,
    NamespaceRecord namespace) {
  private static final int CONCURRENCY = 64;

  LossView previewLoss() throws IOException {
    checkGone();
    return decideOutcomes(listResources(), /* dryRun= */ true, /* skipUnreadableCopies= */ false);
  }

  LossView declareLoss(boolean skipUnreadableCopies) throws IOException {
    checkGone();
    checkCoordinators();
    GatewayFence gateways = new GatewayFence(this, namespace);
    gateways.checkGateways();
    // A move that the fence aborts takes its resource out of the second listing.
    Map<String, ResourceRecord> resources = listResources();
    Failpoints.reach("gateway.before-loss-declaration");
    gateways.fenceNamespace();
    resources.putAll(listResources());
    LossView report = decideOutcomes(resources, /* dryRun= */ false, skipUnreadableCopies);
    if (report.pendingCount() == 0) {
      FinishRemoval.Builder finish = FinishRemoval.newBuilder().setNamespace(namespace.getName());
      execute(command -> command.setFinishRemoval(finish));
    }
    return report;
  }

  void execute(UnaryOperator<DirectoryCommand.Builder> operation) throws IOException {
    DirectoryCalls.executeOrThrow(directory, operation.apply(request.createCommand()));
  }

  private LossView decideOutcomes(
      Map<String, ResourceRecord> resources, boolean dryRun, boolean skipUnreadableCopies)
      throws IOException {
    LostResourceSettler settler = new LostResourceSettler(this);
    Map<String, ResourceLoss> losses = new ConcurrentHashMap<>();
    List<String> unreadNames =
        new ArrayList<>(
            directory
                .query(DirectoryQuery.newBuilder().setDrain(namespace.getName()).build())
                .getUnreadNamespacesList());
    unreadNames.remove(namespace.getName());
    ParallelTasks.runAll(
        resources.values(),
        CONCURRENCY,
        resource -> {
          try {
            if (!unreadNames.isEmpty()) {
              throw HttpError.refused(Namespaces.describeUnread(unreadNames));
            }
            losses.put(
                resource.getId(),
                dryRun
                    ? settler.predictOutcome(resource)
                    : settler.settleResource(resource.getId(), skipUnreadableCopies));
          } catch (HttpError | RpcException e) {
            losses.put(
                resource.getId(),
                ResourceLoss.of(resource, Outcome.PENDING, String.valueOf(e.getMessage())));
          }
        });
    // Until the declaration, the records are those of an earlier incarnation.
    if (!dryRun || Namespaces.isFenced(namespace)) {
      losses.putAll(readSettledResources(directory, namespace.getName()));
    }
    return LossView.from(namespace.getName(), dryRun, losses.values());
  }

  /** Returns the outcomes that this or an earlier declaration has made final, by resource id. */
  static Map<String, ResourceLoss> readSettledResources(DirectoryClient directory, String namespace)
      throws IOException {
    Map<String, ResourceLoss> losses = new HashMap<>();
    directory.forEachPage(
        DirectoryQuery.newBuilder().setSettledResources(namespace).build(),
        page ->
            page.getSettledResourcesList()
                .forEach(
                    record -> losses.put(record.getResourceId(), ResourceLoss.fromRecord(record))));
    return losses;
  }

  /** Returns the resources with a copy in the namespace, by id. */
  private Map<String, ResourceRecord> listResources() throws IOException {
    DirectoryQuery.Ids.Builder inboundIds = DirectoryQuery.Ids.newBuilder();
    directory.forEachPage(
        DirectoryQuery.newBuilder()
            .setMoves(DirectoryQuery.ListMoves.newBuilder().setUnfinished(true))
            .build(),
        page ->
            page.getMovesList().stream()
                .filter(Moves::isOpen)
                .filter(move -> move.getDestination().getNamespace().equals(namespace.getName()))
                .forEach(move -> inboundIds.addIds(move.getResourceId())));
    Map<String, ResourceRecord> resources = new HashMap<>();
    // In the order in which a copy passes through them.
    for (DirectoryQuery.Builder query :
        List.of(
            DirectoryQuery.newBuilder().setResourceIds(inboundIds),
            DirectoryQuery.newBuilder().setResourceSubset(DirectoryQuery.Subset.RESERVED),
            DirectoryQuery.newBuilder()
                .setResources(
                    DirectoryQuery.ListResources.newBuilder().setNamespace(namespace.getName())),
            DirectoryQuery.newBuilder()
                .setResourceSubset(DirectoryQuery.Subset.WITH_LEFTOVER_COPIES))) {
      directory.forEachPage(
          query.build(),
          page ->
              page.getResourcesList().stream()
                  .filter(
                      resource -> !Resources.listCopiesIn(resource, namespace.getName()).isEmpty())
                  .forEach(resource -> resources.put(resource.getId(), resource)));
    }
    return resources;
  }

  private void checkGone() throws IOException {
    if (Namespaces.isFenced(namespace)) {
      return;
    }
    Optional<String> refusal =
        new MemberProbe(topology.getClient(namespace.getName()).getRpcClient(), namespace)
            .findRunningMember(
                () ->
                    directory.getClusterView().getNamespacesList().stream()
                        .flatMap(status -> status.getReportsList().stream())
                        .toList());
    if (refusal.isPresent()) {
      throw HttpError.refused(refusal.get());
    }
  }

  private void checkCoordinators() throws IOException {
    if (directory.getClusterView().getCoordinatorsCount() == 0) {
      throw HttpError.unavailable("no coordinator is running to settle the moves");
    }
  }
}
