package dev.mover.bench.resource;

import static dev.mover.bench.resource.VolumeModel.BLOCK_BYTES;

import com.google.common.util.concurrent.Striped;
import dev.mover.runtime.tls.TlsTrust;
import dev.mover.volume.Extent;
import dev.mover.volume.nbd.NbdClient;
import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Reads and writes one sparse volume over NBD. Concurrent requests use different blocks. */
public final class TrackedVolume implements TrackedResource, Closeable {
  /** The initial data consists of evenly spaced extents of this many blocks. */
  private static final int EXTENT_BLOCKS = 256;

  private static final int QUEUE_DEPTH = 8;

  /** Creates an attachment, which fences the previous one. */
  public interface Attacher {
    URI attachVolume() throws IOException;
  }

  private final Identity identity;
  private final long blockCount;
  private final long initialBlockCount;
  private final long extentCount;
  private final Attacher attacher;
  private final TlsTrust trust;
  private final RetryPolicy retryPolicy;
  private final VolumeModel model;
  private final Random random;
  private final VolumeConnection connection;
  private final Semaphore queuePermits = new Semaphore(QUEUE_DEPTH, true);
  private final Striped<Lock> blockLocks = Striped.lazyWeakLock(1 << 20);
  private final AtomicLong lastGeneration = new AtomicLong();

  /** Blocks that a read returned with unexpected content. No later read removes one. */
  private final Set<Long> mismatches = new ConcurrentSkipListSet<>();

  public TrackedVolume(
      Identity identity,
      long logicalBytes,
      long initialBytes,
      long seed,
      Attacher attacher,
      TlsTrust trust,
      RetryPolicy retryPolicy) {
    this.identity = identity;
    this.attacher = attacher;
    this.trust = trust;
    this.retryPolicy = retryPolicy;
    blockCount = logicalBytes / BLOCK_BYTES;
    initialBlockCount = Math.clamp(initialBytes / BLOCK_BYTES, 1, blockCount);
    extentCount = Math.ceilDiv(initialBlockCount, EXTENT_BLOCKS);
    model = new VolumeModel(seed);
    random = new Random(seed);
    connection = new VolumeConnection(attacher, trust);
  }

  @Override
  public Identity getIdentity() {
    return identity;
  }

  @Override
  public long getInitialBytes() {
    return initialBlockCount * BLOCK_BYTES;
  }

  long getErrorCount() {
    return connection.getErrorCount();
  }

  public long getLogicalBytes() {
    return blockCount * BLOCK_BYTES;
  }

  @Override
  public void importContent() throws IOException {
    for (long extentIndex = 0; extentIndex < extentCount; extentIndex++) {
      writeBlocks(getFirstBlock(extentIndex), getExtentBlockCount(extentIndex));
    }
    connection.close();
  }

  /** Records the writes of {@link #importContent} without sending them. */
  void assumeImported() {
    for (long extentIndex = 0; extentIndex < extentCount; extentIndex++) {
      long generation = lastGeneration.incrementAndGet();
      for (int index = 0; index < getExtentBlockCount(extentIndex); index++) {
        model.recordAttempt(getFirstBlock(extentIndex) + index, generation);
        model.recordAcknowledgement(getFirstBlock(extentIndex) + index, generation);
      }
    }
  }

  /** Writes one block through a queue of bounded depth, which probes bypass. */
  public void writeBlock() throws IOException {
    queuePermits.acquireUninterruptibly();
    try {
      writeProbe();
    } finally {
      queuePermits.release();
    }
  }

  /** Writes one block in or just after an initial extent, so it overwrites data or fills a hole. */
  @Override
  public void writeProbe() throws IOException {
    long block = selectBlock();
    Lock lock = blockLocks.get(block);
    lock.lock();
    try {
      writeBlocks(block, 1);
    } finally {
      lock.unlock();
    }
  }

