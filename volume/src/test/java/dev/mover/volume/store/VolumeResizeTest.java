package dev.mover.volume.store;

import static dev.mover.volume.TestVolume.createWrite;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.mover.protocol.Change;
import dev.mover.protocol.Digest;
import dev.mover.protocol.ResourceSpec;
import dev.mover.storage.spi.CopySnapshot;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.storage.spi.DirectSnapshotSource;
import dev.mover.storage.spi.InvalidRequestException;
import dev.mover.storage.spi.SnapshotSource;
import dev.mover.storage.spi.VersionedDigest;
import dev.mover.volume.TestVolume;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.ConnectException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Every call passes the spec of the volume's creation, as a member whose log lags does. */
final class VolumeResizeTest {
  private static final int MIB = 1 << 20;
  private static final int OLD_BYTES = 16 * MIB + 512;

  /** Its last group has its sum on a later page. */
  private static final long NEW_BYTES = 200L * MIB + 1024;

  private static final ResourceSpec SPEC = TestVolume.createSpec(OLD_BYTES);

  @FunctionalInterface
  private interface RequestHook {
    void acceptRequest(SnapshotRequest request) throws IOException;
  }

  private final VolumeResourceStore store = new VolumeResourceStore();
  private Path replica;
  private Path sourceDirectory;
  private TestVolume source;

  @BeforeEach
  void createEqualReplicas(@TempDir Path directory) throws IOException {
    replica = directory.resolve("replica");
    sourceDirectory = directory.resolve("source");
    source = TestVolume.create(sourceDirectory, OLD_BYTES);
    try (TestVolume older = TestVolume.create(replica, OLD_BYTES)) {
      for (int index = 0; index < 4; index++) {
        older.applyChange(source.write(createWrite(512 + index * 4L * MIB, 4 * MIB, index + 1)));
      }
      older.getStore().flush();
    }
  }

  @AfterEach
  void closeSource() {
    source.close();
  }

  @Test
  void newRangeReadsAsZerosAndKeepsTheDigest() throws IOException {
    Digest digest = source.getStore().getVersionedDigest().digest();
    assertThatThrownBy(() -> source.write(createWrite(OLD_BYTES, 1, 9)))
        .isInstanceOf(InvalidRequestException.class);

    source.resize(NEW_BYTES);

    assertThat(source.getStore().getVersionedDigest().digest()).isEqualTo(digest);
    assertThat(source.read(OLD_BYTES - 1, 3)).containsExactly(4, 0, 0);
    assertThatThrownBy(() -> source.write(createWrite(NEW_BYTES, 1, 9)))
        .isInstanceOf(InvalidRequestException.class);
  }

  @Test
  void unflushedResizeAndLaterWritesAreRedone() throws IOException {
    List<Change> changes = growSource();
    try (TestVolume crashed = TestVolume.open(replica, OLD_BYTES)) {
      applyChanges(crashed, changes);
    }

    try (TestVolume redone = TestVolume.open(replica, OLD_BYTES)) {
      redone.getStore().verifyBeforeRedo(changes);
      applyChanges(redone, changes);
      redone.getStore().flush();
    }

    assertEqualsSource();
  }

  @Test
  void crashBeforeTheStateFileIsRedone() throws IOException {
    List<Change> changes = growSource();
    Path stateFile = replica.resolve(VolumeState.FILE_NAME);
    byte[] oldState = Files.readAllBytes(stateFile);
    try (TestVolume crashed = TestVolume.open(replica, OLD_BYTES)) {
      crashed.applyChange(changes.getFirst());
    }
    Files.write(stateFile, oldState);

    try (TestVolume redone = TestVolume.open(replica, OLD_BYTES)) {
      assertThat(redone.getStore().getVolumeSizeBytes()).isEqualTo(OLD_BYTES);
      redone.getStore().verifyBeforeRedo(changes);
      applyChanges(redone, changes);
      redone.getStore().flush();
    }

    assertEqualsSource();
  }

  @Test
  void dataThatAnotherProgramAppendsToADirtyReplicaIsNoResize() throws IOException {
    Files.createFile(replica.resolve(DirtyMarker.FILE_NAME));
    Files.write(replica.resolve(VolumeFiles.DATA_FILE), new byte[] {1}, StandardOpenOption.APPEND);

    assertThatThrownBy(() -> store.open(replica, SPEC)).isInstanceOf(CorruptCopyException.class);
  }

