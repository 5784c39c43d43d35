package dev.mover.protocol.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mover.protocol.Attributes;
import dev.mover.protocol.ImportCondition;
import dev.mover.protocol.ImportRecord;
import dev.mover.protocol.RefSet;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ClientChangedRefsTest {
  private final Random random = new Random(1);

  @Test
  void keepsEveryNameUpToItsLimitAndThenHasAll() {
    List<Long> hashes = random.longs(ClientChangedRefs.MAX_NAME_COUNT + 1).boxed().toList();

    assertThat(recordWrites(hashes.subList(1, hashes.size())).getNameHashesList())
        .isEqualTo(hashes.subList(1, hashes.size()));
    assertThat(recordWrites(hashes)).isEqualTo(ClientChangedRefs.ALL_NAMES);
  }

  @Test
  void readsTheBloomFilterOfVersion030() {
    BitSet filter = new BitSet();
    IntStream.of(3567, 5606, 618, 3313, 5206, 2330, 7172).forEach(filter::set);
    ClientChangedRefs refs =
        new ClientChangedRefs(
            RefSet.newBuilder()
                .setOverflowFilter(ByteString.copyFrom(filter.toByteArray()))
                .build());

    assertThat(refs.containsHash(0x0123456789abcdefL)).isTrue();
    assertThat(random.longs(100_000).filter(refs::containsHash)).isEmpty();
  }

  @Test
  void importWithoutResolvedRefsRemovesOnlyTheRefsThatItReplaces() {
    Attributes attributes =
        Attributes.newBuilder().setClientChangedRefs(recordWrites(List.of(1L, 2L))).build();
    ImportCondition checked =
        ImportCondition.newBuilder().setResolvedRefs(RefSet.getDefaultInstance()).build();
    assertThat(ClientChangedRefs.admitImport(attributes, checked, List.of(1L))).isEmpty();

    Attributes next =
        ClientChangedRefs.admitImport(attributes, ImportCondition.getDefaultInstance(), List.of(1L))
            .orElseThrow();

    assertThat(ClientChangedRefs.admitImport(next, checked, List.of(1L))).isPresent();
    assertThat(ClientChangedRefs.admitImport(next, checked, List.of(2L))).isEmpty();
  }

  private static RefSet recordWrites(List<Long> hashes) {
    Attributes attributes =
        Attributes.newBuilder().setLastImport(ImportRecord.newBuilder().setWriteId("id")).build();
    for (long hash : hashes) {
      attributes = ClientChangedRefs.recordClientWrite(attributes, List.of(hash));
    }
    return attributes.getClientChangedRefs();
  }
}