  /** Reads one block that a write may have chosen, through the same queue, and checks it. */
  public void readBlock() throws IOException {
    queuePermits.acquireUninterruptibly();
    long block = selectBlock();
    Lock lock = blockLocks.get(block);
    lock.lock();
    try {
      byte[] content =
          retryPolicy.callWithRetries(() -> connection.read(block * BLOCK_BYTES, BLOCK_BYTES));
      if (!model.isPermittedContent(block, content)) {
        mismatches.add(block);
      }
    } finally {
      lock.unlock();
      queuePermits.release();
    }
  }

  private long selectBlock() {
    return (getFirstBlock(random.nextLong(extentCount)) + random.nextInt(2 * EXTENT_BLOCKS))
        % blockCount;
  }

  @Override
  public ReadBack readBack(Path scratchDirectory) {
    int writeCount = model.getAcknowledgedBlocks().size();
    try {
      retryPolicy.runWithRetries(this::collectMismatches);
      return new ReadBack(
          writeCount,
          mismatches.stream().filter(model.getAcknowledgedBlocks()::contains).count(),
          mismatches.stream()
              .map(
                  block ->
                      "%s: unexpected content at offset %d"
                          .formatted(identity.name(), block * BLOCK_BYTES))
              .toList());
    } catch (IOException e) {
      return ReadBack.createUnread(identity.name(), writeCount, e);
    }
  }

  private void collectMismatches() throws IOException {
    try (NbdClient reader = NbdClient.connect(attacher.attachVolume(), trust)) {
      for (long rangeIndex : findRangesWithData(reader)) {
        mismatches.addAll(findMismatches(reader, rangeIndex * EXTENT_BLOCKS));
      }
    }
  }

  @Override
  public void close() throws IOException {
    connection.close();
  }

  private int getExtentBlockCount(long extentIndex) {
    return (int) Math.min(EXTENT_BLOCKS, initialBlockCount - extentIndex * EXTENT_BLOCKS);
  }

  private long getFirstBlock(long extentIndex) {
    return extentIndex * Math.max(1, blockCount / EXTENT_BLOCKS / extentCount) * EXTENT_BLOCKS;
  }

  private void writeBlocks(long firstBlock, int count) throws IOException {
    long generation = lastGeneration.incrementAndGet();
    ByteBuffer data = ByteBuffer.allocate(count * BLOCK_BYTES);
    for (long block = firstBlock; block < firstBlock + count; block++) {
      data.put(model.generateBlock(block, generation));
      model.recordAttempt(block, generation);
    }
    byte[] bytes = data.array();
    retryPolicy.runWithRetries(() -> connection.write(firstBlock * BLOCK_BYTES, bytes));
    for (long block = firstBlock; block < firstBlock + count; block++) {
      model.recordAcknowledgement(block, generation);
    }
  }

  /** Returns the ranges of EXTENT_BLOCKS blocks that were written or are reported as allocated. */
  private Set<Long> findRangesWithData(NbdClient reader) throws IOException {
    Set<Long> rangeIndexes = new TreeSet<>();
    model.getAcknowledgedBlocks().forEach(block -> rangeIndexes.add(block / EXTENT_BLOCKS));
    long rangeBytes = (long) EXTENT_BLOCKS * BLOCK_BYTES;
    long offset = 0;
    while (offset < getLogicalBytes()) {
      for (Extent extent : reader.getExtents(offset, getLogicalBytes() - offset)) {
        if (extent.allocated()) {
          LongStream.range(
                  offset / rangeBytes, Math.ceilDiv(offset + extent.lengthBytes(), rangeBytes))
              .forEach(rangeIndexes::add);
        }
        offset += extent.lengthBytes();
      }
    }
    return rangeIndexes;
  }

  private List<Long> findMismatches(NbdClient reader, long firstBlock) throws IOException {
    int count = (int) Math.min(EXTENT_BLOCKS, blockCount - firstBlock);
    byte[] data = reader.read(firstBlock * BLOCK_BYTES, count * BLOCK_BYTES);
    return IntStream.range(0, count)
        .filter(
            index ->
                !model.isPermittedContent(
                    firstBlock + index,
                    Arrays.copyOfRange(data, index * BLOCK_BYTES, (index + 1) * BLOCK_BYTES)))
        .mapToObj(index -> firstBlock + index)
        .toList();
  }
}
