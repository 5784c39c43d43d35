package dev.mover.volume.store;

import static dev.mover.volume.VolumeGeometry.CHUNK_BYTES;
import static dev.mover.volume.VolumeGeometry.GROUP_BYTES;
import static dev.mover.volume.VolumeGeometry.GROUP_CHUNKS;
import static dev.mover.volume.store.ChunkHashes.HASH_BYTES;
import static dev.mover.volume.store.ChunkHashes.PAGE_BYTES;
import static dev.mover.volume.store.ChunkHashes.PREFIX_BYTES;

import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.mover.protocol.Digest;
import dev.mover.runtime.file.DurableFiles;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.volume.BulkTasks;
import dev.mover.volume.VolumeGeometry;
import dev.mover.volume.file.SparseFile;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The three sparse files of a replica: the raw data, a hash for each chunk, and a sum of hashes for
 * each group. Reads show the {@link PendingChanges} on top of them. Callers order the reads and
 * writes of any one group, except for the write-back of those changes.
 */
final class VolumeFiles implements Closeable {
  static final int SUMS_PER_PAGE = PAGE_BYTES / HASH_BYTES;

  static final String DATA_FILE = "data";
  static final String HASH_FILE = "hashes";
  static final String SUM_FILE = "sums";

  /** Reading a shorter hole costs less than a second request to the device. */
  private static final int MIN_SKIPPED_CHUNKS = 16;

  private final Path directory;
  private final ChunkHasher hasher;
  private final List<SparseFile> openFiles = new ArrayList<>();
  private final SparseFile data;
  private final DataFile dataFile;
  private final SparseFile hashes;
  private final SparseFile sums;
  private final PendingChanges pending;
  private final AtomicReference<VolumeGeometry> geometry;
  private final SumFingerprints fingerprints;
  private final boolean isReadOnly;
  private volatile @Nullable VolumeFiles writableFiles;
  private boolean checksReplacedData;

  /**
   * Groups that are known to have a non-zero sum. A truncated or deallocated part of the files
   * reads as a consistent empty group, so only this tells it from one. Guarded by itself.
   */
  private final BitSet nonZeroGroups;

  /** Opens the files. With {@code Mode.CREATE}, it also creates them and corrects their sizes. */
  VolumeFiles(Path directory, VolumeGeometry geometry, ChunkHasher hasher, SparseFile.Mode mode)
      throws IOException {
    this(directory, geometry, hasher, mode, null);
  }

  private VolumeFiles(
      Path directory,
      VolumeGeometry geometry,
      ChunkHasher hasher,
      SparseFile.Mode mode,
      @Nullable VolumeFiles original)
      throws IOException {
    this.directory = directory;
    this.geometry = original != null ? original.geometry : new AtomicReference<>(geometry);
    this.hasher = hasher;
    isReadOnly = mode == SparseFile.Mode.READ_ONLY;
    boolean isFirstOpen = original == null;
    try {
      data = openFile(DATA_FILE, mode, isFirstOpen);
      dataFile =
          new DataFile(
              data,
              openFile(
                  DATA_FILE,
                  isReadOnly ? SparseFile.Mode.DIRECT_READ_ONLY : SparseFile.Mode.DIRECT,
                  isFirstOpen));
      hashes = openFile(HASH_FILE, mode, isFirstOpen);
      sums = openFile(SUM_FILE, mode, isFirstOpen);
    } catch (IOException e) {
      openFiles.forEach(SparseFile::close);
      throw e;
    }
    pending = original != null ? original.pending : new PendingChanges();
    nonZeroGroups = original != null ? original.nonZeroGroups : new BitSet();
    fingerprints = original != null ? original.fingerprints : new SumFingerprints();
  }

  PendingChanges getPendingChanges() {
    return pending;
  }

  SumFingerprints getFingerprints() {
    return fingerprints;
  }

  Path getDirectory() {
    return directory;
  }

  VolumeGeometry getGeometry() {
    return Objects.requireNonNull(geometry.get());
  }

  /** Sets the sizes of the files, without a sync. A part that is cut off must be empty. */
  void resizeFiles(VolumeGeometry next) throws IOException {
    data.setSizeBytes(getFileBytes(DATA_FILE, next));
    hashes.setSizeBytes(getFileBytes(HASH_FILE, next));
    sums.setSizeBytes(getFileBytes(SUM_FILE, next));
    geometry.set(next);
  }

