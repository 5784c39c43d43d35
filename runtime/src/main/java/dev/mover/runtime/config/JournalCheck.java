package dev.mover.runtime.config;

import dev.mover.runtime.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Refuses ext4 without a journal. It reuses an inode before the deletion of the previous owner is
 * on disk, so a power loss damages files that were synced correctly.
 */
public final class JournalCheck {
  private JournalCheck() {}

  /** The data directory exists. A node on a loopback address belongs to a trial on one machine. */
  public static void requireJournal(NodeConfig config) throws IOException {
    requireJournal(config, Path.of("/sys"));
  }

  static void requireJournal(NodeConfig config, Path sysfs) throws IOException {
    if ((config.role() == NodeRole.STORAGE || config.role() == NodeRole.DIRECTORY)
        && !config.settings().get(Settings.STORAGE_ALLOW_UNJOURNALED)
        && !SecurityChecks.isLoopback(config.advertisedAddress())
        && lacksJournal(config.dataDirectory(), sysfs)) {
      throw new IOException(
          ("dataDirectory %s is on ext4 without a journal, where a power loss damages fsynced files;"
                  + " add one with `tune2fs -O has_journal DEVICE` and mount it again, or set %s=true for disposable data")
              .formatted(config.dataDirectory(), Settings.STORAGE_ALLOW_UNJOURNALED.key()));
    }
  }

  /**
   * Returns {@code MAJOR:MINOR} of the device that holds {@code path}, as makedev(3) encodes them.
   */
  static String formatDevice(Path path) throws IOException {
    long device = (long) Files.getAttribute(path, "unix:dev");
    return (((device >>> 32) & 0xfffff000L) | ((device >>> 8) & 0xfff))
        + ":"
        + (((device >>> 12) & 0xffffff00L) | (device & 0xff));
  }

  private static boolean lacksJournal(Path directory, Path sysfs) throws IOException {
    Path deviceLink = sysfs.resolve("dev/block").resolve(formatDevice(directory));
    if (!DurableFiles.exists(deviceLink)) {
      return false;
    }
    Path journalTask =
        sysfs.resolve("fs/ext4/" + deviceLink.toRealPath().getFileName() + "/journal_task");
    return DurableFiles.exists(journalTask)
        && Files.readString(journalTask).strip().equals("<none>");
  }
}
