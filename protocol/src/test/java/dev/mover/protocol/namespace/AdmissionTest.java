package dev.mover.protocol.namespace;

import static dev.mover.protocol.namespace.NamespaceScript.formatWrite;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mover.protocol.AccessResponse.Status;
import dev.mover.protocol.Attributes;
import dev.mover.protocol.CopyCheckpoint;
import dev.mover.protocol.ReadRequest;
import dev.mover.protocol.WriteRequest;
import dev.mover.protocol.WriteRequest.Operation;
import dev.mover.protocol.WriterFence;
import dev.mover.protocol.routing.ReplayProcedure;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class AdmissionTest {
  private final NamespaceScript copy = new NamespaceScript(1);

  @BeforeEach
  void createVolume() {
    copy.expectAccepted("create { spec { kind: VOLUME } }", formatWrite(1));
  }

  @Test
  void replayIsRecognizedOrRefusedButNeverAccepted() {
    WriteRequest.Builder replay =
        WriteRequest.newBuilder().setRequestId(ByteString.copyFromUtf8("request-1"));
    copy.state.evictOldReceipts();
    assertThat(checkWrite(replay)).isInstanceOf(Admission.Replayed.class);
    copy.state.evictOldReceipts();
    assertThat(checkWrite(replay)).isEqualTo(new Admission.Refused(Status.RECEIPT_EVICTED));
    assertThat(checkWrite(WriteRequest.newBuilder().setKnownVersion(1)))
        .isInstanceOf(Admission.Accepted.class);
  }

  @Test
  void requestThatNamesAVersionLostInARecoveryIsRefused() {
    assertThat(checkWrite(WriteRequest.newBuilder().setKnownVersion(2)))
        .isEqualTo(new Admission.Refused(Status.RECEIPT_EVICTED));
  }

  @Test
  void requestWithoutVersionIsRefusedBeforeAnyEviction() {
    assertThat(checkWrite(WriteRequest.newBuilder().setKnownVersion(ReplayProcedure.NO_VERSION)))
        .isEqualTo(new Admission.Refused(Status.RECEIPT_EVICTED));
  }

  @Test
  void aRenameFencesTheOldNameAndOlderRenames() {
    copy.expectAccepted(
        "write { base_version: 1 changes { receipt { request_id: 'rename' version: 2 } attributes { name: 'New' name_version: 2 } } }");

    assertThat(checkWrite(WriteRequest.newBuilder().setExpectedName("old")))
        .isEqualTo(new Admission.Refused(Status.CLOSED));
    assertThat(
            Admission.checkReadRequest(
                copy.getRecord(), ReadRequest.newBuilder().setExpectedName("old").build()))
        .isEqualTo(Status.CLOSED);
    assertThat(checkWrite(WriteRequest.newBuilder()))
        .isEqualTo(new Admission.Refused(Status.CLOSED));
    assertThat(Admission.checkReadRequest(copy.getRecord(), ReadRequest.getDefaultInstance()))
        .isEqualTo(Status.CLOSED);
    Admission.Verdict unchanged = new Admission.Accepted(copy.getRecord().getAttributes());
    assertThat(checkWrite(WriteRequest.newBuilder().setExpectedName("nEW"))).isEqualTo(unchanged);
    assertThat(
            checkWrite(
                WriteRequest.newBuilder()
                    .setOperation(WriteRequest.Operation.RENAME)
                    .setExpectedName("")
                    .setNewName("old")
                    .setNameVersion(1)))
        .isEqualTo(unchanged);
  }

  @Test
  void receiptsSurviveACheckpoint() {
    NamespaceStateMachine restored =
        NamespaceStateMachine.fromCheckpoint(copy.state.createCheckpoint());
    assertThat(restored.getReceipts(copy.id).findReceipt(ByteString.copyFromUtf8("request-1")))
        .isPresent();
    assertThat(restored.getRecord(copy.id)).isEqualTo(copy.getRecord());
  }

  @Test
  void capturedCheckpointOmitsLaterWritesAndRecordsLaterEvictions() {
    Supplier<List<CopyCheckpoint>> checkpoint = copy.state.captureCheckpoint();
    List<CopyCheckpoint> expected = copy.state.createCheckpoint();
    copy.expectAccepted(formatWrite(2));
    assertThat(checkpoint.get()).isEqualTo(expected);

    copy.state.evictOldReceipts();
    copy.state.evictOldReceipts();
    NamespaceStateMachine restored = NamespaceStateMachine.fromCheckpoint(checkpoint.get());
    assertThat(restored.getReceipts(copy.id).isCompleteAfter(0)).isFalse();
    assertThat(restored.getReceipts(copy.id).isCompleteAfter(1)).isTrue();
  }

  @Test
  void onlyTheCurrentSessionWrites() {
    copy.expectAccepted(
        "write { base_version: 1 changes { attributes { fence { attachment: 2 session: 5 } } } }");
    Admission.Verdict fenced = new Admission.Refused(Status.FENCED);
    assertThat(checkWrite(Operation.CONTENT, 2, 5)).isInstanceOf(Admission.Accepted.class);
    assertThat(checkWrite(Operation.CONTENT, 2, 4)).isEqualTo(fenced);
    assertThat(checkWrite(Operation.CONTENT, 1, 5)).isEqualTo(fenced);
    assertThat(checkWrite(Operation.OPEN_SESSION, 2, 0)).isInstanceOf(Admission.Accepted.class);
    assertThat(checkWrite(Operation.OPEN_SESSION, 2, 4)).isEqualTo(fenced);
    assertThat(checkWrite(Operation.OPEN_SESSION, 1, 0)).isEqualTo(fenced);
    assertThat(Admission.checkRead(copy.getRecord(), 1)).isEqualTo(Status.FENCED);
  }

  @Test
  void skippedNumbersRaiseTheFenceAndCountAsOneChange() {
    copy.expectAccepted(
        "write { base_version: 1 changes { attributes { fence { attachment: 12 session: 5 } fence_skip_total: 10 } } }");
    WriteRequest.Builder request = WriteRequest.newBuilder().setFenceSkipCount(100);
    request.getFenceBuilder().setAttachment(12);

    Attributes attached = computeAttributes(request.setOperation(Operation.ATTACH));
    Attributes opened = computeAttributes(request.setOperation(Operation.OPEN_SESSION));

    assertThat(attached.getFence().getAttachment()).isEqualTo(113);
    assertThat(opened.getFence().getSession()).isEqualTo(106);
    assertThat(List.of(attached, opened)).map(Admission::countFenceChanges).containsOnly(8L);
  }

  @Test
  void checkedSessionZeroIsNoWildcard() {
    WriteRequest.Builder request =
        WriteRequest.newBuilder()
            .setRequestId(ByteString.copyFromUtf8("new"))
            .setOperation(Operation.OPEN_SESSION)
            .setChecksSession(true);
    assertThat(checkWrite(request)).isInstanceOf(Admission.Accepted.class);

    copy.expectAccepted(
        "write { base_version: 1 changes { attributes { fence { session: 1 } } } }");

    assertThat(checkWrite(request)).isEqualTo(new Admission.Refused(Status.FENCED));
  }

  @Test
  void closedResourceAcceptsOnlyReopenAndClose() {
    copy.expectAccepted("write { base_version: 1 changes { attributes { closed: true } } }");
    assertThat(checkWrite(Operation.CONTENT, 0, 0)).isEqualTo(new Admission.Refused(Status.CLOSED));
    assertThat(checkWrite(Operation.ATTACH, 0, 0)).isEqualTo(new Admission.Refused(Status.CLOSED));
    assertThat(checkWrite(Operation.REOPEN, 0, 0))
        .isEqualTo(new Admission.Accepted(Attributes.getDefaultInstance()));
    assertThat(Admission.checkRead(copy.getRecord(), 0)).isEqualTo(Status.CLOSED);
  }

  private Attributes computeAttributes(WriteRequest.Builder request) {
    return ((Admission.Accepted) checkWrite(request.setRequestId(ByteString.copyFromUtf8("new"))))
        .attributes();
  }

  private Admission.Verdict checkWrite(Operation operation, long attachment, long session) {
    return checkWrite(
        WriteRequest.newBuilder()
            .setRequestId(ByteString.copyFromUtf8("new"))
            .setOperation(operation)
            .setFence(WriterFence.newBuilder().setAttachment(attachment).setSession(session)));
  }

  private Admission.Verdict checkWrite(WriteRequest.Builder request) {
    return Admission.checkWrite(
        copy.getRecord(), copy.state.getReceipts(copy.id), request.build(), 0);
  }
}
