package dev.mover.git.refs;

import dev.mover.git.wire.PacketLines;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.eclipse.jgit.lib.Constants;

/**
 * The ref files of a git directory that the store did not write. Names and contents are binary
 * strings, and nothing is resolved or validated.
 *
 * @param loose the content of HEAD and of each file below refs/
 * @param packed the hexadecimal value of each ref in packed-refs
 */
public record ForeignRefFiles(Map<String, String> loose, Map<String, String> packed) {
  public static ForeignRefFiles read(Path gitDirectory) throws IOException {
    // Loose refs are read first, because git packs a ref before it unlinks the loose file.
    Map<String, String> loose = new TreeMap<>();
    for (var entry : LooseRefs.listRefs(gitDirectory).refs().entrySet()) {
      loose.put(entry.getKey(), interpretLink(entry.getValue().path(), entry.getValue().content()));
    }
    Path headFile = gitDirectory.resolve(Constants.HEAD);
    String headContent = LooseRefs.readContent(headFile);
    loose.put(Constants.HEAD, interpretLink(headFile, headContent == null ? "" : headContent));

    Map<String, String> packed = new TreeMap<>();
    List<String> problems = new ArrayList<>();
    new PackedRefsFile(gitDirectory)
        .readRefs(ref -> packed.put(ref.getName(), ref.getId().name()), problems::add);
    // Old versions of git did not sort the file.
    problems.removeIf(problem -> problem.endsWith(PackedRefsFile.UNSORTED_PROBLEM));
    if (!problems.isEmpty()) {
      throw new IOException(PacketLines.decodeText(problems.getFirst()));
    }
    return new ForeignRefFiles(loose, packed);
  }

  /**
   * With core.preferSymlinkRefs, git stores a symbolic ref as a symbolic link. It follows one whose
   * target has "..", which is not a ref name.
   */
  private static String interpretLink(Path file, String content) throws IOException {
    String target = Files.isSymbolicLink(file) ? Files.readSymbolicLink(file).toString() : "";
    return target.startsWith(Constants.R_REFS) && !target.contains("..")
        ? "ref: " + PacketLines.encodeText(target)
        : content;
  }
}
