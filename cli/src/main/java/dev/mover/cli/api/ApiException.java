package dev.mover.cli.api;

import java.io.IOException;
import java.net.HttpURLConnection;

/** An error response of the HTTP API. The message is the server's. */
public final class ApiException extends IOException {
  private static final long serialVersionUID = 1;

  private final int status;

  public ApiException(int status, String message) {
    super(message);
    this.status = status;
  }

  /** Returns the HTTP status code. */
  public int getStatus() {
    return status;
  }

  /**
   * Returns whether {@code failure} is a connection error, also a proxy's, or an unavailable
   * service.
   */
  public static boolean isTransient(IOException failure) {
    return !(failure instanceof ApiException response)
        || response.status == HttpURLConnection.HTTP_UNAVAILABLE
        || response.status == HttpURLConnection.HTTP_BAD_GATEWAY
        || response.status == HttpURLConnection.HTTP_GATEWAY_TIMEOUT;
  }
}
