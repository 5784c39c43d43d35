package dev.mover.git.store;

import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import dev.mover.git.proto.PushOutcome;
import dev.mover.git.refs.RefNames;
import dev.mover.git.refs.RefState;
import dev.mover.git.refs.RefTable;
import dev.mover.git.refs.RefUpdate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/** Decides the ref updates of one push against the current refs. It modifies nothing. */
final class RefTransaction {
  private static final int MAX_REF_COUNT = 1_000_000;

  /** Outcomes are kept for replays. A push that needs more ranges is rejected as a whole. */
  private static final int MAX_OUTCOME_RANGE_COUNT = 1000;

  private static final ImmutableList<String> CONVENTIONAL_BRANCHES =
      ImmutableList.of(RefNames.DEFAULT_BRANCH, "refs/heads/master");

  private final RefState initial;
  private final List<RefUpdate> updates;
  private final @Nullable String[] reasons;
  private final BitSet applied = new BitSet();

  /** The refs that the current phase has created, which {@link #refs} does not have yet. */
  private final NavigableSet<String> createdNames = new TreeSet<>();

  private RefTable refs;

  /** {@code rejections} has the indexes of the updates that are already rejected, by reason. */
  RefTransaction(RefState initial, List<RefUpdate> updates, Map<String, BitSet> rejections) {
    this.initial = initial;
    this.updates = updates;
    this.refs = initial.refs();
    this.reasons = new String[updates.size()];
    rejections.forEach(
        (reason, indexes) -> indexes.stream().forEach(index -> reasons[index] = reason));
  }

  /** Deletions go first, so one push can replace a ref with a directory of refs or the reverse. */
  RefState execute(boolean atomic) {
    applyUpdates(RefUpdate::isDeletion);
    applyUpdates(update -> !update.isDeletion());
    if (refs.getRefCount() > MAX_REF_COUNT) {
      return rejectAll("repository would have more than " + MAX_REF_COUNT + " refs");
    }
    int rangeCount = countRejectedRanges();
    if (rangeCount > MAX_OUTCOME_RANGE_COUNT) {
      String firstReason = Arrays.stream(reasons).filter(Objects::nonNull).findFirst().orElse("");
      return rejectAll("too many refs were rejected, the first with: " + firstReason);
    }
    if (atomic && rangeCount > 0) {
      Arrays.setAll(
          reasons, index -> Objects.requireNonNullElse(reasons[index], "atomic push failure"));
      applied.clear();
      return initial;
    }
    return chooseHead(initial.withRefs(refs));
  }

  /** Returns the updates that were rejected or change nothing. */
  BitSet getSkippedUpdates() {
    BitSet skipped = (BitSet) applied.clone();
    skipped.flip(0, updates.size());
    return skipped;
  }

  ByteString encodeOutcome() {
    Map<String, PushOutcome.Rejection.Builder> byReason = new LinkedHashMap<>();
    for (int start = 0, end; start < reasons.length; start = end) {
      end = findRangeEnd(start);
      String reason = reasons[start];
      if (reason != null) {
        byReason
            .computeIfAbsent(reason, _ -> PushOutcome.Rejection.newBuilder().setReason(reason))
            .addCommandRanges(start)
            .addCommandRanges(end - start);
      }
    }
    PushOutcome.Builder outcome = PushOutcome.newBuilder();
    byReason.values().forEach(outcome::addRejections);
    return outcome.build().toByteString();
  }

  /** Each name occurs once, so the table is updated once, at the end. */
  private void applyUpdates(Predicate<RefUpdate> selected) {
    List<RefUpdate> accepted = new ArrayList<>();
    for (int index = 0; index < updates.size(); index++) {
      RefUpdate update = updates.get(index);
      if (reasons[index] != null || !selected.test(update)) {
        continue;
      }
      ObjectId currentId = refs.getValue(update.name());
      if (currentId.equals(update.newId())) {
        continue;
      }
      reasons[index] = findConflict(update, currentId);
      if (reasons[index] == null) {
        accepted.add(update);
        applied.set(index);
        if (update.isCreation()) {
          createdNames.add(update.name());
        }
      }
    }
    refs = refs.withUpdates(accepted);
  }

  private boolean hasPathConflict(String name) {
    for (int slash = name.indexOf('/'); slash >= 0; slash = name.indexOf('/', slash + 1)) {
      if (createdNames.contains(name.substring(0, slash))) {
        return true;
      }
    }
    String successor = createdNames.ceiling(name + '/');
    return (successor != null && successor.startsWith(name + '/')) || refs.hasPathConflict(name);
  }

  private @Nullable String findConflict(RefUpdate update, ObjectId currentId) {
    if (!currentId.equals(update.oldId())) {
      return "failed to update ref: another push changed it; fetch first";
    }
    if (update.isCreation() && hasPathConflict(update.name())) {
      return "failed to update ref: its name is a directory of an existing ref, or the reverse";
    }
    if (update.isDeletion()
        && update.name().equals(initial.headTarget())
        && (initial.headExplicit() || CONVENTIONAL_BRANCHES.contains(update.name()))) {
      return "deletion of the current branch prohibited; change HEAD first";
    }
    return null;
  }

  /** Points an unborn HEAD that was never set at a branch that this push creates. */
  private RefState chooseHead(RefState state) {
    if (state.headExplicit() || refs.findRef(state.headTarget()) != null) {
      return state;
    }
    List<String> createdBranches =
        applied.stream()
            .mapToObj(updates::get)
            .filter(update -> update.isCreation() && RefNames.isBranch(update.name()))
            .map(RefUpdate::name)
            .toList();
    String target =
        Stream.concat(CONVENTIONAL_BRANCHES.stream(), createdBranches.stream())
            .filter(name -> refs.findRef(name) != null)
            .findFirst()
            .orElse(RefNames.DEFAULT_BRANCH);
    return state.withHead(target, false);
  }

  private RefState rejectAll(String reason) {
    Arrays.fill(reasons, reason);
    applied.clear();
    return initial;
  }

  private int countRejectedRanges() {
    int rangeCount = 0;
    for (int start = 0; start < reasons.length; start = findRangeEnd(start)) {
      rangeCount += reasons[start] == null ? 0 : 1;
    }
    return rangeCount;
  }

  private int findRangeEnd(int start) {
    int end = start + 1;
    while (end < reasons.length && Objects.equals(reasons[end], reasons[start])) {
      end++;
    }
    return end;
  }
}
