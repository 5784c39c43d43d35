package dev.mover.git;

import static dev.mover.runtime.memory.MemoryPool.RESPONSES;
import static dev.mover.runtime.memory.MemoryPool.WORK;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.git.store.GitResourceStore;
import dev.mover.git.wire.GitRequests;
import dev.mover.git.wire.PacketLines;
import dev.mover.runtime.memory.MemoryAccount;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import dev.mover.runtime.memory.MemoryReservation;
import dev.mover.runtime.time.Conditions;
import dev.mover.runtime.time.Deadline;
import dev.mover.storage.spi.InvalidRequestException;
import dev.mover.storage.spi.ReadFallback;
import dev.mover.storage.spi.ResourceAccess.RequestBody;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Pushes and fetches under the budget of a 32 MiB heap, which fits four selections at a time. */
@Timeout(120)
class WorkingMemoryTest {
  private static final int BLOB_COUNT = 50_000;
  private static final String MAIN = "refs/heads/main";

  private final MemoryBudget budget = new MemoryBudget(32 << 20);
  private final ExecutorService executor = Executors.newCachedThreadPool();
  @TempDir Path directory;
  private TestRepository repository;

  @BeforeEach
  void startRepository() throws IOException {
    repository = new TestRepository(directory, new GitResourceStore(budget));
  }

  @AfterEach
  void checkEverythingIsReleased() {
    executor.close();
    repository.close();
    assertThat(MemoryPool.values()).allMatch(pool -> budget.getUsedBytes(pool) == 0);
  }

  @Test
  void cloneStormWaitsWithoutHoldingMemoryAndFinishes() throws Exception {
    ObjectId tip = pushHistory(MAIN, 0);
    byte[] expected = repository.readResponse(encodeFetch(tip));
    List<Future<byte[]>> clones = new ArrayList<>();
    try (MemoryReservation _ = reservePool(WORK)) {
      long usedBytes = budget.getUsedBytes(WORK);
      for (int index = 0; index < 20; index++) {
        clones.add(executor.submit(() -> repository.readResponse(encodeFetch(tip))));
      }
      awaitWaiters(WORK, clones.size());
      assertThat(budget.getUsedBytes(WORK)).isEqualTo(usedBytes);
    }
    for (Future<byte[]> clone : clones) {
      assertThat(extractPack(clone.get())).isEqualTo(extractPack(expected));
    }
  }

  @Test
  void stockGitClonesAfterWaitingForEitherPool() throws Exception {
    pushHistory(MAIN, 0);
    GitClient client = GitClient.initialize(directory.resolve("client"), "");
    for (MemoryPool pool : List.of(WORK, RESPONSES)) {
      String script =
          "git -c protocol.version=%d clone -q --bare %s %s"
              .formatted(pool == WORK ? 0 : 2, repository.url, pool);
      Future<String> clone;
      try (MemoryReservation _ = reservePool(pool)) {
        clone = executor.submit(() -> client.runScript(script + "; git -C " + pool + " fsck"));
        awaitWaiters(pool, 1);
      }
      assertThat(clone.get()).doesNotContain("missing");
    }
  }

  @Test
  void stalledReadersHoldNoWorkingMemory() throws Exception {
    ObjectId tip = pushHistory(MAIN, 0);
    int readerCount = 6;
    CountDownLatch stalled = new CountDownLatch(readerCount);
    CountDownLatch resumed = new CountDownLatch(1);
    OutputStream stallingClient =
        new OutputStream() {
          @Override
          public void write(int value) {}

          @Override
          public void write(byte[] source, int offset, int length) {
            if (length > 60_000) {
              stalled.countDown();
              Uninterruptibles.awaitUninterruptibly(resumed);
            }
          }
        };
    List<Future<?>> readers = new ArrayList<>();
    try {
      for (int index = 0; index < readerCount; index++) {
        readers.add(
            executor.submit(
                () -> {
                  repository.store.read(
                      TestRepository.openBody(encodeFetch(tip)), stallingClient, ReadFallback.NONE);
                  return null;
                }));
      }
      stalled.await();
      assertThat(budget.getUsedBytes(WORK)).isZero();
      pushHistory("refs/heads/other", BLOB_COUNT);
    } finally {
      resumed.countDown();
    }
    for (Future<?> reader : readers) {
      reader.get();
    }
  }

