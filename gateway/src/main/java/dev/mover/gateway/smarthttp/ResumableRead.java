package dev.mover.gateway.smarthttp;

import dev.mover.rpc.RpcException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Forwards a streamed response, and continues it if its storage node stops.
 *
 * <p>The request is sent again, and the new response is used only if it starts with what the client
 * has received. The client thus gets exactly the answer of the last attempt, or a failure. See
 * journal/resumed-reads.md.
 */
final class ResumableRead {
  private static final Logger LOGGER = LoggerFactory.getLogger(ResumableRead.class);

  /** A rolling restart can interrupt a read on each of three members. */
  private static final int MAX_RESUME_COUNT = 4;

  private static final int BUFFER_BYTES = 64 << 10;

  /** Sends the request to the current leader. */
  @FunctionalInterface
  interface Source {
    InputStream openResponse() throws IOException;
  }

  private final ResponseProgress sent = new ResponseProgress();
  private final OutputStream client;
  private final String description;

  ResumableRead(OutputStream client, String description) {
    this.client = client;
    this.description = description;
  }

  /** Does not buffer, so progress messages and keepalives reach the client at once. */
  void sendBytes(byte[] source, int offset, int length) throws IOException {
    sent.addBytes(source, offset, length);
    client.write(source, offset, length);
  }

  /** Sends the rest of {@code firstResponse}, which came from {@code source}, and closes it. */
  void sendRemainder(InputStream firstResponse, Source source) throws IOException {
    for (int resumeCount = 0; ; resumeCount++) {
      try (InputStream response = resumeCount == 0 ? firstResponse : source.openResponse()) {
        if (resumeCount > 0) {
          skipSentBytes(response);
        }
        response.transferTo(new ClientStream());
        return;
      } catch (RpcException e) {
        boolean isNodeFailure =
            e.getStatus() == RpcException.Status.DISCONNECTED
                || e.getStatus() == RpcException.Status.TIMEOUT;
        if (!isNodeFailure || resumeCount == MAX_RESUME_COUNT) {
          throw e;
        }
        LOGGER.info("{} resumes at byte {}: {}", description, sent.getPosition(), e.getMessage());
      }
    }
  }

  private void skipSentBytes(InputStream response) throws IOException {
    ResponseProgress skipped = new ResponseProgress();
    byte[] buffer = new byte[BUFFER_BYTES];
    for (long missingBytes; (missingBytes = skipped.countMissingBytes(sent)) > 0; ) {
      int length = response.read(buffer, 0, (int) Math.min(missingBytes, buffer.length));
      if (length < 0) {
        break;
      }
      skipped.addBytes(buffer, 0, length);
    }
    if (!skipped.hasSameContent(sent)) {
      throw new IOException(
          "the repeated response differs within the first " + sent.getPosition() + " bytes");
    }
  }

  private final class ClientStream extends OutputStream {
    @Override
    public void write(int value) throws IOException {
      sendBytes(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] source, int offset, int length) throws IOException {
      sendBytes(source, offset, length);
    }
  }
}
