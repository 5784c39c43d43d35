package dev.mover.git.store;

import com.google.common.primitives.ImmutableLongArray;
import com.google.protobuf.ByteString;
import dev.mover.git.pack.receive.PackReceiver;
import dev.mover.git.pack.receive.ReceivedPack;
import dev.mover.git.proto.FileChecksums;
import dev.mover.git.proto.RepositoryChange;
import dev.mover.git.refs.RefNames;
import dev.mover.git.refs.RefState;
import dev.mover.git.refs.RefTable;
import dev.mover.git.refs.RefUpdate;
import dev.mover.git.wire.ImportRequest;
import dev.mover.git.wire.PushRequest;
import dev.mover.protocol.Payload;
import dev.mover.runtime.RandomIds;
import dev.mover.storage.spi.InvalidRequestException;
import dev.mover.storage.spi.PayloadFiles;
import dev.mover.storage.spi.ProgressListener;
import dev.mover.storage.spi.WriteDecision;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.IntStream;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/** A push whose pack is valid and complete. Only the checks against the current refs remain. */
final class PreparedPush implements RepositoryWrite {
  /** A string in the set that detects duplicates, without its characters. */
  private static final int BYTES_PER_NAME = 96;

  private final RefUpdateSize updateSize;
  private final boolean atomic;
  private final ProgressListener progressListener;

  /** Empty if the updates are large, and wait in {@link #updatePayload} instead. */
  private final List<RefUpdate> listedUpdates;

  private final PayloadFiles files;
  private @Nullable Payload updatePayload;
  private final Map<String, BitSet> rejections = new HashMap<>();
  private final List<Payload> payloads = new ArrayList<>();
  private final RepositoryChange.Builder template =
      RepositoryChange.newBuilder().setFormatVersion(RepositoryState.FORMAT_VERSION);

  private PreparedPush(
      RefUpdateSpool updates,
      boolean atomic,
      PayloadFiles files,
      ProgressListener progressListener) {
    this.files = files;
    this.updateSize = updates.getSize();
    this.listedUpdates = updates.getListedUpdates();
    this.atomic = atomic;
    this.progressListener = progressListener;
  }

  /** Reads a receive-pack request to its end. The result holds no working memory. */
  static PreparedPush receive(
      InputStream input,
      AppliedState.View view,
      PayloadFiles files,
      ProgressListener progressListener)
      throws IOException {
    view.reader().setProgressListener(progressListener);
    try (PackReceiver receiver = new PackReceiver(view.reader(), files)) {
      RefUpdateSpool updates = new RefUpdateSpool(receiver);
      PushRequest request;
      try (updates) {
        RefTable refs = view.state().refState().refs();
        request =
            PushRequest.parse(
                () -> input, (_, command) -> updates.addUpdate(convertCommand(command, refs)));
      }
      RefUpdateSize size = updates.getSize();
      view.reader().getMemory().checkFits(size.estimateHeapBytes());
      ReceivedPack pack =
          receiver.receivePack(
              input, (long) size.updateCount() * BYTES_PER_NAME + size.encodedBytes());
      PreparedPush push = new PreparedPush(updates, request.isAtomic(), files, progressListener);
      push.validateUpdates(updates, receiver);
      push.addPack(pack);
      if (updates.getFile() != null) {
        push.template.setRefUpdatesPayload(push.addPayload(updates.getFile()));
        push.updatePayload = push.payloads.getLast();
      }
      return push;
    }
  }

  /** As in git, a deletion without an old value applies to whatever value the ref has. */
  private static RefUpdate convertCommand(PushRequest.Command command, RefTable refs) {
    boolean unconditional =
        command.oldId().equals(ObjectId.zeroId()) && command.newId().equals(ObjectId.zeroId());
    ObjectId oldId = unconditional ? refs.getValue(command.refName()) : command.oldId();
    return new RefUpdate(command.refName(), oldId, command.newId());
  }

  static List<RefUpdate> removeSkipped(List<RefUpdate> updates, BitSet skipped) {
    return skipped.isEmpty()
        ? updates
        : IntStream.range(0, updates.size())
            .filter(index -> !skipped.get(index))
            .mapToObj(updates::get)
            .toList();
  }

  @Override
  public int getMaxBodyBytes() {
    int updateBytes =
        updatePayload == null
            ? (int) updateSize.encodedBytes()
            : updateSize.updateCount() / Byte.SIZE;
    return template.build().getSerializedSize() + updateBytes + MAX_OVERHEAD_BYTES;
  }

  @Override
  public List<Payload> getPayloads() {
    return List.copyOf(payloads);
  }

