package dev.mover.git;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A move's destination holds the source's packs, and would have to copy their merge again. */
class PinnedMergeTest extends RepositoryFixture {
  private static final int PUSH_COUNT = 10;

  @Test
  void largePacksAreMergedOnlyOnceTheCopyIsUnpinned() throws IOException {
    for (int index = 0; index < PUSH_COUNT; index++) {
      client.commitRandomFile("file-" + index, 1100 << 10);
      pushChange();
      repository.store.flush();
    }
    List<Path> packFiles = repository.listPackFiles();

    repository.store.runMaintenance(/* pinned= */ true);
    assertThat(repository.listPackFiles()).isEqualTo(packFiles);

    repository.store.runMaintenance(/* pinned= */ false);
    assertThat(repository.listPackFiles()).hasSizeLessThan(packFiles.size());
  }
}
