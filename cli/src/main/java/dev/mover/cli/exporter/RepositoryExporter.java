package dev.mover.cli.exporter;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.mover.cli.api.ApiClient;
import dev.mover.cli.api.ApiException;
import dev.mover.cli.api.RepositoryDeletions;
import dev.mover.cli.exporter.ExportResult.Status;
import dev.mover.git.wire.ImportRequest;
import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.storage.spi.InvalidRequestException;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Brings the exports in an output directory up to date with the cluster, in one run. */
public final class RepositoryExporter {
  private static final int MAX_ATTEMPT_COUNT = 3;
  private static final int LOOKUP_CONCURRENCY = 16;

  private final ApiClient client;
  private final ExportDirectory output;
  private final ExportTasks tasks;
  private final ExportReconciler reconciler;
  private final RollbackGuard rollbackGuard;
  private final Map<Path, ExportResult> archivedByFormerPath = new ConcurrentHashMap<>();

  public RepositoryExporter(
      ApiClient client, ExportDirectory output, ExportTasks tasks, Consumer<String> warnings) {
    this.client = client;
    this.output = output;
    this.tasks = tasks;
    reconciler =
        new ExportReconciler(output, this::hasRefs, this::isDeleted, this::updateExport, warnings);
    rollbackGuard = new RollbackGuard(output, warnings);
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
    List<RepositoryIdentity> listedAsDeleted = new ArrayList<>();
    client.forEachItem(
        "/repositories",
        filter,
        item -> {
          RepositoryIdentity repository = RepositoryIdentity.fromJson(item);
          repositoriesById.put(repository.id(), repository);
          if (item.path("closed").asBoolean()) {
            listedAsDeleted.add(repository);
          }
        });
    Set<RepositoryIdentity> deleted = ConcurrentHashMap.newKeySet();
    ParallelTasks.runAll(
        listedAsDeleted,
        LOOKUP_CONCURRENCY,
        repository -> {
          if (isConfirmedDeleted(client, repository)) {
            deleted.add(repository);
          }
        });
    return repositoriesById.values().stream()
        .filter(repository -> !deleted.contains(repository))
        .toList();
  }

  /**
   * Exports {@code repositories}, which must be all, and returns a result for each obsolete export
   * too. Sends no request for an existing export that is not {@code pending}, unless {@code
   * comparesAll}.
   */
  public List<ExportResult> exportAll(
      List<RepositoryIdentity> repositories,
      PendingExports pending,
      boolean comparesAll,
      boolean archivesObsolete)
      throws IOException {
    return exportReconciled(
        repositories,
        comparesAll ? PendingExports.ALL : pending,
        reconcileExports(repositories, archivesObsolete));
  }

  /**
   * Searches the output directory only if one of {@code repositories} has no export at its path.
   */
  public List<ExportResult> exportSelected(List<RepositoryIdentity> repositories)
      throws IOException {
    List<ExportResult> failures =
        repositories.stream().allMatch(this::hasExport)
            ? List.of()
            : reconcileExports(repositories, /* archivesObsolete= */ false).stream()
                .filter(result -> result.status() == Status.FAILED)
                .toList();
    return exportReconciled(repositories, PendingExports.ALL, failures);
  }

  /**
   * A listing's "closed" is a hint, and so is that of "show" if the current copy does not answer.
   * If the deletion is not confirmed, the export is attempted, and succeeds or reports the failure.
   */
  private static boolean isConfirmedDeleted(ApiClient client, RepositoryIdentity repository)
      throws IOException {
    JsonNode shown;
    try {
      shown = findRepository(client, repository.name());
    } catch (ApiException e) {
      return false;
    }
    if (shown == null) {
      return true;
    }
    List<String> states = shown.path("copies").findValuesAsText("state");
    return !shown.path("id").asText().equals(repository.id())
        || (shown.path("closed").asBoolean()
            && (states.contains("ACTIVE") || !states.contains("UNKNOWN")));
  }

  private List<ExportResult> reconcileExports(
      List<RepositoryIdentity> repositories, boolean archivesObsolete) throws IOException {
    List<ExportResult> results =
        reconciler.reconcileExports(
            repositories, () -> listRepositories(client, Map.of()), archivesObsolete);
    List<RepositoryIdentity> additional = reconciler.getAdditionalRepositories();
    return additional.isEmpty()
        ? results
        : exportReconciled(additional, PendingExports.ALL, results).stream()
            .filter(result -> !List.of(Status.EXPORTED, Status.UNCHANGED).contains(result.status()))
            .toList();
  }

