package dev.mover.volume.nbd;

import com.google.protobuf.ByteString;
import dev.mover.protocol.WriterFence;
import dev.mover.runtime.time.Deadline;
import dev.mover.storage.spi.AccessException;
import dev.mover.storage.spi.ResourceAccess;
import dev.mover.volume.BlockRead;
import dev.mover.volume.BlockWrite;
import dev.mover.volume.Extent;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * Finds writes of zeros that would change nothing, so that they need no commit. Such a write takes
 * effect at the instant of the linearizable read that finds its holes. Storage could not skip the
 * commit itself: without a receipt, a delayed attempt of the same write would erase later data.
 */
final class HoleCheck {
  /** Shorter runs of zeros are mostly a file system's, over data, where the read is a waste. */
  private static final long MIN_ZERO_BYTES = 1 << 20;

  private static final int MAX_WRITE_COUNT = 16;

  private HoleCheck() {}

  static boolean isWorthwhile(List<BlockWrite> writes) {
    return writes.size() <= MAX_WRITE_COUNT
        && writes.stream().allMatch(write -> write.isZeroing() && write.length() >= MIN_ZERO_BYTES);
  }

  /** Returns false after a refusal, which the writes then meet themselves. */
  static boolean coversOnlyHoles(
      ResourceAccess access,
      NbdExport export,
      WriterFence fence,
      List<BlockWrite> writes,
      Deadline deadline)
      throws IOException {
    ByteString.Output request = ByteString.newOutput();
    for (BlockWrite write : writes) {
      new BlockRead(BlockRead.Type.EXTENTS, write.offset(), write.length()).writeTo(request);
    }
    Optional<ByteString> response;
    try {
      response = access.readAsWriter(export.resourceId(), fence, request.toByteString(), deadline);
    } catch (AccessException _) {
      return false;
    }
    if (response.isEmpty()) {
      return false;
    }
    DataInputStream lists = new DataInputStream(response.get().newInput());
    for (BlockWrite write : writes) {
      if (!Extent.readList(lists).equals(List.of(new Extent(write.length(), false)))) {
        return false;
      }
    }
    return true;
  }
}
