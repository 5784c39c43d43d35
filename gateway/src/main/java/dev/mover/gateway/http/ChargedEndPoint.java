package dev.mover.gateway.http;

import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.concurrent.TimeoutException;
import org.eclipse.jetty.http.HttpField;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.io.ManagedSelector;
import org.eclipse.jetty.io.SocketChannelEndPoint;
import org.eclipse.jetty.io.ssl.SslConnection;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.internal.HttpConnection;
import org.eclipse.jetty.util.thread.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * A client's socket, which charges what Jetty retains for it to {@link ConnectionMemory}. Jetty's
 * buffers keep their largest size, so a head that has ended stays charged.
 */
final class ChargedEndPoint extends SocketChannelEndPoint {
  private static final int PLAIN_CONNECTION_BYTES = 4 << 10;

  /** Includes the buffer of an incomplete record. */
  private static final int TLS_CONNECTION_BYTES = 32 << 10;

  /** An incomplete handshake message, and the buffers that reassemble it. */
  private static final int TLS_HANDSHAKE_BYTES = 64 << 10;

  private static final int HEAP_BYTES_PER_FIELD = 160;
  private static final int HEAP_BYTES_PER_CHARACTER = 3;

  /** The shortest field, "a:" and a line feed, has three bytes. */
  private static final int HEAP_BYTES_PER_UNFINISHED_BYTE =
      HEAP_BYTES_PER_FIELD / 3 + HEAP_BYTES_PER_CHARACTER;

  /** More than 8 KiB of head need in up to 50 fields. */
  private static final int MAX_PROTECTED_HEAD_BYTES = 32 << 10;

  /** The buffers through which a long response passes from storage, and its thread. */
  private static final int LONG_RESPONSE_BYTES = 256 << 10;

  /** Longer than a client needs for its TLS handshake and request head. */
  private static final long FIRST_REQUEST_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();

  private record Admission(String tokenId, long sizeBytes, @Nullable String responseResourceId) {}

  private final ConnectionMemory memory;
  private volatile long requestStartNanos = System.nanoTime();
  private volatile @Nullable Exchange exchange;
  private volatile long largestHeadBytes;
  private volatile long chargedBytes;
  private @Nullable Admission admission;
  private boolean hasLongResponse;

  ChargedEndPoint(
      SocketChannel channel,
      ManagedSelector selector,
      SelectionKey key,
      Scheduler scheduler,
      ConnectionMemory memory) {
    super(channel, selector, key, scheduler);
    this.memory = memory;
  }

  /** Charges the complete head of {@code request}, which is in progress until its completion. */
  static void beginRequest(Request request, Exchange exchange) {
    if (getSocketEndPoint(request) instanceof ChargedEndPoint charged) {
      charged.exchange = exchange;
      charged.requestStartNanos = System.nanoTime();
      Request.addCompletionListener(request, _ -> charged.endRequest());
      charged.largestHeadBytes = Math.max(charged.largestHeadBytes, estimateHeadBytes(request));
      charged.updateCharge();
    }
  }

  /** Returns false if the token's requests fill its share. A repeat for one request is ignored. */
  static boolean tryAdmitRequest(Request request, String tokenId) {
    return !(getSocketEndPoint(request) instanceof ChargedEndPoint charged)
        || charged.tryAdmitRequest(tokenId);
  }

  private synchronized boolean tryAdmitRequest(String tokenId) {
    if (admission != null || chargedBytes == 0 || !isProtected()) {
      return true;
    }
    if (!memory.tryAdmitRequest(tokenId, chargedBytes)) {
      return false;
    }
    admission = new Admission(tokenId, chargedBytes, null);
    return true;
  }

  /** Like {@link #tryAdmitRequest}, which precedes it, for the memory of a long response. */
  static boolean tryAdmitLongResponse(Request request, String resourceId) {
    if (!(getSocketEndPoint(request) instanceof ChargedEndPoint charged)) {
      return true;
    }
    boolean isAdmitted = charged.tryAdmitLongResponse(resourceId);
    charged.updateCharge();
    return isAdmitted;
  }

