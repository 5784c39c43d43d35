package dev.mover.git;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.google.common.collect.Lists;
import dev.mover.git.proto.Author;
import dev.mover.git.proto.ImportHeader;
import dev.mover.git.proto.MetadataQuery;
import dev.mover.git.proto.MetadataResponse;
import dev.mover.git.proto.PolicyUpdate;
import dev.mover.git.proto.ReflogEntry;
import dev.mover.git.proto.RepositoryChange;
import dev.mover.git.wire.GitRequests;
import dev.mover.git.wire.ImportRequest;
import dev.mover.protocol.Change;
import dev.mover.protocol.Digest;
import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.ImportCondition;
import dev.mover.protocol.RefSet;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.storage.spi.PreparedWrite;
import dev.mover.storage.spi.VersionedDigest;
import dev.mover.storage.spi.WriteDecision;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReflogTest extends RepositoryFixture {
  private static final int MAX_PAGE_SIZE = 10_000;

  @Test
  void recordsEachAppliedUpdateWithItsSubjectAndVersion() throws IOException {
    long startMillis = System.currentTimeMillis();
    pushChange();
    String first = client.runScript("git rev-parse HEAD");
    repository.author = TestRepository.ADMIN;
    client.commitChange("file");
    String second = client.runScript("git rev-parse HEAD");
    client.runScript("git push -q origin main main:topic; git push -q origin :topic");
    repository.commitPush(new PushBuilder().createRef(MAIN, ObjectId.fromString(first)).build());

    String zero = ZERO_ID.name();
    assertThat(readAllEntries(MAX_PAGE_SIZE))
        .allMatch(
            entry ->
                entry.getTimeMillis() >= startMillis
                    && entry.getTimeMillis() <= System.currentTimeMillis())
        .extracting(
            ReflogEntry::getVersion,
            ReflogEntry::getSubject,
            entry -> entry.getRefName().toStringUtf8(),
            ReflogEntry::getOldId,
            ReflogEntry::getNewId)
        .containsExactly(
            tuple(3L, "admin", "refs/heads/topic", second, zero),
            tuple(2L, "admin", "refs/heads/topic", zero, second),
            tuple(2L, "admin", MAIN, first, second),
            tuple(1L, "user", MAIN, zero, first));
  }

  @Test
  void pagesThroughManySegmentsAndAddsNoFile() throws IOException {
    ObjectId commit = pushRoot();
    Random random = new Random(1);
    List<String> names = new ArrayList<>(List.of(MAIN));
    for (int pushIndex = 0; pushIndex < 300; pushIndex++) {
      PushBuilder push = new PushBuilder();
      for (int count = pushIndex == 100 ? 5000 : 1 + random.nextInt(40); count > 0; count--) {
        names.add("refs/tags/" + names.size());
        push.createRef(names.getLast(), commit);
      }
      assertThat(repository.commitPush(push.build())).isEmpty();
      if (pushIndex % 100 == 50) {
        repository.store.flush();
      }
    }
    repository.restartStore();

    for (int pageSize : List.of(7, MAX_PAGE_SIZE)) {
      assertThat(
              Lists.transform(readAllEntries(pageSize), entry -> entry.getRefName().toStringUtf8()))
          .isEqualTo(names.reversed());
    }
    assertThat(
            repository
                .readMetadata(
                    MetadataQuery.newBuilder().setLimit(MAX_PAGE_SIZE).setAfterVersion(299))
                .getEntriesList())
        .extracting(ReflogEntry::getVersion)
        .containsOnly(300L, 301L);
    repository.verifyFiles();
    repository.store.verifyInFull();
    repository.store.verifyOverwrittenData();
    assertThat(cloneRepository(repository.url, "--mirror").listObjects().lines()).hasSize(3);
  }

  @Test
  void digestCoversTheReflogAndRedoRepeatsIt() throws IOException {
    ObjectId commit = pushRoot();
    Digest before = repository.store.getVersionedDigest().digest();
    toggleRef(commit, 50);
    VersionedDigest after = repository.store.getVersionedDigest();

    assertThat(after.digest()).isNotEqualTo(before);
    repository.restartStore();
    assertThat(repository.store.getVersionedDigest()).isEqualTo(after);
  }

  @Test
  void restoreCopiesTheReflogAndThePolicy() throws IOException {
    toggleRef(pushRoot(), 100);
    repository.commitWrite(
        repository.prepareWrite(
            GitRequests.encodePolicyUpdate(
                TestRepository.ADMIN,
                PolicyUpdate.newBuilder().addProtectedPatterns(MAIN).build())));
    MetadataQuery.Builder query = MetadataQuery.newBuilder().setLimit(MAX_PAGE_SIZE);
    MetadataResponse expected = repository.readMetadata(query);
    Path directory = temporaryDirectory.resolve("restored");

    new TestSource(repository.store).restoreTo(directory, true).close();
    repository.store.close();
    repository.store =
        TestRepository.RESOURCE_STORE.open(directory, TestRepository.SPEC).orElseThrow();

    repository.store.verifyInFull();
    assertThat(expected.getEntriesList()).hasSize(201);
    assertThat(repository.readMetadata(query)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rebaseOntoAnOlderReplicaNeedsEveryLaterSegment(boolean isSegmentDamaged) throws IOException {
    ObjectId commit = pushRoot();
    repository.store.flush();
    Path base = temporaryDirectory.resolve("base");
    new TestSource(repository.store).restoreTo(base, false).close();
    toggleRef(commit, 50);
    repository.store.flush();
    List<ReflogEntry> expected = readAllEntries(MAX_PAGE_SIZE);
    repository.store.close();

    if (isSegmentDamaged) {
      for (Path pack : repository.listPackFiles()) {
        flipBit(pack, 40);
      }
      assertThatThrownBy(
              () ->
                  TestRepository.RESOURCE_STORE.rebaseReplica(
                      repository.directory, base, TestRepository.SPEC))
          .isInstanceOf(CorruptCopyException.class);
    } else {
      TestRepository.RESOURCE_STORE.rebaseReplica(repository.directory, base, TestRepository.SPEC);
      repository.store =
          TestRepository.RESOURCE_STORE.open(base, TestRepository.SPEC).orElseThrow();
      assertThat(readAllEntries(MAX_PAGE_SIZE)).hasSize(101).isEqualTo(expected);
    }
  }

  @Test
  void startsOnlyOnceEveryNodeIsUpgradedAndThenNeverPauses() throws IOException {
    repository.author = TestRepository.USER.toBuilder().setStartsReflog(false).build();
    ObjectId commit = pushRoot();
    repository.author = TestRepository.USER;
    PreparedWrite write =
        repository.preparePush(new PushBuilder().createRef("refs/tags/old-group", commit).build());
    write.setContext(FeatureLevel.RELEASE_0_3, ImportCondition.getDefaultInstance());
    repository.commitWrite(write);

    for (Change change : repository.changes) {
      assertThat(RepositoryChange.parseFrom(change.getBody()).getFormatVersion()).isEqualTo(1);
    }
    assertThat(readAllEntries(MAX_PAGE_SIZE)).isEmpty();
    toggleRef(commit, 1);
    repository.author = Author.getDefaultInstance();
    toggleRef(commit, 1);
    assertThat(readAllEntries(MAX_PAGE_SIZE))
        .extracting(ReflogEntry::getSubject)
        .containsExactly("", "", "user", "user");
  }

  @Test
  void importIsFencedOnlyByAnUnresolvedClientChangeOfItsRefs() throws IOException {
    ObjectId commit = pushRoot();
    RefSet noRefs = RefSet.getDefaultInstance();
    repository.commitWrite(prepareImport("", noRefs, "refs/heads/first", commit));
    PushBuilder manyRefs = new PushBuilder();
    for (int index = 0; index < 2000; index++) {
      manyRefs.createRef("refs/heads/client-" + index, commit);
    }
    repository.commitPush(manyRefs.build());
    PreparedWrite overtaken = prepareImport("id", noRefs, "refs/heads/topic", commit);
    toggleRef(commit, 20);
    RefSet topic =
        RefSet.newBuilder().addNameHashes(ImportRequest.hashRefName("refs/heads/topic")).build();

    assertThat(isFenced(overtaken)).isTrue();
    assertThat(isFenced(prepareImport("id", noRefs, "refs/heads/topic", commit))).isTrue();
    assertThat(isFenced(prepareImport("id", noRefs, "refs/heads/other", commit))).isFalse();
    assertThat(
            isFenced(
                repository.preparePush(
                    new PushBuilder().createRef("refs/heads/other", commit).build()),
                repository.preparePush(
                    new PushBuilder().addCommand("refs/heads/other", commit, ZERO_ID).build()),
                prepareImport("id", noRefs, "refs/heads/other", commit)))
        .isTrue();
    repository.commitWrite(prepareImport("id", topic, "refs/heads/other", commit));
    assertThat(isFenced(prepareImport("id", noRefs, "refs/heads/topic", commit))).isFalse();
    assertThat(
            RefSet.parseFrom(
                    repository
                        .readMetadata(MetadataQuery.newBuilder().setListsClientChanges(true))
                        .getClientChangedRefs())
                .getNameHashesList())
        .hasSize(2000);
  }

  private boolean isFenced(PreparedWrite... writes) throws IOException {
    return repository.store.decideWrites(List.of(writes)).getLast().status()
        == WriteDecision.Status.FENCED;
  }

  private PreparedWrite prepareImport(
      String expectedWriteId, RefSet resolved, String name, ObjectId id) throws IOException {
    PushBuilder push = new PushBuilder();
    push.capabilities = "atomic";
    byte[] request = push.createRef(name, id).build();
    PreparedWrite write =
        repository.prepareWrite(
            GitRequests.encodeImport(
                TestRepository.ADMIN,
                ImportHeader.getDefaultInstance(),
                output -> output.write(request)));
    write.setContext(
        FeatureLevel.CURRENT,
        ImportCondition.newBuilder()
            .setExpectedWriteId(expectedWriteId)
            .setResolvedRefs(resolved)
            .build());
    return write;
  }

  private ObjectId pushRoot() throws IOException {
    PushBuilder push = new PushBuilder();
    ObjectId commit = push.addCommitOfText("root", ZERO_ID);
    assertThat(repository.commitPush(push.createRef(MAIN, commit).build())).isEmpty();
    return commit;
  }

  private void toggleRef(ObjectId commit, int repeatCount) throws IOException {
    for (int index = 0; index < repeatCount; index++) {
      repository.commitPush(new PushBuilder().createRef("refs/heads/topic", commit).build());
      repository.commitPush(
          new PushBuilder().addCommand("refs/heads/topic", commit, ZERO_ID).build());
    }
  }

  private List<ReflogEntry> readAllEntries(int pageSize) throws IOException {
    List<ReflogEntry> entries = new ArrayList<>();
    MetadataQuery.Builder query = MetadataQuery.newBuilder().setLimit(pageSize);
    do {
      MetadataResponse page = repository.readMetadata(query);
      entries.addAll(page.getEntriesList());
      query.setBeforePosition(page.getNextPosition());
    } while (query.getBeforePosition() > 0);
    return entries;
  }
}
