package dev.mover.faults.nemesis;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableSet;
import dev.mover.faults.load.LoadSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

final class FaultRunTest {
  /** The other faults can take longer than the whole run. */
  private static final ImmutableSet<FaultKind> SHORT_FAULTS =
      ImmutableSet.copyOf(EnumSet.range(FaultKind.KILL, FaultKind.RESET_CONNECTIONS));

  @Test
  @Timeout(value = 20, unit = TimeUnit.MINUTES)
  void keepsEveryPromiseUnderRandomFaults(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws IOException {
    RunReport report =
        new FaultRun(
                directory, 1, Duration.ofSeconds(50), new LoadSpec(Duration.ofMillis(100), 0, 1, 1))
            .runLocally(
                new FaultSpec(SHORT_FAULTS, 2, Map.of(), ConcurrentHashMap.newKeySet(), false));
    assertThat(report.violations()).as("violations of the run in %s", directory).isEmpty();
    assertThat(report.faultCount()).isPositive();
    assertThat(report.callCounts())
        .containsKeys(
            "RefWrite OK",
            "RefRead OK",
            "Repack OK",
            "BlockWrite OK",
            "BlockRead OK",
            "LfsWrite OK",
            "LfsRead OK",
            "SshKeyUse OK",
            "PolicyProbe OK",
            "PolicyProbe REFUSED",
            "ReflogRead OK",
            "FinalizeImport OK",
            "CompleteFeedRead OK");
    assertThat(report.moveCounts()).containsKey("COMPLETED");
  }
}
