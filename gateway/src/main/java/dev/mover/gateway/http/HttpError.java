package dev.mover.gateway.http;

import dev.mover.rpc.RpcException;
import dev.mover.runtime.memory.MemoryUnavailableException;
import dev.mover.storage.spi.AccessException;
import dev.mover.storage.spi.InvalidRequestException;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.CompletionException;

/** A request that ends with an error status. The message is for the user. */
public final class HttpError extends IOException {
  private static final long serialVersionUID = 1;

  /** The constant names are the API's error codes. */
  public enum Code {
    INVALID_ARGUMENT(400),
    UNAUTHENTICATED(401),
    PERMISSION_DENIED(403),
    NOT_FOUND(404),
    METHOD_NOT_ALLOWED(405),
    REFUSED(409),
    TOO_LARGE(413),
    UNSUPPORTED_MEDIA_TYPE(415),
    INTERNAL(500),
    UNAVAILABLE(503);

    final int status;

    Code(int status) {
      this.status = status;
    }
  }

  private final Code code;

  public HttpError(Code code, String message) {
    super(message);
    this.code = code;
  }

  public static HttpError invalidArgument(String message) {
    return new HttpError(Code.INVALID_ARGUMENT, message);
  }

  public static HttpError notFound(String message) {
    return new HttpError(Code.NOT_FOUND, message);
  }

  public static HttpError refused(String message) {
    return new HttpError(Code.REFUSED, message);
  }

  public static HttpError unavailable(String message) {
    return new HttpError(Code.UNAVAILABLE, message);
  }

  /** Returns the response for an exception that ended a request. */
  public static HttpError from(Throwable failure) {
    String message = String.valueOf(failure.getMessage());
    return switch (failure) {
      case HttpError error -> error;
      case CompletionException wrapper when wrapper.getCause() instanceof Exception cause ->
          from(cause);
      case InvalidRequestException _ -> invalidArgument(message);
      case MemoryUnavailableException _ -> unavailable(message);
      case AccessException error ->
          switch (error.getReason()) {
            case NOT_FOUND -> notFound(message);
            case FENCED -> refused(message);
            case INVALID -> invalidArgument(message);
            case UNAVAILABLE, NO_SPACE, UNKNOWN_OUTCOME -> unavailable(message);
          };
      case RpcException error ->
          error.getStatus() == RpcException.Status.INVALID
                  || error.getStatus() == RpcException.Status.LOST
              ? refused(message)
              : unavailable(
                  "the cluster did not complete the request: "
                      + message
                      + "; check that the directory and each namespace have a majority of their nodes running");
      default -> new HttpError(Code.INTERNAL, "internal error; the gateway's log has the cause");
    };
  }

  public boolean isServerError() {
    return code.status >= Code.INTERNAL.status;
  }

  public Code getCode() {
    return code;
  }

  @Override
  public String getMessage() {
    return Objects.requireNonNull(super.getMessage());
  }
}
