package dev.mover.git.store;

import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMap;
import dev.mover.git.pack.ObjectReader;
import dev.mover.git.pack.receive.ObjectRules;
import dev.mover.git.pack.receive.PackReceiver;
import dev.mover.git.pack.receive.ReceivedPack;
import dev.mover.git.proto.Author;
import dev.mover.git.refs.RefUpdate;
import dev.mover.git.refs.RepositoryPolicy;
import dev.mover.git.wire.PacketLines;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/**
 * Checks one push against one policy. The result does not depend on the refs: an update applies
 * only if its ref has the old value that was checked here. One violation refuses the whole push,
 * because its pack is stored whole or not at all.
 */
final class PolicyCheck {
  static final String READ_ONLY_REASON = "the repository is read-only";

  private final RepositoryPolicy policy;
  private final Author author;
  private final RefUpdateSpool updates;
  private final Map<String, BitSet> rejections = new HashMap<>();
  private @Nullable String refusal;
  private String warning = "";
  private boolean movesProtectedRef;

  PolicyCheck(RepositoryPolicy policy, Author author, RefUpdateSpool updates) {
    this.policy = author.getSkipsPolicy() ? RepositoryPolicy.EMPTY : policy;
    this.author = author;
    this.updates = updates;
  }

  ObjectRules createObjectRules(boolean isImport) {
    return author.getSkipsPolicy()
        ? ObjectRules.NONE
        : new ObjectRules(
            policy.getMaxBlobBytes(),
            message -> {
              // An administrator's import carries history that another server has accepted.
              if (!isImport || !author.getIsAdmin()) {
                throw new ObjectRules.ViolationException(message);
              }
              warning = message;
            });
  }

  /** Returns a finding that does not refuse the push, or an empty string. */
  String getWarning() {
    return warning;
  }

  /** Runs the checks that need no object. */
  void checkCommands() throws IOException {
    if (policy.isReadOnly()) {
      refusePush(READ_ONLY_REASON);
    } else if (!policy.getHiddenRefs().isEmpty() || !policy.getProtectedRefs().isEmpty()) {
      updates.visitUpdates(this::checkCommand);
    }
  }

  /** Checks that each protected ref moves forward. */
  void checkAncestry(PackReceiver receiver, ReceivedPack pack, ObjectReader repository)
      throws IOException {
    if (!movesProtectedRef) {
      return;
    }
    try (AncestryCheck ancestry = new AncestryCheck(repository, pack)) {
      updates.visitUpdates(
          (index, update) -> {
            // One long search is enough to refuse the push.
            if (!isRefused()
                && isProtectedMove(update)
                && !(isCommit(receiver, update.oldId())
                    && isCommit(receiver, update.newId())
                    && ancestry.isAncestor(update.oldId(), update.newId()))) {
              refuseUpdate(
                  index, update, "the ref is protected, so it accepts only a fast-forward");
            }
          });
    }
  }

  void refusePush(String reason) {
    refusal = reason;
  }

  boolean isRefused() {
    return refusal != null;
  }

  /** Returns the indexes of all updates by the reason of their rejection. Requires a refusal. */
  Map<String, BitSet> listRejections() {
    BitSet others = new BitSet();
    others.set(0, updates.getSize().updateCount());
    rejections.values().forEach(others::andNot);
    return ImmutableMap.<String, BitSet>builder()
        .putAll(rejections)
        .put(Objects.requireNonNull(refusal), others)
        .buildOrThrow();
  }

  private void checkCommand(int index, RefUpdate update) {
    if (!author.getIsAdmin() && policy.getHiddenRefs().matchesSubtree(update.name())) {
      refuseUpdate(index, update, "the ref is hidden, so only an admin token can write it");
    } else if (update.isDeletion() && policy.getProtectedRefs().matches(update.name())) {
      refuseUpdate(index, update, "the ref is protected, so it cannot be deleted");
    } else if (isProtectedMove(update)) {
      movesProtectedRef = true;
      if (update.name().startsWith(Constants.R_TAGS)) {
        refuseUpdate(index, update, "the tag is protected, so it cannot be moved");
      }
    }
  }

  private boolean isProtectedMove(RefUpdate update) {
    return !update.isCreation()
        && !update.oldId().equals(update.newId())
        && policy.getProtectedRefs().matches(update.name());
  }

  private static boolean isCommit(PackReceiver receiver, ObjectId id) throws IOException {
    return receiver.findType(id).equals(OptionalInt.of(OBJ_COMMIT));
  }

  private void refuseUpdate(int index, RefUpdate update, String reason) {
    rejections.computeIfAbsent(reason, _ -> new BitSet()).set(index);
    if (refusal == null) {
      String name = Ascii.truncate(PacketLines.decodeText(update.name()), 200, "...");
      refusal = "the whole push is refused because of " + name + ": " + reason;
    }
  }
}
