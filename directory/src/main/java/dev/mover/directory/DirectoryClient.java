package dev.mover.directory;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.Empty;
import com.google.protobuf.Int64Value;
import com.google.protobuf.StringValue;
import dev.mover.protocol.BackupReport;
import dev.mover.protocol.ChangePosition;
import dev.mover.protocol.ClusterView;
import dev.mover.protocol.DirectoryBatch;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DirectoryPage;
import dev.mover.protocol.DirectoryQuery;
import dev.mover.protocol.DirectoryResult;
import dev.mover.protocol.DrainRecord;
import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.HeartbeatResponse;
import dev.mover.protocol.IncarnationVerdict;
import dev.mover.protocol.ListChangedRoutesRequest;
import dev.mover.protocol.ListChangedRoutesResponse;
import dev.mover.protocol.MoveRecord;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.NodeHeartbeat;
import dev.mover.protocol.RebuildReport;
import dev.mover.protocol.RebuildRequest;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.RouteChanges;
import dev.mover.protocol.StorageReport;
import dev.mover.protocol.directory.DirectoryCommands;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.client.GroupClient;
import dev.mover.rpc.client.RpcClient;
import dev.mover.runtime.BuildVersion;
import dev.mover.runtime.RandomIds;
import dev.mover.runtime.time.Deadline;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Calls the directory's leader, and retries through elections until a timeout. A rejected command
 * is a result; an exception means that the directory did not answer. Thread-safe.
 */
public final class DirectoryClient {
  private static final Logger LOG = LoggerFactory.getLogger(DirectoryClient.class);
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration REBUILD_TIMEOUT = Duration.ofHours(12);
  private static final Duration HEARTBEAT_TIMEOUT = Duration.ofSeconds(3);

  /** Bounds how long one caller's log entry delays the entries of others. */
  private static final int COMMANDS_PER_ENTRY = 1_000;

  /** Receives the pages of a listing. */
  @FunctionalInterface
  public interface PageConsumer {
    void accept(DirectoryPage page) throws IOException;
  }

  @FunctionalInterface
  private interface ResponseListener {
    void acceptResponse(HeartbeatResponse response) throws RpcException;
  }

  private final List<String> configuredAddresses;
  private final AtomicReference<List<String>> addresses;
  private final AtomicReference<String> directoryId;
  private final GroupClient group;
  private final Duration timeout;
  private final Deadline deadline;

  public DirectoryClient(RpcClient client, List<String> addresses) {
    this.configuredAddresses = List.copyOf(addresses);
    this.addresses = new AtomicReference<>(configuredAddresses);
    this.directoryId = new AtomicReference<>("");
    this.group = new GroupClient(client, this::getAddresses);
    this.timeout = DEFAULT_TIMEOUT;
    this.deadline = Deadline.NONE;
  }

  private DirectoryClient(DirectoryClient original, Duration timeout, Deadline deadline) {
    this.configuredAddresses = original.configuredAddresses;
    this.addresses = original.addresses;
    this.directoryId = original.directoryId;
    this.group = original.group;
    this.timeout = timeout;
    this.deadline = deadline;
  }

  /** Returns a client with another timeout per call, which shares this one's leader tracking. */
  public DirectoryClient withTimeout(Duration timeout) {
    return new DirectoryClient(this, timeout, deadline);
  }

  /** Returns a client whose calls together wait until {@code deadline}. */
  public DirectoryClient withDeadline(Deadline deadline) {
    return new DirectoryClient(this, deadline.computeCallTimeout(REBUILD_TIMEOUT), deadline);
  }

  private Duration getCallTimeout() {
    return deadline.computeCallTimeout(timeout);
  }

  /** Returns the client of the directory's replication group, for membership changes. */
  public GroupClient getGroupClient() {
    return group;
  }

  @CanIgnoreReturnValue
  public DirectoryResult execute(DirectoryCommand command) throws RpcException {
    return executeAll(List.of(command)).getFirst();
  }