  @Test
  void largePushWaitsItsTurnWhileASmallOnePasses() throws Exception {
    Future<ObjectId> large;
    try (MemoryReservation _ = reservePool(WORK)) {
      large = executor.submit(() -> pushHistory(MAIN, 0));
      awaitWaiters(WORK, 1);
      PushBuilder small = new PushBuilder();
      small.createRef("refs/heads/small", small.addCommitOfText("small", ObjectId.zeroId()));
      assertThat(repository.commitPush(small.build())).isEmpty();
    }
    assertThat(new GitClient(directory).listRefs(repository.url)).contains("refs/heads/small");
    String tip = large.get().name();
    assertThat(new GitClient(directory).listRefs(repository.url)).contains(tip);
  }

  @Test
  void manyRefsAreDecidedAndAppliedUnderAReservationAndFlushedAtOnce() throws Exception {
    Future<?> commit;
    try (MemoryReservation _ = reservePool(WORK)) {
      commit = executor.submit(() -> repository.commitPush(buildManyRefs(10_000)));
      awaitWaiters(WORK, 1);
    }
    commit.get();
    assertThat(repository.directory.resolve("packed-refs")).content().contains("refs/pull/9999");
    assertThat(repository.store.getHeapBytes()).isLessThan(100_000);
  }

  @Test
  void pushThatCanNeverFitIsRefusedWithoutAWait() throws IOException {
    try (MemoryReservation _ = reservePool(WORK)) {
      assertThatThrownBy(() -> repository.commitPush(buildManyRefs(60_000)))
          .isInstanceOf(InvalidRequestException.class)
          .hasMessageContaining("heap of 32 MiB")
          .hasMessageContaining("in smaller steps");
    }
    assertThat(repository.payloadDirectory).isEmptyDirectory();
  }

  private MemoryReservation reservePool(MemoryPool pool) throws IOException {
    MemoryAccount account = budget.getAccount(pool, "another repository");
    return account.reserve(account.getMaxReservationBytes(), Deadline.NONE);
  }

  private void awaitWaiters(MemoryPool pool, int count) {
    Conditions.waitUntil(() -> budget.getWaiterCount(pool) == count, Duration.ofMinutes(1));
    assertThat(budget.getWaiterCount(pool)).isEqualTo(count);
  }

  private ObjectId pushHistory(String branch, int firstValue) throws IOException {
    PushBuilder push = new PushBuilder();
    ByteArrayOutputStream root = new ByteArrayOutputStream();
    for (int start = 0; start < BLOB_COUNT; start += 1000) {
      ByteArrayOutputStream tree = new ByteArrayOutputStream();
      for (int index = start; index < start + 1000; index++) {
        ObjectId blob = push.addObject(OBJ_BLOB, Ints.toByteArray(firstValue + index));
        tree.write(PushBuilder.encodeTreeEntry("100644 f%06d".formatted(index), blob));
      }
      ObjectId treeId = push.addObject(OBJ_TREE, tree.toByteArray());
      root.write(PushBuilder.encodeTreeEntry("40000 d%06d".formatted(start), treeId));
    }
    ObjectId tip = push.addCommit(push.addObject(OBJ_TREE, root.toByteArray()), ObjectId.zeroId());
    assertThat(repository.commitPush(push.createRef(branch, tip).build())).isEmpty();
    return tip;
  }

  private static byte[] buildManyRefs(int refCount) throws IOException {
    PushBuilder push = new PushBuilder();
    ObjectId commit = push.addCommitOfText("text", ObjectId.zeroId());
    for (int index = 0; index < refCount; index++) {
      push.createRef("refs/pull/" + index, commit);
    }
    return push.build();
  }

  private static RequestBody encodeFetch(ObjectId tip) {
    return GitRequests.encodeUploadPack(
        2,
        output -> {
          PacketLines.writeLine(output, "command=fetch");
          output.write("0001".getBytes(ISO_8859_1));
          for (String line : List.of("no-progress", "want " + tip.name(), "done")) {
            PacketLines.writeLine(output, line);
          }
          PacketLines.writeFlush(output);
        });
  }

  /** Removes the keepalives, which are empty data packets before the pack. */
  private static String extractPack(byte[] response) {
    return new String(response, ISO_8859_1).replaceFirst("^000dpackfile\n(0005\1)*", "");
  }
}
