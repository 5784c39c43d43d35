package dev.mover.replication.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import dev.mover.replication.proto.LogPosition;
import dev.mover.replication.proto.Member;
import dev.mover.replication.proto.MemberState;
import dev.mover.replication.proto.MembershipChange;
import dev.mover.replication.proto.SnapshotMarker;
import dev.mover.replication.proto.WireEntry;
import dev.mover.runtime.file.DirectIo;
import dev.mover.runtime.file.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import net.jqwik.api.lifecycle.AfterTry;
import net.jqwik.api.lifecycle.BeforeTry;

class LogStoreTest {
  private static final int SEGMENT_BYTES = 2048;
  private Path directory;

  @BeforeTry
  void createDirectory() throws IOException {
    directory = Files.createTempDirectory("log-store-test");
  }

  @AfterTry
  void deleteDirectory() throws IOException {
    DurableFiles.deleteRecursively(directory);
  }

  @Example
  void erasureLeavesNoByteOfEarlierEntriesInAnyFile() throws IOException {
    Random random = new Random(1);
    WireEntry secret =
        WireEntry.newBuilder().setBody(ByteString.copyFromUtf8("secret".repeat(50))).build();
    WireEntry later;
    try (LogStore store = LogStore.open(directory, SEGMENT_BYTES)) {
      for (long index = 1; index <= 100; index++) {
        store.appendEntry(index, secret);
        store.flush();
        if (index % 40 == 0) {
          store.advanceCommitIndex(index);
          store.compactThrough(index);
        }
      }
      // The replaced entries above 90 must not keep their segments.
      appendRandomEntry(store, 90, random);

      long requiredIndex = store.beginErasure();
      later = appendRandomEntry(store, 91, random);
      assertThat(readEntries(store)).containsEntry(81L, secret).hasSize(11);
      store.advanceCommitIndex(requiredIndex);
      store.compactThrough(requiredIndex);
    }

    for (Path file : listFiles()) {
      assertThat(Files.readString(file, ISO_8859_1)).doesNotContain("secret");
    }
    try (LogStore store = LogStore.open(directory, SEGMENT_BYTES)) {
      assertThat(readEntries(store)).isEqualTo(Map.of(91L, later));
    }
  }

  @Property(tries = 25, seed = "1", shrinking = ShrinkingMode.OFF)
  void matchesAModelThroughOverwritesCompactionsResetsAndRestarts(@ForAll long seed)
      throws IOException {
    Random random = new Random(seed);
    NavigableMap<Long, WireEntry> expected = new TreeMap<>();
    LogStore store = LogStore.open(directory, SEGMENT_BYTES);
    for (int step = 0; step < 120; step++) {
      long index = random.nextLong(store.getCommitIndex(), store.getLastIndex() + 1);
      switch (random.nextInt(16)) {
        case 0, 1 -> {
          store.advanceCommitIndex(index);
          store.compactThrough(index);
          expected.headMap(index, true).clear();
        }
        case 2 -> {
          store.resetTo(
              SnapshotMarker.newBuilder()
                  .setPosition(LogPosition.newBuilder().setIndex(index + 1 + random.nextInt(3)))
                  .build());
          expected.clear();
        }
        case 3 -> {
          store.updateState(state -> state.setTerm(state.getTerm() + 1));
          MemberState state = store.getState();
          store.flush();
          store.close();
          store = LogStore.open(directory, SEGMENT_BYTES);
          assertThat(store.getState()).isEqualTo(state);
        }
        case 4 -> {
          store.flush();
          store.evictThrough(index);
        }
        case 5 -> {
          expected.tailMap(index, false).clear();
          expected.put(index + 1, appendRandomEntry(store, index + 1, random));
        }
        default ->
            expected.put(
                store.getLastIndex() + 1,
                appendRandomEntry(store, store.getLastIndex() + 1, random));
      }
      assertThat(readEntries(store)).isEqualTo(expected);
    }
    store.close();
  }

