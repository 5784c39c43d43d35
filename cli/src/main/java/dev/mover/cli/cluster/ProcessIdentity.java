package dev.mover.cli.cluster;

import com.google.common.base.Splitter;
import dev.mover.runtime.file.SystemError;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** Identifies a process across pid reuse, reboots and wall-clock steps, using Linux's procfs. */
record ProcessIdentity(long pid, String bootId, long startTicks) {
  // Indexes into /proc/PID/stat, counted from the field after the command name.
  private static final int STATE_INDEX = 0;
  private static final int THREAD_COUNT_INDEX = 17;
  private static final int START_TICKS_INDEX = 19;

  /** Returns the identity of process {@code pid}, or empty if all its threads have exited. */
  static Optional<ProcessIdentity> find(long pid) throws IOException {
    Path statusFile = Path.of("/proc", Long.toString(pid), "stat");
    String status;
    try {
      status = Files.readString(statusFile, StandardCharsets.ISO_8859_1);
    } catch (NoSuchFileException e) {
      // The entry of an exiting process can still be found by a later lookup.
      return Optional.empty();
    } catch (IOException e) {
      if (Files.exists(statusFile) && !SystemError.ESRCH.isReportedBy(e)) {
        throw e;
      }
      return Optional.empty();
    }
    List<String> fields =
        Splitter.on(' ').splitToList(status.substring(status.lastIndexOf(')') + 2));
    // A zombie's locks and sockets stay open until its last thread has exited.
    if (fields.get(STATE_INDEX).matches("[ZX]")
        && Integer.parseInt(fields.get(THREAD_COUNT_INDEX)) <= 1) {
      return Optional.empty();
    }
    String bootId = Files.readAllLines(Path.of("/proc/sys/kernel/random/boot_id")).getFirst();
    return Optional.of(
        new ProcessIdentity(pid, bootId, Long.parseLong(fields.get(START_TICKS_INDEX))));
  }

  boolean isRunning() throws IOException {
    return find(pid).equals(Optional.of(this));
  }
}
