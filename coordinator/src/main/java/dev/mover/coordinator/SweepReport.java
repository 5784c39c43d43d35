package dev.mover.coordinator;

import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.ReconcileResponse;
import dev.mover.protocol.ReplicaReport;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.RunSweepResponse;
import dev.mover.protocol.SweptCopy;
import dev.mover.protocol.plan.SweepProcedure;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Collects the result of one sweep. Thread-safe. */
final class SweepReport {
  private static final int MAX_LISTED_ENTRIES = 10_000;

  /** The result of a resource's latest procedure. */
  private record Outcome(List<SweptCopy> keptCopies, SweepProcedure.Revisit revisit) {}

  private final RunSweepResponse.Builder response = RunSweepResponse.newBuilder();
  private final Map<String, Outcome> outcomesByResourceId = new LinkedHashMap<>();
  private final Set<String> releasedResourceIds = new HashSet<>();
  private final List<SweptCopy> unlistedCopies = new ArrayList<>();

  /** Of what was added before the sweep began, only the deletions are still true. */
  synchronized void begin(boolean dryRun) {
    response.setDryRun(dryRun).setStartedAtMillis(System.currentTimeMillis());
    response.clearErrors().clearDirectoryCount().clearUnexplained().clearUnexplainedPathCount();
    response.clearSaved().clearSavedPathCount();
    outcomesByResourceId.clear();
    unlistedCopies.clear();
  }

  synchronized void addProcedure(SweepProcedure procedure) {
    for (SweptCopy copy : procedure.getReclaimedCopies()) {
      response.setReclaimedCopyCount(response.getReclaimedCopyCount() + 1);
      if (response.getReclaimedCopyCount() <= MAX_LISTED_ENTRIES) {
        response.addReclaimed(copy);
      }
    }
    outcomesByResourceId.put(
        procedure.getResourceId(), new Outcome(procedure.getKeptCopies(), procedure.getRevisit()));
    if (procedure.isNameReleased()) {
      releasedResourceIds.add(procedure.getResourceId());
    }
  }

  synchronized boolean hasProcedure(String resourceId) {
    return outcomesByResourceId.containsKey(resourceId);
  }

  /** Returns whether {@code resource} may have an eligible copy that no procedure has found. */
  synchronized boolean needsProcedure(ResourceRecord resource, long nowMillis) {
    Outcome outcome = outcomesByResourceId.get(resource.getId());
    return outcome == null || outcome.revisit().isDue(resource, nowMillis);
  }

  synchronized void addUnlistedCopy(SweptCopy copy) {
    unlistedCopies.add(copy);
  }

  synchronized void addReconciliation(String namespace, ReconcileResponse reconciliation) {
    response.setDirectoryCount(response.getDirectoryCount() + reconciliation.getDirectoryCount());
    List<ReplicaReport> paths = new ArrayList<>(reconciliation.getUnexplainedList());
    // A member with a restored disk may keep a replica of a copy that the directory no longer
    // lists.
    reconciliation.getKeptReplicasList().stream()
        .filter(replica -> !isListedAsKept(replica.getCopy()))
        .forEach(replica -> paths.add(replica.getReport()));
    for (ReplicaReport path : paths) {
      response.setUnexplainedPathCount(response.getUnexplainedPathCount() + 1);
      if (response.getUnexplainedPathCount() <= MAX_LISTED_ENTRIES) {
        response.addUnexplained(path);
      }
    }
    response.setSavedPathCount(response.getSavedPathCount() + reconciliation.getSavedCount());
    reconciliation.getSavedList().stream()
        .limit(MAX_LISTED_ENTRIES - response.getSavedCount())
        .forEach(response::addSaved);
    for (String nodeId : reconciliation.getUnreachableNodesList()) {
      addError(
          namespace, nodeId + " did not answer; it unlinks its deleted copies when it returns");
    }
  }

  synchronized void addError(String namespace, String message) {
    response.addErrors(namespace + ": " + message);
  }

  synchronized RunSweepResponse buildResponse() {
    List<SweptCopy> keptCopies = new ArrayList<>();
    outcomesByResourceId.values().forEach(outcome -> keptCopies.addAll(outcome.keptCopies()));
    keptCopies.addAll(unlistedCopies);
    if (keptCopies.size() > MAX_LISTED_ENTRIES) {
      // No dry run can reproduce a failed check, so the truncation omits those last.
      keptCopies.sort(Comparator.comparing(copy -> !copy.getFailedCheck()));
    }
    keptCopies.forEach(this::addKeptCopy);
    return response
        .setReleasedNameCount(releasedResourceIds.size())
        .setFinishedAtMillis(System.currentTimeMillis())
        .build();
  }

  private void addKeptCopy(SweptCopy copy) {
    response.setKeptCopyCount(response.getKeptCopyCount() + 1);
    if (copy.getState() == CopyState.DIVERGED) {
      response.setDivergedCount(response.getDivergedCount() + 1);
    }
    if (copy.getFailedCheck()) {
      response.setFailedCheckCount(response.getFailedCheckCount() + 1);
    }
    if (response.getKeptCopyCount() <= MAX_LISTED_ENTRIES) {
      response.addKept(copy);
    }
  }

  private boolean isListedAsKept(CopyId id) {
    Outcome outcome = outcomesByResourceId.get(id.getResourceId());
    return outcome != null
        && outcome.keptCopies().stream().anyMatch(copy -> copy.getCopy().equals(id));
  }
}
