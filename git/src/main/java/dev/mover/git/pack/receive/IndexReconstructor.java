package dev.mover.git.pack.receive;

import dev.mover.git.pack.ObjectReader;
import dev.mover.git.pack.PackData;
import dev.mover.git.pack.io.ByteCursor;
import dev.mover.git.pack.io.ByteSource;
import dev.mover.git.pack.write.PackEncoder;
import dev.mover.storage.spi.TemporaryStorage;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;

/** Computes the git index of a stored pack from its data, which determines every byte of it. */
public final class IndexReconstructor {
  /** A merged pack may exceed the limit of one push. The indexer multiplies this by four. */
  private static final long MAX_EXPANDED_BYTES = Long.MAX_VALUE / 4;

  private static final TemporaryStorage NO_STORAGE =
      () -> {
        throw new IllegalStateException("a stored pack has no delta that needs a temporary file");
      };

  private IndexReconstructor() {}

  /** {@code dataFile} must have passed its checksums. */
  public static void writeIndex(Path dataFile, long sizeBytes, int objectCount, OutputStream output)
      throws IOException {
    ByteSource whole = ByteSource.wrapFile(dataFile, sizeBytes);
    ByteSource entries = ByteSource.wrapFile(dataFile, sizeBytes - PackData.TRAILER_BYTES);
    whole.retain();
    entries.retain();
    try (ObjectReader reader = new ObjectReader(List.of(), List.of());
        LargeDeltaExpander expander = new LargeDeltaExpander(entries, reader, NO_STORAGE)) {
      ReceivedObjects objects =
          reader.runRestartable(
              () -> {
                reader
                    .getMemory()
                    .expectBytes((long) objectCount * ReceivedObjects.BYTES_PER_OBJECT);
                ReceivedObjects indexed = new ReceivedObjects(reader);
                new PackIndexer(
                        entries, reader, indexed, expander, MAX_EXPANDED_BYTES, ObjectRules.NONE)
                    .indexObjects(objectCount);
                return indexed;
              });
      ByteCursor cursor = new ByteCursor();
      cursor.seek(whole, entries.getSizeBytes());
      PackEncoder.writeGitIndex(objects.getPackedObjects(), cursor.readRawId(), output);
    } finally {
      entries.release();
      whole.release();
    }
  }
}