  @Property(tries = 40, seed = "2", shrinking = ShrinkingMode.OFF)
  void tornTailIsDiscardedAndLaterAppendsSurvive(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    Map<Long, WireEntry> expected = new TreeMap<>();
    long tornOffset;
    try (LogStore store = LogStore.open(directory)) {
      expected.put(1L, appendRandomEntry(store, 1, random));
      long start = flushAndGetSize(store);
      appendRandomEntry(store, 2, random);
      tornOffset = random.nextLong(start, flushAndGetSize(store));
      appendRandomEntry(store, 3, random);
      store.flush();
    }
    damageFile(listFiles().getFirst(), tornOffset, random);
    try (LogStore store = LogStore.open(directory)) {
      assertThat(readEntries(store)).isEqualTo(expected);
      expected.put(2L, appendRandomEntry(store, 2, random));
      store.flush();
    }
    try (LogStore store = LogStore.open(directory)) {
      assertThat(readEntries(store)).isEqualTo(expected);
    }
  }

  @Property(tries = 100, seed = "3", shrinking = ShrinkingMode.OFF)
  void damageIsRefusedOrLosesOnlyPartOfTheLastSegment(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    NavigableMap<Long, WireEntry> written = new TreeMap<>();
    try (LogStore store = LogStore.open(directory, SEGMENT_BYTES)) {
      for (long index = 1; index <= 30; index++) {
        written.put(index, appendRandomEntry(store, index, random));
      }
      store.flush();
    }
    Path file;
    boolean lastSegment;
    try (SegmentPool pool = new SegmentPool(directory, new AtomicInteger())) {
      List<Segment> segments = pool.openSegments();
      int position = random.nextInt(segments.size());
      file = segments.get(position).file.path();
      lastSegment = position == segments.size() - 1;
    }
    damageFile(
        file,
        random.nextLong(random.nextInt(4) == 0 ? Segment.HEADER_BYTES : readValidLength(file)),
        random);
    if (lastSegment) {
      try (LogStore store = LogStore.open(directory, SEGMENT_BYTES)) {
        assertThat(readEntries(store))
            .isNotEmpty()
            .isEqualTo(written.headMap(store.getLastIndex(), true));
      }
    } else {
      assertThatThrownBy(() -> LogStore.open(directory, SEGMENT_BYTES))
          .isInstanceOf(CorruptLogException.class);
    }
  }

  @Example
  void recordsOfAReusedFileDoNotReappear() throws IOException {
    SegmentFile file = SegmentFile.open(directory.resolve("reused"));
    // The first record ends at a block boundary, so no padding overwrites the stale second one.
    byte[] body =
        new byte[DirectIo.ALIGNMENT_BYTES - Segment.HEADER_BYTES - Segment.RECORD_HEADER_BYTES];
    LogRecord record = new LogRecord(LogRecord.Type.COMMANDS, 1, 1, 0, ByteString.copyFrom(body));
    WriteBuffer buffer = new WriteBuffer(new AtomicInteger());
    Segment firstUse = Segment.create(file, 1, 0, buffer);
    firstUse.appendRecord(record, buffer);
    firstUse.appendRecord(record, buffer);
    Segment.create(file, 1, 0, buffer).appendRecord(record, buffer);
    buffer.drain();
    List<LogRecord> found = new ArrayList<>();
    Segment.open(file).orElseThrow().scanRecords((scanned, _) -> found.add(scanned));
    file.close();
    assertThat(found).containsExactly(record);
  }

  @Example
  void compactionBoundsTheFileCount() throws IOException {
    Random random = new Random(4);
    try (LogStore store = LogStore.open(directory, SEGMENT_BYTES)) {
      for (long index = 1; index <= 100; index++) {
        appendRandomEntry(store, index, random);
        store.advanceCommitIndex(index);
        store.compactThrough(index);
      }
      assertThat(store.getFirstRetainedIndex()).isEqualTo(101);
    }
    assertThat(listFiles()).hasSize(2);
  }

  @Example
  void damageToAnEvictedEntryIsDetected() throws IOException {
    Random random = new Random(5);
    try (LogStore store = LogStore.open(directory)) {
      appendRandomEntry(store, 1, random);
      damageFile(listFiles().getFirst(), flushAndGetSize(store) - 1, random);
      store.evictThrough(1);
      assertThatThrownBy(() -> readEntries(store)).isInstanceOf(CorruptLogException.class);
    }
  }

  @Example
  void soleVoterRefusesDamageToACommittedEntry() throws IOException {
    Random random = new Random(6);
    long offset;
    try (LogStore store = LogStore.open(directory)) {
      makeSoleVoter(store);
      appendRandomEntry(store, 1, random);
      offset = flushAndGetSize(store) - 1;
      store.advanceCommitIndex(1);
      appendRandomEntry(store, 2, random);
      store.flush();
    }
    Path file = listFiles().getFirst();
    byte[] content = Files.readAllBytes(file);
    content[(int) offset] ^= 1;
    Files.write(file, content);
    assertThatThrownBy(() -> LogStore.open(directory))
        .hasMessageContaining("committed entry 1 is unreadable");
  }

