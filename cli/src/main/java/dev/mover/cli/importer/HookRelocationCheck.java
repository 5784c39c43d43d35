package dev.mover.cli.importer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Detects a hook that would silently skip its checks after {@link FenceHooks} has moved it. It then
 * sees its siblings as symbolic links, which find(1) neither enters nor matches with "-type f".
 */
final class HookRelocationCheck {
  /** A number sign before a quote may be inside a string. */
  private static final Pattern COMMENT = Pattern.compile("^\\h*#.*|\\h#[^\"']*$");

  /** A line that only prints text: it has no substitution and no second command. */
  private static final Pattern MESSAGE = Pattern.compile("\\h*(echo|printf)\\h[^`(|;&]*(&2)?");

  /** The directory walks of Perl, Python and Ruby, which by default enter no symbolic link. */
  private static final Pattern LIBRARY_WALK =
      Pattern.compile(
          "\\b((use|require)\\h+File::Find|os\\.f?walk|from\\h+os\\h+import\\h.*\\bf?walk|Find\\.find)\\b"
              + "|\\.rglob\\(|\\.walk\\((\\)|top_down|on_error)");

  /** The globs of pathlib, Ruby and Bash, whose "**" enters no link. Python's glob.glob does. */
  private static final Pattern GLOB_CALL =
      Pattern.compile("(?<!\\bglob)\\.glob\\b|\\bDir\\[|\\bglobstar\\b");

  private static final Pattern RECURSIVE_WILDCARD =
      Pattern.compile("(?<!\\*)\\*\\*/|[/\"']\\*\\*[\"']");

  private static final Pattern LIBRARY_WALK_FOLLOWS_LINKS =
      Pattern.compile(
          "\\bfollow(_fast)?\\h*=>\\h*1|\\b(followlinks|(follow|recurse)_symlinks)\\h*=\\h*True");

  /** Matches a command line or an argument list, but not a message such as "cannot find $ref". */
  private static final Pattern FIND_CALL =
      Pattern.compile(
          "(?<![.\\w-])(?<!not |n't |\\bto )g?find(?=\\h++([-\"'`$%{\\\\*~]|[\\w-]*+[./]|[\\w-]++(\\h*+\\||\\h++-\\w))|[\"'],)"
              + "|(?<=[(`;&|]|^)\\h*+(\\S*bin/)?find(?=\\h*+[|)`]|\\h++[\\w-]++\\h*+[)`])"
              + "|\\$\\{?FIND\\b\\}?\"?");

  /** The option -H follows only the start point, which must then be an entry of the directory. */
  private static final Pattern FOLLOWS_LINKS =
      Pattern.compile(
          "[\\h\"',]*+(-L|-H[\"'],|-H\\h(?>.*?(?=\\h-|\\h*+[|;]|$))(?<=[./][\\w-]{1,255}/?[\"')`]{0,3}))");

  private static final Pattern OWN_DIRECTORY =
      Pattern.compile(
          "dirname|%/\\*|__file__|__dir__|FindBin|\\$\\{?0\\}?\"?[.*_-]", Pattern.CASE_INSENSITIVE);

  /** A segment of a path, or the argument of a shell's "." or "source". */
  private static final Pattern FILE_NAME =
      Pattern.compile("(/|(?<![^\\s;])(\\.|source)\\h+\"?)(?<name>[^\\s/\"'`;|&<>()]+)");

  private HookRelocationCheck() {}

