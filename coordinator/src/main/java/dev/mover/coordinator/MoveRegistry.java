package dev.mover.coordinator;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.protocol.LiveMovesRequest;
import dev.mover.protocol.LiveMovesResponse;
import dev.mover.protocol.MoveRecord;
import dev.mover.protocol.plan.MoveOutcome;
import dev.mover.protocol.plan.MovePolicy;
import java.io.Closeable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;

/**
 * The moves that this coordinator is driving, each on a virtual thread or in a {@link MoveBatch}.
 * Thread-safe.
 */
final class MoveRegistry implements Closeable {
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(2);
  private static final int MAX_FINISHED_IDS = 32_768;

  private record RunningMove(
      MoveDriver driver, CountDownLatch stopped, List<Runnable> exitListeners) {}

  private final Map<String, RunningMove> movesById = new ConcurrentHashMap<>();
  private final MovePolicy policy;
  private final StepExecutor executor;
  private final Consumer<MoveOutcome> outcomeListener;

  /**
   * The value of {@link #finishedCount} after each recent move. A listing that was in flight when a
   * move finished still shows it as unfinished.
   */
  private final SequencedMap<String, Long> finishedCountsById = new LinkedHashMap<>();

  private long finishedCount;
  private boolean closed;

  MoveRegistry(MovePolicy policy, StepExecutor executor, Consumer<MoveOutcome> outcomeListener) {
    this.outcomeListener = outcomeListener;
    this.policy = policy;
    this.executor = executor;
  }

  /**
   * Starts a driver unless the move has one, or has just been finished by one.
   *
   * @param onExit runs on another thread once the move has no driver
   */
  synchronized void startDriver(MoveRecord move, MoveObserver observer, Runnable onExit) {
    addDriver(move, observer, onExit).ifPresent(this::startThread);
  }

  /**
   * Like {@link #startDriver} for each of {@code moves}, which are small and have one source and
   * one destination.
   */
  synchronized void startBatch(
      List<MoveRecord> moves, MoveObserver observer, Consumer<MoveRecord> onExit) {
    List<MoveDriver> drivers = new ArrayList<>();
    for (MoveRecord move : moves) {
      addDriver(move, observer, () -> onExit.accept(move)).ifPresent(drivers::add);
    }
    if (!drivers.isEmpty()
        && executor.isUpgraded(moves.getFirst().getSource().getNamespace())
        && executor.isUpgraded(moves.getFirst().getDestination().getNamespace())) {
      Thread.ofVirtual()
          .name("move-batch")
          .start(new MoveBatch(drivers, executor, this::startThread)::runSteps);
    } else {
      drivers.forEach(this::startThread);
    }
  }

  private Optional<MoveDriver> addDriver(MoveRecord move, MoveObserver observer, Runnable onExit) {
    if (closed) {
      return Optional.empty();
    }
    RunningMove running = movesById.get(move.getId());
    if (running != null) {
      running.exitListeners().add(onExit);
      return Optional.empty();
    }
    if (finishedCountsById.containsKey(move.getId())) {
      Thread.startVirtualThread(onExit);
      return Optional.empty();
    }
    MoveDriver driver = new MoveDriver(move, policy, executor, observer);
    driver.logStart();
    movesById.put(
        move.getId(),
        new RunningMove(driver, new CountDownLatch(1), new ArrayList<>(List.of(onExit))));
    return Optional.of(driver);
  }

  private void startThread(MoveDriver driver) {
    Thread.ofVirtual().name("move-" + driver.getMove().getId()).start(() -> runDriver(driver));
  }

  synchronized long getFinishedCount() {
    return finishedCount;
  }

  /**
   * Permits a new driver for each move that is unfinished again, because the directory has lost its
   * end.
   *
   * @param previousCount the result of {@link #getFinishedCount} before the listing began
   */
  synchronized void forgetReopenedMoves(List<MoveRecord> unfinishedMoves, long previousCount) {
    for (MoveRecord move : unfinishedMoves) {
      if (finishedCountsById.getOrDefault(move.getId(), Long.MAX_VALUE) <= previousCount) {
        finishedCountsById.remove(move.getId());
      }
    }
  }

  void requestRelocation(String moveId) {
    RunningMove running = movesById.get(moveId);
    if (running != null) {
      running.driver().requestRelocation();
    }
  }

  List<MoveDriver> getDrivers() {
    return movesById.values().stream().map(RunningMove::driver).toList();
  }

  LiveMovesResponse describeMoves(LiveMovesRequest request) {
    LiveMovesResponse.Builder response = LiveMovesResponse.newBuilder();
    for (MoveDriver driver : getDrivers()) {
      MoveRecord move = driver.getMove();
      if (matchesFilter(request.getSourceNamespace(), move.getSource().getNamespace())
          && matchesFilter(request.getResourceId(), move.getResourceId())) {
        response.addMoves(driver.describeMove());
      }
    }
    return response.build();
  }

  /** Stops every driver, and waits briefly for cutovers in progress. */
  @Override
  public void close() {
    synchronized (this) {
      closed = true;
    }
    getDrivers().forEach(MoveDriver::requestStop);
    Stopwatch stopwatch = Stopwatch.createStarted();
    for (RunningMove move : movesById.values()) {
      var _ =
          Uninterruptibles.awaitUninterruptibly(
              move.stopped(), CLOSE_TIMEOUT.minus(stopwatch.elapsed()));
    }
  }

  private void runDriver(MoveDriver driver) {
    boolean finished = false;
    try {
      finished = driver.runMove();
      if (finished) {
        outcomeListener.accept(driver.getOutcome());
      }
    } finally {
      RunningMove running = removeDriver(driver.getMove().getId(), finished);
      running.stopped().countDown();
      running.exitListeners().forEach(Runnable::run);
    }
  }

  private synchronized RunningMove removeDriver(String moveId, boolean finished) {
    if (finished) {
      finishedCountsById.put(moveId, ++finishedCount);
      if (finishedCountsById.size() > MAX_FINISHED_IDS) {
        finishedCountsById.pollFirstEntry();
      }
    }
    return Objects.requireNonNull(movesById.remove(moveId));
  }

  private static boolean matchesFilter(String filter, String value) {
    return filter.isEmpty() || filter.equals(value);
  }
}
