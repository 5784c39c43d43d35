package dev.mover.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;

final class FollowChangesTest extends ImportTestBase {
  @Test
  void followerRetriesTheErrorsOfALoadBalancer() throws IOException {
    Queue<Integer> statuses = new ConcurrentLinkedQueue<>(List.of(502, 504, 409));
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.getRequestBody().readAllBytes();
            exchange.sendResponseHeaders(statuses.remove(), -1);
          }
        });
    server.start();
    try {
      CommandRunner.Result result =
          runner.runCommand(
              "repo changes --follow --cursor-file %s/cursor --url http://localhost:%d"
                  .formatted(directory, server.getAddress().getPort()));

      assertThat(statuses).as(result.standardError()).isEmpty();
      assertThat(result.exitStatus()).isOne();
    } finally {
      server.stop(0);
    }
  }
}
