package dev.mover.cli.exporter;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import dev.mover.cli.output.ErrorMessages;
import dev.mover.protocol.directory.ResourceNames;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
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
 * compared without case, as a restore compares them. An export without a recorded deletion, as of a
 * lost repository or another cluster's, enters it only for a repository with refs.
 */
final class ExportReconciler {
  /** Followed by its id, the name of an export that waits for its own, as in an exchange. */
  private static final String TEMPORARY_NAME_PREFIX = "renamed/";

  /** Lists all repositories that are not deleted. */
  @FunctionalInterface
  interface RepositoryLister {
    List<RepositoryIdentity> listRepositories() throws IOException;
  }

  /** Tells whether a repository has a ref other than those of an unfinished import. */
  @FunctionalInterface
  interface RefCheck {
    boolean hasRefs(RepositoryIdentity repository) throws IOException;
  }

  /** Tells whether the cluster records the deletion of an export's repository. */
  @FunctionalInterface
  interface DeletionCheck {
    boolean isDeleted(RepositoryIdentity export) throws IOException;
  }

  /** Brings the existing export of a repository in a directory up to date. */
  @FunctionalInterface
  interface ExportUpdater {
    void updateExport(RepositoryIdentity repository, Path directory) throws IOException;
  }

  private final ExportDirectory output;
  private final RefCheck refCheck;
  private final DeletionCheck deletionCheck;
  private final ExportUpdater updater;
  private final Consumer<String> warnings;
  private final List<ExportResult> results = new ArrayList<>();
  private final Set<String> renamedIds = new HashSet<>();
  private final List<RepositoryIdentity> additionalRepositories = new ArrayList<>();

  /** The exports that must be renamed, by id. */
  private final Map<String, RepositoryIdentity> misnamedExports = new LinkedHashMap<>();

  private final SetMultimap<String, String> misnamedIdsByName = HashMultimap.create();
  private final ListMultimap<String, RepositoryIdentity> predecessorsByOwnerId =
      ArrayListMultimap.create();
  private Map<String, RepositoryIdentity> repositoriesById = Map.of();
  private ListMultimap<String, RepositoryIdentity> exportsById = ArrayListMultimap.create();

  ExportReconciler(
      ExportDirectory output,
      RefCheck refCheck,
      DeletionCheck deletionCheck,
      ExportUpdater updater,
      Consumer<String> warnings) {
    this.updater = updater;
    this.deletionCheck = deletionCheck;
    this.refCheck = refCheck;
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
    exportsById = Multimaps.index(exports, RepositoryIdentity::id);
    if (exports.stream()
        .anyMatch(
            export ->
                !firstListing.containsKey(export.id())
                    && (archivesObsolete || requiredNames.contains(normalizeName(export))))) {
      repositoriesById = Maps.uniqueIndex(lister.listRepositories(), RepositoryIdentity::id);
    }
    Map<String, RepositoryIdentity> ownersByName = new HashMap<>();
    repositoriesById.values().forEach(owner -> ownersByName.put(normalizeName(owner), owner));
    Set<String> liveNames = ownersByName.keySet();
    for (Collection<RepositoryIdentity> sameRepository : exportsById.asMap().values()) {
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
              results.add(
                  reconcileObsoleteExport(obsolete, ownersByName, requiredNames, archivesObsolete));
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
          results.add(
              reconcileObsoleteExport(export, ownersByName, requiredNames, archivesObsolete));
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
      RepositoryIdentity export,
      Map<String, RepositoryIdentity> ownersByName,
      Set<String> requiredNames,
      boolean archivesObsolete) {
    RepositoryIdentity owner = ownersByName.get(normalizeName(export));
    Path path = output.getPath(export);
    ExportResult obsolete = ExportResult.create(export, path, ExportResult.Status.OBSOLETE);
    if (owner == null && !archivesObsolete) {
      return obsolete;
    }
    try {
      if (!deletionCheck.isDeleted(export)) {
        if (owner == null) {
          warnings.accept(
              "%s is not pruned, because the cluster records no deletion of its repository, which may be lost or another cluster's; restore it, or move it out of the directory"
                  .formatted(path));
          return obsolete;
        }
        boolean isOwnerExported = exportsById.containsKey(owner.id());
        if (!isOwnerExported && !requiredNames.contains(normalizeName(owner))) {
          return obsolete;
        }
        requireRestored(export, owner);
        if (!isOwnerExported) {
          predecessorsByOwnerId.put(owner.id(), export);
          return obsolete;
        }
        // The owner's export, under a former name, may date from before the end of its restore.
        updater.updateExport(
            owner, output.getPath(selectLatestExport(exportsById.get(owner.id()))));
      }
    } catch (IOException e) {
      if (owner == null) {
        return ExportResult.createFailure(export, path, e);
      }
      return requiredNames.contains(normalizeName(owner))
          ? ExportResult.createFailure(owner, output.getPath(owner), e)
          : obsolete;
    }
    try {
      return owner == null ? output.archiveExport(export) : archivePredecessor(export);
    } catch (IOException e) {
      return ExportResult.createFailure(export, output.getPath(export), e);
    }
  }

  /**
   * Returns the exports with the name of {@code owner} that may be the only backup of its content.
   * They are reported as OBSOLETE, and stay until the first export of {@code owner} is complete.
   */
  List<RepositoryIdentity> getPredecessors(RepositoryIdentity owner) {
    return predecessorsByOwnerId.get(owner.id());
  }

  /** Thread-safe. */
  ExportResult archivePredecessor(RepositoryIdentity export) throws IOException {
    ExportResult result = output.archiveExport(export);
    warnings.accept(
        "%s now names another repository; the previous export is kept in %s"
            .formatted(export.name(), result.path()));
    return result;
  }

  static RepositoryIdentity createTemporaryIdentity(String id) {
    return new RepositoryIdentity(id, TEMPORARY_NAME_PREFIX + id);
  }

  /** An import creates an empty repository, and then writes all its refs at once. */
  private void requireRestored(RepositoryIdentity export, RepositoryIdentity owner)
      throws IOException {
    Path path = output.getPath(export);
    if (!refCheck.hasRefs(owner) && !output.openTarget(path).readSnapshot().refs().isEmpty()) {
      throw new IOException(
          "it has no refs, as during an unfinished restore, so the earlier export in %s is kept; finish the restore, or move that export out of the directory"
              .formatted(path));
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
            ? createTemporaryIdentity(id)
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
