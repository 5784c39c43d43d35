package dev.mover.directory;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mover.runtime.file.FileSystemUsage;
import org.junit.jupiter.api.Test;

final class RocksDatabaseTest {
  @Test
  void flushNeedsFreeInodesIfTheFileSystemCountsThem() {
    assertThatThrownBy(() -> RocksDatabase.checkUsage(new FileSystemUsage(100, 100, 0, 1000), 1))
        .hasMessageContaining("No space left on device");
    assertThatCode(() -> RocksDatabase.checkUsage(new FileSystemUsage(100, 100, 0, 0), 1))
        .doesNotThrowAnyException();
  }
}
