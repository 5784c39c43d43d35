package dev.mover.runtime.config;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class JournalCheckTest {
  private static final String REMOTE_ADDRESS = "192.0.2.1:7000";

  @TempDir Path sysfs;
  private Path journalTask;

  @BeforeEach
  void describeUnjournaledDevice() throws IOException {
    Files.createSymbolicLink(
        Files.createDirectories(sysfs.resolve("dev/block"))
            .resolve(JournalCheck.formatDevice(sysfs)),
        Files.createDirectories(sysfs.resolve("devices/vdb")));
    journalTask = Files.createDirectories(sysfs.resolve("fs/ext4/vdb")).resolve("journal_task");
    Files.writeString(journalTask, "<none>\n");
  }

  @Test
  void deployedNodeNeedsAJournalOrTheSetting() throws IOException {
    assertThatThrownBy(() -> checkNode(REMOTE_ADDRESS, Settings.DEFAULTS))
        .hasMessageContaining("without a journal");
    checkNode(REMOTE_ADDRESS, Settings.DEFAULTS.with("storage.allowUnjournaled", "true"));

    Files.writeString(journalTask, "412\n");
    assertThatCode(() -> checkNode(REMOTE_ADDRESS, Settings.DEFAULTS)).doesNotThrowAnyException();
  }

  @Test
  @ExpectedToFail(
      value = "unjournaled-ext4-loses-files: a local cluster must start on any machine",
      withExceptions = AssertionError.class)
  void localNodeNeedsAJournal() {
    assertThatThrownBy(() -> checkNode("127.0.0.1:7000", Settings.DEFAULTS))
        .hasMessageContaining("without a journal");
  }

  private void checkNode(String address, Settings settings) throws IOException {
    JournalCheck.requireJournal(
        NodeConfig.builder("directory-1", NodeRole.DIRECTORY, sysfs)
            .setListenAddress(address)
            .setSettings(settings)
            .build(),
        sysfs);
  }
}
