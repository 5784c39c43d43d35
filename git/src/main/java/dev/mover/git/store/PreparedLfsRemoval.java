package dev.mover.git.store;

import com.google.protobuf.ByteString;
import dev.mover.git.lfs.LfsSegmentRewrite;
import dev.mover.git.pack.ObjectReader;
import dev.mover.git.pack.receive.ObjectRules;
import dev.mover.git.pack.receive.PackReceiver;
import dev.mover.git.pack.receive.ReceivedPack;
import dev.mover.git.proto.LfsIndexHead;
import dev.mover.git.proto.LfsRemoval;
import dev.mover.git.proto.RepositoryChange;
import dev.mover.git.refs.RefState;
import dev.mover.protocol.Payload;
import dev.mover.storage.spi.PayloadFiles;
import dev.mover.storage.spi.RetryableException;
import java.io.IOException;
import java.util.List;
import java.util.Set;

/**
 * An LFS index without some objects. Their content stays in the packs until a prune.
 *
 * @param oldCommitId the last segment of the index that was rewritten
 * @param change has the pack of the new segments, which end at {@code newCommitId}
 */
record PreparedLfsRemoval(
    Set<ByteString> oids,
    ByteString oldCommitId,
    ByteString newCommitId,
    RepositoryChange change,
    List<Payload> payloads)
    implements RepositoryOperation {
  static PreparedLfsRemoval prepare(LfsRemoval removal, AppliedState.View view, PayloadFiles files)
      throws IOException {
    Set<ByteString> oids = Set.copyOf(removal.getOidsList());
    LfsIndexHead index = view.state().refState().lfsIndex().parseHead();
    ObjectReader reader = view.reader();
    LfsSegmentRewrite rewrite =
        reader.runRestartable(() -> LfsSegmentRewrite.removeObjects(index, oids, reader));
    reader.releaseMemory();
    try (PackReceiver receiver = new PackReceiver(reader, files)) {
      ReceivedPack pack =
          receiver.receivePack(rewrite.pack().newInput(), ObjectRules.NONE, rewrite.pack().size());
      RepositoryChange.Builder change = RepositoryChange.newBuilder();
      List<Payload> payloads = ChangePacks.addPack(pack, change, files);
      return new PreparedLfsRemoval(
          oids, index.getLastCommitId(), rewrite.lastCommitId(), change.build(), payloads);
    }
  }

  /** The head of the index fits the overhead that {@link RepositoryWrite} adds. */
  @Override
  public int getMaxContentBytes() {
    return change.getSerializedSize();
  }

  @Override
  public List<Payload> getPayloads() {
    return payloads;
  }

  /** Like a repack, it is exempt from the policy. */
  @Override
  public Result decide(RefState current) throws IOException {
    LfsIndexHead index = current.lfsIndex().parseHead();
    if (!index.getLastCommitId().equals(oldCommitId)) {
      throw new RetryableException("the LFS index has a new segment");
    }
    LfsIndexHead.Builder next = index.toBuilder().setLastCommitId(newCommitId).clearNewestObjects();
    index.getNewestObjectsList().stream()
        .filter(object -> !oids.contains(object.getOid()))
        .forEach(next::addNewestObjects);
    if (next.build().equals(index)) {
      return Result.ofNoChange(ByteString.EMPTY, current);
    }
    next.setRemovalCount(index.getRemovalCount() + 1);
    return Result.ofChange(change.toBuilder().setLfsIndex(next.build().toByteString()), current);
  }
}
