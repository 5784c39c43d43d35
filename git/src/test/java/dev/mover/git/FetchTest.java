package dev.mover.git;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mover.git.wire.GitRequests;
import dev.mover.git.wire.PacketLines;
import dev.mover.storage.spi.InvalidRequestException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Runs the same clones and fetches against the store and against git's own upload-pack. */
class FetchTest extends RepositoryFixture {
  private static final String DESCRIBE_CLONE =
      "git fsck --no-dangling; git for-each-ref; git rev-list --all --parents";

  @BeforeEach
  void pushHistory() throws IOException {
    for (int index = 0; index < 12; index++) {
      client.commitChange(List.of("top", "a/file", "a/b/file").get(index % 3));
      switch (index) {
        case 2 -> client.runScript("git tag -am tag v1; echo small > small");
        case 4 -> client.runScript("git checkout -qb side HEAD~1");
        case 6 -> client.runScript("git checkout -q main; git merge -q -s ours -m merge side");
        case 9 -> client.runScript("git tag -am tag v2; cp -r a/b copy");
        default -> {}
      }
      client.runScript("git push -q --mirror " + repository.url);
      if (index == 7) {
        repository.store.flush();
      }
    }
  }

  @Test
  void shallowFetchesMatchGit() throws IOException {
    long since = GitClient.START_SECONDS + 750;
    compareClones("--depth 1", "--deepen 2", "--depth 7", "--depth 2", "--deepen 50");
    compareClones("--depth 3 --no-single-branch", "--depth 4", "--unshallow");
    compareClones("--shallow-since " + since, "--shallow-since " + (since - 400), "--unshallow");
    compareClones("--shallow-exclude v2", "--shallow-exclude v1");
    compareClones("--depth 2 --branch v1", "origin main:fetched");
  }

  @Test
  void deepeningOneBranchMovesTheBoundaryOfAllOthers() throws IOException {
    compareClones("--depth 1 --no-single-branch", "--deepen 2 origin main");
  }

  /** The merge becomes shallow, which hides its recent parent from the clone. */
  @Test
  void boundaryAtMergeNamesOnlyCommitsThatAreSent() throws IOException {
    long since = GitClient.START_SECONDS + 550;
    for (int version : List.of(0, 2)) {
      GitClient clone =
          cloneRepository(
              repository.url, "-c protocol.version=" + version + " --shallow-since " + since);
      assertThat(clone.runScript("git cat-file --batch-check < .git/shallow"))
          .contains(" commit ")
          .doesNotContain("missing");
      assertThat(
              clone.runScript(
                  "git fetch -q --unshallow; git fsck --no-dangling; git rev-list HEAD"))
          .isEqualTo(client.runScript("git rev-list main"));
    }
  }

  @Test
  void shallowExcludeResolvesHead() throws IOException {
    client.runScript("git checkout -qb topic");
    client.commitChange("top");
    client.runScript("git checkout -q main; git push -q origin topic");
    compareClones("--branch topic --shallow-exclude HEAD");
  }

  @Test
  void shallowSinceTheEpochFetchesTheWholeHistory() throws IOException {
    compareClones("--depth 1", "--shallow-since '@0 +0000'");
  }

  @Test
  void refusesACapabilityThatWasNotAdvertised() {
    byte[] request = "0014command=ls-refs\n000bfuture\n0000".getBytes(UTF_8);

    assertThatThrownBy(
            () ->
                repository.readResponse(
                    GitRequests.encodeUploadPack(2, output -> output.write(request))))
        .isInstanceOf(InvalidRequestException.class)
        .hasMessageContaining("future");
  }

  @Test
  void partialClonesMatchGit() throws IOException {
    for (String filter :
        List.of(
            "blob:none",
            "blob:limit=1k",
            "tree:0",
            "tree:1",
            "tree:3",
            "object:type=commit",
            "combine:blob:none+tree:2")) {
      compareClones("--bare --filter=" + filter);
    }
    compareClones("--filter=blob:none");
    compareClones("--filter=tree:0 --depth 2", "--unshallow");
  }

