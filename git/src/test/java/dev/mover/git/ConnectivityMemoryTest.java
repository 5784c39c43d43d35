package dev.mover.git;

import static org.assertj.core.api.Assertions.assertThat;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import dev.mover.git.store.GitResourceStore;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import dev.mover.storage.spi.CopyStore;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConnectivityMemoryTest {
  /** Three copies of the tree take 45% of the heap, and the walk's own share takes 8.75%. */
  @Test
  void checkDoesNotWaitForItsOwnShare(@TempDir Path directory) throws IOException {
    Path replica;
    int treeBytes;
    try (TestRepository repository = new TestRepository(directory)) {
      PushBuilder push = new PushBuilder();
      ObjectId blob = push.addObject(OBJ_BLOB, new byte[1]);
      ByteArrayOutputStream tree = new ByteArrayOutputStream();
      for (int index = 0; index < 50_000; index++) {
        tree.write(PushBuilder.encodeTreeEntry("100644 %08d".formatted(index), blob));
      }
      treeBytes = tree.size();
      ObjectId commit =
          push.addCommit(push.addObject(OBJ_TREE, tree.toByteArray()), ObjectId.zeroId());
      assertThat(repository.commitPush(push.createRef("refs/heads/main", commit).build()))
          .isEmpty();
      repository.store.flush();
      replica = repository.directory;
    }
    MemoryBudget budget = new MemoryBudget(3L * treeBytes * 100 / 45);
    CopyStore store = new GitResourceStore(budget).open(replica, TestRepository.SPEC).orElseThrow();
    FutureTask<Boolean> check =
        new FutureTask<>(
            () -> {
              try (store) {
                store.verifyStructure();
              }
              return true;
            });

    Thread.ofPlatform().daemon().start(check);

    assertThat(check).succeedsWithin(Duration.ofMinutes(1));
    assertThat(MemoryPool.values()).allMatch(pool -> budget.getUsedBytes(pool) == 0);
  }
}
