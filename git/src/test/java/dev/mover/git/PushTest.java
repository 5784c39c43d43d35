package dev.mover.git;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.eclipse.jgit.lib.Constants.OBJ_TAG;

import dev.mover.git.wire.GitRequests;
import dev.mover.runtime.file.DurableFiles;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.storage.spi.InvalidRequestException;
import dev.mover.storage.spi.PreparedWrite;
import dev.mover.storage.spi.WriteDecision;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.Test;

class PushTest extends RepositoryFixture {
  @Test
  void thinPushesAreServedBeforeAndAfterFlush() throws IOException {
    for (int index = 0; index < 4; index++) {
      pushChange();
    }
    assertThat(repository.directory).doesNotExist();
    assertThat(cloneRepository(repository.url, "").listObjects()).isEqualTo(client.listObjects());
    repository.verifyFiles();
    assertThat(repository.listPackFiles()).hasSize(1);
    repository.restartStore();
    pushChange();
    assertThat(cloneRepository(repository.url, "").listObjects()).isEqualTo(client.listObjects());
  }

  @Test
  void largeThinPushIsReplicatedAsPayloads() throws IOException {
    pushChange();
    client.commitRandomFile("large", 3 << 20);
    pushChange();
    assertThat(repository.changes.getLast().getPayloadsList()).hasSize(2);
    repository.restartStore();
    repository.verifyFiles();
    assertThat(cloneRepository(repository.url, "").listObjects()).isEqualTo(client.listObjects());
  }

  @Test
  void pushOfManyLargeDeltasIsIndexedCorrectly() throws IOException {
    client.commitRandomFile("large", 2 << 20);
    client.runScript("for n in {1..12}; do echo $n >> large; git commit -qam change; done");
    pushChange();
    repository.verifyFiles();
    assertThat(new GitClient(repository.directory).listObjects()).isEqualTo(client.listObjects());
  }

  @Test
  void mirrorPushKeepsUnusualRefs() throws IOException {
    client.commitChange("file");
    client.runScript(
        """
        for name in $'heads/\\xff\\xfe' $'heads/caf\\xc3\\xa9/x' heads/A heads/a 'tags/a%20+"<b>' \\
            pull/1/head heads/$(printf 'x%.0s' {1..250}); do
          git update-ref "refs/$name" HEAD
        done
        git tag -am tag inner; git tag -am tag outer inner
        git tag -am tag tree HEAD^{tree}; git tag blob HEAD:file
        """);
    repository.store.flush();
    client.runScript(
        "git remote remove origin; git push -q --mirror -o option=1 " + repository.url);
    repository.verifyFiles();
    repository.restartStore();
    for (int version : List.of(0, 2)) {
      GitClient mirror = cloneRepository(repository.url, "--mirror -c protocol.version=" + version);
      assertThat(mirror.listRefs(".")).isEqualTo(client.listRefs("."));
    }
  }

  @Test
  void refAndDirectoryConflictUnlessSwapped() throws IOException {
    pushChange();
    repository.store.flush();
    client.runScript("git push -q origin main:refs/heads/a");
    assertThat(client.tryScript("git push origin main:refs/heads/a/b").errors())
        .contains("directory of an existing ref");
    for (String swap : List.of(":a main:refs/heads/a/b/c", ":a/b/c main:refs/heads/a")) {
      repository.verifyFiles();
      client.runScript("git push -q --atomic " + repository.url + " " + swap);
    }
    repository.verifyFiles();
    assertThat(client.listRefs("origin")).contains("refs/heads/a\n").doesNotContain("a/b");
  }

  @Test
  void atomicPushAppliesNothingIfOneRefIsRejected() throws IOException {
    pushChange();
    assertThat(client.tryScript("git push --atomic origin :main main:other").errors())
        .contains("deletion of the current branch prohibited", "atomic push failure");
    assertThat(client.listRefs("origin")).doesNotContain("other");
    assertThat(client.tryScript("git push origin :main main:other").exitCode()).isOne();
    assertThat(client.listRefs("origin")).contains("refs/heads/other");
  }

