package dev.mover.cli.importer;

import static dev.mover.git.wire.ImportRequest.CHECKPOINT_PREFIX;

import dev.mover.protocol.plan.ImportPlanner;
import dev.mover.protocol.plan.ImportPlanner.Update;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.revwalk.RevCommit;
import org.eclipse.jgit.revwalk.RevSort;
import org.eclipse.jgit.revwalk.RevWalk;
import org.eclipse.jgit.transport.ReceiveCommand;

/**
 * Sends ref updates and their objects. Each step can be repeated after an interruption:
 *
 * <ol>
 *   <li>For the first import of a large source, push the history in stages, oldest first, each to a
 *       checkpoint ref. An interruption leaves only checkpoint refs, whose objects are not sent
 *       again. If a push exceeds a limit, the stages are made smaller.
 *   <li>Update every ref and HEAD, and delete the checkpoints, in one atomic write. It names the
 *       old values, so a concurrent change of one makes it fail.
 * </ol>
 */
final class RepositoryTransfer {
  /** The size of the object files does not predict these limits, which smaller stages may meet. */
  private static final Pattern LIMIT_REFUSAL =
      Pattern.compile(
          "(pack size in bytes|decoded size in bytes|object count) is \\d+; the limit|exceeds the size limit|of memory or more");

  private static final int STAGE_MULTIPLIER = 4;
  private static final int MAX_ATTEMPT_COUNT = 6;

  private final SourceRepository source;
  private final long stageBytes;
  private final Consumer<String> warnings;

  RepositoryTransfer(SourceRepository source, long stageBytes, Consumer<String> warnings) {
    this.warnings = warnings;
    this.source = source;
    this.stageBytes = stageBytes;
  }

  static boolean isCheckpoint(String refName, String value) {
    return refName.equals(CHECKPOINT_PREFIX + value);
  }

  /** {@code stageTarget} receives the checkpoints, and {@code finalTarget} the updates. */
  void sendUpdates(
      List<Update> updates,
      RemoteRepository.Advertisement existing,
      PushTarget stageTarget,
      PushTarget finalTarget,
      LongConsumer progress)
      throws IOException {
    List<ReceiveCommand> commands =
        updates.stream()
            .filter(update -> !update.name().equals(Constants.HEAD))
            .map(
                update ->
                    new ReceiveCommand(
                        parseId(update.oldValue()), parseId(update.newValue()), update.name()))
            .toList();
    pushCommands(
        new PushSender(source.repository(), stageTarget, progress, warnings),
        new PushSender(source.repository(), finalTarget, progress, warnings),
        commands,
        existing.refs().values().values(),
        existing.checkpoints());
  }

  /** Sends the whole source to a {@link ScratchRepository}, which throws what the cluster would. */
  void runDryRun() throws IOException {
    try (ScratchRepository scratch = new ScratchRepository()) {
      PushSender sender = new PushSender(source.repository(), scratch, _ -> {}, warnings);
      pushCommands(
          sender,
          sender,
          source.refs().values().entrySet().stream()
              .map(ref -> new ReceiveCommand(ObjectId.zeroId(), ref.getValue(), ref.getKey()))
              .toList(),
          List.of(),
          Set.of());
    }
  }

  private void pushCommands(
      PushSender stageSender,
      PushSender finalSender,
      List<ReceiveCommand> refCommands,
      Collection<ObjectId> existingIds,
      Set<ObjectId> existingCheckpoints)
      throws IOException {
    Set<ObjectId> checkpoints = new HashSet<>(existingCheckpoints);
    long stageCount =
        existingIds.isEmpty() ? Math.ceilDiv(source.computeObjectBytes(), stageBytes) : 1;
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        pushStages(stageSender, stageCount, checkpoints);
        pushRemainder(finalSender, refCommands, existingIds, checkpoints);
        return;
      } catch (IOException e) {
        if (!existingIds.isEmpty()
            || attemptCount == MAX_ATTEMPT_COUNT
            || !LIMIT_REFUSAL.matcher(String.valueOf(e.getMessage())).find()
            || selectCheckpoints(stageCount * STAGE_MULTIPLIER)
                .equals(selectCheckpoints(stageCount))) {
          throw e;
        }
        stageCount *= STAGE_MULTIPLIER;
      }
    }
  }

  /** Adds each completed stage to {@code checkpoints}. */
  private void pushStages(PushSender stageSender, long stageCount, Set<ObjectId> checkpoints)
      throws IOException {
    for (ObjectId commit : selectCheckpoints(stageCount)) {
      if (!checkpoints.contains(commit)) {
        stageSender.push(
            List.of(
                new ReceiveCommand(ObjectId.zeroId(), commit, CHECKPOINT_PREFIX + commit.name())),
            checkpoints);
        checkpoints.add(commit);
      }
    }
  }

  private static void pushRemainder(
      PushSender finalSender,
      List<ReceiveCommand> refCommands,
      Collection<ObjectId> existingIds,
      Set<ObjectId> checkpoints)
      throws IOException {
    List<ReceiveCommand> commands = new ArrayList<>(refCommands);
    checkpoints.forEach(
        commit ->
            commands.add(
                new ReceiveCommand(commit, ObjectId.zeroId(), CHECKPOINT_PREFIX + commit.name())));
    Set<ObjectId> remoteIds = new HashSet<>(existingIds);
    remoteIds.addAll(checkpoints);
    finalSender.push(commands, remoteIds);
  }

  private static ObjectId parseId(String value) {
    return value.equals(ImportPlanner.ABSENT) ? ObjectId.zeroId() : ObjectId.fromString(value);
  }

  /**
   * Returns the commits that divide the history into {@code stageCount} equally long parts, oldest
   * first.
   */
  private List<ObjectId> selectCheckpoints(long stageCount) throws IOException {
    if (stageCount <= 1) {
      return List.of();
    }
    List<ObjectId> commits = new ArrayList<>();
    try (ObjectReader walkReader =
            new CanonicalObjectReader(source.repository().newObjectReader());
        RevWalk walk = new RevWalk(walkReader)) {
      walk.setRetainBody(false);
      walk.sort(RevSort.TOPO);
      walk.sort(RevSort.REVERSE, true);
      for (ObjectId id : source.refs().values().values()) {
        if (walk.peel(walk.parseAny(id)) instanceof RevCommit commit) {
          walk.markStart(commit);
        }
      }
      for (RevCommit commit = walk.next(); commit != null; commit = walk.next()) {
        commits.add(commit.copy());
      }
    }
    int stageLength = (int) Math.max(1, commits.size() / stageCount);
    return IntStream.iterate(
            stageLength - 1, index -> index < commits.size() - 1, index -> index + stageLength)
        .mapToObj(commits::get)
        .toList();
  }
}
