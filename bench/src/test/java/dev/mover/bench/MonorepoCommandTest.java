package dev.mover.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MonorepoCommandTest {
  @TempDir Path directory;

  @Test
  void movesBothRepositoriesAndReadsBackEveryRefAndPush() throws IOException {
    String output =
        TestCommands.runMover(
            "bench",
            "monorepo",
            "--json",
            "--size=30MB",
            "--commits=20000",
            "--refs=30000",
            "--moves=1",
            "--replicas=1",
            "--reference-time=100ms",
            "--directory=" + directory);

    JsonNode result = new ObjectMapper().readTree(output);
    assertThat(result.requiredAt("/repositories/1/moves/0/transferredBytes").asLong())
        .isGreaterThan(25_000_000);
    assertThat(result.requiredAt("/repositories/1/readBack/checkedWriteCount").asLong())
        .isGreaterThan(30_000);
    assertThat(result.requiredAt("/correctness/readBack/lostWriteCount").asLong()).isZero();
    assertThat(directory).isEmptyDirectory();
  }
}
