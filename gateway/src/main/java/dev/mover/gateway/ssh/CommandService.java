package dev.mover.gateway.ssh;

import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.util.concurrent.RateLimiter;
import dev.mover.gateway.auth.Authenticator;
import dev.mover.gateway.auth.Authorizer;
import dev.mover.gateway.auth.Claims;
import dev.mover.gateway.auth.LfsTokens;
import dev.mover.gateway.http.HttpError;
import dev.mover.gateway.smarthttp.GitOperations;
import dev.mover.gateway.trace.RequestTrace;
import dev.mover.gateway.trace.SlowRequestLog;
import dev.mover.git.wire.GitRequests;
import dev.mover.git.wire.LfsProtocol;
import dev.mover.protocol.ResourceKind;
import dev.mover.protocol.ResourceRoute;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Authorizes and runs the commands of authenticated SSH clients.
 *
 * @param publicUrl the URL, without a final slash, at which Git LFS reaches a gateway
 */
public record CommandService(
    Authenticator authenticator,
    Authorizer authorizer,
    GitOperations operations,
    LfsTokens lfsTokens,
    String publicUrl,
    Observer observer) {
  private static final Logger LOGGER = LoggerFactory.getLogger(CommandService.class);
  private static final RateLimiter FAILURE_LOG_RATE = RateLimiter.create(20);
  private static final JsonMapper JSON = new JsonMapper();

  /** The tokens for the transfers end no later than this one. */
  private static final Duration LFS_TOKEN_LIFETIME = Duration.ofHours(6);

  /** Receives the end of each command. {@code error} is null after a success. */
  @FunctionalInterface
  public interface Observer {
    void recordCommand(@Nullable HttpError error, long durationNanos);
  }

  /** {@code gitProtocol} is the client's GIT_PROTOCOL variable. */
  record Request(
      Claims claims,
      String commandLine,
      @Nullable String gitProtocol,
      InputStream input,
      OutputStream output) {}

  private record SshCaller(Claims claims, String requestId, SshCommand command)
      implements GitOperations.Caller {
    @Override
    public Claims getClaims() {
      return claims;
    }

    @Override
    public String getRequestId() {
      return requestId;
    }

    @Override
    public String describeForLog() {
      return "request_id=%s method=SSH_%s path=/%s"
          .formatted(requestId, command.program(), command.repositoryName());
    }
  }

  /** Blocks until the command has ended. Returns the message for the user if it has failed. */
  Optional<String> runCommand(Request request) {
    SshCaller caller;
    try {
      caller =
          new SshCaller(
              request.claims(),
              SlowRequestLog.generateRequestId(),
              SshCommand.parse(request.commandLine()));
    } catch (HttpError e) {
      observer.recordCommand(e, 0);
      return Optional.of(
          "authenticated as %s, but %s".formatted(request.claims().subject(), e.getMessage()));
    }
    long startNanos = System.nanoTime();
    RequestTrace trace = new RequestTrace();
    AtomicReference<@Nullable HttpError> error = new AtomicReference<>();
    trace.runInScope(
        () -> {
          try {
            runProgram(caller, request);
          } catch (IOException | RuntimeException e) {
            error.set(convertFailure(caller, e));
          }
        });
    long durationNanos = System.nanoTime() - startNanos;
    observer.recordCommand(error.get(), durationNanos);
    if (SlowRequestLog.PROCESS.isSlow(durationNanos)) {
      SlowRequestLog.PROCESS.logRequest(caller.describeForLog(), trace, durationNanos);
    }
    // The request path describes every credential as a token.
    return Optional.ofNullable(error.get())
        .map(failure -> failure.getMessage().replace("the token ", "the SSH key "));
  }

  private void runProgram(SshCaller caller, Request request) throws IOException {
    Claims claims = caller.claims();
    SshCommand command = caller.command();
    authenticator.checkValid(claims);
    Authorizer.checkScope(claims, command.scope());
    GitSession session =
        new GitSession(
            authorizer,
            operations,
            caller,
            new CheckedInput(request, authenticator),
            request.output());
    switch (command.program()) {
      case UPLOAD_PACK ->
          session.serveUploadPack(
              command.repositoryName(), GitRequests.parseProtocolVersion(request.gitProtocol()));
      case RECEIVE_PACK -> session.serveReceivePack(command.repositoryName());
      case LFS_AUTHENTICATE -> request.output().write(createLfsGrant(claims, command));
    }
  }

  private byte[] createLfsGrant(Claims claims, SshCommand command) throws IOException {
    ResourceRoute repository =
        authorizer.resolveName(claims, ResourceKind.REPOSITORY, command.repositoryName());
    LfsTokens.Grant grant =
        lfsTokens.issueToken(claims, command.scope(), repository.getId(), LFS_TOKEN_LIFETIME);
    ObjectNode response =
        JSON.createObjectNode()
            .put("href", publicUrl + '/' + repository.getName() + LfsProtocol.SERVER_PATH_SUFFIX)
            .put("expires_in", grant.expiresInSeconds());
    response.putObject("header").put("Authorization", grant.authorization());
    return JSON.writeValueAsBytes(response);
  }

  private static HttpError convertFailure(SshCaller caller, Exception failure) {
    HttpError error = HttpError.from(failure);
    if (error.getCode() == HttpError.Code.INTERNAL) {
      LOGGER.error("{} failed", caller.describeForLog(), failure);
    } else if (error.isServerError() && FAILURE_LOG_RATE.tryAcquire()) {
      LOGGER.warn("{} failed: {}", caller.describeForLog(), error.getMessage());
    }
    return error;
  }

  /** The client decides when its requests end, so the key is checked again after each read. */
  private static final class CheckedInput extends FilterInputStream {
    private final Claims claims;
    private final Authenticator authenticator;

    CheckedInput(Request request, Authenticator authenticator) {
      super(request.input());
      this.claims = request.claims();
      this.authenticator = authenticator;
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
      int byteCount = in.read(target, offset, length);
      if (byteCount > 0) {
        authenticator.checkValid(claims);
      }
      return byteCount;
    }
  }
}
