package dev.mover.cli.command;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VolumeVersionTest {
  @Test
  void waitsThroughACutover() throws IOException {
    Iterator<String> states = List.of("SEALED", "UNKNOWN", "ACTIVE").iterator();

    VolumeVersion version =
        VolumeVersion.awaitVersion(
            () ->
                new ObjectMapper()
                    .readTree(
                        "{\"id\": \"a\", \"copies\": [{\"state\": \"%s\", \"version\": 7}]}"
                            .formatted(states.next())));

    assertThat(version).isEqualTo(new VolumeVersion("a", 7, -1));
    assertThat(states).isExhausted();
  }

  @ParameterizedTest
  @CsvSource({
    "3, a, 9, 3, true",
    "3, a, 9, 5, false",
    "3, b, 7, 3, false",
    "3, a, 7, -1, true",
    "-1, a, 9, -1, false"
  })
  void comparesContentVersionsIfBothAreKnown(
      long earlierContentVersion, String id, long version, long contentVersion, boolean expected) {
    VolumeVersion earlier = new VolumeVersion("a", 7, earlierContentVersion);

    assertThat(new VolumeVersion(id, version, contentVersion).hasSameContent(earlier))
        .isEqualTo(expected);
  }
}
