package dev.mover.gateway.api.client;

import com.google.common.collect.ImmutableList;
import com.google.protobuf.MessageLite;
import dev.mover.directory.DirectoryClient;
import dev.mover.directory.Topology;
import dev.mover.gateway.http.HttpError;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.LiveDrain;
import dev.mover.protocol.LiveMove;
import dev.mover.protocol.LiveMovesRequest;
import dev.mover.protocol.LiveMovesResponse;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.NodeHeartbeat;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.RpcMethod;
import dev.mover.rpc.client.RpcClient;
import dev.mover.rpc.service.CoordinatorMethods;
import dev.mover.rpc.service.NamespaceProber;
import dev.mover.runtime.concurrent.ParallelTasks;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Calls the coordinators that the directory has recently heard from. */
public final class Coordinators {
  private static final Logger LOGGER = LoggerFactory.getLogger(Coordinators.class);
  private static final Duration STATUS_TIMEOUT = Duration.ofMillis(500);

  /** {@code moves} are by destination copy. */
  public record Survey(boolean hasCoordinator, Map<CopyId, LiveMove> moves, LiveDrain drain) {
    public static final Survey SKIPPED =
        new Survey(/* hasCoordinator= */ true, Map.of(), LiveDrain.getDefaultInstance());
  }

  private final RpcClient client;
  private final Topology topology;
  private final DirectoryClient directory;

  public Coordinators(RpcClient client, Topology topology, DirectoryClient directory) {
    this.client = client;
    this.topology = topology;
    this.directory = directory;
  }

  /** Tries each coordinator in turn, first the one that reaches the most namespaces. */
  public <Q extends MessageLite, R extends MessageLite> R callAny(
      RpcMethod<Q, R> method, Q request, Duration timeout) throws IOException {
    String failure = "none is running";
    for (NodeHeartbeat coordinator :
        ImmutableList.sortedCopyOf(
            Comparator.comparingInt(NodeHeartbeat::getUnreachableNamespacesCount),
            directory.getCompleteClusterView().getCoordinatorsList())) {
      try {
        return client.call(coordinator.getNode().getAddress(), method, request, timeout);
      } catch (RpcException e) {
        if (e.getStatus() == RpcException.Status.INVALID) {
          throw e;
        }
        failure = coordinator.getNode().getNodeId() + ": " + e.getMessage();
      }
    }
    throw HttpError.unavailable("no coordinator completed the request (" + failure + ")");
  }

  /** Returns the progress of moves by destination copy, from the coordinators that answer. */
  public Map<CopyId, LiveMove> fetchLiveMoves(LiveMovesRequest request) throws IOException {
    return surveyMoves(request).moves();
  }

  /** A coordinator that is only slow counts as running until its heartbeat expires. */
  public Survey surveyMoves(LiveMovesRequest request) throws IOException {
    AtomicInteger downCount = new AtomicInteger();
    Map<CopyId, LiveMove> moves = new ConcurrentHashMap<>();
    AtomicReference<LiveDrain> drain = new AtomicReference<>(LiveDrain.getDefaultInstance());
    List<NodeAddress> coordinators = topology.getCoordinators();
    ParallelTasks.runAllCalls(
        coordinators,
        coordinators.size(),
        coordinator -> {
          try {
            LiveMovesResponse response =
                client.call(
                    coordinator.getAddress(),
                    CoordinatorMethods.GET_LIVE_MOVES,
                    request,
                    STATUS_TIMEOUT);
            response.getMovesList().forEach(move -> moves.put(move.getCopy(), move));
            if (response.hasDrain()) {
              drain.set(response.getDrain());
            }
          } catch (RpcException e) {
            LOGGER.debug("No move progress from {}", coordinator.getNodeId(), e);
            if (NamespaceProber.isDown(e)) {
              downCount.incrementAndGet();
            }
          }
        });
    return new Survey(
        downCount.get() < coordinators.size(), moves, Objects.requireNonNull(drain.get()));
  }
}
