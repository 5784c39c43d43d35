package dev.mover.gateway.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.protocol.ClusterView;
import dev.mover.protocol.MetricSamples;
import dev.mover.rpc.ClusterSecret;
import dev.mover.rpc.client.RpcClient;
import dev.mover.rpc.server.RpcServer;
import dev.mover.rpc.service.NodeMetrics;
import dev.mover.runtime.time.Conditions;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class NodeScrapeTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @Test
  void scrapeWaitsForNodesWithoutPlatformThreads() throws IOException {
    ClusterSecret secret = ClusterSecret.generate();
    AtomicLong maxThreadCount = new AtomicLong();
    try (RpcServer server = RpcServer.start("127.0.0.1:0", secret);
        RpcClient client = new RpcClient(secret)) {
      server.register(
          NodeMetrics.GET_METRICS,
          _ -> {
            maxThreadCount.accumulateAndGet(countScrapingPlatformThreads(), Math::max);
            return MetricSamples.getDefaultInstance();
          });
      ClusterView.Builder cluster = ClusterView.newBuilder();
      for (int index = 0; index < 8; index++) {
        cluster
            .addCoordinatorsBuilder()
            .getNodeBuilder()
            .setNodeId("coordinator-" + index)
            .setAddress(server.getAddress());
      }

      assertThat(RelayedMetrics.scrapeNodes(client, cluster.build())).contains("coordinator-7");
    }

    assertThat(maxThreadCount).as("the caller's thread only").hasValueLessThanOrEqualTo(1);
  }

  @Test
  void concurrentRequestsShareOneScrapeAndALaterOneStartsAnother() throws Exception {
    AtomicInteger scrapeCount = new AtomicInteger();
    CountDownLatch mayFinish = new CountDownLatch(1);
    Scraper scraper =
        new SharedScraper(
            () -> {
              String text = "scrape " + scrapeCount.incrementAndGet();
              Uninterruptibles.awaitUninterruptibly(mayFinish);
              return text;
            });
    List<FutureTask<String>> requests =
        Stream.generate(() -> new FutureTask<>(scraper::scrapeMetrics)).limit(8).toList();
    List<Thread> threads = requests.stream().map(Thread::startVirtualThread).toList();
    Conditions.waitUntil(
        () -> threads.stream().allMatch(thread -> thread.getState() == Thread.State.WAITING),
        TIMEOUT);

    mayFinish.countDown();

    for (FutureTask<String> request : requests) {
      assertThat(request.get()).isEqualTo("scrape 1");
    }
    assertThat(scraper.scrapeMetrics()).isEqualTo("scrape 2");
  }

  private static long countScrapingPlatformThreads() {
    return Thread.getAllStackTraces().values().stream()
        .filter(
            stack ->
                Arrays.stream(stack)
                    .anyMatch(frame -> frame.getClassName().equals(RelayedMetrics.class.getName())))
        .count();
  }
}
