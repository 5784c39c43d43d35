package dev.mover.protocol.namespace;

import static dev.mover.protocol.namespace.NamespaceScript.formatWrite;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.protocol.AccessResponse;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.ReplicaReport;
import dev.mover.protocol.WriteRequest;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class CopyTransitionsTest {
  private static final String PIN = "pin { move_epoch: 2 }";
  private static final String PAUSE = "pause { move_epoch: 2 pause_number: 1 }";
  private static final String ABORT = "abort { move_epoch: 2 }";
  private static final String INTACT = "condition: INTACT version: 1 digest: 'd'";

  private final NamespaceScript source = new NamespaceScript(1);
  private final NamespaceScript destination = new NamespaceScript(2);

  @BeforeEach
  void createSource() {
    source.expectAccepted("create { spec { kind: REPOSITORY } }", formatWrite(1));
  }

  @Test
  void pausedAndSealedCopiesRejectWrites() {
    source.expectAccepted(PIN, PAUSE);
    source.expectRejected(formatWrite(2));
    source.expectAccepted(formatSeal(1, "d"));
    source.expectRejected(formatWrite(2), "resume { pause_number: 1 }", ABORT);
  }

  @Test
  void heldCopyServesNoClientAndCannotAbortUntilTheHoldEnds() {
    source.expectAccepted(PIN, "set_recovery_fence { move_epoch: 2 }");
    source.expectRejected(ABORT);
    assertThat(Admission.checkRead(source.getRecord(), 0)).isEqualTo(AccessResponse.Status.RETRY);
    assertThat(
            Admission.checkWrite(
                source.getRecord(),
                source.state.getReceipts(source.id),
                WriteRequest.getDefaultInstance(),
                0))
        .isEqualTo(new Admission.Refused(AccessResponse.Status.RETRY));
    source.expectAccepted("set_recovery_fence {}", ABORT);
    assertThat(Admission.checkRead(source.getRecord(), 0)).isEqualTo(AccessResponse.Status.OK);
    source.expectRejected("set_recovery_fence { move_epoch: 2 }");
  }

  @Test
  void holdRejectsACoordinatorsSeal() {
    String seal =
        formatSeal(1, "d").replaceFirst("seal \\{", "seal { requires_no_recovery_fence: true");
    source.expectAccepted(PIN, "set_recovery_fence { move_epoch: 2 }");
    source.expectRejected(seal);
    source.expectAccepted("set_recovery_fence {}", seal);
  }

  @Test
  void holdYieldsToSealAndToAMoveWithoutADestination() {
    source.expectAccepted("set_recovery_fence { move_epoch: 2 }", PIN, formatSeal(1, "d"));
    assertThat(source.getRecord().getUnconfirmedMoveEpoch()).isZero();
    destination.expectAccepted(
        "create { spec { kind: REPOSITORY } }",
        "set_recovery_fence { move_epoch: 3 }",
        "abort { move_epoch: 3 lacks_destination: true }");
  }

  @Test
  void silenceOfAMemberThatWasRemovedSinceIsNoDivergence() {
    quarantineSource();
    ReplicaReport.Builder report = ReplicaReport.newBuilder();
    List<ReplicaReport> reports =
        List.of(
            report.setNodeId("a").setCondition(ReplicaReport.Condition.MISSING).build(),
            report.setNodeId("removed").setCondition(ReplicaReport.Condition.UNREACHABLE).build());

    source.expectRejected(
        "reclaim { %s }".formatted(ReclaimRules.createReclaim(reports, List.of("a"))));
  }

  @Test
  void writeValidatedAgainstAnotherVersionIsRejected() {
    source.expectRejected(formatWrite(1), formatWrite(3));
  }

  @Test
  void writeDecidedOnTopOfAnotherIsAppliedOnlyAfterThatOne() {
    source.expectAccepted("write { base_version: 1 id: 7 changes { receipt { version: 2 } } }");
    source.expectRejected(
        "write { base_version: 2 base_id: 9 changes { receipt { version: 3 } } }");
    source.expectAccepted(
        "write { base_version: 2 base_id: 7 changes { receipt { version: 3 } } }");
    source.expectRejected(
        "write { base_version: 3 base_id: 7 changes { receipt { version: 4 } } }");
  }

  @Test
  void sealDelayedPastAWriteIsRejected() {
    source.expectAccepted(PIN, PAUSE, "resume { pause_number: 1 }", formatWrite(2));
    source.expectRejected(formatSeal(1, "d"), PAUSE);
  }

  @Test
  void sealNeedsThePinAndTheSourceDigest() {
    source.expectRejected(formatSeal(1, "d"));
    source.expectAccepted(PIN);
    source.expectRejected(formatSeal(1, "other"), formatSeal(1, ""));
  }

  @Test
  void delayedResumeDoesNotEndALaterPause() {
    source.expectAccepted(
        PIN, PAUSE, "resume { pause_number: 1 }", "pause { move_epoch: 2 pause_number: 2 }");
    source.expectRejected("resume { pause_number: 1 }");
  }

  @Test
  void abortFencesItsEpochAndLeavesALaterMoveAlone() {
    source.expectAccepted(PIN, PAUSE, ABORT);
    source.expectRejected(PIN, formatSeal(1, "d"));
    source.expectAccepted("pin { move_epoch: 3 }", ABORT);
    assertThat(Copies.isPinnedBy(source.getRecord(), 3)).isTrue();
  }

  @Test
  void namespaceWithoutTheSourceGivesNoEvidenceOfAnAbort() {
    destination.expectRejected(ABORT);
  }

  @Test
  void tombstoneRejectsDelayedStageAndCreate() {
    destination.expectAccepted("discard {}");
    destination.expectRejected("stage {}", "create {}");
  }

  @Test
  void activationNeedsTheVersionThatAMajorityVerified() {
    String range = " voter_count: 3 range { base_version: 1 digest: 'd' } }";
    destination.expectAccepted("stage {}");
    destination.expectRejected(
        "activate {}", "append { digest: 'd' }", "verify { members: 'a'" + range, formatWrite(1));
    destination.expectAccepted(
        "verify { members: ['a', 'b']" + range,
        "append { base_version: 1 changes {} digest: 'e' }");
    destination.expectRejected(
        "verify { members: ['a', 'b']" + range,
        "append { base_version: 1 changes {} digest: 'e' }",
        "activate { version: 1 digest: 'e' }",
        "activate { version: 2 digest: 'd' }");
    destination.expectAccepted("activate { version: 2 digest: 'e' }", formatWrite(3));
    destination.expectRejected("discard {}");
  }

  @Test
  void restageWithdrawsVerifyUntilNewerReplicasAreVerified() {
    destination.expectAccepted("stage {}", formatVerify(1), "restage { source_version: 3 }");
    destination.expectRejected(
        "append { base_version: 1 changes {} digest: 'e' }",
        "activate { version: 1 digest: 'd' }",
        "restage { source_version: 2 }",
        formatVerify(1),
        formatVerify(2));
    destination.expectAccepted(
        formatVerify(3), "append { base_version: 3 changes {} digest: 'e' }");
  }

  @Test
  void delayedRestageDoesNotBlockActivation() {
    destination.expectAccepted("stage {}", formatVerify(3));
    destination.expectRejected("restage { source_version: 3 }");
    destination.expectAccepted("activate { version: 3 digest: 'd' }");
    destination.expectRejected("restage { source_version: 4 }");
  }

  @Test
  void purgeNeedsAClosedUnpinnedCopyAtItsVersion() {
    source.expectRejected("purge { version: 1 }");
    source.expectAccepted("write { base_version: 1 changes { attributes { closed: true } } }", PIN);
    source.expectRejected("purge { version: 2 }");
    source.expectAccepted(ABORT);
    source.expectRejected("purge { version: 1 }");
    source.expectAccepted("purge { version: 2 }");
  }

  @Test
  void reclaimWaitsForEveryMember() {
    quarantineSource();
    source.expectRejected(
        "reclaim {}", "reclaim { members: 'a' }", formatReclaim("condition: UNREACHABLE"));
  }

  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '"',
      value = {
        INTACT + ", DELETED",
        "condition: INTACT version: 0 digest: 'older', DELETED",
        "condition: MISSING, DELETED",
        "condition: MODIFIED version: 1 digest: 'd', DIVERGED",
        "condition: INTACT version: 1 digest: 'other', DIVERGED",
        "condition: INTACT version: 2 digest: 'd', DIVERGED"
      })
  void oneMismatchKeepsTheCopy(String report, CopyState expected) {
    quarantineSource();
    source.expectAccepted(formatReclaim(report));
    assertThat(source.getRecord().getState()).isEqualTo(expected);
    assertThat(Admission.checkOwnership(source.getRecord())).isEqualTo(AccessResponse.Status.MOVED);
  }

  @Test
  void resolveNeedsTheReportsThatTheOperatorSaw() {
    quarantineSource();
    source.expectAccepted(formatReclaim("condition: MODIFIED"));
    source.expectRejected(
        formatReclaim(INTACT),
        "resolve {}",
        "resolve { expected_reports { detail: 'one' } current_reports { detail: 'two' } }");
    source.expectAccepted(
        "resolve { expected_reports { detail: 'one' } current_reports { detail: 'one' } }");
  }

  private void quarantineSource() {
    source.expectAccepted(PIN, formatSeal(1, "d"));
    source.expectRejected("quarantine { digest: 'd' }", "retire { move_epoch: 3 }");
    source.expectAccepted("retire { move_epoch: 2 }");
    source.expectRejected("quarantine { digest: 'other' }", formatReclaim(INTACT));
    source.expectAccepted("quarantine { digest: 'd' }");
  }

  private static String formatVerify(long version) {
    return "verify { members: ['a', 'b'] voter_count: 3 range { base_version: %d digest: 'd' } }"
        .formatted(version);
  }

  private static String formatSeal(long version, String sourceDigest) {
    return "seal { destination { epoch: 2 } version: %d digest: 'd' source_digest: '%s' }"
        .formatted(version, sourceDigest);
  }

  private static String formatReclaim(String secondReport) {
    return "reclaim { members: ['a', 'b'] reports { node_id: 'a' %s } reports { node_id: 'b' %s } }"
        .formatted(INTACT, secondReport);
  }
}
