package dev.mover.volume.nbd;

import static dev.mover.volume.nbd.NbdProtocol.FLAG_FIXED_NEWSTYLE;
import static dev.mover.volume.nbd.NbdProtocol.OPTION_MAGIC;
import static dev.mover.volume.nbd.NbdProtocol.OPT_EXPORT_NAME;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.volume.TestVolume;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Starts two gateways' NBD servers for one volume. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class AbstractNbdTest {
  static final long SIZE_BYTES = 5L << 30;
  static final String EXPORT_NAME = "token";
  static final String READ_ONLY_EXPORT_NAME = "reader";

  @TempDir Path directory;
  final Closer closer = Closer.create();
  final Map<String, NbdExport> exports = new ConcurrentHashMap<>();
  final MemoryBudget budget = new MemoryBudget(512 << 20);
  final FakeUploadSpool spool = new FakeUploadSpool(() -> directory);
  TestVolume volume;
  FakeResourceAccess access;
  NbdServer server;
  NbdServer otherServer;

  @BeforeEach
  void startServers() throws IOException {
    volume = closer.register(TestVolume.create(directory.resolve("replica"), SIZE_BYTES));
    access = new FakeResourceAccess(volume);
    exports.put(EXPORT_NAME, new NbdExport("id", 1, false));
    exports.put(READ_ONLY_EXPORT_NAME, new NbdExport("id", 0, true));
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    ExportAuthenticator authenticator = name -> Optional.ofNullable(exports.get(name));
    server =
        closer.register(
            NbdServer.start(address, getServerContext(), access, authenticator, budget, spool));
    otherServer =
        closer.register(
            NbdServer.start(address, getServerContext(), access, authenticator, budget, spool));
  }

  @AfterEach
  void stopServers() throws IOException {
    closer.close();
  }

  /** Returns null for plaintext. */
  @Nullable SSLContext getServerContext() throws IOException {
    return null;
  }

  /** Returns the socket on which a legacy client continues after its flags. */
  Socket negotiateTransport(Socket socket) throws IOException {
    return socket;
  }

  static URI getUri(NbdServer target, String exportName) {
    return URI.create("nbd://localhost:" + target.getAddress().getPort() + "/" + exportName);
  }

  NbdClient connectClient(NbdServer target) throws IOException {
    return closer.register(NbdClient.connect(getUri(target, EXPORT_NAME)));
  }

  Socket openSocket() throws IOException {
    return new Socket(server.getAddress().getAddress(), server.getAddress().getPort());
  }

  /** Enters the transmission phase as an old client does, with simple replies and padding. */
  Socket connectLegacyClient() throws IOException {
    return connectLegacyClient(EXPORT_NAME);
  }

  Socket connectLegacyClient(String exportName) throws IOException {
    Socket socket = startLegacyHandshake(exportName);
    assertThat(ByteBuffer.wrap(socket.getInputStream().readNBytes(10 + 124)).getLong())
        .isEqualTo(SIZE_BYTES);
    return socket;
  }

  /** Returns before the reply to NBD_OPT_EXPORT_NAME. */
  Socket startLegacyHandshake(String exportName) throws IOException {
    Socket tcpSocket = closer.register(openSocket());
    tcpSocket.getInputStream().skipNBytes(18);
    new DataOutputStream(tcpSocket.getOutputStream()).writeInt(FLAG_FIXED_NEWSTYLE);
    Socket socket = negotiateTransport(tcpSocket);
    socket.setTcpNoDelay(true);
    DataOutputStream output = new DataOutputStream(socket.getOutputStream());
    writeOption(output, OPT_EXPORT_NAME, exportName.getBytes(UTF_8));
    return socket;
  }

  /** Reads a simple reply without a payload. */
  static int readError(Socket socket) throws IOException {
    ByteBuffer reply = ByteBuffer.wrap(socket.getInputStream().readNBytes(16));
    assertThat(reply.getInt()).isEqualTo(NbdProtocol.SIMPLE_REPLY_MAGIC);
    return reply.getInt();
  }

  static void writeOption(DataOutputStream output, int option, byte[] data) throws IOException {
    output.writeLong(OPTION_MAGIC);
    output.writeInt(option);
    output.writeInt(data.length);
    output.write(data);
  }

  static void sendRequest(
      OutputStream output, int command, long offset, long length, byte[] payload)
      throws IOException {
    new NbdRequest(0, command, 0, offset, length).writeTo(new DataOutputStream(output));
    output.write(payload);
  }
}
