package dev.mover.protocol.plan;

import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.NamespaceStatus;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.SweptCopy;
import java.util.List;
import java.util.Map;

/** What was read about the copies in the namespace of a drain. */
public sealed interface DrainEvidence {
  /** A listing needs a majority, and a scan needs every member. */
  static boolean isReadable(NamespaceStatus status) {
    ClusterHealth health = new ClusterHealth(List.of(status));
    String name = status.getRecord().getName();
    return (status.getRecord().getCopyCount() == 0
            ? health.findMissingReport(name)
            : health.findOutage(name))
        .isEmpty();
  }

  /** Nothing is read while resources move, or while the namespace cannot answer. */
  record None() implements DrainEvidence {}

  record Failure(String message) implements DrainEvidence {}

  /**
   * The directory counts copies in the namespace.
   *
   * @param records the records of the namespace's log, without those of current copies
   * @param resources those that have a leftover copy in the namespace
   * @param keptCopies a sample of what the latest sweep kept
   */
  record Listing(
      Map<CopyId, CopyRecord> records,
      long resourceBytes,
      long oldCopyBytes,
      List<ResourceRecord> resources,
      List<SweptCopy> keptCopies)
      implements DrainEvidence {}

  /** The directory counts no copy, and the log and the disks were read after that. */
  record Scan(NamespaceContents contents) implements DrainEvidence {}
}
