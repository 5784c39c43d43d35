package dev.mover.volume.nbd;

import static dev.mover.volume.TestVolume.createBytes;
import static dev.mover.volume.nbd.NbdProtocol.CMD_WRITE;
import static dev.mover.volume.nbd.NbdProtocol.EIO;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mover.storage.spi.AccessException;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NbdFencingTest extends AbstractNbdTest {
  private static final byte[] OLD_DATA = createBytes(16, 1);
  private static final byte[] NEW_DATA = createBytes(16, 2);

  @Test
  void staleAttachmentCannotReadWriteOrConnect() throws IOException {
    NbdClient client = connectClient(server);
    access.attachAgain();
    assertThatThrownBy(() -> client.read(0, 1)).isInstanceOf(NbdClient.ErrorReplyException.class);
    assertThatThrownBy(() -> client.write(0, OLD_DATA)).isInstanceOf(IOException.class);
    assertThatThrownBy(() -> connectClient(server)).hasMessageContaining("not current");
    assertThat(volume.read(0, 16)).containsOnly(0);
  }

  @Test
  void staleAttachmentCannotFlush() throws IOException {
    NbdClient client = connectClient(server);
    access.attachAgain();
    assertThatThrownBy(client::flush).isInstanceOf(IOException.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void abandonedHandshakeFencesNoLaterConnection(boolean hasReadFence) throws Exception {
    FakeResourceAccess.HeldCall hold = new FakeResourceAccess.HeldCall();
    (hasReadFence ? access.sessionHolds : access.fenceReadHolds).add(hold);
    try (Socket abandoned = startLegacyHandshake(EXPORT_NAME)) {
      hold.arrival.get();
      abandoned.shutdownOutput();
      NbdClient client = connectClient(otherServer);

      hold.release.complete(null);

      assertThat(abandoned.getInputStream().read()).isEqualTo(-1);
      client.write(0, NEW_DATA);
    }
  }

  @Test
  void heldHandshakeOfAConnectedClientFencesTheSessionThatOvertookIt() throws Exception {
    FakeResourceAccess.HeldCall hold = new FakeResourceAccess.HeldCall();
    access.sessionHolds.add(hold);
    Socket socket = startLegacyHandshake(EXPORT_NAME);
    hold.arrival.get();
    NbdClient overtaking = connectClient(otherServer);

    hold.release.complete(null);

    socket.getInputStream().skipNBytes(10 + 124);
    sendRequest(socket.getOutputStream(), CMD_WRITE, 0, 16, NEW_DATA);
    assertThat(readError(socket)).isZero();
    assertThatThrownBy(() -> overtaking.write(0, OLD_DATA)).isInstanceOf(IOException.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writeWithoutAReceiptIsRepeatedUntilTheHoldTimeout(boolean wasApplied) throws Exception {
    Socket socket = connectLegacyClient();
    FakeResourceAccess.HeldWrite unknown = sendHeldWrite(socket, OLD_DATA);
    if (wasApplied) {
      var _ = unknown.arrival.get().call();
    }

    unknown.release.complete(false);

    assertThat(readError(socket)).isZero();
    assertThatThrownBy(unknown.arrival.get()::call).isInstanceOf(AccessException.class);
    assertThat(volume.read(0, 16)).isEqualTo(OLD_DATA);
  }

  @Test
  void repeatedWritePrecedesALaterOverlappingOne() throws Exception {
    Socket socket = connectLegacyClient();
    FakeResourceAccess.HeldWrite unknown = sendHeldWrite(socket, OLD_DATA);
    FakeResourceAccess.HeldWrite repetition = access.holdNextWrite();
    unknown.release.complete(false);
    repetition.arrival.get();
    FakeResourceAccess.HeldWrite later = access.holdNextWrite();
    later.release.complete(true);

    sendRequest(socket.getOutputStream(), CMD_WRITE, 0, 16, NEW_DATA);

    assertThatThrownBy(() -> later.arrival.get(300, TimeUnit.MILLISECONDS))
        .isInstanceOf(TimeoutException.class);
    repetition.release.complete(true);
    assertThat(List.of(readError(socket), readError(socket))).containsOnly(0);
    assertThat(volume.read(0, 16)).isEqualTo(NEW_DATA);
  }

  @Test
  void writesBeforeADisconnectRequestApplyAlthoughTheClientReadsNoReply() throws Exception {
    int writeCount = 600;
    Socket socket = connectLegacyClient();
    FakeResourceAccess.HeldWrite hold = sendHeldWrite(socket, NEW_DATA);
    ByteArrayOutputStream requests = new ByteArrayOutputStream();
    for (int index = 1; index < writeCount; index++) {
      sendRequest(requests, CMD_WRITE, index * 16L, 16, NEW_DATA);
    }
    sendRequest(requests, NbdProtocol.CMD_DISC, 0, 0, new byte[0]);

    // No reply is unread at the close, which would discard the client's unsent bytes.
    access.runWhileBlocked(
        () ->
            assertThatCode(
                    () -> {
                      requests.writeTo(socket.getOutputStream());
                      socket.close();
                    })
                .doesNotThrowAnyException());
    hold.release.complete(true);

    assertThat(connectClient(server).read(0, writeCount * 16)).containsOnly(2);
  }

  @Test
  void reconnectThroughOtherGatewayFencesHeldWrite() throws Exception {
    assertAbandonedGatewayIsFenced(true);
  }

  @Test
  void abandonedGatewayDoesNotRenewItsSessionAfterUnknownOutcome() throws Exception {
    assertAbandonedGatewayIsFenced(false);
  }

  @Test
  void unknownWriteIsFencedBeforeItsErrorIsReported() throws Exception {
    Socket socket = connectLegacyClient();
    FakeResourceAccess.HeldWrite unknown = sendHeldWrite(socket, OLD_DATA);
    FakeResourceAccess.HeldWrite concurrent = sendHeldWrite(socket, 16, NEW_DATA);
    access.isFull = true;
    unknown.release.complete(false);
    assertThat(readError(socket)).isEqualTo(EIO);
    access.isFull = false;
    assertThatThrownBy(unknown.arrival.get()::call).isInstanceOf(AccessException.class);
    concurrent.release.complete(true);
    assertThat(readError(socket)).isZero();
    assertThat(volume.read(0, 16)).containsOnly(0);
    assertThat(volume.read(16, 16)).isEqualTo(NEW_DATA);
  }

  @Test
  void returningToFirstGatewayDoesNotRestoreItsOldConnection() throws IOException {
    NbdClient abandoned = connectClient(server);
    connectClient(otherServer).write(0, OLD_DATA);
    NbdClient current = connectClient(server);
    current.write(0, NEW_DATA);
    assertThatThrownBy(() -> abandoned.write(0, OLD_DATA)).isInstanceOf(IOException.class);
    assertThat(current.read(0, 16)).isEqualTo(NEW_DATA);
  }

  /** With a TLS record for each field, only 300 requests fit the gateway's receive buffer. */
  @ParameterizedTest
  @CsvSource({"1000, 8192", "300, 1"})
  void reconnectToSameGatewayWaitsForHeldQueuedAndUnreadWrites(int writeCount, int bufferBytes)
      throws Exception {
    Socket abandoned = connectLegacyClient();
    List<FakeResourceAccess.HeldWrite> holds = new ArrayList<>();
    for (int index = 0; index < WriteBatcher.MAX_BATCHES_IN_FLIGHT; index++) {
      holds.add(sendHeldWrite(abandoned, index * 2L, createBytes(2, 1)));
    }
    OutputStream output = new BufferedOutputStream(abandoned.getOutputStream(), bufferBytes);
    for (int index = 0; index < writeCount; index++) {
      sendRequest(output, CMD_WRITE, 0, 16, OLD_DATA);
      output.flush();
    }
    try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
      Future<NbdClient> reconnect = executor.submit(() -> connectClient(server));
      try {
        assertThatThrownBy(() -> reconnect.get(300, TimeUnit.MILLISECONDS))
            .isInstanceOf(TimeoutException.class);
      } finally {
        holds.forEach(hold -> hold.release.complete(true));
      }
      reconnect.get().write(0, NEW_DATA);
    }
    for (int index = 0; index < holds.size() + writeCount; index++) {
      assertThat(readError(abandoned)).isZero();
    }
    assertThat(volume.read(0, 16)).isEqualTo(NEW_DATA);
  }

  @Test
  void reconnectWaitsForAWriteThatFollowsARefusedOne() throws Exception {
    Socket abandoned = connectLegacyClient();
    sendRequest(abandoned.getOutputStream(), CMD_WRITE, SIZE_BYTES, 1 << 20, new byte[1 << 20]);
    assertThat(readError(abandoned)).isNotZero();
    FakeResourceAccess.HeldWrite hold = sendHeldWrite(abandoned, OLD_DATA);
    try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
      Future<NbdClient> reconnect = executor.submit(() -> connectClient(server));
      try {
        assertThatThrownBy(() -> reconnect.get(300, TimeUnit.MILLISECONDS))
            .isInstanceOf(TimeoutException.class);
      } finally {
        hold.release.complete(true);
      }
      assertThat(reconnect.get().read(0, 16)).isEqualTo(OLD_DATA);
    }
  }

  @Test
  void reconnectPassesConnectionThatStoppedInsideWriteAndFencesThatWrite() throws IOException {
    Socket abandoned = connectLegacyClient();
    sendRequest(abandoned.getOutputStream(), CMD_WRITE, 0, 32, OLD_DATA);
    connectClient(server).write(0, NEW_DATA);
    assertThat(server.getConnectionCount()).isEqualTo(2);
    abandoned.getOutputStream().write(OLD_DATA);
    assertThat(abandoned.getInputStream().read()).isEqualTo(-1);
    assertThat(volume.read(0, 16)).isEqualTo(NEW_DATA);
  }

  @Test
  void writeDelayedInNetworkDoesNotOverwriteWriteAfterReconnect() throws IOException {
    Socket abandoned = connectLegacyClient();
    try (NbdClient client = connectClient(server)) {
      client.write(0, NEW_DATA);
    }

    sendRequest(abandoned.getOutputStream(), CMD_WRITE, 15, 16, OLD_DATA);

    assertThat(abandoned.getInputStream().read()).isEqualTo(-1);
    assertThat(volume.read(0, 16)).isEqualTo(NEW_DATA);
  }

  @Test
  void writeAfterReconnectWaitsForDelayedWriteThatArrivedFirst() throws Exception {
    Socket abandoned = connectLegacyClient();
    Socket current = connectLegacyClient();
    FakeResourceAccess.HeldWrite hold = sendHeldWrite(abandoned, OLD_DATA);

    sendRequest(current.getOutputStream(), CMD_WRITE, 0, 16, NEW_DATA);
    try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
      Future<Integer> error = executor.submit(() -> readError(current));
      try {
        assertThatThrownBy(() -> error.get(300, TimeUnit.MILLISECONDS))
            .isInstanceOf(TimeoutException.class);
      } finally {
        hold.release.complete(true);
      }
      assertThat(error.get()).isZero();
    }

    assertThat(readError(abandoned)).isZero();
    assertThat(volume.read(0, 16)).isEqualTo(NEW_DATA);
  }

  @Test
  void connectionsKeepWritingToSeparateRegionsPastTheRangeLimit() throws IOException {
    NbdClient earlier = connectClient(server);
    NbdClient later = connectClient(server);
    for (int index = 0; index <= ConnectionOrder.MAX_RANGE_COUNT; index++) {
      later.write(index % 2 * (2L << 20) + index * 32L, NEW_DATA);
    }

    earlier.write(1 << 20, OLD_DATA);

    assertThat(later.read(1 << 20, 16)).isEqualTo(OLD_DATA);
    assertThatThrownBy(() -> earlier.write(0, OLD_DATA)).isInstanceOf(IOException.class);
    assertThat(later.read(0, 16)).isEqualTo(NEW_DATA);
  }

  private void assertAbandonedGatewayIsFenced(boolean deliverHeldWrite) throws Exception {
    Socket abandoned = connectLegacyClient();
    FakeResourceAccess.HeldWrite hold = sendHeldWrite(abandoned, OLD_DATA);
    NbdClient client = connectClient(otherServer);
    client.write(0, NEW_DATA);
    hold.release.complete(deliverHeldWrite);
    assertThat(readError(abandoned)).isEqualTo(EIO);
    assertThat(abandoned.getInputStream().read()).isEqualTo(-1);
    client.write(16, NEW_DATA);
    assertThat(client.read(0, 32)).containsOnly(2);
  }

  private FakeResourceAccess.HeldWrite sendHeldWrite(Socket socket, byte[] data) throws Exception {
    return sendHeldWrite(socket, 0, data);
  }

  private FakeResourceAccess.HeldWrite sendHeldWrite(Socket socket, long offset, byte[] data)
      throws Exception {
    FakeResourceAccess.HeldWrite hold = access.holdNextWrite();
    sendRequest(socket.getOutputStream(), CMD_WRITE, offset, data.length, data);
    hold.arrival.get();
    return hold;
  }
}
