package dev.mover.rpc.client;

import dev.mover.rpc.connection.ConnectionPool;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketTimeoutException;

/** Detects a process that fails every call: one that starts, is frozen, or rejects credentials. */
final class ListenerProbe {
  private static final int TIMEOUT_MILLIS = 3000;

  private ListenerProbe() {}

  static boolean isListening(String address) {
    try (Socket socket = new Socket()) {
      socket.connect(ConnectionPool.resolveAddress(address), TIMEOUT_MILLIS);
      socket.setSoTimeout(TIMEOUT_MILLIS);
      try {
        // A node waits for the handshake, whereas a proxy without a backend closes the connection.
        return socket.getInputStream().read() >= 0;
      } catch (SocketTimeoutException _) {
        return true;
      }
    } catch (IOException _) {
      return false;
    }
  }
}
