package dev.mover.bench.resource;

import dev.mover.bench.client.GitCommand;
import dev.mover.bench.client.SmartHttpClient;
import dev.mover.bench.harness.LoadBalancer;
import dev.mover.cli.api.ApiClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.SSLContext;

/** The git clients of a cluster: one HTTP client per gateway, and stock git. */
public record GitAccess(
    List<SmartHttpClient> httpClients,
    LoadBalancer loadBalancer,
    GitCommand stockGit,
    RetryPolicy retryPolicy) {
  private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(30);

  public static GitAccess create(ApiClient api) throws IOException {
    SSLContext tlsContext = api.getTrust().getContext();
    return new GitAccess(
        api.getGatewayUrls().stream()
            .map(url -> new SmartHttpClient(url, api.getToken(), REQUEST_TIMEOUT, tlsContext))
            .toList(),
        new LoadBalancer(api.getGatewayUrls()),
        new GitCommand(api.getGatewayUrls().getFirst(), api.getToken(), api.getTrust()),
        new RetryPolicy(RETRY_TIMEOUT));
  }

  SmartHttpClient selectClient() {
    return httpClients.get(loadBalancer.selectIndex());
  }
}
