package dev.mover.coordinator;

import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.ReconcileResponse;
import dev.mover.protocol.ReplicaReport;
import dev.mover.protocol.RunSweepResponse;
import dev.mover.protocol.SweptCopy;
import dev.mover.protocol.plan.SweepProcedure;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Collects the result of one sweep. Thread-safe. */
final class SweepReport {
  private static final int MAX_LISTED_ENTRIES = 10_000;

  private final RunSweepResponse.Builder response = RunSweepResponse.newBuilder();
  private final Set<CopyId> keptCopyIds = new HashSet<>();

  SweepReport(boolean dryRun) {
    response.setDryRun(dryRun).setStartedAtMillis(System.currentTimeMillis());
  }

  synchronized void addProcedure(SweepProcedure procedure) {
    for (SweptCopy copy : procedure.getReclaimedCopies()) {
      response.setReclaimedCopyCount(response.getReclaimedCopyCount() + 1);
      if (response.getReclaimedCopyCount() <= MAX_LISTED_ENTRIES) {
        response.addReclaimed(copy);
      }
    }
    procedure.getKeptCopies().forEach(this::addKeptCopy);
    if (procedure.isNameReleased()) {
      response.setReleasedNameCount(response.getReleasedNameCount() + 1);
    }
  }

  synchronized void addKeptCopy(SweptCopy copy) {
    response.setKeptCopyCount(response.getKeptCopyCount() + 1);
    if (copy.getState() == CopyState.DIVERGED || copy.getState() == CopyState.DELETED) {
      keptCopyIds.add(copy.getCopy());
    }
    if (copy.getState() == CopyState.DIVERGED) {
      response.setDivergedCount(response.getDivergedCount() + 1);
    }
    if (response.getKeptCopyCount() <= MAX_LISTED_ENTRIES) {
      response.addKept(copy);
    }
  }

  synchronized void addReconciliation(String namespace, ReconcileResponse reconciliation) {
    response.setDirectoryCount(response.getDirectoryCount() + reconciliation.getDirectoryCount());
    List<ReplicaReport> paths = new ArrayList<>(reconciliation.getUnexplainedList());
    // A member with a restored disk may keep a replica of a copy that the directory no longer
    // lists.
    reconciliation.getKeptReplicasList().stream()
        .filter(replica -> !keptCopyIds.contains(replica.getCopy()))
        .forEach(replica -> paths.add(replica.getReport()));
    for (ReplicaReport path : paths) {
      response.setUnexplainedPathCount(response.getUnexplainedPathCount() + 1);
      if (response.getUnexplainedPathCount() <= MAX_LISTED_ENTRIES) {
        response.addUnexplained(path);
      }
    }
    for (String nodeId : reconciliation.getUnreachableNodesList()) {
      addError(
          namespace, nodeId + " did not answer; it unlinks its deleted copies when it returns");
    }
  }

  synchronized void addError(String namespace, String message) {
    response.addErrors(namespace + ": " + message);
  }

  synchronized RunSweepResponse buildResponse() {
    return response.setFinishedAtMillis(System.currentTimeMillis()).build();
  }
}