  private synchronized boolean tryAdmitLongResponse(String resourceId) {
    if (admission != null && !hasLongResponse) {
      if (!memory.tryAdmitLongResponse(admission.tokenId(), resourceId, LONG_RESPONSE_BYTES)) {
        return false;
      }
      admission = new Admission(admission.tokenId(), admission.sizeBytes(), resourceId);
    }
    hasLongResponse = true;
    return true;
  }

  private void endRequest() {
    Admission ended;
    boolean hadLongResponse;
    synchronized (this) {
      ended = admission;
      hadLongResponse = hasLongResponse;
      exchange = null;
      admission = null;
      hasLongResponse = false;
    }
    if (hadLongResponse) {
      updateCharge();
    }
    if (ended != null) {
      memory.releaseRequest(ended.tokenId(), ended.sizeBytes());
      if (ended.responseResourceId() != null) {
        memory.releaseLongResponse(
            ended.tokenId(), ended.responseResourceId(), LONG_RESPONSE_BYTES);
      }
    }
  }

  private static EndPoint getSocketEndPoint(Request request) {
    EndPoint endPoint = request.getConnectionMetaData().getConnection().getEndPoint();
    return endPoint instanceof EndPoint.Wrapper tls ? tls.unwrap() : endPoint;
  }

  /** Returns whether the connection is new, and its first request has yet to arrive. */
  boolean expectsFirstRequest() {
    return largestHeadBytes == 0
        && !isOutputShutdown()
        && System.nanoTime() - requestStartNanos < FIRST_REQUEST_TIMEOUT_NANOS;
  }

  /** Returns when the latest request, or else the connection, began. */
  long getRequestStartNanos() {
    return requestStartNanos;
  }

  /** Returns whether the client keeps the connection for a request that has not begun. */
  boolean isBetweenRequests() {
    return largestHeadBytes > 0 && exchange == null && !isOutputShutdown();
  }

  /** Returns whether an authenticated request with an ordinary head is in progress. */
  boolean isProtected() {
    Exchange current = exchange;
    return current != null
        && current.isAuthenticated()
        && largestHeadBytes <= MAX_PROTECTED_HEAD_BYTES;
  }

  /** Jetty has parsed all that has arrived, and retains it until more does. */
  @Override
  protected void needsFillInterest() {
    super.needsFillInterest();
    updateCharge();
  }

  @Override
  public void onClose(@Nullable Throwable cause) {
    try {
      super.onClose(cause);
    } finally {
      updateCharge();
    }
  }

  /** Jetty would only shut down the output, and keep the socket for a second timeout. */
  @Override
  protected void onIdleExpired(TimeoutException timeout) {
    boolean hadRequest = exchange != null;
    super.onIdleExpired(timeout);
    if (!hadRequest && isOutputShutdown()) {
      close();
    }
  }

  private static long estimateHeadBytes(Request request) {
    long characterCount = request.getHttpURI().asString().length();
    for (HttpField field : request.getHeaders()) {
      characterCount += field.getName().length() + field.getValue().length();
    }
    return HEAP_BYTES_PER_CHARACTER * characterCount
        + (long) HEAP_BYTES_PER_FIELD * request.getHeaders().size();
  }

  private void updateCharge() {
    long addedBytes;
    synchronized (this) {
      addedBytes = (isOpen() ? estimateRetainedBytes() : 0) - chargedBytes;
      chargedBytes = chargedBytes + addedBytes;
    }
    if (addedBytes != 0) {
      memory.addUsage(addedBytes);
    }
  }

  private long estimateRetainedBytes() {
    long sizeBytes = largestHeadBytes + (hasLongResponse ? LONG_RESPONSE_BYTES : 0);
    Connection connection = getConnection();
    if (connection instanceof SslConnection tls) {
      sizeBytes += TLS_CONNECTION_BYTES + (largestHeadBytes == 0 ? TLS_HANDSHAKE_BYTES : 0);
      connection = tls.getSslEndPoint().getConnection();
    } else {
      sizeBytes += PLAIN_CONNECTION_BYTES;
    }
    if (connection instanceof HttpConnection http && http.getParser().inHeaderState()) {
      sizeBytes += (long) HEAP_BYTES_PER_UNFINISHED_BYTE * http.getParser().getHeaderLength();
    }
    return sizeBytes;
  }
}