  @Test
  void unshallowSendsTheParentsOfTheBoundaryDespiteAFilter() throws IOException {
    client.runScript(
        "git config uploadpack.allowFilter true; git config uploadpack.allowAnySHA1InWant true");
    for (int version : List.of(0, 2)) {
      List<GitClient> clones = new ArrayList<>();
      for (String url : List.of("file://" + client.directory, repository.url)) {
        clones.add(cloneRepository(url, "--bare --depth 1 -c protocol.version=" + version));
        var shallowObjects = clones.getLast().listObjects();
        clones.getLast().tryScript("git fetch --no-tags --unshallow --filter=object:type=tree");
        assertThat(clones.getLast().listObjects()).isNotEqualTo(shallowObjects);
      }

      assertThat(clones.getLast().listObjects()).isEqualTo(clones.getFirst().listObjects());
    }
  }

  @Test
  void incrementalFetchTransfersOnlyNewObjects() throws IOException {
    for (int version : List.of(0, 2)) {
      GitClient clone = cloneRepository(repository.url, "-c protocol.version=" + version);
      clone.timeSeconds += 100_000;
      clone.runScript("for n in {1..60}; do git commit -q --allow-empty -m local; done");
      client.commitChange("a/b/file");
      client.runScript("git tag -am tag new%d; git push -q --tags origin main".formatted(version));
      assertThat(clone.tryScript("git fetch --progress").errors())
          .contains("Enumerating objects: 6,", "new" + version);
      clone.runScript(
          "git fsck; git -c protocol.version=2 -c push.negotiate push -q origin HEAD:local"
              + version);
    }
  }

  @Test
  void overwrittenCommitCanStillBeFetched() throws IOException {
    String overwritten = client.runScript("git rev-parse main");
    client.runScript("git push -qf origin main~5:main");
    repository.verifyFiles();
    GitClient other = GitClient.initialize(temporaryDirectory.resolve("other"), "");
    other.runScript("git fetch -q %s %s; git fsck".formatted(repository.url, overwritten));
    assertThat(other.tryScript("git fetch " + repository.url + " " + "1".repeat(40)).errors())
        .contains("not our ref");
  }

  @Test
  void mutatedRequestIsAnsweredOrRefused() throws IOException {
    String tip = client.runScript("git rev-parse main");
    Random random = new Random(1);
    int answeredCount = 0;
    for (int round = 0; round < Integer.getInteger("mover.fuzzCount", 10_000); round++) {
      int version = round % 2 * 2;
      ByteArrayOutputStream request = new ByteArrayOutputStream();
      request.write((version == 2 ? "0012command=fetch\n0001" : "").getBytes(UTF_8));
      for (String line :
          List.of(
              "want " + tip,
              "shallow " + tip,
              "deepen 3",
              "filter combine:tree%3a2+blob:limit=1k")) {
        PacketLines.writeLine(request, line);
      }
      request.write((version == 2 ? "0009done\n0000" : "00000009done\n").getBytes(UTF_8));
      byte[] bytes = request.toByteArray();
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      try {
        repository.readResponse(
            GitRequests.encodeUploadPack(version, output -> output.write(bytes)));
        answeredCount++;
      } catch (InvalidRequestException e) {
        assertThat(e.getMessage()).isNotBlank();
      }
    }
    assertThat(answeredCount).isPositive();
  }

  private void compareClones(String cloneOptions, String... fetches) throws IOException {
    client.runScript(
        "git config uploadpack.allowFilter true; git config uploadpack.allowAnySHA1InWant true");
    for (int version : List.of(0, 2)) {
      String options = "-c protocol.version=" + version + " " + cloneOptions;
      GitClient expected = cloneRepository("file://" + client.directory, options);
      GitClient actual = cloneRepository(repository.url, options);
      assertThat(actual.listObjects()).as(options).isEqualTo(expected.listObjects());
      assertThat(actual.runScript(DESCRIBE_CLONE))
          .as(options)
          .isEqualTo(expected.runScript(DESCRIBE_CLONE));
      for (String fetch : fetches) {
        String script = "git fetch -q --no-tags " + fetch + "; " + DESCRIBE_CLONE;
        assertThat(actual.runScript(script))
            .as("%s, then %s", options, fetch)
            .isEqualTo(expected.runScript(script));
      }
    }
  }
}