  /** Skips a repository whose export could not be moved, which would otherwise get a second one. */
  private List<ExportResult> exportReconciled(
      List<RepositoryIdentity> repositories, PendingExports pending, List<ExportResult> reconciled)
      throws IOException {
    Set<String> failedIds =
        reconciled.stream()
            .filter(result -> result.status() == Status.FAILED)
            .map(ExportResult::id)
            .collect(Collectors.toSet());
    List<ExportResult> results = new ArrayList<>(reconciled);
    results.addAll(
        tasks.runAll(
            repositories.stream()
                .filter(repository -> !failedIds.contains(repository.id()))
                .toList(),
            repository ->
                exportRepository(
                    repository,
                    pending.includes(repository)
                        || reconciler.getRenamedIds().contains(repository.id()))));
    results.replaceAll(
        result ->
            result.status() == Status.OBSOLETE
                ? archivedByFormerPath.getOrDefault(Path.of(result.path()), result)
                : result);
    return results;
  }

  /** The lookup by name finds a deletion that only the repository's namespace has recorded. */
  private boolean isDeleted(RepositoryIdentity export) throws IOException {
    if (RepositoryDeletions.isRecorded(client, export.id())) {
      return true;
    }
    JsonNode shown = findRepository(client, export.name());
    return shown != null
        && shown.path("id").asText().equals(export.id())
        && shown.path("closed").asBoolean();
  }

  private static @Nullable JsonNode findRepository(ApiClient client, String name)
      throws IOException {
    try {
      return client.get("/repositories/show", Map.of("name", name, "replicas", false));
    } catch (ApiException e) {
      if (e.getStatus() != HttpURLConnection.HTTP_NOT_FOUND) {
        throw e;
      }
      return null;
    }
  }

  private boolean hasRefs(RepositoryIdentity repository) throws IOException {
    return new FetchClient(client, repository)
        .listRefs().refs().keySet().stream()
            .anyMatch(name -> !name.startsWith(ImportRequest.CHECKPOINT_PREFIX));
  }

  private boolean hasExport(RepositoryIdentity repository) {
    try {
      return output.findPathOwner(repository).filter(repository::equals).isPresent();
    } catch (IOException e) {
      return false; // Its export reports the error.
    }
  }

  private ExportResult exportRepository(RepositoryIdentity repository, boolean isPending) {
    try {
      if (!reconciler.getPredecessors(repository).isEmpty()) {
        return replacePredecessors(repository);
      }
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
        throw new IOException(
            "%s still has the export of the name's previous owner; repeat the command"
                .formatted(output.getPath(repository)));
      }
      return repository.equals(owner) || output.unarchiveExport(repository)
          ? updateExport(repository, output.getPath(repository))
          : output.createExport(repository, directory -> updateExport(repository, directory));
    } catch (IOException | RuntimeException e) {
      return ExportResult.createFailure(repository, output.getPath(repository), e);
    }
  }

  /** At every moment, a restore finds the predecessors or the complete new export. */
  private ExportResult replacePredecessors(RepositoryIdentity repository) throws IOException {
    RepositoryIdentity temporary = ExportReconciler.createTemporaryIdentity(repository.id());
    ExportResult result =
        output.unarchiveExport(temporary)
            ? updateExport(repository, output.getPath(temporary))
            : output.createExport(temporary, directory -> updateExport(repository, directory));
    for (RepositoryIdentity predecessor : reconciler.getPredecessors(repository)) {
      archivedByFormerPath.put(
          output.getPath(predecessor), reconciler.archivePredecessor(predecessor));
    }
    output.renameExport(temporary, repository);
    return result;
  }

  /** A gateway holds a request during an election, but cannot resume a response that has begun. */
  @CanIgnoreReturnValue
  private ExportResult updateExport(RepositoryIdentity repository, Path directory)
      throws IOException {
    ExportTarget target = output.openTarget(directory);
    FetchClient source = new FetchClient(client, repository);
    for (int attemptCount = 1; ; attemptCount++) {
      RefSnapshot previous = target.readSnapshot();
      try {
        RollbackGuard.UpdateResult update =
            rollbackGuard.applyUpdate(repository, directory, previous, source);
        Status status = update.isChanged() ? Status.EXPORTED : Status.UNCHANGED;
        return ExportResult.create(repository, output.getPath(repository), status)
            .withCounts(update.snapshot().refs().size(), source.getReceivedBytes());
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
