package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.io.Closer;
import com.google.common.util.concurrent.Futures;
import dev.mover.faults.recovery.TestResource.Kind;
import dev.mover.runtime.config.Settings;
import dev.mover.volume.nbd.NbdClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Volume writes whose total exceeds the free space and the reserve arrive together. */
final class ConcurrentWriteSpaceTest extends RecoveryTestBase {
  private static final int VOLUME_COUNT = 24;

  @Override
  Settings createSettings() {
    return super.createSettings()
        .with("storage.reservedSpace", "64MiB")
        .with("gateway.volumeHoldTimeout", "25s");
  }

  @Test
  void concurrentVolumeWritesLeaveTheSpaceForATrim(@TempDir Path mountPoint) throws IOException {
    assumeTrue(SmallFileSystem.isSupported(mountPoint), "requires root and Linux 6.6 or later");
    TestVolume trimmed = (TestVolume) createResource(Kind.VOLUME, destination, MEBIBYTE);
    List<FutureTask<Boolean>> writes = new ArrayList<>();
    for (int count = 0; count < VOLUME_COUNT; count++) {
      TestResource volume = createResource(Kind.VOLUME, destination, 4096);
      writes.add(new FutureTask<>(() -> tryWriteData(volume, 8 * MEBIBYTE)));
    }
    try (Closer closer = Closer.create()) {
      List<SmallFileSystem> fileSystems = new ArrayList<>();
      for (String nodeId : destination.getMemberIds()) {
        fileSystems.add(closer.register(new SmallFileSystem(cluster, nodeId)));
      }
      destination.startMembers();
      NbdClient client = closer.register(trimmed.openConnection());
      for (SmallFileSystem fileSystem : fileSystems) {
        fileSystem.reduceSpace(96 * MEBIBYTE);
      }

      writes.forEach(Thread::startVirtualThread);
      assertThat(writes.stream().map(Futures::getUnchecked).toList()).contains(false);

      client.trim(0, MEBIBYTE);
      assertThat(client.read(0, 4096)).containsOnly(0);
    }
  }

  private static boolean tryWriteData(TestResource resource, int sizeBytes) {
    try {
      resource.writeData(sizeBytes);
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
