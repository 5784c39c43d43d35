package dev.mover.gateway.push;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.common.io.CountingOutputStream;
import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import dev.mover.gateway.auth.Claims;
import dev.mover.gateway.http.HttpError;
import dev.mover.git.wire.PacketLines;
import dev.mover.git.wire.PushRequest;
import dev.mover.protocol.ResourceRoute;
import dev.mover.runtime.config.Settings;
import dev.mover.runtime.memory.MemoryAccount;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import dev.mover.runtime.memory.MemoryReservation;
import dev.mover.runtime.memory.MemoryUnavailableException;
import dev.mover.runtime.text.Durations;
import dev.mover.runtime.time.Deadline;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.eclipse.jetty.http.HttpStatus;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks an HTTP endpoint whether a push may proceed. Any failure refuses the push. Thread-safe. */
public final class PreReceiveWebhook implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PreReceiveWebhook.class);
  private static final RateLimiter FAILURE_LOG_RATE = RateLimiter.create(1);
  private static final String SIGNATURE_HEADER_NAME = "Mover-Signature";
  private static final int MAX_RESPONSE_BYTES = 64 << 10;
  private static final JsonFactory JSON = new JsonFactory();

  /** The HTTP client copies the body. */
  private static final int BODY_COPY_COUNT = 2;

  private final URI url;
  private final Duration timeout;
  private final @Nullable HashFunction signer;
  private final MemoryBudget budget;
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  /** Unless {@code secret} is empty, each request has the HMAC-SHA256 of its body under it. */
  public PreReceiveWebhook(URI url, Duration timeout, String secret, MemoryBudget budget) {
    this.url = url;
    this.timeout = timeout;
    this.signer = secret.isEmpty() ? null : Hashing.hmacSha256(secret.getBytes(UTF_8));
    this.budget = budget;
  }

  /** Returns null unless {@code settings} name a webhook. */
  public static @Nullable PreReceiveWebhook fromSettings(Settings settings) throws IOException {
    String url = settings.get(Settings.GATEWAY_PRE_RECEIVE_URL);
    String secretFile = settings.get(Settings.GATEWAY_PRE_RECEIVE_SECRET_FILE);
    if (url.isEmpty()) {
      return null;
    }
    String secret =
        secretFile.isEmpty()
            ? ""
            : Files.readString(Path.of(secretFile)).replace("\uFEFF", "").strip();
    if (secret.isEmpty() && !secretFile.isEmpty()) {
      throw new IOException("gateway.preReceiveSecretFile " + secretFile + " is empty");
    }
    return new PreReceiveWebhook(
        URI.create(url),
        settings.get(Settings.GATEWAY_PRE_RECEIVE_TIMEOUT),
        secret,
        MemoryBudget.PROCESS);
  }

  /**
   * Blocks for at most the timeout, and throws an {@link HttpError} unless the push is accepted.
   */
  void checkPush(ResourceRoute repository, Claims claims, PushRequest push) throws IOException {
    Deadline deadline = Deadline.after(timeout);
    CountingOutputStream counter = new CountingOutputStream(OutputStream.nullOutputStream());
    writeBody(repository, claims, push, counter);
    MemoryAccount account = budget.getAccount(MemoryPool.RESPONSES, repository.getId());
    HttpResponse<String> response;
    try (MemoryReservation _ = account.reserve(BODY_COPY_COUNT * counter.getCount(), deadline)) {
      ByteArrayOutputStream body = new ByteArrayOutputStream(Math.toIntExact(counter.getCount()));
      writeBody(repository, claims, push, body);
      response = sendRequest(body.toByteArray(), deadline);
    } catch (MemoryUnavailableException e) {
      throw createFailure(
          "cannot be asked about %d refs: %s".formatted(push.commandCount(), e.getMessage()), e);
    }
    int status = response.statusCode();
    if (HttpStatus.isClientError(status)) {
      throw HttpError.refused(
          "the pre-receive webhook refused the push: "
              + (response.body().isBlank() ? "status " + status : response.body().strip()));
    }
    if (!HttpStatus.isSuccess(status)) {
      throw createFailure("answered with status " + status, null);
    }
  }

  @Override
  public void close() {
    client.shutdownNow();
  }

  private HttpResponse<String> sendRequest(byte[] body, Deadline deadline) throws HttpError {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(url)
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofByteArray(body));
    if (signer != null) {
      request.header(SIGNATURE_HEADER_NAME, "sha256=" + signer.hashBytes(body));
    }
    // The timeout of an HttpRequest would end with the response's headers.
    CompletableFuture<HttpResponse<String>> response =
        client.sendAsync(
            request.build(),
            HttpResponse.BodyHandlers.limiting(
                HttpResponse.BodyHandlers.ofString(), MAX_RESPONSE_BYTES));
    try {
      return Objects.requireNonNull(
          Uninterruptibles.getUninterruptibly(response, deadline.computeCallTimeout(timeout)));
    } catch (TimeoutException e) {
      response.cancel(true);
      throw createFailure("did not answer within " + Durations.format(timeout), null);
    } catch (ExecutionException e) {
      throw createFailure("is unreachable, or its response is malformed or too long", e.getCause());
    }
  }

  /** Only the log has {@code cause}, which may name internal hosts. */
  private static HttpError createFailure(String problem, @Nullable Throwable cause) {
    if (FAILURE_LOG_RATE.tryAcquire()) {
      LOGGER.warn("The pre-receive webhook {}{}", problem, cause == null ? "" : ": " + cause);
    }
    return HttpError.unavailable(
        "the pre-receive webhook " + problem + ", so nothing was changed; please retry");
  }

  private static void writeBody(
      ResourceRoute repository, Claims claims, PushRequest push, OutputStream output)
      throws IOException {
    try (JsonGenerator json = JSON.createGenerator(output)) {
      json.writeStartObject();
      json.writeStringField("id", repository.getId());
      json.writeStringField("name", repository.getName());
      json.writeStringField("subject", claims.formatSubject());
      json.writeStringField("tokenId", claims.tokenId());
      json.writeStringField("scope", claims.scope().toString());
      json.writeArrayFieldStart("updates");
      PushRequest.parse(push.source(), (_, command) -> writeUpdate(command, json));
      json.writeEndArray();
      json.writeArrayFieldStart("pushOptions");
      push.visitOptions(option -> json.writeString(PacketLines.decodeText(option)));
      json.writeEndArray();
      json.writeEndObject();
    }
  }

  private static void writeUpdate(PushRequest.Command command, JsonGenerator json)
      throws IOException {
    ByteString name = ByteString.copyFrom(command.refName(), ISO_8859_1);
    json.writeStartObject();
    json.writeStringField("ref", name.toStringUtf8());
    if (!name.isValidUtf8()) {
      json.writeBinaryField("refBase64", name.toByteArray());
    }
    json.writeStringField("oldId", command.oldId().name());
    json.writeStringField("newId", command.newId().name());
    json.writeEndObject();
  }
}
