package dev.mover.protocol.plan;

import dev.mover.protocol.DrainFailure;
import dev.mover.protocol.DrainRecord;
import dev.mover.protocol.LiveDrain;
import dev.mover.protocol.LiveMove;
import dev.mover.protocol.MoveRecord;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.NamespaceStatus;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.directory.Drains;
import dev.mover.protocol.directory.Namespaces;
import dev.mover.protocol.plan.DrainStatus.Verdict;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The inputs of a {@link DrainStatus}, which is a pure function of them. Only a {@link
 * DrainEvidence.Scan} that finds nothing, or a finished removal, gives the verdict EMPTY.
 *
 * @param namespaces every namespace that is not removed
 * @param moves the HELD and DIVERGED moves out of the namespace, and the unfinished ones into it
 * @param retiredNames the namespaces that a drain is emptying, or has emptied
 */
public record DrainObservation(
    DrainRecord drain,
    List<NamespaceStatus> namespaces,
    boolean hasCoordinator,
    SweepPolicy policy,
    List<DrainFailure> failures,
    List<MoveRecord> moves,
    Collection<LiveMove> liveMoves,
    LiveDrain liveDrain,
    Set<String> retiredNames,
    DrainEvidence evidence,
    long nowMillis) {

  public DrainStatus computeStatus() {
    String name = drain.getNamespace();
    Optional<NamespaceRecord> source =
        namespaces.stream()
            .map(NamespaceStatus::getRecord)
            .filter(namespace -> namespace.getName().equals(name))
            .findAny();
    if (source.isEmpty()) {
      return createEmptyStatus(name + " is removed: empty, safe to switch off", null);
    }
    if (Namespaces.isVacated(source.get())
        && evidence instanceof DrainEvidence.Scan(NamespaceContents contents)
        && contents.findObstacle().isEmpty()) {
      return createEmptyStatus(
          name
              + " is empty, safe to switch off. Remove it while its nodes still run, which erases their logs"
              + describeUncheckedDisks(source.get()),
          "mover namespace remove " + name);
    }
    return describeRemainder(source.get());
  }

  private static String describeUncheckedDisks(NamespaceRecord source) {
    return source.getUncheckedNodesCount() == 0
        ? ""
        : ". The disks of its former members were not checked, and may hold data: "
            + source.getUncheckedNodesList().stream()
                .map(NodeAddress::getNodeId)
                .collect(Collectors.joining(", "));
  }

  private static DrainStatus createEmptyStatus(String summary, @Nullable String nextCommand) {
    return new DrainStatus(
        Verdict.EMPTY,
        /* safeToSwitchOff= */ true,
        /* staysInUse= */ false,
        summary,
        nextCommand,
        0,
        0L,
        0,
        0,
        0L,
        List.of());
  }

  private DrainStatus describeRemainder(NamespaceRecord source) {
    List<Blocker> blockers = DrainBlockers.listBlockers(this, source);
    long resourceCount = source.getResourceCount() + source.getInboundMoveCount();
    long divergedCount =
        moves.stream().filter(move -> move.getState() == MoveRecord.State.DIVERGED).count();
    long oldCopyCount = Math.max(0, source.getCopyCount() - resourceCount - divergedCount);
    List<String> parts = new ArrayList<>();
    addCount(parts, source.getResourceCount(), "resource", "resources");
    addCount(parts, source.getInboundMoveCount(), "arriving resource", "arriving resources");
    addCount(parts, oldCopyCount, "old copy", "old copies");
    addCount(parts, divergedCount, "diverged copy", "diverged copies");
    String contents =
        parts.isEmpty() ? "is not shown to be empty" : "holds " + String.join(", ", parts);
    Verdict verdict = decideVerdict(source, blockers);
    return new DrainStatus(
        verdict,
        /* safeToSwitchOff= */ false,
        staysInUse(source),
        "do not switch off: %s %s%s".formatted(source.getName(), contents, describeUse(source)),
        chooseCommand(source, blockers),
        resourceCount,
        findResourceBytes(resourceCount),
        oldCopyCount,
        divergedCount,
        findOldCopyBytes(oldCopyCount + divergedCount),
        blockers);
  }

  private Verdict decideVerdict(NamespaceRecord source, List<Blocker> blockers) {
    if (blockers.stream().anyMatch(blocker -> !blocker.kind().isTemporary())) {
      return Verdict.BLOCKED;
    }
    if (Drains.isUnfinished(drain)) {
      return Verdict.MOVING;
    }
    return staysInUse(source) ? Verdict.IN_USE : Verdict.RECLAIMING;
  }

  private boolean staysInUse(NamespaceRecord source) {
    boolean isEmptying =
        !drain.getPartial()
            && source.getState() == NamespaceRecord.State.CLOSED
            && (Drains.isUnfinished(drain) || drain.getState() == DrainRecord.State.FAILED);
    return !isEmptying && !Namespaces.isVacated(source);
  }

  private String describeUse(NamespaceRecord source) {
    if (!staysInUse(source)) {
      return "";
    }
    if (drain.getPartial()) {
      return "; the drain is partial, so the namespace stays in use";
    }
    return source.getState() == NamespaceRecord.State.OPEN
        ? "; it is open to placement"
        : "; no drain is moving its resources";
  }

  private @Nullable String chooseCommand(NamespaceRecord source, List<Blocker> blockers) {
    boolean needsNewDrain =
        drain.getState() == DrainRecord.State.CANCELLED
            && !drain.getPartial()
            && staysInUse(source);
    return blockers.stream()
        .filter(blocker -> !needsNewDrain || !blocker.kind().isTemporary())
        .map(Blocker::command)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(needsNewDrain ? "mover drain start " + source.getName() : null);
  }

  private @Nullable Long findResourceBytes(long resourceCount) {
    if (resourceCount == 0) {
      return 0L;
    }
    if (evidence instanceof DrainEvidence.Listing listing) {
      return listing.resourceBytes();
    }
    return drain.getPartial() || drain.getPlannedBytes() == 0 || !Drains.isUnfinished(drain)
        ? null
        : Math.max(0, drain.getPlannedBytes() - drain.getMovedBytes());
  }

  private @Nullable Long findOldCopyBytes(long copyCount) {
    if (copyCount == 0) {
      return 0L;
    }
    return evidence instanceof DrainEvidence.Listing listing ? listing.oldCopyBytes() : null;
  }

  private static void addCount(List<String> parts, long count, String singular, String plural) {
    if (count > 0) {
      parts.add(String.format(Locale.ROOT, "%,d %s", count, count == 1 ? singular : plural));
    }
  }
}
