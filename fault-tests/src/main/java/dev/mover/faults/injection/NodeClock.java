package dev.mover.faults.injection;

import dev.mover.runtime.file.DurableFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;

/** Controls the clocks of one node with libfaketime. Thread-safe. */
public final class NodeClock {
  private static final String LIBRARY = "/usr/$LIB/faketime/libfaketimeMT.so.1";

  private final Path offsetFile;
  private volatile Map<String, String> environment = Map.of();

  NodeClock(Path offsetFile) {
    this.offsetFile = offsetFile;
  }

  /** Makes {@link #setWallClockOffset} effective from the node's next start. */
  public void enableSteps() throws IOException {
    setWallClockOffset(Duration.ZERO);
    environment =
        Map.of(
            "LD_PRELOAD", LIBRARY,
            "FAKETIME_TIMESTAMP_FILE", offsetFile.toString(),
            "FAKETIME_CACHE_DURATION", "1",
            "FAKETIME_DONT_FAKE_MONOTONIC", "1",
            "FAKETIME_FORCE_MONOTONIC_FIX", "0",
            "NO_FAKE_STAT", "1");
  }

  /** Steps the wall clock, within two seconds, to the real time plus {@code offset}. */
  public void setWallClockOffset(Duration offset) throws IOException {
    DurableFiles.replace(
        offsetFile, "%+d\n".formatted(offset.toSeconds()).getBytes(StandardCharsets.UTF_8));
  }

  /** Runs the wall and monotonic clocks at {@code rate} times real speed from the next start. */
  public void setRate(double rate) {
    environment =
        Map.of(
            "LD_PRELOAD", LIBRARY,
            "FAKETIME", "+0 x" + rate,
            "FAKETIME_DONT_FAKE_MONOTONIC", "0",
            // Without this, no timed wait of the JVM ever expires.
            "FAKETIME_FORCE_MONOTONIC_FIX", "1",
            "NO_FAKE_STAT", "1");
  }

  /** Uses the real clocks from the node's next start. */
  public void useRealClocks() {
    environment = Map.of();
  }

  Map<String, String> getEnvironment() {
    return environment;
  }

  /** Throws if a clock fault is configured but the dynamic loader did not find the library. */
  void verifyLibraryLoaded(long pid) throws IOException {
    if (!environment.isEmpty()
        && !Files.readString(Path.of("/proc/" + pid + "/maps")).contains("libfaketime")) {
      throw new IOException("process " + pid + " has not loaded " + LIBRARY + "; install faketime");
    }
  }
}
