package dev.mover.storage.transfer;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.mover.rpc.client.RpcClient;
import dev.mover.rpc.server.RpcServer;
import dev.mover.runtime.background.BackgroundScheduler;
import dev.mover.runtime.background.BaseDelay;
import dev.mover.runtime.background.PacedQueue;
import dev.mover.runtime.concurrent.PeriodicTask;
import dev.mover.runtime.file.DirectIo;
import dev.mover.storage.peer.PeerMethods;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Measures the queueing delays that the {@link BackgroundScheduler} follows, while it has work.
 * Thread-safe.
 *
 * <p>The uplink's delay is the lowest among the latest round trips to a few current receivers, so
 * one receiver that is slow or paused does not count as congestion here. The disk's delay comes
 * from the log's syncs, and from a probe of the same kind while the log is idle.
 */
public final class DelayProbes {
  private static final Duration UPLINK_INTERVAL = Duration.ofMillis(4);
  private static final Duration DISK_INTERVAL = Duration.ofMillis(25);
  private static final Duration IDLE_INTERVAL = Duration.ofSeconds(5);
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
  private final Path probeFile;
  private final ByteBuffer readBuffer = DirectIo.allocateBuffer(DirectIo.ALIGNMENT_BYTES);
  private final SequencedMap<String, Target> targets = new LinkedHashMap<>();

  public DelayProbes(RpcClient client, Path dataDirectory) {
    this.client = client;
    this.probeFile = dataDirectory.resolve("sync-probe");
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
    return List.of(
        startTask("uplink-probe", scheduler.getUplink(), UPLINK_INTERVAL, this::probeUplink),
        startTask("disk-probe", scheduler.getDisk(), DISK_INTERVAL, this::probeDisk));
  }

  private static PeriodicTask startTask(
      String name, PacedQueue queue, Duration interval, PeriodicTask.Action probe) {
    PeriodicTask task =
        PeriodicTask.start(
            name,
            IDLE_INTERVAL,
            () -> {
              while (queue.isActive()) {
                probe.run();
                Uninterruptibles.sleepUninterruptibly(interval);
              }
            });
    queue.setActivityListener(task::trigger);
    return task;
  }

  /** Makes the path to {@code address} a candidate for probes. It may be empty. */
  public synchronized void recordReceiver(String address) {
    if (!address.isEmpty() && (targets.containsKey(address) || targets.size() < MAX_TARGET_COUNT)) {
      targets.computeIfAbsent(address, _ -> new Target()).lastUseNanos = System.nanoTime();
    }
  }

  /** Sends a probe to the next receiver that has none outstanding. Does not wait for the reply. */
  private void probeUplink() {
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
    } else if (hasTargets()) {
      scheduler.getUplink().recordOverdueProbes();
    }
  }

  private void probeDisk() throws IOException {
    if (scheduler.needsSyncSample(DISK_INTERVAL)) {
      scheduler.recordSync(syncProbeFile());
    }
  }

  /** Reads the block of {@link #syncProbeFile} from the device. One caller at a time. */
  public void readProbeFile() throws IOException {
    try (FileChannel channel =
        FileChannel.open(probeFile, StandardOpenOption.READ, DirectIo.OPEN_OPTION)) {
      channel.read(readBuffer.clear(), 0);
    }
  }

  /** Writes and syncs one block, and returns the duration in nanoseconds. */
  public long syncProbeFile() throws IOException {
    try (FileChannel channel =
        FileChannel.open(probeFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      long startNanos = System.nanoTime();
      channel.write(ByteBuffer.allocate(4096), 0);
      channel.force(false);
      return System.nanoTime() - startNanos;
    }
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
    PacedQueue uplink = scheduler.getUplink();
    long nowNanos = System.nanoTime();
    long roundTripNanos = nowNanos - startNanos;
    if (target.base == null) {
      // The first reply has already passed through the queue that the other targets have measured.
      target.base = new BaseDelay(Math.max(0, roundTripNanos - uplink.getDelayNanos()), nowNanos);
    }
    target.isProbing = false;
    uplink.recordDelay(target.base.addSample(roundTripNanos, nowNanos));
  }
}
