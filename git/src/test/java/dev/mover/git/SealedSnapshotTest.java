package dev.mover.git;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.storage.spi.CopySnapshot;
import dev.mover.storage.spi.CopyStore;
import dev.mover.storage.spi.VersionedDigest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.NoSuchElementException;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A modified old copy serves the refs that it had when it was sealed. */
class SealedSnapshotTest extends RepositoryFixture {
  private static final String LIST_REFS = "git show-ref; git symbolic-ref HEAD";

  private GitClient replica;
  private VersionedDigest sealed;

  @BeforeEach
  void createLooseAndPackedRefs() throws IOException {
    pushChange();
    client.runScript("git tag -am tag v1; git push -q origin v1 main:packed");
    repository.store.flush();
    pushChange();
    repository.store.flush();
    replica = new GitClient(repository.directory);
    replica.runScript("test -f refs/heads/main; touch -d '1 hour ago' refs/heads/main");
    sealed = repository.store.getVersionedDigest();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "git update-ref refs/keep/extra main; git pack-refs --all",
        "git branch first main; git tag second main; git update-ref refs/heads/packed main",
        "git update-ref refs/heads/main $(git commit-tree -p main -m foreign main^{tree})",
        "git symbolic-ref HEAD refs/heads/packed",
        "git symbolic-ref refs/heads/packed refs/heads/main",
        "echo data | git hash-object -w --stdin"
      })
  void restoresTheSealedRefsAndLeavesTheFiles(String script) throws IOException {
    String sealedRefs = replica.runScript(LIST_REFS);
    replica.runScript(script);
    String modifiedRefs = replica.runScript(LIST_REFS);
    Path destination = temporaryDirectory.resolve("copies/destination");

    try (CopyStore restored =
        new TestSource(openSealedSnapshot(sealed).orElseThrow()).restoreTo(destination, false)) {
      restored.verify(true);
      assertThat(restored.getVersionedDigest()).isEqualTo(sealed);
    }

    assertThat(new GitClient(destination).runScript(LIST_REFS)).isEqualTo(sealedRefs);
    assertThat(replica.runScript(LIST_REFS)).isEqualTo(modifiedRefs);
  }

  @Test
  void servesNoOtherContent() throws IOException {
    assertThat(openSealedSnapshot(new VersionedDigest(sealed.version() + 1, sealed.digest())))
        .isEmpty();
    replica.runScript("git update-ref -d refs/heads/packed");
    assertThat(openSealedSnapshot(sealed)).isEmpty();
  }

  @Test
  @ExpectedToFail(
      withExceptions = NoSuchElementException.class,
      value = "diverged-copy-not-recovered")
  void restoresADeletedRef() throws IOException {
    replica.runScript("git update-ref -d refs/heads/packed");

    openSealedSnapshot(sealed).orElseThrow().close();
  }

  private Optional<CopySnapshot> openSealedSnapshot(VersionedDigest expected) throws IOException {
    return TestRepository.RESOURCE_STORE
        .openDiverged(repository.directory, TestRepository.SPEC)
        .openSealedSnapshot(expected);
  }
}
