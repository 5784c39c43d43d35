package dev.mover.cli.exporter;

import com.google.common.collect.Maps;
import dev.mover.cli.api.ApiClient;
import dev.mover.cli.exporter.ExportResult.Status;
import dev.mover.cli.output.ErrorMessages;
import dev.mover.storage.spi.InvalidRequestException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Brings the exports in an output directory up to date with the cluster. */
public final class RepositoryExporter {
  private static final int MAX_ATTEMPT_COUNT = 3;

  private final ApiClient client;
  private final ExportDirectory output;
  private final ExportTasks tasks;
  private final Consumer<String> warnings;
  private final Set<String> renamedIds = new HashSet<>();

  public RepositoryExporter(
      ApiClient client, ExportDirectory output, ExportTasks tasks, Consumer<String> warnings) {
    this.client = client;
    this.output = output;
    this.tasks = tasks;
    this.warnings = warnings;
  }

  /** Returns the repositories with {@code names}, each once. */
  public static List<RepositoryIdentity> resolveNames(ApiClient client, List<String> names)
      throws IOException {
    Set<RepositoryIdentity> repositories = new LinkedHashSet<>();
    for (String name : names) {
      repositories.add(FetchClient.resolveName(client, name));
    }
    return List.copyOf(repositories);
  }

  /** Returns the repositories that match the API's {@code filter} and are not deleted. */
  public static List<RepositoryIdentity> listRepositories(ApiClient client, Map<String, ?> filter)
      throws IOException {
    // A repository that is renamed between two pages may be listed twice.
    Map<String, RepositoryIdentity> repositoriesById = new LinkedHashMap<>();
    client.forEachItem(
        "/repositories",
        filter,
        item -> {
          if (!item.path("closed").asBoolean()) {
            RepositoryIdentity repository = RepositoryIdentity.fromJson(item);
            repositoriesById.put(repository.id(), repository);
          }
        });
    return List.copyOf(repositoriesById.values());
  }

  /**
   * Moves the exports of renamed repositories to their new paths, and returns a result for each
   * export whose repository is not in {@code allRepositories}.
   */
  public List<ExportResult> reconcileExports(
      List<RepositoryIdentity> allRepositories, boolean archivesObsolete) throws IOException {
    Map<String, RepositoryIdentity> repositoriesById =
        Maps.uniqueIndex(allRepositories, RepositoryIdentity::id);
    List<ExportResult> results = new ArrayList<>();
    List<RepositoryIdentity> renamed = new ArrayList<>();
    for (RepositoryIdentity exported :
        output.listExports(failure -> warnings.accept(ErrorMessages.describe(failure)))) {
      RepositoryIdentity current = repositoriesById.get(exported.id());
      if (current == null) {
        results.add(
            archivesObsolete
                ? output.archiveExport(exported)
                : ExportResult.create(exported, output.getPath(exported), Status.OBSOLETE));
      } else if (!current.equals(exported)) {
        // Passing through the archive lets two repositories exchange their names.
        var _ = output.archiveExport(exported);
        renamed.add(current);
      }
    }
    for (RepositoryIdentity repository : renamed) {
      output.unarchiveExport(repository);
      renamedIds.add(repository.id());
    }
    return results;
  }

  /** Sends no request for an existing export that is not {@code pending}. */
  public List<ExportResult> exportAll(List<RepositoryIdentity> repositories, PendingExports pending)
      throws IOException {
    return tasks.runAll(
        repositories,
        repository ->
            exportRepository(
                repository, pending.includes(repository) || renamedIds.contains(repository.id())));
  }

  private ExportResult exportRepository(RepositoryIdentity repository, boolean isPending) {
    try {
      RepositoryIdentity owner = output.findPathOwner(repository).orElse(null);
      if (repository.equals(owner) && !isPending) {
        Path path = output.getPath(repository);
        RefSnapshot snapshot = output.openTarget(path).readSnapshot();
        if (!snapshot.equals(RefSnapshot.ABSENT)) {
          return ExportResult.create(repository, path, Status.UNCHANGED)
              .withCounts(snapshot.refs().size(), 0);
        }
      }
      if (owner != null && !owner.equals(repository)) {
        warnings.accept(
            "%s now names another repository; the previous export is kept in %s"
                .formatted(repository.name(), output.archiveExport(owner).path()));
      }
      return repository.equals(owner) || output.unarchiveExport(repository)
          ? updateExport(repository, output.getPath(repository))
          : output.createExport(repository, directory -> updateExport(repository, directory));
    } catch (IOException | RuntimeException e) {
      return ExportResult.createFailure(repository, output.getPath(repository), e);
    }
  }

  /** A gateway holds a request during an election, but cannot resume a response that has begun. */
  private ExportResult updateExport(RepositoryIdentity repository, Path directory)
      throws IOException {
    ExportTarget target = output.openTarget(directory);
    FetchClient source = new FetchClient(client, repository);
    for (int attemptCount = 1; ; attemptCount++) {
      RefSnapshot previous = target.readSnapshot();
      try {
        RefSnapshot next = source.listRefs();
        Status status = next.equals(previous) ? Status.UNCHANGED : Status.EXPORTED;
        if (status == Status.EXPORTED) {
          target.updateSnapshot(previous, next, source);
        }
        return ExportResult.create(repository, output.getPath(repository), status)
            .withCounts(next.refs().size(), source.getReceivedBytes());
      } catch (IOException e) {
        if (attemptCount == MAX_ATTEMPT_COUNT) {
          // The packet parser's messages are written for a server.
          throw e instanceof InvalidRequestException
              ? new IOException("the gateway's response is truncated or malformed", e)
              : e;
        }
        // This API call also selects another gateway if the current one has failed.
        source.checkIdentity();
      }
    }
  }
}