  /** Executes {@code commands} in order, not atomically, and returns their results. */
  @CanIgnoreReturnValue
  public List<DirectoryResult> executeAll(List<DirectoryCommand> commands) throws RpcException {
    List<DirectoryResult> results = new ArrayList<>();
    for (List<DirectoryCommand> partition : Lists.partition(commands, COMMANDS_PER_ENTRY)) {
      DirectoryBatch.Builder batch = DirectoryBatch.newBuilder();
      partition.forEach(command -> batch.addCommands(addRequestId(command)));
      results.addAll(
          group
              .callMutation(DirectoryMethods.EXECUTE, batch.build(), getCallTimeout())
              .getResultsList());
    }
    return results;
  }

  public DirectoryPage query(DirectoryQuery query) throws RpcException {
    return group.call(DirectoryMethods.QUERY, query, getCallTimeout());
  }

  /** Reads every page of {@code query}. Each page is linearizable by itself. */
  public void forEachPage(DirectoryQuery query, PageConsumer consumer) throws IOException {
    String cursor = query.getCursor();
    do {
      DirectoryPage page = query(query.toBuilder().setCursor(cursor).build());
      consumer.accept(page);
      cursor = page.getNextCursor();
    } while (!cursor.isEmpty());
  }

  /** Returns the RESERVED, LIVE or PURGED resource that holds {@code name}. */
  public Optional<ResourceRecord> findResourceByName(String name) throws RpcException {
    return query(DirectoryQuery.newBuilder().setResourceName(name).build())
        .getResourcesList()
        .stream()
        .findFirst();
  }

  public Optional<ResourceRecord> findResource(String id) throws RpcException {
    DirectoryQuery.Builder query = DirectoryQuery.newBuilder();
    query.getResourceIdsBuilder().addIds(id);
    return query(query.build()).getResourcesList().stream().findFirst();
  }

  public Optional<MoveRecord> findMove(String id) throws RpcException {
    return query(
            DirectoryQuery.newBuilder()
                .setMoveIds(DirectoryQuery.Ids.newBuilder().addIds(id))
                .build())
        .getMovesList()
        .stream()
        .findFirst();
  }

  /** Returns the latest drain of {@code namespace}. */
  public Optional<DrainRecord> findDrain(String namespace) throws RpcException {
    return query(DirectoryQuery.newBuilder().setDrain(namespace).build()).getDrainsList().stream()
        .findFirst();
  }

  /** The namespaces may be incomplete; see {@link #getCompleteClusterView}. */
  public ClusterView getClusterView() throws RpcException {
    ClusterView view =
        group.call(DirectoryMethods.GET_CLUSTER_VIEW, Empty.getDefaultInstance(), getCallTimeout());
    if (view.getDirectoryFeatureLevel() < FeatureLevel.MINIMUM) {
      throw new RpcException(
          RpcException.Status.UNAVAILABLE,
          FeatureLevel.describeUnsupportedPeer("the directory", view.getDirectoryFeatureLevel()));
    }
    return updateAddresses(view);
  }

  /**
   * Returns a view in which the absence of a namespace or member is a fact. An erased directory
   * answers {@link #getClusterView} too, even before it has detected its loss.
   */
  public ClusterView getCompleteClusterView() throws RpcException {
    ClusterView view = getClusterView();
    if (view.getNamespacesCount() == 0 && view.getDirectoryLoss().isEmpty()) {
      // Only a serving directory answers a query.
      var _ =
          query(
              DirectoryQuery.newBuilder()
                  .setTable(DirectoryQuery.Table.NAMESPACES)
                  .setLimit(1)
                  .build());
      view = getClusterView();
    }
    if (!view.getDirectoryLoss().isEmpty()) {
      throw new RpcException(RpcException.Status.LOST, view.getDirectoryLoss());
    }
    return view;
  }

  /** Returns the members of every group, unless they still have {@code knownFingerprint}. */
  Optional<ClusterView> findChangedMemberships(long knownFingerprint) throws RpcException {
    ClusterView view =
        group.call(
            DirectoryMethods.GET_MEMBERSHIPS, Int64Value.of(knownFingerprint), getCallTimeout());
    return view.getDirectoryMembersCount() == 0
        ? Optional.empty()
        : Optional.of(updateAddresses(view));
  }

  private ClusterView updateAddresses(ClusterView view) {
    addresses.set(
        Stream.concat(
                configuredAddresses.stream(),
                view.getDirectoryMembersList().stream().map(NodeAddress::getAddress))
            .distinct()
            .toList());
    return view;
  }

