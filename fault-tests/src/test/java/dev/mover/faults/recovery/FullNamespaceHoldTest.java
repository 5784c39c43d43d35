package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Futures;
import com.google.protobuf.Empty;
import dev.mover.faults.injection.NodeFailpoints.Action;
import dev.mover.faults.recovery.TestResource.Kind;
import dev.mover.protocol.BusyCopies;
import dev.mover.rpc.service.StorageMethods;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class FullNamespaceHoldTest extends RecoveryTestBase {
  private static final String ATTEMPT_FAILPOINT = "storage.receiveWrite";
  private static final int ATTEMPT_COUNT = 10;

  @ParameterizedTest
  @EnumSource(Kind.class)
  void heldWriteSendsItsBodyAgainOnlyOnceItCanSucceed(Kind kind) throws IOException {
    TestResource resource = createResource(kind, source, 4096);
    source.restartWithSetting("storage.reservedSpace", "1000TiB");
    try {
      String leaderId = source.awaitLeader();
      FutureTask<Boolean> write =
          new FutureTask<>(
              () -> {
                resource.writeData(MEBIBYTE);
                return true;
              });
      long startBytes = countSentBytes();
      Thread.startVirtualThread(write);
      for (int count = 0; count < ATTEMPT_COUNT; count++) {
        cluster.getFailpoints(leaderId).setAction(ATTEMPT_FAILPOINT, Action.PASS);
        awaitFailpoint(leaderId, ATTEMPT_FAILPOINT);
      }

      assertThat(countSentBytes() - startBytes).isLessThan(3L * MEBIBYTE);
      assertThat(listBusyCopies(leaderId))
          .filteredOn(BusyCopies.BusyCopy::getIsHeld)
          .extracting(BusyCopies.BusyCopy::getName)
          .containsExactly(resource.getName());
      moveResource(resource);
      Futures.getUnchecked(write);
      resource.assertContent();
    } finally {
      source.restartWithSetting("storage.reservedSpace", "16MiB");
    }
  }

  private List<BusyCopies.BusyCopy> listBusyCopies(String leaderId) throws IOException {
    return cluster
        .getRpcClient()
        .call(
            cluster.getCluster().getNode(leaderId).getConfig().listenAddress(),
            StorageMethods.LIST_BUSY_COPIES,
            Empty.getDefaultInstance(),
            Duration.ofMinutes(1))
        .getCopiesList();
  }

  private long countSentBytes() {
    return network.countBytes(List.of("gateway-1"), source.getMemberIds());
  }
}
