package dev.mover.cli.command;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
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

    assertThat(version).isEqualTo(new VolumeVersion("a", 7, null));
    assertThat(states).isExhausted();
  }

  @Test
  void comparesTheNegativeContentVersionsOfARecoveredVolume() throws IOException {
    String template =
        "{\"id\": \"a\", \"copies\": [{\"state\": \"ACTIVE\", \"version\": %d, \"contentVersion\": %d}]}";
    ObjectMapper mapper = new ObjectMapper();
    VolumeVersion earlier =
        VolumeVersion.awaitVersion(() -> mapper.readTree(template.formatted(7, -16777213)));
    VolumeVersion connected =
        VolumeVersion.awaitVersion(() -> mapper.readTree(template.formatted(9, -16777213)));
    VolumeVersion written =
        VolumeVersion.awaitVersion(() -> mapper.readTree(template.formatted(9, -16777212)));

    assertThat(connected.hasSameContent(earlier)).isTrue();
    assertThat(written.hasSameContent(earlier)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "3, a, 9, 3, true",
    "3, a, 9, 5, false",
    "3, b, 7, 3, false",
    "3, a, 7, , true",
    ", a, 9, , false"
  })
  void comparesContentVersionsIfBothAreKnown(
      @Nullable Long earlierContentVersion,
      String id,
      long version,
      @Nullable Long contentVersion,
      boolean expected) {
    VolumeVersion earlier = new VolumeVersion("a", 7, earlierContentVersion);

    assertThat(new VolumeVersion(id, version, contentVersion).hasSameContent(earlier))
        .isEqualTo(expected);
  }
}
