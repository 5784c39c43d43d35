package dev.mover.storage.peer;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.mover.protocol.CommandResult;
import dev.mover.protocol.InspectRequest;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.ReplicaReport;
import dev.mover.protocol.StorageReport;
import dev.mover.replication.LogStatus;
import dev.mover.replication.ReplicatedLog;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.client.RpcClient;
import dev.mover.rpc.service.StorageMethods;
import dev.mover.runtime.concurrent.WorkerThreads;
import dev.mover.runtime.failure.Failpoints;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** This node's connection to its namespace: the replicated log and the other members. */
public final class NamespaceGroup {
  /** The timeout of a call that does a bounded amount of work. */
  public static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);

  /** The timeout of a call that reads a whole replica. Keepalives detect a failed peer sooner. */
  public static final Duration BULK_CALL_TIMEOUT = Duration.ofHours(12);

  private final String nodeId;
  private final RpcClient client;
  private final CompletableFuture<ReplicatedLog<CommandResult>> log = new CompletableFuture<>();

  public NamespaceGroup(String nodeId, RpcClient client) {
    this.nodeId = nodeId;
    this.client = client;
  }

  /** Supplies the log, which starts after its state machine has been built on this object. */
  public void attachLog(ReplicatedLog<CommandResult> startedLog) {
    log.complete(startedLog);
  }

  public ReplicatedLog<CommandResult> getLog() {
    return log.join();
  }

  public LogStatus getStatus() {
    return getLog().getStatus();
  }

  public String getNodeId() {
    return nodeId;
  }

  public RpcClient getClient() {
    return client;
  }

  /** Returns the members other than this node. */
  public NodeAddress getMember(String nodeId) throws RpcException {
    return getStatus().members().stream()
        .filter(member -> member.getNodeId().equals(nodeId))
        .findAny()
        .orElseThrow(
            () ->
                new RpcException(
                    RpcException.Status.UNAVAILABLE, "node " + nodeId + " is no longer a member"));
  }

  public List<NodeAddress> getPeers() {
    return getStatus().members().stream()
        .filter(member -> !member.getNodeId().equals(nodeId))
        .toList();
  }

  /** Returns false while the log is being opened. */
  public boolean isLogStarted() {
    return log.isDone();
  }

  /** Returns whether this member has redone its log. Does not wait for the log to start. */
  public boolean isReady() {
    return log.isDone() && getStatus().ready();
  }

  /** Throws unless this member has redone its log, so that its files are consistent. */
  public void checkReady() throws RpcException {
    if (!getStatus().ready()) {
      throw new RpcException(RpcException.Status.UNAVAILABLE, "node " + nodeId + " is recovering");
    }
  }

  /** Throws NOT_LEADER, with a hint, unless this member believes that it leads. */
  public void checkLeader() throws IOException {
    if (!getStatus().leader()) {
      getLog().awaitReadIndex();
      checkReady();
    }
  }

  /** Commits and applies {@code command}. */
  public CommandResult propose(NamespaceCommand.Builder command) throws IOException {
    return proposeAll(List.of(command)).getFirst();
  }

  /** Commits and applies {@code commands} together, but not atomically. */
  public List<CommandResult> proposeAll(List<NamespaceCommand.Builder> commands)
      throws IOException {
    List<ByteString> encoded = new ArrayList<>(commands.size());
    Set<String> storingNodeIds = new HashSet<>();
    boolean isAwaited = false;
    for (NamespaceCommand.Builder command : commands) {
      reachFailpoint("storage.beforePropose.", command);
      encoded.add(command.setTimeMillis(System.currentTimeMillis()).build().toByteString());
      storingNodeIds.addAll(command.getVerify().getMembersList());
      // A bulk copy or an inspection waits for every member to apply the entry before it.
      isAwaited |= command.hasStage() || command.hasRestage() || command.hasQuarantine();
    }
    List<CommandResult> results =
        getLog().proposeAll(storingNodeIds, encoded, /* isDeferrable= */ !isAwaited);
    for (NamespaceCommand.Builder command : commands) {
      reachFailpoint("storage.afterCommit.", command);
    }
    return results;
  }

  /** Like {@link #propose}; see {@link ReplicatedLog#proposeInOrder}. */
  public CommandResult proposeInOrder(NamespaceCommand.Builder command, Runnable queueListener)
      throws IOException {
    reachFailpoint("storage.beforePropose.", command);
    command.setTimeMillis(System.currentTimeMillis());
    CommandResult result = getLog().proposeInOrder(command.build().toByteString(), queueListener);
    reachFailpoint("storage.afterCommit.", command);
    return result;
  }

  private static void reachFailpoint(String prefix, NamespaceCommand.Builder command)
      throws IOException {
    Failpoints.reach(prefix + command.getOperationCase().name(), command.getCopy().getResourceId());
  }

  public StorageReport fetchReport(NodeAddress member, Duration timeout) throws IOException {
    return client.call(
        member.getAddress(), StorageMethods.GET_STATUS, Empty.getDefaultInstance(), timeout);
  }

  /** Returns {@code member}'s report about one replica, without waiting for it to catch up. */
  public ReplicaReport inspectReplica(NodeAddress member, InspectRequest request, Duration timeout)
      throws RpcException {
    InspectReplicasRequest.Builder batch = InspectReplicasRequest.newBuilder();
    batch.addRequestsBuilder().setRequest(request);
    return client
        .call(member.getAddress(), PeerMethods.INSPECT_REPLICAS, batch.build(), timeout)
        .getReports(0);
  }

  /** Starts {@code call} for each member on a thread of its own. */
  public static <R> List<CompletableFuture<R>> startCalls(
      List<NodeAddress> members, Function<NodeAddress, R> call) {
    return members.stream()
        .map(
            member ->
                CompletableFuture.supplyAsync(() -> call.apply(member), WorkerThreads::startTask))
        .toList();
  }
}
