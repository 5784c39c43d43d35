package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.collect.Iterables;
import com.google.common.io.Closer;
import com.google.common.util.concurrent.Futures;
import dev.mover.faults.injection.NodeFailpoints.Action;
import dev.mover.faults.recovery.TestResource.Kind;
import dev.mover.runtime.config.Settings;
import dev.mover.volume.nbd.NbdClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every member's disk fills between the admission of a volume write and its commit. */
final class UnappliedWriteSpaceTest extends RecoveryTestBase {
  private static final int ENOSPC = 28;
  private static final String FAILPOINT = "storage.beforePropose.WRITE";

  @Override
  Settings createSettings() {
    return super.createSettings()
        .with("leaders.stabilityPeriod", "0s")
        .with("gateway.volumeHoldTimeout", "25s");
  }

  @Test
  void writeAfterOneThatNoMemberCanApplyFailsWithEnospc(@TempDir Path mountPoint)
      throws IOException {
    assumeTrue(SmallFileSystem.isSupported(mountPoint), "requires root and Linux 6.6 or later");
    TestVolume volume = (TestVolume) createResource(Kind.VOLUME, destination, MEBIBYTE);
    try (Closer closer = Closer.create()) {
      Map<String, SmallFileSystem> fileSystems = new HashMap<>();
      for (String nodeId : destination.getMemberIds()) {
        fileSystems.put(nodeId, closer.register(new SmallFileSystem(cluster, nodeId)));
      }
      destination.startMembers();
      NbdClient client = closer.register(volume.openConnection());
      client.write(2 * MEBIBYTE, new byte[] {1});
      String leaderId = destination.awaitLeader();
      destination.setFailpoint(FAILPOINT, Action.BLOCK);
      FutureTask<Boolean> write =
          new FutureTask<>(
              () -> {
                client.write(2 * MEBIBYTE + 1, new byte[] {2});
                return true;
              });
      Thread.startVirtualThread(write);
      awaitFailpoint(leaderId, FAILPOINT);
      // A leader that is full before its followers hands over, and its successor refuses the write.
      for (String nodeId : Iterables.concat(destination.getPeerIds(leaderId), List.of(leaderId))) {
        Objects.requireNonNull(fileSystems.get(nodeId)).reduceSpace(MEBIBYTE);
        awaitLogMessage(nodeId, "bytes of disk space are free");
      }
      destination.clearFailpoint(FAILPOINT);
      assertThat(Futures.getUnchecked(write)).isTrue();

      assertThatThrownBy(() -> client.write(2 * MEBIBYTE + 2, new byte[] {3}))
          .isInstanceOfSatisfying(
              NbdClient.ErrorReplyException.class,
              reply -> assertThat(reply.getErrorCode()).isEqualTo(ENOSPC));
    }
  }
}
