package dev.mover.protocol.namespace;

import static dev.mover.protocol.namespace.NamespaceScript.formatWrite;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.protocol.ChangeRange;
import dev.mover.protocol.GetChangesResponse;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class RemaindersTest {
  private static final String PIN = "feature_level: 4 pin { move_epoch: 2 allows_remainder: true }";
  private static final String EXPIRE_CHANGES = "expire_changes { move_epoch: 2 }";

  private final NamespaceScript source = new NamespaceScript(1);

  @BeforeEach
  void createSource() {
    source.expectAccepted(
        "create { spec { kind: REPOSITORY } }", formatWrite(1), formatWrite(2), formatWrite(3));
  }

  @Test
  void sealKeepsItsRemainderInCheckpointsUntilRetire() {
    source.expectAccepted(PIN, formatSeal(1, 3));

    assertThat(source.getRecord().getDigest().toStringUtf8()).isEqualTo("end");
    NamespaceStateMachine restarted =
        NamespaceStateMachine.fromCheckpoint(source.state.createCheckpoint());
    ChangeRange rest = restarted.findRemainder(source.id, 2).orElseThrow();
    assertThat(rest.getBaseVersion()).isEqualTo(2);
    assertThat(rest.getChangesList())
        .extracting(change -> change.getReceipt().getVersion())
        .containsExactly(3L);
    assertThat(restarted.findRemainder(source.id, 0)).isEmpty();

    source.expectAccepted("retire { move_epoch: 2 }");
    assertThat(source.state.findRemainder(source.id, 1)).isEmpty();
  }

  @Test
  void remainderMustLeadFromTheDestinationToTheSource() {
    source.expectAccepted(PIN);
    source.expectRejected(
        formatSeal(1, 2),
        formatSeal(1, 4),
        formatSeal(2, 3).replace("seal { version: 2", "seal { version: 1"),
        formatSeal(1, 3).replace("source_digest: 'base'", "source_digest: 'other'"));
  }

  @Test
  void remainderNeedsAPinThatAllowsItAtLevel4() {
    source.expectAccepted(PIN.replace("level: 4", "level: 3"));
    source.expectRejected(formatSeal(1, 3), EXPIRE_CHANGES);
  }

  @Test
  void abortWithdrawsThePermissionOfItsPin() {
    source.expectAccepted(PIN, "abort { move_epoch: 2 }", "feature_level: 4 pin { move_epoch: 3 }");
    source.expectRejected(formatSeal(1, 3).replace("epoch: 2", "epoch: 3"));
  }

  @Test
  void restageAndASealForTheSameVersionExcludeEachOther() {
    GetChangesResponse withoutRange = GetChangesResponse.newBuilder().setVersion(3).build();
    source.expectAccepted(PIN);
    assertThat(Remainders.planExpiry(source.getRecord(), withoutRange)).isPresent();

    source.expectAccepted(EXPIRE_CHANGES, formatWrite(4));
    assertThat(Remainders.planExpiry(source.getRecord(), withoutRange)).isEmpty();
    source.expectRejected(formatSeal(2, 4));

    source.expectAccepted(formatSeal(3, 4));
    source.expectRejected(EXPIRE_CHANGES);
  }

  private static String formatSeal(long baseVersion, long endVersion) {
    StringBuilder changes = new StringBuilder();
    for (long version = baseVersion + 1; version <= endVersion; version++) {
      changes.append("changes { receipt { version: %d } } ".formatted(version));
    }
    return """
        seal { version: %d digest: 'base' source_digest: 'base'
          destination { namespace: 'ns-2' epoch: 2 } remainder { base_version: %d digest: 'end' %s } }
        """
        .formatted(baseVersion, baseVersion, changes);
  }
}
