package dev.mover.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DemoCommandTest {
  @TempDir Path directory;

  @Test
  void demoMovesEveryResourceAndLeavesNoProcessOrFile() throws IOException {
    String output = TestCommands.runMover("demo", "--json", "--directory", directory.toString());

    JsonNode result = new ObjectMapper().readTree(output);
    assertThat(result.requiredAt("/timing/moveCount").asInt()).isEqualTo(32);
    assertThat(result.requiredAt("/correctness/readBack/checkedWriteCount").asLong()).isPositive();
    assertThat(result.requiredAt("/correctness/readBack/lostWriteCount").asLong()).isZero();
    assertThat(
            ProcessHandle.current()
                .descendants()
                .flatMap(process -> process.info().commandLine().stream()))
        .isEmpty();
    assertThat(directory).isEmptyDirectory();
  }
}