  /**
   * Waits up to a second for an operator to start or change a move, drain or namespace.
   *
   * @param previousToken the result of the previous call, or 0
   * @return an opaque token that differs from {@code previousToken} after such a change
   */
  public long awaitWorkChange(long previousToken) throws RpcException {
    return group
        .callLongPoll(DirectoryMethods.WATCH_WORK, Int64Value.of(previousToken), getCallTimeout())
        .getValue();
  }

  /** Sends {@code heartbeat} to every member in the background. It is valid for six seconds. */
  public void sendHeartbeat(NodeHeartbeat heartbeat) {
    broadcastHeartbeat(heartbeat, _ -> {});
  }

  /**
   * Sends the heartbeat of a storage node, which also registers its namespace. {@code listener}
   * receives the verdict of each member that answers.
   */
  public void reportStorage(StorageReport report, Consumer<IncarnationVerdict> listener) {
    broadcastHeartbeat(
        NodeHeartbeat.newBuilder()
            .setRole("storage")
            .setNode(NodeAddress.newBuilder().setNodeId(report.getNodeId()))
            .setStorage(report)
            .build(),
        response -> listener.accept(response.getVerdict()));
  }

  private void broadcastHeartbeat(NodeHeartbeat heartbeat, ResponseListener listener) {
    NodeHeartbeat request =
        heartbeat.toBuilder()
            .setDirectoryId(Objects.requireNonNull(directoryId.get()))
            .setFeatureLevel(FeatureLevel.CURRENT)
            .setVersion(BuildVersion.CURRENT)
            .build();
    for (String address : getAddresses()) {
      Thread.startVirtualThread(
          () -> {
            try {
              HeartbeatResponse response =
                  group
                      .getRpcClient()
                      .call(
                          address,
                          DirectoryMethods.HEARTBEAT.toReadOnly(),
                          request,
                          HEARTBEAT_TIMEOUT);
              if (!response.getDirectoryId().isEmpty()) {
                directoryId.set(response.getDirectoryId());
              }
              listener.acceptResponse(response);
            } catch (RpcException e) {
              LOG.debug("Heartbeat to {} failed: {}", address, e.getMessage());
            }
          });
    }
  }

  public BackupReport describeBackups() throws RpcException {
    return group.call(
        DirectoryMethods.DESCRIBE_BACKUPS, Empty.getDefaultInstance(), getCallTimeout());
  }

  /** Makes one attempt on the current leader, which lasts as long as the rebuild. */
  public RebuildReport rebuildDirectory(RebuildRequest request) throws RpcException {
    // Concurrent calls that fail with LOST move the group client away from the leader.
    ClusterView view = getClusterView();
    String leaderAddress =
        view.getDirectoryMembersList().stream()
            .filter(member -> member.getNodeId().equals(view.getDirectoryLeaderId()))
            .map(NodeAddress::getAddress)
            .findFirst()
            .orElseThrow(
                () ->
                    new RpcException(
                        RpcException.Status.UNAVAILABLE,
                        "the directory's leader is leaving the group"));
    return group
        .getRpcClient()
        .call(leaderAddress, DirectoryMethods.REBUILD, request, REBUILD_TIMEOUT);
  }

  /** Returns at most {@code limit} changes after {@code position}. */
  public ListChangedRoutesResponse listChangedRoutes(ChangePosition position, int limit)
      throws RpcException {
    return group.call(
        DirectoryMethods.LIST_CHANGED_ROUTES,
        ListChangedRoutesRequest.newBuilder().setAfter(position).setLimit(limit).build(),
        getCallTimeout());
  }

  RouteChanges watchRoutes(ChangePosition position) throws RpcException {
    return group.callLongPoll(DirectoryMethods.WATCH_ROUTES, position, getCallTimeout());
  }

  RouteChanges listRoutes(String cursor) throws RpcException {
    return group.call(DirectoryMethods.LIST_ROUTES, StringValue.of(cursor), getCallTimeout());
  }

  private List<String> getAddresses() {
    return Objects.requireNonNull(addresses.get());
  }

  private static DirectoryCommand addRequestId(DirectoryCommand command) {
    return command.getRequestId().isEmpty() && DirectoryCommands.needsRequestId(command)
        ? command.toBuilder().setRequestId(RandomIds.generateId()).build()
        : command;
  }
}
