package dev.mover.git;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import dev.mover.git.wire.GitRequests;
import dev.mover.runtime.file.FileTree;
import dev.mover.storage.spi.CopyStore;
import dev.mover.storage.spi.CorruptCopyException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DivergenceTest extends RepositoryFixture {
  private GitClient replica;

  @BeforeEach
  void createLooseAndPackedRefs() throws IOException {
    pushChange();
    client.runScript("git tag -am tag v1; git push -q origin v1 main:packed");
    repository.store.flush();
    pushChange();
    repository.store.flush();
    replica = new GitClient(repository.directory);
  }

  @ParameterizedTest
  @CsvSource({
    "git update-ref refs/keep/extra main, refs/keep/extra",
    "git update-ref refs/keep/extra main; git pack-refs --all, refs/keep/extra",
    "git update-ref refs/heads/$(printf \"x\\377\") main, refs/heads/x",
    "git update-ref refs/heads/main main~1, refs/heads/main",
    "git update-ref refs/heads/packed main, refs/heads/packed",
    "git update-ref refs/heads/new/child main, refs/heads/new/child",
    "git update-ref -d refs/heads/packed, refs/heads/packed is absent",
    "git update-ref ORIG_HEAD main, ORIG_HEAD",
    "git symbolic-ref HEAD refs/heads/packed, HEAD is refs/heads/packed",
    "git symbolic-ref refs/heads/packed refs/heads/main, refs/heads/packed",
    "git update-ref --no-deref HEAD main, HEAD",
    "echo garbage >> packed-refs, packed-refs",
    "rm objects/pack/*.idx, .idx is missing"
  })
  void externalChangeIsReportedAndNeverErased(String script, String expectedMessage)
      throws IOException {
    pushChange();
    client.runScript("git push -q origin main:packed main:new");
    repository.setHead("other");
    replica.runScript(script);
    assertThatThrownBy(() -> repository.store.verify(false))
        .isInstanceOf(CorruptCopyException.class)
        .hasMessageContaining(expectedMessage);
    assertThatThrownBy(this::verifyOldCopy)
        .isInstanceOf(CorruptCopyException.class)
        .hasMessageContaining(expectedMessage);
    repository.restartStore();
    repository.store.flush();
    repository.restartStore();
    assertThatThrownBy(this::verifyOldCopy).isInstanceOf(CorruptCopyException.class);
    assertThatThrownBy(() -> repository.store.verify(false))
        .isInstanceOf(CorruptCopyException.class);
  }

  @ParameterizedTest
  @CsvSource({
    "git worktree add -q --detach ../tree main; git -C ../tree commit -q --allow-empty -m x, worktrees/tree/HEAD",
    "git -C ../client commit -q --allow-empty -m x; git fetch -q ../client main, FETCH_HEAD",
    "git rev-parse main main~1 > MERGE_HEAD, MERGE_HEAD.2",
    "echo data | git hash-object -w --stdin, dangling/",
    "echo data | git hash-object -w --stdin | git pack-objects -q objects/pack/pack; git prune-packed, dangling/",
    "echo data > objects/pack/other.pack, other.pack has no index",
    "mkdir mover-rescue; echo data > mover-rescue/notes, mover-rescue/notes is not a file",
    "echo data > Cargo.lock, Cargo.lock is not a file",
    "mkdir lfs; echo data > lfs/object, lfs/object is not a file of a repository"
  })
  void dataOutsideTheRefsIsADifferenceOfAnOldCopy(String script, String expectedEntry)
      throws IOException {
    replica.runScript(script);

    repository.store.verify(true);
    assertThatThrownBy(repository.store::verifyOverwrittenData)
        .isInstanceOf(CorruptCopyException.class);
    assertThatThrownBy(this::verifyOldCopy).isInstanceOf(CorruptCopyException.class);
    assertThatThrownBy(() -> repository.store.verifyBeforeRedo(List.of()))
        .isInstanceOf(CorruptCopyException.class);
    List<String> entries = new ArrayList<>();
    TestRepository.RESOURCE_STORE
        .openDiverged(repository.directory, TestRepository.SPEC)
        .listEntries(entry -> entries.add(entry.getRefName().toStringUtf8() + entry.getProblem()));
    assertThat(entries).anyMatch(entry -> entry.contains(expectedEntry));
  }

  /** The store compares these refs one by one, whatever their digest is. */
  @ParameterizedTest
  @ValueSource(
      strings = {"git update-ref refs/heads/main main~1", "git update-ref -d refs/heads/main"})
  void changedRefFailsTheComparisonOrChangesTheHashAfterARestart(String script) throws IOException {
    pushChange();
    repository.store.flush();
    var hash = repository.store.hashRefs();
    repository.restartStore();
    assertThat(repository.store.hashRefs()).isEqualTo(hash).isEqualTo(verifyOldCopy());

    replica.runScript(script);

    assertThatThrownBy(repository.store::hashRefs).isInstanceOf(CorruptCopyException.class);
    repository.restartStore();
    assertThat(repository.store.hashRefs()).isNotEqualTo(hash);
  }

  @Test
  void editedConfigIsADifferenceOfAnOldCopyButThatOfAnEarlierReleaseIsNot() throws IOException {
    replica.runScript("git config --unset core.fsync");
    repository.store.verifyOverwrittenData();

    replica.runScript("git config remote.backup.url https://example.com/backup.git");

    assertThatThrownBy(repository.store::verifyOverwrittenData).hasMessageContaining("config");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 100})
  void savedReplicaTakesTheForeignObjectsWithIt(int unpackLimit) throws IOException {
    client.runScript("git commit -q --allow-empty -m direct");
    client.runScript(
        "git push -q --receive-pack='git -c receive.unpackLimit=%d receive-pack' %s main:direct"
            .formatted(unpackLimit, repository.directory));
    assertThatThrownBy(repository.store::verifyOverwrittenData)
        .isInstanceOf(CorruptCopyException.class);

    TestRepository.RESOURCE_STORE.saveForeignData(repository.directory, TestRepository.SPEC);

    repository.store.verifyOverwrittenData();
    replica.runScript("git -C ../replica.saved-* cat-file -e direct");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 100})
  void interruptedFirstFlushIsSavedOnlyWithForeignObjects(int unpackLimit) throws IOException {
    replica.runScript("truncate -s 0 mover-state");
    assertThat(
            TestRepository.RESOURCE_STORE.openUnflushed(repository.directory, TestRepository.SPEC))
        .isEmpty();
    assertThat(repository.directory).exists();
    client.runScript("git commit -q --allow-empty -m direct");
    client.runScript(
        "git push -q --receive-pack='git -c receive.unpackLimit=%d receive-pack' %s main:direct"
            .formatted(unpackLimit, repository.directory));

    assertThat(
            TestRepository.RESOURCE_STORE.openUnflushed(repository.directory, TestRepository.SPEC))
        .isEmpty();

    assertThat(repository.directory).doesNotExist();
    client.runScript("git -C " + repository.directory + ".saved-* cat-file -e direct");
  }

  @Test
  void rewriteOfPackedRefsKeepsExternalValue() throws IOException {
    String externalValue =
        replica.runScript("git update-ref refs/heads/main main~1; git rev-parse main");
    pushChange();
    client.runScript("git push -q origin main:refs/heads/b{1..10}");
    repository.store.flush();
    repository.store.runMaintenance(false);
    assertThat(replica.runScript("git rev-parse main b10"))
        .isEqualTo(externalValue + "\n" + client.runScript("git rev-parse main"));
    repository.restartStore();
    assertThatThrownBy(() -> repository.readResponse(GitRequests.encodeReceivePackAdvertisement()))
        .isInstanceOf(CorruptCopyException.class);
    assertThatThrownBy(repository.store::openSnapshot).isInstanceOf(CorruptCopyException.class);
  }

  @Test
  void packRefsAndGarbageCollectionAreNoDifference() throws IOException {
    replica.runScript("git pack-refs --all; git gc -q --prune=now");
    repository.store.verify(true);
    pushChange();
    repository.restartStore();
    repository.verifyFiles();
  }

  @Test
  void damagedPackIsReportedAndNeverMerged() throws IOException {
    pushChange();
    flipBit(repository.listPackFiles().getFirst(), 40);
    repository.store.flush();
    repository.store.verify(false);
    assertThatThrownBy(() -> repository.store.verify(true))
        .hasMessageContaining("checksum mismatch");
  }

  @Test
  void renamedStoreVerifiesItsFilesAndCanStillFlush() throws IOException {
    String flushedRefs = replica.listRefs(".");
    pushChange();
    String latestRefs = client.listRefs(repository.url);
    Path directory = temporaryDirectory.resolve("renamed");

    CopyStore renamed = renameStore(directory);
    renamed.verify(true);
    assertThat(renamed.getVersionedDigest()).isEqualTo(repository.store.getVersionedDigest());
    assertThat(client.listRefs(directory.toString())).isEqualTo(flushedRefs);

    renamed.flush();
    renamed.verify(true);
    new GitClient(directory).runScript("git fsck --full --no-dangling");
    assertThat(client.listRefs(directory.toString())).isEqualTo(latestRefs);
  }

  @ParameterizedTest
  @CsvSource({
    "git update-ref refs/heads/main main~1, refs/heads/main",
    "git update-ref refs/keep/extra main, refs/keep/extra",
    "rm mover-state, state file"
  })
  void renamedStoreReportsAnExternalChangeWithoutAFlush(String script, String expectedMessage)
      throws IOException {
    pushChange();
    replica.runScript(script);
    assertThatThrownBy(() -> renameStore(temporaryDirectory.resolve("renamed")).verify(false))
        .isInstanceOf(CorruptCopyException.class)
        .hasMessageContaining(expectedMessage);
  }

  private CopyStore renameStore(Path directory) throws IOException {
    return repository
        .store
        .findWriteBuffer()
        .orElseThrow()
        .reopenAfterRename(Files.move(repository.directory, directory));
  }

  @CanIgnoreReturnValue
  private ByteString verifyOldCopy() throws IOException {
    return repository.store.verifyOldCopy(FileTree.read(repository.directory), false);
  }
}
