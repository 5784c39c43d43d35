package dev.mover.coordinator;

import com.google.common.base.Stopwatch;
import com.google.protobuf.ByteString;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DirectoryQuery;
import dev.mover.protocol.RunSweepRequest;
import dev.mover.protocol.RunSweepResponse;
import dev.mover.protocol.SweepRecord;
import dev.mover.protocol.SweptCopy;
import dev.mover.protocol.plan.Reply;
import dev.mover.protocol.plan.Step;
import dev.mover.protocol.plan.SweepPolicy;
import dev.mover.runtime.RandomIds;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs sweeps on demand and on schedule, and records each in the directory. Thread-safe. */
final class SweepService {
  private static final Logger LOG = LoggerFactory.getLogger(SweepService.class);
  private static final String OWNERSHIP_KEY = "sweep";

  /** The directory retains 200 reports. */
  private static final int MAX_KEPT_SAMPLE_BYTES = 16 << 10;

  private final String nodeId;
  private final ClusterAccess cluster;
  private final SweepPolicy policy;
  private final Duration interval;
  private final CoalescingCall<RunSweepResponse> sweeps;
  private final CoalescingCall<RunSweepResponse> dryRuns;
  private final SweepQueue sweepQueue;
  private final AtomicBoolean isScheduledSweepRunning = new AtomicBoolean();
  private final Stopwatch sinceScheduledSweep = Stopwatch.createStarted();
  private volatile boolean hasScheduledSweepFailed;

  SweepService(
      String nodeId,
      ClusterAccess cluster,
      SweepPolicy policy,
      SweepQueue sweepQueue,
      Duration interval) {
    this.sweepQueue = sweepQueue;
    this.nodeId = nodeId;
    this.cluster = cluster;
    this.policy = policy;
    this.interval = interval;
    this.sweeps = new CoalescingCall<>(this::sweepAndRecord);
    this.dryRuns = new CoalescingCall<>(this::runDryRun);
  }

  RunSweepResponse runSweep(RunSweepRequest request) throws IOException {
    if (request.getDryRun()) {
      return dryRuns.runTask();
    }
    sweepQueue.requestRescan();
    return sweeps.runTask();
  }

  /**
   * One thread calls this. The directory's history keeps restarts from postponing the sweep. A
   * sweep that still waits for one namespace takes over the next one's work in the others.
   */
  void sweepIfDue() throws IOException {
    if (isOwner()
        && (sinceScheduledSweep.elapsed().compareTo(interval) >= 0
            || (!isScheduledSweepRunning.get()
                && (hasScheduledSweepFailed || isHistoryOverdue())))) {
      hasScheduledSweepFailed = false;
      sinceScheduledSweep.reset().start();
      sweepQueue.requestRescan();
      if (!isScheduledSweepRunning.getAndSet(true)) {
        Thread.startVirtualThread(this::runScheduledSweep);
      }
    }
  }

  private void runScheduledSweep() {
    try {
      var _ = sweeps.runTask();
    } catch (IOException e) {
      LOG.warn("The scheduled sweep failed: {}", e.getMessage());
      hasScheduledSweepFailed = true;
    } finally {
      isScheduledSweepRunning.set(false);
    }
  }

  /** Runs far more often than the sweep, since a reservation blocks its name and a drain. */
  void sweepReservations() throws IOException {
    if (isOwner()) {
      new Sweep(cluster, policy, new SweepQueue(), /* dryRun= */ false).sweepReservations();
    }
  }

  private boolean isOwner() {
    return cluster.getOwnership(nodeId).ownsKey(OWNERSHIP_KEY);
  }

  private boolean isHistoryOverdue() throws IOException {
    long thresholdMillis = System.currentTimeMillis() - interval.toMillis();
    return findLatestSweep().stream()
        .anyMatch(sweep -> sweep.getFinishedAtMillis() <= thresholdMillis);
  }