  ChunkHasher getHasher() {
    return hasher;
  }

  /** Opens the files again, which detects one that was deleted or replaced. */
  VolumeFiles reopenReadOnly() throws IOException {
    return reopenReadOnly(directory);
  }

  VolumeFiles reopenReadOnly(Path newDirectory) throws IOException {
    return new VolumeFiles(newDirectory, getGeometry(), hasher, SparseFile.Mode.READ_ONLY, this);
  }

  /** Returns these files, or, if they are read-only, the same ones opened for writing. */
  synchronized VolumeFiles openForWriting() throws IOException {
    if (isReadOnly && writableFiles == null) {
      writableFiles =
          new VolumeFiles(directory, getGeometry(), hasher, SparseFile.Mode.READ_WRITE, this);
    }
    return Objects.requireNonNullElse(writableFiles, this);
  }

  boolean isOpenForWriting() {
    return !isReadOnly || writableFiles != null;
  }

  /**
   * Makes {@link #readData} also read what pending changes will replace, and throw if another
   * program has modified that. Precedes any read.
   */
  void enableReplacedDataCheck() {
    checksReplacedData = true;
  }

  /** Reads a group whose hashes may not match its sum. Nothing is verified. */
  ChunkContent readUnverifiedGroup(int group) throws IOException {
    ChunkRange range = ChunkRange.ofGroup(group, getGeometry());
    return new ChunkContent(
        range, readUnverifiedPage(group, pending.copyGroup(group)), readData(range, Caching.BULK));
  }

  /**
   * Reads a range within one group, except for its long holes. A chunk that a concurrent change
   * modifies may be old, new or torn.
   */
  ByteString readData(ChunkRange range, Caching caching) throws IOException {
    PendingGroup changes = pending.copyGroup(range.getFirstGroup());
    boolean isPending = changes != null && !checksReplacedData && changes.coversRange(range);
    ByteString stored =
        ChunkContent.readSparseData(
            range,
            isPending ? List.of() : findStoredRuns(range),
            run -> dataFile.readRange(run, caching));
    if (changes != null && checksReplacedData) {
      checkReplacedData(range, changes, stored);
    }
    return changes == null ? stored : changes.overlayData(range, stored);
  }

  private void checkReplacedData(ChunkRange range, PendingGroup changes, ByteString stored)
      throws IOException {
    ByteString hashPrefixes = readHashPrefixes(range);
    for (int index = 0; index < range.getCount(); index++) {
      long chunk = range.start() + index;
      PendingChunk content = changes.findChunk(chunk);
      if (content != null) {
        byte[] hash =
            hasher.computeHashes(
                chunk, stored.substring(index * CHUNK_BYTES, (index + 1) * CHUNK_BYTES));
        if (!content.explainsPrefix(
            ByteBuffer.wrap(hash).getLong(), ChunkHashes.getPrefix(hashPrefixes, index))) {
          throw new CorruptCopyException(
              "%s: a write replaces modified data at %s"
                  .formatted(directory, new ChunkRange(chunk, chunk + 1)));
        }
      }
    }
  }

  /**
   * Returns whether a group has no hole and no pending change, and the file holds data with its
   * verified hashes. It takes no lock, so a concurrent change may also make it return false.
   */
  boolean isFullAndIntact(int group, Caching caching) throws IOException {
    if (pending.copyGroup(group) != null) {
      return false;
    }
    try {
      byte[] page = readHashPage(group);
      return ChunkHashes.countAllocated(page) == GROUP_CHUNKS
          && Arrays.equals(
              page,
              dataFile.computeHashes(ChunkRange.ofGroup(group, getGeometry()), caching, hasher));
    } catch (CorruptCopyException | EOFException _) {
      return false;
    }
  }

  /** Reads a range within one group. The hashes are verified, and the data is not. */
  ChunkContent readContent(ChunkRange range, Caching caching) throws IOException {
    return new ChunkContent(range, readHashes(range), readData(range, caching));
  }

  /** Returns the verified hashes of a range within one group. */
  byte[] readHashes(ChunkRange range) throws IOException {
    int offset = ChunkHashes.getPageOffset(range.start());
    return Arrays.copyOfRange(
        readHashPage(range.getFirstGroup()), offset, offset + (int) range.getCount() * HASH_BYTES);
  }

