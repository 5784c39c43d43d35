package dev.mover.faults.load;

import dev.mover.bench.client.GitCommand;
import dev.mover.bench.client.SmartHttpClient;
import dev.mover.cli.api.ApiClient;
import dev.mover.runtime.tls.TlsTrust;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;

/** The clients of one gateway. None of them retries a request. */
record Gateway(String id, ApiClient api, SmartHttpClient git, GitCommand stockGit) {
  /** Longer than any fault, so that no request stays in a gateway after its client has given up. */
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  static Gateway connect(String id, URI url, String token, TlsTrust trust) throws IOException {
    return new Gateway(
        id,
        new ApiClient(List.of(url), token, trust),
        new SmartHttpClient(url, token, TIMEOUT, trust.getContext()),
        new GitCommand(url, token, trust));
  }
}
