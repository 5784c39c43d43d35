package dev.mover.gateway;

import static dev.mover.gateway.FakeCluster.NAME;
import static dev.mover.gateway.FakeCluster.RESOURCE_ID;
import static dev.mover.gateway.ScriptedNamespace.replyWith;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.MoreCollectors;
import dev.mover.directory.DirectoryClient;
import dev.mover.gateway.api.request.ApiRequest;
import dev.mover.gateway.api.request.ApiRoute;
import dev.mover.gateway.api.request.Parameters;
import dev.mover.gateway.api.resource.NbdEndpoint;
import dev.mover.gateway.api.resource.ResourceWriteRoutes;
import dev.mover.gateway.auth.Authorizer;
import dev.mover.gateway.auth.Claims;
import dev.mover.gateway.auth.Scope;
import dev.mover.protocol.AccessResponse.Status;
import dev.mover.protocol.ResourceKind;
import dev.mover.protocol.Route;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The gateway's cache holds the former, purged owner of a name. */
class ReusedNameTest extends GitServiceFixture {
  private static final String NEW_ID = "b".repeat(32);

  @ParameterizedTest
  @CsvSource({
    "/volumes/attach,VOLUME",
    "/volumes/attach,REPOSITORY",
    "/volumes/attach-read-only,VOLUME"
  })
  void attachExportsTheCurrentOwner(String path, ResourceKind formerKind) throws IOException {
    cluster.addResource(RESOURCE_ID, NAME, formerKind);
    reassignName(ResourceKind.VOLUME);

    assertThat(attachVolume(path)).isEqualTo(NEW_ID);
  }

  @Test
  void readOnlyAttachWithoutTheDirectoryNeedsAVolumeThatServes() throws IOException {
    cluster.addResource(RESOURCE_ID, NAME, ResourceKind.VOLUME);
    cluster.reachesDirectory = false;
    assertThat(attachVolume("/volumes/attach-read-only")).isEqualTo(RESOURCE_ID);

    reassignName(ResourceKind.VOLUME);

    assertThatThrownBy(() -> attachVolume("/volumes/attach-read-only"))
        .hasMessageContaining("please retry");
  }

  @ParameterizedTest
  @CsvSource({"200,true", "200,false", "200000,true", "200000,false"})
  void pushAfterAnotherGatewaysAdvertisementIsRetryable(int sizeBytes, boolean reachesDirectory)
      throws Exception {
    reassignName(ResourceKind.REPOSITORY);
    cluster.reachesDirectory = reachesDirectory;

    assertThat(sendRequest(createPush(createPushBody(sizeBytes))).body())
        .contains("ng refs/heads/main", "please retry");
  }

  /** Returns the id of the exported volume. */
  private String attachVolume(String path) throws IOException {
    ApiRoute route =
        new ResourceWriteRoutes(
                new DirectoryClient(cluster.getClient("ns-1").getRpcClient(), List.of()),
                cluster,
                null,
                new Authorizer(cluster),
                AUTHORS,
                cluster.createRouter(Duration.ofSeconds(60)),
                tokens,
                new NbdEndpoint(new InetSocketAddress(1), false))
            .getRoutes().stream()
                .filter(candidate -> candidate.path().equals(path))
                .collect(MoreCollectors.onlyElement());
    ObjectMapper json = new ObjectMapper();
    Parameters parameters =
        new Parameters(json.createObjectNode().put("name", NAME), false, route.fieldNames());
    Claims admin = Claims.create(Scope.ADMIN, Claims.ALL_RESOURCES, Claims.NO_EXPIRY);

    Object export =
        route
            .handler()
            .handleRequest(
                new ApiRequest(
                    admin,
                    "",
                    parameters,
                    "host",
                    MemoryBudget.PROCESS.getAccount(MemoryPool.RESPONSES)));

    String exportName = json.valueToTree(export).get("exportName").asText();
    return tokens.decodeExportName(exportName).orElseThrow().resourceId();
  }

  @Test
  void advertisementComesFromTheCurrentOwner() throws Exception {
    reassignName(ResourceKind.REPOSITORY);

    assertThat(sendRequest(createRequest(NAME + ADVERTISEMENT)).statusCode()).isEqualTo(200);
  }

  @Test
  void fetchAfterAnotherGatewaysAdvertisementIsRetryable() throws Exception {
    reassignName(ResourceKind.REPOSITORY);
    HttpRequest.Builder listing =
        createRequest(NAME + "/git-upload-pack")
            .header("Content-Type", "application/x-git-upload-pack-request")
            .POST(BodyPublishers.ofString("0014command=ls-refs\n0000"));

    assertThat(sendRequest(listing).statusCode()).isEqualTo(503);
    assertThat(sendRequest(listing).statusCode()).isEqualTo(200);
  }

  private void reassignName(ResourceKind kind) {
    cluster.source.setReplies(replyWith(Status.CLOSED, 1));
    cluster.refreshAction =
        () -> {
          cluster.resourcesById.remove(RESOURCE_ID);
          cluster.addResource(NEW_ID, NAME, kind);
          cluster.advanceRoute(NEW_ID, Route.newBuilder().setNamespace("ns-2").setEpoch(1).build());
        };
  }
}
