package dev.mover.git;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import com.google.common.primitives.Bytes;
import dev.mover.git.proto.Author;
import dev.mover.git.proto.ImportHeader;
import dev.mover.git.proto.MetadataQuery;
import dev.mover.git.proto.PolicyUpdate;
import dev.mover.git.proto.PushOutcome;
import dev.mover.git.wire.GitRequests;
import dev.mover.protocol.Digest;
import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.ImportCondition;
import dev.mover.storage.spi.InvalidRequestException;
import dev.mover.storage.spi.PreparedWrite;
import dev.mover.storage.spi.RetryableException;
import dev.mover.storage.spi.WriteDecision;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectInserter;
import org.eclipse.jgit.lib.Repository;
import org.eclipse.jgit.storage.file.FileRepositoryBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PolicyTest extends RepositoryFixture {
  @Test
  void protectedBranchAcceptsOnlyFastForwards() throws IOException {
    updatePolicy(PolicyUpdate.newBuilder().addProtectedPatterns("refs/heads/release/*"));
    pushChange();
    client.runScript("git push -q origin main:release/1 main:release-notes");
    client.runScript("git checkout -qb side");
    client.commitChange("side");
    client.runScript("git checkout -q main");
    client.commitChange("a");
    client.commitRandomFile("large", 2 << 20);
    client.runScript(
        "git merge -q --no-edit side; git push -q origin main:release/1 main:release-notes");

    assertRefused(
        "git push -f origin side:release/1", "protected, so it accepts only a fast-forward");
    assertRefused("git push origin :release/1", "protected, so it cannot be deleted");
    client.runScript("git push -qf origin side:release-notes; git push -q origin :release-notes");
  }

  @Test
  void protectedTagCannotMoveForward() throws IOException {
    updatePolicy(PolicyUpdate.newBuilder().addProtectedPatterns("refs/tags/*"));
    pushChange();
    client.runScript("git push -q origin main:refs/tags/v1");
    pushChange();

    assertRefused("git push -f origin main:refs/tags/v1", "tag is protected");
  }

  @Test
  void refusedPushStoresNothingForItsOtherRefs() throws IOException {
    pushChange();
    updatePolicy(PolicyUpdate.newBuilder().addProtectedPatterns(MAIN));
    client.runScript("git checkout -q --orphan other");
    client.commitRandomFile("secret", 2 << 20);

    assertRefused(
        "git push -f origin other:main other:other",
        "the whole push is refused because of refs/heads/main");
    assertThat(repository.payloadDirectory).isEmptyDirectory();
  }

  @Test
  void agreesWithGitAboutAncestryDespiteWrongCommitTimes() throws IOException {
    Random random = new Random(1);
    List<String> commits = new ArrayList<>();
    for (int index = 0; index < 30; index++) {
      client.timeSeconds = GitClient.START_SECONDS + random.nextInt(1000);
      String parents =
          index == 0
              ? ""
              : random
                  .ints(2, Math.max(0, index - 6), index)
                  .distinct()
                  .mapToObj(parent -> " -p " + commits.get(parent))
                  .collect(Collectors.joining());
      commits.add(
          client.runScript(
              "git commit-tree -m %d%s $(git mktree </dev/null)".formatted(index, parents)));
    }
    client.runScript(
        "git push -q origin "
            + commits.stream()
                .map(id -> id + ":refs/heads/" + id)
                .collect(Collectors.joining(" ")));
    updatePolicy(PolicyUpdate.newBuilder().addProtectedPatterns("refs/*"));

    for (String newId : commits) {
      String ancestors = client.runScript("git rev-list " + newId);
      for (String oldId : commits) {
        PushBuilder push =
            new PushBuilder()
                .addCommand(
                    "refs/heads/" + oldId, ObjectId.fromString(oldId), ObjectId.fromString(newId));
        WriteDecision decision =
            repository.store.decideWrites(List.of(repository.preparePush(push.build()))).getFirst();
        assertThat(decision.outcome().isEmpty())
            .as("%s to %s", oldId, newId)
            .isEqualTo(ancestors.contains(oldId));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void onlyAnAdministratorSeesOrWritesHiddenRefs(int protocolVersion) throws IOException {
    pushChange();
    updatePolicy(
        PolicyUpdate.newBuilder()
            .addHiddenPatterns("refs/pull/*")
            .addHiddenPatterns("refs/tags/internal"));
    repository.author = TestRepository.ADMIN;
    client.runScript("git tag -am tag internal; git push -q origin main:refs/pull/1/head internal");
    String listing = "git -c protocol.version=" + protocolVersion + " ls-remote origin";
    assertThat(client.runScript(listing)).contains("refs/pull/1/head", "refs/tags/internal");

    repository.author = TestRepository.USER;
    assertThat(client.runScript(listing)).contains(MAIN).doesNotContain("pull", "internal");
    assertThat(
            cloneRepository(repository.url, "--mirror -c protocol.version=" + protocolVersion)
                .listObjects())
        .doesNotContain(" tag ");
    assertThat(repository.readMetadata(MetadataQuery.newBuilder().setLimit(10)).getEntriesList())
        .hasSize(1);
    assertRefused("git push origin main:refs/pull/2/head", "hidden");
    assertRefused("git push origin :refs/pull/1/head", "hidden");
    assertRefused("git push origin main:refs/pull", "hidden");
    client.runScript(
        "git tag -d internal; git update-ref -d refs/remotes/origin/main; git push -q --mirror origin");
    repository.author = TestRepository.ADMIN;
    assertThat(client.runScript(listing)).contains("refs/pull/1/head", "refs/tags/internal");
  }

  @Test
  void limitsTheSizeOfNewBlobsOnly() throws IOException {
    byte[] stored = new byte[1001];
    PushBuilder first = new PushBuilder();
    repository.commitPush(
        first.createRef("refs/tags/stored", first.addObject(OBJ_BLOB, stored)).build());
    updatePolicy(PolicyUpdate.newBuilder().setMaxBlobBytes(1000));
    PushBuilder repeated = new PushBuilder();
    PushBuilder delta = new PushBuilder();

    assertThat(
            repository.commitPush(
                repeated
                    .createRef("refs/tags/repeated", repeated.addObject(OBJ_BLOB, stored))
                    .build()))
        .isEmpty();
    assertThat(
            repository
                .commitPush(
                    delta
                        .createRef("refs/tags/delta", delta.addDelta(OBJ_BLOB, stored, new byte[1]))
                        .build())
                .toStringUtf8())
        .contains("a blob has 1002 bytes");
    client.commitRandomFile("at-limit", 1000);
    client.runScript("git push -q origin main");
    client.commitRandomFile("large", 20 << 20);
    assertRefused(
        "git push origin main",
        "a blob has 20971520 bytes, but the repository's size limit is 1000");
  }

  @Test
  void readOnlyRepositoryRefusesPushesAndHeadUpdates() throws IOException {
    pushChange();
    updatePolicy(PolicyUpdate.newBuilder().setIsReadOnly(true));
    repository.author = TestRepository.ADMIN;

    assertRefused("git push origin main:topic", "the repository is read-only");
    repository.setHead("topic");
    assertThat(client.listRefs(repository.url)).contains("ref: " + MAIN);
    updatePolicy(PolicyUpdate.newBuilder().setClearsPolicy(true));
    client.runScript("git push -q origin main:topic");
  }

  @Test
  void pushThatANewPolicyOvertakesIsPreparedAgain() throws IOException {
    PushBuilder push = new PushBuilder();
    PreparedWrite prepared =
        repository.preparePush(push.createRef(MAIN, push.addCommitOfText("a", ZERO_ID)).build());
    PreparedWrite update = preparePolicyUpdate(PolicyUpdate.newBuilder().setIsReadOnly(true));

    assertThatThrownBy(() -> repository.store.decideWrites(List.of(update, prepared)))
        .isInstanceOf(RetryableException.class);
  }

  @Test
  void refusesAPolicyInAGroupWithAnOlderMember() throws IOException {
    PreparedWrite update = preparePolicyUpdate(PolicyUpdate.newBuilder().setIsReadOnly(true));
    update.setContext(FeatureLevel.RELEASE_0_3, ImportCondition.getDefaultInstance());

    assertThat(repository.commitWrite(update).toStringUtf8()).contains("finish the upgrade");
    assertThat(repository.changes.getLast().getBody()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"main", "refs/*/head", "refs/heads/", "refs/heads/a b", "refs/**"})
  void refusesAnInvalidPattern(String pattern) {
    assertThatThrownBy(() -> updatePolicy(PolicyUpdate.newBuilder().addHiddenPatterns(pattern)))
        .isInstanceOf(InvalidRequestException.class)
        .hasMessageContaining(pattern);
  }

  @Test
  void refusesTheTreesThatGitReportsAsHasDotgit() throws IOException {
    List<String> parts =
        List.of(
            ".",
            ".g",
            "it",
            ".git",
            ".GiT",
            "git",
            "GIT~1",
            "~2",
            " ",
            ":",
            "\\",
            "a",
            "\342\200\214",
            "\357\273\277",
            "\377",
            "\303\251");
    Random random = new Random(1);
    Map<ObjectId, Boolean> isRefusedByTree = new HashMap<>();
    try (Repository files =
            new FileRepositoryBuilder().setWorkTree(client.directory.toFile()).build();
        ObjectInserter inserter = files.newObjectInserter()) {
      for (int index = 0; index < 3000; index++) {
        String name =
            random
                .ints(1 + random.nextInt(4), 0, parts.size())
                .mapToObj(parts::get)
                .collect(Collectors.joining());
        PushBuilder push = new PushBuilder();
        ObjectId blob = push.addObject(OBJ_BLOB, new byte[0]);
        byte[] tree =
            Bytes.concat(
                PushBuilder.encodeTreeEntry("100644 \1first", blob),
                PushBuilder.encodeTreeEntry("100644 " + name, blob));
        push.createRef("refs/tags/tree", push.addObject(OBJ_TREE, tree));
        WriteDecision decision =
            repository.store.decideWrites(List.of(repository.preparePush(push.build()))).getFirst();
        isRefusedByTree.put(inserter.insert(OBJ_TREE, tree), decision.body().isEmpty());
      }
    }

    String report = client.tryScript("git fsck --no-dangling").errors();
    assertThat(isRefusedByTree).containsValues(true, false);
    isRefusedByTree.forEach(
        (id, isRefused) ->
            assertThat(isRefused)
                .as(id.name())
                .isEqualTo(report.contains(id.name() + ": hasDotgit")));
  }

  @Test
  void onlyAnAdministratorsImportMayAddADotGitEntry() throws IOException {
    PushBuilder push = new PushBuilder();
    push.capabilities = "atomic";
    ObjectId blob = push.addObject(OBJ_BLOB, new byte[0]);
    byte[] tree = PushBuilder.encodeTreeEntry("100644 .git", blob);
    byte[] request = push.createRef("refs/tags/tree", push.addObject(OBJ_TREE, tree)).build();
    PushBuilder delta = new PushBuilder();
    delta.createRef(
        "refs/tags/delta",
        delta.addDelta(OBJ_TREE, tree, PushBuilder.encodeTreeEntry("100644 file", blob)));

    assertThat(commitImport(TestRepository.USER, request).getRejections(0).getReason())
        .contains("'.git'");
    PushOutcome imported = commitImport(TestRepository.ADMIN, request);
    assertThat(imported.getRejectionsList()).isEmpty();
    assertThat(imported.getWarning()).contains("'.git'");
    repository.author = TestRepository.ADMIN;
    assertThat(repository.commitPush(delta.build()).toStringUtf8()).contains("'.git'");
    delta.addObject(OBJ_TREE, tree);
    assertThat(repository.commitPush(delta.build()).toStringUtf8()).contains("'.git'");
  }

  @Test
  void refusesASubmoduleNamedDotGitThatADeltaAdds() throws IOException {
    PushBuilder push = new PushBuilder();
    byte[] base = PushBuilder.encodeTreeEntry("100644 file", push.addObject(OBJ_BLOB, new byte[0]));
    ObjectId baseId = push.addObject(OBJ_TREE, base);
    push.createRef(
        "refs/tags/tree",
        push.addDelta(OBJ_TREE, base, PushBuilder.encodeTreeEntry("160000 git~1", baseId)));

    assertThat(repository.commitPush(push.build()).toStringUtf8()).contains("'git~1'");
  }

  private PushOutcome commitImport(Author author, byte[] request) throws IOException {
    return PushOutcome.parseFrom(
        repository.commitWrite(
            repository.prepareWrite(
                GitRequests.encodeImport(
                    author, ImportHeader.getDefaultInstance(), output -> output.write(request)))));
  }

  private void assertRefused(String script, String expectedMessage) throws IOException {
    Digest digest = repository.store.getVersionedDigest().digest();
    long sizeBytes = repository.store.getSizeBytes();
    GitClient.Result result = client.tryScript(script);

    assertThat(result.exitCode()).isNotZero();
    assertThat(result.errors()).contains("[remote rejected]", expectedMessage);
    assertThat(repository.store.getVersionedDigest().digest()).isEqualTo(digest);
    assertThat(repository.store.getSizeBytes()).isEqualTo(sizeBytes);
  }

  private void updatePolicy(PolicyUpdate.Builder update) throws IOException {
    assertThat(repository.commitWrite(preparePolicyUpdate(update))).isEmpty();
  }

  private PreparedWrite preparePolicyUpdate(PolicyUpdate.Builder update) throws IOException {
    return repository.prepareWrite(
        GitRequests.encodePolicyUpdate(TestRepository.ADMIN, update.build()));
  }
}
