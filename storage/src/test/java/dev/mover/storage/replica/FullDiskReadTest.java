package dev.mover.storage.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.mover.protocol.Change;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.Receipt;
import dev.mover.protocol.ResourceKind;
import dev.mover.protocol.ResourceSpec;
import dev.mover.protocol.namespace.Copies;
import dev.mover.runtime.file.FileSystemUsage;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Another program fills the disk between the commit of a write and its application. */
final class FullDiskReadTest {
  private static final long CAPACITY_BYTES = 1L << 40;
  private static final int LOW_SPACE_BYTES = 2 << 20;

  private final FakeResourceStore format = new FakeResourceStore();
  private volatile long usableBytes = CAPACITY_BYTES;
  private DiskSpace diskSpace;
  private Replica replica;

  @BeforeEach
  void commitWriteOnFullDisk(@TempDir Path directory) throws IOException {
    diskSpace =
        new DiskSpace(() -> new FileSystemUsage(usableBytes, CAPACITY_BYTES, 0, 0), 1 << 30);
    ReplicaSet replicas = TestReplicas.createReplicaSet(directory, diskSpace, format);
    CopyRecord record =
        CopyRecord.newBuilder()
            .setId(Copies.createId("0".repeat(32), 1))
            .setSpec(ResourceSpec.newBuilder().setKind(ResourceKind.VOLUME))
            .setState(CopyState.ACTIVE)
            .build();
    replicas.advanceReplica(record, List.of()).acquireHandle().close();
    setUsableBytes(0);
    Change write =
        Change.newBuilder()
            .setReceipt(Receipt.newBuilder().setVersion(1))
            .setBody(ByteString.copyFromUtf8("blocks"))
            .build();
    replica = replicas.advanceReplica(record.toBuilder().setVersion(1).build(), List.of(write));
  }

  @AfterEach
  void releaseSpace() {
    setUsableBytes(CAPACITY_BYTES);
  }

  @Test
  void replicaServesTheWriteOnceSpaceIsFree() throws IOException {
    releaseSpace();

    assertThat(readVersion()).isOne();
  }

  @Test
  void replicaServesTheWriteWhileTheDiskIsFull() throws IOException {
    assertThat(readServedVersion()).containsExactly(1);
  }

  @Test
  void replicaThatLacksACommittedChangeServesNoRead() {
    replica.advance(replica.getRecord().toBuilder().setVersion(2).build(), List.of());

    assertThatThrownBy(this::readServedVersion).isInstanceOf(ReplicaUnavailableException.class);
  }

  @Test
  void writeThatFindsNoMemoryIsAppliedLaterWithoutAFault() throws IOException {
    format.isMemoryExhausted = true;
    commitSecondWrite();
    assertThatThrownBy(this::readVersion).isInstanceOf(ReplicaUnavailableException.class);
    assertThat(replica.getFault()).isEmpty();

    format.isMemoryExhausted = false;

    assertThat(readVersion()).isEqualTo(2);
  }

  @Test
  void oldCopyWhoseWritesDoNotFitIsNotFlushedAndStaysReadable() throws IOException {
    commitSecondWrite();
    quarantineCopy();
    setUsableBytes(LOW_SPACE_BYTES);

    assertThatThrownBy(replica::flushWithoutWaiting)
        .isInstanceOf(ReplicaUnavailableException.class);
    assertThat(readServedVersion()).containsExactly(2);
  }

  @Test
  void pinnedVolumeHasAHandleForItsSnapshotWithoutFreeSpace() throws IOException {
    replica.advance(replica.getRecord().toBuilder().setPinEpoch(2).build(), List.of());

    assertThat(readVersion()).isOne();
  }

  @Test
  void onlyAnOldCopyIsFlushedBelowTheLastLevel() throws IOException {
    releaseSpace();
    assertThat(readVersion()).isOne();
    setUsableBytes(LOW_SPACE_BYTES);
    assertThatThrownBy(replica::flushWithoutWaiting)
        .isInstanceOf(ReplicaUnavailableException.class);

    quarantineCopy();
    replica.flushWithoutWaiting();

    assertThat(replica.getFlushedVersion()).isOne();
  }

  @Test
  void oldCopyAppliesTheWriteBelowTheLastLevel() throws IOException {
    quarantineCopy();
    setUsableBytes(LOW_SPACE_BYTES);

    assertThat(readVersion()).isOne();
  }

  @Test
  void oldCopyIsNotFlushedWithoutAFreeBlock() throws IOException {
    releaseSpace();
    assertThat(readVersion()).isOne();
    setUsableBytes(0);
    quarantineCopy();

    assertThatThrownBy(replica::flushWithoutWaiting)
        .isInstanceOf(ReplicaUnavailableException.class);
  }

  private void commitSecondWrite() {
    Change write =
        Change.newBuilder()
            .setReceipt(Receipt.newBuilder().setVersion(2))
            .setBody(ByteString.copyFrom(new byte[LOW_SPACE_BYTES / 2]))
            .build();
    replica.advance(replica.getRecord().toBuilder().setVersion(2).build(), List.of(write));
  }

  private void quarantineCopy() {
    CopyRecord.Builder record = replica.getRecord().toBuilder().setState(CopyState.QUARANTINED);
    record.getSuccessorBuilder().setNamespace("ns-2");
    replica.advance(record.build(), List.of());
  }

  private byte[] readServedVersion() throws IOException {
    ByteArrayOutputStream response = new ByteArrayOutputStream();
    replica
        .getReader()
        .serveRead(
            InputStream.nullInputStream(),
            response,
            (damage, _, _) -> {
              throw damage;
            });
    return response.toByteArray();
  }

  private long readVersion() throws IOException {
    try (ReplicaHandle handle = replica.acquireHandle()) {
      return handle.getStore().getVersionedDigest().version();
    }
  }

  private void setUsableBytes(long byteCount) {
    usableBytes = byteCount;
    diskSpace.refresh();
  }
}
