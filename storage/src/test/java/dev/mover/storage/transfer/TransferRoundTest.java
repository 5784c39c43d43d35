package dev.mover.storage.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.Digest;
import dev.mover.protocol.GetChangesResponse;
import dev.mover.protocol.ResourceKind;
import dev.mover.protocol.ResourceSpec;
import dev.mover.protocol.TransferRoundRequest;
import dev.mover.protocol.TransferRoundResponse;
import dev.mover.protocol.namespace.Copies;
import dev.mover.rpc.ClusterSecret;
import dev.mover.rpc.client.GroupClient;
import dev.mover.rpc.client.RpcClient;
import dev.mover.rpc.server.RpcServer;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.peer.PeerMethods;
import dev.mover.storage.replica.FakeResourceStore;
import dev.mover.storage.replica.Replica;
import dev.mover.storage.replica.TestReplicas;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class TransferRoundTest {
  private static final long VERSION = 5;
  @TempDir Path directory;

  @Test
  void roundWithoutChangesComparesTheDigests() throws IOException {
    Replica replica = createVerifiedReplica();
    assertThat(runRound(replica, Digest.EMPTY).getCaughtUp()).isTrue();

    byte[] hash = new byte[32];
    hash[0] = 1;
    TransferRoundResponse mismatch = runRound(replica, Digest.fromHash(hash, 0));
    assertThat(mismatch.getCaughtUp()).isFalse();
    assertThat(mismatch.getFailure()).contains("digest differs");
    assertThat(mismatch.getFailureIsPermanent()).isTrue();
  }

  private static TransferRoundResponse runRound(Replica replica, Digest sourceDigest)
      throws IOException {
    GetChangesResponse.Builder changes = GetChangesResponse.newBuilder().setVersion(VERSION);
    changes.getRangeBuilder().setBaseVersion(VERSION).setDigest(sourceDigest.toBytes());
    ClusterSecret secret = ClusterSecret.generate();
    try (RpcServer source = RpcServer.start("127.0.0.1:0", secret);
        RpcClient client = new RpcClient(secret)) {
      source.register(PeerMethods.GET_CHANGES, _ -> changes.build());
      InboundMove move =
          new InboundMove(
              replica.getRecord(),
              new GroupClient(client, () -> List.of(source.getAddress())),
              TransferRoundRequest.getDefaultInstance());
      TransferRound round =
          new TransferRound(
              new NamespaceGroup("node", client),
              (_, _) -> {
                throw new AssertionError("no bulk copy is expected");
              },
              replica,
              move,
              false);
      round.run();
      return round.getResult();
    }
  }

  private Replica createVerifiedReplica() throws IOException {
    FakeResourceStore format = new FakeResourceStore();
    format.storeVersion(VERSION).close();
    CopyRecord record =
        CopyRecord.newBuilder()
            .setId(Copies.createId("0".repeat(32), 2))
            .setSpec(ResourceSpec.newBuilder().setKind(ResourceKind.VOLUME))
            .setState(CopyState.STAGING)
            .setVersion(VERSION)
            .setDigest(Digest.EMPTY.toBytes())
            .build();
    return TestReplicas.createReplicaSet(directory, format).advanceReplica(record, List.of());
  }
}
