package dev.mover.storage.payload;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.mover.protocol.CommandResult;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.Payload;
import dev.mover.replication.LogStatus;
import dev.mover.replication.ReplicatedLog;
import dev.mover.rpc.ClusterSecret;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.client.RpcClient;
import dev.mover.rpc.server.RpcServer;
import dev.mover.runtime.time.Conditions;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.peer.PeerMethods;
import dev.mover.storage.replica.DiskSpace;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class PayloadReplicatorTest {
  private static final int PAYLOAD_COUNT = 10;

  @TempDir Path directory;

  @Test
  void catchUpDoesNotAskAFailingPeerForEveryPayload() throws IOException {
    ClusterSecret secret = ClusterSecret.generate();
    try (RpcClient client = new RpcClient(secret);
        RpcServer failing = RpcServer.start("127.0.0.1:0", secret);
        RpcServer source = RpcServer.start("127.0.0.1:0", secret)) {
      AtomicInteger failureCount = new AtomicInteger();
      failing.register(
          PeerMethods.FETCH_PAYLOAD,
          _ -> {
            failureCount.incrementAndGet();
            throw new RpcException(RpcException.Status.UNAVAILABLE, "injected failure");
          });
      NamespaceGroup group = createGroup(client, List.of(failing, source));
      DiskSpace diskSpace = new DiskSpace(directory, 0);
      PayloadStore sourceStore = new PayloadStore(directory.resolve("source"));
      new PayloadReplicator(group, sourceStore, diskSpace, _ -> {}).registerMethods(source);
      PayloadReplicator follower =
          new PayloadReplicator(
              group, new PayloadStore(directory.resolve("follower")), diskSpace, _ -> {});

      for (int count = 0; count < PAYLOAD_COUNT; count++) {
        Payload payload =
            sourceStore.addPayload(
                Files.writeString(sourceStore.allocateTemporaryPath(), "content"));
        Conditions.waitUntil(() -> follower.ensurePayload(payload, 1), Duration.ofMinutes(1));
        assertThat(follower.ensurePayload(payload, 1)).isTrue();
      }

      assertThat(failureCount.get()).isLessThan(PAYLOAD_COUNT / 2);
    }
  }

  /** The group's log answers only {@link ReplicatedLog#getStatus}. */
  @SuppressWarnings("unchecked")
  private static NamespaceGroup createGroup(RpcClient client, List<RpcServer> peers) {
    List<NodeAddress> members =
        peers.stream()
            .map(peer -> NodeAddress.newBuilder().setAddress(peer.getAddress()).build())
            .toList();
    LogStatus status = new LogStatus(true, false, 1, members, Set.of(), 0, 0, 0, 0, "", 1, 3, 3);
    NamespaceGroup group = new NamespaceGroup("follower", client);
    group.attachLog(
        (ReplicatedLog<CommandResult>)
            Reflection.newProxy(ReplicatedLog.class, (_, _, _) -> status));
    return group;
  }
}
