package dev.mover.faults.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.common.base.Ascii;
import dev.mover.faults.fixture.GatewayClient;
import dev.mover.faults.fixture.GitClient;
import dev.mover.runtime.config.NodeRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Checks the metrics, the example alerts, request ids and the OpenAPI description on a server. */
class MonitoringAcceptanceTest extends ClusterTestBase {
  private static final Pattern METRIC_NAME = Pattern.compile("\\bmover_[a-z_]+");

  private JsonNode description;
  private String moveId;

  @BeforeAll
  void drainAndDivergeARepository() throws IOException {
    description =
        new YAMLMapper().readTree(gateway.sendRequest("GET", "/api/v1/openapi.yaml", "").body());
    createRepository("acme/web").pushCommit(100);
    // A drain would reclaim the old copy before the edit.
    moveId =
        cluster.runMover("move", "start", "acme/web", "--to", "ns-2", "--wait").get("id").asText();
    createRepository("acme/drained").pushCommit(100);
    cluster.runMover("drain", "start", "ns-1", "--wait");
    new GitClient(cluster.getReplicaPaths("repo", "acme/web", "ns-1").getFirst())
        .runGit("branch", "extra");
    gateway.postJson("/sweeps", Map.of());
  }

  @Test
  void metricsReportPushesMovesDrainsAndSweeps() {
    cloneRepository("acme/web").pushCommit(100);

    assertThat(scrapeMetrics(cluster.getGateway(1).createToken("metrics", "*")))
        .containsPattern(
            "mover_write_duration_seconds_count\\{kind=\"repository\",outcome=\"committed\\w*\"} 1\n")
        .contains(
            "mover_directory_up 1.0",
            "mover_moves_diverged 1.0",
            "mover_sweep_unexplained_paths 0.0",
            "mover_namespace_available{namespace=\"ns-2\"} 1.0",
            "mover_drain_moved_resources{namespace=\"ns-1\"} 1.0",
            "mover_drain_state{namespace=\"ns-1\",state=\"COMPLETED\"} 1.0");
  }

  @Test
  void everyRoleReportsItsResidentSetSize() {
    String metrics = scrapeMetrics(gateway);
    for (NodeRole role : NodeRole.values()) {
      assertThat(metrics)
          .containsPattern("mover_node_resident_bytes\\{.*role=\"" + role + "\"} [1-9]");
    }
  }

  @Test
  void deletingAndRestoringAreInTheAuditLog() {
    gateway.postJson("/repositories", Map.of("name", "acme/audited"));
    gateway.postJson("/repositories/delete", Map.of("name", "acme/audited"));
    gateway.postJson("/repositories/restore", Map.of("name", "acme/audited"));

    assertThat(gateway.getJson("/events").findValuesAsText("action"))
        .containsSubsequence("repository.restore", "repository.delete");
  }

  @Test
  void aListingOfAnUnknownNamespaceIsNotFound() {
    for (String collection : List.of("repositories", "volumes", "moves")) {
      assertThat(
              gateway
                  .sendRequest("GET", "/api/v1/" + collection + "?namespace=ns-9", "")
                  .statusCode())
          .isEqualTo(404);
    }
  }

  @Test
  void everyMetricInTheAlertsAndTheManualExists() throws IOException {
    for (String file :
        List.of(
            "../docs/alerts.yml", "../docs/monitoring.md", "../deploy/grafana-dashboard.json")) {
      assertThat(findMetricNames(Files.readString(Path.of(file))))
          .isNotEmpty()
          .isSubsetOf(findMetricNames(scrapeMetrics(gateway)));
    }
  }

  @Test
  void theRequestIdOfAResponseIsInTheGatewayLog() throws IOException {
    String requestId =
        gateway
            .tryPostJson("/namespaces/ns-2/open", Map.of())
            .headers()
            .firstValue("X-Request-Id")
            .orElseThrow();

    assertThat(Files.readString(directory.resolve("cluster/nodes/gateway-1/node.log")))
        .contains("request_id=" + requestId)
        .doesNotContain(gateway.token());
  }

  @Test
  void topListsTheBusiestAndTheLargestResource() {
    gateway.postJson("/repositories", Map.of("name", "top/large", "namespace", "ns-2"));
    gateway.postJson("/repositories", Map.of("name", "top/busy", "namespace", "ns-2"));
    cloneRepository("top/large").pushCommit(4 << 20);
    GitClient busy = cloneRepository("top/busy");
    for (int index = 0; index < 20; index++) {
      busy.pushCommit(100);
    }

    assertThat(gateway.getJson("/namespaces/ns-2/top").at("/items/0/name").asText())
        .isEqualTo("top/busy");
    assertThat(
            cluster
                .runMover("namespace", "top", "ns-2", "--by", "size", "--limit", "1")
                .findValuesAsText("name"))
        .containsExactly("top/large");
  }

  @Test
  void theDescriptionHasExactlyTheServersRoutesFieldsAndScopes() {
    List<String> described = new ArrayList<>();
    description
        .get("paths")
        .forEachEntry(
            (path, operations) ->
                operations.forEachEntry(
                    (method, operation) ->
                        described.add(
                            formatRoute(
                                Ascii.toUpperCase(method),
                                path,
                                operation.path("x-scope").asText("admin"),
                                listFields(operation)))));

    assertThat(gateway.getJson("/routes").get("items"))
        .map(
            route ->
                formatRoute(
                    route.get("method").asText(),
                    route.get("path").asText(),
                    route.get("scope").asText(),
                    route.get("fields").valueStream().map(JsonNode::asText)))
        .containsExactlyInAnyOrderElementsOf(described);
  }

