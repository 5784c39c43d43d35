package dev.mover.storage.transfer;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.mover.rpc.client.RpcClient;
import dev.mover.rpc.server.RpcServer;
import dev.mover.runtime.background.BackgroundScheduler;
import dev.mover.runtime.background.BaseDelay;
import dev.mover.runtime.background.LinkDelay;
import dev.mover.runtime.background.PacedQueue;
import dev.mover.runtime.concurrent.PeriodicTask;
import dev.mover.runtime.concurrent.WorkerThreads;
import dev.mover.runtime.text.Addresses;
import dev.mover.storage.peer.PeerMethods;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.nio.channels.DatagramChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Measures the queueing delays that the {@link BackgroundScheduler} follows, while it has work.
 * Thread-safe.
 *
 * <p>The uplink's delay is the lowest among the latest round trips to a few current receivers, so
 * one receiver that is slow or paused does not count as congestion here. The delay of the disk's
 * writes comes from the log's syncs, and from a probe of the same kind while the log is idle.
 */
public final class DelayProbes {
  private static final Duration UPLINK_INTERVAL = Duration.ofMillis(4);
  private static final Duration READ_INTERVAL = Duration.ofMillis(15);
  private static final Duration WRITE_INTERVAL = Duration.ofMillis(25);
  private static final Duration IDLE_INTERVAL = Duration.ofSeconds(5);

  /** One in this many intervals has a probe even without work, which measures the base delay. */
  private static final int IDLE_PROBE_PERIOD = 8;

