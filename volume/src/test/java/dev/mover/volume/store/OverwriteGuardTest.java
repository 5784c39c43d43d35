package dev.mover.volume.store;

import static dev.mover.volume.TestVolume.createBytes;
import static dev.mover.volume.TestVolume.createWrite;
import static dev.mover.volume.VolumeGeometry.CHUNK_BYTES;
import static dev.mover.volume.VolumeGeometry.GROUP_BYTES;
import static dev.mover.volume.VolumeGeometry.SECTOR_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mover.protocol.Change;
import dev.mover.protocol.DivergedEntry;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.storage.spi.DivergedReplica;
import dev.mover.volume.BlockWrite;
import dev.mover.volume.TemporaryDirectoryTest;
import dev.mover.volume.TestVolume;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** A follower's writes never erase a modification of its files, and a crash is no modification. */
class OverwriteGuardTest extends TemporaryDirectoryTest {
  private static final int SIZE_BYTES = 3 * GROUP_BYTES;
  private static final int MODIFIED_OFFSET = GROUP_BYTES + 100;
  private static final List<String> SPARSE_FILES = List.of("data", "hashes", "sums");

  enum MissedWrite {
    WHOLE_CHUNK(createWrite(GROUP_BYTES, CHUNK_BYTES, 3)),
    PART_OF_CHUNK(createWrite(GROUP_BYTES + 2000, 10, 3)),
    LONG_RUN(createWrite(0, SIZE_BYTES, 3)),
    SHORT_TRIM(BlockWrite.ofZeros(GROUP_BYTES, CHUNK_BYTES)),
    LONG_TRIM(BlockWrite.ofZeros(0, SIZE_BYTES));

    @SuppressWarnings("ImmutableEnumChecker")
    final BlockWrite write;

    MissedWrite(BlockWrite write) {
      this.write = write;
    }
  }

  enum Interruption {
    SUSPENDED,
    CLOSED,
    /** Killed after an unflushed write to the chunk that is then modified. */
    KILLED
  }

  @Property
  void missedWriteSavesTheModificationOfItsChunk(
      @ForAll MissedWrite missedWrite, @ForAll Interruption interruption) throws IOException {
    List<Change> changes = decideChanges(missedWrite);
    TestVolume follower = createFollower(changes.subList(0, 1));
    follower.applyChange(changes.get(1));
    follower.getStore().verifyOverwrittenData();
    if (interruption != Interruption.KILLED) {
      follower.getStore().flush();
    }
    if (interruption != Interruption.SUSPENDED) {
      follower.close();
    }

    modifyFollower();
    if (interruption != Interruption.SUSPENDED) {
      follower = openFollower();
    }
    applyMissingChanges(follower, changes);
    follower.getStore().flush();
    follower.close();

    try (TestVolume reopened = openFollower()) {
      reopened.getStore().verify(true);
      assertThatThrownBy(reopened.getStore()::verifyOverwrittenData)
          .isInstanceOf(CorruptCopyException.class)
          .hasMessageContaining("bytes 524288-528383");
      assertThatThrownBy(() -> reopened.getStore().verifyBeforeRedo(List.of()))
          .isInstanceOf(CorruptCopyException.class);
    }
    assertModificationIsRecoverable();
  }

  @Property
  void modificationUnderAnUncommittedWriteIsFoundBeforeARestore(
      @ForAll MissedWrite missedWrite, @ForAll boolean isApplied) throws IOException {
    List<Change> changes = decideChanges(missedWrite);
    try (TestVolume follower = createFollower(changes.subList(0, 1))) {
      applyMissingChanges(follower, changes.subList(0, isApplied ? 3 : 2));
    }

    try (TestVolume follower = openFollower()) {
      follower.getStore().verifyBeforeRedo(changes);
      modifyFollower();
      assertThatThrownBy(() -> follower.getStore().verifyBeforeRedo(changes))
          .isInstanceOf(CorruptCopyException.class);
    }
  }

  @Property
  void redoOfAnUnflushedReplicaFindsOnlyAModification(
      @ForAll MissedWrite missedWrite, @ForAll boolean isModified) throws IOException {
    List<Change> changes = decideChanges(missedWrite);
    try (TestVolume follower = TestVolume.create(getFollowerPath(), SIZE_BYTES)) {
      applyMissingChanges(follower, changes.subList(0, 2));
    }
    if (isModified) {
      modifyFollower();
    }

    try (TestVolume follower =
        new TestVolume(
            new VolumeResourceStore()
                .openUnflushed(getFollowerPath(), TestVolume.createSpec(SIZE_BYTES))
                .orElseThrow())) {
      applyMissingChanges(follower, changes);
      follower.getStore().flush();
      follower.getStore().verify(true);
      if (isModified) {
        assertThatThrownBy(follower.getStore()::verifyOverwrittenData)
            .isInstanceOf(CorruptCopyException.class);
        assertThat(exportModifiedBytes()).containsExactly(2, 9, 2);
      } else {
        follower.getStore().verifyOverwrittenData();
      }
    }
  }

