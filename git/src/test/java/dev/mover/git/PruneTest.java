package dev.mover.git;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import dev.mover.git.proto.MetadataQuery;
import dev.mover.git.proto.MetadataResponse;
import dev.mover.git.proto.PolicyUpdate;
import dev.mover.git.proto.RepackRequest;
import dev.mover.git.wire.GitRequests;
import dev.mover.git.wire.PacketLines;
import dev.mover.protocol.Change;
import dev.mover.runtime.BulkOutputStream;
import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.storage.spi.CopyStore;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.storage.spi.InvalidRequestException;
import dev.mover.storage.spi.PreparedWrite;
import dev.mover.storage.spi.ReadFallback;
import dev.mover.storage.spi.ResourceAccess.RequestBody;
import dev.mover.storage.spi.RetryableException;
import dev.mover.storage.spi.SavedDataTarget;
import dev.mover.storage.spi.VersionedDigest;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

final class PruneTest extends RepositoryFixture {
  private static final String TOPIC = "refs/heads/topic";

  @Test
  void dropsExactlyWhatNoRefReaches() throws IOException {
    pushChange();
    client.runScript(
        "git tag -a -m tag annotated; git tag blob HEAD:src/file; git tag tree HEAD:src");
    client.runScript("git checkout -qb pull; git commit -q --allow-empty -m hidden");
    client.runScript("git push -q origin --tags pull:refs/pull/1; git checkout -q main");
    repository.commitWrite(
        repository.prepareWrite(
            GitRequests.encodePolicyUpdate(
                TestRepository.ADMIN,
                PolicyUpdate.newBuilder().addHiddenPatterns("refs/pull/*").build())));
    ObjectId secret = pushAndDeleteCommit("secret");
    VersionedDigest before = repository.store.getVersionedDigest();

    repository.finishRepack(repository.preparePrune(Duration.ZERO));

    assertThat(repository.listStoredIds())
        .isEqualTo(TestRepository.listStoredIds(client.directory));
    assertThat(client.tryScript("git fetch origin " + secret.name()).errors())
        .contains("not our ref");
    assertThat(repository.store.getVersionedDigest().digest()).isEqualTo(before.digest());
    assertThat(repository.store.findResponseBaseVersion(before.version() + 1))
        .isEqualTo(before.version() + 1);
    repository.author = TestRepository.ADMIN;
    repository.verifyFiles();
  }

  @Test
  void keptDeltaLosesItsPrunedBase() throws IOException {
    byte[] base = "shared line\n".repeat(100).getBytes(ISO_8859_1);
    PushBuilder push = new PushBuilder();
    ObjectId baseId = push.addObject(OBJ_BLOB, base);
    ObjectId kept = push.addDelta(OBJ_BLOB, base, new byte[] {1});
    repository.commitPush(push.createRef(MAIN, push.addCommitOfBlob(kept, ZERO_ID)).build());

    repository.finishRepack(repository.preparePrune(Duration.ZERO));

    assertThat(repository.listStoredIds()).contains(kept.name()).doesNotContain(baseId.name());
    repository.verifyFiles();
  }

  @Test
  void keepsTheWholeReflogAndTheObjectsOfItsYoungEntries() throws IOException {
    ObjectId pruned = pushAndDeleteCommit("pruned");
    repository.finishRepack(repository.preparePrune(Duration.ZERO));
    List<String> youngIds = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      youngIds.add(pushAndDeleteCommit("young " + index).name());
    }
    MetadataQuery.Builder query =
        MetadataQuery.newBuilder().setLimit(1000).setBeforePosition(Long.MAX_VALUE);
    MetadataResponse reflog = repository.readMetadata(query);

    repository.finishRepack(repository.preparePrune(Duration.ofHours(1)));
    assertThat(repository.listStoredIds()).containsAll(youngIds).doesNotContain(pruned.name());
    repository.finishRepack(repository.preparePrune(Duration.ZERO));

