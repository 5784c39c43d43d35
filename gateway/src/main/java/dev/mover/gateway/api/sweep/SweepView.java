package dev.mover.gateway.api.sweep;

import dev.mover.protocol.CopyState;
import dev.mover.protocol.ReplicaReport;
import dev.mover.protocol.RunSweepResponse;
import dev.mover.protocol.SweptCopy;
import java.util.List;

/** The JSON form of a sweep's report. */
record SweepView(
    boolean dryRun,
    long startedAtMillis,
    long finishedAtMillis,
    long reclaimedCount,
    long keptCount,
    long divergedCount,
    long releasedNameCount,
    long unexplainedCount,
    long savedCount,
    long directoryCount,
    List<SweptCopyView> reclaimed,
    List<SweptCopyView> kept,
    List<UnexplainedPathView> unexplained,
    List<UnexplainedPathView> saved,
    List<String> errors) {

  record SweptCopyView(
      String name,
      String resourceId,
      String namespace,
      long epoch,
      CopyState state,
      String reason) {
    static SweptCopyView from(SweptCopy copy) {
      return new SweptCopyView(
          copy.getName(),
          copy.getCopy().getResourceId(),
          copy.getNamespace(),
          copy.getCopy().getEpoch(),
          copy.getState(),
          copy.getReason());
    }
  }

  record UnexplainedPathView(String node, String path, String detail) {
    static UnexplainedPathView from(ReplicaReport report) {
      return new UnexplainedPathView(report.getNodeId(), report.getPath(), report.getDetail());
    }
  }

  static SweepView from(RunSweepResponse sweep) {
    return new SweepView(
        sweep.getDryRun(),
        sweep.getStartedAtMillis(),
        sweep.getFinishedAtMillis(),
        sweep.getReclaimedCopyCount(),
        sweep.getKeptCopyCount(),
        sweep.getDivergedCount(),
        sweep.getReleasedNameCount(),
        sweep.getUnexplainedPathCount(),
        sweep.getSavedPathCount(),
        sweep.getDirectoryCount(),
        sweep.getReclaimedList().stream().map(SweptCopyView::from).toList(),
        sweep.getKeptList().stream().map(SweptCopyView::from).toList(),
        sweep.getUnexplainedList().stream().map(UnexplainedPathView::from).toList(),
        sweep.getSavedList().stream().map(UnexplainedPathView::from).toList(),
        List.copyOf(sweep.getErrorsList()));
  }
}
