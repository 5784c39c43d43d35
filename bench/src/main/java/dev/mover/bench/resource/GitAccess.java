package dev.mover.bench.resource;

import com.google.protobuf.ByteString;
import dev.mover.bench.client.GitCommand;
import dev.mover.bench.client.SmartHttpClient;
import dev.mover.bench.harness.LoadBalancer;
import dev.mover.cli.api.ApiClient;
import dev.mover.runtime.tls.TlsTrust;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import javax.net.ssl.SSLContext;
import org.eclipse.jgit.lib.ObjectId;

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

  /** Returns the refs whose names match {@code filter}, with retries. */
  Map<String, ObjectId> listRefs(String repository, Predicate<String> filter) throws IOException {
    return retryPolicy.callWithRetries(
        () -> selectClient().listRefs(repository, SmartHttpClient.Service.UPLOAD_PACK, filter));
  }

  /** Calls {@link SmartHttpClient#fetchPack} with retries. */
  ByteString fetchPack(String repository, Collection<ObjectId> wantIds, ObjectId haveId)
      throws IOException {
    return retryPolicy.callWithRetries(() -> selectClient().fetchPack(repository, wantIds, haveId));
  }

  /** Calls {@link SmartHttpClient#fetchShallowPack} with retries. */
  ByteString fetchShallowPack(String repository, ObjectId wantId) throws IOException {
    return retryPolicy.callWithRetries(() -> selectClient().fetchShallowPack(repository, wantId));
  }

  /** Also closes the idle connections to an unready gateway, which its restart would invalidate. */
  void checkGatewayHealth(TlsTrust trust) {
    loadBalancer.checkHealth(trust);
    for (int index = 0; index < httpClients.size(); index++) {
      if (!loadBalancer.isReady(index)) {
        httpClients.get(index).closeIdleConnections();
      }
    }
  }

  SmartHttpClient selectClient() {
    return httpClients.get(loadBalancer.selectIndex());
  }
}
