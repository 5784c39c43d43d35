package dev.mover.protocol.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.protocol.Attributes;
import dev.mover.protocol.ImportCondition;
import dev.mover.protocol.ImportRecord;
import dev.mover.protocol.RefSet;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

final class ClientChangedRefsTest {
  private final Random random = new Random(1);

  @Test
  void keepsEveryNameAndMatchesFewOthers() {
    List<Long> hashes = random.longs(500).boxed().toList();

    RefSet refs = recordWrites(hashes);

    assertThat(hashes).allMatch(hash -> ClientChangedRefs.containsHash(refs, hash));
    assertThat(random.longs(100_000).filter(hash -> ClientChangedRefs.containsHash(refs, hash)))
        .hasSizeLessThan(100);
    assertThat(refs.getSerializedSize()).isLessThan(1600);
  }

  @Test
  void saturatedFilterBecomesTheSetOfAllNames() {
    assertThat(recordWrites(random.longs(2000).boxed().toList()))
        .isEqualTo(ClientChangedRefs.ALL_NAMES);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class, value = "import-reports-false-conflict")
  void importOfAnUnchangedRefIsAdmittedAfterClientsHaveChangedManyOthers() {
    RefSet changedRefs = recordWrites(random.longs(2000).boxed().toList());
    Attributes attributes = Attributes.newBuilder().setClientChangedRefs(changedRefs).build();
    ImportCondition condition =
        ImportCondition.newBuilder().setResolvedRefs(RefSet.getDefaultInstance()).build();

    assertThat(ClientChangedRefs.admitImport(attributes, condition, List.of(random.nextLong())))
        .isPresent();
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
