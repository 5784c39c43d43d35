package dev.mover.faults.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.Empty;
import dev.mover.faults.fixture.GatewayClient;
import dev.mover.faults.fixture.GitClient;
import dev.mover.faults.fixture.Polling;
import dev.mover.faults.fixture.QemuIo;
import dev.mover.gateway.auth.Tokens;
import dev.mover.rpc.ClusterSecret;
import dev.mover.rpc.client.RpcClient;
import dev.mover.rpc.service.GroupMethods;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * Every API route, git route, NBD export and internal port, with each kind of unacceptable
 * credential.
 */
class AuthorizationAcceptanceTest extends ClusterTestBase {
  private static final String REPOSITORY = "acme/web";
  private static final String VOLUME = "acme/workspace";
  private static final List<String> SCOPES = List.of("metrics", "read", "write", "admin");

  private record Endpoint(
      String method, String path, String body, String scope, boolean isPerResource) {
    void assertStatus(GatewayClient client, int expectedStatus) {
      assertThat(client.sendRequest(method, path, body).statusCode())
          .as("%s %s", method, path)
          .isEqualTo(expectedStatus);
    }
  }

  private final List<Endpoint> endpoints = new ArrayList<>();

  /** Takes the API routes from the server, so that a new route is tested too. */
  @BeforeAll
  void collectEndpoints() {
    createRepository(REPOSITORY).pushCommit(100);
    createVolume(VOLUME);
    for (JsonNode route : gateway.getJson("/routes").get("items")) {
      String path = "/api/v1" + route.get("path").asText().replaceAll("\\{\\w+}", "ns-1");
      String name = path.contains("/volumes") ? VOLUME : REPOSITORY;
      boolean hasNameQuery =
          route.get("method").asText().equals("GET") && route.get("perResource").asBoolean();
      String branchField =
          path.endsWith("/set-head") ? ", \"branch\": \"other\", \"force\": true" : "";
      endpoints.add(
          new Endpoint(
              route.get("method").asText(),
              hasNameQuery ? path + "?name=" + name : path,
              "{\"name\": \"" + name + "\"" + branchField + "}",
              route.get("scope").asText(),
              route.get("perResource").asBoolean()));
    }
    Map.of("git-upload-pack", "read", "git-receive-pack", "write")
        .forEach(
            (service, scope) -> {
              String prefix = "/" + REPOSITORY + ".git/";
              endpoints.add(
                  new Endpoint("GET", prefix + "info/refs?service=" + service, "", scope, true));
              endpoints.add(new Endpoint("POST", prefix + service, "0000", scope, true));
            });
  }

  @Test
  void onlyTheDocumentedApiRoutesAcceptLessThanAnAdminTokenForAllResources() {
    assertThat(endpoints)
        .filteredOn(
            endpoint ->
                endpoint.path().startsWith("/api/")
                    && (endpoint.isPerResource() || !endpoint.scope().equals("admin")))
        .extracting(endpoint -> endpoint.scope() + " " + endpoint.path())
        .containsExactlyInAnyOrder(
            "metrics /api/v1/metrics",
            "metrics /api/v1/metrics/nodes",
            "read /api/v1/repositories/changes",
            "read /api/v1/repositories/policy?name=acme/web",
            "read /api/v1/repositories/reflog?name=acme/web",
            "admin /api/v1/repositories/policy",
            "read /api/v1/volumes/attach-read-only",
            "write /api/v1/volumes/attach",
            "write /api/v1/volumes/attach-for-import",
            "write /api/v1/repositories/set-head",
            "admin /api/v1/volumes/close",
            "admin /api/v1/volumes/reopen",
            "admin /api/v1/repositories/delete",
            "admin /api/v1/repositories/restore");
  }

  @Test
  void aRefusalBeforeTheRequestBodyAnnouncesTheEndOfTheConnection() throws IOException {
    URI url = URI.create(gateway.url());
    try (Socket socket = new Socket(url.getHost(), url.getPort())) {
      socket
          .getOutputStream()
          .write(
              "POST /api/v1/sweeps HTTP/1.1\r\nHost: localhost\r\nContent-Length: 2\r\n\r\n"
                  .getBytes(StandardCharsets.UTF_8));
      BufferedReader response =
          new BufferedReader(
              new InputStreamReader(socket.getInputStream(), StandardCharsets.UTF_8));

      assertThat(response.lines().takeWhile(line -> !line.isEmpty()))
          .contains("HTTP/1.1 401 Unauthorized", "Connection: close");
    }
  }

  @Test
  void aMissingOrInvalidCredentialIsRefused() {
    String nbdUri = gateway.attachVolume(VOLUME).nbdUri();
    int exportIndex = nbdUri.lastIndexOf('/') + 1;

    assertEveryEndpointRefuses(gateway.withToken(null));
    assertEveryEndpointRefuses(gateway.withToken(nbdUri.substring(exportIndex)));
    assertEveryEndpointRefuses(
        gateway.withToken(new Tokens(ClusterSecret.generate()).issueAdmin()));
    for (String exportName : List.of("", VOLUME, gateway.token())) {
      new QemuIo(nbdUri.substring(0, exportIndex) + exportName)
          .tryCommands("read 0 4k")
          .assertFailure();
    }
  }

