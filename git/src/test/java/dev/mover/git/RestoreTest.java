package dev.mover.git;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;

import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import dev.mover.git.proto.RepositoryChange;
import dev.mover.protocol.Change;
import dev.mover.runtime.file.DurableFiles;
import dev.mover.storage.spi.CopyStore;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.storage.spi.UnsyncedReplica;
import dev.mover.storage.spi.VersionedDigest;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestoreTest extends RepositoryFixture {
  private Path destination;

  @BeforeEach
  void chooseDestination() {
    destination = temporaryDirectory.resolve("copies/destination");
  }

  @Test
  void restoresEmptyRepository() throws IOException {
    repository.setHead("trunk");
    restoreAndVerify(false);
    assertThat(new GitClient(destination).runScript("git symbolic-ref HEAD"))
        .isEqualTo("refs/heads/trunk");
  }

  @Test
  void contentCheckReadsEveryFileOfASmallRepositoryFromTheDevice() throws IOException {
    assumeThat(Files.getFileStore(temporaryDirectory).type()).isNotEqualTo("tmpfs");
    client.commitRandomFile("file", 100 << 10);
    pushChange();
    repository.store.flush();
    repository.store.verify(true);
    long startBytes = countDeviceReadBytes();

    repository.store.verify(true);

    // Besides the pack: a page each of its index, the refs and HEAD.
    assertThat(countDeviceReadBytes() - startBytes)
        .isGreaterThanOrEqualTo(Files.size(repository.listPackFiles().getFirst()) + 3 * 4096);
  }

  @Test
  void smallRepositoryTakesOneRequest() throws IOException {
    pushChange();
    repository.store.flush();
    pushChange();
    assertThat(restoreAndVerify(false).requestCount).isOne();
  }

  /** From 512 refs on, they are spooled. */
  @ParameterizedTest
  @ValueSource(ints = {1, 600})
  void writtenReplicaOpensAfterARenameAndListsAllItsPaths(int tagCount) throws IOException {
    pushChange();
    client.runScript(
        "seq -f 'create refs/tags/t%%g HEAD' %d | git update-ref --stdin; git push -q --tags origin"
            .formatted(tagCount));
    Path incoming = temporaryDirectory.resolve("incoming");

    UnsyncedReplica written =
        TestRepository.RESOURCE_STORE.writeReplica(
            incoming, TestRepository.SPEC, new TestSource(repository.store));

    try (Stream<Path> paths = Files.walk(incoming)) {
      assertThat(written.paths())
          .containsExactlyInAnyOrderElementsOf(
              paths.filter(path -> !path.toString().endsWith(".keep")).toList());
    }
    Path renamed = Files.move(incoming, temporaryDirectory.resolve("renamed"));
    try (CopyStore store =
        TestRepository.RESOURCE_STORE.open(renamed, TestRepository.SPEC).orElseThrow()) {
      store.verifyInFull();
      assertThat(store.getVersionedDigest())
          .isEqualTo(written.state())
          .isEqualTo(repository.store.getVersionedDigest());
    }
    assertThat(
            new GitClient(renamed).runScript("git fsck --strict --no-dangling && git tag").lines())
        .hasSize(tagCount);
  }

  @Test
  void writtenReplicaRefusesACorruptPackOrRef() throws IOException {
    pushChange();
    TestSource corruptPack = new TestSource(repository.store);
    corruptPack.mutation = bytes -> bytes[bytes.length - 1] ^= 1;
    TestSource corruptRef = new TestSource(repository.store);
    corruptRef.mutation =
        bytes ->
            bytes[new String(bytes, StandardCharsets.ISO_8859_1).lastIndexOf("heads/") + 6] ^= 1;

    for (TestSource source : List.of(corruptPack, corruptRef)) {
      Path incoming = temporaryDirectory.resolve(UUID.randomUUID().toString());
      assertThatThrownBy(
              () ->
                  TestRepository.RESOURCE_STORE.writeReplica(incoming, TestRepository.SPEC, source))
          .isInstanceOf(CorruptCopyException.class);
    }
  }

  @Test
  void smallPacksAndUnflushedObjectsArriveAsOnePack() throws IOException {
    for (int sizeBytes : new int[] {2 << 20, 200 << 10, 50 << 10}) {
      client.commitRandomFile("file-" + sizeBytes, sizeBytes);
      pushChange();
      repository.store.flush();
    }
    pushChange();
    restoreAndVerify(false);
    assertThat(repository.listPackFiles()).hasSize(3);
    assertThat(TestRepository.listPackFiles(destination)).hasSize(2);
  }

  @Test
  void corruptPackIsNotMergedIntoValidOne() throws IOException {
    client.commitRandomFile("file", 100 << 10);
    pushChange();
    repository.store.flush();
    repository.restartStore();
    flipBit(repository.listPackFiles().getFirst(), 50 << 10);
    pushChange();
    assertThatThrownBy(() -> new TestSource(repository.store).restoreTo(destination, false))
        .isInstanceOf(CorruptCopyException.class)
        .hasMessageContaining("checksum mismatch");
    assertDestinationIncomplete();
  }

  @Test
  void largePackIsResumedReusedAndRepairedByChunk() throws IOException {
    client.commitRandomFile("large", 34 << 20);
    pushChange();
    TestSource interrupted = new TestSource(repository.store);
    interrupted.failingRequests = request -> request.getChunk().getChunkIndex() == 2;
    assertThatThrownBy(() -> interrupted.restoreTo(destination, false))
        .hasMessage("connection lost");
    assertDestinationIncomplete();
    assertThat(restoreAndVerify(false).transferredBytes).isLessThan(17 << 20);
    pushChange();
    assertThat(restoreAndVerify(false).transferredBytes).isLessThan(10_000);
    for (Path pack : TestRepository.listPackFiles(destination)) {
      flipBit(pack, Files.size(pack) - 30);
    }
    assertThat(restoreAndVerify(true).transferredBytes).isBetween(2L << 20, 3L << 20);
  }

  @Test
  void failedRestoreKeepsOlderReplica() throws IOException {
    pushChange();
    restoreAndVerify(false);
    pushChange();
    TestSource source = new TestSource(repository.store);
    source.mutation = bytes -> bytes[bytes.length - 1]++;
    assertThatThrownBy(() -> source.restoreTo(destination, false))
        .isInstanceOf(CorruptCopyException.class);
    CopyStore older =
        TestRepository.RESOURCE_STORE.open(destination, TestRepository.SPEC).orElseThrow();
    older.verify(true);
    assertThat(older.getVersionedDigest().version()).isOne();
  }

  @Test
  void detectsRefAlteredInTransit() throws IOException {
    pushChange();
    client.runScript("git push -q origin main:other");
    TestSource source = new TestSource(repository.store);
    source.mutation = bytes -> bytes[new String(bytes, ISO_8859_1).indexOf("other")]++;
    assertThatThrownBy(() -> source.restoreTo(destination, false))
        .isInstanceOf(CorruptCopyException.class);
    assertDestinationIncomplete();
  }

  @Test
  void detectsCorruptSource() throws IOException {
    pushChange();
    repository.store.flush();
    flipBit(repository.listPackFiles().getFirst(), 40);
    assertThatThrownBy(() -> restoreAndVerify(false)).isInstanceOf(CorruptCopyException.class);
    assertDestinationIncomplete();
  }

  @Test
  void detectsMissingObjectDespiteValidChecksums() throws IOException {
    pushChange();
    pushChange();
    Change first = repository.changes.getFirst();
    ByteString withoutPack =
        RepositoryChange.parseFrom(first.getBody()).toBuilder().clearPack().build().toByteString();
    repository.changes.set(0, first.toBuilder().setBody(withoutPack).build());
    repository.restartStore();
    assertThatThrownBy(() -> restoreAndVerify(false))
        .isInstanceOf(CorruptCopyException.class)
        .hasMessageContaining("is missing");
    assertThatThrownBy(repository.store::verifyStructure).isInstanceOf(CorruptCopyException.class);
    repository.restartStore();
    assertThatThrownBy(repository.store::verifyInFull).isInstanceOf(CorruptCopyException.class);
  }

  @Test
  void repairDoesNotTrustTheProofOfItsSource() throws IOException {
    pushChange();
    assertThat(restoreAndVerify(false).walkCount).isZero();
    assertThat(restoreAndVerify(true).walkCount).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreSavesTheReplicaOnlyIfAnotherProgramChangedARef(boolean recheckExisting)
      throws IOException {
    pushChange();
    restoreAndVerify(false);
    pushChange();
    restoreAndVerify(recheckExisting);
    Path parent = DurableFiles.getParent(destination);
    assertThat(MoreFiles.listFiles(parent)).containsExactly(destination);
    client.runScript("git commit --allow-empty -m direct");
    client.runScript("git push " + destination + " main:refs/heads/direct");
    var foreignRefs = client.listRefs(destination);

    restoreAndVerify(recheckExisting);

    List<Path> saved =
        MoreFiles.listFiles(parent).stream().filter(path -> !path.equals(destination)).toList();
    assertThat(saved).hasSize(1);
    assertThat(client.listRefs(saved.getFirst())).isEqualTo(foreignRefs);
    new GitClient(saved.getFirst()).runScript("git fsck --full");
  }

  @Test
  void validatedPushesAndMergesNeedNoWalk() throws IOException {
    client.commitRandomFile("large", 2 << 20);
    for (int index = 0; index < 3; index++) {
      pushChange();
      repository.store.flush();
    }
    repository.restartStore();
    pushChange();
    assertThat(restoreAndVerify(false).walkCount).isZero();
  }

  @Test
  void repositoryWithoutProofIsWalkedUntilARestoreOrTheScrubRecordsOne() throws IOException {
    pushChange();
    Change first = repository.changes.getFirst();
    ByteString withoutProof =
        RepositoryChange.parseFrom(first.getBody()).toBuilder()
            .clearValidatedCrc32C()
            .build()
            .toByteString();
    repository.changes.set(0, first.toBuilder().setBody(withoutProof).build());
    repository.restartStore();
    pushChange();
    repository.store.flush();
    repository.restartStore();
    assertThat(restoreAndVerify(false).walkCount).isOne();

    TestSource copy =
        new TestSource(
            TestRepository.RESOURCE_STORE.open(destination, TestRepository.SPEC).orElseThrow());
    copy.restoreTo(destination.resolveSibling("second"), false).close();
    assertThat(copy.walkCount).isZero();

    repository.store.verifyStructure();
    repository.restartStore();
    assertThat(restoreAndVerify(false).walkCount).isZero();
  }

  @Test
  void proofDoesNotCoverAManifestThatOmitsAPack() throws IOException {
    for (int index = 0; index < 2; index++) {
      client.commitRandomFile("large-" + index, 2 << 20);
      pushChange();
    }
    TestSource source = new TestSource(repository.store);
    source.headerMutation = header -> header.getManifestBuilder().removePacks(0);
    assertThatThrownBy(() -> source.restoreTo(destination, false))
        .isInstanceOf(CorruptCopyException.class)
        .hasMessageContaining("is missing");
  }

  @Test
  void snapshotSurvivesReplacementOfItsPacks() throws IOException {
    pushChange();
    repository.store.flush();
    Path pack = repository.listPackFiles().getFirst();
    VersionedDigest expected = repository.store.getVersionedDigest();
    TestSource source = new TestSource(repository.store);
    pushChange();
    repository.store.flush();
    assertThat(pack).doesNotExist();
    assertThat(source.restoreTo(destination, false).getVersionedDigest()).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "true",
        "git update-ref refs/heads/foreign refs/heads/main",
        "git update-ref refs/tags/first refs/heads/main",
        "git tag --delete first second"
      })
  void rebaseAddsLaterWritesAndLeavesOlderDamageBehind(String refDamage) throws IOException {
    pushChange();
    client.runScript("git tag first && git tag second && git push origin --tags");
    repository.store.flush();
    restoreAndVerify(false);
    flipBit(repository.listPackFiles().getFirst(), 40);
    client.runScript(
        "git checkout --orphan later && git rm -rf . && git commit --allow-empty -m later");
    client.runScript("git push --force origin HEAD:main");
    repository.store.flush();
    var expectedRefs = client.listRefs("origin");
    new GitClient(repository.directory).runScript(refDamage);

    rebaseRepository();

    try (CopyStore rebased =
        TestRepository.RESOURCE_STORE.open(destination, TestRepository.SPEC).orElseThrow()) {
      rebased.verify(true);
      assertThat(rebased.getVersionedDigest()).isEqualTo(repository.store.getVersionedDigest());
    }
    new GitClient(destination).runScript("git fsck --full");
    assertThat(client.listRefs(destination)).isEqualTo(expectedRefs);
  }

  @Test
  void rebaseFailsIfALaterWriteIsDamaged() throws IOException {
    pushChange();
    restoreAndVerify(false);
    pushChange();
    repository.store.flush();
    flipBit(repository.listPackFiles().getFirst(), 40);
    assertThatThrownBy(this::rebaseRepository).isInstanceOf(CorruptCopyException.class);
  }

  @Test
  void rebaseFailsIfAnUnreachableCommitWouldLoseItsParent() throws IOException {
    pushChange();
    repository.store.flush();
    restoreAndVerify(false);
    List<Path> earlierPacks = repository.listPackFiles();
    client.commitRandomFile("parent", 1_100_000);
    client.runScript("git push origin HEAD:refs/heads/topic");
    Path parentPack =
        repository.listPackFiles().stream()
            .filter(pack -> !earlierPacks.contains(pack))
            .findFirst()
            .orElseThrow();
    client.commitRandomFile("child", 1_100_000);
    client.runScript("git push origin HEAD:refs/heads/topic; git push origin :topic");
    repository.store.flush();
    flipBit(parentPack, 1000);

    assertThatThrownBy(this::rebaseRepository).isInstanceOf(CorruptCopyException.class);
  }

  private void rebaseRepository() throws IOException {
    TestRepository.RESOURCE_STORE.rebaseReplica(
        repository.directory, destination, TestRepository.SPEC);
  }

  private void assertDestinationIncomplete() throws IOException {
    assertThat(TestRepository.RESOURCE_STORE.open(destination, TestRepository.SPEC)).isEmpty();
  }

  private TestSource restoreAndVerify(boolean recheckExisting) throws IOException {
    TestSource source = new TestSource(repository.store);
    try (CopyStore restored = source.restoreTo(destination, recheckExisting)) {
      restored.verify(true);
      assertThat(restored.getVersionedDigest()).isEqualTo(repository.store.getVersionedDigest());
    }
    new GitClient(destination).runScript("git fsck --full");
    assertThat(client.listRefs(destination)).isEqualTo(client.listRefs("origin"));
    return source;
  }

  /** Returns the bytes that this process has read from block devices. */
  private static long countDeviceReadBytes() throws IOException {
    return Files.readAllLines(Path.of("/proc/self/io")).stream()
        .filter(line -> line.startsWith("read_bytes: "))
        .mapToLong(line -> Long.parseLong(line.substring("read_bytes: ".length())))
        .sum();
  }
}
