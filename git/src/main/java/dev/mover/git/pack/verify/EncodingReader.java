package dev.mover.git.pack.verify;

import static org.eclipse.jgit.lib.Constants.OBJ_OFS_DELTA;
import static org.eclipse.jgit.lib.Constants.OBJ_REF_DELTA;

import dev.mover.git.pack.EntryHeader;
import dev.mover.git.pack.Pack;
import dev.mover.git.pack.io.ByteCursor;
import java.io.IOException;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/** Reads entries in a form that does not depend on their pack, without inflating them. */
final class EncodingReader {
  record Encoding(int type, long sizeBytes, @Nullable ObjectId baseId, int checksum) {
    /** An output may have only offset deltas, whose bases cannot form a cycle. */
    Encoding toOffsetDelta() {
      return type == OBJ_REF_DELTA
          ? new Encoding(OBJ_OFS_DELTA, sizeBytes, baseId, checksum)
          : this;
    }
  }

  final ByteCursor dataCursor = new ByteCursor();
  final ByteCursor indexCursor = new ByteCursor();

  Encoding readEncoding(Pack pack, Pack.ReverseIndex order, int rank) throws IOException {
    EntryHeader header = EntryHeader.read(dataCursor, pack.getData(), order.getOffset(rank));
    int checksum = dataCursor.computeChecksum(order.getOffset(rank + 1));
    ObjectId baseId =
        header.type() == OBJ_OFS_DELTA
            ? pack.getId(order.getPosition(order.findRank(header.baseOffset())), indexCursor)
            : header.baseId();
    return new Encoding(header.type(), header.sizeBytes(), baseId, checksum);
  }
}
