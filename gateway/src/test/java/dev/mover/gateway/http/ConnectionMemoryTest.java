package dev.mover.gateway.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import com.google.common.net.HostAndPort;
import dev.mover.runtime.memory.MemoryAccount;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import dev.mover.runtime.memory.MemoryReservation;
import dev.mover.runtime.time.Conditions;
import dev.mover.runtime.time.Deadline;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import org.eclipse.jetty.io.ConnectionStatistics;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ConnectionMemoryTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final String HEALTH_HEAD = "GET /healthz HTTP/1.1\r\nHost: localhost\r\n";
  private static final String UPLOAD_HEAD =
      "POST /upload HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1\r\n";

  /** Jetty retains more than 200 KiB for these, so the pool has space for 16 at most. */
  private static final String FIELDS = "a:b\r\n".repeat(1600);

  private static final int CONNECTION_COUNT = 100;

  private final Closer closer = Closer.create();
  private final MemoryBudget budget = new MemoryBudget(8 << 20);
  private final CountDownLatch uploadStarted = new CountDownLatch(1);
  private final AtomicInteger decidedUploadCount = new AtomicInteger();
  private final ConnectionStatistics statistics = new ConnectionStatistics();
  private final Server server = new Server();
  private final ServerConnector connector =
      new BatchingConnector(server, 1, () -> false, budget, new HttpConnectionFactory());

  @BeforeEach
  void startServer() throws Exception {
    connector.setHost("127.0.0.1");
    connector.setIdleTimeout(Duration.ofHours(1).toMillis());
    connector.addBean(statistics);
    server.addConnector(connector);
    server.setHandler(
        new ServiceDispatcher(List.of(new HealthService(() -> true), new UploadService())));
    server.start();
  }

  @AfterEach
  void stopServer() throws Exception {
    closer.close();
    server.stop();
  }

  @ParameterizedTest
  @ValueSource(strings = {"unfinished", "pipelined", "authenticated"})
  void closesConnectionsWithCostlyHeadsAndKeepsOrdinaryRequests(String kind) throws Exception {
    Socket upload = sendText(UPLOAD_HEAD + "\r\n");
    uploadStarted.await();

    for (int index = 0; index < CONNECTION_COUNT; index++) {
      var _ =
          sendText(
              switch (kind) {
                case "unfinished" -> HEALTH_HEAD + FIELDS;
                case "pipelined" -> HEALTH_HEAD + "\r\n" + HEALTH_HEAD + FIELDS;
                default -> UPLOAD_HEAD + FIELDS + "\r\n";
              });
    }
    Conditions.waitUntil(() -> statistics.getConnectionsTotal() > CONNECTION_COUNT, TIMEOUT);
    awaitConnectionCount(17);

    upload.getOutputStream().write('x');
    assertThat(readStatusLine(upload)).isEqualTo("HTTP/1.1 200 OK");
    closer.close();
    Conditions.waitUntil(() -> budget.getUsedBytes(MemoryPool.HTTP_CONNECTIONS) == 0, TIMEOUT);
    assertThat(budget.getUsedBytes(MemoryPool.HTTP_CONNECTIONS)).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", HEALTH_HEAD})
  void firstIdleTimeoutClosesAConnectionWithoutACompleteHead(String text) throws Exception {
    var _ = sendText(text);
    Conditions.waitUntil(() -> statistics.getConnectionsTotal() == 1, TIMEOUT);
    ChargedEndPoint endPoint =
        (ChargedEndPoint) connector.getConnectedEndPoints().iterator().next();
    Conditions.waitUntil(
        () -> endPoint.getConnection().getBytesIn() == text.length() && endPoint.isFillInterested(),
        TIMEOUT);

    endPoint.onIdleExpired(new TimeoutException());

    awaitConnectionCount(0);
  }

  @Test
  void idleConnectionsYieldToAWaitingNbdRequest() throws Exception {
    HttpListener listener =
        HttpListener.start(
            HostAndPort.fromParts("127.0.0.1", 0),
            null,
            List.of(new HealthService(() -> true)),
            budget);
    try {
      // Each retains about 28 KiB, so together they nearly fill the pool.
      for (int index = 0; index < CONNECTION_COUNT; index++) {
        Socket socket =
            closer.register(new Socket(InetAddress.getLoopbackAddress(), listener.getPort()));
        socket
            .getOutputStream()
            .write((HEALTH_HEAD + "a:b\r\n".repeat(140) + "\r\n").getBytes(US_ASCII));
        assertThat(readStatusLine(socket)).isEqualTo("HTTP/1.1 200 OK");
      }
      MemoryAccount account = budget.getAccount(MemoryPool.NBD_PAYLOADS);

      try (MemoryReservation _ =
          account.reserve(account.getMaxReservationBytes(), Deadline.after(TIMEOUT))) {
        assertThat(budget.getUsedBytes(MemoryPool.HTTP_CONNECTIONS)).isPositive();
      }
    } finally {
      closer.close();
      listener.close();
    }
  }

  @Test
  void uploadsOfOneTokenLeaveSpaceForOtherClients() throws Exception {
    // Each retains about 28 KiB, so together they would exceed the pool.
    String fields = "a:b\r\n".repeat(140);
    int uploadCount = 200;
    List<Socket> uploads = new ArrayList<>();
    for (int index = 1; index <= uploadCount; index++) {
      uploads.add(sendText(UPLOAD_HEAD + "Authorization: first\r\n" + fields + "\r\n"));
      int expectedCount = index;
      Conditions.waitUntil(() -> decidedUploadCount.get() == expectedCount, TIMEOUT);
      assertThat(decidedUploadCount).hasValue(expectedCount);
    }

    assertThat(readStatusLine(uploads.getLast())).startsWith("HTTP/1.1 503");
    assertThat(readStatusLine(sendText(HEALTH_HEAD + "\r\n"))).isEqualTo("HTTP/1.1 200 OK");
    assertThat(readStatusLine(sendText(UPLOAD_HEAD + "Authorization: second\r\n\r\nx")))
        .isEqualTo("HTTP/1.1 200 OK");
    uploads.getFirst().getOutputStream().write('x');
    assertThat(readStatusLine(uploads.getFirst())).isEqualTo("HTTP/1.1 200 OK");
    for (Socket upload : uploads.subList(1, 50)) {
      upload.getOutputStream().write('x');
      assertThat(readStatusLine(upload)).isEqualTo("HTTP/1.1 200 OK");
    }
    assertThat(readStatusLine(sendText(UPLOAD_HEAD + "Authorization: first\r\n\r\nx")))
        .isEqualTo("HTTP/1.1 200 OK");
  }

  @Test
  void longResponsesOfOneTokenFillItsShareUntilTheyEnd() throws Exception {
    String head = UPLOAD_HEAD + "Authorization: first\r\nLong-Response: true\r\n\r\n";
    // Each takes 256 KiB, so the pool of 3.2 MiB has space for 12.
    List<Socket> clients = new ArrayList<>();
    for (int index = 1; index <= 13; index++) {
      clients.add(sendText(head));
      int expectedCount = index;
      Conditions.waitUntil(() -> decidedUploadCount.get() == expectedCount, TIMEOUT);
    }

    assertThat(budget.getUsedBytes(MemoryPool.HTTP_CONNECTIONS)).isGreaterThan(10 * (256 << 10));
    assertThat(readStatusLine(clients.getLast())).startsWith("HTTP/1.1 503");
    assertThat(readStatusLine(sendText(UPLOAD_HEAD + "Authorization: second\r\n\r\nx")))
        .isEqualTo("HTTP/1.1 200 OK");
    for (Socket client : clients.subList(0, 10)) {
      client.getOutputStream().write('x');
      assertThat(readStatusLine(client)).isEqualTo("HTTP/1.1 200 OK");
    }
    Conditions.waitUntil(() -> budget.getUsedBytes(MemoryPool.HTTP_CONNECTIONS) < 1 << 20, TIMEOUT);
    assertThat(budget.getUsedBytes(MemoryPool.HTTP_CONNECTIONS)).isLessThan(1 << 20);
    assertThat(readStatusLine(sendText(head + "x"))).isEqualTo("HTTP/1.1 200 OK");
  }

  @Test
  void admitsAnotherTokenAfterOtherPoolsHaveLoweredTheLimit() {
    ConnectionMemory memory = new ConnectionMemory(budget, connector);
    int requestBytes = 4096;
    int admittedCount = 0;
    while (memory.tryAdmitRequest("first", requestBytes)) {
      admittedCount++;
    }
    budget.addUsage(MemoryPool.HTTP_BODIES, budget.getCapacityBytes());

    assertThat(memory.tryAdmitRequest("first", requestBytes)).isFalse();
    assertThat(memory.tryAdmitRequest("admin", requestBytes)).isTrue();

    // The memory of finished requests is not granted again, however many tokens ask for it.
    for (int index = 0; index < admittedCount; index++) {
      memory.releaseRequest("first", requestBytes);
    }
    int tokenCount = 0;
    while (tokenCount < admittedCount && memory.tryAdmitRequest("t" + tokenCount, requestBytes)) {
      tokenCount++;
    }
    assertThat((long) tokenCount * requestBytes).isBetween(1L, budget.getHeapBytes() / 25);
  }

  @Test
  void longResponsesOfManyTokensLeaveSpaceForOtherRequests() {
    ConnectionMemory memory = new ConnectionMemory(budget, connector);
    int responseBytes = 4096;
    int tokenCount = 0;
    while (memory.tryAdmitLongResponse("t" + tokenCount, "web", responseBytes)) {
      tokenCount++;
    }

    assertThat(memory.tryAdmitLongResponse("reader", "other", responseBytes)).isTrue();
    memory.releaseLongResponse("reader", "other", responseBytes);
    memory.releaseLongResponse("t0", "web", responseBytes);
    assertThat(memory.tryAdmitLongResponse("t0", "web", responseBytes)).isTrue();

    while (memory.tryAdmitLongResponse("t" + tokenCount, "r" + tokenCount, responseBytes)) {
      tokenCount++;
    }
    assertThat(memory.tryAdmitRequest("writer", responseBytes)).isTrue();
  }

  private void awaitConnectionCount(int maxCount) {
    Conditions.waitUntil(() -> connector.getConnectedEndPoints().size() <= maxCount, TIMEOUT);
    assertThat(connector.getConnectedEndPoints()).hasSizeLessThanOrEqualTo(maxCount);
  }

  private Socket sendText(String text) throws IOException {
    Socket socket = closer.register(new Socket(connector.getHost(), connector.getLocalPort()));
    socket.setSoTimeout((int) TIMEOUT.toMillis());
    socket.getOutputStream().write(text.getBytes(US_ASCII));
    return socket;
  }

  private static String readStatusLine(Socket socket) throws IOException {
    return new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII)).readLine();
  }

  private final class UploadService implements HttpService {
    @Override
    public boolean matchesRequest(Exchange exchange) {
      return true;
    }

    @Override
    public void serveRequest(Exchange exchange) throws IOException {
      exchange.setTokenCheck(() -> {});
      try {
        exchange.admitConnection(String.valueOf(exchange.getHeader("Authorization")));
        if (exchange.getHeader("Long-Response") != null) {
          exchange.admitLongResponse("web");
        }
      } finally {
        decidedUploadCount.incrementAndGet();
      }
      uploadStarted.countDown();
      try (InputStream body = exchange.openRequestBody()) {
        exchange.finishResponse(body.readAllBytes());
      }
    }
  }
}
