package dev.mover.gateway.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import dev.mover.runtime.memory.MemoryBudget;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class ListenerShutdownTest {
  private final CompletableFuture<Boolean> requestStarted = new CompletableFuture<>();
  private final CompletableFuture<byte[]> responseBody = new CompletableFuture<>();

  @Test
  void closesIdleConnectionsWhileARequestFinishes() throws Exception {
    List<HttpService> services = List.of(new HealthService(() -> true), new HeldService());
    try (HttpListener listener =
            HttpListener.start(
                HostAndPort.fromParts("127.0.0.1", 0), null, services, MemoryBudget.PROCESS);
        Socket busy = new Socket(InetAddress.getLoopbackAddress(), listener.getPort());
        Socket idle = new Socket(InetAddress.getLoopbackAddress(), listener.getPort())) {
      BufferedReader busyResponse = sendRequest(busy, "/held");
      var _ = requestStarted.join();
      BufferedReader idleResponse = sendRequest(idle, "/healthz");
      assertThat(idleResponse.readLine()).isEqualTo("HTTP/1.1 200 OK");

      Thread shutdown =
          Thread.startVirtualThread(
              () -> listener.finishRequests(Duration.ZERO, Duration.ofMinutes(10)));

      try {
        assertThat(idleResponse.lines().toList()).as("the rest, up to the close").isNotEmpty();
      } finally {
        responseBody.complete(new byte[0]);
      }
      assertThat(busyResponse.readLine()).isEqualTo("HTTP/1.1 200 OK");
      shutdown.join();
    }
  }

  @Test
  void servesTheFirstRequestOfAConnectionThatItHasAccepted() throws Exception {
    List<HttpService> services = List.of(new HealthService(() -> true));
    HttpListener listener =
        HttpListener.start(
            HostAndPort.fromParts("127.0.0.1", 0), null, services, MemoryBudget.PROCESS);
    // Loads the classes, so that the rest takes a fraction of the time that a new connection has.
    try (Socket warmup = new Socket(InetAddress.getLoopbackAddress(), listener.getPort())) {
      assertThat(sendRequest(warmup, "/healthz").readLine()).isEqualTo("HTTP/1.1 200 OK");
    }
    try (listener;
        Socket late = new Socket(InetAddress.getLoopbackAddress(), listener.getPort());
        Socket idle = new Socket(InetAddress.getLoopbackAddress(), listener.getPort())) {
      BufferedReader idleResponse = sendRequest(idle, "/healthz");
      assertThat(idleResponse.readLine()).isEqualTo("HTTP/1.1 200 OK");
      Thread shutdown =
          Thread.startVirtualThread(
              () -> {
                listener.finishRequests(Duration.ZERO, Duration.ofMinutes(10));
                listener.close();
              });
      assertThat(idleResponse.lines().toList()).as("the rest, up to the close").isNotEmpty();
      // A listener that does not wait for the connection has stopped by then.
      var _ = shutdown.join(Duration.ofMillis(200));

      assertThat(sendRequest(late, "/healthz").readLine()).isEqualTo("HTTP/1.1 200 OK");
      shutdown.join();
    }
  }

  private static BufferedReader sendRequest(Socket socket, String path) throws IOException {
    socket.setSoTimeout(60_000);
    socket
        .getOutputStream()
        .write(("GET " + path + " HTTP/1.1\r\nHost: localhost\r\n\r\n").getBytes(US_ASCII));
    return new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));
  }

  private final class HeldService implements HttpService {
    @Override
    public boolean matchesRequest(Exchange exchange) {
      return true;
    }

    @Override
    public void serveRequest(Exchange exchange) throws IOException {
      requestStarted.complete(true);
      exchange.finishResponse(responseBody.join());
    }
  }
}
