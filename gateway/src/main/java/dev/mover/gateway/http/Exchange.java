package dev.mover.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import com.google.protobuf.ByteString;
import dev.mover.gateway.trace.RequestTrace;
import dev.mover.gateway.trace.SlowRequestLog;
import dev.mover.runtime.time.Deadline;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import org.eclipse.jetty.http.HttpException;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.http.HttpURI;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Fields;
import org.jspecify.annotations.Nullable;

/** A blocking view of one HTTP request and its response. */
public final class Exchange {
  private static final int GZIP_BUFFER_BYTES = 8192;

  /** Throws if the request's token is no longer valid. Never blocks. */
  @FunctionalInterface
  public interface TokenCheck {
    void checkToken() throws HttpError;
  }

  private static final Pattern CLIENT_REQUEST_ID = Pattern.compile("[A-Za-z0-9._:-]{1,128}");

  private final RequestTrace trace = new RequestTrace();
  private final Request request;
  private final Response response;
  private @Nullable String requestId;
  private boolean hasReceivedBody;
  private @Nullable ByteString bufferedBody;
  private volatile @Nullable TokenCheck tokenCheck;
  private volatile Deadline holdDeadline = Deadline.NONE;

  Exchange(Request request, Response response) {
    this.request = request;
    this.response = response;
  }

  /**
   * Marks the request as authenticated. The client decides when its body ends, so {@code check}
   * runs again after each read of the body, the last one included.
   */
  public void setTokenCheck(TokenCheck check) {
    tokenCheck = check;
  }

  /** Records that a hold has begun, which continues if another thread takes over the request. */
  public void setHoldDeadline(Deadline deadline) {
    holdDeadline = deadline;
  }

  public Deadline getHoldDeadline() {
    return holdDeadline;
  }

  /** Call after {@link #setTokenCheck}. Throws if the token has too many requests in progress. */
  public void admitConnection(String tokenId) throws HttpError {
    if (!ChargedEndPoint.tryAdmitRequest(request, tokenId)) {
      throw HttpError.unavailable(
          "the token's requests in progress fill its share of the gateway's memory for connections, please retry");
    }
  }

  /**
   * Call after {@link #admitConnection}, before a long response is forwarded from storage. Throws
   * if the share of the token or of {@code resourceId} has no space for its buffers.
   */
  public void admitLongResponse(String resourceId) throws HttpError {
    if (!ChargedEndPoint.tryAdmitLongResponse(request, resourceId)) {
      throw HttpError.unavailable(
          "responses in progress fill the gateway's memory for connections, or the share of this token or repository, please retry");
    }
  }

  boolean isAuthenticated() {
    return tokenCheck != null;
  }

  private void checkToken() throws HttpError {
    TokenCheck check = tokenCheck;
    if (check != null) {
      check.checkToken();
    }
  }

  public Connection getConnection() {
    return request.getConnectionMetaData().getConnection();
  }

  public boolean isProxied() {
    return request.getHeaders().contains(HttpHeader.X_FORWARDED_FOR)
        || request.getHeaders().contains(HttpHeader.FORWARDED);
  }

  public String getMethod() {
    return request.getMethod();
  }

  /** Returns the decoded, normalized path. */
  public String getPath() {
    return Objects.requireNonNullElse(request.getHttpURI().getDecodedPath(), "");
  }

  /** Returns the host name under which the client reached this gateway. */
  public String getServerName() {
    return Request.getServerName(request);
  }

  /** Returns the URL at which the client reached this gateway, also through a reverse proxy. */
  public String formatBaseUrl() {
    HttpURI uri = request.getHttpURI();
    return getForwardedValue("X-Forwarded-Proto", uri.getScheme())
        + "://"
        + getForwardedValue("X-Forwarded-Host", uri.getAuthority())
        + getForwardedValue("X-Forwarded-Prefix", "");
  }

  private String getForwardedValue(String header, String defaultValue) {
    return request.getHeaders().getCSV(header, false).stream().findFirst().orElse(defaultValue);
  }

  public @Nullable String getHeader(HttpHeader header) {
    return request.getHeaders().get(header);
  }

  public @Nullable String getHeader(String name) {
    return request.getHeaders().get(name);
  }

  public Map<String, String> parseQuery() throws HttpError {
    Fields fields;
    try {
      fields = Request.extractQueryParameters(request);
    } catch (RuntimeException e) {
      if (e instanceof HttpException || e instanceof IllegalArgumentException) {
        throw HttpError.invalidArgument("the query is not percent-encoded UTF-8");
      }
      throw e;
    }
    Map<String, String> parameters = new LinkedHashMap<>();
    for (Fields.Field field : fields) {
      if (field.getValues().size() > 1) {
        throw HttpError.invalidArgument("query parameter '" + field.getName() + "' is repeated");
      }
      parameters.put(field.getName(), field.getValue());
    }
    return parameters;
  }

  /** Returns the length of the decompressed request body, or -1 if it is not known in advance. */
  public long getRequestBodyLength() {
    return getHeader(HttpHeader.CONTENT_ENCODING) == null ? request.getLength() : -1;
  }

  /** Returns the time since the request's first byte arrived. */
  public long getElapsedNanos() {
    return System.nanoTime() - request.getBeginNanoTime();
  }

