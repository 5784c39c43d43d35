package dev.mover.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.cli.Converters.CountConverter;
import dev.mover.cli.api.ReflogClient;
import dev.mover.cli.api.RequestFields;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "repo",
    addMethodSubcommands = false,
    subcommands = {
      RepositoryImportCommand.class,
      RepositoryChangesCommand.class,
      RepositoryPolicyCommand.class,
      RepositoryGcCommand.class,
      RepositoryExportCommands.ExportCommand.class,
      RepositoryExportCommands.UnbundleCommand.class
    },
    description = "Create, copy, import, export, inspect, rename and delete repositories.")
final class RepositoryCommands extends ResourceCommands {
  RepositoryCommands() {
    super("/repositories", "name", "namespace", "epoch", "closed", "moveId");
  }

  @Command(name = "create", description = "Create an empty repository.")
  void createRepository(
      @Parameters(paramLabel = "NAME") String name,
      @Option(names = "--namespace", paramLabel = "NS", description = NAMESPACE_DESCRIPTION)
          @Nullable String namespace)
      throws IOException {
    JsonNode repository =
        connect()
            .post(
                "/repositories",
                new RequestFields().add("name", name).add("namespace", namespace).toMap());
    getOutput()
        .printResult(
            repository,
            "Created repository %s in %s: %s/%s.git"
                .formatted(
                    name, repository.path("namespace").asText(), connect().getGatewayUrl(), name));
  }

  @Command(
      name = "rename",
      description =
          "Change a repository's name and URL. Its id and tokens stay valid; the old name becomes free.")
  void renameRepository(
      @Parameters(paramLabel = "NAME") String name,
      @Parameters(paramLabel = "NEW_NAME") String newName)
      throws IOException {
    getOutput()
        .printResult(
            connect().post("/repositories/rename", Map.of("name", name, "newName", newName)),
            "Renamed repository %s to %s: %s/%s.git"
                .formatted(name, newName, connect().getGatewayUrl(), newName));
  }

  @Command(name = "set-head", description = "Set the default branch.")
  void setHead(
      @Parameters(paramLabel = "NAME") String name,
      @Parameters(paramLabel = "BRANCH") String branch,
      @Option(names = "--force", description = "Accept a branch that does not exist yet.")
          boolean force)
      throws IOException {
    RequestFields fields =
        new RequestFields()
            .add("name", name)
            .add("branch", branch)
            .add("force", force ? true : null);
    getOutput()
        .printResult(
            connect().post("/repositories/set-head", fields.toMap()),
            "HEAD of " + name + " now points to " + branch + ".");
  }

  @Command(name = "reflog", description = "List who changed each ref, newest first.")
  void listReflog(
      @Parameters(paramLabel = "NAME") String name,
      @Option(
              names = "--ref",
              paramLabel = "REF",
              description = "Only this branch or full ref name.")
          @Nullable String ref,
      @Option(
              names = "--limit",
              paramLabel = "N",
              converter = CountConverter.class,
              description = "At most this many entries.")
          @Nullable Integer limit)
      throws IOException {
    String refName = ref == null || ref.startsWith("refs/") ? ref : "refs/heads/" + ref;
    AtomicLong remainingCount = new AtomicLong(limit == null ? Long.MAX_VALUE : limit);
    getOutput()
        .printList(
            consumer ->
                new ReflogClient(connect(), name, /* id= */ "")
                    .visitNewestFirst(
                        entry -> {
                          if (refName != null && !refName.equals(entry.path("ref").asText())) {
                            return true;
                          }
                          consumer.accept(entry);
                          return remainingCount.decrementAndGet() > 0;
                        }),
            "version",
            "timeMillis",
            "subject",
            "ref",
            "oldId",
            "newId");
  }

  @Command(
      name = "delete",
      description = "Delete a repository. It can be restored until a sweep purges it.")
  void deleteRepository(@Parameters(paramLabel = "NAME") String name) throws IOException {
    applyAction(
        "delete",
        name,
        "Deleted repository "
            + name
            + ". 'mover repo restore' undoes this until sweep.deletedRetention has passed.");
  }

  @Command(name = "restore", description = "Restore a deleted repository.")
  void restoreRepository(@Parameters(paramLabel = "NAME") String name) throws IOException {
    applyAction("restore", name, "Restored repository " + name + ".");
  }
}
