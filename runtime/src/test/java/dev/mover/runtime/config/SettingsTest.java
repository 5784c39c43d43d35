package dev.mover.runtime.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

final class SettingsTest {
  @Test
  void overridesReplaceOnlyTheirDefaults() {
    Settings settings = Settings.parse(Map.of("sweep.oldCopyRetention", "0s"));
    assertThat(settings.get(Settings.SWEEP_OLD_COPY_RETENTION)).isZero();
    assertThat(settings.get(Settings.SWEEP_DELETED_RETENTION)).hasDays(7);
  }

  @Test
  void errorsNameTheKey() {
    assertThatThrownBy(() -> Settings.DEFAULTS.with("sweep.intervall", "1h"))
        .hasMessageContaining("unknown setting 'sweep.intervall'");
    assertThatThrownBy(() -> Settings.DEFAULTS.with("sweep.interval", "60"))
        .hasMessageContaining("setting sweep.interval: '60'");
    assertThatThrownBy(() -> Settings.DEFAULTS.with("move.maxPause", "21s"))
        .hasMessageContaining("move.maxPause")
        .hasMessageContaining("20s");
  }

  /** A volume export renews its snapshot's lease every 5 s. */
  @Test
  @ExpectedToFail(value = "short-lease-fails-export", withExceptions = AssertionError.class)
  void leaseBelowTheRenewalIntervalIsRefused() {
    assertThatThrownBy(() -> Settings.DEFAULTS.with("sweep.temporaryLease", "3s"))
        .hasMessageContaining("sweep.temporaryLease");
  }

  @Test
  void referenceListsEveryKeyWithItsDefault() throws IOException {
    String reference =
        Files.readString(Path.of(System.getProperty("mover.projectDirectory"), "docs/settings.md"));
    assertThat(
            Settings.getDefinitions().stream()
                .filter(setting -> !reference.contains(formatCells(setting)))
                .map(setting -> formatCells(setting) + " " + setting.description() + " |"))
        .as("rows missing from docs/settings.md")
        .isEmpty();
  }

  private static String formatCells(Setting<?> setting) {
    return "| `" + setting.key() + "` | `" + setting.defaultText() + "` |";
  }
}
