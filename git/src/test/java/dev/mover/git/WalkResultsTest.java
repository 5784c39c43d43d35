package dev.mover.git;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.mover.git.proto.Manifest;
import dev.mover.git.proto.RepositoryChange;
import dev.mover.protocol.Change;
import dev.mover.storage.spi.CopyStore;
import dev.mover.storage.spi.CorruptCopyException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When the stored results of walks may replace another walk. */
class WalkResultsTest extends RepositoryFixture {
  private int copyCount;

  @Test
  void resultsFollowPushesMergesRestartsAndRestores() throws IOException {
    for (int index = 0; index < 10; index++) {
      pushChange();
      pushLargePack();
      repository.store.flush();
      assertThat(repository.store.findUnwalkedContent()).isEmpty();
    }
    int packCount = repository.listPackFiles().size();
    repository.store.runMaintenance(false);
    assertThat(repository.listPackFiles()).hasSizeLessThan(packCount);
    pushChange();
    repository.restartStore();
    assertThat(repository.store.findUnwalkedContent()).isEmpty();

    assertThat(reopenCopy(restoreCopy(_ -> {})).findUnwalkedContent()).isEmpty();
  }

  /** The only ref's tip is in the last pack. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void manifestThatLacksAPackAndItsResultNeedsAWalk(int packIndex) throws IOException {
    for (int index = 0; index < 3; index++) {
      pushLargePack();
    }

    CopyStore copy = reopenCopy(restoreCopy(manifest -> removePack(manifest, packIndex)));

    assertThat(copy.findUnwalkedContent()).isPresent();
    assertThatThrownBy(copy::verifyStructure).isInstanceOf(CorruptCopyException.class);
  }

  @Test
  void manifestWithoutPacksOrResultsNeedsAWalkIfItHasARef() throws IOException {
    pushLargePack();
    Path copy = restoreCopy(manifest -> manifest.clearPacks().clearWalkResults());
    assertThat(reopenCopy(copy).findUnwalkedContent()).isPresent();
  }

  @Test
  void fullCheckStoresTheResultsThatAnEarlierReleaseDidNot() throws IOException {
    pushLargePack();
    pushLargePack();
    Path first = restoreCopy(Manifest.Builder::clearWalkResults);
    Path second = restoreCopy(Manifest.Builder::clearWalkResults);
    assertThat(reopenCopy(first).findUnwalkedContent())
        .isPresent()
        .isEqualTo(reopenCopy(second).findUnwalkedContent());

    reopenCopy(first).verifyInFull();

    assertThat(reopenCopy(first).findUnwalkedContent()).isEmpty();
  }

  @Test
  void changeThatWasNotValidatedWithdrawsTheResults() throws IOException {
    pushChange();
    pushChange();
    replaceFirstChange(RepositoryChange.Builder::clearValidatedCrc32C, /* isValidated= */ false);
    repository.store.flush();
    assertThat(repository.store.findUnwalkedContent()).isPresent();
  }

  /** The validation is wrong here, so the results are too, and only a full check finds that. */
  @Test
  void findingOfDamageSurvivesARestartAFlushAndAMove() throws IOException {
    pushChange();
    pushChange();
    replaceFirstChange(RepositoryChange.Builder::clearPack, /* isValidated= */ true);
    repository.store.flush();
    assertThat(repository.store.findUnwalkedContent()).isEmpty();

    assertThatThrownBy(repository.store::verifyInFull).isInstanceOf(CorruptCopyException.class);

    repository.restartStore();
    assertThat(repository.store.findUnwalkedContent()).isPresent();
    repository.setHead("trunk");
    repository.store.flush();
    assertThat(repository.store.findUnwalkedContent()).isPresent();
    assertThat(reopenCopy(restoreCopy(_ -> {})).findUnwalkedContent()).isPresent();
  }

  /** The merged pack takes the index of its first input, which precedes the large pack. */
  @Test
  void reopenedStoreMatchesItsStateFileAfterARename() throws IOException {
    pushChange();
    repository.store.flush();
    client.commitRandomFile("larger", 2 << 20);
    pushChange();
    repository.store.flush();
    pushChange();
    repository.store.flush();
    repository.restartStore();

    verifyAfterRename(repository.store, repository.directory);
  }

  private static void verifyAfterRename(CopyStore store, Path directory) throws IOException {
    Path renamed = Files.move(directory, directory.resolveSibling("renamed"));
    CopyStore reopened = store.findWriteBuffer().orElseThrow().reopenAfterRename(renamed);
    assertThatNoException().isThrownBy(() -> reopened.verify(true));
  }

  private static void removePack(Manifest.Builder manifest, int packIndex) {
    byte[] record = manifest.getPacks(packIndex).toByteArray();
    long fingerprint = Hashing.farmHashFingerprint64().hashBytes(record).asLong();
    int resultIndex =
        Iterables.indexOf(manifest.getWalkResultsList(), result -> result.getPack() == fingerprint);
    manifest.removePacks(packIndex).removeWalkResults(resultIndex);
  }

  private void pushLargePack() throws IOException {
    client.commitRandomFile(
        "large-" + repository.changes.size(), (1 << 20) + repository.changes.size());
    client.runScript("git push -q origin main");
  }

  private void replaceFirstChange(Consumer<RepositoryChange.Builder> edit, boolean isValidated)
      throws IOException {
    Change first = repository.changes.getFirst();
    RepositoryChange.Builder body = RepositoryChange.parseFrom(first.getBody()).toBuilder();
    edit.accept(body.clearValidatedCrc32C());
    ByteString encoded = body.build().toByteString();
    if (isValidated) {
      int checksum = Hashing.crc32c().hashBytes(encoded.toByteArray()).asInt();
      encoded =
          encoded.concat(
              RepositoryChange.newBuilder().setValidatedCrc32C(checksum).build().toByteString());
    }
    repository.changes.set(0, first.toBuilder().setBody(encoded).build());
    repository.restartStore();
  }

  /** Restores a copy whose manifest is edited and has a valid proof, so that nothing is walked. */
  private Path restoreCopy(Consumer<Manifest.Builder> edit) throws IOException {
    TestSource source = new TestSource(repository.store);
    source.headerMutation =
        header -> {
          Manifest.Builder manifest = header.getManifestBuilder().clearConnectivityProof();
          edit.accept(manifest);
          byte[] hash = Hashing.sha256().hashBytes(manifest.build().toByteArray()).asBytes();
          manifest.setConnectivityProof(ByteString.copyFrom(hash, 0, 16));
        };
    Path directory = temporaryDirectory.resolve("copies/copy-" + copyCount++);
    source.restoreTo(directory, false).close();
    assertThat(source.walkCount).isZero();
    return directory;
  }

  private static CopyStore reopenCopy(Path directory) throws IOException {
    return TestRepository.RESOURCE_STORE.open(directory, TestRepository.SPEC).orElseThrow();
  }
}
