package dev.mover.bench;

import dev.mover.bench.drain.MovePhases;
import dev.mover.bench.drain.MovePhases.Quantiles;
import dev.mover.bench.fleet.Counter;
import dev.mover.bench.fleet.DrainLimit;
import dev.mover.bench.fleet.FleetResult;
import dev.mover.bench.fleet.MachineUsage;
import dev.mover.bench.fleet.TimeTable;
import dev.mover.runtime.text.Sizes;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** Formats where the time of a fleet run went. */
final class TimeTableReport {
  private static final double MIB = 1 << 20;
  private static final double GIB = 1 << 30;
  private static final int TOP_MACHINE_COUNT = 4;

  private final ReportBuilder report;
  private final FleetResult result;
  private final TimeTable table;

  TimeTableReport(ReportBuilder report, FleetResult result) {
    this.report = report;
    this.result = result;
    table = result.timeTable();
  }

  void addSections() {
    addPhases(table.moves());
    addSizeClasses(table.moves());
    addLastMoves("Last to switch", table.moves().lastSwitched());
    addLastMoves("Last to be deleted", table.moves().lastFinished());
    report.addLine(
        "%nMeans for each machine. Machines on one host share its BUSY, STOLEN and WAIT, the time with a waiting thread.");
    report.addLine(
        "%17s%-39s%-14s%-15s%s",
        "", "PROCESSORS", "LINK, MIB/S", "DISK, MIB/S", "DISK, OPERATIONS/S");
    report.addLine(
        "  %-14s %5s %4s %6s %5s %7s %6s %6s %6s %6s %6s %7s %6s %8s %7s %5s %5s",
        "ROLE",
        "CORES",
        "JIT",
        "OF",
        "BUSY",
        "STOLEN",
        "WAIT",
        "OUT",
        "IN",
        "READ",
        "WRITE",
        "READS",
        "WRITES",
        "DISCARDS",
        "FLUSHES",
        "BUSY",
        "WAIT");
    addPeriod("Before the drain", table.reference());
    addPeriod("Until 90% had switched", table.untilMostSwitched());
    addPeriod("Until the source was empty", table.remainder());
    report.addLine("");
    addTopMachines(
        "Most CPU time stolen",
        usage ->
            usage.getRate(Counter.HOST_STOLEN_MILLIS)
                / Math.max(1, usage.getRate(Counter.HOST_TOTAL_MILLIS)));
    addTopMachines(
        "Most processor WAIT", usage -> usage.getRate(Counter.HOST_CPU_PRESSURE_MILLIS) / 1000);
    addLimit();
    addCosts();
  }

  String formatHeadlineValues() {
    return String.format(
        Locale.ROOT,
        "limit_seconds=%.1f times_limit=%.2f stolen_percent=%.1f source_reads_per_byte=%.2f"
            + " destination_reads_per_byte=%.2f cpu_seconds_per_gib=%.1f cpu_ms_per_resource=%.1f",
        table.limit().findMaxSeconds(),
        computeTimesLimit(table.limit()),
        100
            * table.sumGrowth(TimeTable.ROLES, Counter.HOST_STOLEN_MILLIS)
            / Math.max(1, table.sumGrowth(TimeTable.ROLES, Counter.HOST_TOTAL_MILLIS)),
        computePerByte("source", Counter.DISK_READ_BYTES),
        computePerByte("destination", Counter.DISK_READ_BYTES),
        table.computeNetCpuMillis() / 1000 / (result.movedBytes() / GIB),
        table.computeNetCpuMillis() / result.movedCount());
  }

  private void addPhases(MovePhases moves) {
    report.addLine(
        "%-32s %7s %7s %7s %7s", "SECONDS SINCE THE REQUEST", "HALF", "90%", "ALL", "TAIL");
    addPhase("Moves started", moves.started());
    addPhase("Moves switched", moves.switched());
    moves.sizeClasses().stream()
        .filter(sizeClass -> sizeClass.moveCount() > 0)
        .forEach(sizeClass -> addPhase("  " + sizeClass.label(), sizeClass.switched()));
    addPhase("Old copies deleted", moves.finished());
    addPhase("Destinations: last switch", moves.lastSwitches());
    report.addField(
        "Members empty",
        "%s",
        table.emptySecondsByMember().entrySet().stream()
            .map(entry -> String.format(Locale.ROOT, "%s %.1f", entry.getKey(), entry.getValue()))
            .collect(Collectors.joining(", ")));
    report.addField(
        "Moves at once", "%.0f on average, until 90%% had switched", moves.meanConcurrency());
  }

  private void addPhase(String label, Quantiles times) {
    report.addLine(
        "%-32s %7.1f %7.1f %7.1f %7.1f",
        label, times.p50(), times.p90(), times.max(), times.max() - times.p90());
  }

  private void addSizeClasses(MovePhases moves) {
    for (MovePhases.SizeClass sizeClass : moves.sizeClasses()) {
      if (sizeClass.moveCount() > 0) {
        report.addField(
            "Moves " + sizeClass.label(),
            "%,d with %s; p50 / p99 from start to switch %.2f / %.2f s, then to deletion %.1f / %.1f s",
            sizeClass.moveCount(),
            Sizes.format(sizeClass.totalBytes()),
            sizeClass.copyDuration().p50(),
            sizeClass.copyDuration().p99(),
            sizeClass.deletionDelay().p50(),
            sizeClass.deletionDelay().p99());
      }
    }
  }

