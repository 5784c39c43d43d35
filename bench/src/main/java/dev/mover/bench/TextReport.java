package dev.mover.bench;

import dev.mover.bench.drain.DrainResult;
import dev.mover.bench.drain.ShardDrainLoad;
import dev.mover.bench.drain.SoakBenchmark;
import dev.mover.bench.fleet.FleetResult;
import dev.mover.bench.load.OperationKind;
import dev.mover.bench.load.WindowResult;
import dev.mover.bench.monorepo.MonorepoBenchmark;
import dev.mover.bench.push.PushBenchmark;
import dev.mover.bench.resource.Correctness;
import dev.mover.runtime.text.Sizes;

/**
 * Formats results for a terminal: error samples, tables, then every headline value in the last
 * 1,500 characters. The main number is the last line.
 */
final class TextReport {
  private TextReport() {}

  static String formatDrain(DrainResult result) {
    ReportBuilder report = new ReportBuilder();
    report.addWindow("Without a drain", result.reference());
    report.addWindow("During the drain", result.duringDrain());
    report.addPushes("Push, no drain", result.reference());
    report.addPushes("Push, during drain", result.duringDrain());
    report.addMoves(result);
    report.addDetails(result);
    if (result.fault() != null) {
      report.addFault(result, result.fault());
    }
    report.addCorrectness(result.correctness());
    report.addField("Verdict", "%s", result.isValid() ? "VALID" : "INVALID");
    result.violations().forEach(violation -> report.addField("", "%s", violation));
    report.addField("Drain time", "%.2f s", result.timing().drainSeconds());
    return report.joinLines();
  }

  static String formatSoak(SoakBenchmark.Result result) {
    ReportBuilder report = new ReportBuilder();
    report.addLine(
        "%5s %-31s %-11s %-23s %-17s %s",
        "", "PUSH LATENCY, MS", "DRAINS", "PEAK RSS, MIB", "PEAK LOG, MIB", "PEAK COUNT");
    report.addLine(
        "END S    P50    P99  P99.9    MAX CPU MOV/S   KIB  STOR  GATE   DIR COORD  STOR   DIR PAYLD UNFLU TRASH   FDS");
    double endSeconds = 0;
    for (SoakBenchmark.Interval interval : result.intervals()) {
      endSeconds += interval.window().elapsedSeconds();
      report.addSoakInterval(endSeconds, interval);
    }
    SoakBenchmark.Totals totals = result.totals();
    report.addField(
        "Drains",
        "%d in %.0f s at %,.0f pushes/s: %,d moves, %s per replica",
        totals.drainCount(),
        totals.elapsedSeconds(),
        result.pushRate(),
        totals.moveCount(),
        Sizes.format(totals.movedBytes()));
    report.addField("Failed operations", "%,d", result.countFailedOperations());
    report.addCorrectness(result.correctness());
    return report.joinLines();
  }

  static String formatShardDrain(ShardDrainLoad.Result result) {
    ReportBuilder report = new ReportBuilder();
    report.addWindow("Without a drain", result.reference());
    report.addWindow("During the drain", result.duringDrain());
    report.addCutover(result.cutover());
    report.addCorrectness(result.correctness());
    return report.joinLines();
  }

  static String formatFleet(FleetResult result) {
    ReportBuilder report = new ReportBuilder();
    new FleetReport(report, result).addSections();
    return report.joinLines();
  }

  static String formatCorrectness(Correctness correctness) {
    ReportBuilder report = new ReportBuilder();
    report.addCorrectness(correctness);
    return report.joinLines();
  }

  static String formatDemo(DrainResult result) {
    ReportBuilder report = new ReportBuilder();
    WindowResult window = result.duringDrain();
    report.addField(
        "Drain time",
        "%.1f s until no copy remained on the disks of ns-1",
        result.timing().drainSeconds());
    report.addField(
        "Writes during drain",
        "%,d generated pushes, %,d by git push, %,d over NBD, %,d by probes",
        window.getSummary(OperationKind.PUSH).offeredCount(),
        window.getSummary(OperationKind.STOCK_GIT_PUSH).offeredCount(),
        window.getSummary(OperationKind.VOLUME_WRITE).offeredCount(),
        window.getSummary(OperationKind.PROBE_WRITE).offeredCount());
    report.addMoves(result);
    report.addCorrectness(result.correctness());
    return report.joinLines();
  }

  static String formatPush(PushBenchmark.Result result) {
    ReportBuilder report = new ReportBuilder();
    for (PushBenchmark.Step step : result.steps()) {
      report.addWindow(
          "%.0f pushes/s, %s"
              .formatted(step.pushRate(), step.isSustained() ? "sustained" : "not sustained"),
          step.window());
    }
    result
        .steps()
        .forEach(
            step -> report.addPushes("Push at %.0f/s".formatted(step.pushRate()), step.window()));
    report.addCorrectness(result.correctness());
    report.addField(
        "Sustained rate",
        "%.0f pushes/s with p99 <= %d ms",
        result.sustainedPushRate(),
        PushBenchmark.MAX_P99_MILLIS);
    return report.joinLines();
  }

  static String formatMonorepo(MonorepoBenchmark.Result result) {
    ReportBuilder report = new ReportBuilder();
    for (MonorepoBenchmark.RepositoryResult repository : result.repositories()) {
      report.addLine(
          "%s, %,d commits, %,d objects, %,d refs (imported in %.1f s)",
          Sizes.format(repository.moves().getFirst().sizeBytes()),
          repository.spec().commitCount(),
          repository.spec().countObjects(),
          repository.spec().refCount(),
          repository.importSeconds());
      report.addWindow("Without a move", repository.reference());
      repository.moves().forEach(report::addMeasuredMove);
    }
    report.addCorrectness(result.correctness());
    return report.joinLines();
  }
}
