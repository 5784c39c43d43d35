package dev.mover.protocol.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.protocol.FeatureLevel;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The names and the backup from which an erased directory is rebuilt. */
final class BackupStateTest {
  private final NamespaceScript copy = new NamespaceScript(2);

  @Test
  void nameInACommandCountsOnlyIfTheLeaderStatesTheFeatureLevel() {
    copy.expectAccepted("stage { name: 'acme/web' origin { hold: true } }");
    assertThat(copy.getRecord().hasAttributes()).isFalse();
    assertThat(copy.getRecord().hasOrigin()).isFalse();

    NamespaceScript upgraded = new NamespaceScript(2);
    upgraded.expectAccepted("feature_level: 2 stage { name: 'acme/web' origin { hold: true } }");
    assertThat(upgraded.getRecord().getAttributes().getName()).isEqualTo("acme/web");
    assertThat(upgraded.getRecord().getOrigin().getHold()).isTrue();
  }

  @Test
  void backfilledNameSurvivesAnEarlierValidatedWriteAndYieldsToAVersionedName() {
    copy.expectRejected("set_name { name: 'acme/web' }");
    copy.expectAccepted("create {}");
    assertThat(countUnnamedCopies(copy.state)).isEqualTo(1);
    assertThat(
            countUnnamedCopies(NamespaceStateMachine.fromCheckpoint(copy.state.createCheckpoint())))
        .isEqualTo(1);

    copy.expectAccepted(
        "set_name { name: 'acme/web' }", "write { changes { attributes { closed: true } } }");
    assertThat(copy.getRecord().getAttributes().getName()).isEqualTo("acme/web");
    assertThat(countUnnamedCopies(copy.state)).isZero();

    copy.expectAccepted("write { base_version: 1 changes { attributes { name: 'acme/new' } } }");
    copy.expectRejected("set_name { name: 'acme/web' }");
    assertThat(copy.getRecord().getAttributes().getName()).isEqualTo("acme/new");
  }

  @Test
  void epochFloorFencesDelayedCommandsOfAnErasedDirectory() {
    NamespaceScript source = new NamespaceScript(1);
    source.expectAccepted("create {}", formatBackup("rebuilt", 2, 0));
    source.expectRejected("pin { move_epoch: 2 }");
    source.expectAccepted("pin { move_epoch: 3 }");

    copy.expectAccepted(formatBackup("rebuilt", 2, 0));
    copy.expectRejected("create {}", "stage {}");
  }

  @Test
  void onlyALaterConfigurationOrARebuildReplacesTheConfiguration() {
    BackupState backup = copy.state.getBackup();
    copy.expectAccepted(formatBackup("first", 0, 9), formatBackup("first", 0, 8));
    assertThat(backup.getConfiguration().getLogIndex()).isEqualTo(9);

    copy.expectRejected(formatBackup("erased", 0, 10));
    copy.expectAccepted(formatBackup("rebuilt", 1, 0));
    copy.expectRejected(formatBackup("first", 0, 11));
    assertThat(backup.getConfiguration().getDirectoryId()).isEqualTo("rebuilt");
  }

  @Test
  void revocationsAccumulateAndSurviveACheckpoint() {
    copy.expectAccepted(
        "store_backup { revoked_token_ids: ['b', 'c'] }",
        "store_backup { revoked_token_ids: ['a', 'b'] }");
    BackupState restored = new BackupState();
    restored.loadCheckpoint(copy.state.getBackup().createCheckpoint());

    assertThat(restored.readPage("a", 1).getRevokedTokenIdsList()).containsExactly("b");
    assertThat(restored.getRevocationFingerprint())
        .isEqualTo(BackupState.computeFingerprint(List.of("c", "a", "b")));
  }

  private static long countUnnamedCopies(NamespaceStateMachine state) {
    return state.describeBackup(FeatureLevel.CURRENT).getUnnamedCopyCount();
  }

  private static String formatBackup(String directoryId, long epochFloor, long logIndex) {
    return "store_backup { configuration { directory_id: '%s' epoch_floor: %d log_index: %d } }"
        .formatted(directoryId, epochFloor, logIndex);
  }
}
