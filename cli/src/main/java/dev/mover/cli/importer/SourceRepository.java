package dev.mover.cli.importer;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableSet;
import com.google.common.io.MoreFiles;
import dev.mover.cli.JGitEnvironment;
import dev.mover.cli.exporter.CopyHistory;
import dev.mover.cli.exporter.ExportMarker;
import dev.mover.cli.exporter.PendingHead;
import dev.mover.cli.exporter.RollbackGuard;
import dev.mover.git.wire.PacketLines;
import dev.mover.protocol.plan.ImportPlanner;
import dev.mover.runtime.file.DurableFiles;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.eclipse.jgit.errors.ConfigInvalidException;
import org.eclipse.jgit.errors.MissingObjectException;
import org.eclipse.jgit.lib.Config;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.lib.Repository;
import org.eclipse.jgit.revwalk.RevCommit;
import org.eclipse.jgit.revwalk.RevWalk;
import org.eclipse.jgit.storage.file.FileRepositoryBuilder;
import org.eclipse.jgit.util.FS;

/**
 * A local repository that is open for reading and has passed inspection.
 *
 * @param identity as read after {@code refs}
 * @param exportHistory as read before {@code refs}; unknown unless this is an export
 * @param warnings what the import omits or converts
 */
record SourceRepository(
    Repository repository,
    SourceRefs refs,
    SourceIdentity identity,
    CopyHistory exportHistory,
    boolean usesReftable,
    Set<String> corruptRefNames,
    List<String> warnings)
    implements AutoCloseable {
  private static final String GIT_FILE_PREFIX = "gitdir: ";
  private static final ImmutableSet<String> SUPPORTED_EXTENSIONS =
      ImmutableSet.of(
          "compatobjectformat",
          "noop",
          "noop-v1",
          "objectformat",
          "partialclone",
          "preciousobjects",
          "refstorage",
          "relativeworktrees",
          "submodulepathconfig",
          "worktreeconfig");

  static {
    JGitEnvironment.configureForImport();
  }

  /** Opens {@code gitDirectory}, or throws with the reason why it cannot be imported. */
  static SourceRepository open(Path gitDirectory) throws IOException {
    Path directory = resolveGitFile(gitDirectory);
    Path commonDirectory = findCommonDirectory(gitDirectory);
    Config config = requireSupportedFormat(commonDirectory);
    SourceIdentity initialIdentity = SourceIdentity.read(commonDirectory);
    CopyHistory exportHistory = RollbackGuard.readHistory(commonDirectory);
    Repository repository =
        new FileRepositoryBuilder()
            .setGitDir(commonDirectory.toFile())
            .addAlternateObjectDirectories(
                AlternateDirectories.listDirectories(commonDirectory.resolve(Constants.OBJECTS)))
            .setBare()
            .build();
    try {
      List<String> warnings = findOmittedContent(commonDirectory);
      Consumer<String> refWarnings = warning -> warnings.add(PacketLines.decodeText(warning));
      boolean usesReftable = "reftable".equals(config.getString("extensions", null, "refstorage"));
      StoredRefs stored = StoredRefs.read(directory, commonDirectory, usesReftable, refWarnings);
      SourceRefs refs = SourceRefs.resolve(stored, repository, refWarnings);
      String pendingHeadTarget = PendingHead.findTarget(commonDirectory, refs.values());
      if (pendingHeadTarget != null) {
        refs = new SourceRefs(refs.values(), pendingHeadTarget);
      }
      SourceIdentity identity =
          SourceIdentity.read(commonDirectory).withShadowedValues(stored.getShadowedValues());
      if (!identity.includes(initialIdentity)) {
        throw new IOException(
            commonDirectory + " was replaced or partly deleted while it was read");
      }
      return new SourceRepository(
          repository,
          refs,
          identity,
          exportHistory,
          usesReftable,
          stored.getCorruptNames(),
          List.copyOf(warnings));
    } catch (IOException | RuntimeException e) {
      repository.close();
      throw e;
    }
  }

  /** A linked work tree has its own HEAD and a few refs, and shares everything else. */
  static Path findCommonDirectory(Path gitDirectory) throws IOException {
    return FS.DETECTED.getCommonDir(resolveGitFile(gitDirectory).toFile()).toPath();
  }

  static boolean isLinkedWorkTree(Path gitDirectory) throws IOException {
    return !Files.isSameFile(resolveGitFile(gitDirectory), findCommonDirectory(gitDirectory));
  }

  /** Returns whether the ref {@code name} is at {@code id} or at a descendant of that commit. */
  boolean containsValue(String name, ObjectId id) throws IOException {
    ObjectId currentId = refs.values().get(name);
    return currentId != null && isAncestor(id, currentId);
  }

  /**
   * Returns whether the source has {@code id}, and {@code currentId} equals it or descends from it.
   */
  boolean isAncestor(ObjectId id, ObjectId currentId) throws IOException {
    if (!repository.getObjectDatabase().has(id)) {
      return false;
    }
    try (ObjectReader walkReader = new CanonicalObjectReader(repository.newObjectReader());
        RevWalk walk = new RevWalk(walkReader)) {
      return currentId.equals(id)
          || (walk.parseAny(id) instanceof RevCommit ancestor
              && walk.parseAny(currentId) instanceof RevCommit tip
              && walk.isMergedInto(ancestor, tip));
    } catch (MissingObjectException e) {
      return false; // A repack has dropped an ancestor of id, so no ref reaches it.
    }
  }

  /** Returns the commits without a parent that the refs reach. */
  Set<ObjectId> findRootCommits() throws IOException {
    Set<ObjectId> roots = new HashSet<>();
    try (ObjectReader walkReader = new CanonicalObjectReader(repository.newObjectReader());
        RevWalk walk = new RevWalk(walkReader)) {
      walk.setRetainBody(false);
      for (ObjectId id : refs.values().values()) {
        if (walk.peel(walk.parseAny(id)) instanceof RevCommit commit) {
          walk.markStart(commit);
        }
      }
      for (RevCommit commit = walk.next(); commit != null; commit = walk.next()) {
        if (commit.getParentCount() == 0) {
          roots.add(commit.copy());
        }
      }
    }
    return roots;
  }

  /** Returns whether the source has deleted or rewound a ref that had {@code value}. */
  boolean hasDroppedValue(String name, String value) throws IOException {
    return !name.equals(Constants.HEAD)
        && !value.equals(ImportPlanner.ABSENT)
        && !containsValue(name, ObjectId.fromString(value));
  }

  /**
   * Throws if this is an export that is older than {@code imported}, or is not newer and lacks a
   * value that {@code updates} replace. An export keeps the objects of earlier versions until a git
   * gc.
   */
  void requireNotOlderExport(SourceIdentity imported, List<ImportPlanner.Update> updates)
      throws IOException {
    if (identity.isOlderExportThan(imported) && !updates.isEmpty()) {
      throw new IOException(
          "the export is older than the one that was imported, so nothing was changed; restore it under another name with --name");
    }
    if (identity.exportTimeMillis() > imported.exportTimeMillis()
        || !DurableFiles.exists(
            repository.getDirectory().toPath().resolve(ExportMarker.FILE_NAME))) {
      return;
    }
    for (ImportPlanner.Update update : updates) {
      if (ObjectId.isId(update.oldValue())
          && !repository.getObjectDatabase().has(ObjectId.fromString(update.oldValue()))) {
        throw new IOException(
            "the export is older than the repository in mover, which was not changed: it lacks %s, the value of %s; restore it under another name with --name"
                .formatted(update.oldValue(), PacketLines.decodeText(update.name())));
      }
    }
  }

  /** Throws if the source is being deleted, which may be why {@link #refs} lack a value. */
  void requireNotBeingDeleted() throws IOException {
    Path directory = repository.getDirectory().toPath();
    DeletionMonitor.waitWhileShrinking(directory);
    if (!RepositoryFinder.isGitDirectory(directory)
        || !DurableFiles.isDirectory(directory.resolve(Constants.R_REFS))
        || !SourceIdentity.read(directory).includes(identity)) {
      throw new IOException(directory + " is incomplete or being deleted, so nothing was changed");
    }
  }

  /** Returns {@link #warnings} and those that need a search of the objects. */
  List<String> collectAllWarnings() throws IOException {
    List<String> allWarnings = new ArrayList<>(warnings);
    allWarnings.addAll(
        SourceLfsObjects.list(repository).collectWarnings(refs.values().values(), List.of()));
    return allWarnings;
  }

  /** Returns the size of the repository's object files and those of its alternates. */
  long computeObjectBytes() throws IOException {
    return computeObjectBytes(
        repository.getCommonDirectory().toPath().resolve(Constants.OBJECTS), new HashSet<>());
  }

  private static long computeObjectBytes(Path objectDirectory, Set<Path> visitedDirectories)
      throws IOException {
    if (!Files.isDirectory(objectDirectory)
        || !visitedDirectories.add(objectDirectory.toRealPath())) {
      return 0;
    }
    long sizeBytes =
        LiveFiles.listFiles(objectDirectory).stream()
            .mapToLong(file -> file.toFile().length())
            .sum();
    for (File alternate : AlternateDirectories.listDirectories(objectDirectory)) {
      sizeBytes += computeObjectBytes(alternate.toPath(), visitedDirectories);
    }
    return sizeBytes;
  }

  @Override
  public void close() {
    repository.close();
  }

  private static Path resolveGitFile(Path path) throws IOException {
    String content = Files.isRegularFile(path) ? Files.readString(path).strip() : "";
    return content.startsWith(GIT_FILE_PREFIX)
        ? path.resolveSibling(content.substring(GIT_FILE_PREFIX.length())).toRealPath()
        : path;
  }

  private static Config requireSupportedFormat(Path directory) throws IOException {
    if (!RepositoryFinder.isGitDirectory(directory)) {
      // The search lists a directory as a source if it cannot be read. This throws the reason.
      if (DurableFiles.isDirectory(directory)) {
        var _ = MoreFiles.listFiles(directory);
      }
      throw new IOException(directory + " is not a git repository: HEAD or objects is missing");
    }
    Config config = readConfig(directory.resolve(Constants.CONFIG));
    requireSupportedExtensions(config);
    // JGit opens a SHA-256 repository and misreads it.
    String objectFormat = config.getString("extensions", null, "objectformat");
    if (objectFormat != null && !objectFormat.equalsIgnoreCase("sha1")) {
      throw new IOException(
          "object format "
              + objectFormat
              + " is not supported: SHA-1 repositories can be imported, SHA-256 repositories cannot");
    }
    if (DurableFiles.findAttributes(directory.resolve(Constants.SHALLOW))
        .filter(attributes -> attributes.size() > 0)
        .isPresent()) {
      throw new IOException(
          "the history is shallow; run 'git fetch --unshallow' in the source first");
    }
    return config;
  }

  /** Format version 1 forbids reading a repository with an unknown extension. JGit reads it. */
  private static void requireSupportedExtensions(Config config) throws IOException {
    for (String name : config.getNames("extensions")) {
      if (!SUPPORTED_EXTENSIONS.contains(Ascii.toLowerCase(name))
          && "1".equals(config.getString("core", null, "repositoryformatversion"))) {
        throw new IOException("repository extension " + name + " is not supported");
      }
    }
  }

  private static Config readConfig(Path file) throws IOException {
    Config config = new Config();
    try {
      config.fromText(
          DurableFiles.exists(file)
              ? new String(Files.readAllBytes(file), StandardCharsets.UTF_8).replace("\uFEFF", "")
              : "");
    } catch (ConfigInvalidException e) {
      throw new IOException(file + ": " + e.getMessage(), e);
    }
    return config;
  }

  private static List<String> findOmittedContent(Path directory) throws IOException {
    List<String> warnings = new ArrayList<>();
    for (String hookDirectory : List.of("hooks", "custom_hooks")) {
      List<String> hooks =
          listFiles(directory, hookDirectory).stream()
              .filter(
                  file ->
                      !file.endsWith(".sample") && !FenceHooks.isFenceFile(directory.resolve(file)))
              .toList();
      if (!hooks.isEmpty()) {
        warnings.add("hooks are not imported: " + String.join(", ", hooks));
      }
    }
    if (Files.exists(directory.resolve("info/grafts"))) {
      warnings.add("info/grafts is not imported; commits keep their recorded parents");
    }
    if (Files.isDirectory(directory.resolve(Constants.MODULES))) {
      warnings.add(
          "the submodules in "
              + directory.resolve(Constants.MODULES)
              + " are separate repositories and not part of this one");
    }
    if (listFiles(directory, "objects/pack").stream()
        .anyMatch(file -> file.endsWith(".promisor"))) {
      warnings.add("this is a partial clone; the import fails if any object has not been fetched");
    }
    return warnings;
  }

  /** Returns the files below {@code subdirectory}, relative to {@code directory}. */
  private static List<String> listFiles(Path directory, String subdirectory) throws IOException {
    if (!Files.isDirectory(directory.resolve(subdirectory))) {
      return List.of();
    }
    return LiveFiles.listFiles(directory.resolve(subdirectory)).stream()
        .filter(Files::isRegularFile)
        .map(file -> directory.relativize(file).toString())
        .sorted()
        .toList();
  }
}
