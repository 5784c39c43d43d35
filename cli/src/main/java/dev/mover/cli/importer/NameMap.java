package dev.mover.cli.importer;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Names repositories by a file whose lines hold a path, white space and a name. */
public final class NameMap {
  private static final Pattern ENTRY = Pattern.compile("([^\\x00]*[^\\s\\x00])\\s+(\\S+)");

  /** GitLab stores these beside the project's repository. */
  private static final Pattern COMPANION = Pattern.compile("(.*)(\\.wiki|\\.design)");

  private NameMap() {}

  /**
   * Returns the repositories below {@code path} that {@code file} names, and reports the others to
   * {@code notices}. An entry without a repository is returned too, so that its inspection fails.
   */
  public static List<ImportSource> findRepositories(
      Path path, Path file, @Nullable String prefix, Consumer<String> notices) throws IOException {
    Map<String, ImportSource> entries =
        parseEntries(file, path, prefix == null ? "" : prefix + "/");
    Map<String, ImportSource> unmatchedEntries = new LinkedHashMap<>(entries);
    List<ImportSource> sources = new ArrayList<>();
    for (ImportSource found : RepositoryFinder.findRepositories(path, null, notices)) {
      String key = formatKey(found.gitDirectory());
      String name = findName(entries, key);
      unmatchedEntries.remove(key);
      if (name == null) {
        notices.accept(found.gitDirectory() + " is not in " + file + " and is skipped");
      } else {
        sources.add(new ImportSource(name, found.gitDirectory()));
      }
    }
    sources.addAll(unmatchedEntries.values());
    return sources;
  }

  private static @Nullable String findName(Map<String, ImportSource> entries, String key) {
    ImportSource entry = entries.get(key);
    if (entry != null) {
      return entry.name();
    }
    Matcher companion = COMPANION.matcher(key);
    ImportSource project = companion.matches() ? entries.get(companion.group(1)) : null;
    return project == null ? null : project.name() + companion.group(2);
  }

  private static Map<String, ImportSource> parseEntries(Path file, Path path, String prefix)
      throws IOException {
    List<String> lines;
    try {
      lines = Files.readString(file).replaceFirst("^\uFEFF", "").lines().toList();
    } catch (CharacterCodingException e) {
      throw new IOException(file + " is not UTF-8 text", e);
    }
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
