package dev.mover.volume.nbd;

import static dev.mover.volume.TestVolume.createBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mover.protocol.routing.FailureReason;
import dev.mover.runtime.time.Deadline;
import dev.mover.storage.spi.AccessException;
import dev.mover.volume.BlockWrite;
import dev.mover.volume.TestVolume;
import dev.mover.volume.VolumeGeometry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NbdHoldTest extends AbstractNbdTest {
  private static final int REQUEST_COUNT = 256;
  private static final int REQUEST_BYTES = 128_000;

  /** With one hold timeout for each batch, the reads would exceed the timeout of the test. */
  @ParameterizedTest
  @ValueSource(ints = {NbdProtocol.CMD_READ, NbdProtocol.CMD_WRITE, NbdProtocol.CMD_FLUSH})
  void queuedRequestsFailDuringAnOutage(int command) throws IOException {
    access.holdTimeout = Duration.ofSeconds(3);
    Socket socket = connectLegacyClient();
    access.hasOutage = true;
    ByteArrayOutputStream requests = new ByteArrayOutputStream();
    byte[] payload = new byte[command == NbdProtocol.CMD_WRITE ? REQUEST_BYTES : 0];
    for (long index = 0; index < REQUEST_COUNT; index++) {
      sendRequest(requests, command, index * REQUEST_BYTES, REQUEST_BYTES, payload);
    }

    requests.writeTo(socket.getOutputStream());

    for (int index = 0; index < REQUEST_COUNT; index++) {
      assertThat(readError(socket)).isEqualTo(NbdProtocol.EIO);
    }
  }

  @Test
  void failedWriteIsAnsweredBeforeItsRenewalAndLaterWritesWaitForThat() throws Exception {
    access.holdTimeout = Duration.ofSeconds(1);
    Socket socket = connectLegacyClient();
    FakeResourceAccess.HeldWrite unknown = access.holdNextWrite();
    FakeResourceAccess.HeldCall renewal = new FakeResourceAccess.HeldCall();
    access.sessionHolds.add(renewal);
    unknown.release.complete(false);

    for (int value = 1; value <= 2; value++) {
      sendRequest(socket.getOutputStream(), NbdProtocol.CMD_WRITE, 0, 1, createBytes(1, value));
      assertThat(readError(socket)).isEqualTo(NbdProtocol.EIO);
    }

    assertThat(volume.read(0, 1)).containsOnly(0);
    renewal.release.complete(null);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void overlappingWriteWithoutAReceiptSucceeds(boolean wasApplied) throws Exception {
    Socket socket = connectLegacyClient();
    FakeResourceAccess.HeldWrite unknown = access.holdNextWrite();
    sendRequest(socket.getOutputStream(), NbdProtocol.CMD_WRITE, 0, 2, createBytes(2, 1));
    unknown.arrival.get();
    if (wasApplied) {
      var _ = unknown.arrival.get().call();
    }
    FakeResourceAccess.HeldWrite next = access.holdNextWrite();
    next.release.complete(true);
    sendRequest(socket.getOutputStream(), NbdProtocol.CMD_WRITE, 1, 2, createBytes(2, 2));
    assertThatThrownBy(() -> next.arrival.get(300, TimeUnit.MILLISECONDS))
        .isInstanceOf(TimeoutException.class);

    unknown.release.complete(false);

    assertThat(List.of(readError(socket), readError(socket))).containsOnly(0);
    assertThat(volume.read(0, 3)).containsExactly(1, 2, 2);
    // The first attempt arrives after its repeat and the next write have been acknowledged.
    assertThatThrownBy(unknown.arrival.get()::call)
        .hasMessageContaining("the fence is not current");
    assertThat(volume.read(0, 3)).containsExactly(1, 2, 2);
  }

  @Test
  void trimDoesNotExtendTheHoldOfAWrite() throws Exception {
    Socket socket = connectLegacyClient();
    access.isFull = true;
    FakeResourceAccess.HeldWrite first = access.holdNextWrite();
    sendRequest(socket.getOutputStream(), NbdProtocol.CMD_WRITE, 0, 1, createBytes(1, 1));
    first.arrival.get();
    sendRequest(socket.getOutputStream(), NbdProtocol.CMD_WRITE, 0, 1, createBytes(1, 2));
    // The reply to this invalid request shows that the second write's hold has started.
    sendRequest(socket.getOutputStream(), NbdProtocol.CMD_TRIM, SIZE_BYTES, 1, new byte[0]);
    assertThat(readError(socket)).isEqualTo(NbdProtocol.EINVAL);
    Deadline maxDeadline = Deadline.after(access.holdTimeout);

    sendRequest(
        socket.getOutputStream(),
        NbdProtocol.CMD_TRIM,
        1 << 20,
        VolumeGeometry.CHUNK_BYTES,
        new byte[0]);
    assertThat(readError(socket)).isZero();
    first.release.complete(true);

    assertThat(List.of(readError(socket), readError(socket))).containsOnly(NbdProtocol.ENOSPC);
    assertThat(access.lastWriteDeadline.expiryNanos() - maxDeadline.expiryNanos()).isNotPositive();
  }

  /** After a refusal, a full namespace still completes a trim, but no write of data. */
  @ParameterizedTest
  @CsvSource({"true, NO_SPACE", "false, UNAVAILABLE"})
  void timeoutBehindAHeldWriteReportsNoSpaceUntilDataIsStored(
      boolean isTrim, FailureReason expectedReason) throws Exception {
    access.holdTimeout = Duration.ZERO;
    WriteSession session =
        WriteSession.open(access, exports.get(EXPORT_NAME), Deadline.NONE, () -> {});
    BlockWrite data = TestVolume.createWrite(0, VolumeGeometry.CHUNK_BYTES, 1);
    access.isFull = true;
    assertThatThrownBy(() -> writeAtDeadline(session, data)).isInstanceOf(AccessException.class);
    access.isFull = isTrim;
    writeAtDeadline(session, isTrim ? BlockWrite.ofZeros(0, VolumeGeometry.CHUNK_BYTES) : data);
    FakeResourceAccess.HeldWrite hold = access.holdNextWrite();
    FutureTask<Boolean> heldWrite = new FutureTask<>(() -> writeAtDeadline(session, data));
    Thread.startVirtualThread(heldWrite);
    hold.arrival.get();

    assertThatThrownBy(() -> writeAtDeadline(session, data))
        .isInstanceOfSatisfying(
            AccessException.class, e -> assertThat(e.getReason()).isEqualTo(expectedReason));

    access.isFull = false;
    hold.release.complete(true);
    assertThat(heldWrite.get()).isTrue();
  }

  private static boolean writeAtDeadline(WriteSession session, BlockWrite write)
      throws IOException {
    Deadline deadline = Deadline.after(Duration.ZERO);
    return session.writeBatch(List.of(write), () -> deadline, /* mayWait= */ true);
  }

  @Test
  void renewalWithoutAReceiptIsRepeated() throws Exception {
    Socket socket = connectLegacyClient();
    access.holdNextWrite().release.complete(false);
    access.unknownSessionCount.set(1);

    sendRequest(socket.getOutputStream(), NbdProtocol.CMD_WRITE, 0, 1, createBytes(1, 1));

    assertThat(readError(socket)).isZero();
    assertThat(access.unknownSessionCount).hasValue(0);
  }

  /** With one call after another, the writes would exceed the timeout of the test. */
  @Test
  void overlappingWritesFailDuringAnOutage() throws IOException {
    access.holdTimeout = Duration.ofSeconds(3);
    Socket socket = connectLegacyClient();
    access.hasOutage = true;
    ByteArrayOutputStream requests = new ByteArrayOutputStream();
    for (int index = 0; index < REQUEST_COUNT; index++) {
      sendRequest(requests, NbdProtocol.CMD_WRITE, 0, REQUEST_BYTES, new byte[REQUEST_BYTES]);
    }

    requests.writeTo(socket.getOutputStream());

    for (int index = 0; index < REQUEST_COUNT; index++) {
      assertThat(readError(socket)).isEqualTo(NbdProtocol.EIO);
    }
  }

  @Test
  void readThatWasHeldUntilItsDeadlineIsRepeatedAfterABrokenResponse() throws IOException {
    access.holdTimeout = Duration.ZERO;
    NbdClient client = closer.register(NbdClient.connect(getUri(server, READ_ONLY_EXPORT_NAME)));
    access.brokenResponseCount.set(1);

    assertThat(client.read(0, 1)).containsOnly(0);
  }
}
