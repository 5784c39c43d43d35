package dev.mover.gateway.http;

import com.google.common.util.concurrent.RateLimiter;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.eclipse.jetty.http.HttpField;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.PreEncodedHttpField;
import org.eclipse.jetty.io.EofException;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes each request to the first service that matches, and turns exceptions into responses. Runs
 * on a selector thread, and starts a virtual thread for whatever may block.
 */
final class ServiceDispatcher extends Handler.Abstract {
  private static final Logger LOGGER = LoggerFactory.getLogger(ServiceDispatcher.class);
  private static final HttpField NO_STORE =
      new PreEncodedHttpField(HttpHeader.CACHE_CONTROL, "no-store");
  private static final HttpField NO_SNIFF =
      new PreEncodedHttpField("X-Content-Type-Options", "nosniff");

  private static final RateLimiter UNAVAILABLE_LOG_RATE = RateLimiter.create(20);

  private final List<HttpService> services;

  ServiceDispatcher(List<HttpService> services) {
    super(InvocationType.NON_BLOCKING);
    this.services = List.copyOf(services);
  }

  @Override
  public boolean handle(Request request, Response response, Callback callback) {
    Exchange exchange = new Exchange(request, response);
    ChargedEndPoint.beginRequest(request, exchange);
    for (HttpService service : services) {
      if (service.matchesRequest(exchange)) {
        // The idle timeout applies to blocked reads and writes, not to a request that is held.
        request.addIdleTimeoutListener(timeout -> false);
        response.getHeaders().add(NO_STORE).add(NO_SNIFF);
        Request.addCompletionListener(request, _ -> exchange.logIfSlow());
        exchange.getTrace().runInScope(() -> startService(service, exchange, response, callback));
        return true;
      }
    }
    return false;
  }

  private static void startService(
      HttpService service, Exchange exchange, Response response, Callback callback) {
    CompletableFuture<Optional<ByteString>> result;
    try {
      result = service.serveAsync(exchange);
    } catch (IOException | RuntimeException e) {
      result = CompletableFuture.failedFuture(e);
    }
    var _ =
        result.whenComplete(
            (body, failure) -> {
              if (failure == null && body.isPresent()) {
                exchange.assignIdIfSlow();
                response.write(true, body.get().asReadOnlyByteBuffer(), callback);
              } else {
                Thread.startVirtualThread(
                    () ->
                        exchange
                            .getTrace()
                            .runInScope(
                                () ->
                                    finishService(service, exchange, response, callback, failure)));
              }
            });
  }

  private static void finishService(
      HttpService service,
      Exchange exchange,
      Response response,
      Callback callback,
      @Nullable Throwable asyncFailure) {
    Throwable failure = asyncFailure != null ? asyncFailure : runService(service, exchange);
    try {
      if (failure != null) {
        sendFailure(service, exchange, response, failure);
      }
      callback.succeeded();
    } catch (IOException | RuntimeException e) {
      // Aborts the connection, so that a truncated response cannot look complete.
      callback.failed(e);
    }
  }

  /** Returns the failure, if any. */
  private static @Nullable Exception runService(HttpService service, Exchange exchange) {
    try {
      service.serveRequest(exchange);
      return null;
    } catch (IOException | RuntimeException e) {
      return e;
    }
  }

  private static void sendFailure(
      HttpService service, Exchange exchange, Response response, Throwable failure)
      throws IOException {
    if (response.isCommitted()) {
      LOGGER.info("{} was aborted: {}", exchange.describeForLog(), failure.toString());
      throw new EofException(failure);
    }
    HttpError error = HttpError.from(failure);
    if (error.getCode() == HttpError.Code.INTERNAL) {
      LOGGER.error("{} failed", exchange.describeForLog(), failure);
    } else if (error.getCode() == HttpError.Code.UNAUTHENTICATED) {
      response
          .getHeaders()
          .put(HttpHeader.WWW_AUTHENTICATE, service.getAuthenticationScheme() + " realm=\"mover\"");
    } else if (error.getCode() == HttpError.Code.UNAVAILABLE) {
      response.getHeaders().put(HttpHeader.RETRY_AFTER, "1");
      if (UNAVAILABLE_LOG_RATE.tryAcquire()) {
        LOGGER.warn("{} failed: {}", exchange.describeForLog(), error.getMessage());
      }
    }
    // An unread body ends the connection. A client that is not told so would reuse it.
    if (!response.getRequest().consumeAvailable()) {
      response.getHeaders().put(HttpHeader.CONNECTION, "close");
    }
    response.setStatus(error.getCode().status);
    service.sendError(exchange, error);
  }
}
