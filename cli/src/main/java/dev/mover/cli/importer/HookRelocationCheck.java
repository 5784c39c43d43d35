package dev.mover.cli.importer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Detects a hook that would silently skip its checks after {@link FenceHooks} has moved it. It then
 * sees its siblings as symbolic links, which find(1) neither enters nor matches with "-type f".
 */
final class HookRelocationCheck {
  private static final Pattern COMMENT = Pattern.compile("(^|\\h)#.*");

  /** Matches a command line or an argument list, but not a message such as "cannot find $ref". */
  private static final Pattern FIND_WITHOUT_LINKS =
      Pattern.compile(
          "(?<![.\\w-])(?<!not |n't |\\bto )find(\\h++(?!-[HL])([-\"'`$%{\\\\]|\\w*[./])|[\"'],\\h*+(?![\"']-[HL]))");

  private static final Pattern OWN_DIRECTORY =
      Pattern.compile("dirname\\W+(0|BASH_SOURCE)|\\$\\{(0|BASH_SOURCE\\S*)%");

  private HookRelocationCheck() {}

  /** Throws if {@code hook}, or a file that it names in its directory, calls find on the links. */
  static void requireRelocatable(Path hookDirectory, Path hook) throws IOException {
    if (!Files.isRegularFile(hook) || !Files.isExecutable(hook)) {
      return;
    }
    String script = readScript(hook);
    List<Path> entries = MoreFiles.listFiles(hookDirectory);
    List<Path> subdirectories =
        entries.stream()
            .filter(entry -> !entry.endsWith(FenceHooks.PARENT_MIRROR_DIRECTORY))
            .filter(entry -> Files.isDirectory(entry, LinkOption.NOFOLLOW_LINKS))
            .toList();
    if (subdirectories.isEmpty() && !OWN_DIRECTORY.matcher(script).find()) {
      return;
    }
    requireNoFindCall(hook, script);
    List<Path> candidates = new ArrayList<>(entries);
    for (Path subdirectory : subdirectories) {
      if (Files.isReadable(subdirectory)) {
        candidates.addAll(MoreFiles.listFiles(subdirectory));
      }
    }
    for (Path file : candidates) {
      if (Files.isRegularFile(file) && script.contains("/" + hookDirectory.relativize(file))) {
        requireNoFindCall(file, readScript(file));
      }
    }
  }

  private static void requireNoFindCall(Path file, String script) throws IOException {
    List<String> lines = script.lines().toList();
    for (int index = 0; index < lines.size(); index++) {
      if (FIND_WITHOUT_LINKS.matcher(COMMENT.matcher(lines.get(index)).replaceFirst("")).find()) {
        throw new IOException(
            "cannot block writes: line %d of %s calls find, which would skip the files beside the hook once they are symbolic links; make it call 'find -L' and repeat the command"
                .formatted(index + 1, file));
      }
    }
  }

  /** Returns a binary string, which is empty for a compiled program or an unreadable file. */
  private static String readScript(Path file) throws IOException {
    String content = Files.isReadable(file) ? Files.readString(file, ISO_8859_1) : "";
    return content.startsWith("#!") || content.indexOf('\0') < 0 ? content : "";
  }
}