  @Example
  void addedFileIsADifferenceThatCannotBeSaved() throws IOException {
    try (TestVolume follower = createFollower(decideChanges(MissedWrite.WHOLE_CHUNK))) {
      Files.copy(getFollowerPath().resolve("data"), getFollowerPath().resolve("repaired.img"));

      follower.getStore().verify(true);
      assertThatThrownBy(follower.getStore()::verifyOverwrittenData)
          .hasMessageContaining("repaired.img");
    }
    assertThat(listDivergedEntries())
        .extracting(DivergedEntry::getProblem)
        .containsExactly("repaired.img is not a file of a volume");
  }

  @Example
  void changeOfAnOlderLeaderIsCheckedAgainstTheStoredHashes() throws IOException {
    List<Change> changes = removePreviousHashes(decideChanges(MissedWrite.WHOLE_CHUNK));
    try (TestVolume follower = createFollower(changes.subList(0, 2))) {
      modifyFollower();
      follower.applyChange(changes.get(2));
      assertThatThrownBy(follower.getStore()::verifyOverwrittenData)
          .isInstanceOf(CorruptCopyException.class);
    }
  }

  @Example
  void currentCopyServesTheWriteAndDiscardsTheSavedChunk() throws IOException {
    List<Change> changes = decideChanges(MissedWrite.WHOLE_CHUNK);
    try (TestVolume follower = createFollower(changes.subList(0, 2))) {
      modifyFollower();
      follower.applyChange(changes.get(2));
      assertThat(follower.read(GROUP_BYTES, CHUNK_BYTES)).containsOnly(3);
      follower.writeBack();

      follower.getStore().discardOverwrittenData(2);
      assertThat(getFollowerPath().resolve(OverwrittenChunks.FILE_NAME)).exists();
      follower.getStore().discardOverwrittenData(3);
      assertThat(getFollowerPath().resolve(OverwrittenChunks.FILE_NAME)).doesNotExist();
    }
  }

  /** Each page of each file has the content of a random version since the last flush. */
  @Property(tries = 60, seed = "4")
  void crashIsNoModification(
      @ForAll long seed, @ForAll boolean hasOlderLeader, @ForAll boolean isRedone)
      throws IOException {
    Random random = new Random(seed);
    List<Change> changes = new ArrayList<>();
    try (TestVolume leader = TestVolume.create(directory.resolve("leader"), SIZE_BYTES)) {
      VolumeModel model = new VolumeModel(SIZE_BYTES);
      for (int index = 0; index < 10; index++) {
        changes.addAll(model.writeRandomBatches(leader, random, 1));
      }
    }
    if (hasOlderLeader) {
      changes = removePreviousHashes(changes);
    }
    List<List<byte[]>> images = new ArrayList<>();
    try (TestVolume follower = createFollower(changes.subList(0, 4))) {
      images.add(readFollowerFiles(follower));
      for (Change change : changes.subList(4, 9)) {
        follower.applyChange(change);
        images.add(readFollowerFiles(follower));
      }
    }
    for (int file = 0; file < SPARSE_FILES.size(); file++) {
      for (int offset = 0; offset < images.getFirst().get(file).length; offset += CHUNK_BYTES) {
        byte[] image = images.get(random.nextInt(images.size())).get(file);
        overwriteBytes(
            getFollowerPath().resolve(SPARSE_FILES.get(file)),
            offset,
            Arrays.copyOfRange(image, offset, offset + CHUNK_BYTES));
      }
    }
    try (TestVolume follower = openFollower()) {
      applyMissingChanges(follower, changes.subList(0, 4 + random.nextInt(5)));
      if (random.nextBoolean()) {
        follower.getStore().flush();
      }
    }

    try (TestVolume follower = openFollower()) {
      if (isRedone) {
        applyMissingChanges(follower, changes);
        follower.getStore().verifyOverwrittenData();
        follower.getStore().verify(true);
      } else {
        follower.getStore().verifyBeforeRedo(changes);
      }
    }
    assertThat(getFollowerPath().resolve(OverwrittenChunks.FILE_NAME)).doesNotExist();
  }

  @Example
  void chunkThatAPowerLossToreBetweenSectorsIsKeptAndRedone() throws IOException {
    List<Change> changes = decideChanges(MissedWrite.WHOLE_CHUNK);
    try (TestVolume follower = createFollower(changes.subList(0, 2))) {
      follower.applyChange(changes.get(2));
    }
    overwriteBytes(getFollowerPath().resolve("data"), GROUP_BYTES, createBytes(SECTOR_BYTES, 2));
    Files.setLastModifiedTime(
        getFollowerPath().resolve(DirtyMarker.FILE_NAME), FileTime.fromMillis(0));

    try (TestVolume follower = openFollower()) {
      follower.applyChange(changes.get(2));
      follower.getStore().verify(true);
      assertThatThrownBy(follower.getStore()::verifyOverwrittenData)
          .isInstanceOf(CorruptCopyException.class);

      follower.getStore().discardOverwrittenData(Long.MAX_VALUE);
      follower.getStore().verifyOverwrittenData();
    }
  }

