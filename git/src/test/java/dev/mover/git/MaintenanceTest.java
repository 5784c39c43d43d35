package dev.mover.git;

import static org.assertj.core.api.Assertions.assertThat;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.runtime.memory.MemoryAccount;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import dev.mover.runtime.memory.MemoryReservation;
import dev.mover.runtime.time.Deadline;
import dev.mover.storage.spi.CopyStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.Test;

class MaintenanceTest extends RepositoryFixture {
  private final Random random = new Random(1);
  private ObjectId tip = ZERO_ID;

  @Test
  void mergesJoinDeltaChainsUpToBoundedDepth() throws IOException {
    byte[] content = createRandomBytes(20_000);
    pushBlob(content);
    for (int index = 1; index <= 600; index++) {
      PushBuilder push = new PushBuilder();
      byte[] suffix = createRandomBytes(4);
      pushCommit(push, push.addDelta(OBJ_BLOB, content, suffix));
      content = Bytes.concat(content, suffix);
      if (index % 7 == 0) {
        repository.store.flush();
      }
    }
    repository.verifyFiles();
    assertThat(repository.store.getSizeBytes()).isLessThan(700_000);
    assertThat(
            new GitClient(repository.directory).runScript("git verify-pack -s objects/pack/*.idx"))
        .contains("chain length = 40:")
        .doesNotContain("chain length = 51:");
  }

  @Test
  void flushSucceedsWhileRequestsHoldWholeMemoryBudget() throws IOException {
    PushBuilder push = new PushBuilder();
    for (int index = 0; index < 12_000; index++) {
      push.addObject(OBJ_BLOB, Ints.toByteArray(index));
    }
    pushCommit(push, push.addObject(OBJ_BLOB, createRandomBytes(10)));
    MemoryAccount requests = MemoryBudget.PROCESS.getAccount(MemoryPool.WORK, "requests");
    // A reservation leaves the pool's headroom free, which a flush must not depend on either.
    long headroomBytes =
        MemoryBudget.PROCESS.getMaxBytes(MemoryPool.WORK) - requests.getMaxReservationBytes();
    try (MemoryReservation _ = requests.reserve(requests.getMaxReservationBytes(), Deadline.NONE)) {
      MemoryBudget.PROCESS.addUsage(MemoryPool.WORK, headroomBytes);
      try {
        repository.store.flush();
      } finally {
        MemoryBudget.PROCESS.addUsage(MemoryPool.WORK, -headroomBytes);
      }
    }
    assertThat(repository.listPackFiles()).hasSize(1);
    repository.verifyFiles();
  }

  @Test
  void packCountStaysBoundedBesideFlushesClonesAndSnapshots() throws Exception {
    pushBlob(createRandomBytes(10));
    AtomicBoolean finished = new AtomicBoolean();
    List<ParallelTasks.Action<CopyStore>> actions =
        List.of(
            CopyStore::flush,
            store -> store.runMaintenance(false),
            store -> store.verify(true),
            store ->
                new TestSource(store).restoreTo(temporaryDirectory.resolve("copy"), false).close(),
            _ ->
                cloneRepository(repository.url, "--bare --depth 20")
                    .runScript("git fsck; rm -rf objects"));
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      List<Future<?>> tasks = new ArrayList<>();
      for (ParallelTasks.Action<CopyStore> action : actions) {
        tasks.add(
            executor.submit(
                () -> {
                  while (!finished.get()) {
                    action.run(repository.store);
                    Thread.sleep(2);
                  }
                  return null;
                }));
      }
      try {
        for (int index = 0; index < 1200; index++) {
          pushBlob(createRandomBytes(index % 40 == 0 ? 1_100_000 : 5000));
        }
      } finally {
        finished.set(true);
      }
      for (Future<?> task : tasks) {
        task.get();
      }
    }
    repository.store.flush();
    repository.store.runMaintenance(false);
    repository.verifyFiles();
    assertThat(repository.listPackFiles()).hasSizeLessThanOrEqualTo(10);
    // Only the segments of the reflog have about 2 KiB.
    assertThat(
            new GitClient(repository.directory)
                .listObjects()
                .lines()
                .filter(line -> !line.matches(".* blob 2[01][0-9][0-9]")))
        .hasSize(3 * 1201);
  }

  @Test
  void looseRefsArePacked() throws IOException {
    pushBlob(createRandomBytes(10));
    for (int index = 0; index < 40; index++) {
      repository.commitPush(
          new PushBuilder().createRef("refs/pull/" + index + "/head", tip).build());
      repository.store.flush();
    }
    repository.store.runMaintenance(false);
    assertThat(repository.directory.resolve("refs")).isEmptyDirectory();
    repository.verifyFiles();
  }

  private void pushBlob(byte[] content) throws IOException {
    PushBuilder push = new PushBuilder();
    pushCommit(push, push.addObject(OBJ_BLOB, content));
  }

  private void pushCommit(PushBuilder push, ObjectId blob) throws IOException {
    ObjectId commit = push.addCommitOfBlob(blob, tip);
    assertThat(repository.commitPush(push.addCommand(MAIN, tip, commit).build()).isEmpty())
        .isTrue();
    tip = commit;
  }

  private byte[] createRandomBytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }
}
