package dev.mover.cli.importer;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import dev.mover.cli.exporter.ExportDirectory;
import dev.mover.cli.exporter.ExportFinder;
import dev.mover.cli.exporter.ExportFormat;
import dev.mover.cli.exporter.ExportMarker;
import dev.mover.cli.output.ErrorMessages;
import dev.mover.runtime.file.DurableFiles;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.Constants;
import org.jspecify.annotations.Nullable;

/**
 * Finds the repositories at or below a path. Outside a backup it never descends into a symbolic
 * link. It reports every repository that it sees and leaves out.
 */
public final class RepositoryFinder {
  /** These hold git's own data, which may look like repositories: submodules, or refs/x.git/. */
  private static final ImmutableSet<String> GIT_SUBDIRECTORIES =
      ImmutableSet.of(
          "objects",
          "refs",
          "logs/refs",
          "modules",
          "worktrees",
          "lfs/objects",
          "hooks/" + FenceHooks.ORIGINALS_DIRECTORY,
          "hooks." + FenceHooks.ORIGINALS_DIRECTORY);

  private final Path root;
  private final String namePrefix;
  private final Consumer<String> notices;
  private final List<ImportSource> sources = new ArrayList<>();
  private final Set<Path> excludedDirectories = new HashSet<>();

  private RepositoryFinder(Path root, String namePrefix, Consumer<String> notices) {
    this.root = root;
    this.namePrefix = namePrefix;
    this.notices = notices;
  }

  /**
   * Returns the repository at {@code path}, or else every repository below it, named by its
   * relative path.
   *
   * @param name the name of a single repository, or the prefix of the names of several
   */
  public static List<ImportSource> findRepositories(
      Path path, @Nullable String name, Consumer<String> notices) throws IOException {
    Path root = path.toRealPath();
    RepositoryFinder finder = new RepositoryFinder(root, name == null ? "" : name + "/", notices);
    finder.searchDirectory(root, false);
    Path gitDirectory = isGitDirectory(root) ? root : root.resolve(Constants.DOT_GIT);
    if (DurableFiles.exists(gitDirectory)) {
      finder.sources.stream()
          .map(ImportSource::gitDirectory)
          .filter(nested -> !nested.equals(gitDirectory))
          .forEach(
              nested ->
                  notices.accept(
                      nested
                          + " is inside the repository "
                          + root
                          + " and is skipped; import it separately"));
      Path namedDirectory = root.endsWith(Constants.DOT_GIT) ? DurableFiles.getParent(root) : root;
      return List.of(
          new ImportSource(
              name != null ? name : removeSuffixes(String.valueOf(namedDirectory.getFileName())),
              gitDirectory));
    }
    if (finder.sources.isEmpty()) {
      throw new IOException(path + " is not a git repository and contains none");
    }
    return finder.sources;
  }

  /**
   * Returns {@code sources} without each symbolic link to another of them, which would become a
   * second writable repository. Of two such names, it keeps the one that has been finalized.
   */
  public static List<ImportSource> removeAliases(
      List<ImportSource> sources, Consumer<String> notices) {
    Map<Path, ImportSource> sourcesByRealPath = new LinkedHashMap<>();
    for (ImportSource source : sources) {
      Path realPath = findRealPath(source.gitDirectory());
      ImportSource other = sourcesByRealPath.putIfAbsent(realPath, source);
      if (other != null) {
        boolean isPreferred =
            hasMovedAs(source) || (!hasMovedAs(other) && realPath.equals(source.gitDirectory()));
        ImportSource kept = isPreferred ? source : other;
        sourcesByRealPath.put(realPath, kept);
        notices.accept(
            "%s is the same repository as %s and is skipped"
                .formatted((isPreferred ? other : source).gitDirectory(), kept.gitDirectory()));
      }
    }
    return List.copyOf(sourcesByRealPath.values());
  }

  static boolean isGitDirectory(Path directory) throws IOException {
    // A backup of the repositories HEAD/x and objects/y has two directories with these names.
    return DurableFiles.findAttributes(directory.resolve(Constants.HEAD), LinkOption.NOFOLLOW_LINKS)
            .filter(head -> !head.isDirectory())
            .isPresent()
        && DurableFiles.isDirectory(directory.resolve(Constants.OBJECTS));
  }

  private static Path findRealPath(Path path) {
    try {
      return path.toRealPath();
    } catch (IOException e) {
      return path; // Its inspection reports the error.
    }
  }

  private static boolean hasMovedAs(ImportSource source) {
    try {
      return SourceFence.wasFinalizedAs(source.gitDirectory(), source.name());
    } catch (IOException e) {
      return false; // Its inspection reports the error.
    }
  }

