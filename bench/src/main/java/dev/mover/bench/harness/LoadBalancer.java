package dev.mover.bench.harness;

import dev.mover.cli.api.ApiClient;
import dev.mover.runtime.tls.TlsTrust;
import java.net.URI;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Selects a gateway at random among those that passed the last health check. Thread-safe. */
public final class LoadBalancer {
  private final List<URI> gatewayUrls;
  private volatile List<Integer> readyIndexes;

  public LoadBalancer(List<URI> gatewayUrls) {
    this.gatewayUrls = List.copyOf(gatewayUrls);
    readyIndexes = IntStream.range(0, gatewayUrls.size()).boxed().toList();
  }

  /** Returns an index into the constructor's {@code gatewayUrls}. */
  public int selectIndex() {
    List<Integer> indexes = readyIndexes;
    return indexes.get(ThreadLocalRandom.current().nextInt(indexes.size()));
  }

  public boolean isReady(int index) {
    return readyIndexes.contains(index);
  }

  public URI selectUrl() {
    return gatewayUrls.get(selectIndex());
  }

  /** Probes {@code /readyz} of each gateway. If none is ready, the selection is unchanged. */
  public void checkHealth(TlsTrust trust) {
    List<Integer> indexes =
        IntStream.range(0, gatewayUrls.size())
            .filter(index -> ApiClient.isHealthy(gatewayUrls.get(index).resolve("/readyz"), trust))
            .boxed()
            .toList();
    if (!indexes.isEmpty()) {
      readyIndexes = indexes;
    }
  }
}
