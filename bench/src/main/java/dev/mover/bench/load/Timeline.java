package dev.mover.bench.load;

import com.google.common.collect.Maps;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Divides a run into consecutive phases. Any thread may get the window; one thread ends phases. */
public final class Timeline {
  private record Sample(
      long timeNanos, Map<String, Duration> serverCpuByRole, Duration loadGeneratorCpu) {}

  /** A phase that has ended, although operations that started in it may still be running. */
  public static final class Phase {
    private final MeasurementWindow window;
    private final Sample start;
    private final Sample end;

    private Phase(MeasurementWindow window, Sample start, Sample end) {
      this.window = window;
      this.start = start;
      this.end = end;
    }

    /** Call after the load has stopped. */
    public Map<OperationKind, LatencyRecorder.Snapshot> createSnapshots() {
      return Maps.toMap(
          EnumSet.allOf(OperationKind.class), kind -> window.getRecorder(kind).createSnapshot());
    }

    /** Call after the load has stopped. */
    public WindowResult createResult() {
      Duration elapsed = Duration.ofNanos(end.timeNanos() - start.timeNanos());
      double elapsedMillis = elapsed.toNanos() / 1e6;
      Map<OperationKind, LatencyRecorder.Summary> operations =
          Maps.toMap(
              EnumSet.allOf(OperationKind.class),
              kind -> window.getRecorder(kind).createSummary(elapsed));
      Map<String, Double> coresByRole = new TreeMap<>();
      end.serverCpuByRole()
          .forEach(
              (role, cpu) ->
                  coresByRole.put(
                      role,
                      cpu.minus(start.serverCpuByRole().getOrDefault(role, Duration.ZERO))
                              .toMillis()
                          / elapsedMillis));
      double serverCpuMillis =
          coresByRole.values().stream().mapToDouble(cores -> cores * elapsedMillis).sum();
      long pushCount =
          Stream.of(OperationKind.PUSH, OperationKind.STOCK_GIT_PUSH, OperationKind.PROBE_WRITE)
              .mapToLong(kind -> window.getRecorder(kind).getSuccessCount())
              .sum();
      return new WindowResult(
          elapsedMillis / 1e3,
          operations,
          window.getUnsentCount(),
          coresByRole,
          serverCpuMillis / Math.max(1, pushCount),
          end.loadGeneratorCpu().minus(start.loadGeneratorCpu()).toMillis() / elapsedMillis);
    }
  }

  private final Supplier<Map<String, Duration>> serverCpuByRole;
  private final MeasurementWindow.Listener listener;
  private volatile MeasurementWindow window;
  private Sample phaseStart;

  public Timeline(Supplier<Map<String, Duration>> serverCpuByRole) {
    this(serverCpuByRole, (_, _, _) -> {});
  }

  public Timeline(
      Supplier<Map<String, Duration>> serverCpuByRole, MeasurementWindow.Listener listener) {
    this.serverCpuByRole = serverCpuByRole;
    this.listener = listener;
    window = new MeasurementWindow(listener);
    phaseStart = takeSample();
  }

  public MeasurementWindow getWindow() {
    return window;
  }

  /** Ends the current phase and starts the next. */
  @CanIgnoreReturnValue
  public Phase endPhase() {
    Phase phase = new Phase(window, phaseStart, takeSample());
    window = new MeasurementWindow(listener);
    phaseStart = phase.end;
    return phase;
  }

  private Sample takeSample() {
    Map<String, Duration> serverCpu = serverCpuByRole.get();
    return new Sample(
        System.nanoTime(),
        serverCpu,
        ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO));
  }
}
