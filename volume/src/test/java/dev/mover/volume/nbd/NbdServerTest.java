package dev.mover.volume.nbd;

import static dev.mover.volume.TestVolume.createBytes;
import static dev.mover.volume.nbd.NbdProtocol.ALLOCATION_CONTEXT;
import static dev.mover.volume.nbd.NbdProtocol.CMD_BLOCK_STATUS;
import static dev.mover.volume.nbd.NbdProtocol.CMD_DISC;
import static dev.mover.volume.nbd.NbdProtocol.CMD_FLUSH;
import static dev.mover.volume.nbd.NbdProtocol.CMD_READ;
import static dev.mover.volume.nbd.NbdProtocol.CMD_TRIM;
import static dev.mover.volume.nbd.NbdProtocol.CMD_WRITE;
import static dev.mover.volume.nbd.NbdProtocol.CMD_WRITE_ZEROES;
import static dev.mover.volume.nbd.NbdProtocol.EINVAL;
import static dev.mover.volume.nbd.NbdProtocol.ENOSPC;
import static dev.mover.volume.nbd.NbdProtocol.EPERM;
import static dev.mover.volume.nbd.NbdProtocol.FLAG_FIXED_NEWSTYLE;
import static dev.mover.volume.nbd.NbdProtocol.FLAG_NO_ZEROES;
import static dev.mover.volume.nbd.NbdProtocol.INFO_BLOCK_SIZE;
import static dev.mover.volume.nbd.NbdProtocol.MAX_PAYLOAD_BYTES;
import static dev.mover.volume.nbd.NbdProtocol.OPT_GO;
import static dev.mover.volume.nbd.NbdProtocol.OPT_SET_META_CONTEXT;
import static dev.mover.volume.nbd.NbdProtocol.OPT_STRUCTURED_REPLY;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.ByteStreams;
import dev.mover.volume.ByteMutator;
import dev.mover.volume.Extent;
import dev.mover.volume.TestVolume;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class NbdServerTest extends AbstractNbdTest {
  @Test
  void splitsLargestUnalignedWriteAndSharesItWithOtherConnections() throws IOException {
    NbdClient writer = connectClient(server);
    NbdClient reader = connectClient(server);
    byte[] data = new byte[MAX_PAYLOAD_BYTES];
    new Random(1).nextBytes(data);
    writer.write(123, data);
    assertThat(Arrays.mismatch(reader.read(123, data.length), data)).isEqualTo(-1);
    reader.trim(1, SIZE_BYTES - 1);
    assertThat(writer.getExtents(0, 1L << 31)).containsExactly(new Extent(1L << 31, false));
  }

  @Test
  void refusesInvalidRequestsAndContinues() throws IOException {
    NbdClient client = connectClient(server);
    assertErrorReply(() -> client.write(SIZE_BYTES - 1, createBytes(2, 1)), ENOSPC);
    assertErrorReply(() -> client.writeZeroes(SIZE_BYTES, 1), ENOSPC);
    assertErrorReply(() -> client.read(-1, 1), EINVAL);
    assertErrorReply(() -> client.read(0, MAX_PAYLOAD_BYTES + 1), EINVAL);
    assertErrorReply(() -> client.trim(Long.MAX_VALUE, 2), EINVAL);
    client.write(0, new byte[0]);
    client.flush();
    assertThat(client.read(0, 0)).isEmpty();
    assertThat(client.read(SIZE_BYTES - 1, 1)).containsExactly(0);
  }

  @Test
  void refusesUnknownExportAndDisconnectsRevokedOne() throws IOException {
    assertThatThrownBy(() -> NbdClient.connect(getUri(server, "")))
        .hasMessageContaining("invalid, expired or revoked");
    Socket socket = connectLegacyClient();
    exports.remove(EXPORT_NAME);
    assertThat(socket.getInputStream().read()).isEqualTo(-1);
    assertThat(server.getRefusalCount(RefusalReason.UNAUTHENTICATED)).isEqualTo(2);
  }

  @Test
  void countsProtocolErrorsAndStaleAttachments() throws IOException {
    try (Socket socket = openSocket()) {
      new DataOutputStream(socket.getOutputStream()).writeInt(-1);
      ByteStreams.exhaust(socket.getInputStream());
    }
    exports.put("stale", new NbdExport("id", 7, false));
    assertThatThrownBy(() -> NbdClient.connect(getUri(server, "stale")))
        .hasMessageContaining("cannot open the volume");

    assertThat(server.getRefusalCount(RefusalReason.PROTOCOL_ERROR)).isEqualTo(1);
    assertThat(server.getRefusalCount(RefusalReason.OPEN_FAILED)).isEqualTo(1);
  }

  @Test
  void refusesInfoAndAReadOnlyConnectionForAStaleAttachment() throws IOException {
    exports.put("stale", new NbdExport("id", 1, true));
    access.attachAgain();
    Socket socket = closer.register(openSocket());
    DataOutputStream output = new DataOutputStream(socket.getOutputStream());
    DataInputStream input = new DataInputStream(socket.getInputStream());
    output.writeInt(FLAG_FIXED_NEWSTYLE);

    writeOption(
        output,
        NbdProtocol.OPT_INFO,
        ByteBuffer.allocate(11).putInt(5).put(EXPORT_NAME.getBytes(UTF_8)).array());

    input.skipNBytes(18 + 12);
    assertThat(input.readInt()).isEqualTo(NbdProtocol.REP_ERR_UNKNOWN);
    assertThatThrownBy(() -> NbdClient.connect(getUri(server, "stale")))
        .hasMessageContaining("not current");
  }

  @Test
  void reportsAFullNamespaceAsNoSpace() throws IOException {
    NbdClient client = connectClient(server);
    access.isFull = true;

    assertErrorReply(() -> client.write(0, createBytes(1, 1)), ENOSPC);

    client.trim(0, 4096);
  }

  @Test
  @ExpectedToFail(value = "no-hole-reserves-nothing", withExceptions = AssertionError.class)
  void writeSucceedsInAFullNamespaceAfterZeroingWithoutAHole() throws IOException {
    Socket socket = connectLegacyClient();
    new NbdRequest(NbdProtocol.CMD_FLAG_NO_HOLE, CMD_WRITE_ZEROES, 0, 0, 4096)
        .writeTo(new DataOutputStream(socket.getOutputStream()));
    assertThat(readError(socket)).isZero();
    access.isFull = true;

    sendRequest(socket.getOutputStream(), CMD_WRITE, 0, 4096, createBytes(4096, 1));

    assertThat(readError(socket)).isZero();
  }

  @Test
  void answersALongUnknownOptionAndParsesTheNextOne() throws IOException {
    Socket socket = closer.register(openSocket());
    DataOutputStream output = new DataOutputStream(socket.getOutputStream());
    DataInputStream input = new DataInputStream(socket.getInputStream());
    input.skipNBytes(18);
    output.writeInt(FLAG_FIXED_NEWSTYLE);

    writeOption(output, 1000, new byte[100_000]);
    writeOption(output, OPT_STRUCTURED_REPLY, new byte[0]);

    for (int expectedType : List.of(NbdProtocol.REP_ERR_UNSUP, NbdProtocol.REP_ACK)) {
      input.skipNBytes(12);
      assertThat(input.readInt()).isEqualTo(expectedType);
      input.skipNBytes(input.readInt());
    }
  }

  @Test
  void readOnlyExportRefusesWritesAndFencesNoWriter() throws IOException {
    NbdClient writer = connectClient(server);
    try (NbdClient reader = NbdClient.connect(getUri(otherServer, READ_ONLY_EXPORT_NAME))) {
      writer.write(0, createBytes(1, 1));
      assertErrorReply(() -> reader.write(0, createBytes(1, 2)), EPERM);
      assertErrorReply(() -> reader.trim(0, 1), EPERM);
      assertThat(reader.read(0, 1)).containsExactly(1);
    }
  }

  @Test
  void mutatedConversationsEndWithoutUncheckedExceptions() throws IOException {
    byte[] conversation =
        TestVolume.encodeBody(output -> writeConversation(new DataOutputStream(output)));
    Queue<Throwable> uncaught = new ConcurrentLinkedQueue<>();
    Thread.UncaughtExceptionHandler previousHandler = Thread.getDefaultUncaughtExceptionHandler();
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> uncaught.add(failure));
    try {
      sendConversation(conversation);
      assertThat(volume.read(9000, 1)).containsExactly(7);
      Random random = new Random(2);
      for (int index = 0; index < Integer.getInteger("mover.fuzzCount", 2000); index++) {
        sendConversation(ByteMutator.mutateBytes(conversation, random));
      }
    } finally {
      Thread.setDefaultUncaughtExceptionHandler(previousHandler);
    }
    assertThat(uncaught).isEmpty();
    connectClient(server).write(0, createBytes(MAX_PAYLOAD_BYTES, 1));
    volume.getStore().verify(true);
  }

  private void sendConversation(byte[] conversation) throws IOException {
    try (Socket socket = openSocket()) {
      try {
        socket.getOutputStream().write(conversation);
        socket.shutdownOutput();
        ByteStreams.exhaust(socket.getInputStream());
      } catch (SocketException expected) {
        // The server resets the connection if it closes the socket with unread input.
      }
    }
  }

  private static void writeConversation(DataOutputStream output) throws IOException {
    byte[] name = ByteBuffer.allocate(9).putInt(5).put(EXPORT_NAME.getBytes(UTF_8)).array();
    byte[] info =
        ByteBuffer.allocate(13).put(name).putShort((short) 1).putShort(INFO_BLOCK_SIZE).array();
    byte[] context =
        ByteBuffer.allocate(32)
            .put(name)
            .putInt(1)
            .putInt(15)
            .put(ALLOCATION_CONTEXT.getBytes(UTF_8))
            .array();
    output.writeInt(FLAG_FIXED_NEWSTYLE | FLAG_NO_ZEROES);
    writeOption(output, OPT_STRUCTURED_REPLY, new byte[0]);
    writeOption(output, OPT_SET_META_CONTEXT, context);
    writeOption(output, OPT_GO, info);
    sendRequest(output, CMD_WRITE, 9000, 3, createBytes(3, 7));
    for (int command :
        List.of(CMD_READ, CMD_TRIM, CMD_WRITE_ZEROES, CMD_BLOCK_STATUS, CMD_FLUSH, CMD_DISC)) {
      sendRequest(output, command, 100, 5000, new byte[0]);
    }
  }

  private static void assertErrorReply(ThrowingCallable request, int expectedError) {
    assertThatThrownBy(request)
        .isInstanceOfSatisfying(
            NbdClient.ErrorReplyException.class,
            reply -> assertThat(reply.getErrorCode()).isEqualTo(expectedError));
  }
}
