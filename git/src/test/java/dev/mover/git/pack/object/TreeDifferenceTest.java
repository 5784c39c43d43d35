package dev.mover.git.pack.object;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;

class TreeDifferenceTest {
  /** Each number encodes one of 4 names, 2 modes and 4 ids, so entries often match in part. */
  @Property(seed = "1", tries = 5000)
  void skipsOnlyEntriesOfKnownTree(
      @ForAll @Size(max = 12) List<@IntRange(max = 31) Integer> entries,
      @ForAll @Size(max = 12) List<@IntRange(max = 31) Integer> knownEntries)
      throws IOException {
    Set<Integer> unvisitedLinks = new HashSet<>();
    entries.stream()
        .filter(entry -> !knownEntries.contains(entry))
        .forEach(entry -> unvisitedLinks.add(entry / 4));
    TreeDifference difference = new TreeDifference(encodeTree(entries), encodeTree(knownEntries));
    while (difference.findNextEntry()) {
      unvisitedLinks.remove(
          difference.getId().getByte(19) * 2 + (difference.getType() == OBJ_TREE ? 1 : 0));
    }
    assertThat(unvisitedLinks).isEmpty();
  }

  private static byte[] encodeTree(List<Integer> entries) {
    StringBuilder tree = new StringBuilder();
    for (int entry : entries) {
      tree.append(entry / 4 % 2 == 1 ? "40000 " : "100644 ")
          .append(List.of("a", "a.c", "ab", "b").get(entry % 4));
      tree.append("\0".repeat(20)).append((char) (entry / 8));
    }
    return tree.toString().getBytes(ISO_8859_1);
  }
}
