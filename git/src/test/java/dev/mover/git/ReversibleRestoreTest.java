package dev.mover.git;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.storage.spi.CopySnapshot;
import dev.mover.storage.spi.CopyStore;
import dev.mover.storage.spi.VersionedDigest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The files that a crash leaves at each step of a restore that replaces a replica's refs. */
class ReversibleRestoreTest extends RepositoryFixture {
  private Path destination;
  private VersionedDigest previousState;

  @BeforeEach
  void restoreFirstVersion() throws IOException {
    destination = temporaryDirectory.resolve("copies/destination");
    pushChange();
    new TestSource(repository.store).restoreTo(destination, false).close();
    previousState = repository.store.getVersionedDigest();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "true",
        "mv mover-state mover-undo",
        "mv mover-state HEAD refs mover-undo",
        "mv mover-state HEAD refs config packed-refs mover-undo; touch mover-undo/mover-complete",
        "mv mover-state HEAD refs config packed-refs mover-undo; touch mover-undo/mover-complete;"
            + " mkdir refs; echo torn > packed-refs; touch HEAD mover-state"
      })
  void interruptedRestoreIsRolledBack(String script) throws IOException {
    var _ = new GitClient(destination).runScript("mkdir mover-undo; " + script);

    assertStoredState(previousState);
  }

  @Test
  void completedRestoreKeepsNothingOfThePreviousVersion() throws IOException {
    pushChange();
    try (CopySnapshot snapshot = repository.store.openSnapshot()) {
      TestRepository.RESOURCE_STORE
          .restoreReversibly(destination, TestRepository.SPEC, new TestSource(snapshot), _ -> {})
          .close();
    }
    assertThat(destination.resolve("mover-undo")).doesNotExist();
    assertThat(TestRepository.listPackFiles(destination)).hasSize(1);

    // A crash during the final deletion.
    Files.createFile(
        Files.createDirectory(destination.resolve("mover-undo")).resolve("mover-state"));
    assertStoredState(repository.store.getVersionedDigest());
  }

  private void assertStoredState(VersionedDigest expected) throws IOException {
    try (CopyStore store =
        TestRepository.RESOURCE_STORE.open(destination, TestRepository.SPEC).orElseThrow()) {
      assertThat(store.getVersionedDigest()).isEqualTo(expected);
      store.verifyInFull();
    }
    assertThat(destination.resolve("mover-undo")).doesNotExist();
  }
}
