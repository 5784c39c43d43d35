package dev.mover.gateway;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import org.jspecify.annotations.Nullable;

/** A POST whose body the test sends at its own pace. */
final class RawRequest implements Closeable {
  private static final int CONTINUE_STATUS = 100;

  private final Socket socket;
  private final BufferedReader response;
  private @Nullable Integer finalStatus;

  /** Returns once the gateway waits for the body, or has refused the request. */
  RawRequest(int port, String path, String token, String contentType, int contentLength)
      throws IOException {
    socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setSoTimeout(60_000);
    response = new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));
    sendBytes(
        String.join(
                "\r\n",
                "POST " + path + " HTTP/1.1",
                "Host: localhost",
                "Authorization: Bearer " + token,
                "Content-Type: " + contentType,
                "Content-Length: " + contentLength,
                "Expect: 100-continue",
                "",
                "")
            .getBytes(US_ASCII));
    int status = readStatus();
    finalStatus = status == CONTINUE_STATUS ? null : status;
  }

  boolean isAdmitted() {
    return finalStatus == null;
  }

  void sendBytes(byte[] content) throws IOException {
    socket.getOutputStream().write(content);
  }

  int awaitStatus() throws IOException {
    return finalStatus == null ? readStatus() : finalStatus;
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private int readStatus() throws IOException {
    int status = Integer.parseInt(response.readLine().substring(9, 12));
    var _ = response.lines().takeWhile(line -> !line.isEmpty()).toList();
    return status;
  }
}
