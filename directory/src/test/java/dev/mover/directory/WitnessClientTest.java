package dev.mover.directory;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import dev.mover.protocol.GroupPosition;
import dev.mover.protocol.WitnessResponse;
import dev.mover.rpc.ClusterSecret;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.client.RpcClient;
import dev.mover.rpc.server.RpcServer;
import dev.mover.runtime.config.NodeConfig;
import dev.mover.runtime.config.NodeRole;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class WitnessClientTest {
  private static final GroupPosition POSITION =
      GroupPosition.newBuilder().setGroupId("group").build();

  private final AtomicInteger runningCount = new AtomicInteger(1);

  /** A second request shows that the client has processed the first answer. */
  private final CountDownLatch answers = new CountDownLatch(2);

  @Test
  void anObservationIsCompleteOnlyWithTheAnswersOfAMajority(@TempDir Path directory)
      throws Exception {
    ClusterSecret secret = ClusterSecret.generate();
    try (Closer closer = Closer.create()) {
      List<String> addresses = new ArrayList<>();
      for (int index = 0; index < 3; index++) {
        RpcServer server = closer.register(RpcServer.start("127.0.0.1:0", secret));
        registerMember(server, index);
        addresses.add(server.getAddress());
      }
      NodeConfig config =
          NodeConfig.builder("coordinator", NodeRole.COORDINATOR, directory)
              .setListenAddress("127.0.0.1:1")
              .setDirectoryAddresses(addresses)
              .build();
      WitnessClient witness =
          closer.register(new WitnessClient(config, closer.register(new RpcClient(secret))));
      witness.observePosition(() -> POSITION);

      answers.await();
      assertThat(witness.getObservation("group").isComplete()).isFalse();

      runningCount.set(2);
      while (!witness.getObservation("group").isComplete()) {
        Thread.sleep(20);
      }
    }
  }

  private void registerMember(RpcServer server, int index) {
    server.register(
        DirectoryMethods.EXCHANGE_POSITIONS,
        request -> {
          if (index >= runningCount.get()) {
            throw new RpcException(RpcException.Status.UNAVAILABLE, "the member is starting");
          }
          if (request.getGroupPosition().equals(POSITION)) {
            answers.countDown();
          }
          return WitnessResponse.getDefaultInstance();
        });
  }
}