  @Test
  void responsesMatchTheirSchemas() {
    checkPost("/volumes", Map.of("name", "acme/volume", "sizeBytes", 4096));
    checkPost("/volumes/attach", Map.of("name", "acme/volume"));
    checkPost(
        "/resources/bulk-create",
        Map.of(
            "items",
            List.of(
                Map.of("kind", "repository", "name", "acme/web"),
                Map.of("kind", "repository", "name", "acme/new"))));
    checkPost("/tokens", Map.of("scope", "read", "resource", "*"));
    checkPost("/namespaces/{namespace}/open", Map.of());
    checkPost("/namespaces/{namespace}/label", Map.of("labels", List.of("region=eu")));
    checkPost("/placement-rules", Map.of("prefix", "acme/volume", "labels", List.of("region=eu")));
    checkPost("/drains/plan", Map.of("namespace", "ns-2"));
    checkPost("/rebalances", Map.of("namespace", "ns-2", "to", List.of("ns-1"), "dryRun", true));
    checkPost("/volumes/rename", Map.of("name", "acme/volume", "newName", "acme/volume"));
    checkPost("/volumes/copy", Map.of("name", "acme/volume", "newName", "acme/copy"));
    String copyId = gateway.getJson("/volumes/show?name=acme/copy").get("id").asText();
    checkPost("/repositories/gc", Map.of("name", "acme/new", "pruneMillis", 0));
    gateway.postJson("/repositories/delete", Map.of("name", "acme/new"));
    checkPost("/repositories/purge", Map.of("name", "acme/new"));
    String repositoryId = gateway.getJson("/repositories/show?name=acme/web").get("id").asText();
    Map<String, String> queries =
        Map.of(
            "/repositories/gc",
            "?version=1&remainingCopies=true&id=" + repositoryId,
            "/repositories/show",
            "?name=acme/web",
            "/repositories/policy",
            "?name=acme/web",
            "/repositories/reflog",
            "?name=acme/web",
            "/repositories/deletion",
            "?id=unknown",
            "/volumes/show",
            "?name=acme/volume");
    description
        .get("paths")
        .forEachEntry(
            (path, operations) -> {
              JsonNode schema = getResponseSchema(operations.path("get"));
              if (!schema.isMissingNode()) {
                assertMatches(
                    gateway.getJson(
                        expandPath(path.replace("/copy-jobs/{id}", "/copy-jobs/" + copyId))
                            + queries.getOrDefault(path, "")),
                    schema,
                    path);
              }
            });
    checkPost("/placement-rules/delete", Map.of("prefix", "acme/volume"));
  }

  private void checkPost(String path, Map<String, ?> fields) {
    assertMatches(
        gateway.postJson(expandPath(path), fields),
        getResponseSchema(description.get("paths").get(path).get("post")),
        path);
  }

  /** Also fails on a property that the schema does not list. */
  private void assertMatches(JsonNode value, JsonNode schema, String location) {
    if (schema.has("$ref")) {
      assertMatches(value, description.at(schema.get("$ref").asText().substring(1)), location);
      return;
    }
    if (schema.has("oneOf")) {
      assertMatches(value, schema.get("oneOf").get(value.isNull() ? 1 : 0), location);
      return;
    }
    String type =
        value.isIntegralNumber() ? "integer" : Ascii.toLowerCase(value.getNodeType().name());
    assertThat(type).as(location).isEqualTo(schema.path("type").asText());
    if (schema.has("enum")) {
      assertThat(schema.get("enum")).as(location).contains(value);
    }
    schema
        .path("required")
        .forEach(
            name -> assertThat(value.has(name.asText())).as("%s has %s", location, name).isTrue());
    value.forEachEntry(
        (name, property) ->
            assertMatches(
                property,
                schema.has("additionalProperties")
                    ? schema.get("additionalProperties")
                    : schema.path("properties").path(name),
                location + "." + name));
    if (value.isArray()) {
      value.forEach(item -> assertMatches(item, schema.get("items"), location + "[]"));
    }
  }

  private String expandPath(String path) {
    return path.replace("{id}", moveId).replace("{namespace}", "ns-1");
  }

  private static JsonNode getResponseSchema(JsonNode operation) {
    return operation.at("/responses/200/content/application~1json/schema");
  }

  private static Stream<String> listFields(JsonNode operation) {
    return Stream.concat(
        operation
            .path("parameters")
            .valueStream()
            .filter(parameter -> parameter.get("in").asText().equals("query"))
            .map(parameter -> parameter.get("name").asText()),
        operation
            .at("/requestBody/content/application~1json/schema/properties")
            .propertyStream()
            .map(Map.Entry::getKey));
  }

  private static String formatRoute(
      String method, String path, String scope, Stream<String> fields) {
    return String.join(" ", method, path, scope, fields.sorted().toList().toString());
  }

  private static String scrapeMetrics(GatewayClient client) {
    return client.sendRequest("GET", "/api/v1/metrics", "").body()
        + client.sendRequest("GET", "/api/v1/metrics/nodes", "").body();
  }

  private static Set<String> findMetricNames(String text) {
    return METRIC_NAME.matcher(text).results().map(MatchResult::group).collect(Collectors.toSet());
  }
}
