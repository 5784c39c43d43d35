package dev.mover.git.refs;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RefTableTest {
  private static final List<String> DIRECTORIES =
      List.of("refs/heads/", "refs/tags/", "refs/tags/\377", "refs/x/1/");

  private final Random random = new Random(1);
  private final SortedMap<String, ObjectId> expected = new TreeMap<>();

  @Test
  void matchesASortedMapWhileItGrowsToThreeLevelsAndShrinksToNothing() {
    RefTable table = RefTable.EMPTY;
    for (int step = 0; step < 6000; step++) {
      Ref ref = recordRandomUpdate();
      table = table.withValue(ref.getName(), ref.getId());
      assertThat(table.getValue(ref.getName())).isEqualTo(ref.getId());
      if (step % 500 == 0) {
        assertContent(table, expected);
      }
    }
    RefTable snapshot = table;
    SortedMap<String, ObjectId> expectedSnapshot = new TreeMap<>(expected);
    List<String> names = new ArrayList<>(expected.keySet());
    Collections.shuffle(names, random);
    for (String name : names) {
      assertThat(table.getValue(name)).isEqualTo(expected.remove(name));
      table = table.withValue(name, ObjectId.zeroId());
      if (expected.size() % 500 == 0 || expected.size() < 40) {
        assertContent(table, expected);
      }
    }
    assertContent(snapshot, expectedSnapshot);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 32, 33, 1025})
  void buildsFromOrderedRefsAndThenFromUnorderedOnes(int refCount) {
    while (expected.size() < refCount) {
      var _ = recordRandomUpdate();
    }
    RefTable.Builder builder = new RefTable.Builder();
    expected.forEach((name, id) -> builder.addRef(new Ref(name, id)));
    assertContent(builder.build(), expected);

    for (int step = 0; step < 300; step++) {
      builder.addRef(recordRandomUpdate());
    }
    assertContent(builder.build(), expected);
  }

  @Test
  void appliesSmallAndLargeBatchesOfUpdates() {
    RefTable table = RefTable.EMPTY;
    for (int updateCount : List.of(1000, 5, 2000)) {
      table =
          table.withUpdates(
              Stream.generate(this::recordRandomUpdate)
                  .limit(updateCount)
                  .map(ref -> new RefUpdate(ref.getName(), ObjectId.zeroId(), ref.getId()))
                  .toList());
      assertContent(table, expected);
    }
  }

  @Test
  void peelsOnlyTheRefsThatChangedSinceTheLastListing() throws IOException {
    List<ObjectId> peeledIds = new ArrayList<>();
    TagPeeler peeler =
        id -> {
          peeledIds.add(id);
          return id.equals(createId(3)) ? createId(1) : id;
        };
    RefTable table =
        RefTable.EMPTY.withValue("refs/tags/a", createId(1)).withValue("refs/tags/b", createId(2));
    assertThat(table.selectPrefix("").getFirst().hasAnnotatedTags(peeler)).isFalse();

    table = table.withValue("refs/heads/a", createId(4)).withValue("refs/tags/b", createId(3));
    assertThat(table.selectPrefix("refs/tags/a").getFirst().hasAnnotatedTags(peeler)).isFalse();
    RefRange tags = table.selectPrefix("refs/tags/").getFirst();
    assertThat(tags.hasAnnotatedTags(peeler)).isTrue();
    assertThat(tags.findTagTarget(1, peeler)).isEqualTo(createId(1));
    assertThat(peeledIds).containsExactly(createId(1), createId(2), createId(3));
  }

  private Ref recordRandomUpdate() {
    String name = DIRECTORIES.get(random.nextInt(DIRECTORIES.size())) + random.nextInt(1000);
    ObjectId id = createId(random.nextInt(5));
    expected.compute(name, (_, _) -> id.equals(ObjectId.zeroId()) ? null : id);
    return new Ref(name, id);
  }

  private static void assertContent(RefTable table, SortedMap<String, ObjectId> refs) {
    assertThat(table.getRefCount()).isEqualTo(refs.size());
    assertThat(Iterables.transform(table, ref -> Map.entry(ref.getName(), ref.getId())))
        .containsExactlyElementsOf(refs.entrySet());
    for (String prefix : Iterables.concat(DIRECTORIES, List.of("", "a", "refs/tags/12", "z"))) {
      assertThat(
              table.selectPrefix(prefix).stream()
                  .map(range -> range.getPacketLines(0).toString(ISO_8859_1))
                  .collect(Collectors.joining()))
          .isEqualTo(
              refs.entrySet().stream()
                  .filter(ref -> ref.getKey().startsWith(prefix))
                  .map(ref -> ref.getValue().name() + " " + ref.getKey() + "\n")
                  .map(line -> "%04x%s".formatted(line.length() + 4, line))
                  .collect(Collectors.joining()));
    }
  }

  private static ObjectId createId(int value) {
    return new ObjectId(value, 0, 0, 0, value);
  }
}
