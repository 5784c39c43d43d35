package dev.mover.gateway.api.divergence;

import dev.mover.protocol.MoveRecord;
import dev.mover.protocol.ReplicaReport;
import dev.mover.protocol.namespace.Copies;
import java.util.ArrayList;
import java.util.List;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/** The JSON form of the differences in a DIVERGED copy. */
record DiffView(
    String moveId,
    String name,
    String namespace,
    String fingerprint,
    String comparedWith,
    List<ReplicaView> replicas,
    List<RefView> refs,
    List<RangeView> ranges,
    List<ProblemView> problems) {
  /** Per replica. {@link ReplicaView#differenceCount} is complete. */
  private static final int MAX_LISTED_COUNT = 1000;

  private static final int MAX_EXAMPLE_COUNT = 5;

  record ReplicaView(
      String node, ReplicaReport.Condition condition, long differenceCount, String path) {}

  /** A null value means that the ref is absent. */
  record RefView(String node, String ref, @Nullable String actual, @Nullable String expected) {}

  record RangeView(String node, long offset, long length) {}

  record ProblemView(String node, String detail) {}

  /** Collects the findings of one replica after another. */
  static final class Builder {
    private final List<ReplicaView> replicas = new ArrayList<>();
    private final List<RefView> refs = new ArrayList<>();
    private final List<RangeView> ranges = new ArrayList<>();
    private final List<ProblemView> problems = new ArrayList<>();
    private final List<String> unsavableExamples = new ArrayList<>();
    private long differenceCount;

    void addRef(RefView ref) {
      addDifference(refs, ref);
      if (ref.actual() != null && !ObjectId.isId(ref.actual())) {
        addUnsavable(ref.node(), "%s is '%s'".formatted(ref.ref(), ref.actual()));
      }
    }

    void addRange(RangeView range) {
      addDifference(ranges, range);
    }

    void addProblem(ReplicaReport replica, String detail) {
      addDifference(problems, new ProblemView(replica.getNodeId(), detail));
      if (DivergedCopy.hasFiles(replica)) {
        addUnsavable(replica.getNodeId(), detail);
      }
    }

    /** Adds a modified replica that no member has any longer. */
    void addAbsentReplica(ReplicaReport mismatch) {
      String detail =
          "the modified replica at %s is no longer in the namespace (%s)"
              .formatted(
                  mismatch.getPath(),
                  mismatch.getDetail().isEmpty() ? "its digest differed" : mismatch.getDetail());
      problems.add(new ProblemView(mismatch.getNodeId(), detail));
      addUnsavable(mismatch.getNodeId(), detail);
    }

    /** Only the move's failure reason names the node of a replica that was kept after Reclaim. */
    void addAbsentKeptReplica(DivergedCopy copy) {
      String namespace = copy.move().getSource().getNamespace();
      String detail =
          "the modified replica copies/%s is no longer in the namespace (%s)"
              .formatted(Copies.formatId(copy.getId()), copy.move().getFailureReason());
      problems.add(new ProblemView(namespace, detail));
      addUnsavable(namespace, detail);
    }

    /** Returns the first few differences that {@link ReplicaRecovery#saveReplica} omits. */
    List<String> getUnsavableExamples() {
      return List.copyOf(unsavableExamples);
    }

    void finishReplica(ReplicaReport replica) {
      if (differenceCount == 0 && !replica.getDetail().isEmpty()) {
        addProblem(replica, replica.getDetail());
      }
      replicas.add(
          new ReplicaView(
              replica.getNodeId(), replica.getCondition(), differenceCount, replica.getPath()));
      differenceCount = 0;
    }

    DiffView build(DivergedCopy copy, String comparedWith) {
      MoveRecord move = copy.move();
      return new DiffView(
          move.getId(),
          move.getResourceName(),
          move.getSource().getNamespace(),
          copy.computeFingerprint(),
          comparedWith,
          replicas,
          refs,
          ranges,
          problems);
    }

    private void addUnsavable(String node, String detail) {
      if (unsavableExamples.size() < MAX_EXAMPLE_COUNT) {
        unsavableExamples.add("on " + node + ", " + detail);
      }
    }

    private <T> void addDifference(List<T> differences, T difference) {
      if (++differenceCount <= MAX_LISTED_COUNT) {
        differences.add(difference);
      }
    }
  }
}
