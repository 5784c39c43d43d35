package dev.mover.git.fetch;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.git.pack.WorkingMemory;
import dev.mover.git.wire.PacketLines;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FetchRequestTest {
  private static final String WANT = "want " + "1".repeat(40);

  @Test
  void unknownCapabilitiesAreNotKept() throws IOException {
    FetchRequest request = parseRequest(WANT + " w1 thin-pack w2 multi_ack_detailed w3");
    ByteArrayOutputStream arguments = new ByteArrayOutputStream();

    request.writeArguments(arguments);

    assertThat(arguments.toString(ISO_8859_1))
        .contains("thin-pack", "multi_ack_detailed")
        .doesNotContain("w1", "w2", "w3");
  }

  @ParameterizedTest
  @CsvSource({
    "deepen-relative, false",
    "thin-pack, false",
    "include-tag, false",
    "no-progress, true",
    "ofs-delta, true"
  })
  void selectionIsSharedOnlyIfAnOptionCannotChangeIt(String option, boolean isShared)
      throws IOException {
    assertThat(
            parseRequest(WANT + " " + option, "deepen 60")
                .hashSelectionArguments()
                .equals(parseRequest(WANT, "deepen 60").hashSelectionArguments()))
        .isEqualTo(isShared);
  }

  private static FetchRequest parseRequest(String... lines) throws IOException {
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    for (String line : lines) {
      PacketLines.writeLine(body, line);
    }
    PacketLines.writeFlush(body);
    try (WorkingMemory memory =
        new WorkingMemory(new MemoryBudget(1 << 30).getAccount(MemoryPool.FETCH_REQUESTS))) {
      return FetchRequest.parseVersion0(
          new RequestLines(new ByteArrayInputStream(body.toByteArray()), memory));
    }
  }
}
