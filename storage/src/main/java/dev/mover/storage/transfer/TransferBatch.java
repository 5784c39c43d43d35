package dev.mover.storage.transfer;

import com.google.common.collect.Lists;
import com.google.protobuf.Empty;
import dev.mover.protocol.CommandResult;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.GetChangesResponse;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.TransferRoundResponse;
import dev.mover.protocol.namespace.Copies;
import dev.mover.protocol.transfer.SenderSelector;
import dev.mover.protocol.transfer.TransferRoundProcedure;
import dev.mover.protocol.transfer.TransferRoundProcedure.Action;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.client.RpcCall;
import dev.mover.rpc.service.NamespaceLocator;
import dev.mover.runtime.RandomIds;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import dev.mover.runtime.memory.MemoryReservation;
import dev.mover.runtime.time.Deadline;
import dev.mover.storage.peer.GetChangesBatch;
import dev.mover.storage.peer.GetChangesRequest;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.peer.PeerMethods;
import dev.mover.storage.peer.ReadSnapshotsRequest;
import dev.mover.storage.peer.WholeSnapshot;
import dev.mover.storage.replica.Replica;
import dev.mover.storage.spi.CopySnapshot;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the first {@link TransferRoundProcedure} of many small copies in lockstep on the
 * destination's leader, so that they share each call, sync and log entry:
 *
 * <pre>
 * sizes from the source's leader → whole snapshots from one member → restores → changes → Verify
 * </pre>
 *
 * A copy for which any step fails, or that needs another, is reported as not caught up. Its own
 * rounds then find the cause, and reuse the replicas that exist.
 */
final class TransferBatch {
  private static final Logger LOG = LoggerFactory.getLogger(TransferBatch.class);

  /** Further copies get rounds of their own. */
  private static final long MAX_BYTES = 8 << 20;

  /** Added to a copy's size for the framing of its snapshot. */
  private static final long OVERHEAD_BYTES = 1 << 10;

  private static final Duration MEMORY_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(60);

  /** What the batches of one node share. */
  record Context(
      NamespaceGroup group, NamespaceLocator namespaces, RelayService relays, BatchCopier copier) {}

  private static final class Round {
    final Replica replica;
    final InboundMove move;
    final TransferRoundProcedure procedure;
    GetChangesResponse source = GetChangesResponse.getDefaultInstance();

    Round(Replica replica, InboundMove move) {
      this.replica = replica;
      this.move = move;
      procedure =
          new TransferRoundProcedure(
              replica.getId(), /* isAppendOnly= */ false, move.getConvergence());
    }

    Action planNext() {
      return procedure.planNext(replica.getRecord(), System.nanoTime());
    }
  }

  private final Context context;
  private final String sourceNamespace;
  private final Map<CopyId, Round> rounds = new LinkedHashMap<>();

  TransferBatch(Context context, String sourceNamespace) {
    this.context = context;
    this.sourceNamespace = sourceNamespace;
  }

  static MemoryReservation reserveMemory(long sizeBytes) throws IOException {
    return MemoryBudget.PROCESS
        .getAccount(MemoryPool.TRANSFER_BUFFERS, RandomIds.generateId())
        .reserve(sizeBytes, Deadline.after(MEMORY_TIMEOUT));
  }

  static List<WholeSnapshot> readSnapshots(InputStream body) throws IOException {
    List<WholeSnapshot> snapshots = new ArrayList<>();
    for (WholeSnapshot next; (next = WholeSnapshot.parseDelimitedFrom(body)) != null; ) {
      snapshots.add(next);
    }
    return snapshots;
  }

  void addCopy(Replica replica, InboundMove move) {
    rounds.put(replica.getId(), new Round(replica, move));
  }

  /** Returns the outcome fields of the response for each copy whose round has ended. */
  Map<CopyId, TransferRoundResponse> runRounds() throws InterruptedException {
    try {
      copyInBulk(selectRounds(Action.CopyInBulk.class));
      fetchChanges(selectRounds(Action.FetchChanges.class));
      proposeCommands(selectRounds(Action.Propose.class));
      for (Round round : selectRounds(Action.ReadReplica.class)) {
        TransferRound.readReplica(round.replica, round.procedure);
      }
    } catch (IOException e) {
      LOG.info("The copies of a batch get rounds of their own: {}", e.getMessage());
    }
    Map<CopyId, TransferRoundResponse> outcomes = new HashMap<>();
    for (Round round : rounds.values()) {
      if (round.planNext() instanceof Action.Finish(TransferRoundResponse outcome)) {
        outcomes.put(round.replica.getId(), outcome);
      }
    }
    return outcomes;
  }

  private List<Round> selectRounds(Class<? extends Action> actionType) {
    return rounds.values().stream()
        .filter(round -> actionType.isInstance(round.planNext()))
        .toList();
  }

  private void copyInBulk(List<Round> candidates) throws IOException, InterruptedException {
    List<GetChangesResponse> sources =
        callChangeFeed(candidates, round -> round.move.createStateRequest());
    Map<CopyId, Round> selected = new LinkedHashMap<>();
    long totalBytes = 0;
    for (int index = 0; index < sources.size(); index++) {
      Round round = candidates.get(index);
      round.source = sources.get(index);
      round.move.acceptChanges(round.source);
      long sizeBytes = round.source.getSizeBytes();
      if (!round.source.getDeferred()
          && sizeBytes <= CopySnapshot.MAX_INLINE_BYTES
          && totalBytes + sizeBytes + OVERHEAD_BYTES <= MAX_BYTES) {
        selected.put(Copies.getPredecessorId(round.replica.getRecord()), round);
        totalBytes += sizeBytes + OVERHEAD_BYTES;
      }
    }
    if (!selected.isEmpty()) {
      copySnapshots(selected, totalBytes);
    }
  }