  @Example
  void formerSoleVoterWithADamagedLogTakesANewDiskId() throws IOException {
    Random random = new Random(11);
    long offset;
    String diskId;
    try (LogStore store = LogStore.open(directory)) {
      makeSoleVoter(store);
      diskId = store.getState().getDiskId();
      appendRandomEntry(store, 1, random);
      offset = flushAndGetSize(store) - 1;
      store.advanceCommitIndex(1);
      MembershipChange.Builder growth = MembershipChange.newBuilder();
      for (String voterId : List.of(diskId, "second", "third")) {
        growth.getMembershipBuilder().setIndex(2).addVotersBuilder().setDiskId(voterId);
      }
      store.appendEntry(
          2,
          WireEntry.newBuilder()
              .setMembershipChange(true)
              .setBody(growth.build().toByteString())
              .build());
      store.flush();
    }
    flipBit(listFiles().getFirst(), offset);

    for (int start = 0; start < 2; start++) {
      try (LogStore store = LogStore.open(directory)) {
        assertThat(store.getLastIndex()).isZero();
        assertThat(store.getState().getDiskId()).isNotEmpty().isNotEqualTo(diskId);
      }
    }
  }

  @Property(tries = 40, seed = "7", shrinking = ShrinkingMode.OFF)
  void soleVoterRefusesAnyDamageToItsNewestSegment(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    Path file = writeSecondSegmentAsSoleVoter(random);
    long length = readValidLength(file);
    long offset =
        switch (random.nextInt(3)) {
          case 0 -> random.nextLong(Segment.HEADER_BYTES);
          case 1 -> length - 1;
          default -> random.nextLong(length);
        };
    damageFile(file, offset, random);

    assertThatThrownBy(() -> LogStore.open(directory)).isInstanceOf(CorruptLogException.class);
  }

  @Example
  void soleVoterWithoutAnEndMarkerRefusesADamagedHeader() throws IOException {
    flipBit(writeSecondSegmentAsSoleVoter(new Random(8)), 24);
    Files.delete(directory.resolve("end"));

    assertThatThrownBy(() -> LogStore.open(directory)).hasMessageContaining("header");
  }

  @Example
  void soleVoterDiscardsAnEntryThatWasNeverSynced() throws IOException {
    Random random = new Random(9);
    Path file = writeSecondSegmentAsSoleVoter(random);
    long length = readValidLength(file);
    byte[] content = Files.readAllBytes(file);
    // The start of a record, as a torn write leaves it.
    System.arraycopy(content, Segment.HEADER_BYTES, content, (int) length, 20);
    Files.write(file, content);

    try (LogStore store = LogStore.open(directory)) {
      assertThat(store.getLastIndex()).isEqualTo(3);
    }
  }

  @Property(tries = 100, seed = "10", shrinking = ShrinkingMode.OFF)
  void flippedBitInTheOnlySegmentLeavesAnEarlierStateOfTheLog(@ForAll long seed)
      throws IOException {
    Random random = new Random(seed);
    NavigableMap<Long, WireEntry> written = new TreeMap<>();
    String diskId;
    try (LogStore store = LogStore.open(directory)) {
      diskId = store.getState().getDiskId();
      appendRandomEntry(store, 1, random);
      store.flush();
    }
    Path releasedFile = listFiles().getFirst();
    try (LogStore store = LogStore.open(directory)) {
      for (long index = 2; index <= 4; index++) {
        written.put(index, appendRandomEntry(store, index, random));
      }
      store.advanceCommitIndex(3);
      store.compactThrough(3);
    }
    Path file = findOtherFile(releasedFile);
    flipBit(
        file,
        random.nextLong(random.nextInt(4) == 0 ? Segment.HEADER_BYTES : readValidLength(file)));

    for (int startCount = 0; startCount < 2; startCount++) {
      try (LogStore store = LogStore.open(directory)) {
        assertThat(store.getState().getDiskId()).isEqualTo(diskId);
        assertThat(readEntries(store))
            .isEqualTo(written.subMap(store.getBaseIndex(), false, store.getLastIndex(), true));
      }
    }
  }

