package dev.mover.git.fetch;

import com.google.protobuf.MessageLite;
import dev.mover.git.pack.write.PackPlan;
import dev.mover.git.pack.write.PackWriter;
import dev.mover.git.proto.PackAnnouncement;
import dev.mover.git.proto.PackCheckpoint;
import dev.mover.git.wire.PackCheckpoints;
import dev.mover.runtime.failure.Failpoints;
import dev.mover.runtime.memory.MemoryAccount;
import java.io.IOException;
import java.io.OutputStream;
import java.util.BitSet;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.transport.SideBandOutputStream;

/** Adds {@link PackCheckpoints} to a response. */
final class CheckpointWriter {
  /** A gateway holds a smaller pack in memory, and receives it within milliseconds. */
  private static final int MIN_PACK_BYTES = 16 << 20;

  /** Each index takes up to five bytes, and a checkpoint is one packet. */
  private static final int MAX_LATER_INDEX_COUNT = 13_000;

  /** Twice what a request for the remaining entries reserves, so it fits a smaller heap too. */
  private static final int REQUEST_BYTES_PER_OBJECT = 6 * Constants.OBJECT_ID_LENGTH;

  private final OutputStream output;
  private int checkpointCount;

  /** {@code output} takes whole packets. */
  CheckpointWriter(OutputStream output) {
    this.output = output;
  }

  /**
   * Returns whether another member could finish the pack whenever it could answer the request. That
   * excludes tags that the client did not name, because a prune may drop them meanwhile.
   */
  static boolean isApplicable(PackResponse.Content content, MemoryAccount requestAccount) {
    PackPlan plan = content.plan();
    return plan.getStoredBytes() >= MIN_PACK_BYTES
        && !content.hasFollowingTags()
        && (long) plan.getObjectCount() * REQUEST_BYTES_PER_OBJECT
            <= requestAccount.getMaxReservationBytes();
  }

  /** Writes the announcement and the ids, and has {@code writer} add the checkpoints. */
  void announcePack(PackPlan plan, PackWriter writer, boolean offsetDeltas) throws IOException {
    writeMessage(
        PackCheckpoints.ANNOUNCEMENT_BAND,
        PackAnnouncement.newBuilder()
            .setObjectCount(plan.getObjectCount())
            .setStoredBytes(plan.getStoredBytes())
            .setOffsetDeltas(offsetDeltas)
            .build());
    OutputStream ids =
        new SideBandOutputStream(PackCheckpoints.IDS_BAND, SideBandOutputStream.MAX_BUF, output);
    writer.writeIds(ids);
    ids.flush();
    writer.setCheckpointListener(this::writeCheckpoint);
  }

  private void writeCheckpoint(BitSet writtenEntries) throws IOException {
    int nextIndex = writtenEntries.nextClearBit(0);
    BitSet laterEntries =
        writtenEntries.get(nextIndex, Math.max(nextIndex, writtenEntries.length()));
    if (laterEntries.cardinality() <= MAX_LATER_INDEX_COUNT) {
      PackCheckpoint.Builder checkpoint = PackCheckpoint.newBuilder().setNextIndex(nextIndex);
      laterEntries.stream().forEach(distance -> checkpoint.addLaterIndexes(nextIndex + distance));
      writeMessage(PackCheckpoints.CHECKPOINT_BAND, checkpoint.build());
      Failpoints.reach("git.fetch.checkpoint." + ++checkpointCount);
    }
  }

  private void writeMessage(int band, MessageLite message) throws IOException {
    OutputStream packet = new SideBandOutputStream(band, SideBandOutputStream.MAX_BUF, output);
    message.writeTo(packet);
    packet.flush();
  }
}
