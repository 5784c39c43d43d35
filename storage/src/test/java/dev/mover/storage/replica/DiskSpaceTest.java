package dev.mover.storage.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.namespace.Copies;
import dev.mover.runtime.file.FileSystemUsage;
import dev.mover.storage.spi.InsufficientSpaceException;
import dev.mover.storage.spi.SavedDataTarget;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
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

    assertThat(space.getGroupSpace().acceptsContent()).isEqualTo(acceptsContent);
    assertThat(space.hasSpace(SpacePriority.CONTENT, 1)).isEqualTo(acceptsContent);
    assertThat(!space.hasSpace(SpacePriority.REPLICATION)).isEqualTo(isCritical);
    assertThat(space.hasSpace(SpacePriority.FLUSH)).isEqualTo(isWritable);
  }

  @ParameterizedTest
  @CsvSource({"4, false", "6, true"})
  void newLeaderWithScarceSpaceAwaitsTheReportsOfItsFollowers(long usableGib, boolean isAdmitted)
      throws IOException {
    DiskSpace space =
        new DiskSpace(() -> new FileSystemUsage(usableGib * GIB, 200 * GIB, 0, 0), GIB);

    space.getGroupSpace().resetFollowerSpace();

    assertThat(space.getGroupSpace().tryReserveWrite(GIB / 8).isPresent()).isTrue();
    assertThat(space.getGroupSpace().tryReserveWrite(1).isPresent()).isEqualTo(isAdmitted);
  }

  @Test
  void reservationsShareTheSpaceOfTheirPriority() throws IOException {
    DiskSpace space = new DiskSpace(() -> new FileSystemUsage(3 * GIB, 200 * GIB, 0, 0), GIB);

    try (var _ = space.tryReserve(SpacePriority.CONTENT, GIB).orElseThrow()) {
      assertThat(space.tryReserve(SpacePriority.CONTENT, GIB)).isEmpty();
      space.tryReserve(SpacePriority.REPLICATION, GIB).orElseThrow().close();
    }

    assertThat(space.tryReserve(SpacePriority.CONTENT, 2 * GIB - 1)).isPresent();
  }

  @Test
  void savedDataFitsAboveTheReserveUnlessItIsSmall(@TempDir Path directory) throws IOException {
    SavedDataTarget.SpaceCheck ample = createSavedDataCheck(directory.resolve("a"), 3 * GIB);
    SavedDataTarget.SpaceCheck scarce = createSavedDataCheck(directory.resolve("b"), GIB / 2);

    ample.checkSpace(GIB);
    scarce.checkSpace(4096);

    assertThatThrownBy(() -> ample.checkSpace(2 * GIB + 4096))
        .isInstanceOf(InsufficientSpaceException.class);
    assertThatThrownBy(() -> scarce.checkSpace(2 << 20))
        .isInstanceOf(InsufficientSpaceException.class);
  }

  private static SavedDataTarget.SpaceCheck createSavedDataCheck(Path directory, long usableBytes)
      throws IOException {
    DiskSpace space = new DiskSpace(() -> new FileSystemUsage(usableBytes, 200 * GIB, 0, 0), GIB);
    return TestReplicas.createReplicaSet(
            Files.createDirectory(directory), space, new FakeResourceStore())
        .advanceReplica(
            CopyRecord.newBuilder().setId(Copies.createId("0".repeat(32), 1)).build(), List.of())
        .getRewriter()
        .getSavedDataTarget()
        .spaceCheck();
  }

  @Test
  void almostFullFollowerAppendsATrimOnlyIfTheOthersCannotCommitIt() throws IOException {
    DiskSpace space = new DiskSpace(() -> new FileSystemUsage(1 << 20, 200 * GIB, 0, 0), GIB);
    assertThat(space.getGroupSpace().acceptsEntry(200)).isFalse();

    space.getGroupSpace().setLevel(GroupSpace.Level.BLOCKED);

    assertThat(space.getGroupSpace().acceptsEntry(200)).isTrue();
    assertThat(space.getGroupSpace().acceptsEntry(512 << 10)).isFalse();
  }

  @Test
  void almostFullFollowerAppendsALargeEntryThatFitsIfTheOthersCannotCommitIt() throws IOException {
    DiskSpace space = new DiskSpace(() -> new FileSystemUsage(6 << 20, 200 * GIB, 0, 0), GIB);
    assertThat(space.getGroupSpace().acceptsEntry(4 << 20)).isFalse();

    space.getGroupSpace().setLevel(GroupSpace.Level.BLOCKED);

    assertThat(space.getGroupSpace().acceptsEntry(4 << 20)).isTrue();
  }

  @Test
  void followerKeepsSpaceForCheckpointsWhileTheOthersAreJustBelowTheReserve() throws IOException {
    DiskSpace space = new DiskSpace(() -> new FileSystemUsage(66 << 20, 200 * GIB, 0, 0), GIB);
    space.getGroupSpace().setLevel(GroupSpace.Level.FULL);

    assertThat(space.getGroupSpace().acceptsEntry(1 << 20)).isTrue();
    assertThat(space.getGroupSpace().acceptsEntry(4 << 20)).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "uncommitted-write-blocks-full-namespace",
      withExceptions = AssertionError.class)
  void entryThatLeavesLittleSpaceDoesNotBlockTheLog() throws IOException {
    DiskSpace space = new DiskSpace(() -> new FileSystemUsage(9 << 19, 200 * GIB, 0, 0), GIB);
    space.getGroupSpace().setLevel(GroupSpace.Level.BLOCKED);

    assertThat(space.getGroupSpace().acceptsEntry(4 << 20)).isTrue();
  }
}
