package dev.mover.git;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.FutureTask;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs stock git's maintenance commands on a replica while the store writes to it. */
final class StockMaintenanceTest extends RepositoryFixture {
  private GitClient replica;

  @BeforeEach
  void createLooseRefs() throws IOException {
    repository.store.flush();
    pushChange();
    client.runScript("git push -q origin main:topic/a");
    repository.store.flush();
    client.commitChange("src/file");
    replica = new GitClient(repository.directory);
  }

  @AfterEach
  void resumeGit() throws IOException {
    Files.writeString(temporaryDirectory.resolve("resume"), "");
  }

  /** Transaction 1 of pack-refs holds packed-refs.lock; each later one unlinks a locked ref. */
  @ParameterizedTest
  @CsvSource({
    "1, :topic/a",
    "1, main main:topic/a",
    "1, main :topic/a main:refs/heads/b{1..10}",
    "2, :topic/a",
    "2, main main:topic/a",
    "2, main :topic/a main:refs/heads/b{1..10}"
  })
  void flushIsCorrectWhilePackRefsIsSuspended(int transactionNumber, String refSpecs)
      throws Exception {
    Path hook =
        Files.createDirectory(temporaryDirectory.resolve("hooks")).resolve("reference-transaction");
    Files.writeString(
        hook,
        """
        #!/bin/sh
        cat >/dev/null
        [ "$1" = prepared ] || exit 0
        echo >>../transactions
        [ $(wc -l <../transactions) = %d ] || exit 0
        touch ../suspended
        while [ -e ../suspended ] && [ ! -e ../resume ]; do sleep 0.02; done
        """
            .formatted(transactionNumber));
    replica.runScript("chmod +x " + hook);
    FutureTask<?> packRefs = startScript("git -c core.hooksPath=../hooks pack-refs --all");
    replica.runScript("timeout 60 sh -c 'until [ -e ../suspended ]; do sleep 0.02; done'");

    client.runScript("git push -q origin " + refSpecs);
    repository.store.flush();
    resumeGit();
    packRefs.get();

    assertReplicaIsIntact();
    replica.runScript("git pack-refs --all");
  }

  @Test
  void pruningByASuspendedPackRefsRevertsNoBranch() throws IOException {
    String packedValue = replica.runScript("git rev-parse main");
    replica.runScript("git pack-refs --all --no-prune");
    client.runScript("git push -q origin main main:refs/tags/t{1..4}");
    repository.store.flush();
    repository.restartStore();
    client.runScript("git push -q -f origin main~1:main");
    repository.store.flush();

    // The last step of pack-refs, which compares only the loose value.
    replica.runScript(
        "if grep -qs " + packedValue + " refs/heads/main; then rm refs/heads/main; fi");

    assertThat(replica.runScript("git rev-parse main")).isEqualTo(packedValue);
    assertReplicaIsIntact();
  }

  @Test
  void locksOfAKilledGitBlockNoFlush() throws IOException {
    replica.runScript("touch packed-refs.lock packed-refs.new refs/heads/main.lock");
    client.runScript("git push -q origin main :topic/a");

    assertReplicaIsIntact();
    assertThat(repository.directory.resolve("packed-refs.lock")).exists();
  }

  @Test
  void openRemovesTheLocksOfAKilledStore() throws IOException {
    replica.runScript("truncate -s -8 mover-state");
    replica.runScript(
        "for lock in packed-refs refs/heads/main; do ln -s locked-by-mover $lock.lock; done");

    repository.restartStore();

    assertThat(replica.runScript("git pack-refs --all; find . -name '*.lock'")).isEmpty();
  }

  @Test
  void flushesAreCorrectUnderContinuousPackRefs() throws Exception {
    pushChange();
    ObjectId[] ids = new ObjectId[6];
    Arrays.fill(ids, ZERO_ID);
    ObjectId tip = ObjectId.fromString(client.runScript("git rev-parse main"));
    FutureTask<?> packRefs =
        startScript("while [ -e HEAD ] && [ ! -e ../resume ]; do git pack-refs --all || :; done");
    Random random = new Random(1);
    for (int step = 0; step < 300; step++) {
      int index = random.nextInt(ids.length);
      PushBuilder push = new PushBuilder();
      ObjectId id = random.nextInt(3) == 0 ? ZERO_ID : push.addCommitOfText("text " + step, tip);
      repository.commitPush(
          push.addCommand("refs/heads/d" + index + "/e/ref", ids[index], id).build());
      ids[index] = id;
      repository.store.flush();
      repository.store.verify(false);
    }
    resumeGit();
    packRefs.get();

    assertReplicaIsIntact();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "git gc --aggressive --prune=now",
        "git repack -adb; git repack -a; git repack -d --geometric=2",
        "git prune --expire=now; git prune-packed",
        "git multi-pack-index write; git multi-pack-index repack; git multi-pack-index expire",
        "git repack -a; git maintenance run --task=incremental-repack --task=loose-objects"
      })
  void objectMaintenanceRemovesNoPack(String script) throws IOException {
    for (String fileName : new String[] {"first", "second"}) {
      client.commitRandomFile(fileName, 1_100_000);
      client.runScript("git push -q origin main");
    }
    repository.store.flush();

    replica.tryScript("set +e; for round in 1 2; do " + script + "; done");

    assertReplicaIsIntact();
  }

  @Test
  void mergeLeavesNoMultiPackIndexThatListsADeletedPack() throws IOException {
    repository.store.flush();
    replica.runScript("git multi-pack-index write");
    Path pack = repository.listPackFiles().getFirst();

    pushChange();
    repository.store.flush();

    assertThat(pack).doesNotExist();
    replica.runScript("git fsck");
  }

  private void assertReplicaIsIntact() throws IOException {
    repository.store.verifyOverwrittenData();
    String expectedRefs = client.listRefs("origin");
    repository.verifyFiles();
    repository.restartStore();
    assertThat(client.listRefs("origin")).isEqualTo(expectedRefs);
  }

  private FutureTask<?> startScript(String script) {
    FutureTask<?> task = new FutureTask<>(() -> replica.tryScript(script));
    new Thread(task).start();
    return task;
  }
}
