package dev.mover.bench;

import com.google.errorprone.annotations.FormatMethod;
import com.google.errorprone.annotations.FormatString;
import dev.mover.bench.drain.CutoverResult;
import dev.mover.bench.drain.DrainResult;
import dev.mover.bench.drain.Fault;
import dev.mover.bench.drain.SoakBenchmark;
import dev.mover.bench.load.LatencyRecorder;
import dev.mover.bench.load.OperationKind;
import dev.mover.bench.load.WindowResult;
import dev.mover.bench.monorepo.MonorepoBenchmark;
import dev.mover.bench.resource.Correctness;
import dev.mover.runtime.text.Sizes;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.stream.Collectors;

/** Formats the sections from which {@link TextReport} composes each report. */
final class ReportBuilder {
  private final StringJoiner lines = new StringJoiner("\n");

  private final StringJoiner errorLines = new StringJoiner("\n");

  String joinLines() {
    return errorLines.merge(lines).toString();
  }

  void addMeasuredMove(MonorepoBenchmark.MoveResult move) {
    addWindow("During the move to " + move.destination(), move.window());
    addField(
        "Copy rate",
        "%.1f MB/s: %,d bytes copied and verified in %.2f s",
        move.transferredBytes() / 1e6 / move.copySeconds(),
        move.transferredBytes(),
        move.copySeconds());
    addField(
        "Cutover delay",
        "%.1f ms; %d pauses, %d ms from the first to the activation",
        move.cutoverDelayMillis(),
        move.pauseCount(),
        move.cutoverMillis());
    addLine("");
  }

  void addWindow(String title, WindowResult window) {
    addLine("%s (%.1f s)", title, window.elapsedSeconds());
    addLine(
        "  %-23s %9s %8s %7s %7s %8s %8s %8s %8s",
        "OPERATION",
        "OFFERED",
        "PER S",
        "FAILED",
        "> 2 S",
        "P50 MS",
        "P99 MS",
        "P99.9 MS",
        "MAX MS");
    window
        .operations()
        .forEach(
            (kind, summary) -> {
              if (summary.offeredCount() > 0) {
                addLine(
                    "  %-23s %,9d %,8.0f %,7d %,7d %8.1f %8.1f %8.1f %8.1f",
                    kind.getLabel(),
                    summary.offeredCount(),
                    summary.ratePerSecond(),
                    summary.failedCount(),
                    summary.lateCount(),
                    summary.p50Millis(),
                    summary.p99Millis(),
                    summary.p999Millis(),
                    summary.maxMillis());
              }
            });
    if (window.serverCoresByRole().isEmpty()) {
      addLine("  Cores: load generator %.1f%n", window.loadGeneratorCores());
      return;
    }
    String cores =
        window.serverCoresByRole().entrySet().stream()
            .map(entry -> String.format(Locale.ROOT, "%s %.1f", entry.getKey(), entry.getValue()))
            .collect(Collectors.joining(", "));
    addLine(
        "  Server CPU per push: %.2f ms. Cores: %s, load generator %.1f%n",
        window.serverCpuMillisPerPush(), cores, window.loadGeneratorCores());
  }

  void addSoakInterval(double endSeconds, SoakBenchmark.Interval interval) {
    LatencyRecorder.Summary pushes = interval.window().getSummary(OperationKind.PUSH);
    SoakBenchmark.Totals drains = interval.drains();
    StringBuilder peaks = new StringBuilder();
    interval
        .peaks()
        .forEach(
            (gauge, value) ->
                peaks.append(
                    " %5s".formatted(gauge.name().endsWith("_BYTES") ? value >> 20 : value)));
    addLine(
        "%5.0f %6.1f %6.0f %6.0f %6.0f %3.0f %5.0f %5d%s",
        endSeconds,
        pushes.p50Millis(),
        pushes.p99Millis(),
        pushes.p999Millis(),
        pushes.maxMillis(),
        interval.window().serverCpuMillisPerPush(),
        drains.drainCount() == 0 ? 0 : drains.moveCount() / drains.elapsedSeconds(),
        (drains.movedBytes() >> 10) / Math.max(1, drains.moveCount()),
        peaks);
  }

