package dev.mover.bench;

import dev.mover.bench.fleet.FaultImpact;
import dev.mover.bench.fleet.FleetResult;
import dev.mover.bench.load.OperationKind;
import dev.mover.runtime.text.Sizes;
import java.util.Locale;

/** Formats a fleet run. The last two lines have every headline value as {@code key=value}. */
record FleetReport(ReportBuilder report, FleetResult result) {
  private static final double MIB = 1 << 20;

  void addSections() {
    report.addWindow("Without a drain", result.reference());
    report.addWindow("During the drain", result.duringDrain());
    TimeTableReport timeTable = new TimeTableReport(report, result);
    timeTable.addSections();
    addMembers();
    addRates();
    addFaults();
    report.addCutover(result.cutover());
    report.addCorrectness(result.correctness());
    report.addField("Verdict", "%s", result.valid() ? "VALID" : "INVALID");
    result.violations().forEach(violation -> report.addField("", "%s", violation));
    report.addLine(
        "DETAIL %s source_push_p99_ms=%s source_read_p99_ms=%s other_push_p99_ms=%s",
        timeTable.formatHeadlineValues(),
        formatP99(OperationKind.SOURCE_PUSH),
        formatP99(OperationKind.SOURCE_READ),
        formatP99(OperationKind.OTHER_NAMESPACE_PUSH));
    addSummaryLine();
  }

  private void addMembers() {
    report.addLine(
        "SOURCE MEMBER   UPLINK MIB/S  DISK MIB/S  SENT MIB/S  CORES BEFORE  DURING   LOAD");
    for (FleetResult.Member member : result.members()) {
      FleetResult.MemberHost host = member.host();
      report.addLine(
          "%-15s %12.1f %11.0f %11.1f %13.2f %7.2f %6.1f%s",
          host.host(),
          host.uplinkBytesPerSecond() / MIB,
          host.diskBytesPerSecond() / MIB,
          member.sentBytesPerSecond() / MIB,
          member.referenceCores(),
          member.drainCores(),
          host.loadAverage(),
          host.supportsReflinks() ? "  reflinks NOT EXCLUDED" : "");
    }
  }

  private void addRates() {
    report.addField(
        "Moved",
        "%,d resources, %s of files (the drain counted %s); last switch after %.1f s",
        result.movedCount(),
        Sizes.format(result.movedBytes()),
        Sizes.format(result.reportedBytes()),
        result.lastSwitchSeconds());
    report.addField(
        "Rate",
        "%.1f MiB/s, %.1f%% of the roofline of %.1f MiB/s",
        result.movedBytesPerSecond() / MIB,
        result.rooflinePercent(),
        result.rooflineBytesPerSecond() / MIB);
    report.addField(
        "Sent per byte moved",
        "%.2f; %.2f without the rate before the drain",
        result.sentBytesPerMovedByte(),
        result.netSentBytesPerMovedByte());
    result
        .peerSeconds()
        .forEach(
            (peer, seconds) ->
                report.addField(
                    peer,
                    "%.1f s, %.1f%% of the roofline; the drain has %.2f times its rate",
                    seconds,
                    100 * result.movedBytes() / seconds / result.rooflineBytesPerSecond(),
                    result.movedBytesPerSecond() * seconds / result.movedBytes()));
  }

  private void addFaults() {
    for (FaultImpact impact : result.faults()) {
      report.addField(
          "Fault",
          "%s of %s (%s) at %.1f s: slowest write %.0f ms; backlog for %.1f s after its end",
          impact.fault().kind(),
          impact.fault().target(),
          impact.fault().host(),
          impact.offsetSeconds(),
          impact.stallMillis(),
          impact.backlogSeconds());
    }
  }

  private void addSummaryLine() {
    report.addLine(
        "RESULT valid=%s roofline_percent=%.1f sent_per_byte=%.2f push_p99_ms=%s volume_p99_ms=%s"
            + " cutover_p99_ms=%.0f source_cores=%.1f last_switch_seconds=%.1f empty_seconds=%s",
        result.valid(),
        result.rooflinePercent(),
        result.sentBytesPerMovedByte(),
        formatP99(OperationKind.PUSH),
        formatP99(OperationKind.VOLUME_WRITE),
        result.cutover().p99Millis(),
        result.members().stream().mapToDouble(FleetResult.Member::drainCores).sum(),
        result.lastSwitchSeconds(),
        result.emptySeconds() == null
            ? "never"
            : String.format(Locale.ROOT, "%.1f", result.emptySeconds()));
  }

  private String formatP99(OperationKind kind) {
    return String.format(
        Locale.ROOT,
        "%.0f/%.0f",
        result.reference().getSummary(kind).p99Millis(),
        result.duringDrain().getSummary(kind).p99Millis());
  }
}
