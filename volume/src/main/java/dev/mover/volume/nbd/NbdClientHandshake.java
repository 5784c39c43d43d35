package dev.mover.volume.nbd;

import static dev.mover.volume.nbd.NbdProtocol.ALLOCATION_CONTEXT;
import static dev.mover.volume.nbd.NbdProtocol.FLAG_FIXED_NEWSTYLE;
import static dev.mover.volume.nbd.NbdProtocol.INFO_EXPORT;
import static dev.mover.volume.nbd.NbdProtocol.INIT_MAGIC;
import static dev.mover.volume.nbd.NbdProtocol.OPTION_MAGIC;
import static dev.mover.volume.nbd.NbdProtocol.OPTION_REPLY_MAGIC;
import static dev.mover.volume.nbd.NbdProtocol.OPT_GO;
import static dev.mover.volume.nbd.NbdProtocol.OPT_SET_META_CONTEXT;
import static dev.mover.volume.nbd.NbdProtocol.OPT_STARTTLS;
import static dev.mover.volume.nbd.NbdProtocol.OPT_STRUCTURED_REPLY;
import static dev.mover.volume.nbd.NbdProtocol.REP_ACK;
import static dev.mover.volume.nbd.NbdProtocol.REP_INFO;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.net.HostAndPort;
import dev.mover.runtime.tls.TlsContexts;
import dev.mover.runtime.tls.TlsTrust;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;

/** The client's side of the fixed newstyle handshake. */
final class NbdClientHandshake {
  private static final int DEFAULT_PORT = 10809;
  private static final int CONNECT_TIMEOUT_MILLIS = 10_000;
  private static final int REPLY_TIMEOUT_MILLIS = 300_000;

  /** A connection in the transmission phase. With TLS the streams are not those of the socket. */
  record Connection(
      Socket socket, DataInputStream input, DataOutputStream output, long sizeBytes) {}

  private DataInputStream input;
  private DataOutputStream output;
  private long sizeBytes;

  private NbdClientHandshake(Socket socket) throws IOException {
    openStreams(socket);
  }

  static Connection connect(URI uri, TlsTrust trust) throws IOException {
    boolean encrypted = "nbds".equals(uri.getScheme());
    if (!(encrypted || "nbd".equals(uri.getScheme())) || uri.getHost() == null) {
      throw new IOException("an NBD URI must have the form nbd[s]://HOST[:PORT]/EXPORT_NAME");
    }
    Socket socket = new Socket();
    try {
      int port = uri.getPort() < 0 ? DEFAULT_PORT : uri.getPort();
      socket.connect(new InetSocketAddress(uri.getHost(), port), CONNECT_TIMEOUT_MILLIS);
      socket.setTcpNoDelay(true);
      socket.setSoTimeout(REPLY_TIMEOUT_MILLIS);
      NbdClientHandshake handshake = new NbdClientHandshake(socket);
      handshake.exchangeFlags();
      if (encrypted) {
        handshake.exchangeOption(OPT_STARTTLS, new byte[0]);
        handshake.openStreams(
            TlsContexts.createClientSocket(
                trust.getContext(), socket, HostAndPort.fromParts(uri.getHost(), port)));
      }
      handshake.negotiateExport(uri.getPath().replaceFirst("^/", "").getBytes(UTF_8));
      return new Connection(socket, handshake.input, handshake.output, handshake.sizeBytes);
    } catch (IOException | RuntimeException e) {
      socket.close();
      throw e;
    }
  }

  private void openStreams(Socket dataSocket) throws IOException {
    input = new DataInputStream(new BufferedInputStream(dataSocket.getInputStream()));
    output = new DataOutputStream(new BufferedOutputStream(dataSocket.getOutputStream()));
  }

  private void exchangeFlags() throws IOException {
    if (input.readLong() != INIT_MAGIC
        || input.readLong() != OPTION_MAGIC
        || (input.readShort() & FLAG_FIXED_NEWSTYLE) == 0) {
      throw new ProtocolException("the server does not use the fixed newstyle NBD handshake");
    }
    output.writeInt(FLAG_FIXED_NEWSTYLE);
  }

  private void negotiateExport(byte[] name) throws IOException {
    exchangeOption(OPT_STRUCTURED_REPLY, new byte[0]);
    byte[] context = ALLOCATION_CONTEXT.getBytes(UTF_8);
    ByteBuffer selection = ByteBuffer.allocate(12 + name.length + context.length);
    selection.putInt(name.length).put(name).putInt(1).putInt(context.length).put(context);
    exchangeOption(OPT_SET_META_CONTEXT, selection.array());
    exchangeOption(
        OPT_GO, ByteBuffer.allocate(6 + name.length).putInt(name.length).put(name).array());
  }

  private void exchangeOption(int option, byte[] data) throws IOException {
    output.writeLong(OPTION_MAGIC);
    output.writeInt(option);
    output.writeInt(data.length);
    output.write(data);
    output.flush();
    int type;
    do {
      if (input.readLong() != OPTION_REPLY_MAGIC || input.readInt() != option) {
        throw new ProtocolException("invalid reply to NBD option " + option);
      }
      type = input.readInt();
      ByteBuffer reply = ByteBuffer.wrap(NbdClient.readBytes(input, input.readInt()));
      if (type < 0) {
        throw new IOException("the NBD server refused the connection: " + UTF_8.decode(reply));
      }
      if (type == REP_INFO && reply.getShort() == INFO_EXPORT) {
        sizeBytes = reply.getLong();
      }
    } while (type != REP_ACK);
  }
}