  /** Returns the hashes of a group after verifying them against the group's sum. */
  byte[] readHashPage(int group) throws IOException {
    PendingGroup changes = pending.copyGroup(group);
    ByteString pendingSum = changes == null ? null : changes.findSum();
    byte[] page = readUnverifiedPage(group, changes);
    byte[] sum =
        pendingSum != null
            ? pendingSum.toByteArray()
            : readBytes(sums, (long) group * HASH_BYTES, HASH_BYTES);
    Digest expectedSum = Digest.fromHash(sum, 0);
    if (!Digest.fromHashes(page).equals(expectedSum)) {
      throw new CorruptCopyException(
          "%s: the hashes of %s do not match their sum"
              .formatted(directory, ChunkRange.ofGroup(group, getGeometry())));
    }
    if (expectedSum.equals(Digest.EMPTY) && isKnownNonZero(group)) {
      throw new CorruptCopyException(
          "%s: the hashes and the sum of %s are missing"
              .formatted(directory, ChunkRange.ofGroup(group, getGeometry())));
    }
    if (!fingerprints.matchesSum(group, sum)) {
      throw new CorruptCopyException(
          "%s: the hashes and the sum of %s are outdated"
              .formatted(directory, ChunkRange.ofGroup(group, getGeometry())));
    }
    return page;
  }

  /** Records groups whose non-zero sums have been checked against the digest. */
  void addNonZeroGroups(BitSet groups) {
    synchronized (nonZeroGroups) {
      nonZeroGroups.or(groups);
    }
  }

  long getHeapBytes() {
    synchronized (nonZeroGroups) {
      return nonZeroGroups.size() / Byte.SIZE + fingerprints.getHeapBytes();
    }
  }

  byte[] readSumPage(int pageIndex) throws IOException {
    long pageChunks = (long) SUMS_PER_PAGE * GROUP_CHUNKS;
    List<GroupSum> pendingSums =
        pending.listSums(new ChunkRange(pageIndex * pageChunks, (pageIndex + 1) * pageChunks));
    byte[] page = readBytes(sums, (long) pageIndex * PAGE_BYTES, PAGE_BYTES);
    pendingSums.forEach(
        sum -> sum.getSum().copyTo(page, sum.getGroup() % SUMS_PER_PAGE * HASH_BYTES));
    return page;
  }

  /** Returns the indexes of the pages of group sums that are not holes. */
  BitSet findSumPages() throws IOException {
    BitSet pendingGroups = pending.listGroups(ChunkRange.ALL);
    BitSet pages = findAllocatedUnits(sums, PAGE_BYTES);
    pendingGroups.stream().forEach(group -> pages.set(group / SUMS_PER_PAGE));
    return pages;
  }

  /** Returns the groups that have data, hashes or a sum, whether or not the three agree. */
  BitSet findOccupiedGroups() throws IOException {
    return findOccupiedGroups(ChunkRange.ALL);
  }

  /** Like {@link #findOccupiedGroups()}. The result may have groups outside {@code range}. */
  private BitSet findOccupiedGroups(ChunkRange range) throws IOException {
    int first = range.getFirstGroup();
    int last = range.getLastGroup();
    BitSet groups = pending.listGroups(range);
    groups.or(findAllocatedUnits(data, GROUP_BYTES, first, last));
    groups.or(findAllocatedUnits(hashes, PAGE_BYTES, first, last));
    BitSet pages =
        findAllocatedUnits(sums, PAGE_BYTES, first / SUMS_PER_PAGE, last / SUMS_PER_PAGE);
    for (int pageIndex : pages.stream().toArray()) {
      markDifferentSums(pageIndex, new byte[PAGE_BYTES], groups);
    }
    return groups;
  }

  /** Adds to {@code groups} each group of a page whose sum differs from {@code otherPage}. */
  void markDifferentSums(int pageIndex, byte[] otherPage, BitSet groups) throws IOException {
    byte[] page = readSumPage(pageIndex);
    int firstGroup = pageIndex * SUMS_PER_PAGE;
    for (int index = 0;
        index < Math.min(SUMS_PER_PAGE, getGeometry().getGroupCount() - firstGroup);
        index++) {
      if (ChunkHashes.differsAt(page, otherPage, index)) {
        groups.set(firstGroup + index);
      }
    }
  }

