package dev.mover.cli.importer;

import com.google.common.base.CharMatcher;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Maps;
import com.google.common.io.Closer;
import dev.mover.git.refs.ForeignRefFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/**
 * The refs and HEAD that git sees in a git directory, with names as binary strings.
 *
 * <p>JGit's ref database is not used. It ignores the refs of a linked work tree, misreads symbolic
 * links, skips corrupt files silently, and merges names in an order that differs from git's.
 */
final class StoredRefs {
  private static final String SYMBOLIC_PREFIX = "ref:";

  /** Git's limit. */
  private static final int MAX_SYMBOLIC_DEPTH = 5;

  /** Each work tree has its own refs with these prefixes, and its own HEAD. */
  private static final ImmutableList<String> WORK_TREE_PREFIXES =
      ImmutableList.of("refs/bisect/", "refs/rewritten/", "refs/worktree/");

  /** What a loose file would hold for each ref. */
  private final SortedMap<String, String> contents;

  private final Set<String> corruptNames;

  private final Map<String, String> shadowedValues;

  private StoredRefs(
      SortedMap<String, String> contents,
      Set<String> corruptNames,
      Map<String, String> shadowedValues) {
    this.shadowedValues = shadowedValues;
    this.contents = contents;
    this.corruptNames = corruptNames;
  }

  static StoredRefs read(
      Path gitDirectory, Path commonDirectory, boolean usesReftable, Consumer<String> warnings)
      throws IOException {
    Set<String> corruptNames = new HashSet<>();
    Map<String, String> shadowedValues = new TreeMap<>();
    SortedMap<String, String> contents =
        readDirectory(commonDirectory, usesReftable, corruptNames, shadowedValues, warnings);
    if (!Files.isSameFile(gitDirectory, commonDirectory)) {
      SortedMap<String, String> own =
          readDirectory(gitDirectory, usesReftable, corruptNames, shadowedValues, warnings);
      own.keySet().removeIf(name -> !belongsToWorkTree(name));
      contents.keySet().removeIf(StoredRefs::belongsToWorkTree);
      contents.putAll(own);
    }
    return new StoredRefs(contents, corruptNames, shadowedValues);
  }

  /** Returns the refs whose loose file holds neither an id nor a symbolic ref. */
  Set<String> getCorruptNames() {
    return corruptNames;
  }

  /** Returns the value in packed-refs of each ref that also has a loose file. */
  Map<String, String> getShadowedValues() {
    return shadowedValues;
  }

  /** Returns the names below refs/. */
  Set<String> getNames() {
    return contents.subMap(Constants.R_REFS, Constants.R_REFS + Character.MAX_VALUE).keySet();
  }

  /** Follows symbolic refs and returns the last name, which need not exist, or null for a cycle. */
  @Nullable String findLeafName(String name) {
    String current = name;
    for (int depth = 0; depth <= MAX_SYMBOLIC_DEPTH; depth++) {
      String content = contents.getOrDefault(current, "");
      if (!content.startsWith(SYMBOLIC_PREFIX)) {
        return current;
      }
      current = content.substring(SYMBOLIC_PREFIX.length()).strip();
    }
    return null;
  }

  /** Returns the value to which {@code name} resolves, or null if it is dangling or corrupt. */
  @Nullable ObjectId findValue(String name) {
    String leafName = findLeafName(name);
    return leafName == null ? null : parseId(contents.getOrDefault(leafName, ""));
  }

  private static boolean belongsToWorkTree(String name) {
    return name.equals(Constants.HEAD) || WORK_TREE_PREFIXES.stream().anyMatch(name::startsWith);
  }

  /** Like git, ignores whatever follows the id after white space. */
  private static @Nullable ObjectId parseId(String content) {
    int end = CharMatcher.whitespace().indexIn(content);
    String digits = end < 0 ? content : content.substring(0, end);
    return ObjectId.isId(digits) && !digits.equals(ObjectId.zeroId().name())
        ? ObjectId.fromString(digits)
        : null;
  }

  private static SortedMap<String, String> readDirectory(
      Path directory,
      boolean usesReftable,
      Set<String> corruptNames,
      Map<String, String> shadowedValues,
      Consumer<String> warnings)
      throws IOException {
    return usesReftable
        ? readReftables(directory)
        : readFiles(directory, corruptNames, shadowedValues, warnings);
  }

  private static SortedMap<String, String> readFiles(
      Path directory,
      Set<String> corruptNames,
      Map<String, String> shadowedValues,
      Consumer<String> warnings)
      throws IOException {
    ForeignRefFiles files = ForeignRefFiles.read(directory);
    SortedMap<String, String> contents = new TreeMap<>(files.packed());
    shadowedValues.putAll(Maps.filterKeys(files.packed(), files.loose()::containsKey));
    files
        .loose()
        .forEach(
            (name, content) -> {
              boolean isCorrupt = parseId(content) == null && !content.startsWith(SYMBOLIC_PREFIX);
              if (isCorrupt) {
                corruptNames.add(name);
              }
              if (isCorrupt && contents.containsKey(name)) {
                warnings.accept(
                    name
                        + " is imported with its older value from packed-refs: its file is corrupt");
              } else {
                contents.put(name, content);
              }
            });
    return contents;
  }

  private static SortedMap<String, String> readReftables(Path directory) throws IOException {
    Path listFile = directory.resolve(Constants.REFTABLE, Constants.TABLES_LIST);
    List<String> fileNames = Files.readAllLines(listFile);
    while (true) {
      try {
        return readTables(fileNames.stream().map(listFile::resolveSibling).toList());
      } catch (NoSuchFileException e) {
        // A compaction replaces the list before it unlinks tables.
        List<String> currentNames = Files.readAllLines(listFile);
        if (currentNames.equals(fileNames)) {
          throw e;
        }
        fileNames = currentNames;
      }
    }
  }

  /** Opens all {@code files}, oldest first, before it reads any, because git unlinks them soon. */
  private static SortedMap<String, String> readTables(List<Path> files) throws IOException {
    try (Closer closer = Closer.create()) {
      List<InputStream> inputs = new ArrayList<>();
      for (Path file : files) {
        inputs.add(closer.register(Files.newInputStream(file)));
      }
      SortedMap<String, String> contents = new TreeMap<>();
      for (int index = 0; index < files.size(); index++) {
        ReftableRefs.applyTable(files.get(index), inputs.get(index).readAllBytes(), contents);
      }
      return contents;
    }
  }
}