  @ParameterizedTest
  @EnumSource(names = {"DELTA", "SUMS", "HASHES", "CHUNKS"})
  void restoreFollowsAResizeBeforeItsFirstRequestOfAType(SnapshotRequest.Type type)
      throws IOException {
    source.write(createWrite(0, 4096, 7));
    AtomicBoolean hasGrown = new AtomicBoolean();

    restoreReplica(
        request -> {
          if (request.getType() == type && hasGrown.compareAndSet(false, true)) {
            var _ = growSource();
            source.writeBack();
          }
        });

    assertThat(hasGrown).isTrue();
    assertEqualsSource();
  }

  @Test
  void restoreUndoesAResizeThatTheSourceLacks() throws IOException {
    try (TestVolume ahead = TestVolume.open(replica, OLD_BYTES)) {
      ahead.resize(NEW_BYTES);
      ahead.write(createWrite(OLD_BYTES, MIB, 8), createWrite(NEW_BYTES - 1, 1, 9));
      ahead.getStore().flush();
    }

    restoreReplica(_ -> {});

    assertEqualsSource();
  }

  @Test
  void interruptedRestoreIsRolledBackToTheOldSize() throws IOException {
    VersionedDigest oldState = source.getStore().getVersionedDigest();
    var _ = growSource();
    assertThatThrownBy(
            () ->
                restoreReplica(
                    request -> {
                      if (request.getSinceVersion() > 0) {
                        throw new ConnectException("the source has stopped");
                      }
                    }))
        .isInstanceOf(ConnectException.class);

    store.rollBackRestore(replica, SPEC, oldState.version());

    try (TestVolume reverted = TestVolume.open(replica, OLD_BYTES)) {
      assertThat(reverted.getStore().getVersionedDigest()).isEqualTo(oldState);
      assertThat(reverted.getStore().getVolumeSizeBytes()).isEqualTo(OLD_BYTES);
      reverted.getStore().verify(true);
    }
  }

  @Test
  void rebaseGrowsAnOldCopy() throws IOException {
    var _ = growSource();
    source.getStore().flush();

    store.rebaseReplica(sourceDirectory, replica, SPEC);

    assertEqualsSource();
  }

  @Test
  void memberThatLacksAResizeRefusesItsChunksWithoutReportingDamage() throws IOException {
    ByteString request =
        VolumeRestore.encodeChunksRequest(List.of(ChunkRange.ofBytes(NEW_BYTES - 1, NEW_BYTES)));

    try (CopySnapshot snapshot = source.getStore().openSnapshot()) {
      assertThatThrownBy(() -> snapshot.serve(request, OutputStream.nullOutputStream()))
          .isExactlyInstanceOf(IOException.class);
    }
  }

  private List<Change> growSource() throws IOException {
    return List.of(
        source.resize(NEW_BYTES),
        source.write(createWrite(OLD_BYTES - 100, MIB, 5)),
        source.write(createWrite(NEW_BYTES - 5000, 5000, 6)));
  }

  private static void applyChanges(TestVolume volume, List<Change> changes) throws IOException {
    for (Change change : changes) {
      volume.applyChange(change);
    }
  }

  private void restoreReplica(RequestHook hook) throws IOException {
    try (CopySnapshot snapshot = source.getStore().openSnapshot()) {
      SnapshotSource connection =
          new DirectSnapshotSource() {
            @Override
            public InputStream fetch(ByteString request) throws IOException {
              hook.acceptRequest(SnapshotRequest.parseFrom(request));
              return new ByteArrayInputStream(
                  TestVolume.encodeBody(output -> snapshot.serve(request, output)));
            }
          };
      store.restoreReversibly(replica, SPEC, connection, _ -> {}).close();
    }
  }

  private void assertEqualsSource() throws IOException {
    long sizeBytes = source.getStore().getVolumeSizeBytes();
    try (TestVolume actual = TestVolume.open(replica, OLD_BYTES)) {
      assertThat(actual.getStore().getVolumeSizeBytes()).isEqualTo(sizeBytes);
      assertThat(actual.getStore().getVersionedDigest())
          .isEqualTo(source.getStore().getVersionedDigest());
      assertThat(actual.read(sizeBytes - MIB, MIB)).isEqualTo(source.read(sizeBytes - MIB, MIB));
      actual.getStore().verify(true);
    }
  }
}