  /** Returns the first group from {@code group} on that may be non-zero, or the group count. */
  int findNextGroup(int group) throws IOException {
    long nextWithHashes = hashes.findData((long) group * PAGE_BYTES) / PAGE_BYTES;
    long nextWithSum = sums.findData((long) group * HASH_BYTES) / HASH_BYTES;
    int next = (int) Math.min(Math.min(nextWithHashes, nextWithSum), getGeometry().getGroupCount());
    synchronized (nonZeroGroups) {
      int nextKnown = nonZeroGroups.nextSetBit(group);
      return nextKnown < 0 ? next : Math.min(next, nextKnown);
    }
  }

  /** Makes the next reads of the sums see the device's content. */
  void reloadSums() throws IOException {
    for (int pageIndex : findSumPages().stream().toArray()) {
      sums.reloadRange((long) pageIndex * PAGE_BYTES, PAGE_BYTES);
    }
  }

  /** One page at a time, so that a concurrent change rarely has to wait for the device. */
  void reloadHashPage(int group) throws IOException {
    hashes.reloadRange((long) group * PAGE_BYTES, PAGE_BYTES);
  }

  /** Starts reading what {@link #readData} will need of the device. */
  void prefetchData(ChunkRange range) throws IOException {
    PendingGroup changes = pending.copyGroup(range.getFirstGroup());
    if (changes == null
        || range.getFirstGroup() != range.getLastGroup()
        || !changes.coversRange(range)) {
      prefetchStoredData(range);
    }
  }

  /** Starts reading the pages of hashes of {@code range}, which a write of part of one needs. */
  void prefetchHashes(ChunkRange range) throws IOException {
    hashes.prefetchRange(range.start() * HASH_BYTES, range.getCount() * HASH_BYTES);
  }

  void prefetchStoredData(ChunkRange range) throws IOException {
    data.prefetchRange(range.getOffsetBytes(), range.getLengthBytes());
  }

  /** Like {@link #readData}, without the pending changes. */
  ByteString readDataBeforeWrite(ChunkRange range, Caching caching) throws IOException {
    boolean isHole = data.findData(range.getOffsetBytes()) >= range.end() * CHUNK_BYTES;
    return ChunkContent.readSparseData(
        range, isHole ? List.of() : List.of(range), run -> dataFile.readRange(run, caching));
  }

  /** Returns the parts of {@code range}, each within one group, whose data is not a hole. */
  List<ChunkRange> findGroupsWithData(ChunkRange range) throws IOException {
    return findAllocatedParts(data, CHUNK_BYTES, range);
  }

  /**
   * Returns ascending ranges that cover all data of the changes applied so far, and some short
   * holes, or empty if that takes more than {@code maxRangeCount}. It reads no hash.
   */
  Optional<List<ChunkRange>> listDataRanges(int maxRangeCount) throws IOException {
    RangeSet<Long> chunks = TreeRangeSet.create();
    for (int group : pending.listGroups(ChunkRange.ALL).stream().toArray()) {
      PendingGroup changes = pending.copyGroup(group);
      if (changes != null) {
        ChunkRange range = ChunkRange.ofGroup(group, getGeometry());
        range
            .selectChunks(index -> changes.findChunk(range.start() + index) != null)
            .forEach(run -> chunks.add(run.toRange()));
      }
    }
    Optional<List<ChunkRange>> stored = listStoredRanges(maxRangeCount);
    if (chunks.isEmpty() || stored.isEmpty()) {
      return stored;
    }
    stored.get().forEach(range -> chunks.add(range.toRange()));
    return Optional.of(chunks.asRanges().stream().map(ChunkRange::ofRange).toList())
        .filter(ranges -> ranges.size() <= maxRangeCount);
  }

  private Optional<List<ChunkRange>> listStoredRanges(int maxRangeCount) throws IOException {
    List<ChunkRange> ranges = new ArrayList<>();
    for (long start = data.findData(0) / CHUNK_BYTES;
        start < getGeometry().getChunkCount();
        start = data.findData(ranges.getLast().end() * CHUNK_BYTES) / CHUNK_BYTES) {
      // The search for a distant hole would lock the file against writes for long.
      long probeOffset = (start + MIN_SKIPPED_CHUNKS) * CHUNK_BYTES;
      long end =
          data.findData(probeOffset) == probeOffset
              ? ChunkRange.ofGroup((int) (start / GROUP_CHUNKS), getGeometry()).end()
              : Math.max(start + 1, Math.ceilDiv(data.findHole(start * CHUNK_BYTES), CHUNK_BYTES));
      boolean isAdjacent = !ranges.isEmpty() && ranges.getLast().end() == start;
      ranges.add(new ChunkRange(isAdjacent ? ranges.removeLast().start() : start, end));
      if (ranges.size() > maxRangeCount) {
        return Optional.empty();
      }
    }
    return Optional.of(ranges);
  }