  /**
   * Adds {@code directory} if it is a repository, and then the repositories below it.
   *
   * @param enclosingWorkTree whether an ancestor is a work tree, whose files may include bare
   *     repositories such as test data
   */
  private void searchDirectory(Path directory, boolean enclosingWorkTree) throws IOException {
    Path dotGit = directory.resolve(Constants.DOT_GIT);
    boolean isWorkTree =
        DurableFiles.exists(dotGit, LinkOption.NOFOLLOW_LINKS) && !isMirrorLink(dotGit);
    boolean isBare =
        isGitDirectory(directory) && !isMirrorLink(directory.resolve(Constants.OBJECTS));
    if (isWorkTree) {
      addSource(dotGit);
    }
    if (isBare && enclosingWorkTree) {
      notices.accept(directory + " is inside a work tree and is skipped; import it separately");
    } else if (isBare
        // A damaged *.git directory is listed too, so that its inspection reports it.
        || (!isWorkTree
            && !enclosingWorkTree
            && directory.toString().endsWith(Constants.DOT_GIT)
            && !directory.equals(root))) {
      addSource(directory);
    }
    if (isBare) {
      GIT_SUBDIRECTORIES.stream()
          .map(directory::resolve)
          .filter(Files::isDirectory)
          .forEach(excludedDirectories::add);
    }
    boolean inWorkTree = enclosingWorkTree || isWorkTree;
    for (Path child : listChildren(directory)) {
      if (child.equals(dotGit)
          || child.endsWith(ExportDirectory.STATE_DIRECTORY_NAME)
          || isMirrorLink(child)
          || excludedDirectories.remove(child)) {
        continue;
      }
      try {
        searchChild(child, inWorkTree, isBare);
      } catch (IOException e) {
        // A directory inside a repository, or the file system's own, does not hold a project.
        if (e instanceof AccessDeniedException
            && (inWorkTree
                || (isBare && !child.toString().endsWith(Constants.DOT_GIT))
                || child.endsWith("lost+found"))) {
          notices.accept(child + " is unreadable and is not searched");
        } else {
          notices.accept(child + " is not searched: " + ErrorMessages.describe(e));
          addUnreadableSource(child);
        }
      }
    }
  }

  /** Only links are skipped, because a repository's name may contain the name of the mirror. */
  private boolean isMirrorLink(Path path) {
    return Iterables.contains(root.relativize(path), Path.of(FenceHooks.PARENT_MIRROR_DIRECTORY))
        && Files.isSymbolicLink(path);
  }

  private void searchChild(Path child, boolean inWorkTree, boolean inBareRepository)
      throws IOException {
    BasicFileAttributes attributes =
        DurableFiles.findAttributes(child, LinkOption.NOFOLLOW_LINKS).orElse(null);
    if (attributes != null && attributes.isDirectory()) {
      searchDirectory(child, inWorkTree);
    } else if (attributes != null && attributes.isSymbolicLink() && !inWorkTree) {
      if (Files.isRegularFile(child)) {
        return;
      }
      // A dangling *.git link may point to a disk that is not mounted.
      if (child.toString().endsWith(Constants.DOT_GIT) || isGitDirectory(child)) {
        addSource(child);
      } else if (!inBareRepository && isInBackup(child)) {
        addLinkedExports(child);
      } else if (!inBareRepository) {
        notices.accept(child + " is a symbolic link and is not searched");
      }
    }
  }

  private static boolean isInBackup(Path path) {
    return Stream.iterate(path.getParent(), Objects::nonNull, Path::getParent)
        .anyMatch(parent -> Files.exists(parent.resolve(ExportDirectory.STATE_DIRECTORY_NAME)));
  }

  private void addLinkedExports(Path link) throws IOException {
    List<IOException> failures = new ArrayList<>();
    Set<Path> exports = ExportFinder.findExports(link, ExportFormat.BARE, failures::add).keySet();
    exports.forEach(this::addSource);
    if (exports.isEmpty()) {
      notices.accept(link + " is a symbolic link, and has no export of this backup");
    }
    if (!failures.isEmpty()) {
      notices.accept(ErrorMessages.describe(failures.getFirst()));
      addSource(link); // Its inspection fails.
    }
  }

  private static List<Path> listChildren(Path directory) throws IOException {
    try {
      return MoreFiles.listFiles(directory).stream().sorted().toList();
    } catch (NoSuchFileException e) {
      // A live server has deleted it since its parent was listed.
      return List.of();
    }
  }

  /** It may hold repositories, so it is listed as a source whose inspection fails. */
  private void addUnreadableSource(Path directory) {
    if (sources.stream().noneMatch(source -> source.gitDirectory().startsWith(directory))) {
      addSource(directory);
    }
  }

  private void addSource(Path gitDirectory) {
    String name = removeSuffixes(root.relativize(gitDirectory).toString());
    if (Files.exists(gitDirectory.resolve(ExportMarker.FILE_NAME))) {
      name = name.replace(ExportFormat.SEGMENT_CONTINUATION, "");
    }
    sources.add(new ImportSource(namePrefix + name, gitDirectory));
  }

  /** Removes ".git" from the end of each path component. */
  private static String removeSuffixes(String relativePath) {
    return relativePath.replaceAll("/?\\.git(?=/|$)", "");
  }
}
