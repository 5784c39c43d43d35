package dev.mover.cli;

import static dev.mover.cli.ImportTestBase.runScript;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.mover.cli.cluster.LocalCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Stock git against a cluster with a pre-receive webhook. */
class PreReceiveClusterTest {
  @TempDir Path directory;

  private final List<JsonNode> requests = new CopyOnWriteArrayList<>();
  private CommandRunner runner;

  @Test
  void pushFollowsAMoveThatEndsWhileTheWebhookDecides() throws Exception {
    runner = new CommandRunner(directory.resolve("cluster"));
    HttpServer server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0),
            0,
            "/",
            this::answerRequest);
    server.start();
    try {
      runner.runJson(
          "cluster up --namespaces 2 --gateways 1 --replicas 1 --set gateway.preReceiveTimeout=2m --set gateway.preReceiveUrl=http://127.0.0.1:"
              + server.getAddress().getPort());
      runner.runJson("repo create web --namespace ns-1");
      String token =
          runner
              .runJson("token create --scope write --resource web --subject ada")
              .get("token")
              .asText();
      String url =
          runner
                  .runJson("cluster status")
                  .at("/gatewayUrls/0")
                  .asText()
                  .replace("://", "://x:" + token + "@")
              + "/web.git";
      runScript(directory, "git init -q -b main work; git -C work commit --allow-empty -m first");

      assertThat(runScript(directory, "! git -C work push " + url + " main"))
          .contains(
              "[remote rejected] main -> main (the pre-receive webhook refused the push: needs a review)");
      runScript(directory, "git -C work push -o reviewed " + url + " main");

      assertThat(requests)
          .hasSize(2)
          .allMatch(request -> request.path("subject").asText().equals("ada"));
      assertThat(runner.runJson("repo show web").path("namespace").asText()).isEqualTo("ns-2");
      assertThat(runner.runJson("repo reflog web").findValuesAsText("newId"))
          .containsExactly(requests.getLast().at("/updates/0/newId").asText());
    } finally {
      server.stop(0);
      LocalCluster.open(runner.clusterDirectory()).kill();
    }
  }

  /** Accepts a push with an option, after moving its repository. */
  private void answerRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      requests.add(new ObjectMapper().readTree(exchange.getRequestBody()));
      boolean isReviewed = requests.getLast().at("/pushOptions/0").asText().equals("reviewed");
      if (isReviewed) {
        runner.runJson("move start web --to ns-2 --wait");
      }
      exchange.sendResponseHeaders(isReviewed ? 200 : 403, 0);
      exchange.getResponseBody().write("needs a review".getBytes(UTF_8));
    }
  }
}