  /** Returns the stored, unverified hash prefixes of {@code range}, or empty if all are holes. */
  ByteString readHashPrefixes(ChunkRange range) throws IOException {
    List<ChunkRange> parts = findAllocatedParts(hashes, HASH_BYTES, range);
    byte[] prefixes = new byte[parts.isEmpty() ? 0 : (int) range.getCount() * PREFIX_BYTES];
    for (ChunkRange part : parts) {
      ChunkHashes.toPrefixes(
              readBytes(hashes, part.start() * HASH_BYTES, (int) part.getCount() * HASH_BYTES))
          .copyTo(prefixes, (int) (part.start() - range.start()) * PREFIX_BYTES);
    }
    return UnsafeByteOperations.unsafeWrap(prefixes);
  }

  /** Makes {@code change} pending. It writes nothing, and reads only for a run of zeros. */
  void addChange(long version, VolumeChange change) throws IOException {
    BitSet storedGroups = new BitSet();
    for (ChunkRun run : change.getRunsList()) {
      ChunkRange range = ChunkRange.ofRun(run);
      if (run.getData().isEmpty() && range.getCount() < GROUP_CHUNKS) {
        storedGroups.set(range.getFirstGroup(), range.getLastGroup() + 1);
      } else if (run.getData().isEmpty()) {
        storedGroups.or(findOccupiedGroups(range));
      }
    }
    pending.addChange(version, change, storedGroups);
    for (ChunkRun run : change.getRunsList()) {
      if (run.getData().isEmpty()) {
        recordZeros(ChunkRange.ofRun(run));
      }
    }
    change.getSumsList().forEach(this::recordSum);
  }

  /** Writes data and hashes. A run of zeros also clears the sums of the groups that it covers. */
  void writeRun(ChunkRun run, Caching caching) throws IOException {
    storeRun(run, caching);
    if (run.getData().isEmpty()) {
      ChunkRange range = ChunkRange.ofRun(run);
      long startGroup = Math.ceilDiv(range.start(), GROUP_CHUNKS);
      clearUnits(sums, startGroup, range.end() / GROUP_CHUNKS, HASH_BYTES);
      recordZeros(range);
    }
  }

  /** Writes the data and hashes of a pending run. */
  void storeRun(ChunkRun run, Caching caching) throws IOException {
    dataFile.writeRun(run, caching);
    ChunkRange range = ChunkRange.ofRun(run);
    if (run.getData().isEmpty()) {
      clearUnits(hashes, range.start(), range.end(), HASH_BYTES);
    } else {
      hashes.write(range.start() * HASH_BYTES, run.getHashes());
    }
  }

  /** Writes pending sums, and frees each page of sums that they leave empty. */
  void storeSums(List<GroupSum> groupSums) throws IOException {
    BitSet clearedPages = new BitSet();
    synchronized (sums) {
      for (GroupSum sum : groupSums) {
        storeSum(sum);
        if (!isNonZero(sum)) {
          clearedPages.set(sum.getGroup() / SUMS_PER_PAGE);
        }
      }
      for (int pageIndex : clearedPages.stream().toArray()) {
        byte[] page = readBytes(sums, (long) pageIndex * PAGE_BYTES, PAGE_BYTES);
        if (ChunkHashes.countAllocated(page) == 0) {
          clearUnits(sums, pageIndex, pageIndex + 1L, PAGE_BYTES);
        }
      }
    }
  }

  /** See {@link SparseFile#startWriteback}. */
  void startWriteback() throws IOException {
    data.startWriteback();
    hashes.startWriteback();
  }

  /** Like {@link #writeRun}, for non-zero chunks that are not on the heap. */
  void writeChunks(List<ReceivedRun> runs) throws IOException {
    dataFile.writeReceivedRuns(runs);
    for (ReceivedRun run : runs) {
      hashes.write(run.range().start() * HASH_BYTES, run.hashes());
    }
  }

  /** Writes a group's sum, and frees its page of hashes if the group is empty. */
  void writeSum(GroupSum sum) throws IOException {
    recordSum(sum);
    storeSum(sum);
  }

