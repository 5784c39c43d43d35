package dev.mover.gateway.api.cluster;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.mover.directory.DirectoryClient;
import dev.mover.gateway.api.request.ApiRequest;
import dev.mover.gateway.api.request.Parameters;
import dev.mover.gateway.auth.Claims;
import dev.mover.gateway.auth.Scope;
import dev.mover.protocol.NamespaceStatus;
import dev.mover.protocol.NodeAddress;
import dev.mover.rpc.ClusterSecret;
import dev.mover.rpc.client.GroupClient;
import dev.mover.rpc.client.RpcClient;
import dev.mover.rpc.service.NamespaceLocator;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

final class NamespaceRemovalGuardTest {
  @Test
  void removalIsRefusedWhileOneReadyMemberIsNotUpgraded() throws IOException {
    NamespaceStatus.Builder status = NamespaceStatus.newBuilder();
    status.getRecordBuilder().setName("ns-1").setIncarnationId("incarnation");
    status.addReportsBuilder().setReady(true).setIncarnationId("incarnation");
    status.addReportsBuilder().setReady(true);
    ApiRequest request =
        new ApiRequest(
            Claims.create(Scope.ADMIN, Claims.ALL_RESOURCES, Claims.NO_EXPIRY),
            "ns-1",
            new Parameters(new ObjectMapper().createObjectNode(), false, List.of()),
            "host",
            MemoryBudget.PROCESS.getAccount(MemoryPool.RESPONSES));
    try (RpcClient client = new RpcClient(ClusterSecret.generate())) {
      DirectoryClient directory = new DirectoryClient(client, List.of("unused.invalid:1"));
      NamespaceRemoval removal =
          new NamespaceRemoval(directory, new UnusedLocator(), request, status.build());

      assertThatThrownBy(removal::removeNamespace).hasMessageContaining("upgrade its nodes first");
    }
  }

  private static final class UnusedLocator implements NamespaceLocator {
    @Override
    public List<NodeAddress> getMembers(String namespace) {
      throw new UnsupportedOperationException();
    }

    @Override
    public GroupClient getClient(String namespace) {
      throw new UnsupportedOperationException();
    }
  }
}
