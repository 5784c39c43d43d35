package dev.mover.cli.importer;

import com.google.common.base.Stopwatch;
import com.google.common.collect.ImmutableList;
import dev.mover.runtime.file.DurableFiles;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Names repositories by a file whose lines hold a path, white space and a name. */
public final class NameMap {
  private static final Pattern ENTRY = Pattern.compile("([^\\x00]*[^\\s\\x00])\\s+(\\S+)");

  /** GitLab stores these beside the project's repository. */
  private static final ImmutableList<String> COMPANION_SUFFIXES =
      ImmutableList.of(".wiki", ".design");

  /** How long a changed file must stay the same before it counts as completely written. */
  private static final Duration STABLE_DURATION = Duration.ofSeconds(2);

  /** The same for a file without a final newline, whose last name may be truncated. */
  private static final Duration UNTERMINATED_STABLE_DURATION = Duration.ofSeconds(30);

  private final Path file;
  private @Nullable String content;
  private @Nullable Stopwatch timeSinceChange;

  public NameMap(Path file) {
    this.file = file;
  }

  /**
   * Returns the repositories below {@code path} that the file names, and reports the others to
   * {@code notices}. An entry without a repository is returned too, so that its inspection fails.
   *
   * @throws IOException also if the file has changed since the previous call, and may be incomplete
   */
  public List<ImportSource> findRepositories(
      Path path, @Nullable String prefix, Consumer<String> notices) throws IOException {
    Map<String, ImportSource> entries =
        parseEntries(readLines(), path, prefix == null ? "" : prefix + "/");
    Map<String, ImportSource> unmatchedEntries = new LinkedHashMap<>(entries);
    List<ImportSource> sources = new ArrayList<>();
    Set<String> foundKeys = new HashSet<>();
    for (ImportSource found : RepositoryFinder.findRepositories(path, null, notices)) {
      String key = formatKey(found.gitDirectory());
      String name = findName(entries, key);
      foundKeys.add(key);
      unmatchedEntries.remove(key);
      if (name == null) {
        notices.accept(found.gitDirectory() + " is not in " + file + " and is skipped");
      } else {
        sources.add(new ImportSource(name, found.gitDirectory()));
      }
    }
    // The search does not reach a repository below a symbolic link.
    for (Map.Entry<String, ImportSource> entry : unmatchedEntries.entrySet()) {
      ImportSource listed = entry.getValue();
      sources.add(
          new ImportSource(
              listed.name(), findGitDirectory(entry.getKey()).orElse(listed.gitDirectory())));
    }
    for (Map.Entry<String, ImportSource> entry : entries.entrySet()) {
      for (String suffix : COMPANION_SUFFIXES) {
        String key = entry.getKey() + suffix;
        if (!foundKeys.contains(key) && !entries.containsKey(key)) {
          findGitDirectory(key)
              .ifPresent(
                  directory ->
                      sources.add(new ImportSource(entry.getValue().name() + suffix, directory)));
        }
      }
    }
    return sources;
  }

  /** Also returns a path that cannot be read, so that its inspection fails. */
  private static Optional<Path> findGitDirectory(String key) {
    for (String suffix : List.of("/.git", ".git", "")) {
      Path directory = Path.of(key + suffix);
      try {
        if (suffix.isEmpty()
            ? RepositoryFinder.isGitDirectory(directory)
            : DurableFiles.exists(directory, LinkOption.NOFOLLOW_LINKS)) {
          return Optional.of(directory);
        }
      } catch (IOException e) {
        return Optional.of(directory);
      }
    }
    return Optional.empty();
  }

  private List<String> readLines() throws IOException {
    // A pipe, such as a process substitution, can be read only once.
    if (content != null && Files.readAttributes(file, BasicFileAttributes.class).isOther()) {
      return splitLines(content);
    }
    String newContent;
    try {
      newContent = Files.readString(file);
    } catch (CharacterCodingException e) {
      throw new IOException(file + " is not UTF-8 text", e);
    }
    if (content != null && !content.equals(newContent)) {
      timeSinceChange = Stopwatch.createStarted();
    }
    content = newContent;
    Duration requiredDuration =
        newContent.endsWith("\n") ? STABLE_DURATION : UNTERMINATED_STABLE_DURATION;
    if (timeSinceChange != null && timeSinceChange.elapsed().compareTo(requiredDuration) < 0) {
      throw new IOException(
          "%s has changed, and is used once it has stayed the same for %d s"
              .formatted(file, requiredDuration.toSeconds()));
    }
    return splitLines(newContent);
  }

  private static List<String> splitLines(String text) {
    return text.replaceFirst("^\uFEFF", "").lines().toList();
  }

  private static @Nullable String findName(Map<String, ImportSource> entries, String key) {
    ImportSource entry = entries.get(key);
    if (entry != null) {
      return entry.name();
    }
    for (String suffix : COMPANION_SUFFIXES) {
      ImportSource project =
          key.endsWith(suffix)
              ? entries.get(key.substring(0, key.length() - suffix.length()))
              : null;
      if (project != null) {
        return project.name() + suffix;
      }
    }
    return null;
  }

  private Map<String, ImportSource> parseEntries(List<String> lines, Path path, String prefix)
      throws IOException {
    Path root = path.toRealPath();
    Path givenRoot = path.toAbsolutePath().normalize();
    Map<String, ImportSource> entries = new LinkedHashMap<>();
    for (int index = 0; index < lines.size(); index++) {
      String line = lines.get(index).strip();
      if (line.isEmpty() || line.startsWith("#")) {
        continue;
      }
      String location = file + ":" + (index + 1) + ": ";
      Matcher entry = ENTRY.matcher(line);
      if (!entry.matches()) {
        throw new IOException(location + "expected a path, white space and a name: " + line);
      }
      Path directory = root.resolve(entry.group(1)).normalize();
      if (!directory.startsWith(root) && directory.startsWith(givenRoot)) {
        directory = root.resolve(givenRoot.relativize(directory));
      }
      if (!directory.startsWith(root)) {
        throw new IOException(location + entry.group(1) + " is not below " + root);
      }
      ImportSource source = new ImportSource(prefix + entry.group(2), directory);
      if (entries.put(formatKey(directory), source) != null) {
        throw new IOException(location + entry.group(1) + " is listed twice");
      }
    }
    if (entries.isEmpty()) {
      throw new IOException(file + " has no entries");
    }
    return entries;
  }

  private static String formatKey(Path directory) {
    return directory.toString().replaceFirst("/?\\.git$", "");
  }
}