  /**
   * Reads the body into memory without blocking. The caller has checked {@link
   * #getRequestBodyLength}. Afterwards {@link #openRequestBody} returns the same bytes.
   */
  public CompletableFuture<ByteString> bufferRequestBody() {
    CompletableFuture<ByteString> result = new CompletableFuture<>();
    var _ =
        BodyCollector.collectBody(request)
            .thenApply(
                body -> {
                  recordBodyEnd();
                  try {
                    checkToken();
                  } catch (HttpError e) {
                    throw new CompletionException(e);
                  }
                  bufferedBody = body;
                  return body;
                })
            .whenComplete(
                (body, failure) ->
                    // The dependent stages run here, on whichever thread has received the last
                    // byte.
                    trace.runInScope(
                        () -> {
                          if (failure == null) {
                            result.complete(body);
                          } else {
                            result.completeExceptionally(failure);
                          }
                        }));
    return result;
  }

  private void recordBodyEnd() {
    if (!hasReceivedBody) {
      hasReceivedBody = true;
      trace.addTime(RequestTrace.Phase.RECEIVE, getElapsedNanos());
    }
  }

  RequestTrace getTrace() {
    return trace;
  }

  /**
   * Call before the response begins, so that a slow request's client gets the id of its log line.
   */
  void assignIdIfSlow() {
    if (SlowRequestLog.PROCESS.isSlow(getElapsedNanos())) {
      var _ = getRequestId();
    }
  }

  /** Call once the response has ended. A long poll is slow by design. */
  void logIfSlow() {
    long elapsedNanos = getElapsedNanos();
    if (SlowRequestLog.PROCESS.isSlow(elapsedNanos)
        && !Strings.nullToEmpty(request.getHttpURI().getQuery()).contains("waitMillis=")) {
      SlowRequestLog.PROCESS.logRequest(
          describeForLog() + " status=" + response.getStatus(), trace, elapsedNanos);
    }
  }

  /** Opens the decompressed request body. A truncated or corrupt body throws {@link HttpError}. */
  public InputStream openRequestBody() throws IOException {
    InputStream body =
        bufferedBody == null ? Content.Source.asInputStream(request) : bufferedBody.newInput();
    String encoding =
        Objects.requireNonNullElse(getHeader(HttpHeader.CONTENT_ENCODING), "identity");
    return switch (Ascii.toLowerCase(encoding)) {
      case "identity" -> new ClientInputStream(body);
      case "gzip", "x-gzip" -> {
        try {
          yield new ClientInputStream(new GZIPInputStream(body, GZIP_BUFFER_BYTES));
        } catch (IOException e) {
          throw createBodyError(e);
        }
      }
      default ->
          throw new HttpError(
              HttpError.Code.UNSUPPORTED_MEDIA_TYPE,
              "Content-Encoding must be gzip or identity, but is '" + encoding + "'");
    };
  }

  /**
   * Assigns the id, and its response header, on first use, so a request that logs nothing has none.
   * A well-formed id of the client is kept.
   */
  public String getRequestId() {
    if (requestId == null) {
      String clientId = Strings.nullToEmpty(getHeader("X-Request-Id"));
      requestId =
          CLIENT_REQUEST_ID.matcher(clientId).matches()
              ? clientId
              : SlowRequestLog.generateRequestId();
      if (!response.isCommitted()) {
        setHeader("X-Request-Id", requestId);
      }
    }
    return requestId;
  }

  /** Returns key=value fields. The path stays percent-encoded, so it cannot break the line. */
  public String describeForLog() {
    return "request_id=%s method=%s path=%s"
        .formatted(getRequestId(), getMethod(), request.getHttpURI().getPath());
  }

  public void setHeader(String name, String value) {
    response.getHeaders().put(name, value);
  }

  public void setStatus(int status) {
    response.setStatus(status);
  }

  /** Sends an interim response, which keeps a client from timing out. Its failure is ignored. */
  public void sendProcessing() {
    var _ =
        response
            .writeInterim(HttpStatus.PROCESSING_102, HttpFields.EMPTY)
            .handle((_, _) -> true)
            .join();
  }

  public void setContentType(String contentType) {
    response.getHeaders().put(HttpHeader.CONTENT_TYPE, contentType);
  }

  /** Returns an unbuffered stream. Only {@link #finishResponse} ends the response. */
  public OutputStream getResponseBody() {
    return Content.Sink.asOutputStream(response);
  }

  public boolean isCommitted() {
    return response.isCommitted();
  }

  /** Sends the last bytes. If they are also the first, the response takes one system call. */
  public void finishResponse(byte[] content) throws IOException {
    assignIdIfSlow();
    Content.Sink.write(response, true, ByteBuffer.wrap(content));
  }

  public void sendText(String line) throws IOException {
    setContentType("text/plain; charset=utf-8");
    finishResponse((line + "\n").getBytes(UTF_8));
  }

  static HttpError createBodyError(Throwable cause) {
    return HttpError.invalidArgument(
        "cannot read the request body: "
            + Objects.requireNonNullElse(cause.getMessage(), "it is truncated"));
  }

  /** Distinguishes the client's failures from those of the gateway's disk and of other nodes. */
  private final class ClientInputStream extends FilterInputStream {
    ClientInputStream(InputStream input) {
      super(input);
    }

    @Override
    public int read() throws IOException {
      byte[] single = readNBytes(1);
      return single.length == 0 ? -1 : Byte.toUnsignedInt(single[0]);
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
      int byteCount;
      try {
        byteCount = length == 0 ? 0 : in.read(target, offset, length);
      } catch (IOException | RuntimeException e) {
        throw createBodyError(e);
      }
      if (byteCount < 0) {
        recordBodyEnd();
      }
      checkToken();
      return byteCount;
    }
  }
}
