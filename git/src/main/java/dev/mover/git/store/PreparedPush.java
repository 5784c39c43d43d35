package dev.mover.git.store;

import com.google.common.io.ByteStreams;
import com.google.protobuf.ByteString;
import dev.mover.git.pack.ObjectReader;
import dev.mover.git.pack.receive.ObjectRules;
import dev.mover.git.pack.receive.PackReceiver;
import dev.mover.git.pack.receive.ReceivedPack;
import dev.mover.git.proto.RepositoryChange;
import dev.mover.git.proto.WriteHeader;
import dev.mover.git.refs.RefNames;
import dev.mover.git.refs.RefState;
import dev.mover.git.refs.RefTable;
import dev.mover.git.refs.RefUpdate;
import dev.mover.git.refs.RepositoryPolicy;
import dev.mover.git.wire.PushRequest;
import dev.mover.protocol.Payload;
import dev.mover.storage.spi.InvalidRequestException;
import dev.mover.storage.spi.PayloadFiles;
import dev.mover.storage.spi.RetryableException;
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

/**
 * A push whose pack is valid and complete, or that the policy refuses. Only the checks against the
 * current refs remain.
 */
final class PreparedPush implements RepositoryOperation {
  /** A string in the set that detects duplicates, without its characters. */
  private static final int BYTES_PER_NAME = 96;

  private final RefUpdateSize updateSize;
  private final boolean atomic;

  /** The policy that the push was checked against. */
  private final RepositoryPolicy policy;

  /** Empty if the updates are large, and wait in {@link #updatePayload} instead. */
  private final List<RefUpdate> listedUpdates;

  private final PayloadFiles files;
  private @Nullable Payload updatePayload;
  private String warning = "";
  private final Map<String, BitSet> rejections = new HashMap<>();
  private final List<Payload> payloads = new ArrayList<>();
  private final RepositoryChange.Builder template = RepositoryChange.newBuilder();

  private PreparedPush(
      RefUpdateSpool updates, boolean atomic, PayloadFiles files, RepositoryPolicy policy) {
    this.files = files;
    this.updateSize = updates.getSize();
    this.listedUpdates = updates.getListedUpdates();
    this.atomic = atomic;
    this.policy = policy;
  }

  /** Reads a receive-pack request to its end. The result holds no working memory. */
  static PreparedPush receive(
      WriteHeader header, InputStream input, AppliedState.View view, PayloadFiles files)
      throws IOException {
    RefState state = view.state().refState();

    try (PackReceiver receiver = new PackReceiver(view.reader(), files)) {
      RefUpdateSpool updates = new RefUpdateSpool(receiver);
      PushRequest request;
      try (updates) {
        request =
            PushRequest.parse(
                () -> input,
                (_, command) -> updates.addUpdate(convertCommand(command, state.refs())));
      }
      view.reader().getMemory().checkFits(updates.getSize().estimateHeapBytes());
      PreparedPush push = new PreparedPush(updates, request.isAtomic(), files, state.policy());
      PolicyCheck check = new PolicyCheck(state.policy(), header.getAuthor(), updates);
      check.checkCommands();
      if (!check.isRefused()) {
        ObjectRules rules = check.createObjectRules(header.hasImportPush());
        push.receivePack(input, receiver, updates, rules, check, view.reader());
        push.warning = check.getWarning();
      }
      if (check.isRefused()) {
        ByteStreams.exhaust(input);
        push.rejections.clear();
        push.rejections.putAll(check.listRejections());
      }
      if (updates.getFile() != null) {
        push.template.setRefUpdatesPayload(push.addPayload(updates.getFile()));
        push.updatePayload = push.payloads.getLast();
      }
      return push;
    }
  }

  /** Keeps nothing of the pack if {@code check} refuses it. */
  private void receivePack(
      InputStream input,
      PackReceiver receiver,
      RefUpdateSpool updates,
      ObjectRules rules,
      PolicyCheck check,
      ObjectReader repository)
      throws IOException {
    ReceivedPack pack;
    try {
      pack =
          receiver.receivePack(
              input,
              rules,
              (long) updateSize.updateCount() * BYTES_PER_NAME + updateSize.encodedBytes());
    } catch (ObjectRules.ViolationException e) {
      check.refusePush(String.valueOf(e.getMessage()));
      return;
    }
    validateUpdates(updates, receiver);
    check.checkAncestry(receiver, pack, repository);
    if (!check.isRefused()) {
      payloads.addAll(ChangePacks.addPack(pack, template, files));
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
  public int getMaxContentBytes() {
    int updateBytes =
        updatePayload == null
            ? (int) updateSize.encodedBytes()
            : updateSize.updateCount() / Byte.SIZE;
    return template.build().getSerializedSize() + updateBytes;
  }

  @Override
  public List<Payload> getPayloads() {
    return List.copyOf(payloads);
  }

  @Override
  public RefUpdateSize getUpdateSize() {
    return updateSize;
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
    if (!current.policy().toBytes().equals(policy.toBytes())) {
      throw new RetryableException("the policy changed during the push");
    }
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
          ? Result.ofChange(
              RepositoryChange.newBuilder().setHead(RepositoryState.encodeHead(next)), next)
          : Result.ofNoChange(outcome, current);
    }
    List<RefUpdate> applied = removeSkipped(updates, skipped);
    RepositoryChange.Builder change = template.clone();
    if (change.getRefUpdatesPayload().isEmpty()) {
      change.setRefUpdates(RefUpdate.encodeAll(applied));
    } else {
      change.setSkippedUpdates(ByteString.copyFrom(skipped.toByteArray()));
    }
    if (changesHead) {
      change.setHead(RepositoryState.encodeHead(next));
    }
    return new Result(change.build(), outcome, next, applied, warning);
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

  private String addPayload(Path file) throws IOException {
    Payload payload = files.addPayload(file);
    payloads.add(payload);
    return payload.getId();
  }
}