    assertThat(repository.listStoredIds()).doesNotContainAnyElementsOf(youngIds);
    assertThat(repository.readMetadata(query)).isEqualTo(reflog);
    assertThat(reflog.getEntriesCount()).isEqualTo(202);
    repository.store.verifyInFull();
  }

  @Test
  void keepsTheReflogThatGrowsDuringThePrune() throws IOException {
    pushChange();
    ObjectId garbage = pushAndDeleteCommit("garbage");
    List<String> youngIds = new ArrayList<>();
    repository.replicationListener =
        () -> {
          // Only after the first round: the gate may be closed during the others.
          for (int count = youngIds.size() < 70 ? 70 : 0; count > 0; count--) {
            youngIds.add(pushAndDeleteCommit("young " + youngIds.size()).name());
          }
          return 0;
        };

    repository.finishRepack(repository.preparePrune(Duration.ZERO));

    assertThat(youngIds).hasSize(70);
    assertThat(repository.listStoredIds()).containsAll(youngIds).doesNotContain(garbage.name());
    repository.store.verifyInFull();
  }

  /** The first row is a gateway whose clock is ahead of the leader's, and the second one behind. */
  @ParameterizedTest
  @CsvSource({"7200000, 3600000", "-7200000, 1"})
  void entryIsOldOnlyByBothClocks(long skewMillis, long minAgeMillis) throws IOException {
    ObjectId commit = pushAndDeleteCommit("young");
    RepackRequest.Builder request = RepackRequest.newBuilder();
    request
        .getPruneBuilder()
        .setMinAgeMillis(minAgeMillis)
        .setTimeMillis(System.currentTimeMillis() + skewMillis);

    repository.finishRepack(repository.prepareWrite(GitRequests.encodeRepack(request.build())));

    assertThat(repository.listStoredIds()).contains(commit.name());
  }

  @Test
  void repositoryWithoutRefsBecomesEmptyAndAcceptsTheSameObjectsAgain() throws IOException {
    var _ = pushAndDeleteCommit("secret");

    repository.finishRepack(repository.preparePrune(Duration.ZERO));
    assertThat(repository.listPackFiles()).isEmpty();
    repository.restartStore();
    ObjectId again = pushAndDeleteCommit("secret");

    assertThat(repository.listStoredIds()).contains(again.name());
    repository.verifyFiles();
  }

  @Test
  void pushThatWasValidatedAgainstPrunedObjectsIsNeverCommitted() throws IOException {
    pushChange();
    byte[] request = createChildPush(pushAndDeleteCommit("garbage"));
    PreparedWrite prune = repository.preparePrune(Duration.ZERO);
    PreparedWrite push = repository.preparePush(request);

    assertThatThrownBy(() -> repository.store.decideWrites(List.of(prune, push)))
        .isInstanceOf(RetryableException.class);
    assertThatThrownBy(() -> repository.store.decideWrites(List.of(push)))
        .hasMessageContaining("a repack is replacing");
    repository.finishRepack(prune);

    assertThatThrownBy(() -> repository.commitWrite(push))
        .isInstanceOf(RetryableException.class)
        .hasMessageContaining("pruned");
    assertThatThrownBy(() -> repository.preparePush(request))
        .hasMessageContaining("missing necessary objects");
    repository.verifyFiles();
  }

  @Test
  @ExpectedToFail(value = "prune-misses-unannounced-push", withExceptions = AssertionError.class)
  void pruneKeepsWhatAnAnnouncementAfterItsStartAsksFor() throws IOException {
    pushChange();
    ObjectId garbage = pushAndDeleteCommit("garbage");
    ByteString announcement = GitRequests.encodePushAnnouncement(Duration.ofMinutes(1));
    repository.replicationListener = () -> repository.readResponse(announcement::writeTo);

    repository.finishRepack(repository.preparePrune(Duration.ZERO));

    assertThat(repository.listStoredIds()).contains(garbage.name());
  }

  @Test
  void pruneWaitsForAPushInFlightAndKeepsWhatItNeeds() throws Exception {
    pushChange();
    ObjectId garbage = pushAndDeleteCommit("garbage");
    PreparedWrite push = repository.preparePush(createChildPush(garbage));
    CountDownLatch firstRound = new CountDownLatch(1);
    repository.replicationListener =
        () -> {
          firstRound.countDown();
          return 0;
        };
    FutureTask<PreparedWrite> prune =
        new FutureTask<>(() -> repository.preparePrune(Duration.ZERO));
    Thread.startVirtualThread(prune);
    firstRound.await();
    assertThatThrownBy(() -> prune.get(300, TimeUnit.MILLISECONDS))
        .isInstanceOf(TimeoutException.class);

    assertThat(repository.commitWrite(push)).isEmpty();
    repository.finishRepack(prune.get());

    assertThat(repository.listStoredIds()).contains(garbage.name());
    repository.verifyFiles();
  }

  @Test
  void pruneIsNotCommittedAfterAWriteThatItHasNotExamined() throws IOException {
    pushChange();
    ObjectId garbage = pushAndDeleteCommit("garbage");
    PreparedWrite prune = repository.preparePrune(Duration.ZERO);
    // Another leader has committed a write, which this member's gate does not hold back.
    prune.close();
    repository.commitPush(createChildPush(garbage));

    assertThatThrownBy(() -> repository.commitWrite(prune)).isInstanceOf(RetryableException.class);
    repository.verifyFiles();
  }

  @Test
  void runningFetchFinishesAfterItsPacksAreDeleted() throws IOException {
    client.commitRandomFile("large", 3 << 20);
    client.runScript("git push -q origin main:topic; git push -q origin :topic");
    repository.store.flush();
    ByteArrayOutputStream lines = new ByteArrayOutputStream();
    PacketLines.writeLine(lines, "want " + client.runScript("git rev-parse HEAD"));
    lines.write("00000009done\n".getBytes(ISO_8859_1));
    RequestBody fetch = GitRequests.encodeUploadPack(0, false, lines::writeTo);
    byte[] expected = repository.readResponse(fetch);
    repository.restartStore();
    ByteArrayOutputStream response = new ByteArrayOutputStream();

    repository.store.read(
        TestRepository.openBody(fetch),
        new BulkOutputStream() {
          @Override
          public void write(byte[] bytes, int offset, int length) throws IOException {
            if (response.size() == 0) {
              repository.finishRepack(repository.preparePrune(Duration.ZERO));
            }
            response.write(bytes, offset, length);
          }
        },
        ReadFallback.NONE);

    assertThat(repository.listPackFiles()).isEmpty();
    assertThat(response.toByteArray()).hasSizeGreaterThan(3 << 20).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreOverAnOlderReplicaCarriesThePrune(boolean isSourceChecked) throws IOException {
    pushChange();
    ObjectId secret = pushAndDeleteCommit("secret");
    Path destination = temporaryDirectory.resolve("destination");
    new TestSource(repository.store).restoreTo(destination, false).close();
    repository.commitWrite(repository.preparePrune(Duration.ZERO));
    if (isSourceChecked) {
      repository.store.runMaintenance(false);
    }

    TestSource source = new TestSource(repository.store);
    try (CopyStore restored = source.restoreTo(destination, false)) {
      assertThat(restored.getRepackedVersion()).isEqualTo(repository.changes.size());
      restored.verifyInFull();
    }

    assertThat(source.walkCount).isEqualTo(isSourceChecked ? 0 : 1);
    assertThat(TestRepository.listStoredIds(destination)).doesNotContain(secret.name());
  }

  @Test
  void repairFromAnOldCopyBringsNoPrunedObjectBack() throws IOException {
    client.commitRandomFile("large", 2 << 20);
    client.runScript("git push -q origin main");
    ObjectId secret = pushAndDeleteCommit("secret");
    Path oldCopy = temporaryDirectory.resolve("old");
    new TestSource(repository.store).restoreTo(oldCopy, false).close();
    repository.finishRepack(repository.preparePrune(Duration.ZERO));
    Path pack = repository.listPackFiles().getFirst();
    ObjectId later = pushAndDeleteCommit("later");
    Set<String> expectedIds = repository.listStoredIds();
    repository.store.close();
    flipBit(pack, Files.size(pack) / 2);

    TestRepository.RESOURCE_STORE.rebaseReplica(repository.directory, oldCopy, TestRepository.SPEC);

    assertThat(TestRepository.listStoredIds(oldCopy))
        .isEqualTo(expectedIds)
        .contains(later.name())
        .doesNotContain(secret.name());
    repository.store =
        TestRepository.RESOURCE_STORE.open(oldCopy, TestRepository.SPEC).orElseThrow();
    repository.store.verifyInFull();
  }

  @Test
  void reconstructionTakesNothingFromAMemberThatLacksThePrune() throws IOException {
    pushChange();
    ObjectId secret = pushAndDeleteCommit("secret");
    try (CopyStore lagging =
        new TestSource(repository.store).restoreTo(temporaryDirectory.resolve("lagging"), false)) {
      repository.finishRepack(repository.preparePrune(Duration.ZERO));
      Path pack = repository.listPackFiles().getFirst();
      flipBit(pack, Files.size(pack) - 1);

      repository.store.reconstructFiles(
          List.of(new TestSource(lagging)),
          new SavedDataTarget(temporaryDirectory.resolve("saved"), _ -> {}));
    }

    assertThat(repository.listStoredIds()).doesNotContain(secret.name());
    repository.verifyFiles();
  }

  @Test
  void memberKeepsItsOldPacksIfTheChangeLacksANeededObject() throws IOException {
    pushChange();
    PreparedWrite prune = repository.preparePrune(Duration.ZERO);
    Change.Builder change =
        Change.newBuilder()
            .setBody(repository.store.decideWrites(List.of(prune)).getFirst().body())
            .addAllPayloads(prune.getPayloads());
    prune.close();
    ObjectId young = pushAndDeleteCommit("young");
    change.getReceiptBuilder().setVersion(repository.changes.size() + 1L);

    repository.store.apply(change.build(), repository);

    assertThatThrownBy(() -> repository.store.runMaintenance(false))
        .isInstanceOf(CorruptCopyException.class)
        .hasMessageContaining(young.name());
    assertThat(repository.listStoredIds()).contains(young.name());
  }

  @Test
  void copiesAndIndexesThatStockGitHasWrittenGoWithThePrunedObjects() throws IOException {
    pushChange();
    String secret = client.runScript("git commit-tree -m secret HEAD^{tree}");
    client.runScript("git push -q origin " + secret + ":" + TOPIC);
    repository.store.flush();
    new GitClient(repository.directory)
        .runScript("git repack -qa --pack-kept-objects; git commit-graph write --reachable");
    client.runScript("git push -q origin :topic");

    repository.finishRepack(repository.preparePrune(Duration.ZERO));

    assertThat(repository.listStoredIds()).doesNotContain(secret);
    repository.store.verifyOverwrittenData();
    repository.verifyFiles();
  }

  @Test
  void memberKeepsTheObjectsOfARefThatAnotherProgramHasWritten() throws IOException {
    pushChange();
    ObjectId garbage = pushAndDeleteCommit("garbage");
    repository.store.flush();
    new GitClient(repository.directory).runScript("git branch foreign " + garbage.name());

    repository.commitWrite(repository.preparePrune(Duration.ZERO));

    assertThatThrownBy(() -> repository.store.runMaintenance(false))
        .isInstanceOf(CorruptCopyException.class);
    assertThat(repository.listStoredIds()).contains(garbage.name());
  }

  /** Pushes build on any earlier commit, and maintenance, flushes and prunes run beside them. */
  @Test
  void concurrentPushesPrunesAndMergesLeaveEveryAcknowledgedRefWhole() throws Exception {
    List<ObjectId> commits = new CopyOnWriteArrayList<>(List.of(ZERO_ID));
    Map<String, ObjectId> refs = new ConcurrentHashMap<>();
    AtomicInteger remainingPruneCount = new AtomicInteger(25);
    ParallelTasks.runAll(
        List.of(0, 1, 2, 3, 4),
        5,
        task -> {
          Random random = new Random(task);
          while (remainingPruneCount.get() > 0) {
            try {
              if (task == 0) {
                repository.commitWrite(
                    random.nextInt(4) == 0
                        ? repository.prepareRepack()
                        : repository.preparePrune(Duration.ZERO));
                remainingPruneCount.decrementAndGet();
              } else if (task == 1) {
                repository.store.flush();
                repository.store.runMaintenance(false);
              } else {
                pushOntoAnyCommit(
                    "refs/heads/" + task + "-" + random.nextInt(3), commits, refs, random);
              }
            } catch (RetryableException | InvalidRequestException e) {
              assertThat(e.getMessage()).containsAnyOf("repack", "pruned", "missing necessary");
            } catch (IOException | RuntimeException | AssertionError e) {
              remainingPruneCount.set(0);
              throw e;
            }
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(random.nextInt(5)));
          }
        });

    repository.restartStore();
    repository.store.runMaintenance(false);
    repository.verifyFiles();
    assertThat(refs).isNotEmpty();
    String listing = client.listRefs(repository.url);
    refs.forEach((name, id) -> assertThat(listing).contains(id.name() + "\t" + name));
  }

  private void pushOntoAnyCommit(
      String name, List<ObjectId> commits, Map<String, ObjectId> refs, Random random)
      throws IOException {
    PushBuilder push = new PushBuilder();
    ObjectId parent = commits.get(Math.max(0, commits.size() - 1 - random.nextInt(40)));
    ObjectId commit = push.addCommitOfText(name + random.nextLong(), parent);
    push.addCommand(name, refs.getOrDefault(name, ZERO_ID), commit);
    assertThat(repository.commitPush(push.build())).isEmpty();
    refs.put(name, commit);
    commits.add(commit);
  }

  private ObjectId pushAndDeleteCommit(String text) throws IOException {
    PushBuilder push = new PushBuilder();
    ObjectId commit = push.addCommitOfText(text, ZERO_ID);
    assertThat(repository.commitPush(push.createRef(TOPIC, commit).build())).isEmpty();
    assertThat(repository.commitPush(new PushBuilder().addCommand(TOPIC, commit, ZERO_ID).build()))
        .isEmpty();
    return commit;
  }

  private static byte[] createChildPush(ObjectId parent) throws IOException {
    PushBuilder push = new PushBuilder();
    return push.createRef("refs/heads/child", push.addCommitOfText("child", parent)).build();
  }
}
