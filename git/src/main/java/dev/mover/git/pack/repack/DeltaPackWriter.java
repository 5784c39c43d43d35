package dev.mover.git.pack.repack;

import dev.mover.git.pack.ObjectReader;
import dev.mover.git.pack.WorkingMemory;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.zip.Deflater;
import org.eclipse.jgit.internal.storage.pack.PackWriter;
import org.eclipse.jgit.lib.NullProgressMonitor;
import org.eclipse.jgit.storage.pack.PackConfig;

/** Writes a pack whose deltas JGit has searched, with git's default window and depth. */
public final class DeltaPackWriter {
  private static final int MAX_THREAD_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 8);
  private static final int MIN_OBJECTS_PER_THREAD = 1000;
  private static final long MAX_WINDOW_BYTES = 64 << 20;

  /** The cache of one object reader. */
  private static final long READER_BYTES = 32 << 20;

  private static final int MAX_CACHED_DELTA_BYTES = 16 << 10;
  private static final long CACHE_BYTES_PER_OBJECT = 1024;

  /** JGit indexes a base in three quarters of its size, and holds it beside the target. */
  private static final int WINDOW_TO_OBJECT_RATIO = 3;

  private DeltaPackWriter() {}

  /**
   * Writes the objects of {@code collector}, and reserves from the memory of its {@code reader}.
   *
   * @param searchesDeltas otherwise the entries are copied where that is possible, and in an order
   *     that has the next repack search them
   */
  public static void writePack(
      ObjectCollector collector,
      ObjectReader reader,
      boolean searchesDeltas,
      OutputStream data,
      OutputStream gitIndex)
      throws IOException {
    List<SelectedObject> objects = collector.getObjects();
    PackConfig config = new PackConfig();
    config.setDeltaCompress(searchesDeltas);
    if (searchesDeltas) {
      objects.sort(Comparator.comparingInt(SelectedObject::getType));
      reserveSearchMemory(reader.getMemory(), objects.size(), config);
    } else {
      config.setCompressionLevel(Deflater.BEST_SPEED);
    }
    config.setCutDeltaChains(true);
    config.setIndexVersion(2);
    JGitObjectSource source =
        new JGitObjectSource(reader, searchesDeltas ? config.getBigFileThreshold() : 0);
    try (PackWriter writer = new PackWriter(config, source)) {
      writer.setDeltaBaseAsOffset(true);
      writer.setReuseDeltaCommits(true);
      writer.setUseBitmaps(false);
      writer.preparePack(
          NullProgressMonitor.INSTANCE, source.createWalk(objects), Set.of(), Set.of(), Set.of());
      writer.writePack(NullProgressMonitor.INSTANCE, NullProgressMonitor.INSTANCE, data);
      writer.writeIndex(gitIndex);
    }
  }

  /** Adds threads only up to half of the pool, so that large pushes and fetches continue. */
  private static void reserveSearchMemory(WorkingMemory memory, int objectCount, PackConfig config)
      throws IOException {
    long poolBytes = memory.getAccount().getMaxReservationBytes();
    long windowBytes = Math.min(poolBytes / 16, MAX_WINDOW_BYTES);
    long cacheBytes = Math.min(poolBytes / 8, CACHE_BYTES_PER_OBJECT * objectCount);
    long threadBytes = windowBytes + READER_BYTES;
    long spareBytes = poolBytes / 2 - (long) objectCount * SelectedObject.HEAP_BYTES;
    int threadCount =
        Math.clamp(
            Math.min(spareBytes / threadBytes, objectCount / MIN_OBJECTS_PER_THREAD),
            1,
            MAX_THREAD_COUNT);
    // A single thread uses the caller's reader.
    memory.reserveBytes(cacheBytes + (threadCount == 1 ? windowBytes : threadCount * threadBytes));
    config.setThreads(threadCount);
    config.setDeltaSearchMemoryLimit(windowBytes);
    config.setBigFileThreshold((int) (windowBytes / WINDOW_TO_OBJECT_RATIO));
    config.setDeltaCacheSize(cacheBytes);
    config.setDeltaCacheLimit(MAX_CACHED_DELTA_BYTES);
  }
}
