package dev.mover.cli.exporter;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import dev.mover.cli.output.ErrorMessages;
import dev.mover.protocol.directory.ResourceNames;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Gives each export the current name of its repository. Only the export of a deleted repository, or
 * a second one of the same repository, enters the archive, where a restore does not look. Names are
 * compared without case, as a restore compares them.
 */
final class ExportReconciler {
  /** Followed by its id, the name of an export that waits for its own, as in an exchange. */
  private static final String TEMPORARY_NAME_PREFIX = "renamed/";

  /** Lists all repositories that are not deleted. */
  @FunctionalInterface
  interface RepositoryLister {
    List<RepositoryIdentity> listRepositories() throws IOException;
  }

  private final ExportDirectory output;
  private final Consumer<String> warnings;
  private final List<ExportResult> results = new ArrayList<>();
  private final Set<String> renamedIds = new HashSet<>();
  private final List<RepositoryIdentity> additionalRepositories = new ArrayList<>();

  /** The exports that must be renamed, by id. */
  private final Map<String, RepositoryIdentity> misnamedExports = new LinkedHashMap<>();

  private final SetMultimap<String, String> misnamedIdsByName = HashMultimap.create();
  private Map<String, RepositoryIdentity> repositoriesById = Map.of();

  ExportReconciler(ExportDirectory output, Consumer<String> warnings) {
    this.output = output;
    this.warnings = warnings;
  }

  /**
   * Returns a result for each export that is obsolete or cannot be moved.
   *
   * @param repositories all, or those that are about to be exported
   * @param lister confirms a deletion, because one listing can miss a repository that is renamed
   */
  List<ExportResult> reconcileExports(
      List<RepositoryIdentity> repositories, RepositoryLister lister, boolean archivesObsolete)
      throws IOException {
    List<RepositoryIdentity> exports =
        output.listExports(failure -> warnings.accept(ErrorMessages.describe(failure)));
    Map<String, RepositoryIdentity> firstListing =
        Maps.uniqueIndex(repositories, RepositoryIdentity::id);
    repositoriesById = firstListing;
    Set<String> requiredNames = collectNames(repositories);
    if (exports.stream()
        .anyMatch(
            export ->
                !firstListing.containsKey(export.id())
                    && (archivesObsolete || requiredNames.contains(normalizeName(export))))) {
      repositoriesById = Maps.uniqueIndex(lister.listRepositories(), RepositoryIdentity::id);
    }
    Set<String> liveNames = collectNames(repositoriesById.values());
    for (Collection<RepositoryIdentity> sameRepository :
        Multimaps.index(exports, RepositoryIdentity::id).asMap().values()) {
      RepositoryIdentity export = selectLatestExport(sameRepository);
      if (sameRepository.size() > 1) {
        // The choice may be wrong, which is harmless only if this run then updates the export.
        RepositoryIdentity owner = repositoriesById.get(export.id());
        if (firstListing.containsKey(export.id())) {
          renamedIds.add(export.id());
        } else if (owner != null && occupiesOtherName(sameRepository, owner, liveNames)) {
          renamedIds.add(export.id());
          additionalRepositories.add(owner);
        } else {
          if (owner == null) {
            for (RepositoryIdentity obsolete : sameRepository) {
              results.add(reconcileObsoleteExport(obsolete, liveNames, archivesObsolete));
            }
          }
          continue;
        }
      }
      RepositoryIdentity current = repositoriesById.get(export.id());
      try {
        for (RepositoryIdentity duplicate : sameRepository) {
          if (!duplicate.equals(export)) {
            warnings.accept(
                "an earlier export of %s is kept in %s"
                    .formatted(export.name(), output.archiveExport(duplicate).path()));
          }
        }
        if (current == null && !firstListing.containsKey(export.id())) {
          results.add(reconcileObsoleteExport(export, liveNames, archivesObsolete));
        } else if (current != null && !current.equals(export)) {
          misnamedExports.put(export.id(), export);
          misnamedIdsByName.put(normalizeName(export), export.id());
        }
      } catch (IOException e) {
        results.add(ExportResult.createFailure(export, output.getPath(export), e));
      }
    }
    for (String id : List.copyOf(misnamedExports.keySet())) {
      RepositoryIdentity current = Objects.requireNonNull(repositoriesById.get(id));
      try {
        for (String otherId : List.copyOf(misnamedIdsByName.get(normalizeName(current)))) {
          if (!otherId.equals(id)) {
            releaseName(otherId);
          }
        }
        renameExport(current);
      } catch (IOException e) {
        results.add(ExportResult.createFailure(current, output.getPath(current), e));
      }
    }
    return results;
  }

  private static boolean occupiesOtherName(
      Collection<RepositoryIdentity> duplicates, RepositoryIdentity owner, Set<String> liveNames) {
    return duplicates.stream()
        .map(ExportReconciler::normalizeName)
        .anyMatch(name -> liveNames.contains(name) && !name.equals(normalizeName(owner)));
  }

  /** Returns the unselected repositories whose duplicates were resolved, and need an update. */
  List<RepositoryIdentity> getAdditionalRepositories() {
    return additionalRepositories;
  }

  Set<String> getRenamedIds() {
    return renamedIds;
  }

  private ExportResult reconcileObsoleteExport(
      RepositoryIdentity export, Set<String> liveNames, boolean archivesObsolete) {
    boolean isNameTaken = liveNames.contains(normalizeName(export));
    if (!isNameTaken && !archivesObsolete) {
      return ExportResult.create(export, output.getPath(export), ExportResult.Status.OBSOLETE);
    }
    try {
      ExportResult result = output.archiveExport(export);
      if (isNameTaken) {
        warnings.accept(
            "%s now names another repository; the previous export is kept in %s"
                .formatted(export.name(), result.path()));
      }
      return result;
    } catch (IOException e) {
      return ExportResult.createFailure(export, output.getPath(export), e);
    }
  }

  /** Version 0.2.0 wrote a second export of a renamed repository that was selected by name. */
  private RepositoryIdentity selectLatestExport(Collection<RepositoryIdentity> sameRepository) {
    return Collections.max(
        sameRepository,
        Comparator.comparing(
                (RepositoryIdentity export) -> export.equals(repositoriesById.get(export.id())))
            .thenComparingLong(export -> output.getPath(export).toFile().lastModified()));
  }

  private void releaseName(String id) throws IOException {
    RepositoryIdentity current = Objects.requireNonNull(repositoriesById.get(id));
    renameExport(
        misnamedIdsByName.containsKey(normalizeName(current))
            ? new RepositoryIdentity(id, TEMPORARY_NAME_PREFIX + id)
            : current);
  }

  private void renameExport(RepositoryIdentity renamed) throws IOException {
    RepositoryIdentity export = Objects.requireNonNull(misnamedExports.get(renamed.id()));
    if (!export.equals(renamed)) {
      output.renameExport(export, renamed);
      misnamedIdsByName.remove(normalizeName(export), export.id());
      misnamedExports.put(renamed.id(), renamed);
      renamedIds.add(renamed.id());
    }
  }

  private static Set<String> collectNames(Collection<RepositoryIdentity> repositories) {
    return repositories.stream().map(ExportReconciler::normalizeName).collect(Collectors.toSet());
  }

  private static String normalizeName(RepositoryIdentity repository) {
    return ResourceNames.normalize(repository.name());
  }
}
