package dev.mover.cli.exporter;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.cli.api.ApiClient;
import dev.mover.cli.api.ApiException;
import dev.mover.cli.api.ChangePage;
import dev.mover.cli.output.ErrorMessages;
import dev.mover.runtime.file.JsonFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The repositories whose export may be outdated, according to the feed of changes. Whenever the
 * feed cannot tell, that is all of them.
 *
 * @param cursor the position up to which {@code ids} has the feed's changes; empty if none is known
 * @param ids reported by the feed, and not exported since
 * @param includesAll every export may be outdated
 */
public record PendingExports(String cursor, Set<String> ids, boolean includesAll) {
  public static final PendingExports ALL = new PendingExports("", Set.of(), true);

  public PendingExports {
    Objects.requireNonNull(cursor, "cursor is required");
    Objects.requireNonNull(ids, "ids is required");
  }

  /** Adds the changes since the last run. Call it before listing the repositories. */
  public static PendingExports read(
      ApiClient client, ExportDirectory output, Consumer<String> warnings) throws IOException {
    PendingExports stored = load(output.getPendingExportsFile(), warnings);
    Set<String> ids = new HashSet<>(stored.ids());
    boolean includesAll = stored.includesAll();
    String cursor = stored.cursor();
    ChangePage page;
    do {
      try {
        page = ChangePage.read(client, cursor, Duration.ZERO);
      } catch (ApiException e) {
        warnings.accept("every repository is compared, because of: " + e.getMessage());
        return ALL;
      }
      cursor = page.getNextPageCursor();
      includesAll |= page.findResyncReason().isPresent();
      for (JsonNode item : page.getItems()) {
        ids.add(item.path("id").asText());
      }
    } while (page.hasMore());
    return new PendingExports(
        page.getCursor(), ids, includesAll || !page.describeUnavailableNamespaces().isEmpty());
  }

  boolean includes(RepositoryIdentity repository) {
    return includesAll || ids.contains(repository.id());
  }

  /**
   * Stores the state after a run over all repositories. An export that the run has not brought up
   * to date stays pending: the listing may have lacked its repository only for a moment.
   */
  public void save(ExportDirectory output, List<ExportResult> results) throws IOException {
    Set<String> remainingIds = new HashSet<>();
    for (ExportResult result : results) {
      if (result.status() != ExportResult.Status.EXPORTED
          && result.status() != ExportResult.Status.UNCHANGED) {
        remainingIds.add(result.id());
      }
    }
    JsonFiles.write(
        output.getPendingExportsFile(), new PendingExports(cursor, remainingIds, false));
  }

  private static PendingExports load(Path file, Consumer<String> warnings) {
    try {
      return Files.exists(file) ? JsonFiles.read(file, PendingExports.class) : ALL;
    } catch (IOException e) {
      warnings.accept("every repository is compared, because of: " + ErrorMessages.describe(e));
      return ALL;
    }
  }
}
