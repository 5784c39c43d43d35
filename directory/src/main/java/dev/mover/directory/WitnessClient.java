package dev.mover.directory;

import com.google.common.collect.Sets;
import dev.mover.protocol.GroupPosition;
import dev.mover.protocol.WitnessRequest;
import dev.mover.protocol.WitnessResponse;
import dev.mover.replication.GroupWitness;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.client.RpcClient;
import dev.mover.runtime.concurrent.PeriodicTask;
import dev.mover.runtime.config.NodeConfig;
import java.io.Closeable;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Calls {@link DirectoryMethods#EXCHANGE_POSITIONS} on every directory member, every second. This
 * node remembers the directory's position, and the directory that of the node's group. Thread-safe.
 */
public final class WitnessClient implements GroupWitness, Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(WitnessClient.class);
  private static final Duration INTERVAL = Duration.ofSeconds(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private final NodeConfig config;
  private final RpcClient client;
  private final WitnessStore store;
  private final Set<String> busyAddresses = ConcurrentHashMap.newKeySet();

  /** The group of the latest request that each address has answered. */
  private final Map<String, String> groupIdsByAddress = new ConcurrentHashMap<>();

  private final Map<String, WitnessResponse> responsesByAddress = new ConcurrentHashMap<>();
  private final AtomicBoolean isClosed = new AtomicBoolean();
  private final PeriodicTask exchangeTask;
  private volatile Set<String> memberAddresses = Set.of();
  private volatile Supplier<GroupPosition> localPosition = GroupPosition::getDefaultInstance;

  public WitnessClient(NodeConfig config, RpcClient client) {
    this.config = config;
    this.client = client;
    store = new WitnessStore(config.dataDirectory());
    exchangeTask = PeriodicTask.start("witness-exchange", INTERVAL, this::startExchanges);
  }

  @Override
  public void observePosition(Supplier<GroupPosition> position) {
    localPosition = position;
    exchangeTask.trigger();
  }

  @Override
  public Observation getObservation(String groupId) {
    boolean isComplete =
        hasMajority(config.directoryAddresses(), groupId) || hasMajority(memberAddresses, groupId);
    return new Observation(
        responsesByAddress.values().stream()
            .flatMap(response -> response.getGroupPositionsList().stream())
            .toList(),
        isComplete);
  }

  @Override
  public void stopObserving() {
    if (!isClosed.getAndSet(true)) {
      exchangeTask.close();
      store.close();
    }
  }

  @Override
  public void close() {
    stopObserving();
  }

  /** The members do not share what they have witnessed, and one may have been down or erased. */
  private boolean hasMajority(Collection<String> addresses, String groupId) {
    return addresses.stream().map(groupIdsByAddress::get).filter(groupId::equals).count() * 2
        > addresses.size();
  }

  private void startExchanges() {
    WitnessRequest request =
        WitnessRequest.newBuilder()
            .setNodeId(config.id())
            .setGroupPosition(localPosition.get())
            .addAllDirectoryPositions(store.listPositions())
            .build();
    for (String address : Sets.union(Set.copyOf(config.directoryAddresses()), memberAddresses)) {
      if (busyAddresses.add(address)) {
        Thread.startVirtualThread(() -> exchangePositions(address, request));
      }
    }
  }

  private void exchangePositions(String address, WitnessRequest request) {
    try {
      WitnessResponse response =
          client.call(address, DirectoryMethods.EXCHANGE_POSITIONS, request, TIMEOUT);
      store.recordPositions(List.of(response.getDirectoryPosition()));
      if (response.getMemberAddressesCount() > 0) {
        memberAddresses = Set.copyOf(response.getMemberAddressesList());
      }
      responsesByAddress.put(address, response);
      groupIdsByAddress.put(address, request.getGroupPosition().getGroupId());
    } catch (RpcException e) {
      LOG.debug("The exchange of positions with {} failed: {}", address, e.getMessage());
    } finally {
      busyAddresses.remove(address);
    }
  }
}
