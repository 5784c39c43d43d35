package dev.mover.storage.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.runtime.file.FileSystemUsage;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The reserve is 64 MiB, of which writes in flight may use 16 MiB. Each write takes 2 MiB. */
final class GroupSpaceTest {
  private static final long MIB = 1 << 20;
  private static final long AMPLE_BYTES = 1L << 50;
  private static final int MAX_WRITE_COUNT = 1000;

  private final MemoryBudget budget = new MemoryBudget(1 << 30);
  private final Deque<DiskSpace.Reservation> reservations = new ArrayDeque<>();
  private long freeBytes;
  private DiskSpace disk;
  private GroupSpace space;

  @BeforeEach
  void createLedger() throws IOException {
    disk =
        new DiskSpace(
            () -> new FileSystemUsage(64 * MIB + freeBytes, 2 * AMPLE_BYTES, 0, 0), 64 * MIB);
    space = new GroupSpace(disk, budget, 64 * MIB);
  }

  @Test
  void writesInFlightUseTheFreeSpaceAndAQuarterOfTheReserve() {
    assertThat(reserveWrites(4 * MIB)).isEqualTo(10);

    reservations.pop().close();

    assertThat(reserveWrites(2 * MIB)).isZero();
    assertThat(reserveWrites(4 * MIB)).isEqualTo(1);
  }

  @Test
  void singleWriteOfAnySizeIsAdmittedAboveTheReserve() {
    setFreeBytes(-16 * MIB);
    assertThat(space.tryReserveWrite(64 * MIB)).isEmpty();
    setFreeBytes(1);
    assertThat(space.tryReserveWrite(64 * MIB)).isPresent();
  }

  @Test
  void committedWritesCountUntilTheyAreInTheImage() {
    budget.addUsage(MemoryPool.PENDING_CHANGES, 20 * MIB);
    assertThat(reserveWrites(4 * MIB)).isZero();

    budget.addUsage(MemoryPool.PENDING_CHANGES, -20 * MIB);
    disk.addUnflushedUsage(20 * MIB, 0);
    assertThat(reserveWrites(4 * MIB)).isZero();

    disk.addUnflushedUsage(-20 * MIB, 0);
    assertThat(reserveWrites(4 * MIB)).isEqualTo(10);
  }

  @Test
  void writesLeaveWhatAMergeHasReserved() {
    setFreeBytes(12 * MIB);
    assertThat(disk.tryReserve(SpacePriority.CONTENT, 8 * MIB)).isPresent();

    assertThat(reserveWrites(12 * MIB)).isEqualTo(10);
  }

  @Test
  void writesCountAgainstTheFollowersUntilTheirNextReport() {
    space.setFollowerSpace(4 * MIB, space.getTotalReleasedBytes());
    assertThat(reserveWrites(AMPLE_BYTES)).isEqualTo(10);
    reservations.pop().close();
    assertThat(reserveWrites(AMPLE_BYTES)).isZero();

    space.setFollowerSpace(4 * MIB, space.getTotalReleasedBytes());
    assertThat(reserveWrites(AMPLE_BYTES)).isEqualTo(1);

    space.clearFollowerSpace();
    assertThat(reserveWrites(AMPLE_BYTES)).isEqualTo(MAX_WRITE_COUNT);
  }

  private void setFreeBytes(long byteCount) {
    freeBytes = byteCount;
    disk.refresh();
  }

  private int reserveWrites(long byteCount) {
    setFreeBytes(byteCount);
    int startCount = reservations.size();
    for (int count = 0; count < MAX_WRITE_COUNT; count++) {
      space.tryReserveWrite(MIB).ifPresent(reservations::push);
    }
    return reservations.size() - startCount;
  }
}
