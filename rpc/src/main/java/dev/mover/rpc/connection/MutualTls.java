package dev.mover.rpc.connection;

import dev.mover.runtime.text.Addresses;
import dev.mover.runtime.tls.TlsContexts;
import java.io.IOException;
import java.net.Socket;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;

/**
 * Layers TLS 1.3, with a certificate on both sides, on a TCP socket. With a null context, the
 * methods return the TCP socket itself. The handshake runs at the first read or write.
 */
public final class MutualTls {
  private MutualTls() {}

  /** The server's certificate must name the host of {@code advertisedAddress}. */
  static Socket wrapClientSocket(
      @Nullable SSLContext context, Socket socket, String advertisedAddress) throws IOException {
    return context == null
        ? socket
        : restrictProtocol(
            TlsContexts.createClientSocket(context, socket, Addresses.parse(advertisedAddress)));
  }

  public static Socket wrapServerSocket(@Nullable SSLContext context, Socket socket)
      throws IOException {
    if (context == null) {
      return socket;
    }
    SSLSocket tlsSocket =
        (SSLSocket) context.getSocketFactory().createSocket(socket, null, /* autoClose= */ false);
    tlsSocket.setNeedClientAuth(true);
    return restrictProtocol(tlsSocket);
  }

  private static SSLSocket restrictProtocol(SSLSocket socket) {
    socket.setEnabledProtocols(new String[] {"TLSv1.3"});
    socket.setEnabledCipherSuites(new String[] {"TLS_AES_128_GCM_SHA256"});
    // By default, a client also generates a P-256 key that the server does not use.
    SSLParameters parameters = socket.getSSLParameters();
    parameters.setNamedGroups(new String[] {"x25519"});
    socket.setSSLParameters(parameters);
    return socket;
  }
}
