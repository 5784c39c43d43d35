package dev.mover.git.pack.verify;

import dev.mover.git.pack.MemoryPacks;
import dev.mover.git.pack.ObjectLocation;
import dev.mover.git.pack.ObjectReader;
import dev.mover.git.pack.Pack;
import dev.mover.runtime.background.BackgroundScheduler;
import dev.mover.runtime.background.ProcessorMeter;
import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.storage.spi.ProgressListener;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.eclipse.jgit.lib.ObjectId;

/**
 * Proves, from the written bytes, that each entry of a new pack decodes to the object that its
 * index names. An entry either equals a stored one, as in a {@link MergeProof}, or is decoded and
 * hashed. The caller has verified the checksums of the stored packs.
 */
public record RepackProof(
    List<Pack> inputs,
    List<MemoryPacks.View> memoryInputs,
    Pack output,
    ProgressListener listener) {
  private static final int CONCURRENCY =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 8);
  private static final int ENTRIES_PER_TASK = 1 << 14;

  public void checkEntries() throws IOException {
    try (ObjectReader _ = new ObjectReader(List.of(output), List.of())) {
      output.verifyIndex();
      ParallelTasks.runAll(
          IntStream.range(0, Math.ceilDiv(output.getObjectCount(), ENTRIES_PER_TASK))
              .boxed()
              .toList(),
          CONCURRENCY,
          task -> checkRange(task * ENTRIES_PER_TASK));
    }
  }

  private void checkRange(int startRank) throws IOException {
    EncodingReader inputReader = new EncodingReader();
    EncodingReader outputReader = new EncodingReader();
    ProcessorMeter meter = BackgroundScheduler.PROCESS.createProcessorMeter();
    try (ObjectReader reader = new ObjectReader(inputs, memoryInputs)) {
      Pack.ReverseIndex order = reader.getReverseIndex(output);
      int endRank = Math.min(startRank + ENTRIES_PER_TASK, output.getObjectCount());
      for (int rank = startRank; rank < endRank; rank++) {
        meter.awaitSliceIfDue();
        listener.reportProgress();
        output.verifyEntry(rank, order, outputReader.dataCursor, outputReader.indexCursor);
        ObjectId id = output.getId(order.getPosition(rank), outputReader.indexCursor);
        ObjectLocation input = reader.locateObject(id);
        Pack.ReverseIndex inputOrder = reader.getReverseIndex(input.pack());
        EncodingReader.Encoding stored =
            inputReader.readEncoding(
                input.pack(), inputOrder, inputOrder.findRank(reader.getOffset(input)));
        if (!outputReader.readEncoding(output, order, rank).equals(stored.toOffsetDelta())
            && !reader.readEntry(output, order.getOffset(rank)).computeId().equals(id)) {
          throw new CorruptCopyException("a repack altered object " + id.name());
        }
      }
    }
  }
}