  private Optional<SweepRecord> findLatestSweep() throws IOException {
    DirectoryQuery latest =
        DirectoryQuery.newBuilder().setTable(DirectoryQuery.Table.SWEEPS).setLimit(1).build();
    return cluster.directory().query(latest).getSweepsList().stream().findFirst();
  }

  /**
   * A dry run reads no files, so the latest sweep's failed checks overrule it. If that sweep's
   * record omits some, any copy may be one of them.
   */
  private RunSweepResponse runDryRun() throws IOException {
    RunSweepResponse dryRun =
        new Sweep(cluster, policy, new SweepQueue(), /* dryRun= */ true).sweepCluster();
    Map<CopyId, String> failedChecks = new HashMap<>();
    ByteString report = findLatestSweep().map(SweepRecord::getReport).orElse(ByteString.EMPTY);
    RunSweepResponse latestSweep = RunSweepResponse.parseFrom(report);
    List<SweptCopy> recordedFailures =
        latestSweep.getKeptList().stream().filter(SweptCopy::getFailedCheck).toList();
    recordedFailures.forEach(
        copy -> failedChecks.put(copy.getCopy(), "the last sweep kept it: " + copy.getReason()));
    long omittedCount = latestSweep.getFailedCheckCount() - recordedFailures.size();
    String defaultReason =
        omittedCount > 0
            ? "the last sweep may have kept it: its record omits %d copies that failed a check; `mover sweep run` lists them"
                .formatted(omittedCount)
            : null;
    RunSweepResponse.Builder result = dryRun.toBuilder().clearReclaimed();
    for (SweptCopy copy : dryRun.getReclaimedList()) {
      String reason = failedChecks.getOrDefault(copy.getCopy(), defaultReason);
      if (reason == null) {
        result.addReclaimed(copy);
      } else {
        result
            .addKept(copy.toBuilder().setReason(reason))
            .setKeptCopyCount(result.getKeptCopyCount() + 1)
            .setReclaimedCopyCount(result.getReclaimedCopyCount() - 1);
      }
    }
    return result.build();
  }

  /** Prefers the copies whose reason no dry run can reproduce. */
  private static List<SweptCopy> sampleKeptCopies(RunSweepResponse response) {
    List<SweptCopy> copies = new ArrayList<>(response.getKeptList());
    copies.sort(Comparator.comparing(copy -> !copy.getFailedCheck()));
    int sizeBytes = 0;
    for (int index = 0; index < copies.size(); index++) {
      sizeBytes += copies.get(index).getSerializedSize();
      if (sizeBytes > MAX_KEPT_SAMPLE_BYTES) {
        return copies.subList(0, index);
      }
    }
    return copies;
  }

  private RunSweepResponse sweepAndRecord() throws IOException {
    RunSweepResponse response =
        new Sweep(cluster, policy, sweepQueue, /* dryRun= */ false).sweepCluster();
    RunSweepResponse summary =
        response.toBuilder()
            .clearReclaimed()
            .clearKept()
            .addAllKept(sampleKeptCopies(response))
            .clearUnexplained()
            .clearSaved()
            .build();
    SweepRecord.Builder record =
        SweepRecord.newBuilder()
            .setId(RandomIds.generateId())
            .setStartedAtMillis(response.getStartedAtMillis())
            .setFinishedAtMillis(response.getFinishedAtMillis())
            .setReport(summary.toByteString());
    Step step =
        new Step.UpdateDirectory(DirectoryCommand.newBuilder().setRecordSweep(record).build());
    if (cluster.executor().executeStep(step) instanceof Reply.Failure(String message)) {
      LOG.warn("The sweep is missing from the history: {}", message);
    }
    LOG.info(
        "Sweep reclaimed {} copies, kept {} ({} diverged) and found {} unexplained paths; errors: {}",
        response.getReclaimedCopyCount(),
        response.getKeptCopyCount(),
        response.getDivergedCount(),
        response.getUnexplainedPathCount(),
        response.getErrorsList());
    return response;
  }
}
