package dev.mover.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.cli.BaseCommand;
import dev.mover.cli.Converters.DurationConverter;
import dev.mover.cli.api.ApiClient;
import dev.mover.cli.api.RequestFields;
import dev.mover.runtime.text.Sizes;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "gc",
    description = "Repack a repository with new deltas. Returns when the result is committed.")
final class RepositoryGcCommand extends BaseCommand {
  private static final String PATH = "/repositories/gc";
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  @Parameters(paramLabel = "NAME")
  private String name = "";

  @Option(
      names = "--prune",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description =
          "Also erase the objects that neither a ref nor a younger reflog entry reaches. This cannot be undone.")
  private @Nullable Duration pruneAge;

  @Option(
      names = "--erase-lfs",
      paramLabel = "OID",
      split = ",",
      description = "With --prune: also erase these LFS objects, even if a pointer names them.")
  private @Nullable List<String> erasedLfsOids;

  @Option(
      names = "--wait",
      description = "Wait until every replica has checked the result and deleted its old packs.")
  private boolean waits;

  @Override
  protected void execute() throws IOException {
    ApiClient client = connect();
    ObjectNode result =
        (ObjectNode)
            client.post(
                PATH,
                new RequestFields()
                    .add("name", name)
                    .add("pruneMillis", pruneAge == null ? null : pruneAge.toMillis())
                    .add("eraseLfsOids", erasedLfsOids)
                    .toMap());
    if (waits) {
      result.setAll((ObjectNode) awaitReplicas(client, result));
    }
    getOutput()
        .printResult(
            result,
            "%s %s: %s before, %s now."
                .formatted(
                    pruneAge == null ? "Repacked" : "Pruned",
                    name,
                    Sizes.format(result.path("oldSizeBytes").asLong()),
                    Sizes.format(result.path("newSizeBytes").asLong())));
    printKeptObjects(result);
    ResourceCommands.printRemainingCopies(getOutput(), result);
  }

  private void printKeptObjects(JsonNode result) {
    if (result.path("keptObjectsForPush").asBoolean()) {
      getOutput()
          .printNotice(
              "warning: a push in flight may need unreachable objects, so they were kept; repeat the command after it has ended");
    }
    long lfsObjectCount = result.path("unreferencedLfsObjectCount").asLong();
    if (lfsObjectCount > 0) {
      getOutput()
          .printNotice(
              "warning: LFS objects that no pointer names were kept (%d), because an upload precedes its push; to erase one, add --erase-lfs OID"
                  .formatted(lfsObjectCount));
    }
    for (JsonNode object : result.path("unreferencedLfsObjects")) {
      getOutput()
          .printNotice(
              "  %s (%s)"
                  .formatted(
                      object.path("oid").asText(),
                      Sizes.format(object.path("sizeBytes").asLong())));
    }
  }

  private JsonNode awaitReplicas(ApiClient client, JsonNode repack) throws IOException {
    String id = repack.path("id").asText();
    long version = repack.path("version").asLong();
    Set<String> reported = new HashSet<>();
    JsonNode status =
        StatusPoller.pollUntil(
            client,
            PATH,
            Map.of("id", id, "version", version),
            next -> next.path("complete").asBoolean(),
            next -> {
              for (JsonNode replica : next.path("pendingReplicas")) {
                // Only a replica that is not intact has its condition in parentheses.
                if (replica.asText().endsWith(")") && reported.add(replica.asText())) {
                  getOutput().printNotice("waiting for " + replica.asText());
                }
              }
              Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
            });
    return pruneAge == null
        ? status
        : StatusPoller.pollUntil(
            client,
            PATH,
            Map.of("id", id, "version", version, "remainingCopies", true),
            next -> next.path("complete").asBoolean(),
            _ -> Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL));
  }
}
