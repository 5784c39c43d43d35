package dev.mover.git.pack.verify;

import dev.mover.git.pack.ObjectReader;
import dev.mover.git.pack.Pack;
import dev.mover.git.pack.io.ByteCursor;
import dev.mover.storage.spi.CorruptCopyException;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import org.eclipse.jgit.lib.ObjectId;

/**
 * Proves, from the written bytes and without inflating them, that a merged pack holds every object
 * of its inputs intact.
 *
 * <p>Each input object must be in the output's index. Each output entry must equal an input entry
 * of that object: in type, size, compressed bytes and, for a delta, the id of its base. A base
 * precedes its delta, so by induction over the offsets each entry decodes to the same object.
 */
public final class MergeProof {
  // Separate cursors for each side keep both reads sequential.
  private final EncodingReader inputReader = new EncodingReader();
  private final EncodingReader outputReader = new EncodingReader();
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
        EncodingReader.Encoding written =
            outputReader.readEncoding(output, outputOrder, outputRank);
        if (written.equals(inputReader.readEncoding(input, order, rank).toOffsetDelta())) {
          provenPositions.set(position);
        }
      }
    }
  }
}
