package dev.mover.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.cli.CommandSupport;
import dev.mover.cli.UsageException;
import dev.mover.cli.api.RequestFields;
import dev.mover.gateway.auth.Scope;
import dev.mover.gateway.ssh.PublicKeyFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "ssh-key",
    addMethodSubcommands = false,
    description = "Manage the public keys with which git connects over SSH.")
final class SshKeyCommands extends CommandSupport {
  private static final String PATH = "/ssh-keys";

  @Command(name = "add", description = "Give a public key access to repositories.")
  void addKey(
      @Parameters(
              paramLabel = "FILE",
              description = "The public key, such as ~/.ssh/id_ed25519.pub, or - for stdin.")
          String file,
      @Option(
              names = "--subject",
              required = true,
              paramLabel = "NAME",
              description =
                  "The user or service, as the reflog and the pre-receive webhook name it.")
          String subject,
      @Option(
              names = "--scope",
              required = true,
              paramLabel = "read|write",
              description = "The operations that the key permits.")
          String scope,
      @Option(
              names = "--resource",
              required = true,
              paramLabel = "NAME|'PREFIX/*'|'*'",
              description = "One repository, those whose current name starts with PREFIX/, or all.")
          String resource)
      throws IOException {
    if (!scope.equals(Scope.READ.toString()) && !scope.equals(Scope.WRITE.toString())) {
      throw new UsageException("--scope must be read or write, but is '" + scope + "'");
    }
    Map<String, String> request =
        Map.of(
            "publicKey", readKey(file), "subject", subject, "scope", scope, "resource", resource);
    getOutput().printDetails(connect().post(PATH, request));
  }

  @Command(name = "list", description = "List the keys that have access.")
  void listKeys(
      @Option(names = "--subject", paramLabel = "NAME", description = "Only this subject's keys.")
          @Nullable String subject)
      throws IOException {
    Map<String, ?> query = new RequestFields().add("subject", subject).toMap();
    getOutput()
        .printList(
            consumer -> connect().forEachItem(PATH, query, consumer),
            "id",
            "fingerprint",
            "subject",
            "scope",
            "resource",
            "comment");
  }

  @Command(name = "remove", description = "End a key's access, on open connections too.")
  void removeKey(
      @Parameters(
              paramLabel = "ID|FINGERPRINT|FILE",
              description = "As 'ssh-key list' shows them, or the public key's file.")
          String key)
      throws IOException {
    String selector = PublicKeyFile.isIdOrFingerprint(key) ? key : readKey(key);
    JsonNode removed = connect().post(PATH + "/remove", Map.of("key", selector));
    getOutput()
        .printResult(
            removed,
            "Removed the SSH key %s of %s."
                .formatted(removed.path("fingerprint").asText(), removed.path("subject").asText()));
  }

  @Command(
      name = "host-key",
      description = "Show the key that every gateway presents, for users' known_hosts files.")
  void showHostKey() throws IOException {
    getOutput().printDetails(connect().get("/ssh-host-key"));
  }

  /** Parses the file here, so that a private key never leaves this machine. */
  private static String readKey(String file) throws IOException {
    if (Files.isDirectory(Path.of(file))) {
      throw new IOException(file + " is a directory; give the file of a public key");
    }
    try (InputStream input = file.equals("-") ? System.in : Files.newInputStream(Path.of(file))) {
      return PublicKeyFile.parse(input.readNBytes(PublicKeyFile.MAX_FILE_BYTES + 1)).formatLine();
    } catch (IllegalArgumentException e) {
      throw new IOException((file.equals("-") ? "stdin" : file) + ": " + e.getMessage(), e);
    }
  }
}
