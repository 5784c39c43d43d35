package dev.mover.gateway.api.resource;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.mover.directory.DirectoryClient;
import dev.mover.directory.DirectoryMethods;
import dev.mover.directory.Topology;
import dev.mover.gateway.api.request.ApiRequest;
import dev.mover.gateway.api.request.ApiRoute;
import dev.mover.gateway.api.request.Parameters;
import dev.mover.gateway.auth.Claims;
import dev.mover.gateway.auth.Scope;
import dev.mover.gateway.feed.FeedPage;
import dev.mover.protocol.ClusterView;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.DirectoryPage;
import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.ListChangedCopiesRequest;
import dev.mover.protocol.ListChangedCopiesResponse;
import dev.mover.protocol.ListChangedRoutesResponse;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.namespace.Copies;
import dev.mover.rpc.ClusterSecret;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.client.RpcClient;
import dev.mover.rpc.server.RpcServer;
import dev.mover.rpc.service.StorageMethods;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** One RPC server acts as the directory and as its only namespace. */
final class FeedRoutesTest {
  private static final int CHANGE_COUNT = 5;
  private static final long CHANGE_INDEX = 9;

  private final MemoryBudget budget = new MemoryBudget(512L << 20);
  private final ClusterSecret secret = ClusterSecret.generate();
  @AutoClose private final RpcServer server = RpcServer.start("127.0.0.1:0", secret);
  @AutoClose private final RpcClient client = new RpcClient(secret);
  private final DirectoryClient directory =
      new DirectoryClient(client, List.of(server.getAddress()));
  @AutoClose private final Topology topology;

  /** The usage of the pool during the latest call of the namespace. */
  private final AtomicLong reservedBytes = new AtomicLong(-1);

  private final String initialCursor;
  private volatile IntPredicate failsAtLimit = _ -> false;
  private volatile long logIndex;
  private int limit = 10_000;

  FeedRoutesTest() throws IOException {
    NamespaceRecord namespace =
        NamespaceRecord.newBuilder()
            .setName("ns-1")
            .addMembers(NodeAddress.newBuilder().setAddress(server.getAddress()))
            .build();
    ClusterView.Builder view =
        ClusterView.newBuilder().setDirectoryFeatureLevel(FeatureLevel.CURRENT);
    view.addNamespacesBuilder().setRecord(namespace);
    ClusterView cluster = view.build();
    server.register(DirectoryMethods.GET_CLUSTER_VIEW, _ -> cluster);
    server.register(
        DirectoryMethods.QUERY, _ -> DirectoryPage.newBuilder().addNamespaces(namespace).build());
    server.register(
        DirectoryMethods.LIST_CHANGED_ROUTES, _ -> ListChangedRoutesResponse.getDefaultInstance());
    server.register(StorageMethods.LIST_CHANGED_COPIES, this::listChangedCopies);
    topology = Topology.start(client, directory);
    initialCursor = readPage("").cursor();
    logIndex = CHANGE_INDEX;
  }

  @Test
  void nothingIsReservedDuringTheCallOfAnUnavailableNamespace() throws IOException {
    failsAtLimit = _ -> true;

    assertThat(readPage(initialCursor).unavailableNamespaces()).hasSize(1);
    assertThat(reservedBytes).hasValue(0);
  }

  @Test
  void backlogIsReadInOnePageUnderAReservation() throws IOException {
    FeedPage page = readPage(initialCursor);

    assertThat(page.items()).hasSize(CHANGE_COUNT);
    assertThat(page.hasMore()).isFalse();
    assertThat(reservedBytes).hasValue(10_000 * 1024);
    assertThat(budget.getUsedBytes(MemoryPool.RESPONSES)).isZero();
    assertThat(readPage(page.cursor()).items()).isEmpty();
  }

  @Test
  void namespaceThatFailsOnItsSecondCallKeepsItsPosition() throws IOException {
    failsAtLimit = limit -> limit > 1;

    FeedPage page = readPage(initialCursor);

    assertThat(page.items()).isEmpty();
    assertThat(page.unavailableNamespaces()).hasSize(1);
    assertThat(page.cursor()).isEqualTo(initialCursor);
  }

  @Test
  void readEndsAlthoughEveryPageIsFollowedByMoreWritesThanItLists() throws IOException {
    limit = 4;
    FeedPage page = readPage(initialCursor);
    List<FeedPage.Change> items = new ArrayList<>(page.items());
    for (int pageCount = 1; page.hasMore(); pageCount++) {
      assertThat(pageCount).isLessThan(CHANGE_COUNT);
      logIndex = CHANGE_INDEX + pageCount;
      page = readPage(page.nextPageCursor());
      items.addAll(page.items());
    }

    assertThat(items).hasSize(CHANGE_COUNT).doesNotHaveDuplicates();
    assertThat(readPage(page.cursor()).items()).as("the writes during the read").isNotEmpty();
  }

  @Test
  void readThatResumesFromAStoredCursorIncludesTheWritesBeforeItsOwnStart() throws IOException {
    limit = 6;
    String storedCursor = readPage(initialCursor).cursor();
    logIndex = CHANGE_INDEX + 1;

    FeedPage lastPageOfScan = readPage(storedCursor);

    assertThat(lastPageOfScan.items()).hasSize(2);
    assertThat(lastPageOfScan.hasMore()).isTrue();
  }

  private ListChangedCopiesResponse listChangedCopies(ListChangedCopiesRequest request)
      throws RpcException {
    reservedBytes.set(budget.getUsedBytes(MemoryPool.RESPONSES));
    if (failsAtLimit.test(request.getLimit())) {
      throw new RpcException(RpcException.Status.INVALID, "scripted failure");
    }
    int changeCount = request.getAfterIndex() < logIndex ? CHANGE_COUNT : 0;
    String lastId = request.getAfter().getResourceId();
    int firstIndex = lastId.isEmpty() ? 0 : Integer.parseInt(lastId, 16) + 1;
    int endIndex = Math.min(changeCount, firstIndex + request.getLimit());
    ListChangedCopiesResponse.Builder response =
        ListChangedCopiesResponse.newBuilder()
            .setIndex(logIndex)
            .setHasMore(changeCount > endIndex);
    for (int index = firstIndex; index < endIndex; index++) {
      CopyRecord.Builder copy = response.addRecordsBuilder();
      copy.setId(Copies.createId("%032x".formatted(index), 1)).setState(CopyState.ACTIVE);
      copy.getAttributesBuilder().setName("repository-" + index);
    }
    return response.build();
  }

  private FeedPage readPage(String cursor) throws IOException {
    ApiRoute route = new FeedRoutes(directory, topology).getRoutes().getFirst();
    Parameters parameters =
        new Parameters(
            JsonNodeFactory.instance.objectNode().put("cursor", cursor).put("limit", limit),
            /* isQuery= */ false,
            route.fieldNames());
    Claims claims = Claims.create(Scope.READ, Claims.ALL_RESOURCES, Claims.NO_EXPIRY);
    return (FeedPage)
        route
            .handler()
            .handleRequest(
                new ApiRequest(
                    claims, "", parameters, "", budget.getAccount(MemoryPool.RESPONSES, "token")));
  }
}