  @Property
  void newestModificationIsExportedAndAnEarlierOneIsReported(@ForAll boolean isOverwrittenAgain)
      throws IOException {
    List<Change> changes = decideChanges(MissedWrite.WHOLE_CHUNK);
    try (TestVolume follower = createFollower(changes.subList(0, 1))) {
      modifyFollower();
      follower.applyChange(changes.get(1));
      follower.getStore().flush();
      overwriteBytes(getFollowerPath().resolve("data"), MODIFIED_OFFSET, createBytes(1, 8));
      if (isOverwrittenAgain) {
        follower.applyChange(changes.get(2));
        follower.getStore().flush();
      }
    }

    assertThat(exportModifiedBytes()).containsExactly(2, 8, 2);
    assertThat(listDivergedEntries())
        .filteredOn(entry -> !entry.getProblem().isEmpty())
        .singleElement()
        .satisfies(entry -> assertThat(entry.getProblem()).contains("524288 was modified again"));
  }

  private DivergedReplica openDivergedFollower() {
    return new VolumeResourceStore()
        .openDiverged(getFollowerPath(), TestVolume.createSpec(SIZE_BYTES));
  }

  private List<DivergedEntry> listDivergedEntries() throws IOException {
    List<DivergedEntry> entries = new ArrayList<>();
    openDivergedFollower().listEntries(entries::add);
    return entries;
  }

  private void assertModificationIsRecoverable() throws IOException {
    assertThat(listDivergedEntries())
        .containsExactly(
            DivergedEntry.newBuilder()
                .setOffsetBytes(GROUP_BYTES)
                .setLengthBytes(CHUNK_BYTES)
                .build());
    assertThat(exportModifiedBytes()).containsExactly(2, 9, 2);
  }

  private byte[] exportModifiedBytes() throws IOException {
    ByteBuffer export =
        ByteBuffer.wrap(TestVolume.encodeBody(openDivergedFollower()::exportContent));
    byte[] image = new byte[(int) export.getLong()];
    for (long offset = export.getLong(); offset >= 0; offset = export.getLong()) {
      export.get(image, (int) offset, export.getInt());
    }
    return Arrays.copyOfRange(image, MODIFIED_OFFSET - 1, MODIFIED_OFFSET + 2);
  }

  private List<Change> decideChanges(MissedWrite missedWrite) throws IOException {
    try (TestVolume leader = TestVolume.create(directory.resolve("leader"), SIZE_BYTES)) {
      return List.of(
          leader.write(createWrite(0, SIZE_BYTES, 1)),
          leader.write(createWrite(GROUP_BYTES, CHUNK_BYTES, 2)),
          leader.write(missedWrite.write));
    }
  }

  private static List<Change> removePreviousHashes(List<Change> changes) throws IOException {
    List<Change> results = new ArrayList<>();
    for (Change change : changes) {
      VolumeChange.Builder body = VolumeChange.parseFrom(change.getBody()).toBuilder();
      body.getRunsBuilderList().forEach(ChunkRun.Builder::clearPreviousHashes);
      results.add(change.toBuilder().setBody(body.build().toByteString()).build());
    }
    return results;
  }

  private TestVolume createFollower(List<Change> flushedChanges) throws IOException {
    TestVolume follower = TestVolume.create(getFollowerPath(), SIZE_BYTES);
    applyMissingChanges(follower, flushedChanges);
    follower.getStore().flush();
    return follower;
  }

  private TestVolume openFollower() throws IOException {
    return TestVolume.open(getFollowerPath(), SIZE_BYTES);
  }

  private static void applyMissingChanges(TestVolume volume, List<Change> changes)
      throws IOException {
    int version = (int) volume.getStore().getVersionedDigest().version();
    for (Change change : changes.subList(version, changes.size())) {
      volume.applyChange(change);
    }
  }

  private List<byte[]> readFollowerFiles(TestVolume follower) throws IOException {
    // Waits for the background writes.
    follower.getStore().verifyOverwrittenData();
    List<byte[]> contents = new ArrayList<>();
    for (String name : SPARSE_FILES) {
      contents.add(Files.readAllBytes(getFollowerPath().resolve(name)));
    }
    return contents;
  }

  private void modifyFollower() throws IOException {
    overwriteBytes(getFollowerPath().resolve("data"), MODIFIED_OFFSET, createBytes(1, 9));
  }

  private Path getFollowerPath() {
    return directory.resolve("follower");
  }
}
