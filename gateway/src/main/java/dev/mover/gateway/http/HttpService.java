package dev.mover.gateway.http;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A set of routes with one error format. */
public interface HttpService {
  boolean matchesRequest(Exchange exchange);

  /** Returns the scheme that a 401 response asks for. */
  default String getAuthenticationScheme() {
    return "Basic";
  }

  /**
   * Starts to serve the request on a selector thread, so neither this method nor the completion of
   * its result may block. The result is the whole remaining response body, or empty to continue
   * with {@link #serveRequest}.
   */
  default CompletableFuture<Optional<ByteString>> serveAsync(Exchange exchange) throws IOException {
    return declineAsync();
  }

  /** Returns the result of {@link #serveAsync} for a request that needs a thread. */
  static CompletableFuture<Optional<ByteString>> declineAsync() {
    return CompletableFuture.completedFuture(Optional.empty());
  }

  /** Sends the complete response, or throws. Runs on a virtual thread. */
  void serveRequest(Exchange exchange) throws IOException;

  /** Sends {@code error} as text, which git displays. The status is already set. */
  default void sendError(Exchange exchange, HttpError error) throws IOException {
    exchange.sendText(error.getMessage());
  }
}
