package dev.mover.volume.store;

import static dev.mover.volume.VolumeGeometry.CHUNK_BYTES;
import static dev.mover.volume.VolumeGeometry.GROUP_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.protobuf.ByteString;
import dev.mover.storage.spi.CopySnapshot;
import dev.mover.volume.BlockWrite;
import dev.mover.volume.TestVolume;
import dev.mover.volume.VolumeGeometry;
import dev.mover.volume.file.SparseFile;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VolumeReplicaTest {
  private static final int SIZE_BYTES = 64 << 20;

  private VolumeReplica replica;
  private TestVolume volume;

  @BeforeEach
  void createReplica(@TempDir Path directory) throws IOException {
    VolumeFiles files =
        new VolumeFiles(
            directory,
            new VolumeGeometry(SIZE_BYTES),
            new ChunkHasher(TestVolume.createSpec(SIZE_BYTES).getVolumeHashKey()),
            SparseFile.Mode.CREATE);
    replica = new VolumeReplica(files, VolumeState.EMPTY, ChangeTracker.DEFAULT_CAPACITY);
    volume = new TestVolume(new VolumeCopyStore(replica, null));
    volume.write(TestVolume.createWrite(0, CHUNK_BYTES, 1));
  }

  @AfterEach
  void closeReplica() {
    volume.close();
  }

  @Test
  void readThatALongTrimOvertakesShowsItWithoutASecondPass() throws IOException {
    AtomicInteger unlockedPassCount = new AtomicInteger();

    ChunkContent content =
        replica
            .readGroups(
                replica.getFiles(),
                new ChunkRange(0, 1),
                _ -> {
                  if (unlockedPassCount.incrementAndGet() == 1) {
                    assertThatCode(() -> volume.write(BlockWrite.ofZeros(0, 2L * GROUP_BYTES)))
                        .doesNotThrowAnyException();
                  }
                  return Caching.BUFFERED;
                })
            .getFirst();

    assertThat(unlockedPassCount).hasValue(1);
    assertThat(content.getVerifiedData(replica.getFiles().getHasher(), "the replica").toByteArray())
        .containsOnly(0);
  }

  @Test
  void deltaThatOverlapsAChangeIsNotTheAnswerAfterThatChange() throws IOException {
    try (CopySnapshot snapshot = volume.getStore().openSnapshot()) {
      // A change records its runs before it publishes its version.
      replica
          .getTracker()
          .recordRun(
              2,
              ChunkRun.newBuilder()
                  .setChunkCount(SIZE_BYTES / 2 / CHUNK_BYTES)
                  .setData(ByteString.copyFromUtf8("data"))
                  .build());
      assertThat(fetchDelta(snapshot, 1).getVersion()).isEqualTo(1);

      volume.write(TestVolume.createWrite(0, CHUNK_BYTES, 2));

      assertThat(fetchDelta(snapshot, 1).getVersion()).isEqualTo(2);
    }
  }

  private static SnapshotDelta fetchDelta(CopySnapshot snapshot, long sinceVersion)
      throws IOException {
    SnapshotRequest request =
        SnapshotRequest.newBuilder()
            .setFormatVersion(VolumeState.FORMAT_VERSION)
            .setType(SnapshotRequest.Type.DELTA)
            .setSinceVersion(sinceVersion)
            .build();
    return SnapshotDelta.parseDelimitedFrom(
        new ByteArrayInputStream(
            TestVolume.encodeBody(response -> snapshot.serve(request.toByteString(), response))));
  }
}
