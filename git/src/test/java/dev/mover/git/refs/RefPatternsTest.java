package dev.mover.git.refs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.git.wire.PacketLines;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.eclipse.jgit.lib.ObjectId;

class RefPatternsTest {
  private static final List<String> PARTS = List.of("a", "b", "/a", "/b", "-", "é");

  @Property(seed = "1", tries = 300)
  void viewListsExactlyTheRefsThatNoPatternSelects(@ForAll long seed) {
    Random random = new Random(seed);
    List<String> patterns =
        Stream.generate(() -> createName(random, 3) + (random.nextBoolean() ? "*" : ""))
            .limit(1 + random.nextInt(4))
            .toList();
    SortedSet<String> visibleNames = new TreeSet<>();
    RefTable table = RefTable.EMPTY;
    for (int count = random.nextInt(1000); count > 0; count--) {
      String name = createName(random, 6);
      table = table.withValue(PacketLines.encodeText(name), new ObjectId(1, 0, 0, 0, 0));
      if (patterns.stream().noneMatch(pattern -> isSelected(pattern, name))) {
        visibleNames.add(PacketLines.encodeText(name));
      }
    }
    RefTable view = table.withoutRefs(new RefPatterns(patterns));

    assertThat(view).extracting(Ref::getName).containsExactlyElementsOf(visibleNames);
    assertThat(view.getRefCount()).isEqualTo(visibleNames.size());
    table.forEach(
        ref ->
            assertThat(view.findRef(ref.getName()) != null)
                .isEqualTo(visibleNames.contains(ref.getName())));
    for (String prefix : List.of("", PacketLines.encodeText(createName(random, 2)))) {
      List<String> listed = new ArrayList<>();
      for (RefRange range : view.selectPrefix(prefix)) {
        assertThat(range.getRefCount()).isPositive();
        IntStream.range(0, range.getRefCount())
            .forEach(index -> listed.add(range.getRef(index).getName()));
      }
      assertThat(listed)
          .isEqualTo(visibleNames.stream().filter(name -> name.startsWith(prefix)).toList());
    }
  }

  private static boolean isSelected(String pattern, String name) {
    return pattern.endsWith("*")
        ? name.startsWith(pattern.replace("*", ""))
        : (name + "/").startsWith(pattern + "/");
  }

  private static String createName(Random random, int maxPartCount) {
    return random
        .ints(1 + random.nextInt(maxPartCount), 0, PARTS.size())
        .mapToObj(PARTS::get)
        .collect(Collectors.joining("", "refs/x", ""));
  }
}
