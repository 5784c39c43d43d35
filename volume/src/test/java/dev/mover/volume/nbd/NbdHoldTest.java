package dev.mover.volume.nbd;

import static dev.mover.volume.TestVolume.createBytes;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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

  @Test
  @ExpectedToFail(value = "eio-before-hold-timeout", withExceptions = AssertionError.class)
  void overlappingWriteWithoutAReceiptSucceeds() throws Exception {
    Socket socket = connectLegacyClient();
    FakeResourceAccess.HeldWrite unknown = access.holdNextWrite();
    sendRequest(socket.getOutputStream(), NbdProtocol.CMD_WRITE, 0, 2, createBytes(2, 1));
    unknown.arrival.get();
    sendRequest(socket.getOutputStream(), NbdProtocol.CMD_WRITE, 1, 2, createBytes(2, 2));
    assertThat(readError(socket)).isZero();

    unknown.release.complete(false);

    assertThat(readError(socket)).isZero();
  }

  @Test
  void readThatWasHeldUntilItsDeadlineIsRepeatedAfterABrokenResponse() throws IOException {
    access.holdTimeout = Duration.ZERO;
    NbdClient client = closer.register(NbdClient.connect(getUri(server, READ_ONLY_EXPORT_NAME)));
    access.brokenResponseCount.set(1);

    assertThat(client.read(0, 1)).containsOnly(0);
  }
}
