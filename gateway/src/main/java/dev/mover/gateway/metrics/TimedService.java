package dev.mover.gateway.metrics;

import com.google.protobuf.ByteString;
import dev.mover.gateway.http.Exchange;
import dev.mover.gateway.http.HttpError;
import dev.mover.gateway.http.HttpService;
import io.micrometer.core.instrument.Timer;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.eclipse.jetty.io.EofException;
import org.jspecify.annotations.Nullable;

/** Records the duration and outcome of each request to {@code service}. */
record TimedService(HttpService service, Timer successes, Timer clientErrors, Timer serverErrors)
    implements HttpService {
  @Override
  public boolean matchesRequest(Exchange exchange) {
    return service.matchesRequest(exchange);
  }

  @Override
  public String getAuthenticationScheme() {
    return service.getAuthenticationScheme();
  }

  @Override
  public CompletableFuture<Optional<ByteString>> serveAsync(Exchange exchange) throws IOException {
    try {
      return service
          .serveAsync(exchange)
          .whenComplete(
              (body, failure) -> {
                if (failure != null || body.isPresent()) {
                  recordDuration(exchange, failure);
                }
              });
    } catch (IOException | RuntimeException e) {
      recordDuration(exchange, e);
      throw e;
    }
  }

  @Override
  public void serveRequest(Exchange exchange) throws IOException {
    try {
      service.serveRequest(exchange);
      recordDuration(exchange, null);
    } catch (IOException | RuntimeException e) {
      recordDuration(exchange, e);
      throw e;
    }
  }

  @Override
  public void sendError(Exchange exchange, HttpError error) throws IOException {
    service.sendError(exchange, error);
  }

  private void recordDuration(Exchange exchange, @Nullable Throwable failure) {
    Timer timer = successes;
    if (failure != null) {
      timer =
          failure instanceof EofException || !HttpError.from(failure).isServerError()
              ? clientErrors
              : serverErrors;
    }
    timer.record(exchange.getElapsedNanos(), TimeUnit.NANOSECONDS);
  }
}
