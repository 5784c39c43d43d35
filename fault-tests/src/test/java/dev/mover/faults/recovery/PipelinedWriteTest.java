package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Futures;
import dev.mover.faults.injection.NodeFailpoints.Action;
import dev.mover.faults.recovery.TestResource.Kind;
import dev.mover.volume.nbd.NbdClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

/** The writes share one chunk, so each is decided on the data and the hashes of the one before. */
final class PipelinedWriteTest extends RecoveryTestBase {
  private static final int OFFSET = 2 * MEBIBYTE;
  private static final int WRITE_COUNT = 4;

  @Test
  void writesCompleteWhileTheBatchBeforeThemHasNotEnded() throws IOException {
    TestVolume volume = (TestVolume) createResource(Kind.VOLUME, source, 4096);
    try (NbdClient client = volume.openConnection()) {
      String leaderId = source.awaitLeader();
      cluster.getFailpoints(leaderId).setAction("storage.afterCommit.WRITE", Action.BLOCK_FIRST);
      Future<?> first = startWrite(client, 0);
      awaitFailpoint(leaderId, "storage.afterCommit.WRITE");

      for (int index = 1; index < WRITE_COUNT; index++) {
        Futures.getUnchecked(startWrite(client, index));
      }

      assertThat(first).isNotDone();
      cluster.killNode(leaderId);
      source.clearFailpoint("storage.afterCommit.WRITE");
      Futures.getUnchecked(first);
      assertWritesSurviveAMove(volume, client);
    }
  }

  @Test
  void uncommittedWritesOfAnIsolatedLeaderAreRepeatedOnItsSuccessor() throws IOException {
    TestVolume volume = (TestVolume) createResource(Kind.VOLUME, source, 4096);
    try (NbdClient client = volume.openConnection()) {
      String leaderId = source.awaitLeader();
      network.partitionNodes(List.of(leaderId), source.getPeerIds(leaderId));
      List<Future<?>> writes = new ArrayList<>();
      for (int index = 0; index < WRITE_COUNT; index++) {
        writes.add(startWrite(client, index));
      }

      writes.forEach(Futures::getUnchecked);

      network.healAllLinks();
      assertWritesSurviveAMove(volume, client);
    }
  }

  /** The sweep compares the digest of the log with the files of every member. */
  private void assertWritesSurviveAMove(TestVolume volume, NbdClient client) throws IOException {
    source.startMembers();
    sweepOldCopy(moveResource(volume), "COMPLETED");
    assertThat(client.read(OFFSET, WRITE_COUNT)).containsExactly(1, 2, 3, 4);
  }

  private static Future<?> startWrite(NbdClient client, int index) {
    FutureTask<Boolean> write =
        new FutureTask<>(
            () -> {
              client.write((long) OFFSET + index, new byte[] {(byte) (index + 1)});
              return true;
            });
    Thread.startVirtualThread(write);
    return write;
  }
}
