package dev.mover.volume.nbd;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.ServerSocket;
import java.net.Socket;

/**
 * An accepted socket that discards its output once the client has reset the connection. The input
 * stays readable, also through TLS, so the writes that precede NBD_CMD_DISC are still applied.
 */
final class NbdSocket extends Socket {
  /** Accepts instances of {@link NbdSocket}. */
  static final class Listener extends ServerSocket {
    Listener() throws IOException {}

    @Override
    public NbdSocket accept() throws IOException {
      NbdSocket socket = new NbdSocket();
      implAccept(socket);
      return socket;
    }
  }

  private volatile boolean hasOutputFailed;

  private NbdSocket() {}

  boolean hasOutputFailed() {
    return hasOutputFailed;
  }

  @Override
  public OutputStream getOutputStream() throws IOException {
    return new FilterOutputStream(super.getOutputStream()) {
      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        try {
          out.write(bytes, offset, length);
        } catch (IOException e) {
          if (isClosed()) {
            throw e;
          }
          hasOutputFailed = true;
        }
      }
    };
  }
}