  /** {@code selected} has the ids of the source copies as keys. */
  private void copySnapshots(Map<CopyId, Round> selected, long estimatedBytes)
      throws IOException, InterruptedException {
    Round first = selected.values().iterator().next();
    try (SourceBandwidth.Charge charge =
            context
                .relays()
                .getBandwidth()
                .beginCharge(
                    first.move.getBandwidthLimit(), first.replica.getId(), estimatedBytes);
        MemoryReservation _ = reserveMemory(estimatedBytes)) {
      List<WholeSnapshot> snapshots = new ArrayList<>();
      for (WholeSnapshot snapshot : fetchSnapshots(selected)) {
        Round round = Objects.requireNonNull(selected.get(snapshot.getCopy()));
        charge.recordBytes(snapshot.getSerializedSize());
        round.move.getConvergence().addTransferredBytes(snapshot.getContent().getResponse().size());
        snapshots.add(snapshot.toBuilder().setCopy(round.replica.getId()).build());
      }
      context
          .copier()
          .restoreMembers(snapshots)
          .forEach(
              (id, copied) ->
                  Objects.requireNonNull(rounds.get(id)).procedure.acceptBulkCopy(copied));
    }
  }

  /**
   * Batches go to the source's followers, and fewer to one that answers slowly. The leader, which
   * also serves the clients, comes last. The next member is asked if one omits most of its request,
   * which is no property of single copies.
   */
  private List<WholeSnapshot> fetchSnapshots(Map<CopyId, Round> selected) throws RpcException {
    Map<CopyId, Round> missing = new LinkedHashMap<>(selected);
    List<WholeSnapshot> snapshots = new ArrayList<>();
    SenderSelector selector = context.relays().getSelector();
    List<String> senders =
        new ArrayList<>(
            Lists.transform(
                context.namespaces().getMembers(sourceNamespace), NodeAddress::getAddress));
    String leader = context.namespaces().getClient(sourceNamespace).getLeaderAddress();
    while (!senders.isEmpty()) {
      long startNanos = System.nanoTime();
      List<String> followers = senders.stream().filter(other -> !other.equals(leader)).toList();
      String sender =
          selector.beginRequest(
              followers.isEmpty() ? senders : followers, selected.keySet().hashCode(), startNanos);
      List<WholeSnapshot> received = callSender(sender, missing);
      selector.endRequest(sender, startNanos, System.nanoTime());
      snapshots.addAll(received);
      if (2 * received.size() >= missing.size()) {
        break;
      }
      received.forEach(snapshot -> missing.remove(snapshot.getCopy()));
      senders.remove(sender);
      if (missing.size() > 1) {
        selector.recordFailure(sender, System.nanoTime());
      }
    }
    return snapshots;
  }

  private List<WholeSnapshot> callSender(String sender, Map<CopyId, Round> selected) {
    ReadSnapshotsRequest.Builder request =
        ReadSnapshotsRequest.newBuilder().setReceiverAddress(context.relays().getNodeAddress());
    selected.forEach(
        (id, round) ->
            request.addCopiesBuilder().setId(id).setMinimumVersion(round.source.getVersion()));
    try (RpcCall<Empty> call =
        context
            .group()
            .getClient()
            .open(sender, PeerMethods.READ_SNAPSHOTS, request.build(), READ_TIMEOUT)) {
      call.awaitResponse();
      return readSnapshots(call.getResponseBody());
    } catch (IOException e) {
      LOG.debug("Cannot read snapshots from {}", sender, e);
      context.relays().getSelector().recordFailure(sender, System.nanoTime());
      return List.of();
    }
  }

  private void fetchChanges(List<Round> selected) throws IOException {
    List<GetChangesResponse> responses =
        callChangeFeed(
            selected,
            round -> {
              Action.FetchChanges action = (Action.FetchChanges) round.planNext();
              return round.move.createChangesRequest(
                  action.baseVersion(), action.includeReceipts(), /* isPaused= */ false);
            });
    for (int index = 0; index < responses.size(); index++) {
      selected.get(index).move.acceptChanges(responses.get(index));
      selected.get(index).procedure.acceptChanges(responses.get(index));
    }
  }

  private void proposeCommands(List<Round> selected) throws IOException {
    List<CommandResult> results =
        context
            .group()
            .proposeAll(
                selected.stream()
                    .map(round -> ((Action.Propose) round.planNext()).command().toBuilder())
                    .toList());
    for (int index = 0; index < results.size(); index++) {
      selected.get(index).procedure.acceptResult(results.get(index), System.nanoTime());
    }
  }

  private List<GetChangesResponse> callChangeFeed(
      List<Round> selected, Function<Round, GetChangesRequest> createRequest) throws RpcException {
    if (selected.isEmpty()) {
      return List.of();
    }
    GetChangesBatch batch =
        GetChangesBatch.newBuilder()
            .addAllRequests(selected.stream().map(createRequest).toList())
            .build();
    return context
        .namespaces()
        .getClient(sourceNamespace)
        .callBulkMethod(PeerMethods.GET_CHANGES_BATCH.toMultiplexed(), batch)
        .getResponsesList();
  }
}