  /** Gateways have no internal port. The other roles accept only the cluster secret. */
  @Test
  void everyInternalPortRefusesAnotherClusterSecret() {
    try (RpcClient client = new RpcClient(ClusterSecret.generate())) {
      assertThat(cluster.listNodes())
          .filteredOn(node -> !node.get("role").asText().equals("gateway"))
          .extracting(node -> node.get("address").asText())
          .isNotEmpty()
          .allSatisfy(
              address ->
                  assertThatThrownBy(
                          () ->
                              client.call(
                                  address,
                                  GroupMethods.GET_STATUS,
                                  Empty.getDefaultInstance(),
                                  Duration.ofMinutes(1)))
                      .hasMessageContaining("different cluster secret"));
    }
  }

  @Test
  void aNarrowerScopeIsRefused() {
    for (String scope : List.of("metrics", "read", "write")) {
      GatewayClient client = gateway.createToken(scope, "*");
      endpoints.stream()
          .filter(endpoint -> SCOPES.indexOf(endpoint.scope()) > SCOPES.indexOf(scope))
          .forEach(endpoint -> endpoint.assertStatus(client, 403));
    }
    JsonNode export =
        gateway
            .createToken("read", VOLUME)
            .postJson("/volumes/attach-read-only", Map.of("name", VOLUME));
    new QemuIo(export.get("nbdUri").asText()).tryCommands("write 0 4k").assertFailure();
  }

  @Test
  void aTokenForAnotherResourceIsRefused() {
    createRepository("acme/other");
    GatewayClient client = gateway.createToken("admin", "acme/other");

    endpoints.forEach(
        endpoint -> endpoint.assertStatus(client, endpoint.isPerResource() ? 404 : 403));
  }

  @Test
  void anExpiredTokenAndItsAttachmentAreRefused() {
    JsonNode token =
        gateway.postJson("/tokens", Map.of("scope", "admin", "resource", "*", "ttlMillis", 8000));
    GatewayClient client = gateway.withToken(token.get("token").asText());
    QemuIo volume = client.attachVolume(VOLUME);

    Polling.waitUntil(
        "the token has expired",
        () -> System.currentTimeMillis() > token.get("expiresAtMillis").asLong());

    assertEveryEndpointRefuses(client);
    volume.tryCommands("read 0 4k").assertFailure();
  }

  @Test
  void aTokenExpiresNoLaterThanItsIssuer() {
    JsonNode issuer =
        gateway.postJson(
            "/tokens", Map.of("scope", "admin", "resource", "*", "ttlMillis", 3_600_000));

    JsonNode issued =
        gateway
            .withToken(issuer.get("token").asText())
            .postJson("/tokens", Map.of("scope", "admin", "resource", "*"));

    assertThat(issued.get("expiresAtMillis").asLong())
        .isEqualTo(issuer.get("expiresAtMillis").asLong());
  }

  @Test
  void aRevokedTokenAndItsAttachmentAreRefusedByEveryGateway() {
    GatewayClient client = gateway.createToken("admin", "*");
    QemuIo volume = client.attachVolume(VOLUME);
    volume.runCommands("write 0 4k");

    gateway.postJson("/tokens/revoke", Map.of("token", client.token()));

    assertEveryEndpointRefuses(client);
    volume.tryCommands("read 0 4k").assertFailure();
    GatewayClient otherGateway = cluster.getGateway(1).withToken(client.token());
    Polling.waitUntil(
        "the second gateway has the revocation",
        () -> otherGateway.sendRequest("GET", "/api/v1/nodes", "").statusCode() == 401);
  }

  @Test
  void revocationCoversTheLongestChainOfIssuedTokensAndItsAttachment() {
    GatewayClient issuer = gateway.createToken("admin", "*");
    GatewayClient descendant = issuer;
    // The token of `gateway` already has one issuer.
    for (int issuerCount = 3; issuerCount <= 8; issuerCount++) {
      descendant = descendant.createToken("admin", "*");
    }
    assertThat(
            descendant
                .sendRequest("POST", "/api/v1/tokens", "{\"scope\": \"read\", \"resource\": \"*\"}")
                .body())
        .contains("at most 8 issuers");
    QemuIo volume = descendant.attachVolume(VOLUME);
    volume.runCommands("write 0 4k");

    gateway.postJson("/tokens/revoke", Map.of("token", issuer.token()));

    assertEveryEndpointRefuses(descendant);
    volume.tryCommands("read 0 4k").assertFailure();
  }

  @Test
  void aTokenGivesNoAccessToTheNextOwnerOfItsName() {
    String name = "acme/reused";
    createRepository(name);
    GitClient previousOwner =
        GitClient.initRepository(
            directory, gateway.createToken("write", name).getRepositoryUrl(name));
    previousOwner.pushCommit(100);

    cluster.runMover("repo", "delete", name);
    cluster.runMover("sweep", "run");
    String commitId = createRepository(name).pushCommit(100);

    assertThat(previousOwner.tryGit("fetch").assertFailure()).contains("not found");
    assertThat(previousOwner.tryGit("push", "--force", "origin", "main").assertFailure())
        .contains("not found");
    assertThat(cloneRepository(name).getHead()).isEqualTo(commitId);
  }

  private void assertEveryEndpointRefuses(GatewayClient client) {
    endpoints.forEach(endpoint -> endpoint.assertStatus(client, 401));
  }
}
