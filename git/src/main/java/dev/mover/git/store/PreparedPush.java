package dev.mover.git.store;

import com.google.protobuf.ByteString;
import dev.mover.git.pack.PackReceiver;
import dev.mover.git.pack.ReceivedPack;
import dev.mover.git.proto.RepositoryChange;
import dev.mover.git.refs.RefNames;
import dev.mover.git.refs.RefState;
import dev.mover.git.refs.RefTable;
import dev.mover.git.refs.RefUpdate;
import dev.mover.git.wire.PushRequest;
import dev.mover.protocol.Payload;
import dev.mover.runtime.RandomIds;
import dev.mover.storage.spi.InvalidRequestException;
import dev.mover.storage.spi.PayloadFiles;
import dev.mover.storage.spi.WriteDecision;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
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

/** A push whose pack is valid and complete. Only the checks against the current refs remain. */
final class PreparedPush implements RepositoryWrite {
  private static final int MAX_INLINE_UPDATE_BYTES = 1 << 20;

  private final List<RefUpdate> updates;
  private final boolean atomic;
  private final Map<Integer, String> rejections = new HashMap<>();
  private final List<Payload> payloads = new ArrayList<>();
  private final RepositoryChange.Builder template =
      RepositoryChange.newBuilder().setFormatVersion(RepositoryState.FORMAT_VERSION);

  private PreparedPush(PushRequest request, RefTable refs) {
    this.atomic = request.isAtomic();
    this.updates = new ArrayList<>(request.commands().size());
    for (PushRequest.Command command : request.commands()) {
      // As in git, a deletion without an old value applies to whatever value the ref has.
      boolean unconditional =
          command.oldId().equals(ObjectId.zeroId()) && command.newId().equals(ObjectId.zeroId());
      ObjectId oldId = unconditional ? refs.getValue(command.refName()) : command.oldId();
      updates.add(new RefUpdate(command.refName(), oldId, command.newId()));
    }
  }

  /** Reads a receive-pack request to its end. */
  static PreparedPush receive(InputStream input, AppliedState.View view, PayloadFiles files)
      throws IOException {
    PreparedPush push = new PreparedPush(PushRequest.parse(input), view.state().refState().refs());
    try (PackReceiver receiver = new PackReceiver(view.reader(), files::allocateTemporaryPath)) {
      ReceivedPack pack = receiver.receivePack(input);
      push.validateUpdates(receiver);
      push.addPack(pack, files);
      if (RefUpdate.sumEncodedBytes(push.updates) > MAX_INLINE_UPDATE_BYTES) {
        push.addUpdatePayload(receiver.allocateTemporaryPath(), files);
      }
    }
    return push;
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
        template.getRefUpdatesPayload().isEmpty()
            ? RefUpdate.sumEncodedBytes(updates)
            : updates.size() / Byte.SIZE;
    return template.build().getSerializedSize() + updateBytes + MAX_OVERHEAD_BYTES;
  }

  @Override
  public List<Payload> getPayloads() {
    return List.copyOf(payloads);
  }

  @Override
  public Result decide(RefState current) {
    RefTransaction transaction = new RefTransaction(current, updates, rejections);
    RefState next = transaction.execute(atomic);
    BitSet skipped = transaction.getSkippedUpdates();
    if (skipped.cardinality() == updates.size()) {
      return new Result(new WriteDecision(ByteString.EMPTY, transaction.encodeOutcome()), current);
    }
    RepositoryChange.Builder change = template.clone();
    if (change.getRefUpdatesPayload().isEmpty()) {
      change.setRefUpdates(RefUpdate.encodeAll(removeSkipped(updates, skipped)));
    } else {
      change.setSkippedUpdates(ByteString.copyFrom(skipped.toByteArray()));
    }
    if (!next.headTarget().equals(current.headTarget())) {
      change.setHead(RepositoryState.encodeHead(next));
    }
    return new Result(
        new WriteDecision(change.build().toByteString(), transaction.encodeOutcome()), next);
  }

  private void validateUpdates(PackReceiver receiver) throws IOException {
    Set<String> names = new HashSet<>();
    for (int index = 0; index < updates.size(); index++) {
      RefUpdate update = updates.get(index);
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
        rejections.put(index, problem);
      }
    }
  }

  private void addPack(ReceivedPack pack, PayloadFiles files) throws IOException {
    switch (pack) {
      case ReceivedPack.NoObjects _ -> {}
      case ReceivedPack.InMemory(ByteString data, ByteString compactIndex) ->
          template.setPack(data).setCompactIndex(compactIndex);
      case ReceivedPack.InFiles(Path data, Path gitIndex, int objectCount) -> {
        template.setPayloadPack(
            StoredPack.createRecord(
                RandomIds.generateId(),
                objectCount,
                ChunkChecksums.computeForFile(data),
                ChunkChecksums.computeForFile(gitIndex)));
        template.setPackPayload(addPayload(data, files));
        template.setIndexPayload(addPayload(gitIndex, files));
      }
    }
  }

  private void addUpdatePayload(Path file, PayloadFiles files) throws IOException {
    try (OutputStream output = new BufferedOutputStream(Files.newOutputStream(file))) {
      for (RefUpdate update : updates) {
        update.writeTo(output);
      }
    }
    template.setRefUpdatesPayload(addPayload(file, files));
  }

  private String addPayload(Path file, PayloadFiles files) throws IOException {
    Payload payload = files.addPayload(file);
    payloads.add(payload);
    return payload.getId();
  }
}