  @Example
  void openSyncsASegmentWhoseReleaseWasInterrupted() throws IOException {
    // Two files, because the next segment reuses one and syncs it anyway.
    LogStore.open(directory).close();
    LogStore.open(directory).close();
    List<Path> releasedFiles = listFiles();
    LogStore.open(directory).close();
    for (Path file : releasedFiles) {
      Files.write(file, new byte[DirectIo.ALIGNMENT_BYTES]);
    }

    Path recordingFile = directory.resolve("syncs.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      LogStore.open(directory).close();
      recording.dump(recordingFile);
    }

    assertThat(RecordingFile.readAllEvents(recordingFile))
        .extracting(event -> Path.of(event.getString("path")))
        .containsAll(releasedFiles);
  }

  @Example
  void unknownFormatVersionIsRefused() throws IOException {
    LogStore.open(directory).close();
    Path file = listFiles().getFirst();
    ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(file)).putInt(8, 2);
    CRC32C checksum = new CRC32C();
    checksum.update(content.slice(4, Segment.HEADER_BYTES - 4));
    Files.write(file, content.putInt(0, (int) checksum.getValue()).array());
    assertThatThrownBy(() -> LogStore.open(directory)).hasMessageContaining("format version 2");
  }

  private static void makeSoleVoter(LogStore store) {
    store.updateState(
        state ->
            state
                .getBaseBuilder()
                .getMembershipBuilder()
                .addVoters(Member.newBuilder().setDiskId(state.getDiskId())));
  }

  /** Returns the file of the second segment, which holds the entries 1 to 3. */
  private Path writeSecondSegmentAsSoleVoter(Random random) throws IOException {
    try (LogStore store = LogStore.open(directory)) {
      makeSoleVoter(store);
      store.flush();
    }
    Path firstFile = listFiles().getFirst();
    try (LogStore store = LogStore.open(directory)) {
      for (long index = 1; index <= 3; index++) {
        appendRandomEntry(store, index, random);
        store.flush();
        store.advanceCommitIndex(index);
      }
    }
    return findOtherFile(firstFile);
  }

  private Path findOtherFile(Path excluded) throws IOException {
    return listFiles().stream().filter(file -> !file.equals(excluded)).findFirst().orElseThrow();
  }

  private static void flipBit(Path file, long offset) throws IOException {
    byte[] content = Files.readAllBytes(file);
    content[(int) offset] ^= 1;
    Files.write(file, content);
  }

  @CanIgnoreReturnValue
  private static WireEntry appendRandomEntry(LogStore store, long index, Random random)
      throws IOException {
    byte[] body = new byte[random.nextInt(500)];
    random.nextBytes(body);
    WireEntry entry =
        WireEntry.newBuilder()
            .setTerm(random.nextInt(100))
            .setBody(ByteString.copyFrom(body))
            .build();
    store.appendEntry(index, entry);
    return entry;
  }

  private static Map<Long, WireEntry> readEntries(LogStore store) throws IOException {
    Map<Long, WireEntry> entries = new TreeMap<>();
    for (StoredEntry entry : store.getEntries(0, Long.MAX_VALUE, Long.MAX_VALUE)) {
      entries.put(
          entry.getIndex(),
          WireEntry.newBuilder().setTerm(entry.getTerm()).setBody(entry.readBody()).build());
    }
    return entries;
  }

  /** Truncates the file at {@code offset}, or flips a bit there. */
  private static void damageFile(Path file, long offset, Random random) throws IOException {
    byte[] content = Files.readAllBytes(file);
    content[(int) offset] ^= (byte) (1 << random.nextInt(8));
    Files.write(file, random.nextBoolean() ? content : Arrays.copyOf(content, (int) offset));
  }

  private long flushAndGetSize(LogStore store) throws IOException {
    store.flush();
    return readValidLength(listFiles().getFirst());
  }

  /** Returns the size of a segment file without its padding. */
  private static long readValidLength(Path path) throws IOException {
    try (SegmentFile file = SegmentFile.open(path)) {
      Segment segment = Segment.open(file).orElseThrow();
      segment.scanRecords((_, _) -> {});
      return segment.getLength();
    }
  }

  private List<Path> listFiles() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.filter(file -> file.toString().endsWith(".segment")).toList();
    }
  }
}
