package dev.mover.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import dev.mover.directory.DirectoryClient;
import dev.mover.directory.Topology;
import dev.mover.gateway.api.request.ApiRoute;
import dev.mover.gateway.api.request.TextResponse;
import dev.mover.gateway.auth.Scope;
import dev.mover.gateway.metrics.ClusterMetrics;
import dev.mover.gateway.metrics.GatewayMetrics;
import dev.mover.gateway.metrics.RelayedMetrics;
import dev.mover.gateway.metrics.Scraper;
import dev.mover.gateway.metrics.SharedScraper;
import dev.mover.rpc.client.RpcClient;
import java.io.IOException;
import java.util.List;

/** The Prometheus metrics and the OpenAPI description. */
record MonitoringRoutes(
    RpcClient client, DirectoryClient directory, Topology topology, GatewayMetrics metrics) {

  List<ApiRoute> getRoutes() {
    return List.of(
        createMetricsRoute("/metrics", this::scrapeGateway),
        createMetricsRoute(
            "/metrics/nodes",
            new SharedScraper(() -> RelayedMetrics.scrapeNodes(client, topology.getClusterView()))),
        ApiRoute.forGet("/openapi.yaml", _ -> readDescription()));
  }

  private static ApiRoute createMetricsRoute(String path, Scraper scraper) {
    return new ApiRoute(
        "GET",
        path,
        List.of(),
        Scope.METRICS,
        /* isPerResource= */ false,
        _ -> new TextResponse("text/plain; version=0.0.4; charset=utf-8", scraper.scrapeMetrics()));
  }

  private String scrapeGateway() throws IOException {
    return metrics.scrapeMetrics()
        + RelayedMetrics.scrapeLocalProcess()
        + ClusterMetrics.scrapeMetrics(directory);
  }

  private static TextResponse readDescription() throws IOException {
    return new TextResponse(
        "application/yaml",
        Resources.toString(Resources.getResource(MonitoringRoutes.class, "/openapi.yaml"), UTF_8));
  }
}