  private void addLastMoves(String label, List<MovePhases.Move> moves) {
    for (MovePhases.Move move : moves) {
      report.addField(
          move.equals(moves.getFirst()) ? label : "",
          "%s, %s to %s: queued for %.1f s, moved in %.1f s, %s",
          move.name(),
          Sizes.format(move.sizeBytes()),
          move.destination(),
          move.startedSeconds(),
          move.switchedSeconds() - move.startedSeconds(),
          move.finishedSeconds() < 0
              ? "not deleted"
              : String.format(
                  Locale.ROOT,
                  "deleted %.1f s later",
                  move.finishedSeconds() - move.switchedSeconds()));
    }
  }

  private void addPeriod(String title, TimeTable.Period period) {
    report.addLine("%s (%.1f s)", title, period.seconds());
    period.usageByRole().forEach(this::addUsage);
  }

  private void addUsage(String role, MachineUsage usage) {
    double totalMillis = Math.max(1, usage.getRate(Counter.HOST_TOTAL_MILLIS));
    report.addLine(
        "  %-14s %5.1f %4.1f %6.0f %4.0f%% %6.0f%% %5.0f%% %6.1f %6.1f %6.1f %6.1f %7.0f %6.0f %8.0f %7.0f %4.0f%% %4.0f%%",
        usage.machineCount() + " " + role,
        usage.getRate(Counter.CPU_MILLIS) / 1000,
        usage.getRate(Counter.COMPILER_MILLIS) / 1000,
        totalMillis / 1000,
        100 * usage.getRate(Counter.HOST_BUSY_MILLIS) / totalMillis,
        100 * usage.getRate(Counter.HOST_STOLEN_MILLIS) / totalMillis,
        usage.getRate(Counter.HOST_CPU_PRESSURE_MILLIS) / 10,
        usage.getRate(Counter.SENT_BYTES) / MIB,
        usage.getRate(Counter.RECEIVED_BYTES) / MIB,
        usage.getRate(Counter.DISK_READ_BYTES) / MIB,
        usage.getRate(Counter.DISK_WRITTEN_BYTES) / MIB,
        usage.getRate(Counter.DISK_READS),
        usage.getRate(Counter.DISK_WRITES),
        usage.getRate(Counter.DISK_DISCARDS),
        usage.getRate(Counter.DISK_FLUSHES),
        usage.getRate(Counter.DISK_BUSY_MILLIS) / 10,
        usage.getRate(Counter.HOST_IO_PRESSURE_MILLIS) / 10);
  }

  private void addTopMachines(String label, ToDoubleFunction<MachineUsage> getFraction) {
    report.addField(
        label,
        "%s",
        table.usageByMachine().entrySet().stream()
            .sorted(Map.Entry.comparingByValue(Comparator.comparingDouble(getFraction).reversed()))
            .limit(TOP_MACHINE_COUNT)
            .map(
                entry ->
                    String.format(
                        Locale.ROOT,
                        "%s %.0f%%",
                        entry.getKey(),
                        100 * getFraction.applyAsDouble(entry.getValue())))
            .collect(Collectors.joining(", ")));
  }

  private void addLimit() {
    DrainLimit limit = table.limit();
    report.addField(
        "Limit",
        "%.1f s, and the drain took %.2f times that; without the clients' share %.1f s and %.2f",
        limit.findMaxSeconds(),
        computeTimesLimit(limit),
        table.limitWithoutClients().findMaxSeconds(),
        computeTimesLimit(table.limitWithoutClients()));
    report.addField(
        "",
        "the bytes on the source's links %.1f s, from its disks %.1f s; %s",
        limit.linkSeconds(),
        limit.diskSeconds(),
        limit.operationSeconds() == 0
            ? "its disk operations have no known limit"
            : String.format(
                Locale.ROOT,
                "plus %d disk operations for each copy %.1f s",
                DrainLimit.OPERATIONS_PER_COPY,
                limit.operationSeconds()));
    report.addField("", "each capacity less half of its use before the drain");
  }

  private void addCosts() {
    long copyCount = result.members().stream().mapToLong(member -> member.host().copyCount()).sum();
    List<String> source = List.of("source");
    report.addField(
        "Disk bytes per byte",
        "the source read %.2f and wrote %.2f, the destinations %.2f and %.2f, with the clients'",
        computePerByte("source", Counter.DISK_READ_BYTES),
        computePerByte("source", Counter.DISK_WRITTEN_BYTES),
        computePerByte("destination", Counter.DISK_READ_BYTES),
        computePerByte("destination", Counter.DISK_WRITTEN_BYTES));
    report.addField(
        "Per copy and member",
        "%.1f reads, %.1f writes and %.1f discards on the source, with the clients'",
        table.sumGrowth(source, Counter.DISK_READS) / copyCount,
        table.sumGrowth(source, Counter.DISK_WRITES) / copyCount,
        table.sumGrowth(source, Counter.DISK_DISCARDS) / copyCount);
    report.addField(
        "CPU time",
        "%.0f s on all nodes, without JIT compilation and the use before the drain",
        table.computeNetCpuMillis() / 1000);
  }

  private double computeTimesLimit(DrainLimit limit) {
    return Objects.requireNonNullElse(result.emptySeconds(), Double.POSITIVE_INFINITY)
        / limit.findMaxSeconds();
  }

  private double computePerByte(String role, Counter counter) {
    return table.sumGrowth(List.of(role), counter) / result.movedBytes();
  }
}
