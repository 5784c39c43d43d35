package dev.mover.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.cli.CommandSupport;
import dev.mover.cli.Converters.DurationConverter;
import dev.mover.cli.api.RequestFields;
import dev.mover.gateway.auth.Scope;
import dev.mover.gateway.auth.Tokens;
import dev.mover.rpc.ClusterSecret;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "token",
    addMethodSubcommands = false,
    description = "Create and revoke access tokens.")
final class TokenCommands extends CommandSupport {
  private static final int MAX_TOKEN_BYTES = 4096;

  @Command(name = "create", description = "Create a token. Git uses it as the Basic password.")
  void createToken(
      @Option(
              names = "--scope",
              required = true,
              paramLabel = "metrics|read|write|admin",
              description = "The operations that the token permits.")
          Scope scope,
      @Option(
              names = "--resource",
              required = true,
              paramLabel = "NAME|'PREFIX/*'|'*'",
              description =
                  "One repository or volume, those whose current name starts with PREFIX/, or all.")
          String resource,
      @Option(
              names = "--subject",
              paramLabel = "NAME",
              description =
                  "The user or service, as the reflog and the pre-receive webhook name it.")
          @Nullable String subject,
      @Option(
              names = "--ttl",
              paramLabel = "DURATION",
              converter = DurationConverter.class,
              description = "Time until the token expires.")
          @Nullable Duration timeToLive)
      throws IOException {
    JsonNode token =
        connect()
            .post(
                "/tokens",
                new RequestFields()
                    .add("scope", scope.name().toLowerCase(Locale.ROOT))
                    .add("resource", resource)
                    .add("subject", subject)
                    .add("ttlMillis", timeToLive == null ? null : timeToLive.toMillis())
                    .toMap());
    getOutput().printDetails(token);
  }

  @Command(
      name = "bootstrap",
      description =
          "Create a deployment's first admin token from the cluster secret, without contacting a node.")
  void createAdminToken(
      @Option(
              names = "--secret-file",
              required = true,
              paramLabel = "FILE",
              description = "The cluster secret.")
          Path secretFile)
      throws IOException {
    String token = new Tokens(ClusterSecret.load(secretFile)).issueAdmin();
    getOutput().printResult(Map.of("token", token), token);
  }

  @Command(
      name = "revoke",
      description = "Revoke a token, and every token that it issued directly or indirectly.")
  void revokeToken(
      @Parameters(
              paramLabel = "ID",
              description = "The token's id, or - to read the token itself from stdin.")
          String id)
      throws IOException {
    Map<String, String> request =
        id.equals("-")
            ? Map.of(
                "token",
                new String(System.in.readNBytes(MAX_TOKEN_BYTES), StandardCharsets.UTF_8).strip())
            : Map.of("id", id);
    JsonNode result = connect().post("/tokens/revoke", request);
    getOutput()
        .printResult(
            result,
            "Revoked token " + result.path("id").asText() + " and every token that it issued.");
  }
}