  /**
   * Throws if {@code hook} calls find on the links, or a file in its directory that it names, also
   * through other such files, or one of its chain in HOOK.d.
   */
  static void requireRelocatable(Path hookDirectory, Path hook) throws IOException {
    if (!Files.isRegularFile(hook) || !Files.isExecutable(hook)) {
      return;
    }
    List<Path> entries = listEntries(hookDirectory);
    boolean hasSubdirectory =
        entries.stream().anyMatch(entry -> Files.isDirectory(entry, LinkOption.NOFOLLOW_LINKS));
    Map<Path, String> scripts = readReachableScripts(hook, entries);
    if (hasSubdirectory || scripts.values().stream().anyMatch(OWN_DIRECTORY.asPredicate())) {
      for (Map.Entry<Path, String> script : scripts.entrySet()) {
        requireNoFindCall(script.getKey(), script.getValue());
      }
    }
    Path chainDirectory = hook.resolveSibling(hook.getFileName() + ".d");
    for (Path file : entries) {
      if (file.startsWith(chainDirectory) && Files.isRegularFile(file)) {
        String script = readScript(file);
        if (OWN_DIRECTORY.matcher(script).find()) {
          requireNoFindCall(file, script);
        }
      }
    }
  }

  /** Lists the tree below {@code directory}, without the mirror of its parent. */
  private static List<Path> listEntries(Path directory) throws IOException {
    List<Path> entries = new ArrayList<>();
    for (Path entry : MoreFiles.listFiles(directory)) {
      if (!entry.endsWith(FenceHooks.PARENT_MIRROR_DIRECTORY)) {
        entries.add(entry);
        if (Files.isDirectory(entry, LinkOption.NOFOLLOW_LINKS) && Files.isReadable(entry)) {
          entries.addAll(listEntries(entry));
        }
      }
    }
    return entries;
  }

  private static Map<Path, String> readReachableScripts(Path hook, List<Path> entries)
      throws IOException {
    ListMultimap<String, Path> entriesByName =
        Multimaps.index(entries, entry -> String.valueOf(entry.getFileName()));
    Map<Path, String> scripts = new LinkedHashMap<>();
    Deque<Path> pending = new ArrayDeque<>(List.of(hook));
    while (!pending.isEmpty()) {
      Path file = pending.remove();
      if (!scripts.containsKey(file)) {
        String script = readScript(file);
        scripts.put(file, script);
        FILE_NAME
            .matcher(script)
            .results()
            .flatMap(match -> entriesByName.get(match.group("name")).stream())
            .filter(Files::isRegularFile)
            .forEach(pending::add);
      }
    }
    return scripts;
  }

  private static void requireNoFindCall(Path file, String script) throws IOException {
    List<String> lines = script.lines().toList();
    boolean hasGlobCall = GLOB_CALL.matcher(script).find();
    for (int index = 0; index < lines.size(); index++) {
      String line = COMMENT.matcher(lines.get(index)).replaceFirst("");
      if (MESSAGE.matcher(line).matches()) {
        continue;
      }
      boolean walksTree =
          LIBRARY_WALK.matcher(line).find()
              || (hasGlobCall && RECURSIVE_WILDCARD.matcher(line).find());
      if (walksTree && !LIBRARY_WALK_FOLLOWS_LINKS.matcher(script).find()) {
        throw new IOException(
            "cannot block writes: line %d of %s walks a directory tree, which would skip the files beside the hook once they are symbolic links; make it follow links (Perl: 'follow => 1', Python: 'followlinks=True') or use a glob without '**', and repeat the command"
                .formatted(index + 1, file));
      }
      for (Matcher call = FIND_CALL.matcher(line); call.find(); ) {
        if (!FOLLOWS_LINKS.matcher(line).region(call.end(), line.length()).lookingAt()) {
          throw new IOException(
              "cannot block writes: line %d of %s calls find, which would skip the files beside the hook once they are symbolic links; make it call 'find -L' and repeat the command"
                  .formatted(index + 1, file));
        }
      }
    }
  }

  /** Returns a binary string, which is empty for a compiled program or an unreadable file. */
  private static String readScript(Path file) throws IOException {
    String content = Files.isReadable(file) ? Files.readString(file, ISO_8859_1) : "";
    return content.startsWith("#!") || content.indexOf('\0') < 0 ? content : "";
  }
}
