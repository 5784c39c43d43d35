package dev.mover.replication.store;

import com.google.common.base.Preconditions;
import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.GroupPosition;
import dev.mover.replication.History;
import dev.mover.replication.RaftOptions;
import dev.mover.replication.proto.LogPosition;
import dev.mover.replication.proto.MemberState;
import dev.mover.replication.proto.Membership;
import dev.mover.replication.proto.MembershipChange;
import dev.mover.replication.proto.SnapshotMarker;
import dev.mover.replication.proto.WireEntry;
import dev.mover.runtime.memory.MeasuredUsage;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A member's durable Raft state: identity, term, vote, and the entries above a base marker.
 *
 * <p>Thread-safe. Changes are visible at once and become durable, in order, in {@link #flush}. No
 * I/O happens under this object's monitor, so a slow flush blocks only other flushes.
 */
public final class LogStore implements Closeable {
  private static final long SEGMENT_BYTES = 16 << 20;
  private static final long MAX_CACHED_BYTES = 32 << 20;

  private record PendingRecord(LogRecord record, @Nullable StoredEntry entry) {}

  private final SegmentLog segments;
  private final EndMarker endMarker;
  private final EntryIndex entries = new EntryIndex();
  private final Object flushLock = new Object();
  private List<PendingRecord> pendingRecords = new ArrayList<>();
  private volatile MemberState state = MemberState.getDefaultInstance();
  private long pendingBytes;
  private final MeasuredUsage cacheUsage = new MeasuredUsage(MemoryBudget.PROCESS, MemoryPool.LOG);
  private long evictedIndex;
  private volatile long commitIndex;
  private volatile long firstRetainedIndex;

  // Every request reads these. Behind the monitor, hundreds of readers would delay the appends.
  private volatile long lastIndex;
  private volatile Membership latestMembership = Membership.getDefaultInstance();

  /** Guarded by {@code flushLock}. After a failed fsync, a later one would prove nothing. */
  private @Nullable IOException flushFailure;

  private LogStore(SegmentLog segments, EndMarker endMarker) {
    this.endMarker = endMarker;
    this.segments = segments;
  }

  /** Opens or creates the log in {@code directory}, discarding a torn tail. */
  public static LogStore open(Path directory) throws IOException {
    return open(directory, SEGMENT_BYTES);
  }

  static LogStore open(Path directory, long segmentBytes) throws IOException {
    LogStore store =
        new LogStore(new SegmentLog(directory, segmentBytes), new EndMarker(directory));
    try {
      store.recoverState();
      store.flush();
      return store;
    } catch (IOException e) {
      store.close();
      throw e;
    }
  }

  public MemberState getState() {
    return state;
  }

  public History getHistory(long term) {
    return History.fromState(state, term);
  }

  /** Logs {@code number} if it is higher. Must precede the adoption of a term of that history. */
  public void raiseHistoryNumber(int number) {
    if (number > state.getHistoryNumber()) {
      updateState(
          builder -> builder.setHistoryNumber(Math.max(builder.getHistoryNumber(), number)));
    }
  }

  public synchronized void updateState(Consumer<MemberState.Builder> update) {
    MemberState.Builder builder = state.toBuilder();
    update.accept(builder);
    appendState(LogRecord.Type.STATE, builder.build());
  }

  public synchronized long getBaseIndex() {
    return state.getBase().getPosition().getIndex();
  }

  /** Returns the lowest index that the log can hold after a crash. */
  public long getFirstRetainedIndex() {
    return firstRetainedIndex;
  }

  public long getLastIndex() {
    return lastIndex;
  }

  public synchronized LogPosition getLastPosition() {
    return getPosition(getLastIndex());
  }

  /** Returns the position of {@code index}, which is the base or a retained entry. */
  public synchronized LogPosition getPosition(long index) {
    if (index == getBaseIndex()) {
      return state.getBase().getPosition();
    }
    int term = entries.getRange(index - 1, index).getFirst().getTerm();
    return LogPosition.newBuilder().setIndex(index).setTerm(term).build();
  }

  /** Returns whether {@code index} is committed here or holds an entry of {@code term}. */
  public synchronized boolean containsEntry(long index, int term) {
    return index <= commitIndex
        || (index <= getLastIndex() && getPosition(index).getTerm() == term);
  }

  /** Returns the membership in effect at {@code index}, or at the base if that is higher. */
  public synchronized Membership getMembership(long index) {
    return entries.findMembership(index).orElse(state.getBase().getMembership());
  }

  public Membership getCommittedMembership() {
    return getMembership(commitIndex);
  }

  public Membership getLatestMembership() {
    return latestMembership;
  }

  public synchronized SnapshotMarker createMarker(long index) {
    return SnapshotMarker.newBuilder()
        .setPosition(getPosition(index))
        .setMembership(getMembership(index))
        .build();
  }

  /** Returns a lower bound of the commit index. It is stored with each later entry. */
  public long getCommitIndex() {
    return commitIndex;
  }

  /** Returns the last entry that is known to be committed. */
  public synchronized GroupPosition getCommittedPosition() {
    LogPosition position = getPosition(Math.min(commitIndex, getLastIndex()));
    return GroupPosition.newBuilder()
        .setGroupId(state.getGroupId())
        .setTerm(position.getTerm())
        .setIndex(position.getIndex())
        .addAllFormerGroupIds(state.getFormerGroupIdsList())
        .build();
  }

  public synchronized void advanceCommitIndex(long index) {
    commitIndex = Math.max(commitIndex, index);
  }

  /** Returns the retained entries of a range up to {@code maxBytes}; the first may exceed it. */
  public synchronized List<StoredEntry> getEntries(
      long afterIndex, long throughIndex, long maxBytes) {
    List<StoredEntry> result = new ArrayList<>();
    long totalBytes = 0;
    for (StoredEntry entry : entries.getRange(afterIndex, throughIndex)) {
      totalBytes += entry.getSizeBytes();
      if (totalBytes > maxBytes && !result.isEmpty()) {
        break;
      }
      result.add(entry);
    }
    return result;
  }

  /** A position and the entries that follow it. */
  public record Suffix(LogPosition previous, List<StoredEntry> entries) {}

  /** Like {@link #getEntries}, but returns nothing if {@code afterIndex} is below the base. */
  public synchronized Optional<Suffix> findSuffix(long afterIndex, int maxCount, long maxBytes) {
    return afterIndex < getBaseIndex()
        ? Optional.empty()
        : Optional.of(
            new Suffix(
                getPosition(afterIndex), getEntries(afterIndex, afterIndex + maxCount, maxBytes)));
  }

  public synchronized long getSizeBytes(long afterIndex, long throughIndex) {
    return entries.getSizeBytes(afterIndex, throughIndex);
  }

  /** Returns the size of the entries that no flush has started to write. */
  public synchronized long getPendingBytes() {
    return pendingBytes;
  }

  /** Appends an entry in place of all entries from {@code index} on. */
  public synchronized void appendEntry(long index, WireEntry content) throws IOException {
    Preconditions.checkArgument(
        index > commitIndex && index <= getLastIndex() + 1,
        "index %s is committed or leaves a gap",
        index);
    LogRecord.Type type =
        content.getMembershipChange() ? LogRecord.Type.MEMBERSHIP : LogRecord.Type.COMMANDS;
    LogRecord record =
        new LogRecord(type, content.getTerm(), index, commitIndex, content.getBody());
    StoredEntry entry = addEntry(record);
    entry.cachedBody = content.getBody();
    evictedIndex = Math.min(evictedIndex, index - 1);
    pendingRecords.add(new PendingRecord(record, entry));
    pendingBytes += entry.getSizeBytes();
  }

  /** Durably replaces every entry with {@code marker}. */
  public void resetTo(SnapshotMarker marker) throws IOException {
    synchronized (this) {
      appendState(LogRecord.Type.RESET, state.toBuilder().setBase(marker).build());
    }
    flush();
  }

  /** Durably discards the committed entries up to {@code index}. One caller at a time. */
  public void compactThrough(long index) throws IOException {
    synchronized (this) {
      Preconditions.checkArgument(index <= commitIndex, "index %s is not committed", index);
      if (index <= getBaseIndex()) {
        return;
      }
      updateState(builder -> builder.setBase(createMarker(index)));
      // The released segments cannot replace a damaged record of the base, so it is written twice.
      appendState(LogRecord.Type.STATE, state);
    }
    flush();
    segments.releaseSegments(index);
  }

  /**
   * Deletes the files that hold only discarded entries. Each other file is deleted once the log is
   * compacted through the returned index. Excludes {@link #compactThrough}.
   */
  public long beginErasure() throws IOException {
    segments.retireFiles(this::getLastIndex);
    long baseIndex;
    synchronized (this) {
      baseIndex = getBaseIndex();
      // This starts the next segment, which then has the base twice.
      appendState(LogRecord.Type.STATE, state);
    }
    flush();
    segments.releaseSegments(baseIndex);
    return getLastIndex();
  }

  /** Makes every earlier change durable. */
  public void flush() throws IOException {
    synchronized (flushLock) {
      if (flushFailure != null) {
        throw new IOException("an earlier flush of the log failed", flushFailure);
      }
      try {
        writePendingRecords();
      } catch (IOException e) {
        flushFailure = e;
        throw e;
      }
    }
  }

  /** Makes {@code entry} durable. If a running flush covers it, this only waits for that. */
  public void flushThrough(StoredEntry entry) throws IOException {
    synchronized (flushLock) {
      if (!entry.isFlushed()) {
        flush();
      }
    }
  }

  /** Drops cached bodies up to {@code index}, and further ones while the cache is too large. */
  public synchronized void evictThrough(long index) {
    long maxBytes = Math.min(MAX_CACHED_BYTES, cacheUsage.getLimitBytes());
    for (StoredEntry entry : entries.getRange(evictedIndex, Long.MAX_VALUE)) {
      if (entry.location == null
          || (entry.getIndex() > index
              && entries.getSizeBytes(evictedIndex, Long.MAX_VALUE) <= maxBytes)) {
        break;
      }
      entry.cachedBody = null;
      evictedIndex = entry.getIndex();
    }
    cacheUsage.setBytes(entries.getSizeBytes(evictedIndex, Long.MAX_VALUE));
  }

  /** Preallocates or frees spare segment files. A failure leaves the log usable. */
  public void maintainSpares() throws IOException {
    segments.maintainSpares();
  }

  /** Returns whether a write is waiting for disk space. Does not block. */
  public boolean isAwaitingSpace() {
    return segments.isAwaitingSpace();
  }

  /** Frees the spare segment files but one. A failure leaves the log usable. */
  public void deleteExcessSpares() throws IOException {
    segments.deleteExcessSpares();
  }

  @Override
  public void close() throws IOException {
    cacheUsage.setBytes(0);
    try (endMarker) {
      segments.close();
    }
  }

  private void writePendingRecords() throws IOException {
    List<PendingRecord> batch;
    long baseIndex;
    boolean soleVoter;
    synchronized (this) {
      if (pendingRecords.isEmpty()) {
        return;
      }
      batch = pendingRecords;
      pendingRecords = new ArrayList<>();
      pendingBytes = 0;
      baseIndex = getBaseIndex();
      soleVoter = isSoleVoter(getCommittedMembership()) || isSoleVoter(getLatestMembership());
    }
    List<Segment.Location> locations = new ArrayList<>(batch.size());
    for (PendingRecord pending : batch) {
      locations.add(segments.appendRecord(pending.record()));
    }
    segments.sync();
    if (soleVoter) {
      endMarker.writePosition(segments.getEnd());
    }
    for (int i = 0; i < batch.size(); i++) {
      StoredEntry entry = batch.get(i).entry();
      if (entry != null) {
        entry.location = locations.get(i);
      }
    }
    firstRetainedIndex = baseIndex + 1;
    evictThrough(0);
  }

  private void appendState(LogRecord.Type type, MemberState newState) {
    applyState(type, newState);
    pendingRecords.add(new PendingRecord(LogRecord.fromState(type, newState), null));
  }

  private void applyState(LogRecord.Type type, MemberState newState) {
    state = newState;
    entries.removeThrough(type == LogRecord.Type.RESET ? Long.MAX_VALUE : getBaseIndex());
    advanceCommitIndex(getBaseIndex());
    publishEnd();
  }

  private StoredEntry addEntry(LogRecord record) throws IOException {
    StoredEntry entry = entries.addEntry(record);
    publishEnd();
    return entry;
  }

  private void publishEnd() {
    latestMembership = getMembership(Long.MAX_VALUE);
    lastIndex = getBaseIndex() + entries.getEntryCount();
  }

  private void recoverState() throws IOException {
    segments.replayRecords(
        (record, location) -> {
          if (record.isEntry()) {
            addEntry(record).location = location;
            advanceCommitIndex(record.commitIndex());
          } else {
            applyState(record.type(), MemberState.parseFrom(record.body()));
          }
        });
    if (hasGap() || state.getDiskId().isEmpty()) {
      resetToDiscardedState();
    }
    // The readable log of a former sole voter would let it elect itself, so it rejoins as a
    // learner.
    boolean isFormerSoleVoter = hasLostGrowthOfGroup();
    if (!isFormerSoleVoter) {
      checkSoleVoterLog();
    }
    String diskId =
        isFormerSoleVoter || state.getDiskId().isEmpty()
            ? UUID.randomUUID().toString()
            : state.getDiskId();
    // Writing a record also syncs what the previous process left in the page cache.
    updateState(builder -> builder.setDiskId(diskId).setHistoryNumber(readHistoryNumber()));
  }

  /** Below level 4, version 0.3.0 may have written the term last, and kept an outdated number. */
  private int readHistoryNumber() {
    return state.getFeatureLevel() >= FeatureLevel.RELEASE_0_4 && state.hasHistoryNumber()
        ? state.getHistoryNumber()
        : Math.max(state.getHistoryNumber(), History.computeMaxNumber(state.getTerm()));
  }

  private boolean hasGap() {
    return entries.getRange(getBaseIndex(), getLastIndex()).size() != entries.getEntryCount();
  }

  /**
   * Damage can hide the state record that allowed the release of the older segments. The log then
   * restarts at that record's base, which to the group is a rolled-back disk.
   */
  private void resetToDiscardedState() throws IOException {
    List<LogRecord> records =
        segments.listDiscardedRecords().stream().filter(record -> !record.isEntry()).toList();
    if (!records.isEmpty()) {
      appendState(LogRecord.Type.RESET, MemberState.parseFrom(records.getLast().body()));
    } else if (hasGap()) {
      throw new CorruptLogException("entry " + (getBaseIndex() + 1) + " is missing");
    }
  }

  /** Returns whether damage hides that the group has grown from this voter to a full one. */
  private boolean hasLostGrowthOfGroup() throws IOException {
    if (!isSoleVoter(getCommittedMembership())) {
      return false;
    }
    Membership latest = Membership.getDefaultInstance();
    for (LogRecord record : segments.listDiscardedRecords()) {
      if (record.type() == LogRecord.Type.MEMBERSHIP) {
        latest = MembershipChange.parseFrom(record.body()).getMembership();
      }
    }
    return latest.getVotersCount() >= RaftOptions.MAX_VOTER_COUNT;
  }

  /** A sole voter commits only what it has flushed, and has no peer that could restore it. */
  private void checkSoleVoterLog() throws IOException {
    Optional<EndMarker.Position> syncedEnd = endMarker.readPosition();
    boolean soleVoter = isSoleVoter(getLatestMembership());
    if (soleVoter
        && segments.listDiscardedRecords().stream()
            .anyMatch(record -> record.commitIndex() > getLastIndex())) {
      throw new CorruptLogException("committed entry " + (getLastIndex() + 1) + " is unreadable");
    }
    if (syncedEnd.isPresent() && syncedEnd.get().isAfter(segments.getEnd())) {
      throw new CorruptLogException(
          "the only voter synced %d bytes of segment %d, but nothing after entry %d is readable"
              .formatted(syncedEnd.get().length(), syncedEnd.get().sequence(), getLastIndex()));
    }
    // A build before 0.3.0 writes no marker.
    Optional<Path> damagedFile =
        soleVoter && syncedEnd.isEmpty() ? segments.findDamagedFile() : Optional.empty();
    if (damagedFile.isPresent()) {
      throw new CorruptLogException("the header of " + damagedFile.get() + " is invalid");
    }
  }

  private boolean isSoleVoter(Membership membership) {
    return membership.getVotersCount() == 1
        && membership.getVoters(0).getDiskId().equals(state.getDiskId());
  }
}
