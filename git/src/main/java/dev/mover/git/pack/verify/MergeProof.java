package dev.mover.git.pack.verify;

import static org.eclipse.jgit.lib.Constants.OBJ_OFS_DELTA;
import static org.eclipse.jgit.lib.Constants.OBJ_REF_DELTA;

import dev.mover.git.pack.EntryHeader;
import dev.mover.git.pack.ObjectReader;
import dev.mover.git.pack.Pack;
import dev.mover.git.pack.io.ByteCursor;
import dev.mover.storage.spi.CorruptCopyException;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/**
 * Proves, from the written bytes and without inflating them, that a merged pack holds every object
 * of its inputs intact.
 *
 * <p>Each input object must be in the output's index. Each output entry must equal an input entry
 * of that object: in type, size, compressed bytes and, for a delta, the id of its base. A base
 * precedes its delta, so by induction over the offsets each entry decodes to the same object.
 */
public final class MergeProof {
  private record Encoding(int type, long sizeBytes, @Nullable ObjectId baseId, int checksum) {}

  /** Separate cursors for each side keep both reads sequential. */
  private static final class Reader {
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

  private final Reader inputReader = new Reader();
  private final Reader outputReader = new Reader();
  private final Pack output;
  private final Pack.ReverseIndex outputOrder;
  private final BitSet provenPositions = new BitSet();

  private MergeProof(Pack output) throws IOException {
    this.output = output;
    outputOrder = output.getReverseIndex();
  }

  /** The caller has verified the checksums of {@code inputs}. */
  public static void checkMerge(List<Pack> inputs, Pack output) throws IOException {
    try (ObjectReader _ = new ObjectReader(inputs, List.of());
        ObjectReader _ = new ObjectReader(List.of(output), List.of())) {
      MergeProof proof = new MergeProof(output);
      for (Pack input : inputs) {
        proof.addInput(input);
      }
      int unprovenPosition = proof.provenPositions.nextClearBit(0);
      if (unprovenPosition < output.getObjectCount()) {
        throw new CorruptCopyException(
            "a merge altered object " + output.getId(unprovenPosition, new ByteCursor()).name());
      }
    }
  }

  private void addInput(Pack input) throws IOException {
    Pack.ReverseIndex order = input.getReverseIndex();
    for (int rank = 0; rank < input.getObjectCount(); rank++) {
      ObjectId id = input.getId(order.getPosition(rank), inputReader.indexCursor);
      int position = output.findPosition(id, outputReader.indexCursor);
      if (position < 0) {
        throw new CorruptCopyException("a merge dropped object " + id.name());
      }
      if (!provenPositions.get(position)) {
        int outputRank = outputOrder.findRank(output.getOffset(position, outputReader.indexCursor));
        Encoding written = outputReader.readEncoding(output, outputOrder, outputRank);
        if (written.equals(toOffsetDelta(inputReader.readEncoding(input, order, rank)))) {
          provenPositions.set(position);
        }
      }
    }
  }

  /** An output may have only offset deltas, whose bases cannot form a cycle. */
  private static Encoding toOffsetDelta(Encoding encoding) {
    return encoding.type() == OBJ_REF_DELTA
        ? new Encoding(OBJ_OFS_DELTA, encoding.sizeBytes(), encoding.baseId(), encoding.checksum())
        : encoding;
  }
}
