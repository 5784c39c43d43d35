package dev.mover.volume.store;

import static dev.mover.volume.TestVolume.createWrite;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Preconditions;
import com.google.protobuf.ByteString;
import dev.mover.protocol.Change;
import dev.mover.protocol.ResourceSpec;
import dev.mover.storage.spi.CopySnapshot;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.storage.spi.DirectSnapshotSource;
import dev.mover.storage.spi.SavedDataTarget.SpaceCheck;
import dev.mover.storage.spi.SnapshotSource;
import dev.mover.volume.TestVolume;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A replica at version 2 is restored from a source that has overwritten, added and zeroed data. */
final class UndoLogTest {
  private static final int MIB = 1 << 20;
  private static final int SIZE_BYTES = 16 * MIB;
  private static final ResourceSpec SPEC = TestVolume.createSpec(SIZE_BYTES);
  private static final SpaceCheck AMPLE_SPACE = _ -> {};
  private static final SpaceCheck FULL_DISK =
      byteCount -> {
        throw new IOException("no space for " + byteCount + " bytes");
      };

  private final VolumeResourceStore store = new VolumeResourceStore();
  private Path replica;
  private TestVolume source;
  private byte[] previousContent;

  @BeforeEach
  void createReplicas(@TempDir Path directory) throws IOException {
    replica = directory.resolve("replica");
    source = TestVolume.create(directory.resolve("source"), SIZE_BYTES);
    try (TestVolume older = TestVolume.create(replica, SIZE_BYTES)) {
      older.applyChange(source.write(createWrite(0, 4 * MIB, 1)));
      older.applyChange(source.write(createWrite(8 * MIB + 4096, 8192, 2)));
      older.getStore().flush();
    }
    previousContent = source.read(0, SIZE_BYTES);
  }

  @AfterEach
  void closeSource() {
    source.close();
  }

  @Test
  void repeatedlyInterruptedRestoreIsRolledBack() throws IOException {
    modifySource();
    interruptRestore(AMPLE_SPACE);
    // The end of a record that a crash has torn.
    Files.write(replica.resolve("undo/ranges"), new byte[] {1, 2, 3}, StandardOpenOption.APPEND);
    source.write(createWrite(0, 4 * MIB, 6));
    interruptRestore(AMPLE_SPACE);

    store.rollBackRestore(replica, SPEC, 3);
    assertThat(store.open(replica, SPEC)).isEmpty();
    store.rollBackRestore(replica, SPEC, 2);

    assertReplicaContent(previousContent);
  }

  @Test
  void dirtyReplicaIsRolledBackAndRedone() throws IOException {
    Change change = source.write(createWrite(MIB, MIB, 7));
    byte[] expectedContent = source.read(0, SIZE_BYTES);
    try (TestVolume older = TestVolume.open(replica, SIZE_BYTES)) {
      older.applyChange(change);
    }
    modifySource();
    interruptRestore(AMPLE_SPACE);

    store.rollBackRestore(replica, SPEC, 2);

    try (TestVolume older = TestVolume.open(replica, SIZE_BYTES)) {
      assertThat(older.getStore().needsRedo()).isTrue();
      older.applyChange(change);
      older.getStore().flush();
    }
    assertReplicaContent(expectedContent);
  }

  @Test
  void damagedLogIsNotServed() throws IOException {
    modifySource();
    interruptRestore(AMPLE_SPACE);
    Files.write(replica.resolve("undo/ranges"), new byte[0]);

    assertThatThrownBy(() -> store.rollBackRestore(replica, SPEC, 2))
        .isInstanceOf(CorruptCopyException.class);
    assertThat(store.open(replica, SPEC)).isEmpty();
  }

  @Test
  void restoreCompletesWithAndWithoutSpaceForTheLog() throws IOException {
    modifySource();
    for (SpaceCheck spaceCheck : new SpaceCheck[] {AMPLE_SPACE, FULL_DISK}) {
      interruptRestore(AMPLE_SPACE);
      try (CopySnapshot snapshot = source.getStore().openSnapshot()) {
        store.restoreReversibly(replica, SPEC, createSource(snapshot, 100), spaceCheck).close();
      }
      assertThat(UndoLog.getDirectory(replica)).doesNotExist();
      assertReplicaContent(source.read(0, SIZE_BYTES));
      source.write(createWrite(0, 4 * MIB, 8));
    }
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class, value = "rebuild-group-during-catch-up")
  void restoreOnAFullDiskIsRolledBack() throws IOException {
    modifySource();
    interruptRestore(FULL_DISK);

    store.rollBackRestore(replica, SPEC, 2);

    assertThat(replica.resolve(VolumeState.FILE_NAME)).exists();
  }

  private void modifySource() throws IOException {
    source.write(createWrite(MIB, 2 * MIB, 3));
    source.write(createWrite(8 * MIB, 8192, 0));
    source.write(createWrite(12 * MIB, 2 * MIB, 4));
  }

  /** The source fails after the first pass has written every chunk. */
  private void interruptRestore(SpaceCheck spaceCheck) throws IOException {
    try (CopySnapshot snapshot = source.getStore().openSnapshot()) {
      store.restoreReversibly(replica, SPEC, createSource(snapshot, 1), spaceCheck).close();
      throw new IllegalStateException("the restore was not interrupted");
    } catch (ConnectException _) {
      Preconditions.checkState(
          Arrays.equals(
              Files.readAllBytes(replica.resolve(VolumeFiles.DATA_FILE)),
              source.read(0, SIZE_BYTES)));
    }
  }

  private static SnapshotSource createSource(CopySnapshot snapshot, int maxDeltaCount) {
    AtomicInteger deltaCount = new AtomicInteger();
    return new DirectSnapshotSource() {
      @Override
      public InputStream fetch(ByteString request) throws IOException {
        if (SnapshotRequest.parseFrom(request).getType() == SnapshotRequest.Type.DELTA
            && deltaCount.incrementAndGet() > maxDeltaCount) {
          throw new ConnectException("the source has stopped");
        }
        return new ByteArrayInputStream(
            TestVolume.encodeBody(output -> snapshot.serve(request, output)));
      }

      @Override
      public void reportRemainder(long remainingBytes) {}
    };
  }

  private void assertReplicaContent(byte[] expected) throws IOException {
    try (TestVolume volume = TestVolume.open(replica, SIZE_BYTES)) {
      assertThat(Arrays.mismatch(volume.read(0, SIZE_BYTES), expected)).isEqualTo(-1);
      volume.getStore().verify(true);
    }
  }
}
