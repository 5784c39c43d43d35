package dev.mover.gateway.api.drain;

import com.google.protobuf.Empty;
import dev.mover.directory.Topology;
import dev.mover.gateway.api.client.DirectoryCalls;
import dev.mover.gateway.api.client.UpgradeCheck;
import dev.mover.gateway.api.request.ApiRequest;
import dev.mover.gateway.api.request.ApiRoute;
import dev.mover.gateway.api.request.Page;
import dev.mover.gateway.api.request.Parameters;
import dev.mover.protocol.BusyCopies;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.ListCopiesRequest;
import dev.mover.protocol.ListCopiesResponse;
import dev.mover.protocol.namespace.Copies;
import dev.mover.rpc.service.StorageMethods;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.ObjLongConsumer;

/** Reads the sizes and request rates of a namespace's resources from its leader. */
public record NamespaceUsage(Topology topology) {
  private static final int PAGE_SIZE = 1000;
  private static final Duration CALL_TIMEOUT = Duration.ofMinutes(1);
  private static final int DEFAULT_LIMIT = 10;
  private static final int MAX_LIMIT = 1000;

  enum Order {
    LOAD,
    SIZE
  }

  /**
   * {@code requestsPerSecond} counts a read as a fraction of a write, and is 0 for an idle or
   * moving resource.
   */
  record UsageView(String name, long sizeBytes, double requestsPerSecond) {}

  public List<ApiRoute> getRoutes() {
    return List.of(
        ApiRoute.forGet("/namespaces/{namespace}/top", this::listTopResources, "by", "limit"));
  }

  private Page<UsageView> listTopResources(ApiRequest request) throws IOException {
    Parameters parameters = request.parameters();
    String namespace = request.pathVariable();
    int limit = (int) parameters.getLongOrDefault("limit", 1, MAX_LIMIT, DEFAULT_LIMIT);
    boolean isBySize =
        parameters.hasField("by")
            && parameters.getEnum("by", List.of(Order.values())) == Order.SIZE;
    DirectoryCalls.checkNamespaceFilter(topology, namespace);
    UpgradeCheck.checkAllNodesUpgraded(topology, "a listing of the busiest or largest resources");
    List<BusyCopies.BusyCopy> busy = listBusyCopies(namespace);
    if (!isBySize) {
      return Page.ofAll(
          busy.stream()
              .limit(limit)
              .map(
                  copy ->
                      new UsageView(
                          copy.getName(), copy.getSizeBytes(), copy.getRequestsPerSecond())));
    }
    Map<CopyId, Double> ratesById = new HashMap<>();
    busy.forEach(copy -> ratesById.put(copy.getId(), copy.getRequestsPerSecond()));
    Comparator<UsageView> order = Comparator.comparingLong(UsageView::sizeBytes);
    PriorityQueue<UsageView> largest = new PriorityQueue<>(order);
    forEachCopy(
        namespace,
        (copy, sizeBytes) -> {
          if (Copies.isCurrent(copy)) {
            largest.add(
                new UsageView(
                    copy.getAttributes().getName(),
                    sizeBytes,
                    ratesById.getOrDefault(copy.getId(), 0.0)));
          }
          if (largest.size() > limit) {
            largest.remove();
          }
        });
    return Page.ofAll(largest.stream().sorted(order.reversed()));
  }

  /** Returns the busiest first. */
  List<BusyCopies.BusyCopy> listBusyCopies(String namespace) throws IOException {
    return topology
        .getClient(namespace)
        .call(StorageMethods.LIST_BUSY_COPIES, Empty.getDefaultInstance(), CALL_TIMEOUT)
        .getCopiesList();
  }

  /** Passes each copy with the size of one replica. */
  void forEachCopy(String namespace, ObjLongConsumer<CopyRecord> consumer) throws IOException {
    ListCopiesRequest.Builder request =
        ListCopiesRequest.newBuilder().setLimit(PAGE_SIZE).setIncludeSizes(true);
    ListCopiesResponse page;
    do {
      page =
          topology
              .getClient(namespace)
              .call(StorageMethods.LIST_COPIES, request.build(), CALL_TIMEOUT);
      for (int index = 0; index < page.getRecordsCount(); index++) {
        request.setAfter(page.getRecords(index).getId());
        consumer.accept(page.getRecords(index), page.getSizeBytes(index));
      }
    } while (page.getHasMore());
  }
}