  private void storeSum(GroupSum sum) throws IOException {
    long group = sum.getGroup();
    if (isNonZero(sum)) {
      sums.write(group * HASH_BYTES, sum.getSum());
    } else {
      clearUnits(sums, group, group + 1, HASH_BYTES);
      clearUnits(hashes, group, group + 1, PAGE_BYTES);
    }
  }

  /** Derives a group's sum from its stored hashes. Only a restore, which checks it, does this. */
  void recomputeSum(int group) throws IOException {
    writeSum(
        ChunkHashes.computeGroupSum(
            group, readBytes(hashes, (long) group * PAGE_BYTES, PAGE_BYTES)));
  }

  /**
   * Makes a group's hashes and sum agree, if two of them and {@code otherPage} agree. Returns
   * whether they do afterwards. The group has no pending change.
   */
  boolean patchHashPage(int group, byte[] otherPage) throws IOException {
    byte[] page = readBytes(hashes, (long) group * PAGE_BYTES, PAGE_BYTES);
    Digest sum = Digest.fromHash(readBytes(sums, (long) group * HASH_BYTES, HASH_BYTES), 0);
    if (Digest.fromHashes(page).equals(sum)) {
      return true;
    } else if (Digest.fromHashes(otherPage).equals(sum)) {
      hashes.write((long) group * PAGE_BYTES, ByteString.copyFrom(otherPage));
      return true;
    } else if (Arrays.equals(page, otherPage)) {
      recomputeSum(group);
      return true;
    }
    return false;
  }

  /** Derives all hashes and sums from the data. Only a restore, which checks them, does this. */
  void recomputeHashes() throws IOException {
    hashes.clearRange(0, hashes.getSizeBytes());
    sums.clearRange(0, sums.getSizeBytes());
    setNonZero(0, getGeometry().getGroupCount(), false);
    BulkTasks.runAll(findOccupiedGroups().stream().iterator(), this::recomputeGroupHashes);
  }

  /** Makes the files, without the pending changes, durable in one round with {@code otherPaths}. */
  void syncFiles(List<Path> otherPaths) throws IOException {
    DurableFiles.sync(
        Stream.concat(
                Stream.of(DATA_FILE, HASH_FILE, SUM_FILE).map(directory::resolve),
                otherPaths.stream())
            .toList());
  }

  @Override
  public void close() {
    Optional.ofNullable(writableFiles).ifPresent(VolumeFiles::close);
    openFiles.forEach(SparseFile::close);
  }

  private byte[] readUnverifiedPage(int group, @Nullable PendingGroup changes) throws IOException {
    byte[] page = readBytes(hashes, (long) group * PAGE_BYTES, PAGE_BYTES);
    if (changes != null) {
      changes.overlayHashes(page);
    }
    return page;
  }

  private void recordZeros(ChunkRange range) {
    long startGroup = Math.ceilDiv(range.start(), GROUP_CHUNKS);
    long endGroup = Math.max(startGroup, range.end() / GROUP_CHUNKS);
    setNonZero(startGroup, endGroup, false);
    fingerprints.clearSums(startGroup, endGroup);
  }

  private void recordSum(GroupSum sum) {
    setNonZero(sum.getGroup(), sum.getGroup() + 1L, isNonZero(sum));
    fingerprints.setSum(sum.getGroup(), sum.getSum().toByteArray());
  }

  private static boolean isNonZero(GroupSum sum) {
    return ChunkHashes.isAllocated(sum.getSum().toByteArray(), 0);
  }

  private boolean isKnownNonZero(int group) {
    synchronized (nonZeroGroups) {
      return nonZeroGroups.get(group);
    }
  }

  private void setNonZero(long startGroup, long endGroup, boolean isNonZero) {
    synchronized (nonZeroGroups) {
      nonZeroGroups.set(Math.toIntExact(startGroup), Math.toIntExact(endGroup), isNonZero);
    }
  }

  /** The hashes only suggest where holes are. The file system confirms each one. */
  private List<ChunkRange> findStoredRuns(ChunkRange range) throws IOException {
    if (range.getCount() < MIN_SKIPPED_CHUNKS) {
      return List.of(range);
    }
    byte[] hints =
        readBytes(hashes, range.start() * HASH_BYTES, (int) range.getCount() * HASH_BYTES);
    List<ChunkRange> runs = new ArrayList<>();
    long start = range.start();
    for (ChunkRange hole : range.selectChunks(index -> !ChunkHashes.isAllocated(hints, index))) {
      if (hole.getCount() >= MIN_SKIPPED_CHUNKS
          && data.findData(hole.getOffsetBytes()) >= hole.end() * CHUNK_BYTES) {
        runs.add(new ChunkRange(start, hole.start()));
        start = hole.end();
      }
    }
    runs.add(new ChunkRange(start, range.end()));
    runs.removeIf(run -> run.getCount() == 0);
    return runs;
  }

