package dev.mover.protocol.plan;

import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.ListCopiesResponse;
import dev.mover.protocol.ReconcileResponse;
import dev.mover.protocol.ReplicaReport;
import dev.mover.protocol.namespace.Copies;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Decides from a namespace's own log and disks whether it is as empty as the directory counts.
 *
 * <p>A drain must leave no current copy, and no replica that lacks a record; it ends although a
 * member is down. A removal needs every member to show that it holds nothing at all.
 */
public final class NamespaceContents {
  private static final Pattern REPLICA_PATH = Pattern.compile(".*/[0-9a-f]{32}-[0-9]+");
  private static final int MAX_EXAMPLE_COUNT = 3;

  private final boolean isRemoval;
  private final List<String> examples = new ArrayList<>();
  private final List<String> unreachableNodeIds = new ArrayList<>();
  private long itemCount;
  private boolean isUnlinking;

  private NamespaceContents(boolean isRemoval) {
    this.isRemoval = isRemoval;
  }

  public static NamespaceContents forDrain() {
    return new NamespaceContents(false);
  }

  public static NamespaceContents forRemoval() {
    return new NamespaceContents(true);
  }

  public void addRecords(ListCopiesResponse page) {
    for (CopyRecord copy : page.getRecordsList()) {
      if (isRemoval || Copies.isCurrent(copy)) {
        addItem("the %s copy %s".formatted(copy.getState(), Copies.formatId(copy.getId())));
      }
    }
  }

  public void addScan(ReconcileResponse scan) {
    for (ReplicaReport entry : scan.getUnexplainedList()) {
      if (isRemoval || REPLICA_PATH.matcher(entry.getPath()).matches()) {
        addItem(entry.getPath() + " on " + entry.getNodeId());
      }
    }
    if (isRemoval) {
      scan.getKeptReplicasList()
          .forEach(
              kept -> addItem(kept.getReport().getPath() + " on " + kept.getReport().getNodeId()));
      scan.getSavedList().forEach(entry -> addItem(entry.getPath() + " on " + entry.getNodeId()));
      isUnlinking = itemCount == 0 && scan.getDirectoryCount() > 0;
      if (isUnlinking) {
        addItem(scan.getDirectoryCount() + " replicas that are not unlinked yet");
      }
      unreachableNodeIds.addAll(scan.getUnreachableNodesList());
    }
  }

  /** Returns why the namespace does not count as empty. */
  public Optional<String> findObstacle() {
    if (itemCount > 0) {
      return Optional.of(
          "the namespace holds data that the directory does not list: %s%s; see `audit`"
              .formatted(
                  String.join(", ", examples),
                  itemCount > examples.size()
                      ? " and " + (itemCount - examples.size()) + " more"
                      : ""));
    }
    return unreachableNodeIds.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "the disks of %s cannot be checked; start or replace each"
                .formatted(String.join(", ", unreachableNodeIds)));
  }

  /** Returns {@link #findObstacle} with its remedy. */
  Optional<Blocker> findBlocker() {
    if (isUnlinking) {
      return Optional.of(Blocker.SWEEP_PENDING);
    }
    return findObstacle()
        .map(
            obstacle ->
                itemCount == 0
                    ? new Blocker(Blocker.Kind.NO_EVIDENCE, obstacle, null)
                    : new Blocker(
                        Blocker.Kind.UNEXPLAINED_DATA,
                        obstacle
                            + ". No sweep deletes it: review each path, then move it out of the data directory",
                        "mover audit"));
  }

  private void addItem(String description) {
    if (++itemCount <= MAX_EXAMPLE_COUNT) {
      examples.add(description);
    }
  }
}