  private static final int MAX_TARGET_COUNT = 3;
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);
  private static final long TARGET_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();

  private static final class Target {
    @Nullable BaseDelay base;
    long lastUseNanos;
    boolean isProbing;
  }

  private final BackgroundScheduler scheduler = BackgroundScheduler.PROCESS;
  private final RpcClient client;
  private final Path dataDirectory;
  private final DiskProbe disk;
  private final SequencedMap<String, Target> targets = new LinkedHashMap<>();

  // Only the uplink's task uses these fields.
  private final Set<String> routedAddresses = new HashSet<>();
  private boolean hasInterface;

  public DelayProbes(RpcClient client, Path dataDirectory) {
    this.client = client;
    this.dataDirectory = dataDirectory;
    disk = new DiskProbe(dataDirectory.resolve("sync-probe"));
  }

  public void registerMethods(RpcServer server) {
    server.registerMultiplexed(
        PeerMethods.ECHO,
        (request, exchange) -> {
          exchange.enqueueResponse(request, ByteString.EMPTY);
          exchange.flush();
        });
  }

  /** The tasks sleep while the scheduler has no work. */
  public List<PeriodicTask> startTasks() {
    scheduler.observeDevice(dataDirectory);
    return List.of(
        startTask(
            "uplink-probe",
            scheduler.getUplink(),
            UPLINK_INTERVAL,
            scheduler.getLinkDelay()::hasQueue,
            this::probeUplink),
        startTask(
            "read-probe",
            scheduler.getDiskReads(),
            READ_INTERVAL,
            () -> false,
            () -> scheduler.probeReads(disk::measureRead)),
        startTask(
            "write-probe",
            scheduler.getDiskWrites(),
            WRITE_INTERVAL,
            // Writeback reaches the device long after its admission.
            () -> true,
            () -> scheduler.probeWrites(WRITE_INTERVAL, disk::measureSync)));
  }

  /** Most intervals without work have no probe, unless {@code mayHaveQueue}. */
  private static PeriodicTask startTask(
      String name,
      PacedQueue queue,
      Duration interval,
      BooleanSupplier mayHaveQueue,
      PeriodicTask.Action probe) {
    PeriodicTask task =
        PeriodicTask.start(
            name, IDLE_INTERVAL, () -> probeWhileActive(queue, interval, mayHaveQueue, probe));
    queue.setActivityListener(task::trigger);
    return task;
  }

  /** Uses a platform thread: a stalled disk would block the carrier of a virtual one. */
  private static void probeWhileActive(
      PacedQueue queue, Duration interval, BooleanSupplier mayHaveQueue, PeriodicTask.Action probe)
      throws Exception {
    if (!queue.isActive()) {
      return;
    }
    FutureTask<PacedQueue> loop =
        new FutureTask<>(
            () -> {
              long probeNanos = System.nanoTime();
              for (long index = 0; queue.isActive(); index++) {
                if (index % IDLE_PROBE_PERIOD == 0
                    || queue.hasWorkSince(probeNanos)
                    || mayHaveQueue.getAsBoolean()) {
                  probeNanos = System.nanoTime();
                  probe.run();
                }
                Uninterruptibles.sleepUninterruptibly(interval);
              }
              return queue;
            });
    WorkerThreads.startOptionalTask(loop);
    try {
      var _ = loop.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException failure ? failure : e;
    }
  }

  /** Makes the path to {@code address} a candidate for probes. It may be empty. */
  public synchronized void recordReceiver(String address) {
    if (!address.isEmpty() && (targets.containsKey(address) || targets.size() < MAX_TARGET_COUNT)) {
      targets.computeIfAbsent(address, _ -> new Target()).lastUseNanos = System.nanoTime();
    }
  }

  /** Sends a probe to the next receiver that has none outstanding. Does not wait for the reply. */
  private void probeUplink() throws IOException {
    String address = selectTarget();
    if (address != null) {
      long startNanos = System.nanoTime();
      var _ =
          client
              .callMultiplexed(
                  address,
                  PeerMethods.ECHO,
                  Empty.getDefaultInstance(),
                  ByteString.EMPTY,
                  PROBE_TIMEOUT)
              .whenComplete((_, failure) -> recordReply(address, startNanos, failure == null));
      if (!hasInterface && routedAddresses.add(address)) {
        identifyInterface(address);
      }
    } else if (hasTargets()) {
      scheduler.getLinkDelay().recordOverdueProbes();
    }
  }

  /** The uplink is the interface of the route to the first receiver on another host. */
  private void identifyInterface(String address) throws IOException {
    InetSocketAddress receiver = Addresses.resolve(address);
    if (receiver.isUnresolved()) {
      return;
    }
    // Connecting a datagram socket selects a route, and sends nothing.
    try (DatagramChannel channel = DatagramChannel.open().connect(receiver)) {
      InetAddress local = ((InetSocketAddress) channel.getLocalAddress()).getAddress();
      NetworkInterface route = NetworkInterface.getByInetAddress(local);
      if (route != null && !route.isLoopback() && !local.equals(receiver.getAddress())) {
        scheduler.observeInterface(route.getName());
        hasInterface = true;
      }
    }
  }

  /** Reads the block of {@link #syncProbeFile} from the device. */
  public void readProbeFile() throws IOException {
    var _ = disk.measureRead();
  }

  /** Writes and syncs one block, and returns the duration in nanoseconds. */
  public long syncProbeFile() throws IOException {
    return disk.measureSync();
  }

  private synchronized boolean hasTargets() {
    return !targets.isEmpty();
  }

  private synchronized @Nullable String selectTarget() {
    long nowNanos = System.nanoTime();
    targets.values().removeIf(target -> nowNanos - target.lastUseNanos > TARGET_TIMEOUT_NANOS);
    for (var entry : targets.entrySet()) {
      if (!entry.getValue().isProbing) {
        entry.getValue().isProbing = true;
        targets.putLast(entry.getKey(), entry.getValue());
        return entry.getKey();
      }
    }
    return null;
  }

  private synchronized void recordReply(String address, long startNanos, boolean isAnswered) {
    Target target = targets.get(address);
    if (target == null || !isAnswered) {
      targets.remove(address);
      return;
    }
    LinkDelay delay = scheduler.getLinkDelay();
    long nowNanos = System.nanoTime();
    long roundTripNanos = nowNanos - startNanos;
    if (target.base == null) {
      // The first reply has already passed through the queue that the other targets have measured.
      target.base = new BaseDelay(Math.max(0, roundTripNanos - delay.getQueueNanos()), nowNanos);
    }
    target.isProbing = false;
    delay.addSample(target.base.addSample(roundTripNanos, nowNanos));
  }
}