  private void recomputeGroupHashes(int group) throws IOException {
    ChunkRange range = ChunkRange.ofGroup(group, getGeometry());
    for (ChunkRun run :
        ChunkContent.ofData(hasher, range.start(), readData(range, Caching.BULK)).toRuns()) {
      if (run.getData().isEmpty()) {
        writeRun(run, Caching.BUFFERED);
      } else {
        hashes.write(run.getStartChunk() * HASH_BYTES, run.getHashes());
      }
    }
    recomputeSum(group);
  }

  private SparseFile openFile(String name, SparseFile.Mode mode, boolean isFirstOpen)
      throws IOException {
    long expectedBytes = getFileBytes(name, getGeometry());
    SparseFile file;
    try {
      file = SparseFile.open(directory.resolve(name), mode);
    } catch (NoSuchFileException e) {
      throw mode == SparseFile.Mode.CREATE
          ? e
          : new CorruptCopyException(e.getFile() + " is missing", e);
    }
    openFiles.add(file);
    // Readahead creates large folios, in which a small write is slow. Clients do their own.
    file.disableReadahead();
    if (mode == SparseFile.Mode.CREATE) {
      file.setSizeBytes(expectedBytes);
    } else if (file.getSizeBytes() != expectedBytes
        && !(isFirstOpen && isPartlyGrown(file, expectedBytes))) {
      throw new CorruptCopyException(
          "%s has %d bytes, expected %d".formatted(file, file.getSizeBytes(), expectedBytes));
    }
    return file;
  }

  /** A crash between {@link #resizeFiles} and the state file leaves a hole, which redo adopts. */
  private boolean isPartlyGrown(SparseFile file, long expectedBytes) throws IOException {
    return file.getSizeBytes() > expectedBytes
        && file.findData(expectedBytes) == SparseFile.NO_DATA
        && DirtyMarker.isPresent(directory);
  }

  private static long getFileBytes(String name, VolumeGeometry geometry) {
    long groupCount = geometry.getGroupCount();
    return switch (name) {
      case HASH_FILE -> groupCount * PAGE_BYTES;
      case SUM_FILE -> Math.ceilDiv(groupCount, SUMS_PER_PAGE) * PAGE_BYTES;
      default -> geometry.getChunkCount() * CHUNK_BYTES;
    };
  }

  static byte[] readBytes(SparseFile file, long offset, int length) throws IOException {
    try {
      return file.read(offset, length);
    } catch (EOFException e) {
      throw new CorruptCopyException(file + " is truncated", e);
    }
  }

  private static void clearUnits(SparseFile file, long start, long end, int unitBytes)
      throws IOException {
    file.clearRange(start * unitBytes, (end - start) * unitBytes);
  }

  /** Returns the parts of {@code range}, each within one group, that {@code file} stores. */
  static List<ChunkRange> findAllocatedParts(SparseFile file, int bytesPerChunk, ChunkRange range)
      throws IOException {
    List<ChunkRange> parts = new ArrayList<>();
    for (long chunk = range.start(); chunk < range.end(); chunk = parts.getLast().end()) {
      long nextChunk = file.findData(chunk * bytesPerChunk) / bytesPerChunk;
      if (nextChunk >= range.end()) {
        break;
      }
      parts.add(range.intersectGroup((int) (nextChunk / GROUP_CHUNKS)));
    }
    return parts;
  }

  private static BitSet findAllocatedUnits(SparseFile file, int unitBytes) throws IOException {
    return findAllocatedUnits(file, unitBytes, 0, Integer.MAX_VALUE);
  }

  private static BitSet findAllocatedUnits(
      SparseFile file, int unitBytes, int firstUnit, int lastUnit) throws IOException {
    BitSet units = new BitSet();
    for (long offset = file.findData((long) firstUnit * unitBytes);
        offset != SparseFile.NO_DATA && offset / unitBytes <= lastUnit; ) {
      int unit = Math.toIntExact(offset / unitBytes);
      units.set(unit);
      offset = file.findData((unit + 1L) * unitBytes);
    }
    return units;
  }
}