  void addPushes(String label, WindowResult window) {
    LatencyRecorder.Summary pushes = window.getSummary(OperationKind.PUSH);
    addField(
        label,
        "p50 %.1f, p99 %.1f, p99.9 %.1f, max %.1f ms; %,d of %,d failed; CPU %.2f ms",
        pushes.p50Millis(),
        pushes.p99Millis(),
        pushes.p999Millis(),
        pushes.maxMillis(),
        pushes.failedCount(),
        pushes.offeredCount(),
        window.serverCpuMillisPerPush());
  }

  void addFault(DrainResult result, Fault.Result fault) {
    Fault.Step longest = fault.findLongestStall();
    addField(
        "Fault",
        "%s; %s; %,d of the client errors are NBD disconnections",
        fault.fault(),
        result.duringDrain().describeFailures(),
        result.volumeErrorCount());
    for (Fault.Step step :
        fault.fault() == Fault.ROLLING_RESTART ? List.of(longest) : fault.steps()) {
      addField(
          "",
          "%s at %.1f s: stall %.1f ms",
          step.action(),
          step.offsetSeconds(),
          step.stallMillis());
    }
    addField("Longest write stall", "%.1f ms", longest.stallMillis());
  }

  void addMoves(DrainResult result) {
    DrainResult.Timing timing = result.timing();
    addField(
        "Moves",
        "%,d in %.2f s (%.1f/s), beside %d sweeps",
        timing.moveCount(),
        timing.lastSwitchSeconds(),
        timing.moveCount() / timing.lastSwitchSeconds(),
        timing.sweepCount());
    addField(
        "Bytes moved",
        "%s per replica (%s/s)",
        Sizes.format(timing.movedBytes()),
        Sizes.format(Math.round(timing.movedBytes() / timing.lastSwitchSeconds())));
    addCutover(result.cutover());
  }

  void addCutover(CutoverResult cutover) {
    if (cutover.probedMoveCount() == 0) {
      addField("Cutover delay", "not measured: no probe covered a whole cutover");
    } else {
      addField(
          "Cutover delay",
          "p50 %.1f ms, p99 %.1f ms, max %.1f ms over %,d probed moves",
          cutover.p50Millis(),
          cutover.p99Millis(),
          cutover.maxMillis(),
          cutover.probedMoveCount());
    }
  }

  void addDetails(DrainResult result) {
    CutoverResult cutover = result.cutover();
    cutover
        .maxMillisByGroup()
        .forEach(
            (group, delayMillis) -> addField("", "max %.1f ms in group %s", delayMillis, group));
    addField(
        "Slowest probe write",
        "%.1f ms at any stage of a move; %d moves seen throttled",
        cutover.slowestWriteMillis(),
        cutover.throttledMoveCount());
    double referenceMillis =
        result.reference().getSummary(OperationKind.OTHER_NAMESPACE_PUSH).p99Millis();
    if (referenceMillis > 0) {
      addField(
          "Other traffic",
          "p99 is %.2f times that without a drain",
          result.duringDrain().getSummary(OperationKind.OTHER_NAMESPACE_PUSH).p99Millis()
              / referenceMillis);
    }
    addField(
        "Pushes within 2 s",
        "%.3f%% at %,.0f pushes/s",
        result.duringDrain().getSummary(OperationKind.PUSH).computeOnTimePercent(),
        result.pushRate());
    addField(
        "Left on the source",
        "no copy; %s of logs and records on all its nodes",
        Sizes.format(result.sourceResidualBytes()));
    addField(
        "Reflinks",
        "%s",
        result.reflinksExcluded()
            ? "impossible on this file system"
            : "NOT EXCLUDED: the file system supports them; use --directory on one that does not");
  }

  void addCorrectness(Correctness correctness) {
    addField("Client errors", "%,d", correctness.clientErrorCount());
    correctness.clientErrorSamples().forEach(error -> errorLines.add("Client error: " + error));
    addField(
        "Writes lost",
        "%,d of %,d read back",
        correctness.readBack().lostWriteCount(),
        correctness.readBack().checkedWriteCount());
    correctness.readBack().errors().forEach(error -> errorLines.add("Read-back error: " + error));
    if (correctness.readBack().unreadWriteCount() > 0) {
      addField("Writes unread", "%,d", correctness.readBack().unreadWriteCount());
    }
  }

  @FormatMethod
  void addField(String label, @FormatString String format, Object... arguments) {
    addLine("%-20s %s", label, String.format(Locale.ROOT, format, arguments));
  }

  @FormatMethod
  void addLine(String format, Object... arguments) {
    lines.add(String.format(Locale.ROOT, format, arguments));
  }
}
