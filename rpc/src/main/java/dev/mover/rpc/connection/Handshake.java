package dev.mover.rpc.connection;

import com.google.common.primitives.Bytes;
import dev.mover.rpc.ClusterSecret;
import java.io.EOFException;
import java.io.IOException;
import java.net.ProtocolException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.time.Duration;

/**
 * Mutual challenge-response authentication. All messages have a fixed size, so an unauthenticated
 * peer cannot cause a large allocation.
 *
 * <pre>
 * client: hello = magic, wire version, nonce
 * server: hello, HMAC("rpc-server", both hellos)
 * client: HMAC("rpc-client", both hellos)
 * </pre>
 */
public final class Handshake {
  /** For the whole exchange. A peer that is silent fails it sooner. */
  public static final Duration TIMEOUT = Duration.ofSeconds(10);

  static final int MAGIC = 0x4d4f5652; // "MOVR"
  static final int WIRE_VERSION = 1;
  public static final int HELLO_BYTES = 40;
  private static final String SERVER_PURPOSE = "rpc-server";
  private static final String CLIENT_PURPOSE = "rpc-client";
  private static final SecureRandom RANDOM = new SecureRandom();

  private Handshake() {}

  public static void runAsClient(Socket socket, ClusterSecret secret) throws IOException {
    byte[] clientHello = createHello();
    socket.getOutputStream().write(clientHello);
    byte[] serverHello = readExactly(socket, HELLO_BYTES);
    checkHello(serverHello);
    byte[] transcript = Bytes.concat(clientHello, serverHello);
    verifyProof(socket, secret, SERVER_PURPOSE, transcript);
    socket.getOutputStream().write(secret.sign(CLIENT_PURPOSE, transcript));
  }

  public static void runAsServer(Socket socket, ClusterSecret secret) throws IOException {
    byte[] clientHello = readExactly(socket, HELLO_BYTES);
    byte[] serverHello = createHello();
    byte[] transcript = Bytes.concat(clientHello, serverHello);
    // The reply precedes the check so that the client can report a version mismatch.
    socket
        .getOutputStream()
        .write(Bytes.concat(serverHello, secret.sign(SERVER_PURPOSE, transcript)));
    checkHello(clientHello);
    verifyProof(socket, secret, CLIENT_PURPOSE, transcript);
  }

  private static byte[] createHello() {
    byte[] hello = new byte[HELLO_BYTES];
    RANDOM.nextBytes(hello);
    ByteBuffer.wrap(hello).putInt(MAGIC).putInt(WIRE_VERSION);
    return hello;
  }

  private static void checkHello(byte[] hello) throws ProtocolException {
    ByteBuffer fields = ByteBuffer.wrap(hello);
    if (fields.getInt() != MAGIC) {
      throw new ProtocolException("the peer does not use mover's internal protocol");
    }
    int version = fields.getInt();
    if (version != WIRE_VERSION) {
      throw new ProtocolException(
          "the peer uses wire version %d; expected %d".formatted(version, WIRE_VERSION));
    }
  }

  private static void verifyProof(
      Socket socket, ClusterSecret secret, String purpose, byte[] transcript) throws IOException {
    if (!secret.verify(purpose, transcript, readExactly(socket, ClusterSecret.SIGNATURE_BYTES))) {
      throw new ProtocolException("authentication failed: the peer has a different cluster secret");
    }
  }

  private static byte[] readExactly(Socket socket, int length) throws IOException {
    byte[] bytes = socket.getInputStream().readNBytes(length);
    if (bytes.length < length) {
      throw new EOFException("connection closed during the handshake");
    }
    return bytes;
  }
}