  @Override
  public RefUpdateSize getUpdateSize() {
    return updateSize;
  }

  @Override
  public void reportProgress() throws IOException {
    progressListener.reportProgress();
  }

  boolean isAtomic() {
    return atomic;
  }

  @Override
  public Result decide(RefState current) throws IOException {
    return decideWithHead(current, null);
  }

  /**
   * Unless {@code headTarget} is null, it becomes HEAD's target if no update is rejected, and the
   * push may delete any branch.
   */
  Result decideWithHead(RefState current, @Nullable String headTarget) throws IOException {
    List<RefUpdate> updates = readUpdates();
    RefTransaction transaction =
        new RefTransaction(
            headTarget == null ? current : current.withHead("", true), updates, rejections);
    RefState next = transaction.execute(atomic);
    ByteString outcome = transaction.encodeOutcome();
    if (headTarget != null) {
      next = outcome.isEmpty() ? next.withHead(headTarget, true) : current;
    }
    boolean changesHead =
        !next.headTarget().equals(current.headTarget())
            || next.headExplicit() != current.headExplicit();
    BitSet skipped = transaction.getSkippedUpdates();
    if (skipped.cardinality() == updates.size()) {
      return headTarget != null && changesHead
          ? new PreparedHeadUpdate(headTarget).decide(current)
          : new Result(new WriteDecision(ByteString.EMPTY, outcome), current);
    }
    RepositoryChange.Builder change = template.clone();
    if (change.getRefUpdatesPayload().isEmpty()) {
      change.setRefUpdates(RefUpdate.encodeAll(removeSkipped(updates, skipped)));
    } else {
      change.setSkippedUpdates(ByteString.copyFrom(skipped.toByteArray()));
    }
    if (changesHead) {
      change.setHead(RepositoryState.encodeHead(next));
    }
    ImmutableLongArray.Builder nameHashes = ImmutableLongArray.builder();
    for (RefUpdate update : removeSkipped(updates, skipped)) {
      if (!update.name().startsWith(ImportRequest.CHECKPOINT_PREFIX)) {
        nameHashes.add(ImportRequest.hashRefName(update.name()));
      }
    }
    nameHashes.addAll(PreparedHeadUpdate.listChangedRefHashes(current, next));
    return new Result(
        new WriteDecision(
            ConnectivityProof.encodeValidatedChange(change.build()),
            outcome,
            nameHashes.build().asList()),
        next);
  }

  private List<RefUpdate> readUpdates() throws IOException {
    if (updatePayload == null) {
      return listedUpdates;
    }
    try (InputStream input = DecodedChange.openPayload(files, updatePayload)) {
      return RefUpdate.readAll(input);
    }
  }

  private void validateUpdates(RefUpdateSpool updates, PackReceiver receiver) throws IOException {
    Set<String> names = new HashSet<>();
    updates.visitUpdates(
        (index, update) -> {
          if (!names.add(update.name())) {
            throw new InvalidRequestException("push has several updates for one ref");
          }
          String problem = RefNames.findProblem(update.name());
          if (problem == null && !update.isDeletion()) {
            OptionalInt type = receiver.findType(update.newId());
            problem =
                type.isEmpty()
                    ? "missing necessary objects"
                    : RefNames.findTargetProblem(update.name(), type.getAsInt());
          }
          if (problem != null) {
            rejections.computeIfAbsent(problem, _ -> new BitSet()).set(index);
          }
        });
  }

  private void addPack(ReceivedPack pack) throws IOException {
    switch (pack) {
      case ReceivedPack.NoObjects _ -> {}
      case ReceivedPack.InMemory(ByteString data, ByteString compactIndex) ->
          template.setPack(data).setCompactIndex(compactIndex);
      case ReceivedPack.InFiles(Path data, Path gitIndex, int objectCount) -> {
        // Reading the files after their fsync detects a failed writeback that Linux has forgotten.
        template.setPackPayload(addPayload(data));
        FileChecksums dataChecksums =
            ChunkChecksums.computeForFile(files.getPath(payloads.getLast()));
        template.setIndexPayload(addPayload(gitIndex));
        FileChecksums indexChecksums =
            ChunkChecksums.computeForFile(files.getPath(payloads.getLast()));
        template.setPayloadPack(
            StoredPack.createRecord(
                RandomIds.generateId(), objectCount, dataChecksums, indexChecksums));
      }
    }
  }

  private String addPayload(Path file) throws IOException {
    Payload payload = files.addPayload(file);
    payloads.add(payload);
    return payload.getId();
  }
}
