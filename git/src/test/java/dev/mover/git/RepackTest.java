package dev.mover.git;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;

import com.google.common.primitives.Bytes;
import dev.mover.git.proto.RepackOutcome;
import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.ImportCondition;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.storage.spi.PreparedWrite;
import dev.mover.storage.spi.VersionedDigest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RepackTest extends RepositoryFixture {
  private final Random random = new Random(1);

  @Test
  void replicaOfManySmallPushesShrinksToTheSizeOfGits() throws IOException {
    pushVersionsOfOneFile(600);
    Set<String> ids = repository.listStoredIds();
    VersionedDigest before = repository.store.getVersionedDigest();
    GitClient mirror = cloneRepository(repository.url, "--mirror");
    mirror.runScript("git repack -qadf");
    long gitBytes = measurePacks(mirror.directory);
    assertThat(measurePacks(repository.directory)).isGreaterThan(gitBytes * 3 / 2);

    repository.finishRepack(repository.prepareRepack());

    // The replica also has the reflog.
    assertThat(measurePacks(repository.directory)).isLessThan(gitBytes * 6 / 5);
    assertThat(repository.listPackFiles()).hasSize(1);
    assertThat(repository.listStoredIds()).isEqualTo(ids);
    assertThat(repository.store.getVersionedDigest().digest()).isEqualTo(before.digest());
    assertThat(repository.store.findUnwalkedContent()).isEmpty();
    repository.verifyFiles();
    cloneRepository(repository.url, "").runScript("git fsck --full");
  }

  @Test
  void keepsUnreachableObjectsAndThoseThatArriveMeanwhile() throws IOException {
    pushVersionsOfOneFile(120);
    PushBuilder push = new PushBuilder();
    ObjectId blob = push.addObject(OBJ_BLOB, "unreferenced".getBytes(ISO_8859_1));
    repository.commitPush(
        push.createRef("refs/heads/a", push.addCommitOfText("a", ZERO_ID)).build());
    Set<String> expectedIds = new HashSet<>(repository.listStoredIds());
    repository.replicationListener =
        () -> {
          repository.replicationListener = () -> 0;
          client.commitRandomFile("large", 3 << 20);
          client.runScript("git push -q origin main:large");
          client.commitChange("small");
          client.runScript("git push -q origin main:small; git push -q origin :small");
          return expectedIds.addAll(TestRepository.listStoredIds(client.directory));
        };

    repository.finishRepack(repository.prepareRepack());

    assertThat(repository.listStoredIds()).containsAll(expectedIds).contains(blob.name());
    assertThat(repository.listPackFiles()).hasSize(2);
    repository.verifyFiles();
  }

  @Test
  void repackThatWouldGainNothingChangesNothing() throws IOException {
    repository.finishRepack(repository.prepareRepack());
    pushVersionsOfOneFile(120);
    repository.finishRepack(repository.prepareRepack());
    List<Path> packs = repository.listPackFiles();

    repository.finishRepack(repository.prepareRepack());

    assertThat(repository.changes.getLast().getPayloadsList()).isEmpty();
    assertThat(repository.listPackFiles()).isEqualTo(packs);
  }

  @Test
  void deltasOfALargeImportAreKeptAndThoseOfLaterPushesAreSearched() throws IOException {
    StringBuilder stream = new StringBuilder();
    for (int index = 0; index < 4000; index++) {
      String content = ("line " + index / 40 + "\n").repeat(50) + index + "\n";
      stream.append(
          "commit refs/heads/import\ncommitter a <a@example.com> %d +0000\ndata 0\nM 644 inline f%d\ndata %d\n%s\n"
              .formatted(index, index % 20, content.length(), content));
    }
    Files.writeString(temporaryDirectory.resolve("stream"), stream);
    client.runScript(
        "git fast-import --quiet <../stream; git repack -qadf; git push -q origin import");
    pushVersionsOfOneFile(120);
    Set<String> ids = repository.listStoredIds();

    repository.finishRepack(repository.prepareRepack());

    assertThat(repository.listPackFiles()).hasSize(1);
    assertThat(repository.listStoredIds()).isEqualTo(ids);
    repository.verifyFiles();
  }

  @Test
  void damagedPackIsNotGivenValidChecksums() throws IOException {
    pushVersionsOfOneFile(120);
    repository.store.flush();
    Path pack = repository.listPackFiles().getFirst();
    flipBit(pack, Files.size(pack) / 2);

    assertThatThrownBy(repository::prepareRepack).isInstanceOf(CorruptCopyException.class);
    assertThat(repository.payloadDirectory).isEmptyDirectory();
  }

  @Test
  void memberKeepsItsOldPacksIfTheNewOneIsDamaged() throws IOException {
    pushVersionsOfOneFile(120);
    repository.store.flush();
    List<Path> oldPacks = repository.listPackFiles();
    repository.commitWrite(repository.prepareRepack());
    Path newPack = repository.getPath(repository.changes.getLast().getPayloads(0));
    flipBit(newPack, Files.size(newPack) / 2);

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> repository.store.runMaintenance(false))
          .isInstanceOf(CorruptCopyException.class);
      assertThat(repository.listPackFiles()).containsAll(oldPacks);
      assertThat(repository.store.getRepackedVersion()).isZero();
      repository.restartStore();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void crashBeforeTheDeletionIsRecovered(boolean isFlushed) throws IOException {
    pushVersionsOfOneFile(120);
    repository.commitWrite(repository.prepareRepack());
    long version = repository.store.getVersionedDigest().version();
    pushChangeToBranch();
    if (isFlushed) {
      repository.store.flush();
    }

    repository.restartStore();
    assertThat(repository.store.needsMaintenance()).isTrue();
    repository.store.runMaintenance(false);

    assertThat(repository.store.getRepackedVersion()).isEqualTo(version);
    assertThat(repository.listPackFiles()).hasSizeLessThanOrEqualTo(2);
    repository.verifyFiles();
  }

  @Test
  void groupWithAnOlderMemberRefuses() throws IOException {
    pushVersionsOfOneFile(120);
    PreparedWrite repack = repository.prepareRepack();
    repack.setContext(FeatureLevel.RELEASE_0_3, ImportCondition.getDefaultInstance());

    assertThat(RepackOutcome.parseFrom(repository.commitWrite(repack)).getRejection())
        .contains("finish the upgrade");
    assertThat(repository.changes.getLast().getBody()).isEmpty();
  }

  private void pushChangeToBranch() throws IOException {
    client.commitChange("file");
    client.runScript("git push -q origin main:other");
  }

  /** Nine in ten are thin pushes. */
  private void pushVersionsOfOneFile(int count) throws IOException {
    byte[] content = new byte[60_000];
    random.nextBytes(content);
    ObjectId parent = ZERO_ID;
    for (int index = 0; index < count; index++) {
      PushBuilder push = new PushBuilder();
      byte[] suffix = (index + "\n").getBytes(ISO_8859_1);
      ObjectId blob =
          index % 10 == 0
              ? push.addObject(OBJ_BLOB, Bytes.concat(content, suffix))
              : push.addDelta(OBJ_BLOB, content, suffix);
      content = Bytes.concat(content, suffix);
      ObjectId commit = push.addCommitOfBlob(blob, parent);
      assertThat(repository.commitPush(push.addCommand(MAIN, parent, commit).build())).isEmpty();
      parent = commit;
    }
  }

  private static long measurePacks(Path replica) throws IOException {
    return TestRepository.listPackFiles(replica).stream()
        .mapToLong(file -> file.toFile().length())
        .sum();
  }
}
