package dev.mover.cli.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class NameMapTest {
  @Test
  void refusesAFileThatIsBeingRewritten(@TempDir Path directory) throws IOException {
    Files.createDirectory(directory.resolve("web.git"));
    Path file = Files.writeString(directory.resolve("names"), "web.git acme/web");
    NameMap names = new NameMap(file);
    for (int index = 0; index < 2; index++) {
      assertThat(names.findRepositories(directory, null, _ -> {}))
          .extracting(ImportSource::name)
          .containsExactly("acme/web");
    }

    Files.writeString(file, "web.git acme/w");

    assertThatThrownBy(() -> names.findRepositories(directory, null, _ -> {}))
        .hasMessageContaining("has changed");
  }
}
