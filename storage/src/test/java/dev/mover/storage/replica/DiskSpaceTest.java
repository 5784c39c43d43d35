package dev.mover.storage.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mover.runtime.file.FileSystemUsage;
import dev.mover.storage.spi.InsufficientSpaceException;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

final class DiskSpaceTest {
  private static final long GIB = 1L << 30;

  @ParameterizedTest
  @CsvSource({
    "70000, 10000000, true,  false, true",
    "65000, 10000000, false, false, true",
    "32000, 10000000, false, true,  true",
    "8000,  10000000, false, true,  false",
    "8000,  16000,    true,  false, true",
    "0,     0,        true,  false, true"
  })
  void inodesLimitADiskWithFreeBytes(
      long usableInodeCount,
      long totalInodeCount,
      boolean acceptsContent,
      boolean isCritical,
      boolean isWritable)
      throws IOException {
    DiskSpace space =
        new DiskSpace(
            () -> new FileSystemUsage(100 * GIB, 200 * GIB, usableInodeCount, totalInodeCount),
            GIB);

    assertThat(space.acceptsContent()).isEqualTo(acceptsContent);
    assertThat(space.hasSpaceFor(1)).isEqualTo(acceptsContent);
    assertThat(space.isCritical()).isEqualTo(isCritical);
    assertThat(space.isWritable()).isEqualTo(isWritable);
  }

  @ParameterizedTest
  @CsvSource({"4, false", "6, true"})
  void newLeaderWithScarceSpaceAwaitsTheReportsOfItsFollowers(long usableGib, boolean isAdmitted)
      throws IOException {
    DiskSpace space =
        new DiskSpace(() -> new FileSystemUsage(usableGib * GIB, 200 * GIB, 0, 0), GIB);

    space.resetFollowerSpace();

    assertThat(space.tryChargeWrite(GIB / 8)).isTrue();
    assertThat(space.tryChargeWrite(1)).isEqualTo(isAdmitted);
  }

  @Test
  void savedDataFitsAboveTheReserveUnlessItIsSmall() throws IOException {
    DiskSpace ample = new DiskSpace(() -> new FileSystemUsage(3 * GIB, 200 * GIB, 0, 0), GIB);
    DiskSpace scarce = new DiskSpace(() -> new FileSystemUsage(GIB / 2, 200 * GIB, 0, 0), GIB);

    ample.checkSpaceForSavedData(GIB);
    scarce.checkSpaceForSavedData(4096);

    assertThatThrownBy(() -> ample.checkSpaceForSavedData(2 * GIB + 4096))
        .isInstanceOf(InsufficientSpaceException.class);
    assertThatThrownBy(() -> scarce.checkSpaceForSavedData(2 << 20))
        .isInstanceOf(InsufficientSpaceException.class);
  }

  @Test
  void almostFullFollowerAppendsATrimOnlyIfTheOthersCannotCommitIt() throws IOException {
    DiskSpace space = new DiskSpace(() -> new FileSystemUsage(1 << 20, 200 * GIB, 0, 0), GIB);
    assertThat(space.acceptsEntry(200)).isFalse();

    space.setMajorityFull(true);

    assertThat(space.acceptsEntry(200)).isTrue();
    assertThat(space.acceptsEntry(512 << 10)).isFalse();
  }

  @Test
  void almostFullFollowerAppendsALargeEntryThatFitsIfTheOthersCannotCommitIt() throws IOException {
    DiskSpace space = new DiskSpace(() -> new FileSystemUsage(6 << 20, 200 * GIB, 0, 0), GIB);
    assertThat(space.acceptsEntry(4 << 20)).isFalse();

    space.setMajorityFull(true);

    assertThat(space.acceptsEntry(4 << 20)).isTrue();
  }

  /** The monitor sets the same flag whether or not the others can still append the entry. */
  @Test
  @ExpectedToFail(value = "volume-writes-overrun-reserve", withExceptions = AssertionError.class)
  void followerKeepsSpaceForCheckpointsWhileTheOthersAreJustBelowTheReserve() throws IOException {
    DiskSpace space = new DiskSpace(() -> new FileSystemUsage(66 << 20, 200 * GIB, 0, 0), GIB);
    space.setMajorityFull(true);

    assertThat(space.acceptsEntry(4 << 20)).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "uncommitted-write-blocks-full-namespace",
      withExceptions = AssertionError.class)
  void entryThatLeavesLittleSpaceDoesNotBlockTheLog() throws IOException {
    DiskSpace space = new DiskSpace(() -> new FileSystemUsage(9 << 19, 200 * GIB, 0, 0), GIB);
    space.setMajorityFull(true);

    assertThat(space.acceptsEntry(4 << 20)).isTrue();
  }
}
