package dev.mover.gateway.metrics;

import com.google.common.base.Ascii;
import dev.mover.gateway.http.HttpService;
import dev.mover.gateway.routing.WriteObserver;
import dev.mover.gateway.smarthttp.RepositoryReader;
import dev.mover.gateway.ssh.CommandService;
import dev.mover.gateway.ssh.SshListener;
import dev.mover.volume.nbd.NbdServer;
import dev.mover.volume.nbd.RefusalReason;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/**
 * This gateway's histograms. All are registered at start, so recording needs no registry lookup.
 */
public final class GatewayMetrics {
  private static final Duration[] BUCKETS =
      LongStream.of(
              1, 2, 3, 5, 10, 20, 30, 50, 100, 200, 300, 500, 1000, 2000, 5000, 10_000, 20_000,
              60_000)
          .mapToObj(Duration::ofMillis)
          .toArray(Duration[]::new);

  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);

  public GatewayMetrics() {
    new JvmMemoryMetrics().bindTo(registry);
    new FileDescriptorMetrics().bindTo(registry);
    new UptimeMetrics().bindTo(registry);
  }

  /** {@code kind} is "repository" or "volume". */
  public WriteObserver createWriteObserver(String kind) {
    Map<WriteObserver.Outcome, Timer> timers = new EnumMap<>(WriteObserver.Outcome.class);
    for (WriteObserver.Outcome outcome : WriteObserver.Outcome.values()) {
      timers.put(
          outcome,
          createTimer(
              "mover.write.duration",
              "From a received write to its outcome, holds and replays included",
              Tags.of("kind", kind, "outcome", Ascii.toLowerCase(outcome.name()))));
    }
    return (outcome, durationNanos) ->
        Objects.requireNonNull(timers.get(outcome)).record(durationNanos, TimeUnit.NANOSECONDS);
  }

  public HttpService instrumentService(String name, HttpService service) {
    return new TimedService(
        service,
        createHttpTimer(name, "success"),
        createHttpTimer(name, "client_error"),
        createHttpTimer(name, "server_error"));
  }

  public CommandService.Observer createSshObserver() {
    Timer successes = createSshTimer("success");
    Timer clientErrors = createSshTimer("client_error");
    Timer serverErrors = createSshTimer("server_error");
    return (error, durationNanos) ->
        (error == null ? successes : error.isServerError() ? serverErrors : clientErrors)
            .record(durationNanos, TimeUnit.NANOSECONDS);
  }

  public void registerSshListener(SshListener listener) {
    Gauge.builder("mover.ssh.connections", listener::getConnectionCount)
        .description("Open SSH connections")
        .register(registry);
  }

  public void registerNbdServer(NbdServer server) {
    Gauge.builder("mover.nbd.connections", server::getConnectionCount)
        .description("Open NBD connections")
        .register(registry);
    for (RefusalReason reason : RefusalReason.values()) {
      FunctionCounter.builder(
              "mover.nbd.refusals", server, source -> source.getRefusalCount(reason))
          .description("NBD handshakes that the gateway refused, and connections that it closed")
          .tag("reason", Ascii.toLowerCase(reason.name()))
          .register(registry);
    }
  }

  public void registerRepositoryReader(RepositoryReader reader) {
    for (RepositoryReader.Origin origin : RepositoryReader.Origin.values()) {
      FunctionCounter.builder(
              "mover.git.streamed.reads", reader, source -> source.getReadCount(origin))
          .description("Clones, large fetches and long ref listings, by what supplied the response")
          .tag("origin", Ascii.toLowerCase(origin.name()))
          .register(registry);
    }
  }

  /** Returns the Prometheus text format. */
  public String scrapeMetrics() {
    return registry.scrape();
  }

  private Timer createSshTimer(String outcome) {
    return createTimer(
        "mover.ssh.command.duration",
        "SSH commands, the client's time included",
        Tags.of("outcome", outcome));
  }

  private Timer createHttpTimer(String service, String outcome) {
    return createTimer(
        "mover.http.request.duration",
        "HTTP requests, the client's transfer time included",
        Tags.of("service", service, "outcome", outcome));
  }

  private Timer createTimer(String name, String description, Tags tags) {
    return Timer.builder(name)
        .description(description)
        .tags(tags)
        .serviceLevelObjectives(BUCKETS)
        .register(registry);
  }
}
