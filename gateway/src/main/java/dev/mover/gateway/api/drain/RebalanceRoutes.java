package dev.mover.gateway.api.drain;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.mover.directory.DirectoryClient;
import dev.mover.gateway.api.client.DirectoryCalls;
import dev.mover.gateway.api.request.ApiRequest;
import dev.mover.gateway.api.request.ApiRoute;
import dev.mover.gateway.api.request.Parameters;
import dev.mover.gateway.http.HttpError;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.ListCopiesRequest;
import dev.mover.protocol.ListCopiesResponse;
import dev.mover.protocol.NamespaceStatus;
import dev.mover.protocol.PlanDrainRequest;
import dev.mover.protocol.namespace.Copies;
import dev.mover.protocol.plan.DrainEstimator;
import dev.mover.protocol.plan.RebalancePlanner;
import dev.mover.rpc.service.NamespaceLocator;
import dev.mover.rpc.service.StorageMethods;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Frees space in one namespace by starting a partial drain of its largest resources. */
public final class RebalanceRoutes {
  private static final int PAGE_SIZE = 1000;
  private static final Duration PAGE_TIMEOUT = Duration.ofMinutes(1);

  /** {@code drain} is null for a dry run, and if no resource is selected. */
  record RebalanceView(long targetBytes, DrainPlanView plan, @Nullable DrainView drain) {}

  /** The sizes of movable resources by id, and the bytes that earlier moves will free. */
  private record Inventory(Map<String, Long> sizesBytes, long outboundBytes) {}

  private final DirectoryClient directory;
  private final NamespaceLocator namespaces;
  private final DrainInspector inspector;

  public RebalanceRoutes(
      DirectoryClient directory, NamespaceLocator namespaces, DrainInspector inspector) {
    this.directory = directory;
    this.namespaces = namespaces;
    this.inspector = inspector;
  }

  public List<ApiRoute> getRoutes() {
    return List.of(
        ApiRoute.forPost(
            "/rebalances",
            this::rebalanceNamespace,
            "namespace",
            "to",
            "sizeBytes",
            "concurrency",
            "maxBytesPerSecond",
            "dryRun"));
  }

  private RebalanceView rebalanceNamespace(ApiRequest request) throws IOException {
    Parameters parameters = request.parameters();
    boolean dryRun = parameters.getBooleanOrDefault("dryRun", false);
    PlanDrainRequest requested = DrainRoutes.parseOptions(parameters);
    String name = requested.getNamespace();
    List<NamespaceStatus> cluster = directory.getCompleteClusterView().getNamespacesList();
    NamespaceStatus source = getAvailableNamespace(cluster, name);
    for (String destination : requested.getDestinationsList()) {
      getAvailableNamespace(cluster, destination);
    }
    List<NamespaceStatus> destinations =
        RebalancePlanner.selectDestinations(source, cluster, requested.getDestinationsList());
    if (destinations.isEmpty()) {
      throw HttpError.refused(
          "cannot rebalance "
              + name
              + ": no destination is open, available and less full, with all its replicas");
    }
    PlanDrainRequest options =
        requested.toBuilder()
            .clearDestinations()
            .addAllDestinations(
                destinations.stream().map(status -> status.getRecord().getName()).toList())
            .build();
    Inventory inventory = readInventory(name);
    NamespaceStatus sweptSource =
        source.toBuilder().setFreeBytes(source.getFreeBytes() + inventory.outboundBytes()).build();
    long targetBytes =
        parameters.getLongOrDefault(
            "sizeBytes",
            1,
            Long.MAX_VALUE,
            RebalancePlanner.computeExcessBytes(sweptSource, destinations));
    Map<String, Long> selected =
        RebalancePlanner.selectResources(inventory.sizesBytes(), targetBytes);
    DrainPlanView plan =
        DrainPlanView.from(name, DrainEstimator.planDrain(options, selected.values(), cluster));
    if (dryRun || selected.isEmpty()) {
      return new RebalanceView(targetBytes, plan, null);
    }
    if (!plan.fits()) {
      throw HttpError.refused("cannot rebalance " + name + ": " + plan.detail());
    }
    DirectoryCommand.Builder start =
        request
            .createCommand()
            .setStartDrain(
                DrainRoutes.createStart(options)
                    .setPlannedBytes(plan.totalBytes())
                    .addAllResourceIds(selected.keySet()));
    return new RebalanceView(
        targetBytes,
        plan,
        inspector.describeDrain(DirectoryCalls.executeOrThrow(directory, start).getDrain()));
  }

  @CanIgnoreReturnValue
  private static NamespaceStatus getAvailableNamespace(List<NamespaceStatus> cluster, String name)
      throws HttpError {
    NamespaceStatus namespace =
        cluster.stream()
            .filter(status -> status.getRecord().getName().equals(name))
            .findAny()
            .orElseThrow(() -> HttpError.notFound("namespace '" + name + "' does not exist"));
    if (!namespace.getAvailable()) {
      throw HttpError.unavailable("namespace " + name + " has no leader");
    }
    return namespace;
  }

  private Inventory readInventory(String namespace) throws IOException {
    long outboundBytes = 0;
    Map<String, Long> sizesBytes = new HashMap<>();
    ListCopiesRequest.Builder request =
        ListCopiesRequest.newBuilder().setLimit(PAGE_SIZE).setIncludeSizes(true);
    ListCopiesResponse page;
    do {
      page =
          namespaces
              .getClient(namespace)
              .call(StorageMethods.LIST_COPIES, request.build(), PAGE_TIMEOUT);
      for (int index = 0; index < page.getRecordsCount(); index++) {
        CopyRecord copy = page.getRecords(index);
        request.setAfter(copy.getId());
        if (Copies.isCurrent(copy) && copy.getPinEpoch() == 0) {
          sizesBytes.put(copy.getId().getResourceId(), page.getSizeBytes(index));
        } else if (copy.hasSuccessor() || copy.getPinEpoch() != 0) {
          outboundBytes += page.getSizeBytes(index);
        }
      }
    } while (page.getHasMore());
    return new Inventory(sizesBytes, outboundBytes);
  }
}
