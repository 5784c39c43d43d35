package dev.mover.cli.importer;

import com.google.common.collect.ImmutableSet;
import com.google.common.io.MoreFiles;
import dev.mover.cli.exporter.ExportDirectory;
import dev.mover.runtime.file.DurableFiles;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.eclipse.jgit.lib.Constants;
import org.jspecify.annotations.Nullable;

/**
 * Finds the repositories at or below a path. It never descends into a symbolic link, and reports
 * every repository that it sees and leaves out.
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
          "hooks/" + FenceHooks.ORIGINALS_DIRECTORY);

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
    if (Files.exists(gitDirectory)) {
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

  static boolean isGitDirectory(Path directory) {
    return Files.exists(directory.resolve(Constants.HEAD), LinkOption.NOFOLLOW_LINKS)
        && Files.isDirectory(directory.resolve(Constants.OBJECTS));
  }

  /**
   * Adds {@code directory} if it is a repository, and then the repositories below it.
   *
   * @param enclosingWorkTree whether an ancestor is a work tree, whose files may include bare
   *     repositories such as test data
   */
  private void searchDirectory(Path directory, boolean enclosingWorkTree) throws IOException {
    Path dotGit = directory.resolve(Constants.DOT_GIT);
    boolean isWorkTree = Files.exists(dotGit, LinkOption.NOFOLLOW_LINKS);
    boolean isBare = isGitDirectory(directory);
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
    for (Path child : listChildren(directory, inWorkTree || isBare)) {
      if (child.equals(dotGit)
          || child.endsWith(ExportDirectory.STATE_DIRECTORY_NAME)
          || !Files.isDirectory(child)
          || excludedDirectories.remove(child)) {
        continue;
      }
      if (!Files.isSymbolicLink(child)) {
        searchDirectory(child, inWorkTree);
      } else if (!inWorkTree
          && (child.toString().endsWith(Constants.DOT_GIT) || isGitDirectory(child))) {
        addSource(child);
      } else if (!inWorkTree && !isBare) {
        notices.accept(child + " is a symbolic link and is not searched");
      }
    }
  }

  /** An unreadable directory inside a repository does not prevent that repository's import. */
  private List<Path> listChildren(Path directory, boolean optional) throws IOException {
    try {
      return MoreFiles.listFiles(directory).stream().sorted().toList();
    } catch (NoSuchFileException e) {
      // A live server has deleted it since its parent was listed.
      return List.of();
    } catch (AccessDeniedException e) {
      if (!optional && !directory.toString().endsWith(Constants.DOT_GIT)) {
        throw e;
      }
      notices.accept(directory + " is unreadable and is not searched");
      return List.of();
    }
  }

  private void addSource(Path gitDirectory) {
    String name = removeSuffixes(root.relativize(gitDirectory).toString());
    sources.add(new ImportSource(namePrefix + name, gitDirectory));
  }

  /** Removes ".git" from the end of each path component. */
  private static String removeSuffixes(String relativePath) {
    return relativePath.replaceAll("/?\\.git(?=/|$)", "");
  }
}
