package dev.mover.gateway.http;

import java.io.IOException;
import java.util.function.BooleanSupplier;

/** The liveness and readiness probes. They need no token. */
public final class HealthService implements HttpService {
  private final BooleanSupplier isReady;

  public HealthService(BooleanSupplier isReady) {
    this.isReady = isReady;
  }

  @Override
  public boolean matchesRequest(Exchange exchange) {
    return exchange.getPath().equals("/healthz") || exchange.getPath().equals("/readyz");
  }

  @Override
  public void serveRequest(Exchange exchange) throws IOException {
    if (exchange.getPath().equals("/readyz") && !isReady.getAsBoolean()) {
      throw HttpError.unavailable(
          "the gateway is stopping, is warming up or has not reached the directory yet");
    }
    exchange.sendText("ok");
  }
}
