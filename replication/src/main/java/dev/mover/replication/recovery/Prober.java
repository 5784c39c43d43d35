package dev.mover.replication.recovery;

import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.NodeAddress;
import dev.mover.replication.History;
import dev.mover.replication.context.MemberContext;
import dev.mover.replication.context.Memberships;
import dev.mover.replication.proto.LogPosition;
import dev.mover.replication.proto.Member;
import dev.mover.replication.proto.MemberState;
import dev.mover.replication.proto.ProbeRequest;
import dev.mover.replication.proto.ProbeResponse;
import dev.mover.replication.store.LogStore;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.RpcMethod;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks other nodes for their durable Raft state, and answers for this one at any time. */
public final class Prober {
  public static final RpcMethod<ProbeRequest, ProbeResponse> PROBE =
      new RpcMethod<>("raft.probe", ProbeRequest.parser(), ProbeResponse.parser());
  private static final Logger LOG = LoggerFactory.getLogger(Prober.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private final MemberContext context;
  private final LogPosition checkpoint;
  private final Set<Member> discoveredVoters = ConcurrentHashMap.newKeySet();
  private final Set<NodeAddress> reportedMismatches = ConcurrentHashMap.newKeySet();
  private final Map<String, NodeAddress> contactsByNodeId = new ConcurrentHashMap<>();

  public Prober(MemberContext context) {
    this(context, LogPosition.getDefaultInstance());
  }

  /** {@code checkpoint} is the last entry of the checkpoint that the member starts from. */
  public Prober(MemberContext context, LogPosition checkpoint) {
    this.context = context;
    this.checkpoint = checkpoint;
  }

  LogPosition getCheckpoint() {
    return checkpoint;
  }

  /** Returns the last entry that the sender of {@code reply} has in its log or its checkpoint. */
  static LogPosition findLastPosition(ProbeResponse reply) {
    return Collections.max(
        List.of(reply.getLast(), reply.getCheckpoint()), RecoveryBarrier.LOG_ORDER);
  }

  static int getHistoryNumber(ProbeResponse reply) {
    return reply.hasHistoryNumber()
        ? reply.getHistoryNumber()
        : History.computeMaxNumber(reply.getTerm());
  }

  /** Remembers a node that may be a current member, although no configuration names it. */
  public void addContact(NodeAddress node) {
    contactsByNodeId.put(node.getNodeId(), node);
  }

  /**
   * Names {@code voter} in every later reply, since it may not have contacted the other members.
   */
  void addDiscoveredVoter(Member voter) {
    discoveredVoters.add(voter);
  }

  /** Returns the configured peers and the contacts. */
  Stream<NodeAddress> streamKnownNodes() {
    return Stream.concat(context.options().peers().stream(), streamContacts());
  }

  Stream<NodeAddress> streamContacts() {
    return contactsByNodeId.values().stream();
  }

  public ProbeResponse answerProbe(ProbeRequest request, boolean recovering) throws RpcException {
    context.lifecycle().checkRunning();
    if (request.hasSender()) {
      addContact(Memberships.toNodeAddress(request.getSender()));
    }
    LogStore store = context.store();
    LogPosition last = store.getLastPosition();
    MemberState state = store.getState();
    ProbeResponse response =
        ProbeResponse.newBuilder()
            .setNonce(request.getNonce())
            .setGroupName(context.options().groupName())
            .setGroupId(state.getGroupId())
            .setMember(context.getLocalMember())
            .setTerm(state.getTerm())
            .setHistoryNumber(state.getHistoryNumber())
            .setLast(last)
            .setCheckpoint(checkpoint)
            .addAllDiscoveredVoters(discoveredVoters)
            .setInitialMembership(state.getInitialMembership())
            .setCommittedMembership(store.getCommittedMembership())
            .setLatestMembership(store.getLatestMembership())
            .setFeatureLevel(context.getFeatureLevel())
            .setSupportedFeatureLevel(FeatureLevel.CURRENT)
            .addAllFormerGroupIds(state.getFormerGroupIdsList())
            .addAllFormerGroupIds(state.getSuperseded() ? List.of(state.getGroupId()) : List.of())
            .setRecovering(recovering)
            .build();
    context.flushLog(); // No candidate could reach a reported position that a crash then erased.
    return response;
  }

  /**
   * Probes the other nodes among {@code nodes} concurrently and returns the valid replies. An empty
   * node id matches any.
   */
  List<ProbeResponse> probeNodes(Stream<NodeAddress> nodes) {
    return probeNodes(nodes, context.getDiskId());
  }

  /** Like {@link #probeNodes}, but the receivers keep their Raft streams to this member. */
  public List<ProbeResponse> probeRunningNodes(Stream<NodeAddress> nodes) {
    return probeNodes(nodes, "");
  }

  private List<ProbeResponse> probeNodes(Stream<NodeAddress> nodes, String startingDiskId) {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<CompletableFuture<Optional<ProbeResponse>>> replies =
          nodes
              .distinct()
              .filter(node -> !node.getNodeId().equals(context.getNodeId()))
              .map(
                  node ->
                      CompletableFuture.supplyAsync(
                          () -> probeNode(node, startingDiskId), executor))
              .toList();
      return replies.stream().flatMap(reply -> reply.join().stream()).toList();
    }
  }

  private Optional<ProbeResponse> probeNode(NodeAddress node, String startingDiskId) {
    ProbeRequest request =
        ProbeRequest.newBuilder()
            .setNonce(UUID.randomUUID().toString())
            .setStartingDiskId(startingDiskId)
            .setSender(context.getLocalMember())
            .build();
    try {
      ProbeResponse reply = context.client().call(node.getAddress(), PROBE, request, TIMEOUT);
      if (!reply.getNonce().equals(request.getNonce())) {
        return Optional.empty();
      }
      if (!startingDiskId.isEmpty()) {
        recordSupersession(reply);
      }
      return Optional.of(reply).filter(_ -> isExpectedNode(node, reply));
    } catch (RpcException e) {
      LOG.debug("Node {} did not answer a probe", node.getNodeId(), e);
      return Optional.empty();
    }
  }

  private void recordSupersession(ProbeResponse reply) {
    if (reply.getFormerGroupIdsList().contains(context.getGroupId())) {
      markSuperseded("Node " + reply.getMember().getNodeId());
    }
  }

  /** Durable, because the {@code reporter} that knows of the rebuild may lose its disk. */
  void markSuperseded(String reporter) {
    if (!context.store().getState().getSuperseded()) {
      LOG.error(
          "{} reports that {} was rebuilt without this disk, which never rejoins. Stop {} and move its data directory away",
          reporter,
          context.options().groupName(),
          context.getNodeId());
      context.store().updateState(builder -> builder.setSuperseded(true));
      context.flushLog();
    }
  }

  private boolean isExpectedNode(NodeAddress node, ProbeResponse reply) {
    String groupId = context.getGroupId();
    boolean expected =
        (node.getNodeId().isEmpty() || reply.getMember().getNodeId().equals(node.getNodeId()))
            && reply.getGroupName().equals(context.options().groupName())
            && (groupId.isEmpty()
                || reply.getGroupId().isEmpty()
                || groupId.equals(reply.getGroupId()));
    if (!expected && reportedMismatches.add(node)) {
      LOG.error(
          "{} is node {} of {} (group id '{}'); expected node {} of {} (group id '{}')",
          node.getAddress(),
          reply.getMember().getNodeId(),
          reply.getGroupName(),
          reply.getGroupId(),
          node.getNodeId(),
          context.options().groupName(),
          groupId);
    }
    return expected;
  }
}