  @Test
  void firstBranchBecomesHeadUntilHeadIsSet() throws IOException {
    client.commitChange("file");
    client.runScript("git push -q origin main:trunk; git push -q origin main:second");
    assertThat(repository.readResponse(GitRequests.encodeGetHead()))
        .asString()
        .isEqualTo("refs/heads/trunk");
    repository.verifyFiles();
    repository.setHead("unborn");
    repository.verifyFiles();
    repository.restartStore();
    pushChange();
    assertThat(cloneRepository(repository.url, "").runScript("git symbolic-ref HEAD"))
        .isEqualTo("refs/heads/unborn");
    assertThatThrownBy(() -> repository.setHead("a..b"))
        .isInstanceOf(InvalidRequestException.class);
  }

  @Test
  void shallowClonePushesOnlyWhereItsHistoryExists() throws IOException {
    client.commitChange("file");
    client.commitChange("file");
    GitClient shallow = cloneRepository("file://" + client.directory, "--depth 1");
    shallow.commitChange("file");
    assertThat(shallow.tryScript("git push " + repository.url + " main").errors())
        .contains("missing necessary objects", "--unshallow");
    client.runScript("git push -q origin main");
    shallow.runScript("git push -q " + repository.url + " main");
    repository.verifyFiles();
  }

  @Test
  void writesInOneBatchSeeEachOther() throws IOException {
    List<PreparedWrite> writes = new ArrayList<>();
    for (String text : List.of("first", "second", "first")) {
      PushBuilder push = new PushBuilder();
      writes.add(
          repository.preparePush(
              push.createRef(MAIN, push.addCommitOfText(text, ZERO_ID)).build()));
    }
    List<WriteDecision> decisions = repository.store.decideWrites(writes);
    assertThat(decisions)
        .map(decision -> decision.body().isEmpty())
        .containsExactly(false, true, true);
    assertThat(decisions)
        .map(decision -> decision.outcome().isEmpty())
        .containsExactly(true, false, true);
    assertThat(client.listRefs("origin")).isEmpty();
  }

  @Test
  void longRefListIsReplicatedAsPayloadAndLaterFlushesLeavePackedRefs() throws IOException {
    repository.store.flush();
    PushBuilder push = new PushBuilder();
    ObjectId commit = push.addCommitOfText("text", ZERO_ID);
    String tag = "object " + commit.name() + "\ntype commit\ntag t\ntagger a <a> 1 +0000\n\n";
    push.createRef("refs/pull/5000/tag", push.addObject(OBJ_TAG, tag.getBytes(UTF_8)));
    push.createRef("refs/invalid..name", commit);
    for (int index = 0; index < 20_000; index++) {
      push.createRef("refs/pull/" + index + "/head", commit);
    }
    assertThat(repository.commitPush(push.build()).toStringUtf8()).contains("invalid ref name");
    assertThat(repository.changes.getLast().getPayloadsList()).hasSize(1);
    repository.store.flush();
    byte[] packedRefs = Files.readAllBytes(repository.directory.resolve("packed-refs"));
    client.commitChange("file");
    client.runScript("git push -qf origin main main:refs/pull/{0,777,9999}/head");
    repository.verifyFiles();
    assertThat(repository.directory.resolve("packed-refs")).hasBinaryContent(packedRefs);
    assertThat(client.runScript("git ls-remote --refs origin")).hasLineCount(20_002);
    assertThat(client.runScript("git ls-remote --heads origin")).hasLineCount(1);
    assertThat(client.runScript("git -c protocol.version=0 ls-remote --symref origin"))
        .isEqualTo(client.listRefs(repository.directory));
  }

  @Test
  void redoRefusesDamagedRefListPayload() throws IOException {
    PushBuilder push = new PushBuilder();
    ObjectId commit = push.addCommitOfText("text", ZERO_ID);
    for (int index = 0; index < 20_000; index++) {
      push.createRef("refs/pull/" + index + "/head", commit);
    }
    assertThat(repository.commitPush(push.build())).isEmpty();
    flipBit(repository.getPath(repository.changes.getLast().getPayloads(0)), 8);
    // A crash before the first flush leaves no replica.
    DurableFiles.deleteRecursively(repository.directory);
    assertThatThrownBy(repository::restartStore)
        .isInstanceOf(CorruptCopyException.class)
        .hasMessageContaining("checksum");
  }
}
