package dev.mover.storage.payload;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.Empty;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.Payload;
import dev.mover.replication.LogStatus;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.client.RpcCall;
import dev.mover.rpc.server.RpcServer;
import dev.mover.runtime.background.BackgroundScheduler;
import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.runtime.concurrent.WorkerThreads;
import dev.mover.runtime.failure.Failpoints;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.peer.PeerMethods;
import dev.mover.storage.peer.ReplicatePayloadsRequest;
import dev.mover.storage.replica.DiskSpace;
import dev.mover.storage.replica.SpacePriority;
import dev.mover.storage.spi.ProgressListener;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies payloads between members. The leader has a majority fetch a payload before it proposes the
 * entry, so the transfer delays no other write. Safety rests on {@link #ensurePayload}: a follower
 * acknowledges no entry whose payload it lacks.
 *
 * <p>A follower that has fallen behind by {@link #MAX_BACKLOG_BYTES} takes no new payload, and
 * fetches the missing ones in log order. If a majority is that far behind, the write waits.
 */
public final class PayloadReplicator {
  private static final Logger LOG = LoggerFactory.getLogger(PayloadReplicator.class);
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  private static final long MAX_BACKLOG_BYTES = 512 << 20;
  private static final int MAX_CATCH_UP_FETCH_COUNT = 8;
  private static final Duration PROGRESS_INTERVAL = Duration.ofMillis(250);

  private final NamespaceGroup group;
  private final Consumer<String> receiverListener;
  private final Semaphore catchUpPermits = new Semaphore(MAX_CATCH_UP_FETCH_COUNT);
  private final DiskSpace diskSpace;
  private final PayloadStore store;
  private final Map<String, CompletableFuture<Boolean>> fetches = new ConcurrentHashMap<>();

  /** When this member last sent a metered part of any payload. */
  private volatile long lastSendNanos;

  /** The member that supplied the latest payload. */
  private volatile String lastSourceAddress = "";

  /** {@code receiverListener} takes the addresses to which metered bytes may be going. */
  public PayloadReplicator(
      NamespaceGroup group,
      PayloadStore store,
      DiskSpace diskSpace,
      Consumer<String> receiverListener) {
    this.receiverListener = receiverListener;
    this.diskSpace = diskSpace;
    this.group = group;
    this.store = store;
  }

  public void registerMethods(RpcServer server) {
    server.register(PeerMethods.REPLICATE_PAYLOADS, this::fetchRequestedPayloads);
    server.register(PeerMethods.DISCARD_PAYLOADS, this::discardRequestedPayloads);
    server.registerStreaming(
        PeerMethods.FETCH_PAYLOAD,
        (payload, exchange) -> {
          exchange.respond(Empty.getDefaultInstance());
          sendPayload(payload, exchange.getResponseBody());
        });
  }

  /** Returns whether the payload of the entry at {@code index} is here, and fetches it if not. */
  public boolean ensurePayload(Payload payload, long index) {
    if (store.retainPayload(payload, index)) {
      return true;
    }
    if (!fetches.containsKey(payload.getId()) && catchUpPermits.tryAcquire()) {
      var _ =
          startFetch(payload, this::listCatchUpSources)
              .whenComplete((_, _) -> catchUpPermits.release());
    }
    return false;
  }

  /** The last source comes first, so that a silent peer does not delay every payload. */
  private List<String> listCatchUpSources() {
    String preferred = lastSourceAddress;
    return group.getPeers().stream()
        .map(NodeAddress::getAddress)
        .sorted(Comparator.comparing(address -> !address.equals(preferred)))
        .toList();
  }

  /** Returns true once a majority of the voters holds {@code payloads}, or false if none can. */
  public boolean replicatePayloads(List<Payload> payloads, ProgressListener listener)
      throws IOException, InterruptedException {
    LogStatus status = group.getStatus();
    ReplicatePayloadsRequest.Builder builder =
        ReplicatePayloadsRequest.newBuilder()
            .addAllPayloads(payloads)
            .setMinimumIndex(store.findWindowStart(status.appliedIndex(), MAX_BACKLOG_BYTES));
    List<NodeAddress> followers = new ArrayList<>();
    for (NodeAddress member : status.members()) {
      if (member.getNodeId().equals(group.getNodeId())) {
        builder.setSourceAddress(member.getAddress());
      } else if (status.voterIds().contains(member.getNodeId())) {
        followers.add(member);
      }
    }
    ReplicatePayloadsRequest request = builder.build();
    BlockingQueue<Boolean> results = new LinkedBlockingQueue<>();
    followers.forEach(
        follower -> WorkerThreads.startTask(() -> results.add(requestFetch(follower, request))));
    int missingCount = status.voterIds().size() / 2;
    for (int index = 0; index < followers.size() && missingCount > 0; index++) {
      missingCount -= awaitResult(results, listener) ? 1 : 0;
    }
    return missingCount == 0;
  }

  /**
   * Tells the other members, without waiting, that no entry will refer to {@code payloads}. A
   * member that misses the call deletes them as unreferenced payloads.
   */
  public void discardOnPeers(List<Payload> payloads) {
    ReplicatePayloadsRequest request =
        ReplicatePayloadsRequest.newBuilder().addAllPayloads(payloads).build();
    for (NodeAddress peer : group.getPeers()) {
      WorkerThreads.startTask(() -> requestDiscard(peer, request));
    }
  }

  private void requestDiscard(NodeAddress peer, ReplicatePayloadsRequest request) {
    try {
      group
          .getClient()
          .call(
              peer.getAddress(),
              PeerMethods.DISCARD_PAYLOADS,
              request,
              NamespaceGroup.CALL_TIMEOUT);
    } catch (RpcException e) {
      LOG.debug("Node {} did not discard a payload", peer.getNodeId(), e);
    }
  }

  private Empty discardRequestedPayloads(ReplicatePayloadsRequest request) throws IOException {
    for (Payload payload : request.getPayloadsList()) {
      CompletableFuture<Boolean> fetch = fetches.get(payload.getId());
      if (fetch != null) {
        var _ = fetch.join();
      }
    }
    store.discardPayloads(request.getPayloadsList());
    return Empty.getDefaultInstance();
  }

  /** Payloads are sent in order, so one that is being sent is progress for those behind it too. */
  private boolean awaitResult(BlockingQueue<Boolean> results, ProgressListener listener)
      throws IOException, InterruptedException {
    while (true) {
      long previousSendNanos = lastSendNanos;
      Boolean result = results.poll(PROGRESS_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
      if (result != null) {
        return result;
      }
      if (lastSendNanos != previousSendNanos) {
        listener.reportProgress();
      }
    }
  }

  /** Meters a bulk payload, and one that a follower fetches after the majority has. */
  private void sendPayload(Payload payload, OutputStream socket) throws IOException {
    boolean isCatchUp = store.isReferenced(payload);
    if (!isCatchUp && !BulkPayloads.isBulk(payload)) {
      Files.copy(store.getPath(payload), socket);
      return;
    }
    List<NodeAddress> peers = group.getPeers();
    OutputStream output =
        BackgroundScheduler.PROCESS.paceOutput(socket, BackgroundScheduler.createLogPriority());
    byte[] buffer = new byte[PayloadStore.BUFFER_BYTES];
    try (InputStream input = Files.newInputStream(store.getPath(payload))) {
      for (int count = input.read(buffer); count >= 0; count = input.read(buffer)) {
        peers.forEach(peer -> receiverListener.accept(peer.getAddress()));
        output.write(buffer, 0, count);
        lastSendNanos = System.nanoTime();
      }
    }
  }

  private boolean requestFetch(NodeAddress follower, ReplicatePayloadsRequest request) {
    try {
      group
          .getClient()
          .call(
              follower.getAddress(),
              PeerMethods.REPLICATE_PAYLOADS,
              request,
              NamespaceGroup.BULK_CALL_TIMEOUT);
      return true;
    } catch (RpcException e) {
      LOG.debug("Node {} did not fetch a payload", follower.getNodeId(), e);
      return false;
    }
  }

  private Empty fetchRequestedPayloads(ReplicatePayloadsRequest request) throws IOException {
    if (request.getMinimumIndex() > 0 && !group.getLog().waivesBacklogLimit()) {
      group.getLog().awaitApplied(request.getMinimumIndex(), NamespaceGroup.CALL_TIMEOUT);
    }
    ParallelTasks.runAll(
        request.getPayloadsList(),
        request.getPayloadsCount(),
        payload -> {
          if (!startFetch(payload, () -> List.of(request.getSourceAddress())).join()) {
            throw new IOException("cannot fetch payload " + payload.getId());
          }
        });
    return Empty.getDefaultInstance();
  }

  private CompletableFuture<Boolean> startFetch(Payload payload, Supplier<List<String>> addresses) {
    return fetches.computeIfAbsent(
        payload.getId(),
        id ->
            CompletableFuture.supplyAsync(
                () -> {
                  try {
                    if (store.retainPayload(payload, 0)
                        || addresses.get().stream()
                            .anyMatch(address -> fetchPayload(payload, address))) {
                      return true;
                    }
                    Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
                    return false;
                  } finally {
                    fetches.remove(id);
                  }
                },
                WorkerThreads::startTask));
  }

  private boolean fetchPayload(Payload payload, String address) {
    try (RpcCall<Empty> call =
        group
            .getClient()
            .open(address, PeerMethods.FETCH_PAYLOAD, payload, NamespaceGroup.CALL_TIMEOUT)) {
      Failpoints.reach("storage.fetchPayload");
      call.awaitResponse();
      diskSpace.checkSpace(SpacePriority.REPLICATION, payload.getSizeBytes());
      store.receivePayload(
          payload,
          call.getResponseBody(),
          byteCount -> diskSpace.checkSpace(SpacePriority.REPLICATION, byteCount));
      lastSourceAddress = address;
      return true;
    } catch (IOException e) {
      LOG.warn("Cannot fetch payload {} from {}: {}", payload.getId(), address, e.toString());
      return false;
    }
  }
}
