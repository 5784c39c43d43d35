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
import dev.mover.protocol.replica.ReplicaState;
import dev.mover.runtime.file.FileSystemUsage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What waits, and on how many threads, while the disk stalls. */
@Timeout(120)
final class ReplicaConcurrencyTest {
  private static final int COPY_COUNT = 300;

  private final FakeResourceStore format = new FakeResourceStore();
  private final CompletableFuture<Boolean> diskResumed = new CompletableFuture<>();
  private final Set<Thread> ioThreads = ConcurrentHashMap.newKeySet();
  private final Semaphore startedOperations = new Semaphore(0);
  private final DiskSpace diskSpace;
  private final ReplicaSet replicas;
  private volatile long usableBytes = Long.MAX_VALUE;

  ReplicaConcurrencyTest(@TempDir Path directory) throws IOException {
    diskSpace = new DiskSpace(() -> new FileSystemUsage(usableBytes, 0, 0, 0), 1 << 30);
    replicas = TestReplicas.createReplicaSet(directory, diskSpace, format);
  }

  @AfterEach
  void resumeDisk() {
    diskResumed.complete(true);
  }

  @Test
  void requestDuringTheFlushOfAnIdleReplicaIsServedAndKeepsItOpen() throws Exception {
    Replica replica = openReplica(0);
    format.flushHook = this::waitForDisk;
    Thread closer = Thread.startVirtualThread(() -> replica.closeIfIdle(replica.getLastUseNanos()));
    startedOperations.acquire();

    replica.acquireHandle().close();
    resumeDisk();
    closer.join();

    assertThat(replicas.getOpenReplicas()).containsExactly(replica);
  }

  @Test
  void idleReplicaIsFlushedAndClosed() throws Exception {
    Replica replica = openReplica(0);
    advanceVersion(0, 1);

    replica.closeIfIdle(replica.getLastUseNanos());

    assertThat(replica.getFlushedVersion()).isEqualTo(1);
    assertThat(replicas.getOpenReplicas()).isEmpty();
  }

  @Test
  void retiredCopiesAreFlushedOnABoundedPool() throws Exception {
    format.flushHook = this::waitForDisk;
    for (int index = 0; index < COPY_COUNT; index++) {
      var _ = openReplica(index);
      advanceVersion(index, 1);
      replicas.advanceReplica(createRecord(index, CopyState.RETIRED, 1), List.of());
    }
    resumeDisk();
    startedOperations.acquire(COPY_COUNT);

    assertThat(ioThreads).hasSizeLessThanOrEqualTo(128);
  }

  @Test
  void changesToClosedReplicasAreAppliedOnABoundedPool() throws Exception {
    format.applyHook = this::waitForDisk;
    for (int index = 0; index < COPY_COUNT; index++) {
      advanceVersion(index, 1);
    }
    resumeDisk();
    startedOperations.acquire(COPY_COUNT);

    assertThat(ioThreads).hasSizeLessThanOrEqualTo(64);
  }

  @Test
  void changesToAStalledReplicaLeaveThreadsForOtherReplicas() throws Exception {
    format.applyHook = this::waitForDisk;
    advanceVersion(0, 1);
    startedOperations.acquire();
    for (int version = 2; version <= 200; version++) {
      advanceVersion(0, version);
    }

    advanceVersion(1, 1);
    startedOperations.acquire();

    assertThat(ioThreads).hasSize(2);
    resumeDisk();
    startedOperations.acquire(199);
  }

  @Test
  void handleIsRefusedIfTheStoreFillsBetweenTwoChanges() throws Exception {
    Replica replica = openReplica(0);
    format.applyHook = () -> format.isMemoryExhausted = true;
    advanceVersion(0, 1);
    advanceVersion(0, 2);

    assertThatThrownBy(replica::acquireHandle).hasMessageContaining("the memory is exhausted");

    format.isMemoryExhausted = false;
    try (ReplicaHandle handle = replica.acquireHandle()) {
      assertThat(handle.getStore().getVersionedDigest().version()).isEqualTo(2);
    }
  }

  @Test
  void exceptionInApplyFaultsTheReplicaAndKeepsItsLog() throws Exception {
    Replica replica = openReplica(0);
    format.applyHook =
        () -> {
          throw new IllegalStateException("injected apply failure");
        };

    advanceVersion(0, 1);

    assertThatThrownBy(replica::acquireHandle).hasMessageContaining("injected apply failure");
    assertThat(replica.getState().decideTruncation(1))
        .isEqualTo(ReplicaState.TruncationRequirement.PEER_REPORTS);
  }

  private void waitForDisk() {
    ioThreads.add(Thread.currentThread());
    startedOperations.release();
    diskResumed.join();
  }

  private Replica openReplica(int index) throws IOException {
    Replica replica = replicas.advanceReplica(createRecord(index, CopyState.ACTIVE, 0), List.of());
    replica.acquireHandle().close();
    return replica;
  }

  private void advanceVersion(int index, long version) {
    Change change =
        Change.newBuilder()
            .setReceipt(Receipt.newBuilder().setVersion(version))
            .setBody(ByteString.copyFromUtf8("content"))
            .build();
    replicas.advanceReplica(createRecord(index, CopyState.ACTIVE, version), List.of(change));
  }

  private static CopyRecord createRecord(int index, CopyState state, long version) {
    return CopyRecord.newBuilder()
        .setId(Copies.createId("%032x".formatted(index), 1))
        .setSpec(ResourceSpec.newBuilder().setKind(ResourceKind.VOLUME))
        .setState(state)
        .setVersion(version)
        .build();
  }
}
